package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/sim"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func init() { register("", newSimCommand) }

const transportsUsage = "streams, in-place, or both, which coflows then take in turn"

func newSimCommand() *cobra.Command {
	var (
		config             = sim.Config{Settings: coflow.DefaultSettings()}
		policy, faults     string
		outside            []uint
		scale, faster, ppm float64
	)
	cmd := &cobra.Command{
		Use:     "sim WORKLOAD",
		GroupID: groupLab,
		Short:   "Play a workload through the production scheduler in virtual time",
		Long: `Sim runs the production gates, planner and registry on every frame, credit, report and lease of a workload, and audits
every promise. One seed gives one result. WORKLOAD is a file, or - for standard input.`,
		Example: `  shufflefair workload peak --hosts 100 | shufflefair sim -
  shufflefair sim peak.jsonl --policy aalo --json
  shufflefair sim peak.jsonl --faults kill-leader@13s+2s,pause-agent@20s+3s`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			config.Settings.Policy, err = coflow.ParsePolicy(policy)
			if err != nil {
				return badInput(err)
			}
			config.Settings.Scale = scale
			config.Drift = ppm * 1e-6
			config.Name = filepath.Base(args[0])
			if err := config.Validate(); err != nil {
				return badInput(err)
			}
			if !(faster >= 1 && faster <= 1000) {
				return badInputf("--faster is %g: give 1 to 1000", faster)
			}
			config.Workload, err = workload.Load(args[0])
			if err != nil {
				return badInput(err)
			}
			for _, h := range outside {
				if h >= uint(config.Workload.Hosts) {
					return badInputf("--outside names host %d: give one from 0 to %d", h, config.Workload.Hosts-1)
				}
				config.Outside = append(config.Outside, coflow.Host(h))
			}
			config.Workload.ScaleDown(scale)
			config.Workload.SpeedUp(faster)
			config.Faults, err = fault.Parse(faults, config.Seed, sim.Members, config.Workload)
			if err != nil {
				return badInput(err)
			}
			return simulate(cmd, config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&policy, "policy", "default", "default, aalo, aalo-strict, ncdrf or fair")
	flags.Var(&config.Transports, "transports", transportsUsage)
	flags.Uint64Var(&config.Seed, "seed", 1, "draws clocks, jitter and faults")
	flags.StringVar(&config.Record, "record", "", "leave a record in this directory, for audit and compare")
	flags.StringVar(&faults, "faults", "", "a list of what@start[+length], or random or brief")
	flags.DurationVar(&config.RoundTrip, "round-trip", sim.DefaultRoundTrip, "between any two nodes")
	flags.DurationVar(&config.Commit, "commit", sim.DefaultCommit, "how long the coordinators take to make an entry durable")
	flags.Float64Var(&ppm, "drift", sim.DefaultDrift*1e6, "how far each host's clock may be fast or slow, in parts per million")
	// This finds bugs that need a late or lost message; how many was not measured. It is off because it distorts completion
	// times. Turn it on to check promises, and not speed. See journal/decisions/can-the-audit-fail.md.
	flags.BoolVar(&config.Chaos, "chaos", false, "also lose, delay and repeat control messages, and stall some readers")
	flags.Float64Var(&config.SlowHosts, "slow-hosts", 0, "one host in ten can carry only this part of its capacity, and pays for each packet")
	flags.UintSliceVar(&outside, "outside", nil, "these `hosts` also receive an endless TCP stream that no agent schedules")
	// This tries jobs that do not know their hosts in advance, and has shown a breach of `progress`. It is off because the
	// published figures are for jobs that state them. Turn it on if yours do not. No gain was measured. See
	// journal/measurements/guarantees-and-their-evidence.md.
	flags.BoolVar(&config.Unstated, "unstated", false, "jobs do not state their hosts when they register")
	undeclaredFlag(cmd, &config.Undeclared)
	dscpFlag(cmd, &config.DSCP)
	flags.Float64Var(&config.Settings.Slice, "slice", config.Settings.Slice, "the reserved part of every port")
	flags.DurationVar(&config.Settings.ShareLag, "share-lag", 0, shareLagUsage)
	flags.Float64Var(&scale, "scale", 1, "divide sizes, rates and thresholds by this")
	flags.Float64Var(&faster, "faster", 1, "replay on ports this many times faster, with arrivals as much closer together")
	flags.IntVar(&config.Threads, "threads", 0, "the most to use, which changes no result (default: to suit the machine)")
	jsonFlag(cmd)
	return cmd
}

func simulate(cmd *cobra.Command, config sim.Config) error {
	if f, ok := cmd.ErrOrStderr().(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		config.Progress = func(virtual time.Duration, ended int) {
			fmt.Fprintf(f, "\r%.1f s simulated, %d of %d coflows ended", virtual.Seconds(), ended, len(config.Workload.Coflows))
		}
	}
	r, err := sim.Run(cmd.Context(), config)
	if config.Progress != nil {
		fmt.Fprint(cmd.ErrOrStderr(), "\r\033[K")
	}
	if err != nil {
		return err
	}
	if err := emit(cmd, r, r.Print); err != nil {
		return err
	}
	return r.Err()
}
