package wire

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
)

// A client keeps one connection to the agent on its host, and numbers the streams on it from 1:
//
//	writer                        agent        agent                        reader
//	OpSend, OpData        ->                                        <-      OpReceive
//	                      <-      OpWant       OpData               ->
//	OpData, OpEnd         ->                                        <-      OpTaken
//	                      <-      OpRewind     OpEnd                ->
//	                                                                <-      OpConfirm
//	                      <-      OpClosed     OpClosed, OpForget   ->
//
// The client waits for no answer to start a stream. The agent may drop any bytes that it has no room for, and ask for
// them again. A closed connection aborts its streams, unless it was the agent that went away: then the client starts
// them again on a new one, from where they were.

// OpSend, OpReceive, OpReconfirm, and OpData and OpEnd to a reader, all name the flow's writer in Limit. So the two clients
// remember it for agents that restart.

// An Op says what a Local means.
type Op uint8

// The ops, with the fields that they use besides Stream.
const (
	OpSend      Op = iota + 1 // Ticket, Key, Peer, Start; Text is a header for the far agent; bytes will come from Offset; Bytes have left under earlier agents
	OpReceive                 // Ticket, Key, Start, Receipt; the reader holds up to Offset, the last Bytes of it unread
	OpListen                  // Ticket: offer me the coflow's flows that have no reader
	OpReconfirm               // Ticket, Key, Receipt: I confirmed this flow, of Offset bytes, to an earlier agent. Stream is 0 if it had answered
	OpData                    // payload from Offset; to a reader with a Receipt, and Bytes is how much to read between one OpTaken and the next
	OpEnd                     // the flow ends at Offset
	OpFlush                   // from a writer: tell me when all up to Offset has left the host. To a writer, asked or not: it has
	OpTaken                   // the reader holds up to Offset, the last Bytes of it unread
	OpConfirm                 // the application has taken the last byte
	OpAbort                   // Text is the reason
	OpWant                    // send up to Limit, and forget what is below Offset
	OpRewind                  // send from Offset up to Limit, whatever was sent or wanted before
	OpOffer                   // to a listener: Key is waiting
	OpClosed                  // the stream with Key is over, by Cause and Text if it failed. Stream 0 is all of them. To a writer, Offset is the size delivered, or 0
	OpForget                  // Key's coflow has ended, and needs no more OpReconfirm
	OpReading                 // to a reader: say when the application has read all this and comes for more. From a reader: it has, and stands as in OpTaken
)

// FirstWindow is how much a writer may send before the agent has asked for any.
const FirstWindow coflow.Bytes = 64 << 10

// A Start says how a stream came about.
type Start uint8

// The starts.
const (
	Fresh   Start = iota
	Resumed       // it began with an earlier agent
	Offered       // it answers an OpOffer
)

// A Cause is the kind of a stream's failure.
type Cause uint8

// The causes. 0 is none.
const (
	Denied Cause = iota + 1
	UnknownHost
	Draining
	Duplicate
	NotSealed
	CoflowEnded
	Overloaded
	Aborted
	PeerLost
	AgentLost
	Violation
)

func (c Cause) Error() string {
	names := [...]string{"no failure", "ticket refused", "unknown host", "host is draining", "duplicate flow",
		"flow is not in the seal", "coflow has ended", "too many flows", "flow aborted", "peer lost", "agent lost",
		"protocol violation"}
	if int(c) >= len(names) {
		return fmt.Sprintf("failure %d", uint8(c))
	}
	return names[c]
}

// A Local is one message between a client and its agent. OpData's payload travels beside it.
type Local struct {
	Op     Op
	Start  Start
	Cause  Cause
	Stream uint64
	Key    coflow.FlowKey // a client need not know the coflow: the agent takes it from the ticket

	Offset, Limit, Bytes coflow.Bytes
	Receipt              uint64 // an agent's proof, for its successors, of how far it has delivered the flow
	Ticket, Peer, Text   string
}

// Writer returns the flow's writer, for the ops that name it.
func (m *Local) Writer() coflow.Writer { return coflow.Writer(m.Limit) }

// SetWriter is the inverse of Writer.
func (m *Local) SetWriter(w coflow.Writer) { m.Limit = coflow.Bytes(w) }

// A Local travels as a header, then its three strings, then its payload. It never leaves the machine, so it has no checksum.
//
//	 0  version, Op, Start, Cause    4  lengths of the payload (4 bytes), Ticket, Peer and Text (2 each)
//	14  Stream    22  Key    42  Offset, Limit, Bytes    66  Receipt
const (
	localVersion = 4
	localHeader  = 74
)

// AppendFrame appends all of m's frame but the payload, which follows it on the wire and may be nil.
func (m *Local) AppendFrame(b []byte, payload *rope.Rope) []byte {
	length := 0
	if payload != nil {
		length = payload.Len()
	}
	b = little.AppendUint32(append(b, localVersion, byte(m.Op), byte(m.Start), byte(m.Cause)), uint32(length))
	texts := [...]string{clip(m.Ticket), clip(m.Peer), clip(m.Text)}
	for _, text := range texts {
		b = little.AppendUint16(b, uint16(len(text)))
	}
	b = appendOffsets(appendKey(little.AppendUint64(b, m.Stream), m.Key), m.Offset, m.Limit, m.Bytes)
	b = little.AppendUint64(b, m.Receipt)
	for _, text := range texts {
		b = append(b, text...)
	}
	return b
}

// ReadFrame replaces m with the next message, and payload with its payload.
func (m *Local) ReadFrame(from Source, payload *rope.Rope) error {
	payload.Reset()
	h, err := from.Next(localHeader)
	if err != nil {
		return err
	}
	*m = Local{Op: Op(h[1]), Start: Start(h[2]), Cause: Cause(h[3]), Stream: little.Uint64(h[14:]), Key: parseKey(h[22:])}
	m.Receipt = little.Uint64(h[66:])
	length, lengths := little.Uint32(h[4:]), [...]uint16{little.Uint16(h[8:]), little.Uint16(h[10:]), little.Uint16(h[12:])}
	switch {
	case h[0] != localVersion:
		return fmt.Errorf("%w: it is of version %d and not %d; use a client and an agent of the same release", ErrMalformed, h[0], localVersion)
	case m.Op < OpSend || m.Op > OpReading:
		return fmt.Errorf("%w: unknown op %d", ErrMalformed, m.Op)
	case !parseOffsets(h[42:], &m.Offset, &m.Limit, &m.Bytes):
		return fmt.Errorf("%w: an offset is out of range", ErrMalformed)
	case length > MaxPayload || length > 0 && m.Op != OpData || max(lengths[0], lengths[1], lengths[2]) > MaxText:
		return fmt.Errorf("%w: it is too long", ErrMalformed)
	}
	for i, field := range [...]*string{&m.Ticket, &m.Peer, &m.Text} {
		text, err := from.Next(int(lengths[i]))
		if err != nil {
			return err
		}
		*field = string(text)
	}
	return from.NextRope(payload, int(length))
}
