// Package testenv decides which tests run where. Only tests import it.
//
// `make test` passes -short, which leaves out the tests that call Long. `make test-all` runs those too. A test that
// needs more than Go is skipped with a message on a machine that lacks it, but fails in CI, where a skip would go unseen.
package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// Long leaves a test to `make test-all`. It is for tests that take over about 3 s of processor time, or that wait for
// over about 10 s.
func Long(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("this test is long: `make test-all` runs it")
	}
}

// HangsAfter adjusts the time after which a test is taken to hang. An emulator is ten to thirty times slower than its machine.
// It is not for a limit that the product promises.
func HangsAfter(usual time.Duration) time.Duration {
	if os.Getenv("SHUFFLEFAIR_TEST_EMULATED") != "" {
		return 4 * usual
	}
	return usual
}

// Need calls Missing unless every tool is on the PATH.
func Need(t testing.TB, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			Missing(t, fmt.Sprintf("this test needs %s: .ci/run names the Debian package", tool))
		}
	}
}

// Missing ends a test that this machine or this user cannot run. The test is skipped, or fails if CI is set.
func Missing(t testing.TB, reason any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("CI must not skip this test: %v", reason)
	}
	t.Skip(reason)
}
