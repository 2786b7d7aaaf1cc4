package ended_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/ended"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func mountPins(t *testing.T) string {
	dir := t.TempDir()
	if err := syscall.Mount("bpf", dir, "bpf", 0, ""); err != nil {
		testenv.Missing(t, fmt.Sprint("this test needs root: ", err))
	}
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

func TestACgroupThatGoesBetweenTwoAgentsKeepsItsPath(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	pins, name := mountPins(t), fmt.Sprint("shufflefair-test-ended-", os.Getpid())
	first, err := ended.Follow(pins)
	check(err)
	first.Close()

	root := "/sys/fs/cgroup"
	if _, err := os.Stat(root + "/unified"); err == nil {
		root += "/unified"
	}
	cgroup := filepath.Join(root, name)
	if err := os.Mkdir(cgroup, 0o755); err != nil {
		testenv.Missing(t, err)
	}
	var status syscall.Stat_t
	check(syscall.Stat(cgroup, &status))
	check(os.Remove(cgroup))

	second, err := ended.Follow(pins)
	check(err)
	defer second.Close()
	paths, err := second.Paths()
	check(err)
	if filepath.Base(paths[status.Ino]) != name {
		t.Errorf("the path of %s is %q", name, paths[status.Ino])
	}
}
