package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// A lease takes no more seals once they have this many ranges. All at once could be more than an agent will read.
	rangesPerLease = 4096
	// Seals that are left over get extra leases, unless the host's leases may be queueing for this long already.
	longestLeaseQueue = 2*wire.MaxReportGap + 100*time.Millisecond
)

// A host is an agent, as it last reported. What notices touch comes first.
type host struct {
	terms   []terms // for its next lease, like the next two
	sealed  []wire.Sealed
	ended   []wire.Ended
	due     coflow.Time // of that lease, or Never
	coflows int32
	contact bool
	synced  bool // no report has been missed since a full one
	floor   bool

	id          coflow.Host
	life        uint32 // counts its incarnations, and the times that it was given up
	incarnation uint64
	seq         uint64
	answers     coflow.Time // on its clock
	renews      coflow.Time // likewise, of a report that is still in the backlog, or 0
	heardAt     coflow.Time // on ours; at first, when we learnt of it
	leasedAt    coflow.Time
	begins      coflow.Time // of its last lease, on its clock
	revision    uint64      // of the setup in that lease
	moreSeals   bool        // that lease could not take them all
	leases      uint64
	firstLease  uint64 // of this life

	// Its newest report was made after freshAt, on our clock: it mentioned the lease that left at probeAt.
	freshAt, probeAt coflow.Time
	probe            uint64
	summonedAt       coflow.Time // a seal needs a report that it has made at or after this time

	capacity   coflow.Rate // the operator's word, or 0
	configured coflow.Rate // the agent's
	mode       coflow.Mode // its own, if it has one
	load       [2]float64  // scratch for planning rates
	totals     [2]wire.PortTotals
	shares     []wire.Share
}

func (h *host) portRate() coflow.Rate { return cmp.Or(h.capacity, h.configured) }

// terms are a coflow's on one host. Without a Factor they are void, and withdraw any that have not been sent.
type terms struct {
	wire.CoflowTerms
	tenant wire.TenantTerms
}

// A notice is a book's news of one coflow for one host.
type notice struct {
	to      *host
	terms   terms
	seal    *coflow.Seal
	ended   coflow.State
	coflows int8 // the change in their number on the host
	closed  bool // nothing of it is open there any more, so terms that wait for a lease need not go
	haste   haste
}

// A desk takes the reports of a share of the hosts, and writes their leases. In its turn it only reads the planner.
type desk struct {
	planner  *Planner
	reports  []*wire.Report // to be dealt in its next turn
	piles    [parts]pile
	departed bool // some uses may be of an incarnation that is gone

	behind  *host       // the last whose lease could not take all its seals
	extraAt coflow.Time // when such a host may next be given an extra one

	owing   []debt
	fresh   int        // debts, since its last turn
	lease   wire.Lease // scratch
	fetched int        // as in a book
}

// A debt is a lease that is owed to a host. It is void if that has since become due at another time.
type debt struct {
	host *host
	due  coflow.Time
}

func (p *Planner) deskOf(h coflow.Host) *desk { return p.desks[h%parts] }

func (p *Planner) fence(seq uint64) wire.Fence {
	return wire.Fence{Epoch: p.config.Epoch, Term: p.config.Term, Seq: seq}
}

// file puts notices with their hosts, and returns the empty tray.
func (d *desk) file(now coflow.Time, tray []notice) []notice {
	for notices := range slices.Chunk(tray, fetchAhead) {
		sum := 0
		for i := range notices {
			sum += len(notices[i].to.terms) + int(notices[i].to.coflows)
		}
		d.fetched = sum
		for i := range notices {
			n, h := &notices[i], notices[i].to
			if n.terms.Factor != 0 || (n.closed || n.coflows < 0) && len(h.terms) > 0 {
				h.terms = append(h.terms, n.terms)
			}
			if n.seal != nil {
				h.sealed = append(h.sealed, wire.Sealed{Coflow: n.terms.Coflow, Seal: *n.seal})
			}
			if n.ended.Ended() {
				h.sealed = slices.DeleteFunc(h.sealed, func(s wire.Sealed) bool { return s.Coflow == n.terms.Coflow })
				h.ended = append(h.ended, wire.Ended{Coflow: n.terms.Coflow, State: n.ended})
			}
			h.coflows += int32(n.coflows)
			d.owe(now, h, n.haste)
		}
	}
	return tray[:0]
}

