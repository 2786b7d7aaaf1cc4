// Measure makes the runs behind docs/performance.md, and stores their figures in docs/results. Run it from the
// repository's root, and then run tools/docs to renew the tables.
//
//	go run ./tools/measure list [PATTERN]
//	go run ./tools/measure run [-jobs N] [-binary FILE] [-commit HASH] [-reports DIR] PATTERN
//	go run ./tools/measure import -commit HASH [-note TEXT] < LINES
//	go run ./tools/measure store -name NAME -command TEXT [-variant TEXT] [-commit HASH] [-note TEXT] REPORT...
//
// A pattern is a regular expression, which selects from the catalogue by "kind/name/variant/seed". Run also prints a short
// line of JSON for each run, and import stores such lines from a machine whose files are not kept. Store takes what
// any benchmark printed with --json, for the runs that are made by hand: those on real machines and those of Spark.
package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/tools/internal/results"
)

func main() {
	commands := map[string]func([]string) error{"list": list, "run": run, "import": importLines, "store": store}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: measure list|run|import|store; see 'go doc ./tools/measure'")
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "measure:", err)
		os.Exit(1)
	}
}

func label(r results.Run) string {
	return fmt.Sprintf("%s/%s/%s/%d", r.Kind, r.Name, r.Variant, r.Seed)
}

// selected returns the catalogue's runs whose label matches any of the patterns.
func selected(patterns []string) ([]results.Run, error) {
	pattern, err := regexp.Compile(strings.Join(patterns, "|"))
	if err != nil {
		return nil, err
	}
	runs := slices.DeleteFunc(catalogue(), func(r results.Run) bool { return !pattern.MatchString(label(r)) })
	if len(runs) == 0 {
		return nil, fmt.Errorf("no run matches %s: see 'measure list'", pattern)
	}
	return runs, nil
}

func list(patterns []string) error {
	runs, err := selected(patterns)
	for _, r := range runs {
		fmt.Printf("%-46s %s\n", label(r), strings.TrimPrefix(r.Workload+"; "+r.Command, "; "))
	}
	return err
}

// checkedOut is the commit of the working tree, or empty outside a repository.
func checkedOut() string {
	hash, _ := exec.Command("git", "rev-parse", "--short", "HEAD").Output()
	return strings.TrimSpace(string(hash))
}

func run(args []string) error {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	jobs := flags.Int("jobs", 1, "how many runs to make at once; more than 1 suits only simulations")
	binary := flags.String("binary", "bin/shufflefair", "the build to measure")
	commit := flags.String("commit", checkedOut(), "the commit of that build")
	reports := flags.String("reports", "", "a directory that takes each run's whole report, with its timelines and violations")
	_ = flags.Parse(args)
	runs, err := selected(flags.Args())
	if err != nil {
		return err
	}
	var group errgroup.Group
	var storing sync.Mutex
	group.SetLimit(*jobs)
	for _, planned := range runs {
		planned.Commit = *commit
		group.Go(func() error {
			began := time.Now()
			r, err := measure(planned, *binary, *reports)
			if err != nil {
				return fmt.Errorf("%s: %w", label(planned), err)
			}
			storing.Lock()
			defer storing.Unlock()
			fmt.Fprintf(os.Stderr, "%s took %s\n", label(r), time.Since(began).Round(time.Second))
			return errors.Join(results.Store(".", r), results.Encode(os.Stdout, shorten(r)))
		})
	}
	return group.Wait()
}

