package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
)

// lab runs a command that must exit with code, and returns its standard output.
func lab(t *testing.T, code int, args ...string) []byte {
	t.Helper()
	var out, errs bytes.Buffer
	if got := cli.Run(t.Context(), args, nil, &out, &errs); got != code {
		t.Fatalf("%v exited %d, want %d:\n%s%s", args, got, code, &out, &errs)
	}
	return out.Bytes()
}

func TestAuditAndCompareRecordedRuns(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("w.jsonl", lab(t, 0, "workload", "mesh", "--hosts", "4", "--length", "2s"), 0o644); err != nil {
		t.Fatal(err)
	}
	simulated := lab(t, 0, "compare", "w.jsonl", "--policies", "default,ncdrf", "--record", "runs", "--html", "")
	ours := filepath.Join("runs", "default")
	if recorded := lab(t, 0, "compare", ours, filepath.Join("runs", "ncdrf"), "--svg", "chart.svg"); !bytes.Equal(recorded, simulated) {
		t.Errorf("from the records:\n%s\nfrom the workload:\n%s", recorded, simulated)
	}
	for _, name := range []string{"compare.html", "chart.svg"} {
		if text, err := os.ReadFile(name); !bytes.Contains(text, []byte("<svg")) {
			t.Errorf("%s has no chart: %v", name, err)
		}
	}

	var findings report.Findings
	if err := json.Unmarshal(lab(t, 0, "audit", ours, "--json"), &findings); err != nil || findings.Promises[report.Progress].Checked == 0 {
		t.Errorf("%+v, %v", findings, err)
	}
	var stalls record.History
	stalls.AddStall(record.Stall{Start: 0, End: 2e9})
	if err := stalls.Save(ours, "stalled"); err != nil {
		t.Fatal(err)
	}
	if told := string(lab(t, 3, "audit", ours)); !strings.Contains(told, "void") {
		t.Error(told)
	}
	saved, err := report.Load(ours)
	if err != nil {
		t.Fatal(err)
	}
	first := saved.Outcomes[0].Coflow
	var lie record.History
	lie.AddCall(record.Call{Op: record.Get, Start: 1e12, End: 1e12, Coflow: first, Result: record.Answered})
	if err := lie.Save(ours, "planted"); err != nil {
		t.Fatal(err)
	}
	if told := string(lab(t, 1, "audit", ours)); !strings.Contains(told, fmt.Sprintf("coflow %d was shown unknown after it had been complete", first)) {
		t.Error(told)
	}
	lab(t, 2, "audit", "runs")
	lab(t, 2, "compare", "w.jsonl", "--policies", "lifo")
}
