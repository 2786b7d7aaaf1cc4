package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// A Test is the part of testing.TB that this package uses, declared here so that the program need not link package testing.
type Test interface {
	Name() string
	Helper()
	Context() context.Context
	Cleanup(func())
	Failed() bool
	Logf(format string, args ...any)
	Error(args ...any)
	Fatal(args ...any)
}

const (
	// logsEnv may name the directory in which the logs of failed tests are kept, in place of the one for temporary files.
	logsEnv = "SHUFFLEFAIR_TEST_LOGS"
	// binaryEnv names the program under test. Set it to test one that has been built already.
	binaryEnv = "SHUFFLEFAIR_BINARY"
)

// ForTest starts a cluster that ends with the test, which fails if any of its processes crashed or saw a data race.
// If the test fails, every node's log is kept.
func ForTest(t Test, o Options) *Cluster {
	t.Helper()
	c, err := prepare(o)
	check(t, err)
	t.Cleanup(func() {
		if err := c.stop(); err != nil {
			t.Error(err)
		}
		logs := map[string]string{}
		for _, p := range c.processes() {
			logs[p.Name] = p.LogFile
		}
		KeepLogs(t, logs)
		if err := c.release(); err != nil {
			t.Error(err)
		}
	})
	check(t, c.launch(t.Context()))
	return c
}

// StartForTest runs a daemon that no Cluster or Site has started, such as the agent of a host that has joined. It is
// killed when the test ends, and its log is kept if the test has failed.
func (d *Daemon) StartForTest(t Test, cmd *exec.Cmd) {
	t.Helper()
	check(t, d.Start(cmd))
	t.Cleanup(func() {
		d.Kill()
		KeepLogs(t, map[string]string{d.Name: d.LogFile})
	})
}

var awkwardInAPath = regexp.MustCompile(`[^\w-]+`)

// KeepLogs does nothing unless the test has failed. Then it shows the end of each log, and copies all of them to a directory
// that outlasts the test. It takes the files by their nodes' names.
func KeepLogs(t Test, files map[string]string) {
	if !t.Failed() || len(files) == 0 {
		return
	}
	dir, err := os.MkdirTemp(os.Getenv(logsEnv), fmt.Sprintf("shufflefair-%.100s-", awkwardInAPath.ReplaceAllString(t.Name(), "_")))
	if err != nil {
		t.Error(err)
		return
	}
	for _, node := range slices.Sorted(maps.Keys(files)) {
		log, err := os.ReadFile(files[node])
		if errors.Is(err, fs.ErrNotExist) { // The node never started.
			continue
		}
		t.Logf("the end of the log of %s:\n%s", node, logTail(files[node]))
		if err := errors.Join(err, os.WriteFile(filepath.Join(dir, node+".log"), log, 0o644)); err != nil {
			t.Error(err)
		}
	}
	t.Logf("the whole logs are kept in %s", dir)
}

// WithBinary builds shufflefair as users do, runs a package's tests, and returns their exit code. It builds before any test
// starts, so that the linker takes no processor time from one. The test's own program would not do for the nodes if it held
// the race detector, whose time and memory would count as theirs.
func WithBinary(tests func() int) int {
	if Binary() != "" {
		return tests()
	}
	dir, err := os.MkdirTemp("", "shufflefair-binary-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	os.Setenv(binaryEnv, filepath.Join(dir, "shufflefair")) // A test that runs in a process of its own inherits it.
	build := exec.Command("go", "build", "-buildvcs=false", "-o", Binary(), "github.com/shufflefair/shufflefair/cmd/shufflefair")
	if out, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building shufflefair: %v\n%s", err, out))
	}
	return tests()
}

// Binary is the path of the program that WithBinary has built.
func Binary() string { return os.Getenv(binaryEnv) }

func check(t Test, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
