package testenv

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// behaviour tells TestWithAKnownBug what to do.
const behaviour = "SHUFFLEFAIR_TEST_BEHAVIOUR"

func TestWithAKnownBug(t *testing.T) {
	does := os.Getenv(behaviour)
	if does == "" {
		return
	}
	t.Run("a case (with signs)", func(t *testing.T) {
		if ExpectedToFail(t, Bug{ID: "Z1", Symptom: "lost [0-9]+ bytes"}) {
			return
		}
		switch does {
		case "shows the bug":
			t.Error("lost 5 bytes")
		case "fails otherwise":
			t.Error("the cluster did not start")
		case "skips":
			t.Skip("it needs root")
		}
	})
}

func TestOnlyTheKnownSymptomIsExpected(t *testing.T) {
	for _, c := range []struct {
		does, says string
		passes     bool
	}{
		{"shows the bug", "expected to fail: TestWithAKnownBug", true},
		{"fails otherwise", "the cluster did not start", false},
		{"passes", "remove its mark", false},
		{"skips", "it needs root", true},
	} {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=TestWithAKnownBug")
		cmd.Env = append(os.Environ(), behaviour+"="+c.does, bugReport+"=")
		output, err := cmd.CombinedOutput()
		if (err == nil) != c.passes || !strings.Contains(string(output), c.says) {
			t.Errorf("a test that %s ended with %v:\n%s", c.does, err, output)
		}
	}
}
