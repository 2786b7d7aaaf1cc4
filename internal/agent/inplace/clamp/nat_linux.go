package clamp

import (
	"net/netip"
	"sync"

	"github.com/ti-mo/conntrack"
)

// A host may translate its pods' addresses, as kube-proxy does for a Service. The programs in the pod see the addresses
// before that, and the far host those after. The host's connection tracking knows both. See journal/decisions/services.md.

// A natTable reads that. Its methods may run beside other calls.
type natTable struct {
	mu   sync.Mutex
	conn *conntrack.Conn // It is nil if the host has no pods, or its kernel tracks no connections.
}

func (n *natTable) open() { n.conn, _ = conntrack.Dial(nil) }

func (n *natTable) close() {
	if n.conn != nil {
		n.conn.Close()
	}
}

// find takes the addresses of a packet of either direction, as it reaches this host. It returns the connection as its
// client sees it, and as it leaves the host. An unknown one has zeros.
func (n *natTable) find(source, destination netip.AddrPort) (inner, outer Tuple) {
	if n.conn == nil {
		return inner, outer
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	flow, err := n.conn.Get(conntrack.Flow{TupleOrig: conntrack.Tuple{
		IP:    conntrack.IPTuple{SourceAddress: source.Addr(), DestinationAddress: destination.Addr()},
		Proto: conntrack.ProtoTuple{Protocol: protocolTCP, SourcePort: source.Port(), DestinationPort: destination.Port()},
	}})
	if err != nil {
		return inner, outer
	}
	return sendersView(flow.TupleOrig), sendersView(flow.TupleReply).Mirror()
}

func sendersView(t conntrack.Tuple) Tuple {
	return Tuple{netip.AddrPortFrom(t.IP.SourceAddress, t.Proto.SourcePort), netip.AddrPortFrom(t.IP.DestinationAddress, t.Proto.DestinationPort)}
}
