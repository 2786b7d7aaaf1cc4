package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func init() { register("", newUsageCommand) }

func newUsageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "usage",
		GroupID: groupOperate,
		Short:   "Show or export the bytes that each tenant's applications have had delivered",
		Long: `Usage reads a ledger that survives restarts, and is in backups. It has a row for each day in UTC, tenant and application,
for the last 400 days that had traffic. A tenant's token shows that tenant's rows. --csv and --json give every day.

A registered coflow's application is the first two parts of a name like spark/nightly/stage-3. That of an unclaimed
connection is its user, cgroup or workload. If a host may have lost records in a crash, the answer says that it is a lower bound.`,
		Example: "  shufflefair usage\n  shufflefair usage --from 2027-01-01 --to 2027-01-31 --csv > january.csv",
		Args:    cobra.NoArgs,
	}
	request := new(apiv1.GetUsageRequest)
	cmd.Flags().StringVar(&request.FirstDay, "from", "", "the first `date`, such as 2027-01-01")
	cmd.Flags().StringVar(&request.LastDay, "to", "", "the last `date`")
	// This only changes the format. It is off because people read the sums. Turn it on for a spreadsheet.
	// See journal/decisions/inferred-coflows.md.
	asCSV := cmd.Flags().Bool("csv", false, "write a row for each day, as CSV")
	clusterCommand(cmd, defaultTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		all := new(apiv1.GetUsageResponse)
		for more := true; more; more = request.FirstDay != "" {
			page, err := c.Insight().GetUsage(ctx, request)
			if err != nil {
				return err
			}
			all.Rows, request.FirstDay = append(all.Rows, page.Rows...), page.NextDay
			all.Withheld, all.InDoubt = all.Withheld || page.Withheld, cmp.Or(all.InDoubt, page.InDoubt)
			if page.LowerBound != "" {
				all.LowerBound = strings.TrimPrefix(all.LowerBound+"; "+page.LowerBound, "; ")
			}
		}
		if all.Withheld {
			fmt.Fprintln(cmd.ErrOrStderr(), "Rows that an earlier release wrote are left out, since a removed tenant may have had this name. An administrator sees them.")
		}
		if all.InDoubt != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "Some of today's bytes are withheld: %s.\n", all.InDoubt)
		}
		if all.LowerBound != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "These figures are lower bounds: %s.\n", all.LowerBound)
		}
		if *asCSV {
			return writeUsageCSV(cmd.OutOrStdout(), all.Rows)
		}
		return emitAnswer(cmd, all, func(w io.Writer) { showUsage(w, all.Rows) })
	})
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}

func showUsage(w io.Writer, rows []*apiv1.UsageRow) {
	sums := map[[2]string]coflow.Bytes{}
	for _, r := range rows {
		key := [2]string{r.Tenant, r.Application}
		if r.Bytes == coflow.Withheld || sums[key] == coflow.Withheld {
			sums[key] = coflow.Withheld
		} else {
			sums[key] += coflow.Bytes(r.Bytes)
		}
	}
	t := newTable(w, "tenant", "application", "delivered")
	for _, key := range slices.SortedFunc(maps.Keys(sums), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		t.row(cmp.Or(key[0], "-"), cmp.Or(key[1], "-"), sums[key].RoundedCount())
	}
	t.flush()
}

// formulaStart matches what a spreadsheet would run, also one that splits at semicolons, and so sees no quotes around a field.
var formulaStart = regexp.MustCompile(`(^|;)([\s"]*[=+@-])`)

func writeUsageCSV(w io.Writer, rows []*apiv1.UsageRow) error {
	records := [][]string{{"day", "tenant", "application", "bytes"}}
	for _, r := range rows {
		application := formulaStart.ReplaceAllString(r.Application, "$1'$2")
		count := fmt.Sprint(r.Bytes)
		if r.Bytes == coflow.Withheld { // A spreadsheet would add -1 to its sum.
			count = coflow.Bytes(r.Bytes).RoundedCount()
		}
		records = append(records, []string{r.Day, r.Tenant, application, count})
	}
	return csv.NewWriter(w).WriteAll(records)
}
