package cli

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/sim"
)

func init() { register("", newTortureCommand) }

// A tortureSummary sums up many random runs.
type tortureSummary struct {
	Seeds    int               `json:"seeds"`
	Faults   int               `json:"faults"`
	Failed   []uint64          `json:"failed"`
	Promises map[string]margin `json:"promises"`
}

type margin struct {
	Checked int64   `json:"checked"`
	Worst   float64 `json:"worst"`
}

func newTortureCommand() *cobra.Command {
	var first, count uint64
	var record string
	var scale float64
	var brief bool
	var transports sim.Transports
	cmd := &cobra.Command{
		Use:     "torture",
		GroupID: groupLab,
		Short:   "Simulate random small clusters under every kind of fault, and audit every promise",
		Long: `Each seed draws a workload, settings, a network that loses, delays and repeats control messages, drifting clocks, and
over a minute of crashes, pauses and partitions, with two leaders at once. One fault outlasts a time-out, for up to 12
minutes or for good. Meanwhile hosts reboot, agents lose their disks, capacities change, tasks are retried, jobs use tunnels and
requests arrive late. Seeds from 800000 on also draw unequal ports, flows that come in bursts, live changes of the policy, the
weights and the slice, an agent that freezes for good, and agents that come back with old disks. Seeds from 2000000 on
also draw racks, with uplinks that fail. Even seeds from 5000000 on link agents to members as in a large cluster, whose followers relay.
Seeds from 10000000 on also draw switches that serve packets by their DSCP, and racks that nobody declares. Those can fail if their slices overfill them (G83).
A seed fails if a promise breaks or a job is left unfinished, and then the command that replays it is printed.`,
		Example: "  shufflefair torture --seed 800000 --count 100\n  shufflefair torture --seed 17 --record run17",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if count == 0 || !(scale >= 1) || count > 1 && record != "" {
				return badInputf("give a --count and a --scale of at least 1, and --record only with one seed")
			}
			draw := sim.Harsh
			flag := ""
			if brief {
				draw = sim.Brief
				flag = " --brief"
			}
			if transports != sim.Streams {
				flag += " --transports " + transports.String()
			}
			sum := tortureSummary{Failed: []uint64{}, Promises: map[string]margin{}}
			var summing sync.Mutex
			runs, ctx := errgroup.WithContext(cmd.Context())
			runs.SetLimit(runtime.GOMAXPROCS(0))
			for seed := first; seed-first < count && ctx.Err() == nil; seed++ {
				runs.Go(func() error {
					config, err := draw(seed)
					if err != nil {
						return err
					}
					config.Record, config.Transports = record, transports
					config.Workload.ScaleDown(scale)
					r, err := sim.Run(ctx, config)
					if err != nil {
						return fmt.Errorf("seed %d: %w", seed, err)
					}
					summing.Lock()
					defer summing.Unlock()
					if count == 1 {
						fmt.Fprintf(cmd.ErrOrStderr(), "%s, slice %g, round trip %v, faults %v, changes %v\n",
							config.Name, config.Settings.Slice, config.RoundTrip, config.Faults, config.Changes)
						r.Print(cmd.ErrOrStderr())
					}
					if err := sum.add(config, r); err != nil {
						printFirstViolations(cmd.ErrOrStderr(), seed, r)
						fmt.Fprintf(cmd.ErrOrStderr(), "%v; replay it with: shufflefair torture%s --seed %d --scale %g\n", err, flag, seed, scale)
					}
					return nil
				})
			}
			if err := runs.Wait(); err != nil {
				return err
			}
			slices.Sort(sum.Failed)
			if err := emit(cmd, sum, sum.print); err != nil || len(sum.Failed) == 0 {
				return err
			}
			return fmt.Errorf("%d of %d seeds failed", len(sum.Failed), sum.Seeds)
		},
	}
	cmd.Flags().Uint64Var(&first, "seed", 1, "the first seed")
	cmd.Flags().Uint64Var(&count, "count", 1, "how many seeds to run")
	cmd.Flags().StringVar(&record, "record", "", "leave the record of a single seed in this directory")
	cmd.Flags().Float64Var(&scale, "scale", 1, "divide sizes, rates and thresholds by this; slow ports have longer frames")
	// This draws the older mix of faults, so that its seeds replay. It is off because that mix lacks long faults, and no gain
	// was measured. Turn it on for a seed that is recorded with it. See journal/measurements/longer-than-every-time-out.md.
	cmd.Flags().BoolVar(&brief, "brief", false, "draw only crashes, pauses and partitions, nearly all of under 3 s")
	cmd.Flags().Var(&transports, "transports", transportsUsage)
	jsonFlag(cmd)
	return cmd
}

func (t *tortureSummary) add(config sim.Config, r *report.Report) error {
	t.Seeds++
	t.Faults += len(config.Faults)
	for name, verdict := range r.Promises {
		m := t.Promises[name]
		t.Promises[name] = margin{m.Checked + int64(verdict.Checked), max(m.Worst, verdict.Worst)}
	}
	if r.Err() != nil {
		t.Failed = append(t.Failed, config.Seed)
	}
	return r.Err()
}

func (t tortureSummary) print(w io.Writer) {
	fmt.Fprintf(w, "simulated: %d seeds, %d faults, %d seeds failed\n", t.Seeds, t.Faults, len(t.Failed))
	table := newTable(w, "promise", "checked", "worst")
	for _, name := range report.Promises {
		table.row(name, t.Promises[name].Checked, t.Promises[name].Worst)
	}
	table.flush()
}

func printFirstViolations(w io.Writer, seed uint64, r *report.Report) {
	for _, name := range r.Broken() {
		for _, first := range r.Promises[name].Examples[:1] {
			fmt.Fprintf(w, "seed %d, %s at %.3f s: %s\n", seed, name, first.AtMS/1000, first.What)
		}
	}
}
