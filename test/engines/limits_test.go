package engines

import (
	"os"
	"os/exec"
	"testing"
)

func TestDaskHoldsNothingThatItsOwnShufflesWaitFor(t *testing.T) {
	if !enabled {
		t.Skip("run 'make test-engines'")
	}
	t.Parallel()
	tests := exec.CommandContext(t.Context(), "python3", "-B", "../../python/tests/test_dask_limits.py")
	tests.Env = append(os.Environ(), "PYTHONPATH=../../python:"+daskHome)
	if out, err := tests.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
