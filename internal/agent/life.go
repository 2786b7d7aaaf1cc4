package agent

import (
	"errors"
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

var errOtherLife = errors.New("the peer belongs to another life of the cluster, until one of the two hears from a leader")

// epochs is what an agent has heard of the cluster's epochs, by which it judges news of another life.
type epochs struct {
	current     uint64      // the leader's, or a higher one that the agent has heard of since
	overruled   uint64      // the highest that a leader's word has replaced; no ticket leads back to it
	leadersLife coflow.Life // that of the newest leader
	ledAt       coflow.Time // when that last vouched for it
}

func (e *epochs) follow(now coflow.Time, life coflow.Life, epoch uint64) {
	*e = epochs{current: epoch, overruled: max(e.overruled, e.current), leadersLife: life, ledAt: now}
}

// isNews reports whether the epoch is above all that the agent has heard of.
func (e *epochs) isNews(epoch uint64) bool { return epoch > max(e.current, e.overruled) }

// followLeader takes a leader's word for the life, in its claim and in each lease. That counts for more than any directory's or ticket's.
func (a *Agent) followLeader(life coflow.Life, epoch uint64) {
	a.epochs.follow(a.now, life, epoch)
	a.enterLife(life, epoch)
}

// isLed reports whether a leader has vouched for the agent's life just now, and may still be there.
func (a *Agent) isLed() bool {
	return a.control.Leader() != "" && a.now-a.epochs.ledAt < a.core.Setup().Settings.Lease
}

// enterLife takes a coordinator's word that the cluster was in that life at that epoch, unless the agent knows better.
func (a *Agent) enterLife(life coflow.Life, epoch uint64) {
	if epoch < a.epochs.current {
		return
	}
	a.epochs.current = epoch
	if !a.core.EnterLife(a.now, life) {
		return
	}
	a.log.Warn("the cluster has been formed anew or restored from another life; forgetting all coflows")
	for _, l := range a.listeners {
		l.end(fmt.Errorf("%w: the cluster has been formed anew", wire.CoflowEnded))
	}
	for l := range a.links.all() {
		a.links.drop(l, errOtherLife)
	}
}

// checkLife refuses a ticket of another life. To an agent that has no leader, a ticket may also be the first news of one.
func (a *Agent) checkLife(t coflow.Ticket) error {
	if began := uint64(t.Life); a.epochs.isNews(began) && !a.isLed() {
		a.enterLife(t.Life, began)
	}
	if t.Life.Differs(a.core.Life()) {
		return fmt.Errorf("%w: it belongs to another life of the cluster, whose coordinators have lost their disks; register again", wire.Denied)
	}
	return nil
}

// checkPeersLife refuses a link across lives, since frames name a coflow only by its ID. Only an agent that knows of no
// life takes a peer's word for it, and only until it has a coordinator's.
func (a *Agent) checkPeersLife(theirs coflow.Life) error {
	if a.core.Life() == 0 {
		a.enterLife(theirs, a.epochs.current)
	}
	if theirs.Differs(a.core.Life()) {
		return errOtherLife
	}
	return nil
}
