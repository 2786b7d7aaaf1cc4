package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// freshFor is how long credit may take from its grant until it is spent. Credit that takes longer is late, and is left
// out of the sum only if the history shows that its sender, or the way there, stalled meanwhile.
const freshFor = 5 * time.Millisecond

// A releaseCheck sums what all senders release to one destination, and keeps the windows that late credit took over the limit.
// It is the one check of the first stage that sees several hosts' events, which are too many to keep for the second.
type releaseCheck struct {
	// What has happened since the audit last settled.
	own      []creditMove // the destination's, in order
	releases []release

	blind   bool             // the destination's grants are missing from the record
	recent  ring[creditMove] // grants within freshFor
	counted ring[grant]      // releases within rateWindow, without their late credit
	sum     coflow.Bytes
	meter   meter

	capacity coflow.Rate // the meter's
	next     coflow.Rate // the one that it will have from nextAt on
	nextAt   coflow.Time // or coflow.Never

	late    ring[lateCredit] // spent within rateWindow
	lateSum coflow.Bytes
	unsaved int // how many of the newest are not in the digest
}

// A lateCredit is credit that a sender held through a span, and spent at its end.
type lateCredit struct {
	span
	sender coflow.Host
	bytes  coflow.Bytes
}

// An excessWindow is a window, by its end, that keeps to the limit only if some of its late credit is excused.
type excessWindow struct {
	at     coflow.Time
	prompt coflow.Bytes // what was released in it besides late credit

	capacity coflow.Bytes // of the port then, in a second
}

// A credit is what one flow's sender may hold. The record does not say which grant a release used, so the releaseCheck
// supposes the newest, and calls bytes late only when no fresh grant can account for them.
type credit struct {
	recent      coflow.Bytes // granted within freshFor
	fresh, held coflow.Bytes // unspent, from those grants and from older ones
	heldSince   coflow.Time  // when the oldest of the held credit was granted
}

// A creditMove is a grant, or a return if bytes is negative. Without credit it is a change of the port's capacity if it has
// one, and otherwise the start of a gap in the record.
type creditMove struct {
	at     coflow.Time
	bytes  coflow.Bytes
	credit *credit

	capacity coflow.Rate
}

type release struct {
	at       coflow.Time
	bytes    coflow.Bytes
	flow     coflow.FlowKey
	from, to coflow.Host
	undated  bool // its bytes left at unknown times up to at
}

// checkReleases plays the destination's moves and its senders' releases in order of time.
func (h *host) checkReleases() {
	f := &h.released
	slices.SortFunc(f.releases, func(a, b release) int { return cmp.Compare(a.at, b.at) })
	own := f.own
	for _, r := range f.releases {
		for ; len(own) > 0 && own[0].at <= r.at; own = own[1:] {
			f.apply(own[0])
		}
		f.advance(r.at)
		c := &h.receiver(r.flow).credit
		late := draw(&c.held, r.bytes-draw(&c.fresh, r.bytes))
		if f.blind {
			continue
		}
		since := c.heldSince
		if r.undated { // They may belong to this window or to earlier ones, like credit that a brief stall may have held.
			late, since = r.bytes, r.at-tick
		}
		if late > 0 {
			f.late.push(lateCredit{span{since, r.at}, r.from, late})
			f.lateSum += late
			f.unsaved++
		}
		f.counted.push(grant{at: r.at, bytes: r.bytes - late})
		f.sum += r.bytes - late
		if f.meter.exceeded(r.at, f.sum) {
			f.meter.breach(r.at, overReleased, f.meter.percent(f.sum), h.host)
		}
		if f.sum <= f.meter.limit && f.sum+f.lateSum > f.meter.limit {
			h.saveExcess(r.at)
		}
	}
	for _, m := range own {
		f.apply(m)
	}
	f.own = f.own[:0]
	f.releases = f.releases[:0]
}

const overReleased = "senders released %.1f%% of the capacity of the ingress port of host %d in 100 ms, besides credit that they held while stalled"

// saveExcess keeps the window that ends at a time, with its late credit, for the merge to judge.
func (h *host) saveExcess(at coflow.Time) {
	f := &h.released
	h.excess = append(h.excess, excessWindow{at, f.sum, f.capacity.Over(time.Second)})
	for i := max(0, f.late.size-f.unsaved); i < f.late.size; i++ {
		h.late = append(h.late, *f.late.at(i))
	}
	f.unsaved = 0
}

