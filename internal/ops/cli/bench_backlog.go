package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/linkbench"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func init() { register("bench", newBenchBacklogCommand) }

func newBenchBacklogCommand() *cobra.Command {
	o := linkbench.BacklogOptions{Capacity: config.Rate(1000 * coflow.Mbps)}
	var transports []string
	cmd := &cobra.Command{
		Use:   "backlog",
		Short: "Measure throughput against the number of coflows that wait",
		Long: `Starts a coordinator, and agents in network namespaces, which needs root. Each host keeps so many coflows under way. A coflow
fetches up to 40 ms of a port from each of up to three other hosts, and a new one takes its place when it is complete.
In the end the backlog drains. Every byte is checked.

A cluster recovers from an overload only if it carries more than arrives, however many coflows wait.`,
		Example: "  sudo shufflefair bench backlog\n  sudo shufflefair bench backlog --capacity 50Mbps --transports in-place --congestion bbr",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var unknown error
			o.Transports, unknown = load.ParseTransports(transports)
			if err := cmp.Or(unknown, o.Validate()); err != nil {
				return badInput(err)
			}
			if err := netns.Isolate(); err != nil {
				return fmt.Errorf("this benchmark needs root: %w", err)
			}
			result, err := linkbench.RunBacklog(cmd.Context(), o, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return emit(cmd, result, result.Print)
		},
	}
	f := cmd.Flags()
	f.Var(&o.Capacity, "capacity", "of each port")
	f.IntVar(&o.Hosts, "hosts", 4, "agents to start")
	f.IntSliceVar(&o.Coflows, "coflows", []int{4, 40, 400}, "backlogs to measure, in coflows for each host")
	f.StringSliceVar(&transports, "transports", []string{"streams", "tunnels", "in-place"}, "how to carry the flows")
	f.StringVar(&o.Congestion, "congestion", "cubic", "TCP congestion control of the hosts; empty for this machine's")
	f.DurationVar(&o.Duration, "duration", 8*time.Second, "how long to measure each throughput")
	jsonFlag(cmd)
	return cmd
}
