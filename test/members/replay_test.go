//go:build linux

package members

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/consensus/wal"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// A backup is the state to which the release itself had brought its log. Members that upgrade at different points of a
// log would come to differ if this build made anything else of the same entries.
func TestAReleasesLogReplaysToTheStateOfItsBackup(t *testing.T) {
	t.Parallel()
	kinds := []string{"Cancel", "Checkpoint", "Configure", "Delegate", "End", "Expire", "PutJobs", "Redeem", "Register", "Reserve", "Seal"}
	for release, wanted := range map[string][]string{
		protocol12: slices.Concat(kinds, []string{"Fence", "Starts", "Use"}),
		protocol13: slices.Concat(kinds, []string{"Fence", "Starts", "Absent", "BatchedUse"}),
		protocol14: slices.Concat(kinds, []string{"BatchedUse", "SetUrgency"}),
		release040: slices.Concat(kinds, []string{"BatchedUse", "SetUrgency"}),
	} {
		t.Run(release, func(t *testing.T) {
			s := &site{T: t}
			backup, err := os.ReadFile(stored(release, "backup"))
			s.must(err)
			line, state, _ := bytes.Cut(backup, []byte("\n"))
			var header struct{ Last consensus.Position }
			s.must(json.Unmarshal(line, &header))
			then, err := registry.Restore(state)
			s.must(err)

			now, seen := s.replay(release, header.Last.Index)
			if !bytes.Equal(now.Snapshot().Encode(), then.Snapshot().Encode()) {
				t.Errorf("the log gives\n%q\nand the backup has\n%q", now.Snapshot().Encode(), then.Snapshot().Encode())
			}
			for _, kind := range wanted {
				if !seen["registry."+kind] {
					t.Errorf("the log has no %s, but only %v", kind, slices.Sorted(maps.Keys(seen)))
				}
			}
		})
	}
}

// replay returns the state of a release's disk at an index, and the types of the commands that have led to it.
func (s *site) replay(release string, upTo uint64) (_ *registry.Registry, seen map[string]bool) {
	dir := s.TempDir()
	s.must(exec.Command("tar", "-xzf", stored(release, "disks.tar.gz"), "--no-same-owner", "-C", dir).Run())
	log, disk, err := wal.Open(filepath.Join(dir, "coordinators", "c0", "data"), wal.Options{})
	s.must(err)
	defer log.Close()
	r, err := registry.Restore(disk.Snapshot.State)
	s.must(err)
	seen = map[string]bool{}
	for _, e := range disk.Entries {
		if e.Index <= upTo && e.Change == nil && len(e.Data) > 0 {
			at, command, err := registry.Decode(e.Data)
			s.must(err)
			seen[fmt.Sprintf("%T", command)] = true
			_, _ = r.Apply(at, command) // A command that was refused then must be refused now, which the state shows.
		}
	}
	return r, seen
}
