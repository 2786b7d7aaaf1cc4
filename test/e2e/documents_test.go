package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/loopback"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const root = "../.."

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return string(text)
}

var shellBlock = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")

// install puts a shufflefair command in dir/bin, and returns an environment that finds it.
func install(t *testing.T, dir string) []string {
	self, err := os.Executable()
	check(t, err)
	bin := filepath.Join(dir, "bin")
	check(t, os.Mkdir(bin, 0o755))
	syscall.ForkLock.RLock() // Another test's child would inherit the open file, which could not be executed meanwhile.
	defer syscall.ForkLock.RUnlock()
	check(t, os.WriteFile(filepath.Join(bin, "shufflefair"), fmt.Appendf(nil, "#!/bin/sh\n%s=1 exec %q \"$@\"\n", asBinary, self), 0o755))
	return []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0"}
}

func TestAPIGuide(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "bash", "curl", "jq")
	s := newSite(t)
	script := "set -euo pipefail\n"
	for _, block := range shellBlock.FindAllStringSubmatch(read(t, root, "docs", "api.md"), -1) {
		script += block[1]
	}
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	shell.Env = append(install(t, t.TempDir()), "API="+s.Config.Coordinators[0].API, "CA="+s.Layout.CA(),
		"SHUFFLEFAIR_CONFIG="+s.Layout.File(), "SHUFFLEFAIR_TOKEN_FILE="+s.Layout.TenantToken("ann"))
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	if err != nil || !strings.HasSuffix(string(output), "true\n") {
		t.Errorf("the guide ended with %v", err)
	}
}

// TestOperationsGuide follows docs/operations.md to the letter, on machines that testdata/machines.sh imitates.
func TestOperationsGuide(t *testing.T) {
	t.Parallel()
	testenv.Need(t, "bash", "curl", "awk", "timeout")
	world, err := os.MkdirTemp("", "guide") // short, for the sockets' sake
	check(t, err)
	defer os.RemoveAll(world)
	workstation := filepath.Join(world, "workstation")
	check(t, os.CopyFS(filepath.Join(workstation, "deploy"), os.DirFS(filepath.Join(root, "deploy"))))

	script := read(t, "testdata", "machines.sh")
	for _, block := range shellBlock.FindAllStringSubmatch(read(t, root, "docs", "operations.md"), -1) {
		script += block[1]
	}
	addresses, err := loopback.Reserve()
	check(t, err)
	defer addresses.Close()
	subnet := func(n int) string { return strings.TrimSuffix(addresses.Addr(n*loopback.PerSubnet).String(), "1") }
	script = strings.NewReplacer(
		"10.0.0.", subnet(0),
		"10.0.1.", subnet(1),
		"10.0.2.", subnet(2),
		"10Gbps", "20Mbps",
	).Replace(script)
	check(t, os.WriteFile(filepath.Join(world, "guide.sh"), []byte(script), 0o644))
	output, err := os.Create(filepath.Join(world, "output"))
	check(t, err)
	defer output.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", filepath.Join(world, "guide.sh"))
	shell.Dir = workstation
	shell.Stdout = output
	shell.Stderr = output
	shell.Env = append(install(t, workstation), "WORLD="+world)
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	check(t, shell.Start())
	defer syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
	err = shell.Wait()
	t.Log(read(t, output.Name()))

	logs, _ := filepath.Glob(filepath.Join(world, "*", "log"))
	running := 0
	for _, log := range logs {
		text := read(t, log)
		if err != nil || secret.MatchString(text) || strings.Contains(text, "DATA RACE") {
			t.Errorf("%s:\n%s", log, text)
		}
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]s/task/%[1]s/children", strings.TrimSpace(read(t, filepath.Dir(log), "pid"))))
		for pid := range strings.FieldsSeq(string(children)) {
			running++
			if secret.MatchString(read(t, "/proc", pid, "cmdline") + read(t, "/proc", pid, "environ")) {
				t.Errorf("the process list shows a secret of the daemon that writes %s", log)
			}
		}
	}
	check(t, err)
	if len(logs) != 6 || running != 5 || secret.MatchString(read(t, output.Name())) {
		t.Errorf("%d machines ran a daemon and %d still do, want 6 and 5; and no command may print a secret unasked", len(logs), running)
	}
}

func TestTheReferenceNamesEveryKey(t *testing.T) {
	guide := read(t, root, "docs", "reference", "configuration.md")
	var walk func(reflect.Type)
	walk = func(kind reflect.Type) {
		if kind.Kind() == reflect.Slice {
			kind = kind.Elem()
		}
		if kind.Kind() != reflect.Struct {
			return
		}
		for field := range kind.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if key != "" && !regexp.MustCompile("`\\[*"+key+"\\]*`").MatchString(guide) {
				t.Errorf("the reference does not explain %s", key)
			}
			walk(field.Type)
		}
	}
	walk(reflect.TypeFor[config.Cluster]())
}
