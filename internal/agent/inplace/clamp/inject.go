package clamp

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A TCP learns of a window only from a segment. The methods in this file hand it one in the peer's name, which never
// leaves the host. They may run beside other calls. What they send can be lost like any segment, so they report nothing.

const (
	macLength      = 6
	ethernetHeader = 14
	ipv4Header     = 20
	ipv6Header     = 40
	icmpHeader     = 8
	tcpHeader      = 20
	etherTypeIPv4  = 0x0800
	etherTypeIPv6  = 0x86dd
	protocolTCP    = 6
	hopLimit       = 64

	flagFIN = 1
	flagRST = 4
	flagACK = 16
)

type segment struct {
	seq, ack Seq
	flags    byte
	window   uint16
	payload  []byte
}

// lastAck is the peer's newest ACK, with its true window. The socket itself may not have got to that ACK yet, and would
// afterwards ignore the window in an older one.
func (c *Conn) lastAck() segment {
	s := c.State()
	units := max(s.Edge.Since(s.Acked), 0) >> c.slot.Scale[coflow.Egress]
	return segment{seq: Seq(atomic.LoadUint32(&c.slot.PeerSeq)), ack: s.Acked, flags: flagACK, window: uint16(min(units, math.MaxUint16))}
}

// A Prompting says what else a Prompt is for.
type Prompting struct {
	Silent bool // Only TCP is to hear, since another prompt follows.
	Narrow bool // TCP's window may be too wide.
	Ping   bool // The other host must send a signal in return.
	Ack    bool // Its TCP must not delay its ACK.
	Retry  bool // TCP must send again what this host's own queue has refused.
}

// Prompt makes new limits take effect at once: it sends the other host a signal, and TCP an ACK, if those have anything
// to learn. TCP does its sending during the call.
func (c *Conn) Prompt(p Prompting) {
	var options bpfPromptOption
	if p.Narrow {
		options |= bpfPromptOptionPROMPT_NARROW
	}
	if p.Silent {
		options |= bpfPromptOptionPROMPT_SILENT
	}
	if p.Ack {
		options |= bpfPromptOptionPROMPT_ACK
	}
	if p.Retry {
		options |= bpfPromptOptionPROMPT_RETRY
	}
	if p.Ping {
		options |= bpfPromptOptionPROMPT_PING
	}
	c.prompt(options)
}

func (c *Conn) prompt(options bpfPromptOption) {
	_ = c.run("prompt", c.frame(make([]byte, ethernetHeader+ipv6Header+tcpHeader)), c.Number|uint32(options))
}

// RepeatAck sends the peer the socket's last ACK again, with its window. The socket gets nothing that it could take for a sign of
// the peer's life. A peer that has lost its own socket answers with a reset.
func (c *Conn) RepeatAck() { c.prompt(bpfPromptOptionPROMPT_OWN_ACK) }

// frame fills in the type of an Ethernet frame.
func (c *Conn) frame(b []byte) []byte {
	etherType := uint16(etherTypeIPv6)
	if c.Local.Addr().Is4() {
		etherType = etherTypeIPv4
	}
	network.PutUint16(b[2*macLength:], etherType)
	return b
}

// Advertise makes a higher limit on receiving take effect at once. TCP answers a byte that it already has with an ACK,
// as it does a keep-alive.
func (c *Conn) Advertise() {
	info, err := c.inspect()
	if err == nil {
		s := c.lastAck()
		s.seq = Seq(info.RcvNxt) - 1
		s.payload = []byte{0}
		c.inject(s)
	}
}

// ResetPeer is for a socket that has ended. This host's TCP answers the peer's last ACK with a reset, which fits that peer's window.
func (c *Conn) ResetPeer() { c.arrive(c.fromPeer(c.lastAck())) }

// EndStream gives the socket its peer's FIN. It must have all the bytes that come before that.
func (c *Conn) EndStream() {
	info, err := c.inspect()
	if err == nil && !c.State().Has(FinSeen) {
		s := c.lastAck()
		s.seq, s.flags = Seq(info.RcvNxt), flagACK|flagFIN
		c.inject(s)
	}
}

// Abort resets the connection at this end.
func (c *Conn) Abort() {
	info, err := c.inspect()
	if err == nil {
		c.inject(segment{seq: Seq(info.RcvNxt), flags: flagRST})
	}
}

// Destroy ends a connection that ignores Abort, as one with a socket filter can. Its program gets ECONNABORTED.
func (c *Conn) Destroy() {
	if !c.State().Has(Gone) {
		_ = c.Pod.Enter(func() error { return destroy(c.Tuple, int(atomic.LoadUint32(&c.slot.Interface))) }) // The caller sees whether it is Gone.
	}
}

