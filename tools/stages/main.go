// Stages runs the stages of a test suite side by side, each on cores of its own, so that one's load is not taken for
// another's stall:
//
//	go run ./tools/stages [-only REGEXP] PLAN...
//
// A plan, such as test/stages, has a line for each stage: its name, its number of cores, and a shell command. Stages start in
// that order as cores come free. One with 0 cores runs on all of them, and takes none away. A line that says "wait" lets all
// earlier stages end before any later one starts. Several plans run together, and wait for each other at those lines.
//
// A failure stops nothing. Each stage's output is printed when it ends, and kept in bin/test-logs with the logs of the
// clusters whose tests failed. The run ends with every stage's time and the list of failed tests.
//
// The reasons are in journal/decisions/stages-of-ci.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "stages:", err)
		os.Exit(1)
	}
}

func run() error {
	var only regexp.Regexp
	flag.TextVar(&only, "only", regexp.MustCompile(""), "run only the stages whose names match this `expression`")
	flag.Parse()
	var plans []string
	for _, file := range flag.Args() {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		plans = append(plans, string(text))
	}
	phases, err := parsePlans(&only, plans...)
	if err != nil {
		return err
	}
	logs, err := filepath.Abs("bin/test-logs")
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(logs), os.MkdirAll(logs, 0o755)); err != nil {
		return err
	}
	r := runner{cores: carried(allowedCores(), measureStolen), logs: logs, out: os.Stdout}
	return r.run(phases)
}
