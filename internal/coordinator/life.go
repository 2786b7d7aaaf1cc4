package coordinator

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A life of the cluster lasts from the moment that its members form it until they all lose their disks. A restore goes
// on with the backup's life. Agents and jobs may outlast a life, so two things keep what they remember from doing harm:
//
//   - Each life has a name, coflow.Life, which tickets, the directory and the leader's claim carry. Agents refuse what
//     belongs to another life, and forget all coflows when the life changes.
//   - Jobs hold bare IDs, which are short only because a first life counts them from 1. So each member leaves a note beside
//     its credentials, and one that finds it while forming a cluster takes IDs and numbers from the clock, as a restore does.

const (
	formedName = "formed"
	formedText = "This coordinator has been part of a cluster. If it forms another, that one will repeat none of its coflow IDs.\n"
)

// newEpoch returns an epoch above any that an earlier life or restore has used, unless the clock has been set back.
func newEpoch() uint64 { return uint64(time.Now().UnixMilli()) }

// firstCommand begins a life.
func (c *Coordinator) firstCommand(ctx context.Context) registry.Configure {
	first := seed(c.node.Cluster, c.foundingProtocol(ctx))
	first.Epoch = newEpoch()
	first.Life = coflow.Life(first.Epoch)
	if c.formedBefore() {
		c.log.Warn("forming the cluster anew from its configuration, as no member has any data; to get the old one back, restore a backup")
		first.Era = replica.Era()
	}
	return first
}

func (c *Coordinator) formedPath() string { return filepath.Join(c.node.Paths.Credentials, formedName) }

// formedBefore reports whether this member has been part of a cluster, as far as it can tell without its data directory.
func (c *Coordinator) formedBefore() bool {
	_, err := os.Stat(c.formedPath())
	return err == nil && c.node.Paths.Credentials != ""
}

// noteFormed leaves the note for formedBefore, once the member has a setup.
func (c *Coordinator) noteFormed() {
	if c.node.Paths.Credentials == "" || c.formedBefore() {
		return
	}
	for c.Setup().Revision == 0 {
		if !clock.Pause(c.ctx, retryPause) {
			return
		}
	}
	if err := durable.WriteFile(c.formedPath(), []byte(formedText), 0o644); err != nil {
		c.log.Info("cannot leave a note beside the credentials; if all members lose their disks, coflow IDs will start from 1 again", "error", err)
	}
}
