package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// OC3
func TestAnUnusableFileLeavesTheLastCoordinatorsInForce(t *testing.T) {
	first, later := Default("prod"), Default("prod")
	first.Coordinators = []Coordinator{{Name: "c0", API: "c0:1", Raft: "c0:2", Agents: "c0:3"}}
	later.Coordinators = []Coordinator{{Name: "c1", API: "c1:1", Raft: "c1:2", Agents: "c1:3"}}
	n := &Node[Host]{Cluster: first, File: filepath.Join(t.TempDir(), FileName)}
	var log strings.Builder
	watch := n.WatchCoordinators(slog.New(slog.NewTextHandler(&log, nil)))
	if err := later.Write(n.File); err != nil {
		t.Fatal(err)
	}
	if _, changed := watch(); !changed {
		t.Fatal("the new coordinators went unnoticed")
	}
	if err := os.WriteFile(n.File, []byte("encrypt_paylod = true"), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if c, changed := watch(); changed || !slices.Equal(n.Current().Coordinators, later.Coordinators) {
			t.Errorf("after a typo, the coordinators are %v", c.Coordinators)
		}
	}
	if strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "encrypt_paylod") {
		t.Errorf("want one warning that names the key, got %q", log.String())
	}
}
