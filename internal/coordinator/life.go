package coordinator

import (
	"context"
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
	formedText    = "This coordinator has been part of a cluster. If it forms another, that one will repeat none of its coflow IDs.\n"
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
	first.Epoch = newEpoch()
	first.Life = coflow.Life(first.Epoch)
	if slices.ContainsFunc(members, (*apiv1.Member).GetFormedBefore) {
		c.log.Warn("forming the cluster anew from its configuration, as no member has any data; to get the old one back, restore a backup")
		first.Era = replica.Era()
	}
	return first
}

// A formedNote is the file that says that this member has been part of a cluster.
type formedNote struct {
	path    string        // empty if the credentials are in memory only
	found   bool          // at the member's start
	due     chan struct{} // has a token once the member has a setup
	written chan struct{} // closed once there is nothing more to do
}

func findFormedNote(credentials string) formedNote {
	n := formedNote{due: make(chan struct{}, 1), written: make(chan struct{})}
	if credentials != "" {
		n.path = filepath.Join(credentials, formedName)
		_, err := os.Stat(n.path)
		n.found = err == nil
	}
	return n
}

// noteFormed leaves the note, once the member has a setup.
func (c *Coordinator) noteFormed() {
	defer close(c.formed.written)
	if c.formed.path == "" || c.formed.found {
		return
	}
	select {
	case <-c.formed.due:
	case <-c.ctx.Done():
		return
	}
	if err := durable.WriteFile(c.formed.path, []byte(formedText), 0o644); err != nil {
		c.log.Info("cannot leave a note beside the credentials; if all members lose their disks, coflow IDs will start from 1 again", "error", err)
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
