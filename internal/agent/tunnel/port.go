package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
)

// A localPort is a loopback port on which programs connect. The kernel completes a connection before the agent accepts
// it, so its program may have written and left by then. Two things follow.
//
// The kernel forgets a socket's owner once its FIN has been acknowledged. A port that checks users therefore drops FINs
// until the check is done, and the program's kernel sends them again.
//
// A port that closes first stops the kernel from beginning connections, and then accepts those that wait. Some may still be
// in their handshakes, since a program counts as connected before it has sent its ACK.
//
// An agent that may not filter its sockets drops no FINs, and cannot tell the owner's quick close from a stranger's. So it
// opens a port for one user only if the operator has said that its host has no other, and then carries such a connection.
//
// The kernel keeps nothing of a handshake that was reset, or answered with a SYN cookie. If such a client has sent bytes, the
// listener has dropped them. So a port whose listener has dropped any segment ends in doubt.
type localPort struct {
	listener *net.TCPListener
	file     *os.File // a copy of the listener, which can be waited for without accepting
	raw      syscall.RawConn
	counted  *agent.Connection
	census   *census
	callers  *callers
	owner    *uint32 // nil if any user may connect
	alone    bool    // The host has one user.
	dropped  tcpFlags
	unguard  func()

	dropsBefore   uint32 // how many segments the listener had dropped when programs could first connect
	mayHaveMissed bool   // a connection; this is final once the port has closed
}

const (
	// ackPatience is how long a port that closes waits for handshakes. The kernel asks again for an ACK after 1 s and 3 s.
	ackPatience = 5 * time.Second
	ackPoll     = 100 * time.Millisecond
)

// tcpFlags are the bits of a TCP header's fourteenth byte.
type tcpFlags uint8

const (
	flagFIN tcpFlags = 1 << iota
	flagSYN
)

// errUnguarded refuses a port that would have to choose between losing its owner's bytes and carrying a stranger's.
var errUnguarded = &Error{BadRequest, "this host's agent lacks CAP_NET_ADMIN, so it cannot tell whose a short connection is: " +
	"give it the capabilities that deploy/ does, or set single_user = true in its configuration if the host has no other user"}

// refusesPorts reports whether the agent opens only ports that any user may use.
func (s *Service) refusesPorts() bool { return !s.mayFilter && !s.node.SingleUser }

// listenLocally opens a port, at a fresh address if the given one's port is 0. Each of its connections must pass through admit.
func (s *Service) listenLocally(at netip.AddrPort, owner *uint32) (*localPort, error) {
	if owner != nil && s.refusesPorts() {
		return nil, errUnguarded
	}
	_ = deaths.Watch() // No client may die before that. watchDeaths logs a failure.
	p := &localPort{callers: &s.callers, owner: owner, alone: s.node.SingleUser, unguard: func() {}}
	if owner != nil {
		p.dropped = flagFIN
	}
	config := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(prepareSocket(network, address, raw), dropSegments(raw, p.dropped|flagSYN), saveSYNs(raw))
	}}
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := s.bind(config, at)
	if err != nil {
		return nil, err
	}
	p.listener = listener.(*net.TCPListener)
	p.census = &s.census4
	if p.address().IP.To4() == nil {
		p.census = &s.census6
	}
	p.file, err = p.listener.File()
	if err != nil {
		listener.Close()
		return nil, &Error{AgentFull, err.Error()}
	}
	p.raw, _ = p.file.SyscallConn() // It fails only for a nil file.
	if owner != nil {
		p.unguard = s.callers.guard(p.address(), *owner, s.log)
	}
	p.dropsBefore, _ = dropsOf(p.listener)                 // If the kernel does not tell, the port ends in doubt.
	if err := dropSegments(p.raw, p.dropped); err != nil { // Only now may programs connect.
		p.close()
		return nil, &Error{AgentFull, err.Error()}
	}
	return p, nil
}

func (s *Service) bind(config net.ListenConfig, at netip.AddrPort) (listener net.Listener, err error) {
	listen := func(at netip.AddrPort) (net.Listener, error) { return config.Listen(s.ctx, "tcp", at.String()) }
	if at.Port() == 0 {
		if listener, err = s.addresses.listen(s.node.Self.Name, s.loopback, listen); err != nil {
			return nil, &Error{AgentFull, err.Error()}
		}
	} else if listener, err = listen(at); err != nil {
		return nil, &Error{BadRequest, err.Error()}
	}
	return listener, nil
}

func (p *localPort) address() *net.TCPAddr { return p.listener.Addr().(*net.TCPAddr) }

func (p *localPort) close() {
	p.unguard()
	p.file.Close()
	p.listener.Close()
}

var errMissed = &Error{Unconfirmed, "a tunnel's port has dropped a segment or closed on a handshake, so it may have missed a connection"}

// doubt returns nil if the port, which has closed, has accepted every connection to which a program can have written.
func (p *localPort) doubt() error {
	if p.mayHaveMissed {
		return agent.Doubt{Why: errMissed}
	}
	return nil
}

// accept returns the next connection. Once open has ended and none is waiting, it closes the port and returns net.ErrClosed.
// The last connection that it returned must have been counted, or refused.
func (p *localPort) accept(open context.Context) (*net.TCPConn, error) {
	defer context.AfterFunc(open, func() { p.file.SetDeadline(time.Unix(1, 0)) })()
	for !isReadable(p.raw) {
		if open.Err() != nil {
			if p.awaitHandshakes() {
				break
			}
			if drops, err := dropsOf(p.listener); err != nil || drops != p.dropsBefore {
				p.mayHaveMissed = true
			}
			p.close()
			return nil, net.ErrClosed
		}
		err := p.raw.Read(func(fd uintptr) (done bool) { return awaitReadable(int(fd), 0) })
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, net.ErrClosed
		}
	}
	if open.Err() != nil {
		p.stopTaking()
	}
	return p.listener.AcceptTCP()
}

