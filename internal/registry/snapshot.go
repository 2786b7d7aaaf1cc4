package registry

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Snapshot is the registry at one moment. It may be encoded while further commands are applied.
type Snapshot struct {
	setup       *Setup
	lastID      coflow.ID
	live, ended []*record
	fences      []Fence // one for each tenant
}

// Snapshot copies the unfinished coflows, and shares the rest, which never change.
func (r *Registry) Snapshot() *Snapshot {
	s := &Snapshot{setup: r.setup, lastID: r.lastID, ended: make([]*record, 0, r.counts.Ended)}
	for _, t := range r.setup.Tenants {
		s.ended = append(s.ended, r.accounts[t.ID].ended...)
		s.fences = append(s.fences, Fence{t.ID, r.accounts[t.ID].generation})
	}
	for _, c := range r.live {
		copied, live := *c, *c.live
		copied.live, live.progress = &live, live.copyProgress(c.ID)
		s.live = append(s.live, &copied)
	}
	return s
}

// Encode gives equal bytes for equal states.
func (s *Snapshot) Encode() []byte {
	slices.SortFunc(s.live, byID)
	c := coder{buf: make([]byte, 0, 80*len(s.ended)+512*len(s.live))} // about what they take
	c.snapshot(s)
	return c.buf
}

// Restore makes a registry from an encoded snapshot.
func Restore(data []byte) (*Registry, error) {
	c, s := coder{buf: data, reading: true}, Snapshot{setup: new(Setup)}
	c.snapshot(&s)
	if err := c.finish(); err != nil {
		return nil, err
	}
	if !ascending(s.setup.Tenants) || !ascending(s.setup.Hosts) || !slices.IsSortedFunc(s.live, byID) {
		return nil, fmt.Errorf("%w: its tables are out of order", errMalformed)
	}
	if err := s.setup.index(); err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	r := New()
	r.adopt(s.setup)
	r.lastID = s.lastID
	for _, f := range s.fences {
		a := r.accounts[f.Tenant]
		if a == nil {
			return nil, fmt.Errorf("%w: it has a generation for tenant %d, which does not exist", errMalformed, f.Tenant)
		}
		a.generation = f.Generation
	}
	for _, c := range slices.Concat(s.live, s.ended) {
		if !r.insert(c) {
			return nil, fmt.Errorf("%w: coflow %d does not fit with the rest", errMalformed, c.ID)
		}
	}
	return r, nil
}

func (r *Registry) insert(c *record) bool {
	a := r.accounts[c.Tenant]
	if a == nil || a.named[c.Name] != nil || r.StateOf(c.ID) != coflow.Forgotten || c.State.Ended() != (c.live == nil) {
		return false
	}
	r.coflows[c.ID], a.named[c.Name] = c, c
	switch c.State {
	case coflow.Queued:
		r.live[c.ID], a.queued = c, append(a.queued, c)
		r.counts.Queued++
	case coflow.Active:
		r.live[c.ID] = c
		r.countActive(a, c, +1)
	case coflow.Complete, coflow.Cancelled, coflow.Failed:
		a.keepEnded(c)
		r.counts.Ended++
	default:
		return false
	}
	return true
}

func ascending[ID ~uint32, E entry[ID]](entries []E) bool {
	for i := 1; i < len(entries); i++ {
		before, _ := entries[i-1].identity()
		if id, _ := entries[i].identity(); id <= before {
			return false
		}
	}
	return true
}

func (c *coder) snapshot(s *Snapshot) {
	c.version()
	c.setup(s.setup)
	number(c, &s.lastID)
	list(c, &s.live, (*coder).record)
	list(c, &s.ended, (*coder).record)
	if c.since(2) {
		list(c, &s.fences, (*coder).fence)
	}
}

func (c *coder) setup(s *Setup) {
	number(c, &s.Revision)
	number(c, &s.Epoch)
	c.settings(&s.Settings)
	c.limits(&s.Limits)
	list(c, &s.Admins, (*coder).token)
	c.invitations(&s.Invited)
	c.members(&s.Added)
	list(c, &s.Tenants, (*coder).tenant)
	list(c, &s.Hosts, (*coder).host)
	list(c, &s.FormerTenants, number)
	list(c, &s.FormerHosts, number)
}

func (c *coder) record(p **record) {
	if c.reading {
		*p = new(record)
	}
	r := *p
	number(c, &r.ID)
	number(c, &r.Tenant)
	c.text(&r.Name)
	number(c, &r.State)
	c.text(&r.Reason)
	number(c, &r.Width)
	number(c, &r.Inherited)
	number(c, &r.Service)
	c.flag(&r.Sealed)
	number(c, &r.Flows)
	number(c, &r.RegisteredAt)
	number(c, &r.AdmittedAt)
	number(c, &r.EndedAt)
	number(c, &r.Busiest)
	number(c, &r.digest)
	optional(c, &r.live, func(c *coder, l *liveState) {
		list(c, &l.hosts, number)
		number(c, &l.idle)
		c.seal(&l.seal)
		c.progress(&l.progress)
	})
}
