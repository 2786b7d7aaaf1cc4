package fault

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// load keeps hosts 5 and 6 busy for a minute.
var load = &workload.Workload{Hosts: 100, Link: 1, Scale: 1, Coflows: []workload.Coflow{
	{Flows: []workload.Flow{{Src: 5, Dst: 6, Bytes: 60}}},
	{At: 2 * time.Minute, Flows: []workload.Flow{{Src: 1, Dst: 2}}},
}}

func TestParse(t *testing.T) {
	faults, err := Parse("pause-agent:7@20s+3s, kill-leader@13s+2s,break-links@1.5s,kill-agent@30s", 1, 3, load)
	got := fmt.Sprint(faults)
	const want = "[break-links@1.5s kill-leader@13s+2s pause-agent:7@20s+3s kill-agent:%d@30s]"
	if err != nil || got != fmt.Sprintf(want, 5) && got != fmt.Sprintf(want, 6) {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestParseErrors(t *testing.T) {
	for list, want := range map[string]string{
		"explode@1s": "unknown kind", "kill-leader": "bad time", "kill-leader@1s+": "bad time", "kill-leader@-1s": "bad time",
		"kill-leader:1@1s": "no target", "wipe-member:3@1s": "0 to 2", "kill-agent:100@1s": "0 to 99", "random,": "unknown kind",
	} {
		if _, err := Parse(list, 1, 3, load); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", list, err, want)
		}
	}
}

func TestRandomIsRepeatableVariedAndSparesTheMajority(t *testing.T) {
	for seed := range uint64(50) {
		faults, _ := Parse("brief", seed, 3, load)
		if again, _ := Parse("brief", seed, 3, load); !reflect.DeepEqual(faults, again) {
			t.Fatalf("seed %d drew two different lists", seed)
		}
		seen := map[Kind]bool{}
		var forgetfulUntil time.Duration
		for _, f := range faults {
			seen[f.Kind] = true
			if f.End() > load.Span() || !f.Kind.OnAgent() && f.Kind != BreakLinks && f.Start < forgetfulUntil {
				t.Fatalf("seed %d: %v in %v", seed, f, faults)
			}
			if f.Kind == WipeMember || f.Kind == RewindMember {
				forgetfulUntil = f.End() + catchUp
			}
		}
		if len(seen) != len(briefKinds) {
			t.Errorf("seed %d drew only %v", seed, seen)
		}
	}
}