// checkExcess judges a destination's excess windows, now that the faults and stalls are known.
func (m *merge) checkExcess(d *digest) {
	port := newCapacityMeter(m.run.Capacity)
	excuses := make([]excuse, len(d.late))
	for i, l := range d.late {
		excuses[i] = m.excuseOf(l, d.host)
	}
	var late [excused + 1]coflow.Bytes // in the window, by excuse
	var first, next int                // of the window's late credit
	for _, s := range d.excess {
		for ; next < len(d.late) && d.late[next].to <= s.at; next++ {
			late[excuses[next]] += d.late[next].bytes
		}
		for ; first < next && d.late[first].to <= s.at-rateWindow; first++ {
			late[excuses[first]] -= d.late[first].bytes
		}
		port.resize(coflow.Rate(s.capacity))
		sure := s.prompt + late[unexcused]
		if port.exceeded(s.at, sure) {
			port.breach(s.at, overReleased, port.percent(sure), d.host)
		}
		if sure <= port.limit && sure+late[doubtful] > port.limit {
			port.undecided++
		}
	}
	found := port.close()
	found.checked = 0 // the releaseCheck has counted these windows
	m.capacity.add(found)
}

// An excuse says whether late credit was a stalled sender's.
type excuse int

const (
	unexcused excuse = iota
	doubtful         // a stall too brief for the probes would explain it
	excused
)

// excuseOf looks for a fault or a stall that explains why credit was spent late.
func (m *merge) excuseOf(l lateCredit, receiver coflow.Host) excuse {
	f := &flow{src: l.sender, dst: receiver}
	for i := range m.faults {
		if fault := &m.faults[i]; holdsCredit(fault.Effect) && touches(fault, f) && fault.Start < l.to && l.from < fault.End {
			return excused
		}
	}
	machine, between := m.everyStall.of(f)
	switch {
	case machine.overlaps(l.span) || between.overlaps(l.span):
		return excused
	case m.run.Kind != record.Simulated && l.to-l.from <= record.UnseenStall:
		return doubtful
	}
	return unexcused
}

// holdsCredit reports whether a fault can stop a sender that has credit, or credit on its way to one.
func holdsCredit(e record.Effect) bool {
	return e == record.AgentPaused || e == record.PathBroken
}

func (f *releaseCheck) apply(m creditMove) {
	f.advance(m.at)
	if m.capacity > 0 {
		f.changeCapacity(m.at, m.capacity)
		return
	}
	c := m.credit
	f.blind = c == nil
	switch {
	case f.blind:
	case m.bytes > 0:
		c.recent = c.recent + m.bytes
		c.fresh = c.fresh + m.bytes
		f.recent.push(m)
	default:
		draw(&c.fresh, -m.bytes-draw(&c.held, -m.bytes))
	}
}

// changeCapacity takes a capacity that binds the destination's gate from now on. Credit that was granted under a higher one
// has a window in which to be spent, so a lower one holds for the windows that begin after that.
func (f *releaseCheck) changeCapacity(now coflow.Time, to coflow.Rate) {
	f.next = to
	f.nextAt = now
	if to < f.capacity {
		f.nextAt += 2 * rateWindow
	}
}

// advance ages the credit and slides the windows up to a time.
func (f *releaseCheck) advance(now coflow.Time) {
	if now >= f.nextAt {
		f.capacity = f.next
		f.nextAt = coflow.Never
		f.meter.resize(f.capacity)
	}
	for f.recent.size > 0 && f.recent.first().at < now-freshFor {
		old := f.recent.pop()
		c := old.credit
		c.recent -= old.bytes
		if c.held == 0 {
			c.heldSince = old.at
		}
		c.held += draw(&c.fresh, max(0, c.fresh-c.recent))
	}
	for f.counted.size > 0 && f.counted.first().at <= now-rateWindow {
		f.sum -= f.counted.pop().bytes
	}
	for f.late.size > 0 && f.late.first().to <= now-rateWindow {
		f.lateSum -= f.late.pop().bytes
	}
}

// draw takes up to n out of an account, and returns what it took.
func draw(account *coflow.Bytes, n coflow.Bytes) coflow.Bytes {
	n = min(n, *account)
	*account -= n
	return n
}
