package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// leaveTimeout is how long a member that leaves waits in all if its disk is stuck.
const leaveTimeout = 10 * time.Second

// transferTries is how often a named member is offered the leadership. One slow sync can use up a try.
const transferTries = 4

var errNotTakenOver = errors.New("did not take over in time")

// Transfer hands the leadership to the named member, or with no name to the healthy one that is furthest ahead.
// It returns once this member has stepped down. Meanwhile Propose returns ErrNotLeader.
func (r *Replica) Transfer(ctx context.Context, name string) error {
	for try := 1; ; try++ {
		err := r.tryTransfer(ctx, name)
		// Proposals go on during the pause.
		if !errors.Is(err, errNotTakenOver) || name == "" || try == transferTries || !clock.Pause(ctx, consensus.ElectionTimeout) {
			return err
		}
	}
}

func (r *Replica) tryTransfer(ctx context.Context, name string) error {
	term := r.term()
	if term == 0 {
		return ErrNotLeader
	}
	if name == r.cfg.Name {
		return nil
	}
	transferee, err := r.chooseTransferee(ctx, name)
	if err != nil {
		return err
	}
	r.step(func(node *consensus.Node, now time.Duration) { err = node.Transfer(now, transferee.Name) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, consensus.TransferTimeout)
	defer cancel()
	for r.term() == term {
		if !clock.Pause(ctx, time.Millisecond) {
			return fmt.Errorf("%w: %s %w, so %s leads on", ErrRefused, transferee.Name, errNotTakenOver, r.cfg.Name)
		}
	}
	return nil
}

// term returns the term that the node leads at this moment, or zero.
func (r *Replica) term() uint64 {
	if s := r.Status(); s.Role == Leader {
		return s.Term
	}
	return 0
}

func (r *Replica) chooseTransferee(ctx context.Context, name string) (Member, error) {
	candidates := r.Members()
	if name != "" {
		transferee, ok := consensus.Find(candidates, name)
		if !ok {
			return transferee, fmt.Errorf("%w: %q is not a member; the members are %s", ErrRefused, name, consensus.Names(candidates))
		}
		candidates = []Member{transferee}
	}
	var best Status
	problems := []string{"no other member can lead"}
	for _, s := range r.cfg.inquire(ctx, candidates, r.cfg.Name) {
		if s.Problem != "" {
			problems = append(problems, s.Name+": "+s.Problem)
		} else if best.Last.Before(s.Last) {
			best = s
		}
	}
	if best.Name == "" {
		return Member{}, fmt.Errorf("%w: %s", ErrRefused, strings.Join(problems, "; "))
	}
	return best.Member, nil
}

// Leave ends this member's part in the cluster for good, and must be followed by Close. If the others have no majority
// without it, it tells them where it stopped, so that its next run need not wait for the members that are absent.
func (r *Replica) Leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	r.step(func(node *consensus.Node, now time.Duration) { node.Leave(now, time.Now()) })
	for left, wroteAt := false, time.Now(); !left && time.Since(wroteAt) < consensus.WitnessTimeout && clock.Pause(ctx, time.Millisecond); {
		r.look(func(node *consensus.Node) {
			left = node.Left()
			if node.IsWriting() {
				wroteAt = time.Now()
			}
		})
	}
}
