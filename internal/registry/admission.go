package registry

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/plan"
)

// crowd is how many active coflows of one tenant may state the same host, unless an operator has given the tenant a
// limit. A limit that suits work spread over the cluster would let a flood put thousands on a few ports.
const crowd = 256

// Limits govern admission and how long things are kept. A zero field takes its default; see Setup.Enforced.
type Limits struct {
	Active       int // coflows in the cluster
	TenantActive int // coflows of a tenant that has no limit of its own
	TenantQueued int // likewise. There is no limit on the cluster's queue, so only a tenant's own flood gets it refused
	Retained     int // ended coflows of one tenant

	QueueFor  time.Duration // before a queued coflow fails
	IdleFor   time.Duration // before an active one in which nothing happens fails, unless it asked for another time
	RetainFor time.Duration // before an ended one is forgotten

	ExpireHosts time.Duration // of silence, before a host that joined expires
	RemoveHosts time.Duration // from then until it is removed
}

// Enforced returns the limits with the defaults filled in. These grow with the cluster, whose peak load has been
// measured at about 1.5 active coflows a host, and they let one tenant bring twice that alone.
// They are part of the log's meaning: members that disagreed on them would diverge.
func (s *Setup) Enforced() Limits {
	l, hosts := s.Limits, len(s.Hosts)
	return Limits{
		Active:       cmp.Or(l.Active, 2048+8*hosts),
		TenantActive: cmp.Or(l.TenantActive, 512+4*hosts),
		TenantQueued: cmp.Or(l.TenantQueued, 4096+hosts),
		Retained:     cmp.Or(l.Retained, 10_000),
		QueueFor:     cmp.Or(l.QueueFor, 10*time.Minute),
		IdleFor:      cmp.Or(l.IdleFor, 10*time.Minute),
		RetainFor:    cmp.Or(l.RetainFor, 5*time.Minute),
		ExpireHosts:  cmp.Or(l.ExpireHosts, defaultExpireHosts),
		RemoveHosts:  cmp.Or(l.RemoveHosts, defaultRemoveHosts),
	}
}

// LimitsOf returns how many of the tenant's coflows may be active, and how many queued.
func (s *Setup) LimitsOf(t Tenant) (active, queued int) {
	l := s.Enforced()
	return cmp.Or(t.MaxActive, l.TenantActive), cmp.Or(t.MaxQueued, l.TenantQueued)
}

// A Refusal is the error for a registration that may succeed later.
type Refusal struct {
	Reason     string
	RetryAfter time.Duration
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("refused: %s; retry in %v", r.Reason, r.RetryAfter)
}

// Register admits, queues or refuses a coflow. If the tenant has one of that name, this is a retry, and gets it.
type Register struct {
	Tenant    coflow.Tenant
	Name      string
	Hosts     []coflow.Host // where the job expects to send or receive, if it knows
	Idle      time.Duration // replaces Limits.IdleFor, unless 0
	Continues string        // the name of a coflow whose attained service this one inherits, if it is still kept
	Entrances []coflow.Host // where the caller may open tunnels; a retry adds its own to the coflow's

	Generation coflow.Generation // must be the tenant's, unless it is 0

	// ID is the one that a leader has promised, or 0. A coflow that has one is admitted whatever the limits say.
	ID      coflow.ID
	Reserve Reserve // takes effect first, even if the rest does not
}

func (reg Register) hostSet() []coflow.Host {
	return slices.Compact(slices.Sorted(slices.Values(reg.Hosts)))
}

// Check returns the error that applying reg would give. A leader asks first, so that refusals cost no log entry.
func (r *Registry) Check(now coflow.Time, reg Register) error {
	if err := r.checkGeneration(reg.Tenant, reg.Generation); err != nil {
		return err
	}
	tenant, known := r.setup.Tenant(reg.Tenant)
	switch {
	case !known:
		return fmt.Errorf("%w: there is no tenant %d", ErrNotFound, reg.Tenant)
	case !validName(reg.Name) || reg.Continues != "" && !validName(reg.Continues):
		return fmt.Errorf("%w name: give 1 to %d bytes of printable text, unique among your coflows", ErrInvalid, MaxName)
	case reg.Idle < 0 || reg.Idle > MaxIdle:
		return fmt.Errorf("%w idle timeout %v: give at most %v", ErrInvalid, reg.Idle, MaxIdle)
	}
	a := r.accounts[tenant.ID]
	if r.AddsEntrance(reg) && a.named[reg.Name].Sealed {
		return fmt.Errorf("%w: coflow %d is sealed, and would not wait for this host's tunnels: register under a new name", ErrConflict, a.named[reg.Name].ID)
	}
	if a.named[reg.Name] != nil || reg.ID != 0 {
		return nil
	}
	for _, id := range reg.Hosts {
		if host, known := r.setup.Host(id); !known {
			return fmt.Errorf("%w hosts: there is no host %d", ErrInvalid, id)
		} else if host.Draining {
			return &Refusal{Reason: fmt.Sprintf("host %s is draining", host.Name), RetryAfter: time.Second}
		}
	}
	if _, limit := r.setup.LimitsOf(tenant); len(a.queued) >= limit {
		// The queue's head has waited for as long as the whole queue takes to drain. Ask for a tenth of that.
		return &Refusal{
			Reason:     fmt.Sprintf("tenant %s has %d active, and its queue of %d is full", tenant.Name, a.active, limit),
			RetryAfter: min(max((now-a.queued[0].RegisteredAt)/10, 100*time.Millisecond), 10*time.Second).Round(time.Millisecond),
		}
	}
	return nil
}

