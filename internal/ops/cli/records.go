package cli

// This file has what list and explain do with the records of ended coflows.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// recordFlags choose records.
type recordFlags struct{ since, until, application string }

func addRecordFlags(cmd *cobra.Command) *recordFlags {
	f := new(recordFlags)
	cmd.Flags().StringVar(&f.since, "since", "", "only coflows that ran at or after this `time`: 2h or 3d ago, or 14:00, 2027-01-31 or 2027-01-31T14:00 in local time")
	cmd.Flags().StringVar(&f.until, "until", "", "only coflows that ran at or before this `time`")
	cmd.Flags().StringVar(&f.application, "app", "", "only this `application`: the start of its coflows' names up to a slash, or one of their first three parts, such as Spark's ID")
	return f
}

func (f *recordFlags) areGiven() bool { return *f != recordFlags{} }

func (f *recordFlags) filter(tenant string, now time.Time) (filter *apiv1.RecordFilter, err error) {
	filter = &apiv1.RecordFilter{Tenant: tenant, Application: f.application}
	filter.Since, err = parseMoment("since", f.since, now)
	if err != nil {
		return nil, err
	}
	filter.Until, err = parseMoment("until", f.until, now)
	if err != nil || filter.Since == nil || filter.Until == nil {
		return filter, err
	}
	// At 14:02, 13:55 is today's and 14:05 would be yesterday's.
	if next := filter.Until.AsTime().In(now.Location()).AddDate(0, 0, 1); isTimeOfDay(f.until) && filter.Until.AsTime().Before(filter.Since.AsTime()) {
		filter.Until = timestamppb.New(next)
	}
	if filter.Until.AsTime().Before(filter.Since.AsTime()) {
		return nil, badInputf("--until %s is before --since %s", f.until, f.since)
	}
	return filter, nil
}

func isTimeOfDay(text string) bool {
	return strings.Contains(text, ":") && !strings.Contains(text, "-")
}

// parseMoment returns nil for an empty text. A time of day is the last that has been.
func parseMoment(flag, text string, now time.Time) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return timestamppb.New(now.Add(-ago)), nil
	}
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		return timestamppb.New(now.AddDate(0, 0, -int(days))), nil
	}
	whole := strings.Replace(text, " ", "T", 1)
	if isTimeOfDay(text) {
		whole = now.Format("2006-01-02T") + text
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if at, err := time.ParseInLocation(layout, whole, now.Location()); err == nil {
			if isTimeOfDay(text) && at.After(now) {
				at = at.AddDate(0, 0, -1)
			}
			return timestamppb.New(at), nil
		}
	}
	return nil, badInputf("--%s %q is no time: write it like 2h, 3d, 14:00, 2027-01-31 or 2027-01-31T14:00", flag, text)
}

// eachRecordPage visits up to limit records, or all if that is 0, and returns the page that says most of what they may lack,
// with the gaps of all pages.
// The time limit holds for each page, since an export may be long.
func eachRecordPage(cmd *cobra.Command, c *client.Client, filter *apiv1.RecordFilter, limit int, visit func([]*apiv1.Record) error) (*apiv1.ListRecordsResponse, error) {
	const pageSize = 1000
	timeout, _ := cmd.Flags().GetDuration("timeout")
	request, lacking := &apiv1.ListRecordsRequest{Filter: filter, Limit: pageSize}, new(apiv1.ListRecordsResponse)
	for seen := 0; ; {
		if limit > 0 {
			request.Limit = uint32(min(limit-seen, pageSize))
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), cmp.Or(timeout, time.Duration(coflow.Never)))
		page, err := c.Insight().ListRecords(ctx, request)
		cancel()
		if err != nil {
			return nil, err
		}
		gaps := lacking.Gaps
		if lengthOf(page.Gaps) > lengthOf(gaps) {
			lacking = page
		} else {
			gaps = page.Gaps
		}
		lacking.Gaps = withGaps(lacking.Gaps, gaps)
		seen, request.Page = seen+len(page.Records), page.Next
		if err := visit(page.Records); err != nil || page.Next == "" || seen == limit && limit > 0 {
			return lacking, err
		}
	}
}

