package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/runbench"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

func init() { register("bench", newBenchMergeCommand) }

func newBenchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge WORKLOAD DIR",
		Short: "Make one report of what the hosts of a run on many machines left",
		Long: `Make one report of the parts that "bench run --host" left, which may lie anywhere under DIR.
Afterwards DIR is a record like any other, for audit and compare.`,
		Args: cobra.ExactArgs(2),
	}
	list := cmd.Flags().String("faults", "", "the `list` of faults that you injected, timed from the run's start, such as kill-leader@13s+2s,kill-agent:7@20s")
	cutList := cmd.Flags().StringSlice("cut", nil, "the `hosts` that you cut off from all other hosts and the coordinators, and when, such as 40-79@20s+10s")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		const mostMembers = 5
		w, err := workload.Load(args[0])
		if err != nil {
			return badInput(err)
		}
		parts, err := runbench.LoadParts(args[1])
		if err != nil {
			return badInput(err)
		}
		w.ScaleDown(parts[0].Run.Scale)
		faults, err := fault.Parse(*list, parts[0].Run.Seed, mostMembers, w)
		if err != nil {
			return badInput(err)
		}
		cuts := make([]runbench.Cut, len(*cutList))
		for i, text := range *cutList {
			cuts[i], err = runbench.ParseCut(text, w.Hosts)
			if err != nil {
				return badInput(err)
			}
		}
		result, err := runbench.Merge(args[1], parts, w, faults, cuts...)
		if err != nil {
			return badInput(err)
		}
		return errors.Join(emit(cmd, result, result.Print), result.Err())
	}
	return cmd
}
