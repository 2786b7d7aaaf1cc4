// Package wire holds the messages that nodes exchange, and their encodings.
//
// Between agents, a sender dials the receiver, and that link carries its flows' messages both ways, in order:
//
//	sender                                   receiver
//	Open    I have a flow             ->
//	                                  <-     Resume  a reader is there; start at this offset
//	Ask     I could send this far     ->
//	                                  <-     Credit  you may send this much more
//	Data    bytes, and a new Ask      ->
//	Return  I have no room for it     ->
//	                                  <-     Ack     the reader holds this much
//	                                  <-     Done    the reader has taken the last byte
//
// Either end may Abort. A broken link voids all credit, and the conversation starts again from Open. Reopen does the same
// to one flow, whose payload has come damaged.
//
// A sender that has restarted knows nothing of its old flows, and would never reopen them. So a receiver that has lost a
// link sends Inquire, which the sender answers with AbortSend if the flow is gone.
//
// Every message also says how far its author's port has reserved the flow's bytes for the slice, and has the timestamps
// from which both ends estimate the RTT. A bare Ask or Ack carries a reservation if no other message is due.
//
// Between an agent and the leader, a Report goes up and a Lease comes down. Either may be lost, repeated or late.
package wire

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Kind says what a Message means.
type Kind uint8

// The kinds. Those before Resume travel from the end that dialled the link, which is the sender except for Inquire.
const (
	Open Kind = iota + 1
	Ask
	Data
	Return
	AbortSend
	Detour  // between shells, and about no flow: the next message is on the link's lane with the number Offset
	Grant   // between shells: Data whose bytes travel on a program's own connection, so that it has no payload
	Inquire // from a receiver whose flow has lost its link, on a link that it dials itself: does the flow still exist?
	Resume
	Credit
	Ack
	Done
	AbortReceive
	Reopen
)

// FromSender reports whether messages of this kind travel in the direction of a link's payload.
func (k Kind) FromSender() bool { return k < Resume }

// Flags qualify a Message.
type Flags uint16

// The flags.
const (
	Fin      Flags = 1 << iota // from the sender: Ready is the flow's end
	More                       // from the sender: its application probably has bytes beyond Ready
	Attended                   // in Open: the flow has had a reader, so if it has none now, that one must come back soon or is dead
	Stalled                    // from the receiver: its reader is absent or has no room
	Reading                    // from the receiver: its reader has been seen to read
	Resting                    // from the receiver: its reader has room, and is not reading. The Ack that first says so has its unread Bytes.
	Probe                      // on Credit: a few bytes that go before all else, so that their coflow makes progress
	Recall                     // on Ack: the receiver wants the flow's unused credit back, to make way for a small coflow
	Shared                     // its author's link also carries traffic that no agent schedules
	Noisy                      // its author has lately been stopped for a moment, as healthy machines are too
	Fitful                     // its author has lately lost much time to stops, as under a quota of processor time
)

// A Stamp is a clock's reading in microseconds, which wraps around. 0 stands for none.
type Stamp uint32

// StampAt reads a clock.
func StampAt(now coflow.Time) Stamp { return Stamp(now / time.Microsecond) }

// Since is the time from an earlier reading of the same clock.
func (s Stamp) Since(earlier Stamp) time.Duration {
	return time.Duration(int32(s-earlier)) * time.Microsecond
}

// A Message is one step in the conversation about a flow. A Data message's payload travels beside it.
type Message struct {
	Key   coflow.FlowKey
	Kind  Kind
	Flags Flags

	// From the sender, the offset of its next byte. In Resume, the offset of the first byte that the receiver lacks.
	// Otherwise from the receiver, how much the reader holds, which the sender may forget.
	Offset   coflow.Bytes
	Bytes    coflow.Bytes // of payload in Data, and of credit in Credit and Return; in Open, the flow's Writer; in an abort, the number of its cause
	Ready    coflow.Bytes // from the sender: the offset up to which it has bytes in hand
	Want     coflow.Bytes // from the sender: the offset up to which it asks for credit
	Reserved coflow.Bytes // the offset up to which the author's port has reserved the flow's bytes for the slice
	Share    coflow.Rate  // an upper bound of the flow's share of that port's slice
	Busiest  coflow.Bytes // the most of the coflow's bytes that the author knows to have passed through any one port

	// Clock is the author's. The other host's next message has that reading in Echo, plus the time for which it
	// was kept.
	Clock, Echo Stamp

	Text string // in Open, a header for the receiving shell, such as a tunnel's target; in an abort, the reason
}
