package agent

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// loseDisk empties the data directory, and leaves it there. A testbed's files in memory belong to that directory, and without it
// the first agent of any other process would tidy them away.
func loseDisk(a *Agent) error {
	entries, err := os.ReadDir(a.node.Paths.Data)
	for _, e := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(a.node.Paths.Data, e.Name())))
	}
	return err
}

func TestOnlyAPrivateDirectoryHoldsAnAgentsMemory(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(dir string) error
		taken   bool
	}{
		"none yet":       {func(string) error { return nil }, true},
		"its own":        {makePrivate, true},
		"open to others": {func(dir string) error { return errors.Join(os.Mkdir(dir, 0o700), os.Chmod(dir, 0o777)) }, false},
		"a link":         {func(dir string) error { return errors.Join(makePrivate(dir+"2"), os.Symlink(dir+"2", dir)) }, false},
		"a file":         {func(dir string) error { return os.WriteFile(dir, nil, 0o700) }, false},
	} {
		dir := filepath.Join(t.TempDir(), "memory")
		if err := c.prepare(dir); err != nil {
			t.Fatal(err)
		}
		if err := makePrivate(dir); (err == nil) != c.taken {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// X74
func TestAnAgentsMemoryGoesWhereTenantsCannotWrite(t *testing.T) {
	own := t.TempDir()
	for runtime, want := range map[string]string{own: own, own + "/none": sharedMemory} {
		if got := choosePlace(runtime); got != want {
			t.Errorf("with the runtime directory %s, the memory is in %s", runtime, got)
		}
	}
	unit := string(must(os.ReadFile("../../deploy/systemd/shufflefair-agent.service")))
	if !strings.Contains(unit, "\nRuntimeDirectory="+filepath.Base(runtimeDir)+"\nRuntimeDirectoryPreserve=yes\n") {
		t.Errorf("the systemd unit does not keep %s", runtimeDir)
	}
}
