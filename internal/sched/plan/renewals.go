package plan

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// RenewalPeriod is how often Renewals.TakeDue must be called.
	RenewalPeriod = 25 * time.Millisecond
	// A lease is renewed once 1/overdueDivisor of its life has passed. A planner that keeps up has answered by then.
	overdueDivisor = 3
	// maxRenewedLives bounds how stale a host's terms can get. A planner that is silent for so many leases' lives has hung.
	maxRenewedLives = 15
)

// Renewals keeps leases alive while the planner is behind. Gates go on ordering coflows under terms that are out of date,
// whereas the floor would slow them all, and so deepen the overload. It shares nothing with the planner, so another thread
// can run it. The zero value is ready for a new term. See journal/decisions/leases-do-not-wait-for-plans.md.
type Renewals struct {
	index   map[coflow.Host]int
	holders []leaseHolder
}

// A leaseHolder is an agent that has reported in this term.
type leaseHolder struct {
	host        coflow.Host
	incarnation uint64

	leaseBegins coflow.Time // on the agent's clock

	// These are on the leader's clock.
	plannedAt coflow.Time // when the planner last gave it a lease, or else when its first report came
	// At clockReadAt, when its newest report was read, the agent's clock had reached clock.
	clockReadAt, clock coflow.Time
}

// clockAt returns a time that the agent's clock has surely reached.
func (h *leaseHolder) clockAt(now coflow.Time) coflow.Time {
	return wire.ClockAfter(h.clock, now-h.clockReadAt)
}

// Hear takes a report as it comes off its socket.
func (s *Renewals) Hear(now coflow.Time, r *wire.Report) {
	i, known := s.index[r.Host]
	if !known {
		if s.index == nil {
			s.index = map[coflow.Host]int{}
		}
		i = len(s.holders)
		s.index[r.Host] = i
		s.holders = append(s.holders, leaseHolder{})
	}
	h := &s.holders[i]
	if !known || h.incarnation != r.Incarnation {
		*h = leaseHolder{host: r.Host, incarnation: r.Incarnation, plannedAt: now, clockReadAt: now}
	}
	h.clock, h.clockReadAt = max(h.clockAt(now), r.SentAt), now
}

// AppendHosts appends the hosts that have reported.
func (s *Renewals) AppendHosts(hosts []coflow.Host) []coflow.Host {
	for i := range s.holders {
		hosts = append(hosts, s.holders[i].host)
	}
	return hosts
}

// NoteLease takes each lease that the planner emits.
func (s *Renewals) NoteLease(now coflow.Time, l *wire.Lease) {
	if i, known := s.index[l.Host]; known && s.holders[i].incarnation == l.Incarnation {
		h := &s.holders[i]
		h.leaseBegins, h.plannedAt = max(h.leaseBegins, l.Answers), now
	}
}

// A Renewal says that an agent's lease may count from a time on its own clock.
type Renewal struct {
	Host        coflow.Host
	Incarnation uint64
	From        coflow.Time
}

// TakeDue returns the renewals of the leases that are getting old although their hosts have reported.
//
// deafAt is when the leader last left reports in their sockets, or 0. For a lease's life after that, a host's silence proves
// nothing, so its lease is renewed without a report.
func (s *Renewals) TakeDue(now coflow.Time, life time.Duration, deafAt coflow.Time) (due []Renewal) {
	deaf := deafAt != 0 && now-deafAt < life
	for i := range s.holders {
		if h := &s.holders[i]; h.renew(now, life, deaf) {
			due = append(due, Renewal{h.host, h.incarnation, h.leaseBegins})
		}
	}
	return due
}

// renew reports whether a renewal was due.
func (h *leaseHolder) renew(now coflow.Time, life time.Duration, deaf bool) bool {
	switch clock := h.clockAt(now); {
	case clock-h.leaseBegins < life/overdueDivisor || now-h.plannedAt >= maxRenewedLives*life:
		return false
	case deaf:
		h.leaseBegins = clock
	case h.clock-h.leaseBegins >= RenewalPeriod: // A report counts from when it was read, which a busy leader does late.
		h.leaseBegins = h.clock
	default:
		return false
	}
	return true
}
