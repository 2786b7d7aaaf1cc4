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
	want := []string{"cct_ms", "delivered", "lone.mean", "lone.p99", "makespan_ms", "slowdown", "small_p50", "small_p99", "smalls", "stall_ms", "unfinished"}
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

func TestTheTailsStepsAddUpToItsMeanSlowdown(t *testing.T) {
	figures := map[string]float64{}
	pickTail([]map[string]any{
		{"slowdown": 10.0, "admitted": 1.0, "opened": 5.0, "last_byte": 4.0, "complete": 10.0}, // The driver heard late of the opening.
		{"slowdown": 4.0, "admitted": 100.0, "opened": 100.0, "last_byte": 300.0, "word": 400.0, "complete": 400.0},
	}, figures)
	want := map[string]float64{"tail.admitted": 1, "tail.opened": 2, "tail.last_byte": 1, "tail.word": 0.5, "tail.complete": 2.5}
	if !maps.Equal(figures, want) {
		t.Errorf("got %v, want %v", figures, want)
	}
}
