package coordinator

// This file answers from the records of ended coflows. See package history.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/explain"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	defaultRecords, maxRecords = 100, 1000
	// maxSummed keeps a sum to a fifth of a second.
	maxSummed = 20_000
	// A host hears of an end with its next lease, and tells its last row in its next report.
	lastRowsWithin = 2*wire.MaxReportGap + wire.Heartbeat/2
)

func validText(text string) string { return strings.ToValidUTF8(text, "") }

// queryOf confines a tenant to its own records.
func (c call) queryOf(f *apiv1.RecordFilter) (q history.Query, err error) {
	q = history.Query{Tenant: f.GetTenant(), Application: f.GetApplication(), Text: strings.ToLower(f.GetText())}
	if !c.by.Admin {
		if _, err := c.tenant(c.term.Setup(), q.Tenant); err != nil {
			return q, err
		}
		q.Owner = new(c.term.ownerOf(c.by.Tenant))
	}
	if max(len(q.Tenant), len(q.Application), len(q.Text)) > registry.MaxName {
		return q, invalid("filter: give texts of at most %d bytes", registry.MaxName)
	}
	if len(f.GetStates()) > int(coflow.Forgotten) {
		return q, invalid("filter: give each state at most once")
	}
	for _, state := range f.GetStates() {
		if state <= apiv1.State_STATE_UNSPECIFIED || state > apiv1.State_STATE_UNVERIFIED {
			return q, invalid("filter: there is no state %d", state)
		}
		q.States = append(q.States, coflow.State(state))
	}
	q.Since, q.Until = momentOf(f.GetSince()), momentOf(f.GetUntil())
	if q.Until != 0 && q.Until < q.Since {
		return q, invalid("filter: until is before since")
	}
	return q, nil
}

// momentOf returns 0 only for a time that is unset.
func momentOf(t *timestamppb.Timestamp) coflow.Time {
	if t == nil {
		return 0
	}
	const latest = math.MaxInt64/int64(time.Second) - 4
	return max(coflow.Time(min(max(t.Seconds, 0), latest))*time.Second+coflow.Time(t.Nanos), 1)
}

// searchRecords lets each caller have one search at a time, so that the store's few threads are shared.
func (c call) searchRecords(ctx context.Context, id coflow.ID, search func(context.Context, history.Unwritten) history.Page) history.Page {
	select {
	case <-c.term.chronicle.recovered:
	case <-time.After(lastRowsWithin):
	}
	c.term.withPlanner(func(*plan.Planner, coflow.Time) {}) // It may have yet to hear of an end that the caller has been told.
	defer c.term.recordScans.take(c.by)()
	ctx, cancel := context.WithTimeout(ctx, history.GiveUpAfter) // The wait for its turn is not the disk's fault.
	defer cancel()
	return search(ctx, c.term.unwritten(c.by, id))
}

func (s insightService) ListRecords(ctx context.Context, request *apiv1.ListRecordsRequest) (*apiv1.ListRecordsResponse, error) {
	call := callOf(ctx)
	// An export asks for page after page, so this leaves no gap. Its turns at the store limit it.
	end, err := s.enterInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	q, err := call.queryOf(request.Filter)
	if err != nil {
		return nil, err
	}
	below, valid := history.ParsePlace(request.Page)
	if !valid {
		return nil, invalid("page: give the last page's next, or nothing")
	}
	limit := defaultRecords
	if request.Limit > 0 {
		limit = int(min(request.Limit, maxRecords))
	}
	page := call.searchRecords(ctx, 0, func(ctx context.Context, own history.Unwritten) history.Page {
		return s.records.Search(ctx, q, below, limit, own)
	})
	answer := &apiv1.ListRecordsResponse{Next: page.Next.String()}
	answer.Gaps, answer.MayLack = explain.ShowGaps(page)
	for _, r := range page.Records {
		answer.Records = append(answer.Records, explain.ShowRecord(r))
	}
	return answer, nil
}

