package streams_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Other tests divide all rates and sizes. This one has ports of 25 Gbps, with their windows, shared memory and records, and a flow
// beyond 4 GiB. It goes as fast as the machine can, and demands no speed. It runs alone, since it takes every core.
func TestAnAuditedRunOnPortsOf25Gbps(t *testing.T) {
	testenv.Long(t)
	const crowd, each, large = 16, 500_000_000, 4_400_000_000
	flows := strings.Repeat(fmt.Sprintf(`{"src":0,"dst":1,"bytes":%d},`, each), crowd) + fmt.Sprintf(`{"src":0,"dst":1,"bytes":%d}`, int64(large))
	path := filepath.Join(t.TempDir(), "workload.jsonl")
	text := `{"hosts":2,"link_mbps":25000,"tenants":{"t":1}}` + "\n" + `{"id":"c","tenant":"t","at_ms":1,"flows":[` + flows + "]}\n"
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	run := exec.CommandContext(t.Context(), cluster.Binary(), "bench", "run", path, "--scale", "1", "--priority=false", "--json")
	var log strings.Builder
	run.Stderr = &log
	out, err := run.Output()
	const void = 3 // A busy machine's stalls may leave the rates undecided.
	if exit, is := errors.AsType[*exec.ExitError](err); err != nil && !(is && exit.ExitCode() == void) {
		t.Fatalf("%v\n%s\n%s", err, log.String(), out)
	}
	var result struct {
		Verified int64 `json:"verified_bytes"`
		Promises map[string]report.Verdict
	}
	if err := json.Unmarshal(out, &result); err != nil || result.Verified != crowd*each+large {
		t.Errorf("%d of %d bytes were verified (%v)", result.Verified, int64(crowd*each+large), err)
	}
	for _, promise := range []string{report.ExactlyOnce, report.CompleteAfterAck} {
		if v := result.Promises[promise]; !v.Held || v.Void || v.Checked == 0 {
			t.Errorf("%s: %+v", promise, v)
		}
	}
}
