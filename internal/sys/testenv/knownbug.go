package testenv

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// reproducing is set in the environment of a process that runs a known bug's test in earnest.
	reproducing = "SHUFFLEFAIR_TEST_REPRODUCING"
	// bugReport may name a file, which gets a line for each known bug's test. Go shows no log of a test that passes.
	bugReport = "SHUFFLEFAIR_TEST_KNOWN_BUGS"
)

// A Bug is one of those in the README.
type Bug struct {
	ID string
	// Symptom is a regular expression for the test's complaint. A test that fails in another way has failed.
	Symptom string
	// Parallel says that the test's set-up calls t.Parallel, so that it need not hold up the others.
	Parallel bool
}

// ExpectedToFail marks a test, or a subtest, that shows a bug which is still open. The test begins with:
//
//	if testenv.ExpectedToFail(t, testenv.Bug{ID: "X1", Symptom: "what the test then says"}) {
//		return
//	}
//
// Go cannot take back a failure, so the test runs again in a process of its own, where ExpectedToFail returns false.
// The test here passes if that one shows the symptom. It fails if that one passes: the bug is then mended, and the mark
// must go. Like a Long test, it is left to `make test-all`.
func ExpectedToFail(t *testing.T, bug Bug) bool {
	t.Helper()
	if os.Getenv(reproducing) != "" {
		return false
	}
	Long(t)
	if bug.Parallel {
		t.Parallel()
	}
	output, err := runAlone(t)
	var exit *exec.ExitError
	switch {
	case err != nil && !errors.As(err, &exit):
		t.Fatal(err)
	case err != nil && regexp.MustCompile(bug.Symptom).MatchString(output):
		report(t, fmt.Sprintf("expected to fail: %s (%s)", t.Name(), bug.ID))
		t.Log(output)
	case err != nil:
		t.Errorf("the test failed, but not with %q, which is the symptom of %s:\n%s", bug.Symptom, bug.ID, output)
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skip(output)
	case !strings.Contains(output, "--- PASS: "+t.Name()+" "):
		t.Errorf("the test of %s did not run:\n%s", bug.ID, output)
	default:
		t.Errorf("the test passes: if %s is mended, remove its mark here and its row in the README", bug.ID)
	}
	return true
}

// runAlone runs the test in a new process, with this one's flags and deadline.
func runAlone(t *testing.T) (output string, err error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	args := []string{"-test.v", "-test.run=" + pattern}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, "-test.timeout="+time.Until(deadline).String())
	}
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "test.parallel" || !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})
	// A pipe would keep us waiting for any daemon that a crashed test has left behind.
	log, err := os.CreateTemp(t.TempDir(), "output")
	if err != nil {
		return "", err
	}
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), self, args...)
	cmd.Env = append(os.Environ(), reproducing+"=1")
	cmd.Stdout, cmd.Stderr = log, log
	ended := cmd.Run()
	written, err := os.ReadFile(log.Name())
	if err != nil {
		return "", err
	}
	return string(written), ended
}

func report(t *testing.T, line string) {
	t.Helper()
	t.Log(line)
	name := os.Getenv(bugReport)
	if name == "" {
		return
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	_, err = fmt.Fprintln(file, line)
	if err := errors.Join(err, file.Close()); err != nil {
		t.Fatal(err)
	}
}
