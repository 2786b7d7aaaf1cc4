package main

import (
	"regexp"
	"strings"
	"testing"
)

var all = regexp.MustCompile("")

// play runs plans on one core, in an empty directory.
func play(t *testing.T, plans ...string) (string, error) {
	t.Chdir(t.TempDir())
	phases, err := parsePlans(all, plans...)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	r := runner{cores: allowedCores()[:1], logs: ".", out: &out}
	err = r.run(phases)
	return out.String(), err
}

func TestAFailureStopsNothingAndIsListedLast(t *testing.T) {
	out, err := play(t, "a 1 echo '--- FAIL: TestOne (0s)'; false | true\nwait\nb 1 echo $((6*7))th")
	if err == nil || !strings.Contains(out, "42th") || !strings.HasSuffix(out, "a failed:\n  | --- FAIL: TestOne (0s)\n") {
		t.Errorf("the run ended with %v:\n%s", err, out)
	}
}

func TestStagesShareNoCore(t *testing.T) {
	const alone = " 4 mkdir taken && test $(nproc) = 1 && sleep 0.05 && rmdir taken\n"
	if out, err := play(t, "a"+alone+"b"+alone+"c"+alone); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestWaitLetsEveryPlansEarlierStagesEnd(t *testing.T) {
	if out, err := play(t, "wait\nb 0 test -e built", "a 0 sleep 0.05; touch built\nwait\nc 0 test -e built"); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

func TestAMistakenPlanRunsNothing(t *testing.T) {
	for _, plan := range []string{"# nothing", "a many true", "a 1", "a 1 true\na 1 true"} {
		if _, err := parsePlans(all, plan); err == nil {
			t.Errorf("%q passed for a plan", plan)
		}
	}
}
