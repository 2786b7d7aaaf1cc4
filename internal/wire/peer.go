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
// The promises need no messages of their own. Either end says Due and Owed in each one, and sends a bare Ask or Ack if it
// has no other to say them in. An Ask or a Credit that is marked Starving is a plea, which the other end must answer soon or
// be taken for gone. Data that is marked Read is answered by an Ack with that mark, once the reader has taken some of it.
//
// Between an agent and the leader, a Report goes up and a Lease comes down. Either may be lost, repeated or late.
package wire

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Kind says what a Message means.
type Kind uint8

// The kinds. Those before Resume travel from sender to receiver.
const (
	Open Kind = iota + 1
	Ask
	Data
	Return
	AbortSend
	Detour // between shells, and about no flow: the next message is on the link's lane with the number Offset
	Grant  // between shells: Data whose bytes travel on a program's own connection, so that it has no payload
	Resume
	Credit
	Ack
	Done
	AbortReceive
	Reopen
)

// FromSender reports whether messages of this kind travel from a flow's sender to its receiver.
func (k Kind) FromSender() bool { return k < Resume }

// Flags qualify a Message.
type Flags uint16

// The flags.
const (
	Fin      Flags = 1 << iota // from the sender: Ready is the flow's end
	Stalled                    // from the receiver: its reader is not reading
	Starving                   // the flow is close to a stall, so a few of its bytes go before all else
	Fitful                     // its author has just been paused, or lost much time to stops, as under a quota of processor time
	Noisy                      // its author has just been stopped briefly, as healthy machines are too
	Read                       // from the sender, say when the reader has next taken a byte; from the receiver, it has
	Strained                   // its author can carry far less than its ports, and would be spared messages
	Resting                    // from the receiver: its reader has room, and is not reading. The Ack that first says so has its unread Bytes
	More                       // from the sender: its application probably has bytes beyond Ready
	Attended                   // in Open: the flow has had a reader, so if it has none now, that one must come back soon or is dead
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
	Key      coflow.FlowKey
	Kind     Kind
	Flags    Flags
	Siblings uint8 // how many of the coflow's flows wait on the author's port, up to 255. The end with more rescues the flow

	// From the sender, the offset of its next byte. In Resume, the offset of the first byte that the receiver lacks.
	// Otherwise from the receiver, how much the reader holds, which the sender may forget.
	Offset coflow.Bytes
	Bytes  coflow.Bytes // of payload in Data, and of credit in Credit and Return; in an abort, the number of its cause; in Open, the Writer
	Ready  coflow.Bytes // from the sender: the offset up to which it has bytes in hand
	Want   coflow.Bytes // from the sender: the offset up to which it asks for credit
	Owed   coflow.Bytes // the offset up to which the slice is to serve the flow
	Due    coflow.Rate  // the flow's part of the slice on the author's port
	Untold coflow.Bytes // what it has been due there since the last message, beyond the Due in that

	// Clock is the author's. The other end's next message has that reading in Echo, plus the time for which it was
	// kept, so that both can time the path.
	Clock, Echo Stamp

	Text string // in Open, a header for the receiving shell, such as a tunnel's target; in an abort, the reason
}
