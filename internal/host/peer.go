package host

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A peer is what this host knows of another, from its messages alone.
type peer struct {
	rtt       rttStats
	heardAt   coflow.Time
	awaitedAt coflow.Time // since when it has owed an answer to credit or a reservation, or 0
	skew      wire.Stamp  // from our clock to the peer's last reading
	echoing   bool        // that reading has yet to go back

	admits    wire.Flags                // of its own stops and its link, in its last message
	slowSince [gate.Healthy]coflow.Time // by health, since when all RTTs have been over its limit, or 0
	until     [gate.Healthy]coflow.Time // by health, until when the peer has no better

	shared bool // its link or ours carries outside traffic

	credit   coflow.Bytes // that it has neither used nor returned
	expired  coflow.Bytes // of that, what is overdue
	withheld bool         // some of its flows have been passed over for that
}

func (h *Host) peer(id coflow.Host) *peer {
	p := h.peers[id]
	if p == nil {
		p = &peer{}
		h.peers[id] = p
	}
	return p
}

// rttStats estimate a path's round-trip time. All are 0 before the first sample.
type rttStats struct {
	minima   [2]time.Duration // of this baseRTTSpan and the last
	spanEnds coflow.Time
	smoothed time.Duration // with the queues on the path
}

// base is the RTT without queues.
func (r *rttStats) base() time.Duration { return min(r.minima[0], r.minima[1]) }

func (r *rttStats) update(now coflow.Time, sample time.Duration) {
	if r.smoothed == 0 {
		*r = rttStats{minima: [2]time.Duration{sample, sample}, smoothed: sample}
	}
	if now >= r.spanEnds {
		r.minima = [2]time.Duration{sample, r.minima[0]}
		r.spanEnds = now + baseRTTSpan
	}
	r.minima[0] = min(r.minima[0], sample)
	r.smoothed += (min(sample, excused) - r.smoothed) / 8
}

// A queueDelay follows the median of how long one port's round trips have queued. So it shows this host's own queue,
// and not that of a few slow peers.
type queueDelay struct{ median time.Duration }

func (q *queueDelay) update(delay time.Duration) {
	step := (q.median + time.Millisecond) / 10
	q.median += min(max(delay-q.median, -step), step)
}

// portWindow is how much of a window a class may use. A host that is slower than its ports would fill queues in which
// nothing has priority, so the window shrinks by the queue that it causes, down to one frame. Small coflows bear a far
// longer queue than large ones do, and overdue bytes any. On a shared link the queue is not ours to drain.
func (h *Host) portWindow(side coflow.Side, class gate.Class, window time.Duration) time.Duration {
	if h.observing {
		return window
	}
	tolerated := urgentQueue
	switch {
	case class < gate.TopClass || h.outside.shared():
		return window
	case class == gate.BulkClass:
		tolerated = bulkQueue
	}
	excess := h.queues[side].median - tolerated - h.gates[side].Stretch()
	return window - min(max(excess, 0), window)
}

// hear takes any message from the peer.
func (p *peer) hear(now coflow.Time, m *wire.Message, queue *queueDelay) {
	clock := wire.StampAt(now)
	p.heardAt, p.awaitedAt = now, 0
	p.admits = m.Flags & (wire.Noisy | wire.Fitful | wire.Shared)
	p.skew, p.echoing = m.Clock-clock, m.Clock != 0
	if sample := clock.Since(m.Echo); m.Echo != 0 && sample > 0 {
		p.rtt.update(now, sample)
		if p.admits&wire.Shared == 0 { // Otherwise the queue is most likely on the peer's link.
			queue.update(sample - p.rtt.base())
		}
		p.judge(now, sample, gate.Suspect, promisedRTT)
		p.judge(now, sample, gate.Faulty, promisedRTT+rttTolerance)
	}
}

// judge lowers the peer's health once its RTTs have stayed over a limit. A queue comes and goes, and a long path does not.
func (p *peer) judge(now coflow.Time, sample time.Duration, health gate.Health, limit time.Duration) {
	if sample <= limit {
		p.slowSince[health] = 0
		return
	}
	p.slowSince[health] = cmp.Or(p.slowSince[health], now-sample)
	if now-p.slowSince[health] >= longPathAfter {
		p.until[health] = now + excused
	}
}

// await notes that the peer has been sent something that it must answer.
func (p *peer) await(now coflow.Time) { p.awaitedAt = cmp.Or(p.awaitedAt, now) }

// health is the failure detector's verdict.
func (p *peer) health(now coflow.Time) gate.Health {
	switch {
	case p.awaitedAt != 0 && now-p.awaitedAt > p.rtt.smoothed+answerWithin || now < p.until[gate.Faulty] || p.admits&wire.Fitful != 0:
		return gate.Faulty
	case now < p.until[gate.Suspect] || p.admits&wire.Noisy != 0:
		return gate.Suspect
	}
	return gate.Healthy
}

// transmit is the way out for all of a host's messages.
func (h *Host) transmit(now coflow.Time, to coflow.Host, p *peer, m *wire.Message, out *Outbound) {
	m.Flags |= h.stops.admission(now)
	if h.outside.shared() {
		m.Flags |= wire.Shared
	}
	p.shared = (m.Flags|p.admits)&wire.Shared != 0
	m.Clock = wire.StampAt(now)
	if p.echoing && now-p.heardAt < excused/4 { // The clocks' drift would spoil an older reading.
		m.Echo = m.Clock + p.skew
	}
	p.echoing = false
	h.headers += wire.PeerHeader
	h.shell.Send(to, m, out)
}

// stops is what a host knows of the times when it did not run. It tells its peers, who could not see that by themselves,
// since most of its messages are still prompt.
type stops struct {
	ranAt                   coflow.Time
	lag                     time.Duration
	noisyUntil, fitfulUntil coflow.Time
}

// ran notes that the host runs, so long after it had asked to.
func (s *stops) ran(now coflow.Time, late time.Duration) {
	gap, stop := now-s.ranAt, time.Duration(0)
	if late > routineDelay {
		stop = min(gap, late+pulse) // It may have begun while the host slept.
	}
	lost := stop.Seconds()*min(stop.Seconds()/(2*noticeable).Seconds(), 1) - tolerableLoss*gap.Seconds()
	s.ranAt = now
	s.lag = max(s.lag+time.Duration(lost*float64(time.Second)), 0)
	if stop >= noticeable {
		s.noisyUntil = now + excused
	}
	if s.lag > faultyLag {
		s.lag = faultyLag
		s.fitfulUntil = now + excused
	}
}

func (s *stops) admission(now coflow.Time) wire.Flags {
	switch {
	case now < s.fitfulUntil:
		return wire.Fitful
	case now < s.noisyUntil:
		return wire.Noisy
	}
	return 0
}
