//go:build linux

package disks

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// isolated is set in the environment of the processes that have mounts and a network of their own.
const isolated = "SHUFFLEFAIR_TEST_DISKS_ISOLATED"

func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() || os.Getenv(isolated) != "" {
		os.Exit(m.Run())
	}
	os.Exit(cluster.WithBinary(func() int { return runIsolated(m) }))
}

// runIsolated runs the tests. For root, it starts them again in new namespaces. However they end, the kernel then frees
// their mounts, and with those the loop devices.
func runIsolated(m *testing.M) int {
	if os.Geteuid() != 0 || exec.Command("unshare", "--mount", "--net", "ip", "link", "set", "lo", "up").Run() != nil {
		return m.Run()
	}
	runtime.LockOSThread() // Pdeathsig follows the thread.
	cmd := exec.Command("sh", append([]string{"-c", `ip link set lo up && exec "$@"`, "sh"}, os.Args...)...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Run(); err != nil {
		log.Print(err)
		return 1
	}
	return 0
}

func needIsolation(t testing.TB) {
	t.Helper()
	if os.Getenv(isolated) == "" {
		testenv.Missing(t, "this test needs root, unshare and ip, for mounts and a network of its own")
	}
}
