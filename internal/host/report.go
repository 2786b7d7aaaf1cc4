package host

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/trace"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const sharePeriod = time.Second

type reporter struct {
	uses    map[coflow.ID]*use
	order   []*use // the same, oldest first
	changed []*use
	retired outcomes // deliveries of ended coflows, and those that an earlier agent has saved
	shares  []wire.Share
	moved   [2]coflow.Bytes

	seq                          uint64
	full                         bool // the next report is
	pace                         Pace
	fullAt, sharedAt, nextReport coflow.Time
	// Reports as large as they may be are not hurried. They would displace each other, and every gap costs a full one.
	restUntil coflow.Time
}

// LeaderChanged says that reports may have been lost, or go to someone new. The next one holds everything.
func (h *Host) LeaderChanged(now coflow.Time) {
	h.full = true
	h.reportBy(now)
}

func (h *Host) touch(u *use) {
	if !u.changed {
		u.changed, h.changed = true, append(h.changed, u)
	}
}

// touchSoon notes a change that the leader's order depends on. A coflow that is younger than a heartbeat will probably
// end before the leader could act, so it waits for the next report unless it has left the first queue, and either
// competes with another coflow here or is of unknown width. It may then be a giant, which only the leader can see.
func (h *Host) touchSoon(now coflow.Time, u *use) {
	h.touch(u)
	h.traceTerms(now, trace.Changed, 0)
	demoted := max(u.ports[coflow.Egress].gated.Queue(), u.ports[coflow.Ingress].gated.Queue()) > 0
	contended := len(h.outbound.all)+len(h.inbound.all) > u.open()
	switch {
	case demoted && u.ticket.Width == 0 && !u.flagged:
		u.flagged = true
		h.reportBy(h.pace.Urgent(now))
	case demoted && contended, now-u.since >= Heartbeat, h.terms.Rules.IsCentral():
		h.reportBy(h.pace.Change(now))
	}
}

func (u *use) open() int { return int(u.ports[coflow.Egress].Open + u.ports[coflow.Ingress].Open) }

// reportIfOver hurries the word that a coflow with tunnels has nothing left here, since its completion may wait for that.
func (h *Host) reportIfOver(now coflow.Time, u *use) {
	if u.holds == 0 && u.open() == 0 {
		h.reportBy(h.pace.Urgent(now))
	}
}

func (h *Host) reportBy(at coflow.Time) { h.nextReport = min(h.nextReport, max(at, h.restUntil)) }

// tally adds to what a flow's tenant has received on this host, and has been entitled to.
func (h *Host) tally(in *Inbound, entitled coflow.Bytes) {
	tenant := in.use.ticket.Tenant
	i := slices.IndexFunc(h.shares, func(s wire.Share) bool { return s.Tenant == tenant })
	if i < 0 {
		i, h.shares = len(h.shares), append(h.shares, wire.Share{Tenant: tenant})
	}
	received := in.offset - in.reviewed
	if !h.observing {
		h.shares[i].Entitled += min(entitled, received+max(in.ready-in.offset, 0))
	}
	h.shares[i].Received += received
	in.reviewed = in.offset
}

func (h *Host) report(now coflow.Time) {
	h.seq++
	r := &wire.Report{
		Host: h.config.Host, Incarnation: h.config.Incarnation, Seq: h.seq, SentAt: now, Lease: h.fence,
		Full: h.full, Floor: h.terms.Floor, Capacity: h.config.Capacity,
	}
	var counts bool
	counts, h.nextReport = h.pace.Report(now, h.jitter.Float64())
	if counts || h.terms.Rules.Policy.IsAalo() { // whose score is a sum that no gate can see
		for _, u := range h.order {
			grown := u.grown[coflow.Ingress] || u.grown[coflow.Egress] && h.pace.CountsSent(u.id)
			if grown || u.earlier > 0 { // a proof counts in full only from a report that answers a lease
				h.touch(u)
			}
		}
	}
	uses := h.changed
	if h.full {
		uses, h.fullAt = h.order, now
		h.repeatAcks(now)
	}
	r.Uses = make([]wire.Use, 0, len(uses))
	for _, u := range uses {
		if u.state.Ended() || u.id.Standing() {
			continue
		}
		r.Uses = append(r.Uses, wire.Use{
			Coflow: u.id, Held: u.holds > 0, Earlier: u.earlier, Spent: u.spent,
			Ports: [2]wire.PortUse{u.ports[0].PortUse, u.ports[1].PortUse},
		})
		if h.full {
			r.Counts = append(r.Counts, u.recalled...)
		}
	}
	for side, g := range h.gates {
		r.Ports[side] = wire.PortTotals{Granted: g.Granted, Moved: h.moved[side], Outside: h.outside.rates[side]}
	}
	if now-h.sharedAt >= sharePeriod {
		r.Shares, h.sharedAt = slices.Clone(h.shares), now
	}
	for _, u := range h.changed {
		u.changed, u.grown = false, [2]bool{}
	}
	clear(h.changed)
	h.changed, h.full = h.changed[:0], false
	if r.Acks = h.takeAcks(now); len(h.untold) > 0 {
		h.restUntil = max(now+reportGap, h.pace.Urgent(now))
		h.reportBy(now)
	}
	h.shell.Report(r)
}
