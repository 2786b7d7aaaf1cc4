package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A life of the cluster lasts from the moment that its members form it until they all lose their disks. A restore goes
// on with the backup's life. Agents and jobs may outlast a life, so two things keep what they remember from doing harm:
//
//   - Each life has a name, coflow.Life, which tickets, the directory and the leader's claim carry. Agents refuse what
//     belongs to another life, and forget all coflows when the life changes.
//   - Jobs hold bare IDs, which are short only because a first life counts them from 1. So each member leaves a note beside
//     its credentials, and a cluster whose members find one while it forms takes IDs and numbers from the clock, as a restore does.

const (
	formedName    = "formed"
	formedText    = "This coordinator has been part of a cluster, in epoch %d. If it forms another, that one will repeat none of its coflow IDs.\n"
	formedTimeout = time.Second
	foundingTries = 4
)

// newEpoch returns an epoch above any that an earlier life or restore has used, unless the clock has been set back.
func newEpoch() uint64 { return uint64(time.Now().UnixMilli()) }

// firstCommand begins a life. It asks all members, since one may have been too far behind to leave a note of the last.
func (c *Coordinator) firstCommand(ctx context.Context) registry.Configure {
	members := c.showMembers(ctx)
	slow := func(m *apiv1.Member) bool { return m.Problem == connect.CodeDeadlineExceeded.String() }
	for tries := 1; tries < foundingTries && slices.ContainsFunc(members, slow); tries++ {
		members = c.showMembers(ctx)
	}
	first := seed(c.node.Cluster, foundingProtocol(members))
	first.Epoch = max(newEpoch(), c.formed.epoch+1)
	first.Life = coflow.Life(first.Epoch)
	if slices.ContainsFunc(members, (*apiv1.Member).GetFormedBefore) {
		c.log.Warn("forming the cluster anew from its configuration, as no member has any data; to get the old one back, restore a backup")
		first.Era = replica.Era()
	}
	return first
}

// regainAgents raises the epoch if this member has been in a later one, as when it has run for a while without its data
// directory. The agents have seen that epoch, and follow no leader of an earlier one.
func (t *term) regainAgents() error {
	setup := t.Setup()
	if setup.Epoch >= t.formed.epoch {
		return nil
	}
	t.log.Warn("the data directory is older than a cluster that this member has been part of since; going on from it as from a backup")
	_, err := t.propose(t.ctx, registry.Configure{Revision: setup.Revision, Epoch: max(newEpoch(), t.formed.epoch+1), Era: replica.Era()})
	return err
}

// A formedNote is the file that says that this member has been part of a cluster, and in which epoch at the latest.
type formedNote struct {
	path    string        // empty if the credentials are in memory only
	found   bool          // at the member's start
	epoch   uint64        // as it was found
	due     chan struct{} // has a token when the member has a new setup
	written chan struct{} // closed once the file is there, or cannot be
}

func findFormedNote(credentials string) formedNote {
	n := formedNote{due: make(chan struct{}, 1), written: make(chan struct{})}
	if credentials != "" {
		n.path = filepath.Join(credentials, formedName)
		text, err := os.ReadFile(n.path)
		n.found = err == nil || errors.Is(err, fs.ErrPermission)
		_, _ = fmt.Sscanf(string(text), formedText, &n.epoch) // A damaged note names no epoch.
	}
	if n.path == "" || n.found {
		close(n.written)
	}
	return n
}

// noteFormed leaves the note once the member has a setup, and renews it whenever the epoch has risen.
func (c *Coordinator) noteFormed() {
	noted, tried := c.formed.epoch, c.formed.found
	for c.formed.path != "" {
		select {
		case <-c.formed.due:
		case <-c.ctx.Done():
			return
		}
		epoch := c.Setup().Epoch
		if tried && epoch <= noted {
			continue
		}
		if err := durable.WriteFile(c.formed.path, fmt.Appendf(nil, formedText, epoch), 0o644); err != nil {
			c.log.Info("cannot leave a note beside the credentials; if all members lose their disks, coflow IDs will start from 1 again", "error", err)
		}
		if !tried {
			close(c.formed.written)
		}
		noted, tried = epoch, true
	}
}

// awaitFormedNote keeps a leader from giving out IDs before it has left its note, unless its disk is too slow to wait for.
func (c *Coordinator) awaitFormedNote(ctx context.Context) {
	select {
	case <-c.formed.written:
	case <-time.After(formedTimeout):
	case <-ctx.Done():
	}
}
