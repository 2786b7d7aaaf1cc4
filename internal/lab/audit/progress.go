package audit

import (
	"fmt"
	"iter"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	stallLimit = time.Second
	warmUp     = 10 * time.Millisecond // and two round trips, before a backlogged flow accrues its due
	slowPath   = 10 * time.Millisecond
)

// backlogCounts split backlogged time by what excused it.
type backlogCounts struct {
	all, unrecorded, fault, machine, path time.Duration // of coflows, each excused only while all its flows are
	flows, flowsStalled, flowsSlow        time.Duration // of flows, by which tenant_share excuses
}

func (b *backlogCounts) add(more backlogCounts) {
	*b = backlogCounts{
		b.all + more.all, b.unrecorded + more.unrecorded, b.fault + more.fault, b.machine + more.machine, b.path + more.path,
		b.flows + more.flows, b.flowsStalled + more.flowsStalled, b.flowsSlow + more.flowsSlow,
	}
}

// stalled is the part of the backlogged time that stalls excused, by whichever count makes it larger.
func (b *backlogCounts) stalled() float64 {
	return max(float64(b.machine+b.path)/float64(max(1, b.all)), float64(b.flowsStalled)/float64(max(1, b.flows)))
}

// A claim is a time in which a flow accrued its due, all within one wait.
type claim struct {
	span
	wait *wait
}

// checkProgress checks progress for one coflow, and returns its longest stall. Time that is excused stops the clock of
// a stall, but only a delivery or a break in the backlog resets it. On the way it notes each flow's claims.
func (m *merge) checkProgress(s *coflowRecord, e *evidence) (longest time.Duration) {
	var all, recorded, healthy, running, counted, deliveries []span
	crowded := 1 << 12
	for i := range s.flows {
		f := &s.flows[i]
		if f.in == nil {
			continue
		}
		var own spans
		for mark := range f.in.taken.marks() {
			own.push(mark.grow(m.clockError))
		}
		deliveries = append(deliveries, own...)
		e.lastByte = max(e.lastByte, f.in.taken.last())
		if len(deliveries) > crowded { // a giant's flows have millions, which nearly all overlap
			deliveries = union(deliveries)
			crowded = max(crowded, 2*len(deliveries))
		}
		if f.out == nil {
			f.present = f.in.reading.within(span{0, m.length})
			continue
		}

		faults := m.under(f, record.AgentKilled, record.AgentPaused, record.PathBroken)
		slow := m.under(f, record.PathSlow)
		observed := m.observed(f)
		frozen, blocked := m.stalls.of(f)
		for w, backlog := range m.backlogged(f) {
			f.present.push(backlog.grow(m.clockError))
			if w.flickers {
				continue
			}
			sure := spans{backlog.grow(-m.clockError)}.within(span{0, s.horizon - m.clockError}).minus(observed)
			all = append(all, sure...)
			e.backlog.flows += sure.length()
			if f.out.paced { // its waits are known only from the gate's events
				sure = sure.minus(m.digests[f.src].blind)
			}
			recorded = append(recorded, sure...)
			sure = sure.minus(faults)
			healthy = append(healthy, sure...)
			before := sure.length()
			sure = sure.minus(frozen)
			running = append(running, sure...)
			sure = sure.minus(blocked)
			counted = append(counted, sure...)
			e.backlog.flowsStalled += before - sure.length()
			promised := sure.minus(slow)
			if m.run.RoundTrip > slowPath {
				promised = nil
			}
			e.backlog.flowsSlow += sure.length() - promised.length()
			for _, x := range promised {
				x.from += warmUp + 2*m.run.RoundTrip
				if x.from < x.to {
					f.claims = append(f.claims, claim{x, w})
				}
			}
		}
		f.present = f.present.minus(faults).minus(frozen).minus(blocked).minus(slow)
	}

	backlog := union(recorded)
	unexcused := union(counted)
	e.backlog.all = union(all).length()
	if e.backlog.all == 0 {
		return 0
	}
	withoutFaults := union(healthy).length()
	whileRunning := union(running).length()
	e.backlog.unrecorded = e.backlog.all - backlog.length()
	e.backlog.fault = backlog.length() - withoutFaults
	e.backlog.machine = withoutFaults - whileRunning
	e.backlog.path = whileRunning - unexcused.length()
	for _, gap := range backlog.minus(union(deliveries)) {
		stall := unexcused.within(gap).length()
		longest = max(longest, stall)
		if stall >= stallLimit {
			e.progress.breach(gap.from, "coflow %d%s was backlogged for %.3f s without a byte delivered%s", s.id, m.owner(s), stall.Seconds(), waiting(s, gap))
		}
	}
	if len(unexcused) > 0 {
		e.progress.measure(longest.Seconds())
	}
	return longest
}

// backlogged yields the times in which a flow's sender had bytes ready and its receiver was reading.
func (m *merge) backlogged(f *flow) iter.Seq2[*wait, span] {
	return func(yield func(*wait, span) bool) {
		end := min(f.out.ended, m.length)
		if f.taken() >= f.out.ready.total {
			end = min(end, f.in.taken.last())
		}
		for i := range f.out.waits {
			w := &f.out.waits[i]
			x := span{w.from, min(w.to, end)}
			if i == len(f.out.waits)-1 { // bytes that have left the sender still wait, until they are delivered
				x.to = end
			}
			for _, backlog := range f.in.reading.within(x) {
				if !yield(w, backlog) {
					return
				}
			}
		}
	}
}

func (m *merge) owner(s *coflowRecord) string {
	if s.tenant < 0 {
		return ""
	}
	return " of tenant " + m.tenants[s.tenant]
}

// waiting names a flow that was backlogged in a gap.
func waiting(s *coflowRecord, gap span) string {
	for i := range s.flows {
		if f := &s.flows[i]; f.out != nil && f.present.overlaps(gap) {
			return fmt.Sprintf(", such as its flow %d from host %d to host %d", f.key.Flow, f.src, f.dst)
		}
	}
	return ""
}
