package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// These are the roles of a Status.
const (
	Leader      = consensus.Leader
	Follower    = consensus.Follower
	Candidate   = consensus.Candidate
	Unreachable = "unreachable"
)

// Status describes this member.
func (r *Replica) Status() (s Status) {
	r.look(func(node *consensus.Node) { s = node.Status() })
	s.Applied = r.applier.applied.Load()
	return s
}

func (r *Replica) roster() (roster consensus.Roster) {
	r.look(func(node *consensus.Node) { roster = node.Roster() })
	return roster
}

// Members returns the cluster's voting members, by name. It is empty until this member has a log.
func (r *Replica) Members() []Member { return slices.Clone(r.roster().Voters) }

// Roster is Members with any that is still being added, or the configured ones until this member has a log.
func (r *Replica) Roster() []Member { return consensus.Merge(r.roster().Learners, r.Status().Members) }

// MayStartAlone reports whether this member's files would let it start without hearing from another.
func (r *Replica) MayStartAlone() (may bool) {
	r.look(func(node *consensus.Node) { may = node.MayStartAlone() })
	return may
}

// newMemberTimeout is how long Add waits for a new member's first answer. It spans several calls.
// A process that has just started may miss one, and a refusal is not retried.
const newMemberTimeout = 3 * time.Second

// Add makes a running coordinator a member, or gives a member a new address. The new member gets its vote only
// when it has caught up. Add may be repeated after any error.
func (r *Replica) Add(ctx context.Context, m Member) error {
	if err := r.writable(); err != nil {
		return err
	}
	if slices.Contains(r.Members(), m) {
		return nil
	}
	s := r.cfg.statusOf(ctx, m)
	began := time.Now()
	for s.Role == Unreachable && time.Since(began) < newMemberTimeout && clock.Pause(ctx, consensus.RetryPeriod) {
		s = r.cfg.statusOf(ctx, m)
	}
	if s.Role == Unreachable {
		return fmt.Errorf("%w: start %s first, with an empty data directory: %s", ErrRefused, m.Name, s.Problem)
	}
	if s.Origin.Differs(r.Status().Origin) {
		return fmt.Errorf("%w: %s holds the log of another cluster, or of another life of this one; stop it and the others that do, "+
			"list all members in its configuration, and move its data directory aside", ErrRefused, m.Name)
	}
	if !consensus.Includes(s.Members, r.cfg.Name) && s.Role == Leader {
		return fmt.Errorf("%w: %s leads a cluster of its own; list all members in its configuration, and empty its data directory", ErrRefused, m.Name)
	}
	if err := r.vacate(ctx, m); err != nil {
		return err
	}
	if err := r.reconfigure(ctx, consensus.Change{Member: m, Suffrage: consensus.Learner}); err != nil {
		return err
	}
	for goal := r.Status().Applied; s.Leader != r.cfg.Name || s.Last.Index < goal; s = r.cfg.statusOf(ctx, m) {
		if !clock.Pause(ctx, consensus.RetryPeriod) {
			return fmt.Errorf("%s has not caught up yet (%s): %w", m.Name, s.Problem, ctx.Err())
		}
		if err := r.writable(); err != nil {
			return err
		}
		if !consensus.Includes(r.roster().Everyone(), m.Name) {
			break // It will never catch up, and its vote is refused.
		}
	}
	return r.reconfigure(ctx, consensus.Change{Member: m, Suffrage: consensus.Voter})
}

// vacate removes the member that has m's name at another address. That process may still run, or start again. If its vote
// passed to m in one step, each of the two could make a majority with different members.
func (r *Replica) vacate(ctx context.Context, m Member) error {
	old, listed := consensus.Find(r.roster().Everyone(), m.Name)
	switch {
	case !listed || old == m || m == r.cfg.self(): // In the last case the vote stays with this very process.
		return nil
	case m.Name == r.cfg.Name:
		return fmt.Errorf("%w: %s still runs at %s, and leads; stop it first", ErrRefused, m.Name, r.cfg.self().Address)
	}
	if err := r.remove(ctx, old); err != nil {
		return fmt.Errorf("%s must leave %s first: %w", m.Name, old.Address, err)
	}
	return nil
}

// Remove takes a member out of the cluster, unless that would leave no healthy majority. It may be repeated.
func (r *Replica) Remove(ctx context.Context, name string) error {
	if err := r.writable(); err != nil {
		return err
	}
	m, listed := consensus.Find(r.roster().Everyone(), name)
	if !listed {
		return nil
	}
	return r.remove(ctx, m)
}

func (r *Replica) remove(ctx context.Context, m Member) error {
	rest := r.cfg.inquire(ctx, r.Members(), m.Name)
	healthy := 0
	for _, s := range rest {
		if s.Problem == "" {
			healthy++
		}
	}
	if healthy < consensus.Majority(len(rest)) {
		return fmt.Errorf("%w: without %s, only %d of %d members would be healthy; mend or add one first", ErrRefused, m.Name, healthy, len(rest))
	}
	return r.reconfigure(ctx, consensus.Change{Member: m, Suffrage: consensus.Removed})
}

// reconfigure returns once a change would outlast this leader. Members go by a change when they know that it is
// committed, which the next entry tells them.
func (r *Replica) reconfigure(ctx context.Context, change consensus.Change) error {
	err := r.commitChange(ctx, change)
	if err == nil && (change.Name != r.cfg.Name || change.Suffrage != consensus.Removed) {
		_, err = r.Propose(ctx, nil)
	}
	return err
}

// commitChange waits for any earlier change of members, and then for this one.
func (r *Replica) commitChange(ctx context.Context, change consensus.Change) error {
	for {
		_, err := await(ctx, func(done func(any, error)) {
			r.step(func(node *consensus.Node, now time.Duration) {
				if err := r.proposeChange(node, now, change, done); err != nil {
					done(nil, err)
				}
			})
		})
		if !errors.Is(err, consensus.ErrChanging) {
			return err
		}
		if !clock.Pause(ctx, consensus.RetryPeriod) {
			return ctx.Err()
		}
	}
}

// proposeChange judges a change by the roster as it is now, which another caller may have changed since ours looked.
func (r *Replica) proposeChange(node *consensus.Node, now time.Duration, change consensus.Change, done func(any, error)) error {
	if r.current == nil {
		return ErrNotLeader
	}
	voters := node.Roster().Voters
	votes := consensus.Includes(voters, change.Name)
	present, listed := consensus.Find(node.Roster().Everyone(), change.Name)
	switch {
	case listed && present != change.Member && change.Member != r.cfg.self():
		return fmt.Errorf("%w: another call has put %s at %s meanwhile", ErrRefused, change.Name, present.Address)
	case votes && change.Suffrage == consensus.Learner: // The process has its vote already, and keeps it.
		change.Suffrage = consensus.Voter
	case change.Suffrage == consensus.Voter && !listed:
		return fmt.Errorf("%w: %s was removed while it was catching up", ErrRefused, change.Name)
	case votes && change.Suffrage == consensus.Removed && len(voters) == 1:
		return fmt.Errorf("%w: %s is the last member", ErrRefused, change.Name)
	}
	at, err := node.Reconfigure(now, change)
	if err == nil {
		r.track(at, &Proposal{Done: done})
	}
	return err
}
