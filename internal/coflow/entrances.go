package coflow

import (
	"bytes"
	"encoding/binary"
)

// AnyHost, among a coflow's entrances, stands for all hosts. It sorts last.
const AnyHost = MaxHost + 1

// ListedEntrances are the first of a coflow's entrances, as many as a ticket has room for. Each is a varint, which is
// the distance from the host before it, or from -1. Zeros fill the rest.
type ListedEntrances [14]byte

// ListEntrances takes distinct hosts, in order.
func ListEntrances(hosts ...Host) (l ListedEntrances) {
	var packed []byte
	var next Host
	for _, h := range hosts {
		packed = binary.AppendUvarint(packed, uint64(h-next)+1)
		if h == AnyHost || len(packed) > len(l) {
			break
		}
		copy(l[:], packed)
		next = h + 1
	}
	return l
}

// Bytes leaves out the zeros at the end.
func (l ListedEntrances) Bytes() []byte { return bytes.TrimRight(l[:], "\x00") }

// Has reports whether a host is listed.
func (l ListedEntrances) Has(h Host) bool {
	var next uint64
	for rest := l[:]; next <= uint64(h); {
		gap, size := binary.Uvarint(rest)
		if gap == 0 {
			return false
		}
		next, rest = next+gap, rest[size:]
	}
	return next == uint64(h)+1
}

// HasEntrance reports whether a ticket shows that every seal of its coflow covers a host's connections.
func (t Ticket) HasEntrance(h Host) bool { return t.AnyEntrance || t.Entrances.Has(h) }

// OpensConnections reports whether a ticket is good for connections, which it then is on every host. Any other is for streams alone.
func (t Ticket) OpensConnections() bool {
	return t.Coflow.Standing() || t.AnyEntrance || t.Entrances != ListedEntrances{}
}
