package fault

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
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

// Regression tests elsewhere name their faults by seed.
func TestBriefDrawsNeverChange(t *testing.T) {
	faults, _ := Parse("brief@0s+6s", 7, 3, load)
	const want = "[cut-agent:5@312ms+950ms kill-leader@1.202s+549ms pause-agent:6@2.26s+1.802s rewind-member:1@2.738s+2.663s]"
	if got := fmt.Sprint(faults); got != want {
		t.Errorf("got %s", got)
	}
}

func TestRandomHasEveryKindAndOutlastsEveryTimeOut(t *testing.T) {
	seen := map[Kind]bool{}
	var longest time.Duration
	var staysDead bool
	load := new(*load)
	load.Racks = workload.Racks{Hosts: 10, Uplink: 1}
	for seed := range uint64(200) {
		faults := Random(seed, 3, load)
		for _, f := range faults {
			seen[f.Kind] = true
			longest = max(longest, f.Length)
			staysDead = staysDead || f.Kind == KillHost && f.End() == coflow.Never
			forgetful := func(other Fault) bool {
				return (other.Kind == WipeMember || other.Kind == RewindMember) && other.Start < f.End() && other.End() > f.Start
			}
			if f.Length > time.Minute && (f.Kind.OnLeader() || f.Kind == KillCoordinators) && slices.ContainsFunc(faults, forgetful) {
				t.Errorf("seed %d: a member loses its disk during %v", seed, f)
			}
		}
		listed, _ := Parse("random", seed, 3, load)
		if i := slices.IndexFunc(listed, func(f Fault) bool { return f.Length > load.Span() }); i >= 0 {
			t.Errorf("seed %d: %v would make the run much longer", seed, listed[i])
		}
	}
	if len(seen) != len(Kinds) || longest <= slices.Max(timeOuts) || !staysDead {
		t.Errorf("drew %v, for at most %v, and a host that stays dead: %v", seen, longest, staysDead)
	}
}
