package agent

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A link opens with mutual TLS, and inside it a greeting each way: the protocol's version, and whether that end wants
// payload encrypted. If neither does, both step out of TLS. The caller then states its purpose, before which the
// other says nothing, so that no frame can end up in the buffer of a TLS session that is being left.

const (
	// The kernel would repeat a lost SYN only after a second, which is all that a coflow may stall. So further dials join
	// the first, at gaps that double from redialAfter.
	redialAfter      = 50 * time.Millisecond
	connectTimeout   = 1200 * time.Millisecond
	handshakeTimeout = 10 * time.Second

	// The kernels watch a link. One with flows on it is never silent for long, so probes are for idle ones, and are rare
	// because a host has thousands of those. The caller's come first, being the one to redial.
	linkPatience = 1500 * time.Millisecond
	callerProbe  = 15 * time.Second
	calleeProbe  = 25 * time.Second
)

var errIncompatible = errors.New("incompatible peer")

// A purpose says which link a connection belongs to.
type purpose struct {
	Link uint64
	Lane uint8 // counted from 1, or 0 for the link itself
}

// call opens a connection to a peer.
func (a *Agent) call(host coflow.Host, p purpose) (*sock.Conn, error) {
	a.mu.Lock()
	peer := a.directory.byNumber[host]
	a.mu.Unlock()
	if peer.Address == "" || peer.Revoked {
		return nil, errors.New("the host has left the cluster")
	}
	conn, err := a.connect(peer.Address)
	if err != nil {
		return nil, err
	}
	return a.handshake(tls.Client(conn, a.node.Trust.AgentTLS(peer.Host)), coflow.Egress, &p)
}

// connect returns what the first of its dials to finish has got.
func (a *Agent) connect(address string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithTimeout(a.ctx, connectTimeout)
	defer cancel()
	first := make(chan outcome)
	for gap := redialAfter; ; gap *= 2 {
		a.running.Go(func() {
			conn, err := a.options.Dial(ctx, "tcp", address)
			select {
			case first <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		})
		select {
		case o := <-first:
			return o.conn, o.err
		case <-ctx.Done():
			return nil, fmt.Errorf("dialling %s: %w", address, ctx.Err())
		case <-time.After(gap):
		}
	}
}

// answer takes a connection that a peer has dialled.
func (a *Agent) answer(socket net.Conn) {
	secure := tls.Server(socket, a.node.Trust.ServerTLS(trust.Agent))
	pass := a.door.Enter(socket)
	var p purpose
	conn, err := a.handshake(secure, coflow.Ingress, &p)
	pass.Leave()
	var peer trust.Identity
	if err == nil {
		peer, err = trust.Peer(secure.ConnectionState())
	}
	a.enter()
	defer a.settle()
	if err == nil && a.directory.byNumber[peer.Host].Revoked {
		err = fmt.Errorf("%w: the certificate of %v has been revoked", trust.ErrImpostor, peer)
	}
	if err != nil {
		socket.Close()
		if a.ctx.Err() == nil && !errors.Is(err, io.EOF) { // a dial that another overtook just hangs up
			a.counts.PeersRefused++
			a.door.Refuse("refused a connection on the peers' port", socket.RemoteAddr().String(), err)
		}
		return
	}
	old := a.links[coflow.Ingress][peer.Host]
	switch {
	case p.Lane == 0:
		if old != nil {
			a.drop(old, errLinkReplaced)
		}
		l := a.newLink(peer.Host, coflow.Ingress, p.Link)
		for lane := range l.arrived {
			l.arrived[lane] = make(chan carried, 1)
		}
		a.establish(l, conn)
	case old != nil && old.id == p.Link && p.Lane <= laneCount && len(old.outlets) < laneCount:
		a.addLane(old, conn, old.arrived[p.Lane-1])
	default:
		conn.Close()
	}
}

func (a *Agent) handshake(secure *tls.Conn, side coflow.Side, p *purpose) (conn *sock.Conn, err error) {
	plain := secure.NetConn()
	defer context.AfterFunc(a.ctx, func() { plain.Close() })()
	defer func() {
		if err != nil {
			plain.Close()
		}
	}()
	socket, ok := plain.(sock.Socket)
	if !ok {
		return nil, fmt.Errorf("a link cannot run over a %T", plain)
	}
	if err := errors.Join(watch(socket, side), socket.SetDeadline(time.Now().Add(handshakeTimeout))); err != nil {
		return nil, err
	}
	encrypt, err := greet(secure, side, a.node.EncryptPayload)
	if err != nil {
		return nil, err
	}
	var carrier, through io.ReadWriter = socket, nil
	if encrypt {
		carrier, through = secure, secure
	}
	if side == coflow.Egress {
		err = binary.Write(carrier, binary.LittleEndian, p)
	} else {
		err = binary.Read(carrier, binary.LittleEndian, p)
	}
	if err := errors.Join(err, socket.SetDeadline(time.Time{})); err != nil {
		return nil, err
	}
	return sock.New(socket, through)
}

// greet has the callee speak second. Otherwise the caller's purpose could arrive with its greeting, and be swallowed by TLS.
func greet(secure io.ReadWriter, side coflow.Side, wantEncryption bool) (encrypt bool, err error) {
	var theirs [2]byte
	ours := [2]byte{wire.PeerVersion}
	if wantEncryption {
		ours[1] = 1
	}
	if side == coflow.Egress {
		_, err = secure.Write(ours[:])
	}
	if err == nil {
		_, err = io.ReadFull(secure, theirs[:])
	}
	if err == nil && side == coflow.Ingress {
		_, err = secure.Write(ours[:])
	}
	if err != nil {
		return false, err
	}
	if theirs[0] != ours[0] {
		return false, fmt.Errorf("%w: it speaks protocol %d and this agent %d; upgrade the older one", errIncompatible, theirs[0], ours[0])
	}
	return ours[1]|theirs[1] != 0, nil
}

func watch(socket sock.Socket, side coflow.Side) error {
	tcp, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	probe := [...]time.Duration{coflow.Egress: callerProbe, coflow.Ingress: calleeProbe}[side]
	probe += rand.N(probe / 3) // links that were opened together must not be probed together
	return errors.Join(
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probe, Interval: time.Second, Count: 3}),
		sock.TuneLink(raw, linkPatience))
}
