package inplace

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The kernel knows a socket's cgroup by a number, which is the inode of its directory. Each new cgroup has a higher one.
// So a number above all earlier ones has the listed cgroups searched again, and its connection goes by its user until then.

// restPerSearch keeps the searches to a small part of a core, however many cgroups a tenant makes.
const restPerSearch = 20

// cgroupRoots are where systems mount version 2 of the cgroup file system.
var cgroupRoots = []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}

type cgroupOwners struct {
	byNumber map[uint64]owner
	highest  uint64 // of any connection so far
	outdated chan struct{}
}

// of returns the zero owner for a cgroup that is not listed, or has not been found yet.
func (o *cgroupOwners) of(cgroup uint64) owner {
	if cgroup > o.highest {
		o.highest = cgroup
		clock.Wake(o.outdated)
	}
	return o.byNumber[cgroup]
}

func (s *Service) followCgroups(ctx context.Context) {
	i := slices.IndexFunc(cgroupRoots, func(root string) bool {
		_, err := os.Stat(filepath.Join(root, "cgroup.controllers"))
		return err == nil
	})
	for {
		var patterns map[string]string
		var found map[uint64]owner
		s.agent.WithLock(func() { patterns = s.owners.rules.Cgroups })
		began := time.Now()
		if i >= 0 {
			found = searchCgroups(cgroupRoots[i], patterns)
		} else if len(patterns) > 0 {
			s.log.Error("in_place.cgroups needs version 2 of the cgroup file system, so connections go by their users", "tried", cgroupRoots)
			return
		}
		rest := restPerSearch * time.Since(began)
		s.agent.WithLock(func() {
			was := s.owners.cgroups.byNumber
			s.owners.cgroups.byNumber = found
			if maps.Equal(was, found) {
				return
			}
			for _, c := range s.byNumber {
				if found[c.Cgroup()] != was[c.Cgroup()] {
					c.followTenant()
					c.update()
				}
			}
		})
		clock.Pause(ctx, rest)
		select {
		case <-s.owners.cgroups.outdated:
		case <-ctx.Done():
			return
		}
	}
}

// searchCgroups finds the cgroups that match a pattern, and those below them. The longest pattern wins.
func searchCgroups(root string, tenants map[string]string) map[uint64]owner {
	found := map[uint64]owner{}
	byLength := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	for _, pattern := range slices.SortedFunc(maps.Keys(tenants), byLength) {
		matches, _ := filepath.Glob(filepath.Join(root, pattern)) // The configuration has checked the pattern.
		for _, match := range matches {
			_ = filepath.WalkDir(match, func(_ string, entry fs.DirEntry, err error) error { // A cgroup may go at any time.
				if err != nil || !entry.IsDir() {
					return nil
				}
				if info, err := entry.Info(); err == nil {
					found[info.Sys().(*syscall.Stat_t).Ino] = owner{Tenant: tenants[pattern], Application: pattern}
				}
				return nil
			})
		}
	}
	return found
}
