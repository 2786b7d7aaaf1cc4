package wire

import (
	"cmp"
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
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

// The two clients remember who writes the flow and who reads it, and tell an agent that has restarted. The field Limit
// has a second use for that. In OpSend, OpReceive, OpReconfirm and OpOffer, and in OpMet, OpData and OpEnd to a reader,
// it identifies the flow's writer.

// An Op says what a Local means.
type Op uint8

// The ops. Each uses Stream, and the fields that its comment names.
const (
	// OpSend opens a writer's stream: Ticket, Key, Peer and Start. Text is a header for the receiving agent. The payload
	// will start at Offset. Reader is the one that the writer has met under an earlier agent, if any.
	OpSend Op = iota + 1
	// OpReceive opens a reader's stream: Ticket, Key, Start, Reader and Receipt. The reader holds the flow up to Offset,
	// and its application has not read the last Bytes of that. Peer is the sending host, if the reader has heard of one.
	OpReceive
	// OpListen asks for an OpOffer of each flow of the Ticket's coflow that has never had a reader.
	OpListen
	// OpReconfirm repeats a confirmation that an earlier agent was given: Ticket, Key, Reader and Receipt. Offset is the
	// flow's size. Stream is 0 if the earlier agent had answered.
	OpReconfirm
	// OpData carries payload, which starts at Offset. To a reader it also has a Receipt, and Bytes says how much to read
	// between one OpTaken and the next. From a tunnel, Bytes is 1 if more is probably waiting. From any
	// writer, Limit is the offset up to which its application has bytes waiting, or 0.
	OpData
	// OpEnd says that the flow ends at Offset.
	OpEnd
	// OpFlush, from a writer, asks to be told when all bytes up to Offset have left the host. To a writer, it says that
	// they have.
	OpFlush
	// OpTaken says that the reader holds the flow up to Offset, and that the last Bytes of that are unread. It also
	// shows that the application still reads, so a slow one sends it about once a second.
	OpTaken
	// OpConfirm says that the application has taken the last byte.
	OpConfirm
	// OpAbort fails the stream. Text is the reason.
	OpAbort
	// OpWant asks a writer to send up to Limit, and lets it forget the bytes below Offset.
	OpWant
	// OpRewind asks a writer to send from Offset up to Limit, whatever was sent or wanted before.
	OpRewind
	// OpOffer tells a listener that the flow with Key, from the host Peer, waits for a reader. It may be repeated.
	OpOffer
	// OpClosed ends the stream with Key, or all streams if Stream is 0. After a failure it has Cause and Text. To a
	// writer, Offset is the size that was delivered, or 0.
	OpClosed
	// OpForget says that the coflow in Key has ended, and that no later agent need hear how its flows did.
	OpForget
	// OpReading asks a reader to say when its application has read everything and comes for more. The reader answers
	// with the same op, and with the fields of OpTaken. Limit then holds Away.
	OpReading
	// OpMet says that the flow's other end has come. A writer is told its Reader, before any payload leaves the host.
	// A reader is told its writer, and in Peer the sending host.
	OpMet
	// OpClaimed tells a listener that the flow with Key has another reader.
	OpClaimed
	// OpPassedOn answers OpReading for a reader that has passed everything on to a program, and cannot see whether that reads.
	OpPassedOn
	// OpMissing says that the flow's other end has been missing for Bytes milliseconds, or with 0 that it is back. A
	// client repeats it to a new agent, so that restarts do not make the flow wait longer.
	OpMissing
)

// MaxStart is the furthest that a client may say a flow has come. No flow grows from there to an offset that a peer refuses.
const MaxStart coflow.Bytes = maxOffset / 2

// FirstWindow is how much a writer may send before the agent has asked for any.
const FirstWindow coflow.Bytes = 64 << 10

// A Start says how a stream came about.
type Start uint8

// The starts.
const (
	Fresh   Start = iota
	Resumed       // The stream began with an earlier agent.
	Offered       // The stream answers an OpOffer.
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
	// Protocol is the frame's. The client picks it for the connection, and the agent answers in it. 0 is written as the newest.
	Protocol compat.Protocol

	Op     Op
	Start  Start
	Cause  Cause
	Stream uint64
	Key    coflow.FlowKey // a client need not know the coflow: the agent takes it from the ticket

	Offset, Limit, Bytes coflow.Bytes
	Reader               coflow.Reader
	Ticket, Peer, Text   string

	Receipt Receipt // the flow's latest
}

// Writer returns the flow's writer, for the ops that name it.
func (m *Local) Writer() coflow.Writer { return coflow.Writer(m.Limit) }

// SetWriter is the inverse of Writer.
func (m *Local) SetWriter(w coflow.Writer) { m.Limit = coflow.Bytes(w) }

// Away is for how long a reader's application has been outside its reads since the last answer to OpReading, if it can tell.
func (m *Local) Away() (_ time.Duration, known bool) { return time.Duration(m.Limit - 1), m.Limit != 0 }

// SetAway is the inverse of Away.
func (m *Local) SetAway(d time.Duration) { m.Limit = coflow.Bytes(d) + 1 }

// A Local travels as a header, then its three strings, then its payload. It never leaves the machine, so it has no checksum.
//
//	 0  Protocol, Op, Start, Cause   4  lengths of the payload (4 bytes), Ticket, Peer and Text (2 each), and two zeros
//	16  Stream    24  Key    44  Offset, Limit, Bytes    68  Reader    76  Receipt
const localHeader = 76 + receiptSize

// AppendFrame appends all of m's frame but the payload, which follows it on the wire and may be nil.
func (m *Local) AppendFrame(b []byte, payload *bufchain.Chain) []byte {
	length := 0
	if payload != nil {
		length = payload.Len()
	}
	b = little.AppendUint32(append(b, byte(cmp.Or(m.Protocol, compat.Newest)), byte(m.Op), byte(m.Start), byte(m.Cause)), uint32(length))
	texts := [...]string{clip(m.Ticket), clip(m.Peer), clip(m.Text)}
	for _, text := range texts {
		b = little.AppendUint16(b, uint16(len(text)))
	}
	b = append(b, 0, 0)
	b = appendOffsets(appendKey(little.AppendUint64(b, m.Stream), m.Key), m.Offset, m.Limit, m.Bytes)
	b = little.AppendUint64(b, uint64(m.Reader))
	b = m.Receipt.Append(b)
	for _, text := range texts {
		b = append(b, text...)
	}
	return b
}

// ReadFrame replaces m with the next message, and payload with its payload.
func (m *Local) ReadFrame(from Source, payload *bufchain.Chain) error {
	payload.Reset()
	h, err := from.Next(localHeader)
	if err != nil {
		return err
	}
	*m = Local{Op: Op(h[1]), Start: Start(h[2]), Cause: Cause(h[3]), Stream: little.Uint64(h[16:]), Key: parseKey(h[24:])}
	m.Protocol = compat.Protocol(h[0])
	m.Reader = coflow.Reader(little.Uint64(h[68:]))
	m.Receipt = parseReceipt(h[76:])
	length := little.Uint32(h[4:])
	lengths := [...]uint16{little.Uint16(h[8:]), little.Uint16(h[10:]), little.Uint16(h[12:])}
	switch {
	case !compat.Supported().Holds(m.Protocol):
		return errStrict(m.Protocol)
	case m.Op < OpSend || m.Op > OpMissing:
		return fmt.Errorf("%w: unknown op %d", ErrMalformed, m.Op)
	case !parseOffsets(h[44:], &m.Offset, &m.Limit, &m.Bytes):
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
	return from.NextChain(payload, int(length))
}
