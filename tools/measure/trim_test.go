package main

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/ops/cli"
)

// The paths in trim.go are strings, so only a real report shows that they still lead to figures.
func TestTrimFindsTheFiguresOfASimulation(t *testing.T) {
	workload := `{"hosts": 2, "link_mbps": 25000, "tenants": {"t": 1}}
{"id": "c", "tenant": "t", "class": "lone", "at_ms": 100, "flows": [{"src": 0, "dst": 1, "bytes": 10000000}]}`
	file := filepath.Join(t.TempDir(), "w.jsonl")
	if err := os.WriteFile(file, []byte(workload), 0o644); err != nil {
		t.Fatal(err)
	}
	var stdout, stderr bytes.Buffer
	if code := cli.Run(t.Context(), []string{"sim", file, "--json"}, nil, &stdout, &stderr); code != 0 {
		t.Fatalf("sim exited with %d: %s", code, &stderr)
	}
	run, err := trim(stdout.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"cct_ms", "delivered", "lone.mean", "lone.p99", "makespan_ms", "slowdown", "small_p50", "small_p99", "stall_ms", "unfinished"}
	if got := slices.Sorted(maps.Keys(run.Figures)); !slices.Equal(got, want) || run.Figures["cct_ms"] < 3.2 || run.Kind != "simulated" {
		t.Errorf("got %+v, want the figures %v", run, want)
	}
}

func TestTrimKeepsABrokenPromise(t *testing.T) {
	run, err := trim([]byte(`{"sizes": {"all": {}}, "promises": {"progress": {"held": false}, "floor": {"held": true, "void": true}}}`))
	if err != nil || !slices.Equal(run.Broken, []string{"progress"}) || !slices.Equal(run.Void, []string{"floor"}) {
		t.Errorf("got %+v, %v", run, err)
	}
}
