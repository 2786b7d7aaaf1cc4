package inplace

import (
	"cmp"
	"context"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/ended"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The kernel knows a socket's cgroup by a number, which is the inode of its directory. Each new cgroup has a higher one.
// So a number above all earlier ones has the listed cgroups searched again, and its connection goes by its user until then.
// A search also finds those that have lately been removed.

// restPerSearch keeps the searches to a small part of a core, however many cgroups a tenant makes.
const restPerSearch = 20

// cgroupRoots are where systems mount version 2 of the cgroup file system.
var cgroupRoots = []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}

type cgroupOwners struct {
	byNumber   map[uint64]owner
	highest    uint64 // of any connection so far
	searchedTo uint64 // Each listed cgroup up to this number is in byNumber.
	outdated   chan struct{}
	removed    atomic.Pointer[ended.Cgroups]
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
	removed := &s.owners.cgroups.removed
	defer func() { removed.Load().Close() }()
	for {
		var patterns map[string]string
		var found map[uint64]owner
		var searchedTo uint64
		s.agent.WithLock(func() { patterns, searchedTo = s.owners.rules.Cgroups, s.owners.cgroups.highest })
		var rest time.Duration
		if len(patterns) > 0 && i < 0 {
			s.log.Error("in_place.cgroups needs version 2 of the cgroup file system, so connections go by their users", "tried", cgroupRoots)
			s.agent.WithLock(func() { s.owners.cgroups.searchedTo = math.MaxUint64 })
			return
		} else if len(patterns) > 0 {
			began := time.Now()
			found = searchCgroups(cgroupRoots[i], patterns, func() map[uint64]string { return s.pathsOfRemovedCgroups(removed.Load()) })
			rest = restPerSearch * time.Since(began)
		}
		s.agent.WithLock(func() {
			if !maps.Equal(patterns, s.owners.rules.Cgroups) { // Another search is due.
				return
			}
			was := s.owners.cgroups.byNumber
			s.owners.cgroups.byNumber, s.owners.cgroups.searchedTo, s.floorCaps.lookAt = found, searchedTo, 0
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

// followRemovedCgroups must come before any connection goes by those rules, or its cgroup could go unseen. Its calls must not overlap.
func (s *Service) followRemovedCgroups(patterns map[string]string) {
	if removed := &s.owners.cgroups.removed; len(patterns) > 0 && removed.Load() == nil {
		table, err := ended.Follow(s.kernel.Lodging().Pins)
		if err != nil {
			s.log.Warn("cannot follow the removal of cgroups, so their last bytes may go by their users", "error", err)
		}
		removed.Store(table)
	}
}

// pathsOfRemovedCgroups returns those that it could read.
func (s *Service) pathsOfRemovedCgroups(table *ended.Cgroups) map[uint64]string {
	if table == nil {
		return nil
	}
	paths, err := table.Paths()
	if err != nil {
		s.log.Warn("cannot read which cgroups have been removed, so their last bytes may go by their users", "error", err)
	}
	return paths
}

// searchCgroups finds the cgroups that match a pattern, and those below them. The longest pattern wins.
func searchCgroups(root string, tenants map[string]string, pathsOfRemoved func() map[uint64]string) map[uint64]owner {
	found := map[uint64]owner{}
	byLength := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	patterns := slices.SortedFunc(maps.Keys(tenants), byLength)
	for _, pattern := range patterns {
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
	for number, removed := range pathsOfRemoved() { // This comes second, so that none slips between the two.
		for _, pattern := range patterns {
			if isAtOrBelow(removed, filepath.Join("/", pattern)) {
				found[number] = owner{Tenant: tenants[pattern], Application: pattern}
			}
		}
	}
	return found
}

func isAtOrBelow(cgroup, pattern string) bool {
	for ; ; cgroup = filepath.Dir(cgroup) {
		if matches, _ := filepath.Match(pattern, cgroup); matches || len(cgroup) <= 1 { // The configuration has checked the pattern.
			return matches
		}
	}
}
