package coordinator

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const usageRowsPerPage = 10_000

func (s insightService) GetUsage(ctx context.Context, request *apiv1.GetUsageRequest) (*apiv1.GetUsageResponse, error) {
	if err := s.confirm(ctx); err != nil {
		return nil, err
	}
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	days := [2]registry.Day{0, math.MaxUint32}
	for i, text := range []string{request.FirstDay, request.LastDay} {
		day, err := time.Parse(time.DateOnly, text)
		if err != nil && text != "" {
			return nil, invalid("usage: %q is no date like 2027-01-31", text)
		}
		if err == nil {
			days[i] = registry.Day(max(day.Unix(), 0) / secondsPerDay)
		}
	}
	if days[1] < days[0] {
		return nil, invalid("usage: the last day, %s, is before the first, %s", request.LastDay, request.FirstDay)
	}
	inDoubt, err := call.term.withheldCoflows(call.by)
	if err != nil {
		return nil, err
	}
	isInContact := func(h registry.Host) bool {
		return !call.term.isSilent(h) && call.term.usage.isFresh(clock.Now(), h.ID)
	}
	var rows []registry.Usage
	var next registry.Day
	answer := new(apiv1.GetUsageResponse)
	call.term.state.read(func(r *registry.Registry) {
		rows, next = r.Usage(call.by, days[0], days[1], usageRowsPerPage)
		today, last := registry.DayOf(wallTime()), min(days[1], next-1) // With no next page, that wraps around to the highest.
		hasToday := days[0] <= today && today <= last
		shown := registry.Span{First: days[0], Last: last}
		answer.LowerBound = whyLowerBound(r.Gaps(shown), r.Covers(shown, today, isInContact))
		if len(inDoubt) > 0 && hasToday {
			rows, answer.InDoubt = r.WithholdRows(rows, today, inDoubt), s.whyInDoubt()
		}
		answer.Withheld = r.WithholdsUsage(call.by, days[0], days[1])
	})
	registry.SortUsage(rows)
	for _, u := range rows {
		answer.Rows = append(answer.Rows, &apiv1.UsageRow{Day: showDay(u.Day), Tenant: u.Tenant, Application: u.Application, Bytes: int64(u.Bytes)})
	}
	if next != 0 {
		answer.NextDay = showDay(next)
	}
	return answer, nil
}

func whyLowerBound(gaps []registry.Span, isCovered bool) string {
	var reasons []string
	var days registry.Day
	for _, gap := range gaps {
		days += gap.Last - gap.First + 1
	}
	if days == 1 {
		reasons = append(reasons, "on "+showDay(gaps[0].First)+" a host may have lost its last records")
	} else if days > 1 {
		reasons = append(reasons, fmt.Sprintf("on %d days from %s to %s a host may have lost its last records", days, showDay(gaps[0].First), showDay(gaps[len(gaps)-1].Last)))
	}
	if !isCovered {
		reasons = append(reasons, "a host is out of contact, and may have more to tell")
	}
	return strings.Join(reasons, "; ")
}

const secondsPerDay = 24 * 60 * 60

func showDay(day registry.Day) string {
	return time.Unix(int64(day)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}