// AddsEntrance reports whether reg brings a new host to an unfinished coflow. Its caller must not have the ticket
// before that is durable.
func (r *Registry) AddsEntrance(reg Register) bool {
	a := r.accounts[reg.Tenant]
	if a == nil {
		return false
	}
	c := a.named[reg.Name]
	return c != nil && !c.State.Ended() && len(union(c.entrances, reg.Entrances)) > len(c.entrances)
}

func validName(name string) bool {
	return name != "" && len(name) <= MaxName && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

func (reg Register) apply(r *Registry, now coflow.Time) (Coflow, error) {
	_, _ = reg.Reserve.apply(r, now) // That cannot fail.
	if err := r.Check(now, reg); err != nil {
		return Coflow{}, err
	}
	a := r.accounts[reg.Tenant]
	if c := a.named[reg.Name]; c != nil {
		if r.AddsEntrance(reg) {
			c.entrances = union(c.entrances, reg.Entrances)
		}
		return c.Coflow, nil
	}
	id := reg.ID
	if id == 0 {
		r.lastID++
		id = r.lastID
	} else if err := r.claim(id); err != nil {
		return Coflow{}, err
	}
	hosts := reg.hostSet()
	c := &record{
		Coflow: Coflow{ID: id, Tenant: reg.Tenant, Name: reg.Name, Width: uint32(len(hosts)), RegisteredAt: now},
		live:   &liveState{hosts: hosts, idle: reg.Idle},

		entrances: union(nil, reg.Entrances),
	}
	if earlier := a.named[reg.Continues]; earlier != nil {
		c.Inherited = earlier.Inherited + earlier.busiestPort()
	}
	r.coflows[c.ID], r.live[c.ID], a.named[c.Name] = c, c, c
	if tenant, _ := r.setup.Tenant(reg.Tenant); reg.ID != 0 || len(a.queued) == 0 && r.hasRoom(tenant, hosts, 0) {
		r.admit(now, a, c)
	} else {
		c.State, a.queued = coflow.Queued, append(a.queued, c)
		r.counts.Queued++
	}
	return c.Coflow, nil
}

// hasRoom keeps the last quarter of the cluster's limit for tenants that hold less than their weighted part of it,
// so that a flood leaves room for the others. It reckons with so many coflows that may be admitted ahead of this one.
func (r *Registry) hasRoom(t Tenant, hosts []coflow.Host, ahead int) bool {
	own, _ := r.setup.LimitsOf(t)
	a, all := r.accounts[t.ID], r.setup.Enforced().Active
	active := a.active + ahead
	if float64(active)*r.setup.weight >= float64(all)*t.Weight {
		all -= all / 4
	}
	crowded := func(h coflow.Host) bool { return a.stating.of(h)+ahead >= crowd }
	return active < own && r.counts.Active+ahead < all &&
		(active < crowd || t.MaxActive != 0 || r.setup.Limits.TenantActive != 0 || !slices.ContainsFunc(hosts, crowded))
}

// countActive adds a coflow to the active ones, or with -1 takes it away.
func (r *Registry) countActive(a *account, c *record, change int) {
	a.active += change
	r.counts.Active += change
	a.stating.add(c.live.hosts, change)
}

// hostCounts holds a number for each host. Pages keep it in the cache: with an entry for each host, counting was a
// fifth of all that the log had to wait for.
type hostCounts map[coflow.Host]*[hostsPerPage]int32

const hostsPerPage = 64

func (n hostCounts) of(h coflow.Host) int {
	if page := n[h/hostsPerPage]; page != nil {
		return int(page[h%hostsPerPage])
	}
	return 0
}

func (n hostCounts) add(hosts []coflow.Host, change int) {
	for _, h := range hosts {
		page := n[h/hostsPerPage]
		if page == nil {
			page = new([hostsPerPage]int32)
			n[h/hostsPerPage] = page
		}
		page[h%hostsPerPage] += int32(change)
	}
}

// promote admits queued coflows while there is room, first for the tenant with the fewest active for its weight.
func (r *Registry) promote(now coflow.Time) {
	for r.counts.Queued > 0 {
		var next *account
		var least float64
		for _, t := range r.setup.Tenants {
			a := r.accounts[t.ID]
			if len(a.queued) == 0 || !r.hasRoom(t, a.queued[0].live.hosts, 0) {
				continue
			}
			if held := float64(a.active) / t.Weight; next == nil || held < least || held == least && a.queued[0].ID < next.queued[0].ID {
				next, least = a, held
			}
		}
		if next == nil {
			return
		}
		c := next.queued[0]
		r.dequeue(next, c)
		r.admit(now, next, c)
	}
}

func (r *Registry) dequeue(a *account, c *record) {
	i, _ := slices.BinarySearchFunc(a.queued, c, byID)
	a.queued = slices.Delete(a.queued, i, i+1)
	r.counts.Queued--
}

func (r *Registry) admit(now coflow.Time, a *account, c *record) {
	c.State, c.AdmittedAt = coflow.Active, now
	r.countActive(a, c, +1)
	r.announce(c)
}

func (r *Registry) announce(c *record) {
	r.observer.Admit(plan.Admission{
		Ticket:   r.setup.Ticket(c.Coflow),
		Hosts:    c.live.hosts,
		Idle:     cmp.Or(c.live.idle, r.setup.Enforced().IdleFor),
		Progress: c.live.copyProgress(c.ID),
	})
	if c.Sealed {
		r.observer.Seal(c.ID, c.live.seal)
	}
}

// Ticket is what agents need to know of an active coflow.
func (s *Setup) Ticket(c Coflow) coflow.Ticket {
	tenant, _ := s.Tenant(c.Tenant)
	return coflow.Ticket{Coflow: c.ID, Tenant: c.Tenant, Weight: tenant.Weight, Width: c.Width, Inherited: c.Inherited}
}
