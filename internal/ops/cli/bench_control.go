package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/lab/controlbench"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
)

func init() { register("bench", newBenchControlCommand) }

func newBenchControlCommand() *cobra.Command {
	var o controlbench.Options
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Measure three real coordinators under synthetic agents and jobs",
		Long: `Starts three coordinators as processes, and loads them with agents and jobs that speak the real protocols and
move no data. Coflows come and go as in the peak workload, and long-lived ones make up the number that --coflows asks for.

It exits 1 if a lease expired, a coflow did not finish, or a failover rolled a count back by over a second.
Each coordinator needs an open file for every agent, or
beyond 3,000 agents for two in three.
For a load that takes several machines, see the commands prepare, play and merge.`,
		Example: `  shufflefair bench control --agents 2000 --coflows 3000
  shufflefair bench control --agents 2000 --coflows 3000 --report-every 10ms
  shufflefair bench control --agents 2000 --coflows 0 --wide 3000
  shufflefair bench control --agents 20000 --coflows 30000 --tenants 400 --failover
  shufflefair bench control --agents 2000 --coflows 0 --register-rate 10000 --duration 5s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cmp.Or(o.Validate(), o.CheckFiles(true)); err != nil {
				return badInput(err)
			}
			result, err := controlbench.Run(cmd.Context(), o, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return emitControlResult(cmd, result)
		},
	}
	cmd.Flags().IntVar(&o.Agents, "agents", 2000, "synthetic agents")
	cmd.Flags().IntVar(&o.Tenants, "tenants", 40, "tenants, among whom the coflows are divided")
	cmd.Flags().StringVar(&o.Dir, "dir", "", "keep the coordinators' logs and disks in this new directory")
	// These three speed up nothing, and are off because they disturb the figures. Turn them on after a change to leases, relays or
	// reports. See journal/decisions/what-a-large-leader-spends.md.
	cmd.Flags().BoolVar(&o.DarkRack, "dark-rack", false, "silence 40 agents before the burst")
	cmd.Flags().BoolVar(&o.RollingRestart, "rolling-restart", false, "after the measurement, kill and restart each coordinator in turn under the same load")
	cmd.Flags().BoolVar(&o.Planned, "planned", false, "with --failover or --rolling-restart, stop coordinators as SIGTERM does, and kill none")
	// This overloads the coordinators without starving their agents. It is off because it leaves cores idle. Turn it on when the
	// load runs late. See journal/decisions/an-overloaded-leader.md.
	cmd.Flags().BoolVar(&o.Apart, "apart", false, "keep the coordinators to half of the cores, and the load to the other half")
	controlLoadFlags(cmd, &o)
	jsonFlag(cmd)
	cmd.AddCommand(newControlPrepareCommand(), newControlPlayCommand(), newControlMergeCommand())
	return cmd
}

func emitControlResult(cmd *cobra.Command, result *controlbench.Result) error {
	if err := emit(cmd, result, result.Print); err != nil {
		return err
	}
	return result.Err()
}

func controlLoadFlags(cmd *cobra.Command, o *controlbench.Options) {
	f := cmd.Flags()
	f.IntVar(&o.Coflows, "coflows", 3000, "coflows that are active on average")
	f.Float64Var(&o.Churn, "churn", 1, "play this part of peak's arrivals, which are 1,300 a second for every 2,000 agents")
	o.InPlace = true
	f.Func("transports", "the `transport` that the agents pretend to carry: in-place (the default), as connectors use, or streams", func(name string) error {
		o.InPlace = name == string(load.InPlace)
		if !o.InPlace && name != string(load.Streams) {
			return errors.New("choose streams or in-place")
		}
		return nil
	})
	f.IntVar(&o.Wide, "wide", 0, "add long-lived coflows of 1,500 flows among 78 hosts, and for every 100 one on 1,500 ports")
	f.IntVar(&o.RegisterRate, "register-rate", 0, "add this many registrations a second")
	// This measures what the leader's own tickets cost, and speeds up nothing. It is off because most clients register through their
	// agents. Turn it on for jobs that share names or wait for commits. See journal/decisions/a-cheap-log.md.
	f.BoolVar(&o.Direct, "direct", false, "register every coflow at the leader, and none through its job's agent")
	f.DurationVar(&o.ReportEvery, "report-every", 0, "force every agent to report this often, whatever the leader asks")
	// This also times a change of leader, and speeds up nothing. It is off because it kills a coordinator and lengthens the
	// run. Turn it on after a change to elections or to the leader's start. See journal/decisions/failover.md.
	f.BoolVar(&o.Failover, "failover", false, "after the measurement, kill the leader under the same load")
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "how long to measure; peak's burst lasts a tenth of it")
	f.Uint64Var(&o.Seed, "seed", 1, "picks the workload")
}

func newControlPrepareCommand() *cobra.Command {
	var agents int
	var coordinators []string
	cmd := &cobra.Command{
		Use:   "prepare DIR",
		Short: "Write a cluster of synthetic agents, for a run on several machines",
		Long: `Prepare writes a cluster into DIR. Copy that to every machine, and start each coordinator from its directory there,
with an empty data directory for every run. Then run 'bench control play' on each machine of the load.`,
		Example: "  shufflefair bench control prepare lab --agents 50000 --coordinators 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return badInput(controlbench.Prepare(args[0], agents, coordinators))
		},
	}
	cmd.Flags().IntVar(&agents, "agents", 2000, "synthetic agents")
	cmd.Flags().StringSliceVar(&coordinators, "coordinators", nil, "the coordinators' API `addresses`; each also takes the next two ports")
	return cmd
}

func newControlPlayCommand() *cobra.Command {
	var o controlbench.Options
	var share controlbench.Share
	var start int64
	cmd := &cobra.Command{
		Use:   "play DIR",
		Short: "Play one machine's part of the agents and jobs of a prepared cluster",
		Long: `Play connects its part of the agents, registers their long-lived coflows, waits for --start-at, and plays the load.
Give every machine the same flags, except for --part. What it has measured goes to stdout, for 'bench control merge'.

With --failover the load goes on for five seconds more. Kill the leader yourself, a second after --duration has passed.`,
		Example: "  shufflefair bench control play lab --coflows 75000 --part 0 --parts 25 --start-at 1800000000 > part0.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			layout := config.Layout(args[0])
			file, err := config.Load(layout.File())
			if err != nil {
				return badInput(err)
			}
			o.Agents = len(file.Hosts)
			if share.Index < 0 || share.Index >= share.Parts {
				return badInputf("part %d of %d: parts count from 0", share.Index, share.Parts)
			}
			if err := o.Validate(); err != nil {
				return badInput(err)
			}
			part, err := controlbench.Play(cmd.Context(), o, layout, share, time.Unix(start, 0), cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(part)
		},
	}
	controlLoadFlags(cmd, &o)
	cmd.Flags().IntVar(&share.Index, "part", 0, "which of the load's machines this is, from 0")
	cmd.Flags().IntVar(&share.Parts, "parts", 1, "how many machines play the load")
	cmd.Flags().Int64Var(&start, "start-at", 0, "open the measured window at these Unix `seconds`")
	return cmd
}

func newControlMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge PART...",
		Short: "Report on a run from what each machine's play wrote",
		Long:  "Merge reports as 'bench control' does, but for the coordinators' cores and memory. Read those on their machines.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			parts := make([]controlbench.Part, len(files))
			for i, file := range files {
				text, err := textfile.Read(file)
				if err == nil {
					err = json.Unmarshal(text, &parts[i])
				}
				if err != nil {
					return badInputf("%s: %w", file, err)
				}
			}
			result, err := controlbench.Merge(parts...)
			if err != nil {
				return badInput(err)
			}
			return emitControlResult(cmd, result)
		},
	}
	jsonFlag(cmd)
	return cmd
}
