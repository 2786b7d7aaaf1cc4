package registry

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Checkpoints are most of the log, and a message for each coflow took a dozen allocations at every member. So the usual
// progress is packed, as these varints:
//
//	coflow, flags, width, busiest, folded bytes, with sums, idle version, idle for
//	how many marks, and for each:  flow, attempt, bytes, sink
//	how many sinks, and for each:  sink, folded, sum
//	how many ranges are acknowledged, and for each:  first, end
//	the same of the folded ones, unless a flag says that those are the acknowledged ones

const (
	packedExact = 1 << iota
	packedIdleSealed
	packedFoldedAsAcked
)

func encodeCheckpoint(saved Checkpoint) *storev1.Checkpoint {
	items := 0
	for i := range saved {
		items += 2 + len(saved[i].Marks) + len(saved[i].Sinks) + len(saved[i].Acked)
	}
	out := &storev1.Checkpoint{Packed: make([]byte, 0, 12*items)} // The capacity is an estimate.
	for i := range saved {
		if p := &saved[i]; len(p.Counts)+len(p.Retries)+len(p.Tallies) > 0 {
			out.Coflows = append(out.Coflows, encodeProgress(*p))
		} else {
			out.Packed = appendPacked(out.Packed, p)
		}
	}
	return out
}

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendRanges(dst []byte, set coflow.FlowSet) []byte {
	dst = appendNumbers(dst, uint64(len(set)))
	for _, r := range set {
		dst = appendNumbers(dst, uint64(r.First), uint64(r.End))
	}
	return dst
}

func appendPacked(dst []byte, p *plan.Progress) []byte {
	var flags uint64
	for bit, set := range [...]bool{p.Exact, p.Idle.Sealed, slices.Equal(p.Folded, p.Acked)} {
		if set {
			flags |= 1 << bit
		}
	}
	dst = appendNumbers(dst, uint64(p.Coflow), flags, uint64(p.Width), uint64(p.Busiest), uint64(p.FoldedBytes), uint64(p.WithSums),
		p.Idle.Version, uint64(p.Idle.For), uint64(len(p.Marks)))
	for _, m := range p.Marks {
		dst = appendNumbers(dst, uint64(m.Flow), uint64(m.Attempt), uint64(m.Bytes), uint64(m.Sink))
	}
	dst = appendNumbers(dst, uint64(len(p.Sinks)))
	for _, s := range p.Sinks {
		dst = appendNumbers(dst, uint64(s.Sink), uint64(s.Folded), uint64(s.Sum))
	}
	dst = appendRanges(dst, p.Acked)
	if flags&packedFoldedAsAcked == 0 {
		dst = appendRanges(dst, p.Folded)
	}
	return dst
}

func (d *decoder) checkpoint(in *storev1.Checkpoint) Checkpoint {
	u := unpacker{decoder: d, rest: in.GetPacked()}
	saved := slices.Grow(Checkpoint(each(in.GetCoflows(), d.progress)), len(u.rest)/64)
	for len(u.rest) > 0 && d.err == nil {
		saved = append(saved, u.progress())
	}
	return saved
}

// An unpacker cuts the lists of many coflows from a few allocations. A Merge keeps none of them.
type unpacker struct {
	*decoder
	rest   []byte
	marks  []plan.Mark
	sinks  []plan.SinkBytes
	ranges []coflow.FlowRange
}

func (u *unpacker) upTo(most uint64) uint64 {
	n, size := binary.Uvarint(u.rest)
	if !u.require(size > 0 && n <= most) {
		return 0
	}
	u.rest = u.rest[size:]
	return n
}

func (u *unpacker) number() uint64      { return u.upTo(math.MaxUint64) }
func (u *unpacker) bytes() coflow.Bytes { return coflow.Bytes(u.upTo(math.MaxInt64)) }

// nextList reads a list's length, and returns room for it.
func nextList[T any](u *unpacker, store *[]T) []T {
	n := int(u.upTo(uint64(len(u.rest))))
	if n == 0 {
		return nil
	}
	if len(*store) < n {
		*store = make([]T, max(n, min(len(u.rest)/16, 256)))
	}
	list := (*store)[:n:n]
	*store = (*store)[n:]
	return list
}

func (u *unpacker) flowSet() coflow.FlowSet {
	set := nextList(u, &u.ranges)
	for i := range set {
		set[i] = coflow.FlowRange{First: coflow.FlowID(u.number()), End: coflow.FlowID(u.number())}
	}
	return set
}

func (u *unpacker) progress() (p plan.Progress) {
	p.Coflow = coflow.ID(u.number())
	flags := u.number()
	p.Exact, p.Width = flags&packedExact != 0, uint32(u.upTo(math.MaxUint32))
	p.Busiest, p.FoldedBytes, p.WithSums = coflow.Bytes(u.number()), coflow.Bytes(u.number()), coflow.Bytes(u.number())
	p.Idle = plan.Idleness{Version: u.number(), For: time.Duration(u.number()), Sealed: flags&packedIdleSealed != 0}
	p.Marks = nextList(u, &u.marks)
	for i := range p.Marks {
		p.Marks[i] = plan.Mark{Flow: coflow.FlowID(u.number()), Attempt: uint32(u.upTo(math.MaxUint32)), Bytes: u.bytes(), Sink: wire.Sink(u.number())}
	}
	p.Sinks = nextList(u, &u.sinks)
	for i := range p.Sinks {
		p.Sinks[i] = plan.SinkBytes{Sink: wire.Sink(u.number()), Folded: u.bytes(), Sum: u.bytes()}
	}
	p.Acked = u.flowSet()
	p.Folded = p.Acked
	if flags&packedFoldedAsAcked == 0 {
		p.Folded = u.flowSet()
	}
	return p
}
