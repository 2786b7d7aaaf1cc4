package registry

import (
	"cmp"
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
//	only if a flag says so: how many hosts the count has settled without, and each

const (
	packedExact = 1 << iota
	packedIdleSealed
	packedFoldedAsAcked
	packedSettled
	packedOutrun
	packedReopens
	packedWithout
)

func isUsual(p *plan.Progress) bool { return len(p.Counts)+len(p.Retries)+len(p.Tallies) == 0 }

// estimateProgress is seldom below what appendProgress appends.
func estimateProgress(p *plan.Progress) int {
	return 40 + 4*(len(p.Acked)+len(p.Folded)) + 14*(len(p.Marks)+len(p.Sinks))
}

func appendProgress(dst []byte, p *plan.Progress) []byte {
	flags := bitsOf(p.Exact, p.Idle.Sealed, slices.Equal(p.Folded, p.Acked), p.Settled, p.Outrun, p.Reopens, len(p.Without) > 0)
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
	if len(p.Without) > 0 {
		dst = appendList(dst, p.Without)
	}
	return dst
}

func (d *decoder) checkpoint(in *storev1.Checkpoint) Checkpoint {
	a := cmp.Or(d.arena, new(Arena))
	first := len(a.progress)
	a.progress = append(a.progress, each(in.GetCoflows(), d.progress)...)
	u := &unpacker{data: in.GetPacked()}
	for u.more() {
		a.progress = append(a.progress, plan.Progress{})
		u.progress(&a.progress[len(a.progress)-1], a)
	}
	d.require(!u.failed)
	return slices.Clip(a.progress[first:])
}

// An Arena is memory for decoded checkpoints that can be used again, since the registry keeps none of it.
type Arena struct {
	progress []plan.Progress
	marks    []plan.Watermark
	sinks    []plan.SinkBytes
	ranges   []coflow.FlowRange
}

// Reset voids the commands that the arena has decoded.
func (a *Arena) Reset() {
	*a = Arena{emptied(a.progress), emptied(a.marks), emptied(a.sinks), emptied(a.ranges)}
}

// emptied lets go of a list that a backlog has made very long.
func emptied[T any](list []T) []T {
	if cap(list) > 1<<16 {
		return nil
	}
	return list[:0]
}

// carve returns n elements of a store, which need not be zero.
func carve[T any](store *[]T, n int) []T {
	if n == 0 {
		return nil
	}
	if cap(*store)-len(*store) < n {
		*store = make([]T, 0, max(n, 2*cap(*store)))
	}
	end := len(*store) + n
	*store = (*store)[:end]
	return (*store)[end-n : end : end]
}

func (u *unpacker) progress(p *plan.Progress, a *Arena) {
	p.Coflow = coflow.ID(u.number())
	flags := u.number()
	p.Exact, p.Width = flags&packedExact != 0, uint32(u.upTo(math.MaxUint32))
	p.Settled, p.Outrun, p.Reopens = flags&packedSettled != 0, flags&packedOutrun != 0, flags&packedReopens != 0
	p.Busiest, p.FoldedBytes, p.WithSums = coflow.Bytes(u.number()), coflow.Bytes(u.number()), coflow.Bytes(u.number())
	p.Idle = plan.Idleness{Version: u.number(), For: time.Duration(u.number()), Sealed: flags&packedIdleSealed != 0}
	p.Marks = carve(&a.marks, u.length())
	for i := range p.Marks {
		p.Marks[i] = plan.Watermark{Flow: coflow.FlowID(u.number()), Attempt: uint32(u.upTo(math.MaxUint32)), Bytes: u.bytes(), Sink: wire.Sink(u.number())}
	}
	p.Sinks = carve(&a.sinks, u.length())
	for i := range p.Sinks {
		p.Sinks[i] = plan.SinkBytes{Sink: wire.Sink(u.number()), Folded: u.bytes(), Sum: u.bytes()}
	}
	p.Acked = u.ranges(carve(&a.ranges, u.length()))
	p.Folded = p.Acked
	if flags&packedFoldedAsAcked == 0 {
		p.Folded = u.ranges(carve(&a.ranges, u.length()))
	}
	if flags&packedWithout != 0 {
		p.Without = unpackList[coflow.Host](u)
	}
}
