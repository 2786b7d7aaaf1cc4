package clamp

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// refusalEnv has the words of the refusal that a child must meet.
const refusalEnv = "SHUFFLEFAIR_TEST_REFUSAL"

func TestARefusalNamesItsCause(t *testing.T) {
	if words := os.Getenv(refusalEnv); words != "" {
		if _, err := Open(t.TempDir(), nil, ""); err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want the words %q", err, words)
		}
		return
	}
	if !isPrivileged() {
		testenv.Missing(t, "making namespaces needs root")
	}
	testenv.Need(t, "unshare", "setpriv")
	for words, wrapper := range map[string][]string{
		"time namespace":                         {"unshare", "--time", "--fork", "--monotonic", "86400"},
		"user namespace":                         {"unshare", "--map-root-user"},
		"CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN": {"setpriv", "--bounding-set", "-all"},
		"BPF file system":                        {"env"},
	} {
		t.Run(words, func(t *testing.T) {
			child := exec.Command(wrapper[0], append(wrapper[1:], os.Args[0], "-test.run", "^TestARefusalNamesItsCause$")...)
			child.Env = append(os.Environ(), refusalEnv+"="+words)
			if said, err := child.CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, said)
			}
		})
	}
}

func TestLockdownIsToldFromABug(t *testing.T) {
	if !isPrivileged() {
		testenv.Missing(t, "without root, the same verdict means a lack of CAP_PERFMON")
	}
	for line, words := range map[string]string{
		"unknown func bpf_probe_read#4":                           "lockdown", // Linux 6.1
		"program of this type cannot use helper bpf_probe_read#4": "lockdown", // Linux 6.12
		"combined stack size of 4 calls is 528. Too large":        "a bug to report",
	} {
		if err := explain(&ebpf.VerifierError{Cause: unix.EINVAL, Log: []string{line}}); !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want the words %q", err, words)
		}
	}
}
