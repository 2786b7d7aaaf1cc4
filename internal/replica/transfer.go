package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"github.com/shufflefair/shufflefair/internal/clock"
)

// Transfer hands the leadership to the named member, or with no name to the healthy one that is furthest ahead.
// It returns once this member has stepped down. Meanwhile Propose returns ErrNotLeader.
//
// The library's own transfer is not used: one that finds replication stuck can hang for good, and the member then
// refuses every entry in all its later terms.
func (r *Replica) Transfer(ctx context.Context, name string) error {
	term := r.term()
	if term == 0 {
		return ErrNotLeader
	}
	if name == r.cfg.Name {
		return nil
	}
	heir, err := r.chooseHeir(ctx, name)
	if err != nil {
		return err
	}
	if !r.abdicating.CompareAndSwap(false, true) {
		return ErrNotLeader
	}
	defer r.abdicating.Store(false)

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for summoned := false; r.term() == term; {
		if !summoned && r.hasEverything(heir, term) {
			summoned = true
			summons := &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
			_, err = r.dialer.call(ctx, heir, request{TimeoutNow: summons}, callTimeout)
		}
		if err != nil || !clock.Pause(ctx, time.Millisecond) {
			return errors.Join(fmt.Errorf("%w: %s did not take over in time, so %s leads on", ErrRefused, heir.Name, r.cfg.Name), err)
		}
	}
	return nil
}

// hasEverything reports whether no proposal is in flight, and a follower's log is as long as the leader's.
func (r *Replica) hasEverything(follower Member, term uint64) bool {
	idle, last := len(r.proposals) == 0, r.raft.LastIndex()
	count, _ := r.tally.count(term, []Member{follower}, func(a answer) bool { return a.stored >= last })
	return idle && count == 1
}

func (r *Replica) chooseHeir(ctx context.Context, name string) (Member, error) {
	heirs := r.Members()
	if name != "" {
		heir, ok := find(heirs, name)
		if !ok {
			return heir, fmt.Errorf("%w: %q is not a member; the members are %s", ErrRefused, name, names(heirs))
		}
		heirs = []Member{heir}
	}
	var best Status
	problems := []string{"no other member can lead"}
	for _, s := range r.dialer.inquire(ctx, heirs, r.cfg.Name) {
		if s.Problem != "" {
			problems = append(problems, s.Name+": "+s.Problem)
		} else if best.Last.before(s.Last) {
			best = s
		}
	}
	if best.Name == "" {
		return Member{}, fmt.Errorf("%w: %s", ErrRefused, strings.Join(problems, "; "))
	}
	return best.Member, nil
}
