package clamp

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
)

// The types in this file are shared with state.h, and a test compares the two layouts.

// A Seq is a TCP sequence number, which wraps around.
type Seq uint32

// Since is how far s lies beyond t. It is negative if s comes first.
func (s Seq) Since(t Seq) int { return int(int32(s - t)) }

// Plus moves s by n bytes.
func (s Seq) Plus(n int) Seq { return s + Seq(n) }

// Earlier returns whichever comes first.
func Earlier(s, t Seq) Seq { return s.Plus(min(t.Since(s), 0)) }

// A Mode says which of a connection's windows the kernel lowers.
type Mode uint32

// The modes.
const (
	Watched  Mode = iota // Neither is lowered.
	Sending              // What this host sends is limited, and while the heartbeat is overdue also what it receives.
	BothWays             // Both are limited.
)

// Events are what has happened to a connection. None is ever taken back.
type Events uint32

// The events.
const (
	FinSent Events = 1 << iota
	FinSeen
	Gone        // The connection has ended, by a close, a reset or a time-out. Its program may still read what had arrived.
	Abandoned   // It is Gone, and its program has closed the socket too.
	Intercepted // This host opened it to a listed port, and the kernel has held it both ways from the start.
	ReadsHidden // A layer above TCP, such as Multipath or the kernel's TLS, takes bytes from the socket before the program does.
)

// Has reports whether any of the given events has happened.
func (e Events) Has(any Events) bool { return e&any != 0 }

// A Tuple names a connection as this host sees it.
type Tuple struct{ Local, Peer netip.AddrPort }

// Mirror is the same connection as its other host sees it.
func (t Tuple) Mirror() Tuple { return Tuple{t.Peer, t.Local} }

func (t Tuple) String() string { return t.Local.String() + " to " + t.Peer.String() }

type tuple struct {
	Local, Peer         [16]byte
	LocalPort, PeerPort [2]byte
}

func (t Tuple) key() tuple {
	key := tuple{Local: t.Local.Addr().As16(), Peer: t.Peer.Addr().As16()}
	binary.BigEndian.PutUint16(key.LocalPort[:], t.Local.Port())
	binary.BigEndian.PutUint16(key.PeerPort[:], t.Peer.Port())
	return key
}

func (key tuple) parse() Tuple {
	return Tuple{
		Local: netip.AddrPortFrom(netip.AddrFrom16(key.Local).Unmap(), binary.BigEndian.Uint16(key.LocalPort[:])),
		Peer:  netip.AddrPortFrom(netip.AddrFrom16(key.Peer).Unmap(), binary.BigEndian.Uint16(key.PeerPort[:])),
	}
}

// A window is one direction of a connection.
type window struct {
	FloorPaidAt uint64
	PaidUntil   uint64        // This paces the answers to held segments when sending, and the trickle when receiving.
	Limit       atomic.Uint32 // The sender may send up to here.
	Scale       uint32        // The window field counts in units of two to this power.
	LastAck     uint32
	Held        atomic.Uint32 // This has heldBytes and heldAck, for the sending direction.
}

const (
	heldBytes = 1 << iota // The kernel has held a segment back, so TCP's window is wider than the limit.
	heldAck               // That segment had a new ACK, and no other has left since.
)

// A slot is one connection, in memory that the kernel and the agent share.
type slot struct {
	AckAndEdge atomic.Uint64 // The peer's newest ACK is the low half, and the true end of its window the high half.
	Out, In    window
	Written    atomic.Uint32 // The program had written up to here when a packet last passed.
	Sent       atomic.Uint32
	PeerSeq    atomic.Uint32 // The peer has sent up to here.
	Read       atomic.Uint32 // The program had read up to here when a packet last passed. Once the socket is Gone, this is exact.
	Events     atomic.Uint32
	Mode       atomic.Uint32
	Standing   uint32        // A window of this size is sure to let a full segment out.
	Requested  atomic.Uint32 // The agent knows of the bytes up to here.
	Armed      atomic.Uint32 // The agent is to be woken by an event, or by bytes beyond Requested.
	Taken      atomic.Uint32 // Both the kernel and the agent take slots.
	User       uint32        // A connection that was intercepted is this user's.
	Tuple      tuple

	Generation    atomic.Uint32 // Only a socket whose tag has this number belongs to the slot.
	ReceiveWindow atomic.Uint32 // This is windowReopened, or one of two other states that only the kernel uses.
	MSS           uint32        // No segment of the connection is larger.
	Obstacle      atomic.Uint32 // While there is one, no program alters or refuses a segment.
	AckedTotal    atomic.Int64
	ReceivedTotal atomic.Int64
	Interface     atomic.Uint32 // This is the index of the one that the connection uses.
	Bypassed      uint32        // TCP has sent so many bytes beyond the limit since the programs last saw a segment leave.
	_             [2]uint64     // A slot fills whole cache lines.
}

type endpoint struct {
	Address [16]byte
	Port    [2]byte
	_       uint16
}

// windowReopened means that the socket has advertised a zero window and then a larger one, and has received nothing since.
const windowReopened = 2

type heartbeat struct {
	Expires     atomic.Uint64 // From this time on the monotonic clock, the kernel pays the floor.
	Floor       atomic.Uint64 // The connections then share this many bytes a second, in each direction.
	Unreported  atomic.Uint64 // So many misses have found their queue full.
	Namespace   uint64        // This is the cookie of the agent's network namespace. The tracepoints see all of them.
	Connections atomic.Uint32
	NextSlot    atomic.Uint32
	Ports       [65536 / 64]uint64 // It has a bit for each port whose connections the kernel intercepts.
}

type miss struct {
	Tuple     tuple
	User      uint32
	Obstacle  Obstacle
	Interface uint32
}

type socketInfo struct {
	Tuple  tuple
	Found  uint32
	RcvNxt Seq
	SndUna Seq
	// Backoff is how often TCP has doubled its retransmission timeout. It is 0 for a socket with IP_RECVERR.
	Backoff uint32
}

type note [896]byte