// measure makes one run. A run that fails is a result too, and is returned with the reason.
func measure(planned results.Run, binary, reports string) (results.Run, error) {
	dir, err := os.MkdirTemp("", "measure")
	if err != nil {
		return planned, err
	}
	defer os.RemoveAll(dir)
	if planned.Workload != "" {
		if _, err := shell(dir, binary, planned.Workload); err != nil {
			return planned, err
		}
		workload, err := os.ReadFile(filepath.Join(dir, "w.jsonl"))
		if err != nil {
			return planned, err
		}
		planned.Digest = fmt.Sprintf("%.4x", sha256.Sum256(workload))
	}
	// A broken promise or a void run gives an exit code as well as a report, and the report says more.
	output, failure := shell(dir, binary, planned.Command)
	if reports != "" {
		if err := os.WriteFile(filepath.Join(reports, strings.ReplaceAll(label(planned), "/", ".")+".json"), output, 0o644); err != nil {
			return planned, err
		}
	}
	r, err := trim(output)
	if err != nil {
		planned.Failure = cmp.Or(failure, err).Error()
		return planned, nil
	}
	return describe(r, planned), nil
}

// shell runs a command line in dir, with binary in the place of the word shufflefair.
func shell(dir, binary, line string) ([]byte, error) {
	binary, err := filepath.Abs(binary)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("sh", "-c", `shufflefair() { "$0" "$@"; }; `+line, binary)
	var stderr bytes.Buffer
	cmd.Dir = dir
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(stderr.String()), "\n")
		return output, fmt.Errorf("%w: %.160s", err, lines[len(lines)-1])
	}
	return output, nil
}

// describe adds to a run's figures what the catalogue knows of it.
func describe(r, planned results.Run) results.Run {
	r.Name = planned.Name
	r.Variant = planned.Variant
	r.Seed = planned.Seed
	r.Kind = planned.Kind
	r.Commit = planned.Commit
	r.Workload = planned.Workload
	r.Command = planned.Command
	r.Digest = cmp.Or(r.Digest, planned.Digest)
	return r
}

// shorten leaves out what import can look up in the catalogue.
func shorten(r results.Run) results.Run {
	r.Kind = ""
	r.Commit = ""
	r.Workload = ""
	r.Command = ""
	return r
}

func importLines(args []string) error {
	flags := flag.NewFlagSet("import", flag.ExitOnError)
	commit := flags.String("commit", "", "the commit that was measured")
	note := flags.String("note", "", "a sentence about the machine")
	_ = flags.Parse(args)
	if *commit == "" {
		return errors.New("import needs -commit")
	}
	lines, err := results.Decode(os.Stdin)
	if err != nil {
		return err
	}
	all := catalogue()
	for _, r := range lines {
		i := slices.IndexFunc(all, func(p results.Run) bool { return p.Name == r.Name && p.Variant == r.Variant && p.Seed == r.Seed })
		if i < 0 {
			return fmt.Errorf("%s is not in the catalogue", label(r))
		}
		planned := all[i]
		planned.Commit = *commit
		r.Note = *note
		if err := results.Store(".", describe(r, planned)); err != nil {
			return err
		}
	}
	return nil
}

func store(args []string) error {
	flags := flag.NewFlagSet("store", flag.ExitOnError)
	name := flags.String("name", "", "what was measured; it labels the row")
	variant := flags.String("variant", "", "what tells this row from others of that name (default: the report's policy)")
	commit := flags.String("commit", checkedOut(), "the commit that was measured")
	workload := flags.String("workload", "", "the command that wrote the workload")
	command := flags.String("command", "", "the command that made the run")
	note := flags.String("note", "", "a sentence about the machines and the faults")
	extra := map[string]float64{}
	flags.Func("figure", "a figure from outside the report, as `NAME=NUMBER`; may be repeated", func(text string) (err error) {
		key, number, _ := strings.Cut(text, "=")
		extra[key], err = strconv.ParseFloat(number, 64)
		return err
	})
	_ = flags.Parse(args)
	if *name == "" || *command == "" || flags.NArg() == 0 {
		return errors.New("store needs -name, -command and the file of at least one report")
	}
	for _, path := range flags.Args() {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		r, err := trim(text)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for key, x := range extra {
			r.Figures[key] = x
		}
		r.Note = *note
		r = describe(r, results.Run{
			Name: *name, Variant: cmp.Or(*variant, r.Variant, "default"), Kind: r.Kind, Commit: *commit, Workload: *workload, Command: *command,
		})
		if err := results.Store(".", r); err != nil {
			return err
		}
	}
	return nil
}
