package cli

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/whatif"
)

func init() { register("", newReportCommand) }

func newReportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "report",
		GroupID: groupOperate,
		Short:   "Say what enforcing would gain or cost each tenant, from the traffic that was observed",
		Long: `While any host observes, the leader records what each coflow moves through each port. Report plays that through the
simulator on this machine, once with every port shared equally among flows and once enforced, and compares completion times.
It takes an administrator's token. The record is in the leader's memory, so a new leader starts a new one.`,
		Example: `  shufflefair settings --mode observe
  shufflefair report --last 10m
  shufflefair report --export ours.jsonl && shufflefair sim ours.jsonl --slice 0.2`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	last := flags.Duration("last", 5*time.Minute, "how much of the record to play, up to its end")
	export := flags.String("export", "", "simulate nothing, and write the traffic as a workload to this `file`, or - for standard output")
	threads := flags.Uint("threads", 0, "the most that each of the two simulations uses (default: to suit the machine)")
	clusterCommand(cmd, 0, func(ctx context.Context, c *client.Client, _ []string) error {
		if *last <= 0 {
			return badInputf("--last is %v: give a time such as 5m", *last)
		}
		fetching, cancel := context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
		observed, err := whatif.Fetch(fetching, atLeader(c), *last)
		if err != nil {
			return err
		}
		if *export != "" {
			return exportTraffic(cmd, observed, *export)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Simulating %v of traffic on %d hosts, twice. A shorter --last is quicker.\n", observed.Span.Round(time.Second), observed.Workload.Hosts)
		result, err := observed.Play(ctx, int(*threads))
		if err != nil {
			return err
		}
		return emit(cmd, result, result.Print)
	})
	cmd.MarkFlagsMutuallyExclusive("export", "json")
	return cmd
}

func exportTraffic(cmd *cobra.Command, observed *whatif.Observed, path string) error {
	for _, note := range observed.Notes {
		fmt.Fprintf(cmd.ErrOrStderr(), "Note: %s.\n", note)
	}
	if path == "-" {
		return observed.Workload.Write(cmd.OutOrStdout())
	}
	var text bytes.Buffer
	if err := observed.Workload.Write(&text); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
