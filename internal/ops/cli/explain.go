package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newExplainCommand) }

func newExplainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "explain [COFLOW]",
		GroupID: groupJobs,
		Short:   "Say why a coflow goes no faster, or where the time of ended ones went",
		Long: `Explain watches a coflow, given by ID or name, for 0.5 to 2.5 s. It says what limits it: the network, an uplink, a path between hosts,
its own sender, receiver or job, its tenant's allowance, or a host at the floor. It also gives the coflow's queue and why it is there,
whether it is flagged as wide, its bottleneck port, and who is ahead of it there.

Other tenants' coflows are only counted, unless the token is an administrator's.

For a coflow that has ended, it reads the record, which is kept for a week. That has its wait for the network, its worst port,
and the tenants that were ahead of it. With --app, --since or --until in place of a coflow, it adds up all records that match.`,
		Example: "  shufflefair explain nightly-42\n  shufflefair explain 893885519494370 --json\n  shufflefair explain --app nightly --since 13:55 --until 14:05",
		Args:    cobra.MaximumNArgs(1),
	}
	find := coflowArgument(cmd)
	records := addRecordFlags(cmd)
	return adminCommand(cmd, func(ctx context.Context, c *client.Client, args []string) (proto.Message, func(io.Writer), error) {
		tenant, _ := cmd.Flags().GetString("tenant")
		if records.areGiven() == (len(args) == 1) {
			return nil, nil, badInputf("give either a coflow, or some of --app, --since and --until")
		} else if records.areGiven() {
			filter, err := records.filter(tenant, time.Now())
			if err != nil {
				return nil, nil, err
			}
			answer, err := c.Insight().SumRecords(ctx, &apiv1.SumRecordsRequest{Filter: filter})
			return answer, func(w io.Writer) {
				showSum(w, answer)
				warnOfGaps(cmd, answer.MayLack)
			}, err
		}
		id, err := find(ctx, c, args[0])
		request := &apiv1.ExplainRequest{Id: uint64(id)}
		if connect.CodeOf(err) == connect.CodeNotFound { // The history may still know the name.
			request.Name, request.Tenant = args[0], tenant
		} else if err != nil {
			return nil, nil, err
		}
		answer, err := c.Insight().Explain(ctx, request)
		return answer, func(w io.Writer) {
			fmt.Fprintf(w, "Coflow %d (%s), of %s\n\n%s\n", answer.Coflow.Id, answer.Coflow.Name, answer.Coflow.Tenant, wrap(answer.Verdict, 0))
			showFindings(w, answer.Findings)
		}, err
	})
}

func showFindings(w io.Writer, findings []*apiv1.Finding) {
	for _, f := range findings {
		fmt.Fprintf(w, "\n%-12s%s", f.Topic, wrap(f.Text, 12))
	}
	if len(findings) > 0 {
		fmt.Fprintln(w)
	}
}

// wrap breaks text into lines. The text starts at the column indent, and each further line is indented as far.
func wrap(text string, indent int) string {
	const width = 100
	var out strings.Builder
	column := indent
	for i, word := range strings.Fields(text) {
		if i > 0 && column+1+len(word) > width {
			out.WriteString("\n" + strings.Repeat(" ", indent))
			column = indent
		} else if i > 0 {
			word = " " + word
		}
		out.WriteString(word)
		column += len(word)
	}
	return out.String()
}