// UndoBackoff takes TCP's retransmission timeout back to its base, so that the connection notices at once when a broken
// path has healed. Each ICMP "no route" about the oldest unacknowledged segment undoes one doubling (RFC 6069).
func (c *Conn) UndoBackoff() {
	info, err := c.inspect()
	if err != nil {
		return
	}
	lost := ipPacket(c.Local.Addr(), c.Peer.Addr(), protocolTCP, segment{seq: Seq(info.SndUna)}.encode(c.Mirror()))
	for range info.Backoff {
		c.receive(noRoute(c.Tuple, lost))
		c.prompt(bpfPromptOptionPROMPT_PEERS_ACK) // Until an ACK comes, TCP would report that error in place of a time-out.
	}
}

func (c *Conn) inject(s segment) { c.receive(c.fromPeer(s)) }

func (c *Conn) fromPeer(s segment) []byte {
	return ipPacket(c.Peer.Addr(), c.Local.Addr(), protocolTCP, s.encode(c.Tuple))
}

// receive gives an IP packet to the socket, unless that is gone.
func (c *Conn) receive(packet []byte) {
	if !c.State().Has(Gone) {
		c.arrive(packet)
	}
}

// arrive has an IP packet arrive on the connection's interface, unless the connection has an Obstacle.
func (c *Conn) arrive(packet []byte) {
	index := atomic.LoadUint32(&c.slot.Interface)
	if _, listed := c.kernel.listed(index); !listed && c.Pod == nil || atomic.LoadUint32(&c.slot.Obstacle) != 0 {
		return
	}
	frame := make([]byte, ethernetHeader, ethernetHeader+len(packet))
	_ = c.Pod.Enter(func() error {
		return run(c.kernel.loaded.Programs["inject"], append(c.frame(frame), packet...), index, 0)
	})
}

var network = binary.BigEndian

// encode returns the segment as it would come from the peer.
func (s segment) encode(t Tuple) []byte {
	b := make([]byte, tcpHeader, tcpHeader+len(s.payload))
	network.PutUint16(b[0:], t.Peer.Port())
	network.PutUint16(b[2:], t.Local.Port())
	network.PutUint32(b[4:], uint32(s.seq))
	network.PutUint32(b[8:], uint32(s.ack))
	b[12] = tcpHeader / 4 << 4
	b[13] = s.flags
	network.PutUint16(b[14:], s.window)
	b = append(b, s.payload...)
	network.PutUint16(b[16:], checksum(pseudoHeaderSum(t, protocolTCP, len(b)), b))
	return b
}

// noRoute returns the ICMP error with which the peer would say that a packet could not be delivered.
func noRoute(t Tuple, lost []byte) []byte {
	const destinationUnreachable4, destinationUnreachable6 = 3, 1 // Code 0 means "no route" in both.
	b := append(make([]byte, icmpHeader), lost...)
	if t.Local.Addr().Is4() {
		b[0] = destinationUnreachable4
		network.PutUint16(b[2:], checksum(0, b))
		return ipPacket(t.Peer.Addr(), t.Local.Addr(), unix.IPPROTO_ICMP, b)
	}
	b[0] = destinationUnreachable6
	network.PutUint16(b[2:], checksum(pseudoHeaderSum(t, unix.IPPROTO_ICMPV6, len(b)), b))
	return ipPacket(t.Peer.Addr(), t.Local.Addr(), unix.IPPROTO_ICMPV6, b)
}

// ipPacket puts an IPv4 or IPv6 header in front of a payload of under 200 bytes.
func ipPacket(from, to netip.Addr, protocol byte, payload []byte) []byte {
	if from.Is6() {
		header := []byte{0x60, 0, 0, 0, 0, byte(len(payload)), protocol, hopLimit}
		return slices.Concat(header, from.AsSlice(), to.AsSlice(), payload)
	}
	header := []byte{0x45, 0, 0, byte(ipv4Header + len(payload)), 0, 0, 0x40, 0, hopLimit, protocol, 0, 0}
	b := slices.Concat(header, from.AsSlice(), to.AsSlice(), payload)
	network.PutUint16(b[10:], checksum(0, b[:ipv4Header]))
	return b
}

// pseudoHeaderSum is what the IP header adds to a TCP or ICMPv6 checksum.
func pseudoHeaderSum(t Tuple, protocol, length int) uint32 {
	addresses := append(t.Local.Addr().AsSlice(), t.Peer.Addr().AsSlice()...)
	return uint32(^checksum(uint32(protocol+length), addresses))
}

// checksum is the Internet checksum of b, on top of a partial sum.
func checksum(sum uint32, b []byte) uint16 {
	for i, octet := range b {
		sum += uint32(octet) << (8 * (1 - i%2))
	}
	for sum > math.MaxUint16 {
		sum = sum>>16 + sum&math.MaxUint16
	}
	return ^uint16(sum)
}