// resetRest closes the port, and resets whatever is left in its backlog, such as a second connection to a port that takes only one.
// That is a loss, unless admit turns the connection away. It is then left to refuse.
func (p *localPort) resetRest(refuse func(*net.TCPConn, error)) {
	defer p.close()
	shut, cancel := context.WithCancel(context.Background())
	cancel()
	for {
		conn, err := p.accept(shut)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			p.counted.Accept().End(err)
			return
		}
		if err := p.admit(conn); err != nil {
			refuse(conn, err)
			continue
		}
		p.counted.Accept().End(errors.New("its port closed before the agent had accepted it"))
		conn.Close()
	}
}

// stopTaking lets no more connections join the backlog, and reports whether any is in it.
func (p *localPort) stopTaking() (waiting bool) {
	dropSegments(p.raw, p.dropped|flagSYN)
	return isReadable(p.raw)
}

// awaitHandshakes stops taking connections, and reports whether one is in the backlog, or joins it by ending its handshake.
func (p *localPort) awaitHandshakes() (waiting bool) {
	if p.stopTaking() {
		return true
	}
	// The backlog is looked at last, since a connection moves there from its handshake.
	for began := time.Now(); p.hasHandshakes(); {
		p.raw.Control(func(fd uintptr) { waiting = awaitReadable(int(fd), ackPoll) })
		if waiting {
			return true
		} else if time.Since(began) > ackPatience {
			p.mayHaveMissed = true
			break
		}
	}
	return isReadable(p.raw)
}

// hasHandshakes reports whether a program that may use the port could be in its handshake. Other users' are not waited for,
// but they may have filled the kernel's queue, so that the owner's got a cookie.
func (p *localPort) hasHandshakes() bool {
	port := unmapped(p.address().AddrPort())
	all, err := p.census.take(func() (handshakes, error) { return listHandshakes(port.Addr().Is4()) })
	if err != nil {
		return err != errHidden
	}
	callers := all[port]
	owners := slices.ContainsFunc(callers, func(from netip.AddrPort) bool { return mayBeOwners(from, port, p.owner) })
	p.mayHaveMissed = p.mayHaveMissed || len(callers) > 0 && !owners
	return owners
}

// mayBeOwners reports whether a handshake's client is still there, and is not known to be a stranger to its port.
func mayBeOwners(from, port netip.AddrPort, owner *uint32) bool {
	if owner == nil {
		return true
	}
	user, err := UserOf(from, port)
	if err != nil {
		return !errors.Is(err, errHidden)
	}
	return user == *owner
}

// errOwnerUnknown refuses a connection that may have been the owner's, and whose bytes are then lost.
var errOwnerUnknown = &Error{ClientFailed, "the agent could not tell whose it was, because it had ended or the agent is out of files: wait for the event 'accepted', or open the tunnel to any user"}

var errStartUnknown = &Error{ClientFailed, "the port was flooded, and the kernel may have dropped the connection's first bytes: connect again, or raise net.core.somaxconn"}

// losesBytes reports whether a refusal by admit must count as a broken connection.
func losesBytes(refusal error) bool { return refusal == errOwnerUnknown || refusal == errStartUnknown }

// admit returns why a connection that has been accepted must be reset, or nil.
func (p *localPort) admit(conn *net.TCPConn) error {
	if p.owner != nil {
		if err := p.checkUser(conn, *p.owner); err != nil {
			return err
		}
	}
	if mayLackItsStart(conn) {
		return errStartUnknown
	}
	return nil
}

// checkUser passes a connection of the owner, and lets its FIN through. Of those that it refuses, errOwnerUnknown marks each
// that is neither known to be another user's, nor known to have brought no byte.
func (p *localPort) checkUser(conn *net.TCPConn, owner uint32) error {
	user, err := UserOf(conn.RemoteAddr().(*net.TCPAddr).AddrPort(), conn.LocalAddr().(*net.TCPAddr).AddrPort())
	if err != nil {
		var noted bool
		user, noted = p.callers.strangerOf(conn)
		if !noted {
			if (&socket{conn: conn}).hungUp() && !hasDropped(conn) { // A FIN that was dropped may have had bytes with it.
				return &Error{WrongUser, EndedEmpty}
			}
			if own, err := stateOf(conn); !p.alone || err != nil || own.reset || hasDropped(conn) {
				return errOwnerUnknown
			}
			user = owner
		}
	}
	if user != owner {
		return &Error{WrongUser, fmt.Sprintf("user %d tried a tunnel of user %d", user, owner)}
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return dropSegments(raw, 0)
}

var errOrphan = errors.New("the socket has been closed, and this kernel shows all such sockets as root's")

func isReadable(raw syscall.RawConn) (ready bool) {
	raw.Control(func(fd uintptr) { ready = awaitReadable(int(fd), 0) })
	return ready
}

func awaitReadable(fd int, patience time.Duration) bool {
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(patience.Milliseconds()))
		if err != unix.EINTR {
			return ready > 0
		}
	}
}

// EndedEmpty is the message of a refusal that has lost nothing.
const EndedEmpty = "it had ended, with no byte, before the agent could tell whose it was"
