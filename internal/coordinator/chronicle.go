package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/inferred"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The leader makes the records of ended coflows once a second, on the survey's goroutine. See package history.
//
// Invariant: under the chronicle's lock, each coflow that the log has ended in this term is in exactly one of networkTimes, the scribe's
// open sums, and the store. That lock comes before the registry's and the inferrer's, and nothing that schedules takes it.
//
// The chronicle's clocks stand still unless a majority confirms that this member leads. So a leader that was paused or cut off
// vouches for no time after that, and does not take it for its hosts' silence.

const (
	// maxRecalled is how many of each tenant's ended coflows a new leader looks at, for records that are missing.
	maxRecalled = 2000
	// keptTinyTimes is for at least how many coflows without a record an explanation can say where their time went.
	keptTinyTimes = 1 << 17
	// confirmWithin keeps a slow majority from holding up the survey. The clocks then wait for the next round.
	confirmWithin = survey.Period / 2
)

type chronicle struct {
	recovered chan struct{} // closed when recoverEnded has ended

	mu     sync.Mutex
	scribe *history.Scribe
	ledAt  coflow.Time                       // on the monotonic clock, the last time at which this member is known to have led
	wall   coflow.Time                       // the scribe's time, which is no later
	tiny   [2]map[coflow.ID]plan.NetworkTime // of the coflows that have lately been summed, and of those before them
}

// beginChronicle comes before any call. A new cluster's first stream begins with its life, since no coflow can have ended yet.
func (t *term) beginChronicle(isNewCluster bool) {
	c := &t.chronicle
	c.ledAt, c.wall, c.recovered = clock.Now(), wallTime(), make(chan struct{})
	since := c.wall
	if isNewCluster {
		since = min(since, beginningOf(t.Setup()))
	}
	c.scribe = history.NewScribe(t.number, since)
	t.records.Offer(c.scribe.Write(c.wall, nil, true))
}

// beginningOf returns when a cluster's life began, which its name says in milliseconds.
func beginningOf(setup *registry.Setup) coflow.Time {
	return coflow.Time(setup.Life()) * time.Millisecond
}

// Chronicle runs under the registry's lock. What the log applies once the term is over may be the next leader's to write.
func (t *term) Chronicle(was, is registry.Coflow, isSettled bool) {
	if t.ctx.Err() == nil {
		t.monitoring.spent.chronicle(was, is, isSettled)
	}
}

// recoverEnded has the records made that earlier leaders have not left. It waits for the history's disk, so nothing may wait long for it.
func (t *term) recoverEnded() {
	defer close(t.chronicle.recovered)
	all := registry.Caller{Admin: true}
	search := t.state.search(registry.Query{By: all, States: []coflow.State{coflow.Complete}})
	lately := slices.Collect(search.Lately(maxRecalled))
	endings := func(yield func(history.Ending) bool) {
		for _, cf := range lately {
			if !yield(history.Ending{ID: cf.ID, Tenant: cf.Tenant, At: cf.EndedAt}) {
				return
			}
		}
	}
	lacking := map[coflow.ID]bool{}
	for _, id := range t.records.Lacks(t.ctx, endings, t.unwritten(all, 0)) {
		lacking[id] = true
	}
	t.monitoring.spent.recover(lately, lacking)
}

// recordEnded returns each coflow that has ended in this term once.
func (t *term) recordEnded(final bool) (ended []survey.Ended) {
	now, wall := clock.Now(), wallTime()
	ctx, cancel := context.WithTimeout(t.ctx, confirmWithin)
	leads := !final && t.replica.Confirm(ctx) == nil
	cancel()
	c := &t.chronicle
	c.mu.Lock()
	defer c.mu.Unlock()
	settled, oldestLeft := t.monitoring.spent.takeSettled(final)
	if leads {
		c.ledAt, c.wall = now, min(wall-history.ToldWithin, oldestLeft)+history.ToldWithin
	}
	var records []*history.Record
	t.eachEnded(settled, func(e endedTime) {
		r := t.recordOf(e)
		if !e.recovered {
			ended = append(ended, survey.Ended{Coflow: e.coflow, Spent: e.spent})
		}
		if !e.recovered || history.Matters(r) { // The last leader may have summed it.
			records = append(records, r)
		}
	})
	for _, cf := range t.inferrer.review(c.ledAt) {
		t.recorder.recordInferred(cf)
		r, spent := t.recordOfInferred(cf)
		records, ended = append(records, r), append(ended, survey.Ended{Coflow: asRegistered(cf), Spent: spent})
	}
	t.writeRecords(records, final)
	for _, r := range records {
		if r.Stamp == 0 && !r.Inferred && !r.Recovered {
			if c.tiny[0] == nil || len(c.tiny[0]) == keptTinyTimes {
				c.tiny = [2]map[coflow.ID]plan.NetworkTime{{}, c.tiny[0]}
			}
			c.tiny[0][coflow.ID(r.Id)] = plan.NetworkTime{Busy: time.Duration(r.Alone + r.Waited), Alone: time.Duration(r.Alone)}
		}
	}
	return ended
}

