package directory

// An agent saves the directory after each change, and a large cluster's list of hosts takes megabytes. So that list has a file of
// its own, the base, and the agent's state has only the differences from it. When those have grown, a new base is written.
//
// The invariant: a base is named after its contents, and is on the disk before any state names it. It goes only once a state is
// on the disk that does not. So a crash at any moment leaves a whole directory.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const (
	// maxDifferences is about where, at 20,000 hosts, writing them all with each change costs as much as the bases do.
	maxDifferences = 128
	basePrefix     = "hosts-"
)

// Differences make a list of hosts from a base. The zero value has no base, and stands for a list that is saved whole.
type Differences struct {
	Base    string           `json:",omitempty"` // the name of its file
	Changed []wire.HostEntry `json:",omitempty"`
	Removed []coflow.Host    `json:",omitempty"`
}

// A Store keeps the bases in one agent's data directory. It is not safe for concurrent use.
type Store struct {
	Dir  string
	name string // of the base that it has last read or written
	base []wire.HostEntry
}

func nameOf(text []byte) string {
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%s%x", basePrefix, sum[:8])
}

// Split takes a list that is sorted by number. It returns what the state must have in its place: the list itself if that is short,
// or else differences.
func (s *Store) Split(hosts []wire.HostEntry) (whole []wire.HostEntry, _ Differences, _ error) {
	if len(hosts) <= maxDifferences {
		s.name, s.base = "", nil
		return hosts, Differences{}, nil
	}
	_, gone := os.Stat(filepath.Join(s.Dir, s.name))
	if d := s.differences(hosts); len(d.Changed)+len(d.Removed) <= maxDifferences && gone == nil {
		return nil, d, nil
	}
	text := (&wire.Directory{Hosts: hosts}).Append(nil)
	name := nameOf(text)
	if err := durable.WriteFile(filepath.Join(s.Dir, name), text, 0o600); err != nil {
		return nil, Differences{}, err
	}
	s.name, s.base = name, hosts
	return nil, Differences{Base: name}, nil
}

func (s *Store) differences(hosts []wire.HostEntry) Differences {
	d, base := Differences{Base: s.name}, s.base
	for i := range hosts {
		for ; len(base) > 0 && base[0].Host < hosts[i].Host; base = base[1:] {
			d.Removed = append(d.Removed, base[0].Host)
		}
		if len(base) == 0 || base[0] != hosts[i] {
			d.Changed = append(d.Changed, hosts[i])
		}
		if len(base) > 0 && base[0].Host == hosts[i].Host {
			base = base[1:]
		}
	}
	for i := range base {
		d.Removed = append(d.Removed, base[i].Host)
	}
	return d
}

// Join is the reverse of Split.
func (s *Store) Join(whole []wire.HostEntry, d Differences) ([]wire.HostEntry, error) {
	if d.Base == "" {
		return whole, nil
	}
	text, err := os.ReadFile(filepath.Join(s.Dir, filepath.Base(d.Base)))
	var base wire.Directory
	if err == nil && (nameOf(text) != d.Base || base.Decode(text) != nil) {
		err = fmt.Errorf("%s is damaged", d.Base)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the list of hosts: %w", err)
	}
	s.name, s.base = d.Base, base.Hosts
	hosts := slices.Concat(d.Changed, base.Hosts)
	slices.SortStableFunc(hosts, byNumber)
	hosts = slices.CompactFunc(hosts, func(a, b wire.HostEntry) bool { return a.Host == b.Host })
	return slices.DeleteFunc(hosts, func(e wire.HostEntry) bool { return slices.Contains(d.Removed, e.Host) }), nil
}

// Tidy removes every base but the last Split's, once the state with that is on the disk.
func (s *Store) Tidy() error {
	files, err := os.ReadDir(s.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, f := range files {
		if strings.HasPrefix(f.Name(), basePrefix) && f.Name() != s.name {
			err = errors.Join(err, os.Remove(filepath.Join(s.Dir, f.Name())))
		}
	}
	return err
}
