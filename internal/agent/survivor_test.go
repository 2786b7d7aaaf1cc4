package agent

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestWhatAStuckSurvivorWritesLateIsNeverRead(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "findings")
	stuck := survivor{tenants: map[coflow.Tenant]int{7: 1}}
	stuck.findings, _, _ = openFindings(path)
	defer stuck.findings.Close()
	if err := stuck.noteTenants(); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		file, hadPools, found := openFindings(path)
		file.Close()
		if !slices.Equal(hadPools, []coflow.Tenant{7}) || len(found.AllMovesOf) > 0 {
			t.Errorf("the tenants %v had pools, and those of %v were read", hadPools, found.AllMovesOf)
		}
		stuck.findings.WriteAt([]byte(`{"AllMovesOf": [7]}`), FindingsOffset)
	}
}