// withGaps returns the fewest gaps that cover two lists, oldest first. Only the page that meets a mixed sum or a bad file names it.
func withGaps(some, others []*apiv1.Gap) (all []*apiv1.Gap) {
	byStart := func(a, b *apiv1.Gap) int { return a.Since.AsTime().Compare(b.Since.AsTime()) }
	for _, g := range slices.SortedFunc(slices.Values(slices.Concat(some, others)), byStart) {
		if last := len(all) - 1; last < 0 || all[last].Until.AsTime().Before(g.Since.AsTime()) {
			all = append(all, g)
		} else if all[last].Until.AsTime().Before(g.Until.AsTime()) {
			all[last].Until = g.Until
		}
	}
	return all
}

func lengthOf(gaps []*apiv1.Gap) (seconds float64) {
	for _, g := range gaps {
		seconds += g.Until.AsTime().Sub(g.Since.AsTime()).Seconds()
	}
	return seconds
}

func warnOfGaps(cmd *cobra.Command, mayLack string) {
	if mayLack != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), mayLack)
	}
}

// exportRecords writes each page as it comes.
func exportRecords(cmd *cobra.Command, c *client.Client, filter *apiv1.RecordFilter, limit int) error {
	lacking, err := eachRecordPage(cmd, c, filter, limit, func(records []*apiv1.Record) error {
		var lines []byte
		for _, r := range records {
			line, err := apiJSON(r)
			if err != nil {
				return err
			}
			lines = append(append(lines, line...), '\n')
		}
		_, err := cmd.OutOrStdout().Write(lines)
		return err
	})
	warnOfGaps(cmd, lacking.GetMayLack())
	return err
}

// listRecords shows the matching coflows that have not ended, and then the records.
func listRecords(ctx context.Context, cmd *cobra.Command, c *client.Client, f client.Filter, filter *apiv1.RecordFilter) error {
	running, inferred, err := listRunning(ctx, c, f, filter)
	if err != nil {
		return err
	}
	all := new(apiv1.ListRecordsResponse)
	lacking, err := eachRecordPage(cmd, c, filter, f.Limit, func(records []*apiv1.Record) error {
		all.Records = append(all.Records, records...)
		return nil
	})
	if err != nil {
		return err
	}
	hasEnded := func(cf client.Coflow) bool {
		return slices.ContainsFunc(all.Records, func(r *apiv1.Record) bool { return r.Id == uint64(cf.ID) })
	}
	running, inferred = slices.DeleteFunc(running, hasEnded), slices.DeleteFunc(inferred, hasEnded)
	all.Gaps, all.MayLack = lacking.Gaps, lacking.MayLack
	answer := map[string]any{"coflows": running, "inferred": inferred}
	if wantsJSON(cmd) {
		var members map[string]json.RawMessage
		text, err := apiJSON(all)
		if err = cmp.Or(err, json.Unmarshal(text, &members)); err != nil {
			return err
		}
		answer["records"], answer["gaps"], answer["may_lack"] = members["records"], members["gaps"], members["may_lack"]
	}
	defer warnOfGaps(cmd, all.MayLack)
	return emit(cmd, answer, func(w io.Writer) {
		t := newTable(w, "id", "tenant", "name", "state", "began", "delivered", "time", "waited", "behind")
		for _, cf := range slices.Concat(running, inferred) {
			t.row(cf.ID, cf.Tenant, cf.Name, cf.State, cf.RegisteredAt.Local().Format(time.DateTime), deliveredBytes(cf), lifetime(cf), "-", "-")
		}
		for _, r := range all.Records {
			id, state := fmt.Sprint(r.Id), stateWord(client.State(r.State), r.Inferred)
			if r.Id == 0 {
				id, state = "-", fmt.Sprint(r.Spent.Coflows, " summed")
			}
			t.row(append([]any{id, cmp.Or(r.Tenant, "-"), cmp.Or(r.Name, "-"), state, r.BeganAt.AsTime().Local().Format(time.DateTime)}, spentCells(r.Spent)...)...)
		}
		t.flush()
	})
}

