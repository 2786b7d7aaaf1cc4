//go:build linux

package disks

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// isolated is set in the environment of the processes that have mounts and a network of their own.
const isolated = "SHUFFLEFAIR_TEST_DISKS_ISOLATED"

var binary = os.Getenv("SHUFFLEFAIR_BINARY")

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() || os.Getenv(isolated) != "" {
		os.Exit(m.Run())
	}
	code, err := buildAndRun(m)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(code)
}

// buildAndRun runs the tests. For root, it starts them again in new namespaces. However they end, the kernel then frees
// their mounts, and with those the loop devices.
func buildAndRun(m *testing.M) (code int, err error) {
	dir, err := os.MkdirTemp("", "disks")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	if binary == "" {
		binary = filepath.Join(dir, "shufflefair")
		if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/shufflefair").CombinedOutput(); err != nil {
			return 0, fmt.Errorf("building shufflefair: %v\n%s", err, out)
		}
		os.Setenv("SHUFFLEFAIR_BINARY", binary)
	}
	if os.Geteuid() != 0 || exec.Command("unshare", "--mount", "--net", "ip", "link", "set", "lo", "up").Run() != nil {
		return m.Run(), nil
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	cmd := exec.Command("sh", append([]string{"-c", `ip link set lo up && exec "$@"`, "sh"}, os.Args...)...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err = cmd.Run(); errors.As(err, new(*exec.ExitError)) {
		return 1, nil
	}
	return 0, err
}

func needIsolation(t testing.TB) {
	t.Helper()
	if os.Getenv(isolated) == "" {
		testenv.Missing(t, "this test needs root, unshare and ip, for mounts and a network of its own")
	}
}
