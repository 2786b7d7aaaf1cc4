package cli

import (
	"cmp"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/linkbench"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

func init() { register("bench", newBenchLinkCommand) }

func newBenchLinkCommand() *cobra.Command {
	o := linkbench.Options{Capacity: config.Rate(25_000 * coflow.Mbps)}
	var transports []string
	cmd := &cobra.Command{
		Use:   "link",
		Short: "Measure one pair of agents against direct TCP",
		Long: `Starts three coordinators and two agents as processes, and measures over loopback: bulk throughput and its cost, in the
clear and encrypted; the time of a lone 10 MB coflow; and an idle agent. Direct TCP does the same work in the same run.
Then one process keeps many streams busy, and times a 10 MB coflow of its own beside them. Every byte is checked.

An unmodified TCP program is measured through tunnels and, if this runs as root, in place between two network namespaces.
Its connections read endless streams, or fetch 50 KB to 10 MB at a time, and another tenant times 10 MB beside them.

With --peers it also measures one agent's memory while it has --open streams to that many other agents.`,
		Example: "  shufflefair bench link\n  sudo shufflefair bench link --transports in-place --connections 1,200,2000 --duration 2s\n  shufflefair bench link --peers 1500 --open 5000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var unknown error
			o.Transports, unknown = load.ParseTransports(transports)
			if err := cmp.Or(unknown, o.Validate()); err != nil {
				return badInput(err)
			}
			if os.Geteuid() == 0 {
				_ = netns.Isolate() // If it fails, the result says that nothing was scheduled in place.
			}
			result, err := linkbench.Run(cmd.Context(), o, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return emit(cmd, result, result.Print)
		},
	}
	f := cmd.Flags()
	f.Var(&o.Capacity, "capacity", "of each port, and the cap on direct TCP")
	f.IntVar(&o.Streams, "streams", 8, "streams that share the link")
	f.IntSliceVar(&o.Busy, "busy", []int{100, 1000, 5000}, "numbers of busy streams of one process to measure too; 0 for none")
	f.StringSliceVar(&transports, "transports", []string{"streams", "tunnels", "in-place"}, "which to measure")
	f.IntSliceVar(&o.Connections, "connections", []int{1, 2000}, "other numbers of a program's connections to measure; 0 for none")
	f.IntVar(&o.Idle, "idle", 2000, "silent connections to keep open in one more case; 0 for none")
	f.IntVar(&o.Listed, "listed-hosts", 2000, "hosts that the cluster lists while a program is measured")
	f.StringArrayVar(&o.Cases, "case", nil, `measure only this row of a program's table, such as "8 bulk"; may be repeated`)
	busyCoresFlag(cmd, &o.BusyCores)
	priorityFlag(cmd, &o.Prioritize)
	f.StringVar(&o.Congestion, "congestion", "cubic", "TCP congestion control of the connections in place; empty for this machine's")
	f.DurationVar(&o.Duration, "duration", 5*time.Second, "how long to measure each throughput, and idleness")
	f.IntVar(&o.Rounds, "rounds", 200, "lone coflows to time")
	f.IntVar(&o.Peers, "peers", 0, "agents to start for the measurement of memory")
	f.IntVar(&o.Open, "open", 5000, "streams to spread over them")
	jsonFlag(cmd)
	return cmd
}
