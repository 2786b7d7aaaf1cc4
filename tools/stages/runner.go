package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

type runner struct {
	cores []int
	logs  string // a directory
	out   io.Writer

	began    time.Time
	outcomes []outcome
}

type outcome struct {
	name            string
	cores           []int
	from, wall, cpu time.Duration
	output          []byte
	err             error
}

func (o outcome) String() string {
	verdict := "passed"
	if o.err != nil {
		verdict = "FAILED: " + o.err.Error()
	}
	return fmt.Sprintf("%-16s from %4.0f s, for %4.0f s, %4.0f s of processor time, %d cores of its own: %s",
		o.name, o.from.Seconds(), o.wall.Seconds(), o.cpu.Seconds(), len(o.cores), verdict)
}

func (r *runner) run(phases [][]stage) error {
	r.began = time.Now()
	for _, stages := range phases {
		r.runSideBySide(stages)
	}
	return r.summarize()
}

// runSideBySide lets no stage overtake an earlier one, which would otherwise wait for its cores until the very end.
func (r *runner) runSideBySide(stages []stage) {
	free := slices.Clone(r.cores)
	ended := make(chan outcome)
	running := 0
	awaitOne := func() {
		o := <-ended
		running--
		free = append(free, o.cores...)
		r.outcomes = append(r.outcomes, o)
		fmt.Fprintf(r.out, "== %v\n%s", o, o.output)
	}
	for _, s := range stages {
		need := min(s.cores, len(r.cores))
		for len(free) < need {
			awaitOne()
		}
		own := slices.Clone(free[:need])
		free = free[need:]
		running++
		fmt.Fprintf(r.out, "== %-16s starts: %s\n", s.name, s.command)
		go func() { ended <- r.runStage(s, own) }()
	}
	for running > 0 {
		awaitOne()
	}
}

func (r *runner) runStage(s stage, cores []int) outcome {
	o := outcome{name: s.name, cores: cores, from: time.Since(r.began)}
	// A pipe would keep us waiting for any daemon that a crashed test has left behind.
	log, err := os.Create(filepath.Join(r.logs, s.name+".log"))
	if err != nil {
		o.err = err
		return o
	}
	defer log.Close()
	cmd := exec.Command("bash", "-o", "pipefail", "-c", s.command)
	cmd.Env = append(os.Environ(), "SHUFFLEFAIR_TEST_LOGS="+r.logs, "SHUFFLEFAIR_TEST_KNOWN_BUGS="+r.knownBugs())
	cmd.Stdout, cmd.Stderr = log, log
	o.err = runOn(cores, cmd)
	o.wall = time.Since(r.began) - o.from
	if cmd.ProcessState != nil {
		o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	o.output, _ = os.ReadFile(log.Name()) // The verdict does not depend on it.
	return o
}

// knownBugs is the file to which each test of a known bug adds a line.
func (r *runner) knownBugs() string { return filepath.Join(r.logs, "known-bugs.txt") }

// failure matches the lines in which go test names a test or a package that has failed, or a panic that ended one.
var failure = regexp.MustCompile(`(?m)^ *--- FAIL: .*|^FAIL\t.*|^panic: .*`)

func (r *runner) summarize() error {
	bugs, _ := os.ReadFile(r.knownBugs()) // There may be none.
	fmt.Fprintf(r.out, "\n%s\n", bugs)
	for _, o := range r.outcomes {
		fmt.Fprintln(r.out, o)
	}
	fmt.Fprintf(r.out, "%d stages took %.0f s on %d cores.\n", len(r.outcomes), time.Since(r.began).Seconds(), len(r.cores))
	failed := 0
	for _, o := range r.outcomes {
		if o.err != nil {
			failed++
			fmt.Fprintf(r.out, "\n%s failed:\n", o.name)
			for _, line := range failure.FindAll(o.output, -1) {
				fmt.Fprintf(r.out, "  | %s\n", line)
			}
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d failed: the logs are in %s", failed, r.logs)
	}
	return nil
}
