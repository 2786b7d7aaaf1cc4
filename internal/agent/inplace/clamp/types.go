package clamp

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
)

// A Seq is a TCP sequence number, which wraps around.
type Seq uint32

// Since is how far s lies beyond t. It is negative if s comes first.
func (s Seq) Since(t Seq) int { return int(int32(s - t)) }

// Plus moves s by n bytes.
func (s Seq) Plus(n int) Seq { return s + Seq(n) }

// Earlier returns whichever comes first.
func Earlier(s, t Seq) Seq { return s.Plus(min(t.Since(s), 0)) }

// Later returns whichever comes last.
func Later(s, t Seq) Seq { return s.Plus(max(t.Since(s), 0)) }

// A Mode says which of a connection's windows the kernel lowers.
type Mode uint32

// The modes.
const (
	Watched  = Mode(bpfModeWATCHED)   // Neither is lowered.
	Sending  = Mode(bpfModeSENDING)   // What this host sends is limited, and at the floor, if no signals get through, also what it receives.
	BothWays = Mode(bpfModeBOTH_WAYS) // Both are limited.
)

// Events are what has happened to a connection. Only Reserved and those of a guard are ever taken back.
type Events uint32

// The events.
const (
	Shut        = Events(bpfEventWRITES_SHUT) // The program can write no more, although its FIN may have yet to leave.
	FinSent     = Events(bpfEventFIN_SENT)
	FinSeen     = Events(bpfEventFIN_SEEN)
	Gone        = Events(bpfEventGONE)         // The connection has ended, by a close, a reset or a time-out. Its program may still read what had arrived.
	Abandoned   = Events(bpfEventABANDONED)    // It is Gone, and its program has closed the socket too.
	Intercepted = Events(bpfEventINTERCEPTED)  // This host opened it to a listed port, and the kernel has held it both ways from the start.
	Reserved    = Events(bpfEventRESERVED)     // See Reserve.
	Guarded     = Events(bpfEventGUARDED)      // This host is its server, and the kernel holds it both ways although it has no claim.
	GuardLapsed = Events(bpfEventGUARD_LAPSED) // It was Guarded, and now runs free.
	WriterDied  = Events(bpfEventWRITER_DIED)  // It was Shut by the end of a process that was killed, or has failed.
	Urgent      = Events(bpfEventURGENT)       // Urgent data has passed, either way.
	resetCame   = Events(bpfEventRESET_CAME)
	ReadsHidden = Events(bpfEventREADS_HIDDEN) // A layer above TCP, such as Multipath or the kernel's TLS, takes bytes from the socket before the program does.
)

// Has reports whether any of the given events has happened.
func (e Events) Has(any Events) bool { return e&any != 0 }

// A Tuple names a connection as this host sees it.
type Tuple struct{ Local, Peer netip.AddrPort }

// Mirror is the same connection as its other host sees it.
func (t Tuple) Mirror() Tuple { return Tuple{t.Peer, t.Local} }

func (t Tuple) String() string { return t.Local.String() + " to " + t.Peer.String() }

// The kernel keeps addresses and ports in network order, and an IPv4 address in its mapped form.

func endpointOf(a netip.AddrPort) (e bpfEndpoint) {
	address := a.Addr().As16()
	for i := range e.Address {
		e.Address[i] = binary.NativeEndian.Uint32(address[4*i:])
	}
	e.Port = bits.ReverseBytes16(a.Port())
	return e
}

func (e bpfEndpoint) parse() netip.AddrPort {
	var address [16]byte
	for i, word := range e.Address {
		binary.NativeEndian.PutUint32(address[4*i:], word)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(address).Unmap(), bits.ReverseBytes16(e.Port))
}

func (t Tuple) key() bpfTuple {
	local, peer := endpointOf(t.Local), endpointOf(t.Peer)
	return bpfTuple{Local: local.Address, Peer: peer.Address, LocalPort: local.Port, PeerPort: peer.Port}
}

func (key bpfTuple) parse() Tuple {
	return Tuple{bpfEndpoint{Address: key.Local, Port: key.LocalPort}.parse(), bpfEndpoint{Address: key.Peer, Port: key.PeerPort}.parse()}
}
