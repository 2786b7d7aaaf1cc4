package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func init() { register("", newWorkloadCommand) }

func newWorkloadCommand() *cobra.Command {
	var shape workload.Shape
	var slower float64
	cmd := &cobra.Command{
		Use:     "workload [KIND]",
		GroupID: groupLab,
		Short:   "Write a workload for sim and bench run",
		Long: `Write a workload to standard output, as JSON Lines, for ports of 25 Gbps. With no kind, list the kinds.

The same kind, hosts, length and seed always give the same file. docs/reference/files.md describes the format.`,
		Example: "  shufflefair workload peak --hosts 100 --seed 2 > peak.jsonl",
		Args:    cobra.MaximumNArgs(1),
	}
	cmd.Flags().IntVar(&shape.Hosts, "hosts", 2000, "the cluster's size; each port is about as busy at any")
	cmd.Flags().DurationVar(&shape.Length, "length", 0, "for how long coflows arrive (default: the kind's own)")
	cmd.Flags().Float64Var(&shape.Stretch, "stretch", 1, "spread the same arrivals over this many times the length, for a lighter load")
	cmd.Flags().Float64Var(&slower, "slower", 1, "make ports, arrivals and producers this many times slower, for the same load at fewer packets a second")
	cmd.Flags().Uint64Var(&shape.Seed, "seed", 1, "picks one of many such workloads")
	cmd.Flags().IntVar(&shape.Racks.Hosts, "rack-hosts", 0, fmt.Sprintf("for the kind racks, the hosts in each (default %d, or half of a smaller cluster)", workload.UsualRackHosts))
	cmd.Flags().Float64Var(&shape.Racks.Oversubscription, "oversubscription", 0, fmt.Sprintf("for the kind racks, the capacity of a rack's hosts over that of its uplink (default %d)", workload.UsualOversubscription))
	cmd.Flags().Float64Var(&shape.Racks.Load, "load", 0, fmt.Sprintf("for the kind racks, the `part` of their capacity that uplinks are offered (default %g)", workload.UsualUplinkLoad))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return say(cmd, func(w io.Writer) {
				t := newTable(w, "kind", "length", "traffic")
				for _, kind := range workload.Kinds {
					t.row(kind.Name, kind.Length, kind.About)
				}
				t.flush()
			})
		}
		if !(slower >= 1 && slower <= 100) {
			return badInputf("--slower must be from 1 to 100")
		}
		w, err := workload.Generate(args[0], shape)
		if err != nil {
			return badInput(err)
		}
		w.SpeedUp(1 / slower)
		return w.Write(cmd.OutOrStdout())
	}
	return cmd
}
