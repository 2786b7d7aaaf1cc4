package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/quota"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// sharePeriod is how often a report carries the tenants' shares.
const sharePeriod = time.Second

// readsMatterAfter is how long a coflow's ports must have been still before the leader is told that it is being read.
const readsMatterAfter = time.Second / 2

// A reporter makes a host's reports. A report has only what has changed since the last, unless it is a full one.
type reporter struct {
	changed    []*hostCoflow      // those that belong in the next report, first those that have waited longest
	sealDelays map[wire.Fence]int // see DelaySeals
	shares     []wire.Share       // what each tenant has received and been entitled to
	toldShares []wire.Share       // the same, as of the last report that had shares
	used       []wire.Used        // see usage.go
	bursts     []wire.Burst       // those that have ended since the last report

	seq        uint64
	full       bool        // the next report must be a full one
	fullAt     coflow.Time // when the last full one was made
	sharedAt   coflow.Time // when shares were last reported
	pace       Pace
	nextReport coflow.Time
	// holdUntil spaces out reports that are full of acknowledgements or marks. Sent back to back they would displace each other,
	// and every gap costs a full report.
	holdUntil coflow.Time

	quota       quota.Buckets
	finalCounts []finalCount
	answeredAt  coflow.Time // A leader has read all reports up to the one that was made then.
	savesLateAt coflow.Time // when a leader last said that it had not saved them all
	sweptAt     coflow.Time // answeredAt, when marks were last forgotten
}

// LeaderChanged says that reports may have been lost, or go to someone new. The next one holds everything.
func (h *Host) LeaderChanged(now coflow.Time) {
	h.full = true
	h.reportBy(now)
}

// markChanged puts a coflow into the next report, whenever that is made.
func (h *Host) markChanged(c *hostCoflow) {
	if !c.changed {
		c.changed = true
		h.changed = append(h.changed, c)
	}
}

// markRankChanged is like markChanged, for a change that the leader's order depends on, and may bring the report
// forward. A coflow that is younger than a heartbeat will probably end before the leader could act. So it waits, unless
// it has left the first queue and either competes with another coflow here or is of unknown width. It may then be a
// giant, which only the leader can see.
func (h *Host) markRankChanged(now coflow.Time, c *hostCoflow) {
	h.markChanged(c)
	h.traceTerms(now, trace.Changed, 0)
	demoted := max(c.ports[coflow.Egress].gated.Queue(), c.ports[coflow.Ingress].gated.Queue()) > 0
	contended := len(h.outbound.all)+len(h.inbound.all) > c.open()
	switch {
	case demoted && c.ticket.Width == 0 && !c.widthFlagged:
		c.widthFlagged = true
		h.reportBy(h.pace.Urgent(now))
	case demoted && contended, now-c.since >= Heartbeat, h.terms.Rules.IsCentral():
		h.reportBy(h.pace.Change(now))
	}
}

// StillReading says that a flow's application has taken bytes. A slow one can take minutes to make room for more, and
// its coflow must not pass for abandoned meanwhile.
func (h *Host) StillReading(now coflow.Time, in *Inbound) {
	if now-in.coflow.stirredAt >= readsMatterAfter {
		h.markStirred(now, in.coflow)
	}
}

// markStirred has the next report say that a coflow has moved, although its counts may not have.
func (h *Host) markStirred(now coflow.Time, c *hostCoflow) {
	c.stirredAt = now
	c.stirred = true
	h.markChanged(c)
}

func (c *hostCoflow) open() int {
	return int(c.ports[coflow.Egress].Open + c.ports[coflow.Ingress].Open)
}

// reportIfOver reports at once that a coflow with tunnels has nothing left here, since its completion may wait for
// that.
func (h *Host) reportIfOver(now coflow.Time, c *hostCoflow) {
	h.answerHome(now, c)
	if c.holds == 0 && c.open() == 0 {
		h.reportBy(h.pace.Urgent(now))
	}
}

