package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/lab/controlbench"
)

func init() { register("bench", newBenchControlCommand) }

func newBenchControlCommand() *cobra.Command {
	var o controlbench.Options
	cmd := &cobra.Command{
		Use:   "control",
		Short: "Measure three real coordinators under synthetic agents and jobs",
		Long: `Starts three coordinators as processes, and loads them with agents and jobs that speak the real protocols and
move no data. Coflows come and go as in the peak workload, and long-lived ones make up the number that --coflows asks for.

It exits 1 if a lease expired or a coflow did not finish. Each coordinator needs an open file for every agent.`,
		Example: `  shufflefair bench control --agents 2000 --coflows 3000
  shufflefair bench control --agents 2000 --coflows 3000 --report-every 10ms
  shufflefair bench control --agents 2000 --coflows 0 --wide 3000
  shufflefair bench control --agents 10000 --coflows 15000 --failover
  shufflefair bench control --agents 2000 --coflows 0 --register-rate 10000 --duration 5s`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.Validate(); err != nil {
				return badInput(err)
			}
			result, err := controlbench.Run(cmd.Context(), o, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			if err := emit(cmd, result, result.Print); err != nil {
				return err
			}
			return result.Err()
		},
	}
	f := cmd.Flags()
	f.IntVar(&o.Agents, "agents", 2000, "synthetic agents")
	f.IntVar(&o.Coflows, "coflows", 3000, "coflows that are active on average")
	f.Float64Var(&o.Churn, "churn", 1, "play this part of peak's arrivals, which are 1,300 a second for every 2,000 agents")
	f.IntVar(&o.Wide, "wide", 0, "add long-lived coflows of 1,500 flows among 78 hosts, and for every 100 one on 1,500 ports")
	f.IntVar(&o.RegisterRate, "register-rate", 0, "add this many registrations a second")
	f.DurationVar(&o.ReportEvery, "report-every", 0, "force every agent to report this often, whatever the leader asks")
	f.BoolVar(&o.Failover, "failover", false, "after the measurement, kill the leader under the same load")
	f.DurationVar(&o.Duration, "duration", 30*time.Second, "how long to measure; peak's burst lasts a tenth of it")
	f.Uint64Var(&o.Seed, "seed", 1, "picks the workload")
	f.StringVar(&o.Dir, "dir", "", "keep the coordinators' logs and disks in this new directory")
	jsonFlag(cmd)
	return cmd
}
