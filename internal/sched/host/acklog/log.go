package acklog

import (
	"encoding/binary"
	"iter"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An Entry also has the flow's writer, which only this host's next agent needs, and only for what it has received.
type Entry struct {
	wire.Acked
	Writer coflow.Writer
}

// GivenUp is a stage that only this host's next agent hears of. This end of the flow gave up before its first byte, so
// the other may be yet to come, and this end's task may be gone by then.
const GivenUp wire.Stage = 1<<stageBits - 1

const (
	// stageBits is the room that a Stage takes below its attempt in a log.
	stageBits = 2
	// unprovedBit stands above an attempt in a log.
	unprovedBit = 1 << (32 + stageBits)
)

// A log is a coflow's acknowledgements. There may be millions, so each is five varints and is never queued elsewhere.
type log struct {
	coflow        coflow.ID
	tenant        coflow.Tenant
	bytes         []byte
	reported, due int // offsets in bytes; the entries between them are for the next report
	taken         int // the offset up to which TakeNew has returned it
}

// add appends an entry, and returns the log's new length.
func (l *log) add(ack Entry) int {
	l.coflow = ack.Coflow
	l.bytes = Append(l.bytes, ack)
	return len(l.bytes)
}

// Append adds an entry in the form that Entries decodes.
func Append(saved []byte, ack Entry) []byte {
	attemptAndStage := uint64(ack.Attempt)<<stageBits | uint64(ack.Stage)
	if ack.Unproved {
		attemptAndStage |= unprovedBit
	}
	for _, n := range [...]uint64{uint64(ack.Flow), uint64(ack.Receiver), uint64(ack.Bytes), attemptAndStage, uint64(ack.Writer)} {
		saved = binary.AppendUvarint(saved, n)
	}
	return saved
}

// next decodes the first entry that has not been reported, and moves past it. If that is not sound, it moves beyond the log's end.
func (l *log) next() Entry {
	var fields [5]uint64
	for i := range fields {
		n, width := binary.Uvarint(l.bytes[l.reported:])
		if width <= 0 {
			l.reported = len(l.bytes) + 1
			return Entry{}
		}
		fields[i] = n
		l.reported += width
	}
	ack := wire.Acked{
		Coflow: l.coflow, Flow: coflow.FlowID(fields[0]), Receiver: coflow.Host(fields[1]), Bytes: coflow.Bytes(fields[2]),
		Attempt: uint32(fields[3] >> stageBits), Stage: wire.Stage(fields[3] & (1<<stageBits - 1)), Unproved: fields[3]&unprovedBit != 0,
	}
	return Entry{ack, coflow.Writer(fields[4])}
}

// Entries decodes one of the logs that Coflow.Saved or Coflow.TakeNew has returned, up to the first entry that is not sound.
func Entries(id coflow.ID, saved []byte) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		l := log{coflow: id, bytes: saved}
		for l.reported < len(saved) {
			ack := l.next()
			if l.reported > len(saved) || !yield(ack) {
				return
			}
		}
	}
}