func (s insightService) SumRecords(ctx context.Context, request *apiv1.SumRecordsRequest) (*apiv1.SumRecordsResponse, error) {
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	q, err := call.queryOf(request.Filter)
	if err != nil {
		return nil, err
	}
	search := func() history.Page {
		return call.searchRecords(ctx, 0, func(ctx context.Context, own history.Unwritten) history.Page {
			return s.records.All(ctx, q, maxSummed, own)
		})
	}
	page := search()
	if q.Application != "" && call.awaitLastRows(ctx, page.Records...) {
		page = search()
	}
	return explain.SumRecords(page), nil
}

// awaitLastRows gives hosts time to say who was ahead of the coflows that have only just ended, and reports whether there were any.
func (c call) awaitLastRows(ctx context.Context, records ...*history.Record) (waited bool) {
	var left time.Duration
	for _, r := range records {
		if r.Recovered && history.IsProvisional(r) {
			left = max(left, c.term.ready+lastRowsWithin-clock.Now())
		} else if r.Id != 0 && history.IsProvisional(r) {
			left = max(left, coflow.Time(r.EndedAt)+lastRowsWithin-wallTime())
		}
	}
	return left > 0 && clock.Pause(ctx, min(left, lastRowsWithin))
}

// findRecord returns a page with the newest record of one coflow, if the caller may see any.
func (c call) findRecord(ctx context.Context, q history.Query) history.Page {
	if !c.by.Admin {
		q.Owner = new(c.term.ownerOf(c.by.Tenant))
	}
	return c.searchRecords(ctx, q.ID, func(ctx context.Context, own history.Unwritten) history.Page {
		return c.term.records.All(ctx, q, 1, own)
	})
}

// addRecord adds what the history knows of an ended coflow.
func (c call) addRecord(ctx context.Context, e *explain.Evidence) {
	if e.Record != nil {
		return
	}
	q := history.Query{ID: e.Coflow.ID, Since: e.Coflow.EndedAt, Until: e.Coflow.RegisteredAt}
	page := c.findRecord(ctx, q)
	if c.awaitLastRows(ctx, page.Records...) {
		page = c.findRecord(ctx, q)
	}
	if len(page.Records) > 0 {
		e.Record = page.Records[0]
	} else {
		e.NetworkTime = c.term.chronicle.tinyTime(e.Coflow.ID)
	}
}

// explainForgotten explains a coflow that only the history may know. If that does not, it adds to the registry's error.
func (c call) explainForgotten(ctx context.Context, q history.Query, notFound error) (*apiv1.ExplainResponse, error) {
	if !errors.Is(notFound, registry.ErrNotFound) {
		return nil, notFound
	}
	page := c.findRecord(ctx, q)
	if len(page.Records) == 0 {
		_, mayLack := explain.ShowGaps(page)
		why := "The history has no record of it either, but a tiny coflow is only in its application's sum. " + mayLack
		return nil, fmt.Errorf("%w. %s", notFound, strings.TrimSpace(why))
	}
	r := page.Records[0]
	e := explain.Evidence{By: c.by, Setup: c.term.Setup(), Summary: c.term.monitoring.summary.Load(), Record: r}
	e.Coflow = registry.Coflow{
		ID: coflow.ID(r.Id), Tenant: coflow.Tenant(r.TenantNumber), Name: r.Name, Job: r.Job, State: coflow.State(r.State), Reason: r.Reason,
		Service: coflow.Bytes(r.Bytes), LowerBound: r.BytesAreLowerBound,
		RegisteredAt: coflow.Time(r.BeganAt), AdmittedAt: coflow.Time(r.BeganAt + r.Queued), EndedAt: coflow.Time(r.EndedAt),
	}
	answer := e.Explain()
	answer.Coflow, _ = c.term.show(e.Coflow, nil)
	answer.Coflow.Tenant = r.Tenant
	return answer, nil
}

// idOfName finds the coflow that has a name now.
func (c call) idOfName(tenant, name string) (id coflow.ID, err error) {
	c.term.state.read(func(r *registry.Registry) {
		var owner coflow.Tenant
		if owner, err = c.tenant(r.Setup(), tenant); err == nil {
			found, exists := r.Named(owner, name)
			id = found.ID
			if !exists {
				err = fmt.Errorf("%w: no coflow named %.256q is kept", registry.ErrNotFound, name)
			}
		}
	})
	return id, err
}
