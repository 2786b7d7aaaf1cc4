package coordinator

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	"github.com/shufflefair/shufflefair/internal/sys/note"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A life of the cluster lasts from the moment that its members form it until they all lose their disks. A restore goes
// on with the backup's life. Agents and jobs may outlast a life, so three things keep what they remember from doing harm:
//
//   - Each life has a name, coflow.Life, which tickets, the directory and the leader's claim carry. Agents refuse what
//     belongs to another life, and forget all coflows when the life changes.
//   - Jobs hold bare IDs, and no leader can know that its log has all that were given out. So each takes them from the clock.
//   - Each member leaves a note beside its credentials. A cluster whose members find one while it forms takes the numbers
//     of new hosts and tenants from the clock, as a restore does.

const (
	formedName    = "formed"
	foundingTries = 4
)

// newEpoch returns an epoch above any that an earlier life or restore has used, unless the clock has been set back.
func newEpoch() uint64 { return uint64(time.Now().UnixMilli()) }

// unusedID returns an ID from which a new leader can count on, given the last in its log. No cluster registers coflows as
// fast as the clock ticks, so the clock is above even the IDs that were lost with disks. If the log shows that some leader's
// clock was ahead of this one, the lost IDs may be just above the log's, and only a long and random step avoids them.
func unusedID(last coflow.ID, now time.Time) coflow.ID {
	if ticks := coflow.ID(replica.Ticks(now)); ticks > last {
		return ticks
	}
	const step = 1 << 30
	return last + step + rand.N[coflow.ID](step)
}

// firstCommand begins a life. It asks all members, since one may have been too far behind to leave a note of the last.
func (c *Coordinator) firstCommand(ctx context.Context) registry.Configure {
	members := c.showMembers(ctx)
	slow := func(m *apiv1.Member) bool { return m.Problem == connect.CodeDeadlineExceeded.String() }
	for tries := 1; tries < foundingTries && slices.ContainsFunc(members, slow); tries++ {
		members = c.showMembers(ctx)
	}
	first := seed(c.node.Cluster)
	first.Epoch = max(newEpoch(), c.formed.epoch+1)
	first.Life = coflow.Life(first.Epoch)
	if slices.ContainsFunc(members, (*apiv1.Member).GetFormedBefore) {
		c.log.Warn("forming the cluster anew from its configuration, as no member has any data; to get the old one back, restore a backup")
		first.Era, first.Branch = replica.Era(), newBranch()
	}
	return first
}

// regainAgents raises the epoch if this member has been in a later one, as when it has run for a while without its data
// directory. The agents have seen that epoch, and follow no leader of an earlier one. The same goes for a term that the
// only member has led before, since no other member can tell it that its disk is old.
func (t *term) regainAgents() error {
	setup := t.Setup()
	repeatsTerm := t.number <= t.formed.term && len(t.replica.Members()) == 1
	if setup.Epoch > t.formed.epoch || setup.Epoch == t.formed.epoch && !repeatsTerm {
		return nil
	}
	t.log.Warn("the data directory is older than a cluster that this member has been part of since; going on from it as from a backup")
	_, err := t.propose(t.ctx, registry.Configure{Revision: setup.Revision, Epoch: max(newEpoch(), t.formed.epoch+1), Era: replica.Era(), Branch: newBranch()})
	return err
}

// A formedNote is the file that says that this member has been part of a cluster, and in which epoch at the latest.
type formedNote struct {
	path  string        // empty if the credentials are in memory only
	found bool          // at the member's start
	epoch uint64        // as it was found
	term  uint64        // as it was found: the last that the member led as the only one, or 0 if it has had others since
	due   chan struct{} // has a token when the member has a new setup or a new loneTerm

	loneTerm atomic.Uint64 // what the file should have in place of term
}

func (n *formedNote) find(credentials string) {
	n.due = make(chan struct{}, 1)
	if credentials != "" {
		n.path = filepath.Join(credentials, formedName)
		text, err := os.ReadFile(n.path)
		n.found = err == nil || errors.Is(err, fs.ErrPermission)
		facts := decodeFormed(text)
		n.epoch, n.term = facts.Epoch, facts.LoneTerm
		n.loneTerm.Store(n.term)
	}
}

func (n *formedNote) setLoneTerm(term uint64) {
	n.loneTerm.Store(term)
	clock.Wake(n.due)
}

// noteFormed leaves the note once the member has a setup, and renews it whenever the epoch has risen or the lone term has changed.
// It renews the note of numbers too.
func (c *Coordinator) noteFormed() {
	notedEpoch, notedTerm := c.formed.epoch, c.formed.term
	for c.formed.path != "" {
		select {
		case <-c.formed.due:
		case <-c.ctx.Done():
			return
		}
		c.noteNumbers()
		epoch, term := max(c.Setup().Epoch, notedEpoch), c.formed.loneTerm.Load()
		if epoch == notedEpoch && term == notedTerm {
			continue
		}
		text := note.Encode(formedFacts{Epoch: epoch, LoneTerm: term})
		if err := durable.WriteFile(c.formed.path, text, 0o644); err != nil {
			c.log.Info("cannot leave a note beside the credentials, which helps if all members lose their disks", "error", err)
		}
		notedEpoch, notedTerm = epoch, term
	}
}