// reportBy makes sure that a report is made by some time.
func (h *Host) reportBy(at coflow.Time) { h.nextReport = min(h.nextReport, max(at, h.holdUntil)) }

// addToShare adds to what a flow's tenant has received on this host, and has been entitled to.
func (h *Host) addToShare(in *Inbound, entitled coflow.Bytes) {
	tenant := in.coflow.ticket.Tenant
	i := slices.IndexFunc(h.shares, func(s wire.Share) bool { return s.Tenant == tenant })
	if i < 0 {
		i = len(h.shares)
		h.shares = append(h.shares, wire.Share{Tenant: tenant})
	}
	received := in.offset - in.reviewed
	if !h.observing {
		h.shares[i].Entitled += min(entitled, received+max(in.ready-in.offset, 0))
	}
	h.shares[i].Received += received
	in.reviewed = in.offset
}

// takeShares returns what the shares have gained since the last call. They are only for people to see, so a report that is
// lost may take its gains with it.
func (h *Host) takeShares() (gains []wire.Share) {
	for i, now := range h.shares {
		was := wire.Share{Tenant: now.Tenant}
		if i < len(h.toldShares) {
			was = h.toldShares[i]
		}
		if now != was {
			gains = append(gains, wire.Share{Tenant: now.Tenant, Entitled: now.Entitled - was.Entitled, Received: now.Received - was.Received})
		}
	}
	h.toldShares = append(h.toldShares[:0], h.shares...)
	return gains
}

// repeatAll makes every mark and acknowledgement due, for a full report.
func (h *Host) repeatAll(now coflow.Time) {
	h.fullAt = now
	h.counts.BeginFullReport(h.seq)
	h.ackLogs.BeginFullReport(now)
	for _, c := range h.coflows {
		h.counts.Repeat(&c.counts)
		h.ackLogs.Repeat(&c.acks)
	}
}

// report makes a report and sends it.
func (h *Host) report(now coflow.Time) {
	h.seq++
	r := &wire.Report{
		Host: h.config.Host, Incarnation: h.config.Incarnation, Seq: h.seq, SentAt: now, Lease: h.fence,
		Full: h.full, Floor: h.terms.Floor, Capacity: h.config.Capacity, Uptime: now - h.startedAt + 1,
	}
	r.Crossings = h.rack.crossings()
	r.Prompt = h.hasDoubts()
	r.Crowded = h.counts.IsCrowded(len(h.outbound.all) + len(h.inbound.all))
	r.RefusedMoves = h.takeRefusedMoves(h.full)
	r.Unread = h.oldestSealDelay()
	var counts bool
	counts, h.nextReport = h.pace.Report(now, h.jitter.Float64())
	h.quota.Begin(now)
	var moreTallies bool
	r.Tallies, moreTallies = h.takeTallies(h.full)
	if h.full {
		h.repeatAll(now)
	}
	moreMarks := h.takeMarks(r, counts)
	h.takeRows(now, r, counts)
	r.Bursts = h.takeBursts(counts)
	for _, c := range h.coflows {
		if c.isBusy() {
			r.Busy++
		}
	}
	for side, g := range h.gates {
		r.Ports[side] = wire.PortTotals{Granted: g.Granted, Moved: h.moved[side], Crossed: h.rack.crossed[side], Outside: h.outside.rates[side]}
	}
	if now-h.sharedAt >= sharePeriod {
		r.Shares = h.takeShares()
		r.Used = h.takeUsage()
		r.Delays = h.pathDelays(now)
		h.sharedAt = now
	}
	h.full = false
	r.Acks = h.ackLogs.Take(now, &h.quota)
	r.MoreAcks = h.quota.Waiting()
	if len(r.MoreAcks) > 0 { // A report costs the leader more than the few that a low rate would allow it.
		h.reportBy(h.pace.Change(now))
	}
	if h.quota.LackedRoom() || moreMarks || moreTallies {
		h.holdUntil = max(now+reportGap, h.pace.Urgent(now))
		h.reportBy(now)
	}
	h.tellFinalCounts(r)
	h.shell.Report(r)
}
