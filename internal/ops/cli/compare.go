package cli

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/compare"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/sim"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func init() { register("", newCompareCommand) }

func newCompareCommand() *cobra.Command {
	var (
		options       compareOptions
		page, picture string
	)
	cmd := &cobra.Command{
		Use:     "compare WORKLOAD | RUN...",
		GroupID: groupLab,
		Short:   "Set policies side by side on one workload, in a table and a page of charts",
		Long: `Compare simulates a workload under several policies, or takes runs that have been made already. A RUN is a directory
from --record, or a .json file of what --json printed, which is enough for all but the distributions and isolation.

It prints a table, and writes a page that needs no other file: slowdowns by size and width, each tenant's share against
its guarantee, utilisation over time, and how much later than under ncdrf the coflows finished.`,
		Example: `  shufflefair workload peak --hosts 20 --length 70s | shufflefair compare -    # tenant_share needs over 60 s
  shufflefair compare run-default run-fair --html peak.html
  shufflefair compare default.json aalo.json fair.json --html '' --svg chart.svg`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, path := range []string{page, picture} {
				if _, err := os.Stat(filepath.Dir(path)); err != nil {
					return badInputf("cannot write %s: %w", path, err)
				}
			}
			c, err := options.compare(cmd, args)
			if err != nil {
				return err
			}
			if err := emit(cmd, c, c.Print); err != nil {
				return err
			}
			if err := writePicture(cmd, page, c.WriteHTML); err != nil {
				return err
			}
			if err := writePicture(cmd, picture, c.WriteSVG); err != nil {
				return err
			}
			return c.Err()
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&page, "html", "compare.html", "write the page here, or nowhere if empty")
	flags.StringVar(&picture, "svg", "", "also write a small chart of p99 slowdown and mean completion time here")
	flags.StringSliceVar(&options.policies, "policies", []string{"default", "aalo-strict", "aalo", "ncdrf", "fair"}, "those to simulate")
	flags.Uint64Var(&options.seed, "seed", 1, "as for sim")
	flags.StringVar(&options.faults, "faults", "", "as for sim")
	flags.StringVar(&options.record, "record", "", "leave each policy's record in a directory under this one")
	jsonFlag(cmd)
	return cmd
}

// compareOptions say how to simulate a workload under several policies.
type compareOptions struct {
	policies       []string
	seed           uint64
	faults, record string
}

func (c compareOptions) compare(cmd *cobra.Command, args []string) (*compare.Comparison, error) {
	if info, err := os.Stat(args[0]); len(args) == 1 && filepath.Ext(args[0]) != ".json" && (err != nil || !info.IsDir()) {
		return c.simulate(cmd, args[0])
	}
	var reports []*report.Report
	for _, path := range args {
		r, err := report.Load(path)
		if err != nil {
			return nil, badInput(err)
		}
		reports = append(reports, r)
	}
	comparison, err := compare.New(reports, args)
	return comparison, badInput(err)
}

// fewHosts is the largest cluster for which it is faster to simulate all policies at once, with one thread each, than one
// after another with all threads.
const fewHosts = 200

func (c compareOptions) simulate(cmd *cobra.Command, path string) (*compare.Comparison, error) {
	w, err := workload.Load(path)
	if err != nil {
		return nil, badInput(err)
	}
	base := sim.Config{Workload: w, Settings: coflow.DefaultSettings(), Seed: c.seed}
	if path != "-" {
		base.Name = filepath.Base(path)
	}
	base.Faults, err = fault.Parse(c.faults, c.seed, sim.Members, w)
	if err != nil {
		return nil, badInput(err)
	}
	runs, ctx := errgroup.WithContext(cmd.Context())
	runs.SetLimit(1)
	if w.Hosts <= fewHosts {
		base.Threads = 1
		runs.SetLimit(runtime.GOMAXPROCS(0))
	}
	configs := make([]sim.Config, len(c.policies))
	for i, name := range c.policies {
		configs[i] = base
		if c.record != "" {
			configs[i].Record = filepath.Join(c.record, name)
		}
		configs[i].Settings.Policy, err = coflow.ParsePolicy(name)
		if err != nil {
			return nil, badInput(err)
		}
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Simulating %d coflows on %d hosts under %d policies.\n", len(w.Coflows), w.Hosts, len(configs))
	reports := make([]*report.Report, len(configs))
	for i, config := range configs {
		runs.Go(func() (err error) {
			reports[i], err = sim.Run(ctx, config)
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return nil, err
	}
	comparison, err := compare.New(reports, c.policies)
	return comparison, badInput(err)
}

func writePicture(cmd *cobra.Command, path string, draw func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var text bytes.Buffer
	if err := draw(&text); err != nil {
		return err
	}
	if err := os.WriteFile(path, text.Bytes(), 0o644); err != nil {
		return err
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Wrote", path)
	return nil
}