// writeRecords needs the chronicle's lock.
func (t *term) writeRecords(records []*history.Record, final bool) {
	if parcel := t.chronicle.scribe.Write(t.chronicle.wall, records, final); parcel != nil {
		t.records.Offer(parcel)
	}
}

// eachEnded looks up the coflows that have ended under earlier leaders. One that is no longer kept is left to that leader's gap.
func (t *term) eachEnded(all []endedTime, visit func(endedTime)) {
	for _, e := range all {
		if !e.coflow.State.Ended() {
			t.state.read(func(r *registry.Registry) { e.coflow, _ = r.Get(registry.Caller{Admin: true}, e.coflow.ID) })
		}
		if e.coflow.State.Ended() {
			visit(e)
		}
	}
}

// ownerOf also knows a tenant that has been removed since its coflow ended.
func (t *term) ownerOf(id coflow.Tenant) history.Owner {
	setup := t.Setup()
	tenant, known := setup.Tenant(id)
	if !known {
		t.state.read(func(r *registry.Registry) { tenant.Name = r.TenantName(id) })
	}
	return history.Owner{Name: tenant.Name, Number: id, Branch: setup.Forks.OfTenant(id)}
}

func (t *term) recordOf(e endedTime) *history.Record {
	cf := e.coflow
	owner, name := t.ownerOf(cf.Tenant), validText(cf.Name)
	took := max(cf.EndedAt-cf.RegisteredAt, 0)
	queued := took
	if cf.AdmittedAt != 0 && cf.AdmittedAt != coflow.Never {
		queued = min(max(cf.AdmittedAt-cf.RegisteredAt, 0), took)
	}
	alone := min(e.spent.Alone, took-queued)
	waited := min(e.spent.Waited(), took-queued-alone)
	r := &history.Record{
		Id: uint64(cf.ID), Tenant: owner.Name, TenantNumber: uint32(owner.Number), TenantBranch: uint64(owner.Branch),
		Name: name, Application: registry.ApplicationOf(name), Job: validText(cf.Job), State: uint32(cf.State), Reason: validText(cf.Reason),
		BeganAt: int64(cf.RegisteredAt), EndedAt: int64(cf.EndedAt), Bytes: int64(cf.Service), BytesAreLowerBound: cf.LowerBound,
		Queued: int64(queued), Alone: int64(alone), Waited: int64(waited), Recovered: e.recovered || e.hurried, Late: e.recovered,
	}
	if waited == 0 {
		return r
	}
	worst := history.PortWait{Host: e.spent.Host}
	if len(e.waits) > 0 {
		var ahead map[coflow.Tenant]time.Duration
		ahead, worst = history.Blame(e.waits, alone, waited)
		byName := make(map[string]time.Duration, len(ahead))
		for id, part := range ahead {
			byName[t.ownerOf(id).Name] += part
		}
		r.Ahead = history.Ahead(byName)
	}
	host, _ := t.Setup().Host(worst.Host)
	r.WorstHost, r.WorstIsEgress = host.Name, worst.Egress
	return r
}

func (t *term) recordOfInferred(cf inferred.Coflow) (*history.Record, plan.NetworkTime) {
	e := endedTime{coflow: asRegistered(cf), spent: cf.NetworkTime()}
	for _, p := range cf.Parts {
		e.addWaits(p.Host, &p.Ports, p.Capacity, p.Waits)
	}
	r := t.recordOf(e)
	r.Inferred, r.Application, r.Reason = true, validText(cf.Application), ""
	return r, e.spent
}

// unwritten returns what the store lacks of this term's records. With an ID, that is only one coflow's.
func (t *term) unwritten(by registry.Caller, id coflow.ID) history.Unwritten {
	t.chronicle.mu.Lock()
	own, pending := t.chronicle.scribe.Unwritten(), t.monitoring.spent.pending(id)
	t.chronicle.mu.Unlock()
	own.CopiedAt = t.copiedAt()
	if setup := t.Setup(); setup.Era == 0 { // Otherwise it has lost or restored its disks, and may have had any past.
		own.FormedAt = beginningOf(setup)
	}
	t.eachEnded(pending, func(e endedTime) {
		if !by.Owns(e.coflow.Tenant) {
			return
		}
		if r := t.recordOf(e); !e.recovered || history.Matters(r) {
			own.Records = append(own.Records, r)
		}
	})
	return own
}

// tinyTime returns the zero value unless this term has summed the coflow.
func (c *chronicle) tinyTime(id coflow.ID) plan.NetworkTime {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.tiny[0][id], c.tiny[1][id])
}
