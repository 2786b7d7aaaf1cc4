package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

// The roles of a Status.
const (
	Leader      = "leader"
	Follower    = "follower"
	Candidate   = "candidate"
	Unreachable = "unreachable"
)

// Status is what one member knows of itself.
type Status struct {
	Member
	Role     string
	Leader   string
	Term     uint64
	Last     Position
	Applied  uint64
	Members  []Member // the voters that its log names, or else the configured ones
	CaughtUp bool     // the guard has let it vote freely
	Problem  string   // why it cannot do its part, for people
}

// Status describes this member.
func (r *Replica) Status() Status {
	s := Status{CaughtUp: r.guard.mayStand() == nil, Role: Follower, Problem: r.problem()}
	s.Member, _ = find(r.cfg.Members, r.cfg.Name)
	leader, _ := r.Leader()
	s.Leader, s.Term, s.Applied = leader.Name, r.raft.CurrentTerm(), r.raft.AppliedIndex()
	if term := r.term(); term != 0 && term == s.Term {
		s.Role = Leader
	} else if r.raft.State() == raft.Candidate && s.CaughtUp {
		s.Role = Candidate
	}
	s.Last = r.dir.last()
	if s.Members = r.Members(); len(s.Members) == 0 {
		s.Members = r.cfg.Members
	}
	return s
}

func (r *Replica) problem() string {
	if err := cmp.Or(r.diskTrouble(), r.guard.mayStand()); err != nil {
		return err.Error()
	}
	if _, votes := find(r.Members(), r.cfg.Name); !votes {
		return "it has not been added to the cluster, or has been removed"
	}
	return ""
}

// Members returns the cluster's voting members, by name. It is empty until this member has a log.
func (r *Replica) Members() []Member { return voters(r.configuration()) }

// Roster is Members with any that is still being added, or the configured ones until this member has a log.
func (r *Replica) Roster() []Member { return merge(everyone(r.configuration()), r.Status().Members) }

// inquire asks members for their Status, all at once, leaving out the one named except.
func (d *dialer) inquire(ctx context.Context, members []Member, except string) []Status {
	members = slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Name == except })
	all := make([]Status, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() { all[i] = d.statusOf(ctx, m) })
	}
	calls.Wait()
	return all
}

func (d *dialer) statusOf(ctx context.Context, m Member) Status {
	rep, err := d.call(ctx, m, request{}, callTimeout)
	if err != nil {
		return Status{Member: m, Role: Unreachable, Problem: err.Error()}
	}
	rep.Status.Member = m
	return rep.Status
}

// newcomerPatience spans several calls. A process that has just started may miss one, and a refusal is not retried.
const newcomerPatience = 3 * time.Second

// Add makes a running coordinator a member, or gives a member a new address. The newcomer gets its vote only
// when it has caught up. Add may be repeated after any error.
func (r *Replica) Add(ctx context.Context, m Member) error {
	if err := r.writable(); err != nil {
		return err
	}
	if slices.Contains(r.Members(), m) {
		return nil
	}
	s := r.dialer.statusOf(ctx, m)
	for began := time.Now(); s.Role == Unreachable && time.Since(began) < newcomerPatience && clock.Pause(ctx, retryPeriod); {
		s = r.dialer.statusOf(ctx, m)
	}
	if s.Role == Unreachable {
		return fmt.Errorf("%w: start %s first, with an empty data directory: %s", ErrRefused, m.Name, s.Problem)
	}
	if _, knowsUs := find(s.Members, r.cfg.Name); !knowsUs && s.Role == Leader {
		return fmt.Errorf("%w: %s leads a cluster of its own; list all members in its configuration, and empty its data directory", ErrRefused, m.Name)
	}
	id, address := raft.ServerID(m.Name), raft.ServerAddress(m.Address)
	if err := r.await(ctx, func() raft.Future { return r.raft.AddNonvoter(id, address, 0, 0) }); err != nil {
		return err
	}
	for goal := r.raft.CommitIndex(); !s.CaughtUp || s.Last.Index < goal; s = r.dialer.statusOf(ctx, m) {
		if !clock.Pause(ctx, retryPeriod) {
			return fmt.Errorf("%s has not caught up yet (%s): %w", m.Name, s.Problem, ctx.Err())
		}
		if err := r.writable(); err != nil {
			return err
		}
	}
	return r.await(ctx, func() raft.Future { return r.raft.AddVoter(id, address, 0, 0) })
}

// Remove takes a member out of the cluster, unless that would leave no healthy majority. It may be repeated.
func (r *Replica) Remove(ctx context.Context, name string) error {
	if err := r.writable(); err != nil {
		return err
	}
	if _, ok := find(everyone(r.configuration()), name); !ok {
		return nil
	}
	rest, healthy := r.dialer.inquire(ctx, r.Members(), name), 0
	for _, s := range rest {
		if s.Problem == "" {
			healthy++
		}
	}
	if healthy < majority(len(rest)) {
		return fmt.Errorf("%w: without %s, only %d of %d members would be healthy; mend or add one first", ErrRefused, name, healthy, len(rest))
	}
	return r.await(ctx, func() raft.Future { return r.raft.RemoveServer(raft.ServerID(name), 0, 0) })
}

func (r *Replica) configuration() raft.Configuration {
	return r.raft.GetConfiguration().Configuration()
}

func configuration(members []Member) (c raft.Configuration) {
	for _, m := range members {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(m.Name), Address: raft.ServerAddress(m.Address)})
	}
	return c
}

func everyone(c raft.Configuration) (members []Member) {
	for _, s := range c.Servers {
		members = append(members, member(s.ID, s.Address))
	}
	return sorted(members)
}

func voters(c raft.Configuration) []Member {
	c.Servers = slices.DeleteFunc(slices.Clone(c.Servers), func(s raft.Server) bool { return s.Suffrage != raft.Voter })
	return everyone(c)
}

func majority(voters int) int { return voters/2 + 1 }

func sorted(members []Member) []Member {
	slices.SortFunc(members, func(a, b Member) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address)) })
	return members
}

func merge(a, b []Member) []Member { return slices.Compact(sorted(slices.Concat(a, b))) }

func find(members []Member, name string) (Member, bool) {
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return members[i], true
	}
	return Member{}, false
}

func names(members []Member) string {
	all := make([]string, len(members))
	for i, m := range members {
		all[i] = m.Name
	}
	return strings.Join(all, ", ")
}