// listRunning returns the queued and the active coflows that a filter matches.
func listRunning(ctx context.Context, c *client.Client, f client.Filter, filter *apiv1.RecordFilter) (registered, inferred []client.Coflow, err error) {
	states := slices.DeleteFunc([]client.State{client.Queued, client.Active}, func(s client.State) bool { return len(f.States) > 0 && !slices.Contains(f.States, s) })
	if len(states) == 0 || filter.Since.AsTime().After(time.Now()) {
		return []client.Coflow{}, []client.Coflow{}, nil
	}
	matching := func(all []client.Coflow) []client.Coflow {
		all = slices.DeleteFunc(all, func(cf client.Coflow) bool {
			path := cf.Name
			if on := strings.LastIndex(path, " on "); cf.Inferred && on >= 0 {
				path = path[:on]
			}
			return filter.Until != nil && cf.RegisteredAt.After(filter.Until.AsTime()) || filter.Application != "" && !history.InApplication(path, filter.Application)
		})
		return all[:min(len(all), cmp.Or(f.Limit, len(all)))]
	}
	if inferred, err = c.ListInferred(ctx, client.Filter{Tenant: f.Tenant, States: states}); err != nil {
		return nil, nil, err
	}
	registered, err = c.List(ctx, client.Filter{Tenant: f.Tenant, States: states})
	if connect.CodeOf(err) == connect.CodeInvalidArgument { // The tenant has been removed, and only its records are left.
		return []client.Coflow{}, inferred, nil
	}
	return matching(registered), matching(inferred), err
}

// stateWord is a state as people are shown it. No job could have verified an inferred coflow, so that has merely ended.
func stateWord(s client.State, inferred bool) string {
	if inferred && s == client.Unverified {
		return "ended"
	}
	return s.String()
}

func fromSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

// spentCells returns the columns delivered, time, waited and behind.
func spentCells(s *apiv1.Spent) []any {
	delivered, waited, behind := coflow.Bytes(s.Bytes).Rounded(), fromSeconds(s.WaitedSeconds).String(), "-"
	if s.BytesAreLowerBound {
		delivered = "at least " + delivered
	}
	if s.TimesAreLowerBound {
		waited = "at least " + waited
	}
	if len(s.Ahead) > 0 {
		behind = fmt.Sprintf("%s (%.0f%%)", cmp.Or(s.Ahead[0].Tenant, "others"), 100*s.Ahead[0].Seconds/s.WaitedSeconds)
	}
	return []any{delivered, fromSeconds(s.Seconds), waited, behind}
}

func showSum(w io.Writer, answer *apiv1.SumRecordsResponse) {
	fmt.Fprintln(w, wrap(answer.Verdict, 0))
	showFindings(w, answer.Findings)
	groups := func(heading string, all []*apiv1.RecordGroup) {
		if len(all) < 2 {
			return
		}
		fmt.Fprintln(w)
		t := newTable(w, heading, "coflows", "delivered", "time", "waited", "behind")
		for _, g := range all {
			t.row(append([]any{cmp.Or(g.Query, g.Tenant, "-"), g.Spent.Coflows}, spentCells(g.Spent)...)...)
		}
		t.flush()
	}
	groups("tenant", answer.Tenants)
	groups("query", answer.Queries)
	if len(answer.Coflows) > 0 {
		fmt.Fprintln(w)
		t := newTable(w, "id", "name", "delivered", "time", "waited", "behind")
		for _, r := range answer.Coflows {
			t.row(append([]any{r.Id, r.Name}, spentCells(r.Spent)...)...)
		}
		t.flush()
	}
}