// pay emits the leases that are due.
func (d *desk) pay(now coflow.Time, emit func(*wire.Lease)) {
	d.hurrySeals(now)
	d.owing = slices.DeleteFunc(d.owing, func(owed debt) bool {
		if h := owed.host; owed.due <= now && owed.due == h.due {
			h.due, h.leasedAt = coflow.Never, now
			if lease := d.draft(now, h); Check(lease) == nil {
				emit(lease)
			}
		}
		return owed.due <= now
	})
	d.fresh = 0
}

// hurrySeals keeps to one pace for the whole desk, so that long seals on every host cannot swamp the leader.
func (d *desk) hurrySeals(now coflow.Time) {
	if h := d.behind; h != nil && now >= d.extraAt {
		d.behind, d.extraAt = nil, now+newsWait
		if len(h.sealed) > 0 {
			d.owe(now, h, urgent)
		}
	}
}

// draft names the coflows whose terms have changed, and all that have rates, so that a lease can be checked by itself.
func (d *desk) draft(now coflow.Time, h *host) *wire.Lease {
	h.leases++
	if h.probe == 0 {
		h.probe, h.probeAt = h.leases, now
	}
	p, l := d.planner, &d.lease
	*l = wire.Lease{
		Host: h.id, Incarnation: h.incarnation, Fence: p.fence(h.leases), Answers: h.answers, Renews: h.renews,
		Resync: !h.synced, Prompt: h.summonedAt > h.freshAt, ReportGap: p.ReportGap(), Backoff: p.backoff,
		Settings: p.rules.Settings.On(h.mode), Capacity: h.portRate(), Revision: p.revision,
		Tenants: l.Tenants[:0], Coflows: l.Coflows[:0], Sealed: h.takeSeals(l.Sealed[:0]), Ended: h.ended,
	}
	h.begins, h.revision, h.moreSeals = l.Begins(), l.Revision, len(h.sealed) > 0
	if h.moreSeals && now-h.freshAt < longestLeaseQueue {
		d.behind = h
	}
	all := h.terms
	h.terms, h.ended = h.terms[:0], h.ended[:0]
	slices.SortStableFunc(all, func(a, b terms) int { return cmp.Compare(a.Coflow, b.Coflow) })
	for i, t := range all {
		if outdated := i+1 < len(all) && all[i+1].Coflow == t.Coflow; outdated || t.Factor == 0 {
			continue
		}
		l.Coflows = append(l.Coflows, t.CoflowTerms)
		if t.Rates != [2]coflow.Rate{} {
			h.terms = append(h.terms, t)
		}
		if !slices.ContainsFunc(l.Tenants, func(named wire.TenantTerms) bool { return named.Tenant == t.tenant.Tenant }) {
			l.Tenants = append(l.Tenants, t.tenant)
		}
	}
	return l
}

// takeSeals appends those that fit a lease. The shortest go first, so that one tenant's long ones hold up no other's.
func (h *host) takeSeals(seals []wire.Sealed) []wire.Sealed {
	slices.SortStableFunc(h.sealed, func(a, b wire.Sealed) int { return cmp.Compare(len(a.Seal.Flows), len(b.Seal.Flows)) })
	taken := 0
	for ranges := 0; taken < len(h.sealed) && ranges < rangesPerLease; taken++ {
		ranges += len(h.sealed[taken].Seal.Flows)
	}
	seals = append(seals, h.sealed[:taken]...)
	h.sealed = slices.Delete(h.sealed, 0, taken)
	return seals
}

// Check says what is wrong with a lease, if anything. It shares no code with the planning, and no lease leaves without
// passing it: a host is safer at the floor than under a plan that does not add up.
func Check(l *wire.Lease) error {
	if !(l.Capacity > 0) {
		return errors.New("the ports have no capacity")
	}
	for _, side := range []coflow.Side{coflow.Egress, coflow.Ingress} {
		total := l.Capacity * coflow.Rate(l.Settings.Slice)
		for i := range l.Coflows {
			rate := l.Coflows[i].Rates[side]
			if !(rate >= 0) {
				return fmt.Errorf("coflow %d has the rate %g", l.Coflows[i].Coflow, rate)
			}
			total += rate
		}
		if total > l.Capacity*(1+1e-9) {
			return fmt.Errorf("the slice and planned rates come to %.1f%% of the %v port", 100*total/l.Capacity, side)
		}
	}
	return nil
}
