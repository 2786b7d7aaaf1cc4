package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

const (
	defaultPatience = 2 * time.Minute
	defaultIdle     = 10 * time.Minute
	voidAbove       = 0.05                 // of the backlogged time, in stalls of machines and paths
	anySkew         = 365 * 24 * time.Hour // stands for clocks that do not agree at all
)

// A merge is the second stage: every host's digest, and the history, arranged by coflow.
type merge struct {
	run        record.Run
	length     time.Duration
	grid       time.Duration
	clockError time.Duration // how far two machines' readings of one moment may differ
	patience   time.Duration

	searchLimit int
	tangled     atomic.Int64 // So many searches have run out of steps.

	digests    []*digest
	missing    int // hosts whose applications' events may be incomplete
	gapped     int // hosts whose gates dropped events while their agents ran
	faults     []record.Fault
	stalls     stalls // those long enough to excuse a backlog
	everyStall stalls
	staleness  report.Histogram
	trouble    spans // when a time-out may not have been running
	unheard    spans // when a leader may not have heard every host

	changes     map[setting][]record.Change
	otherPolicy []spans // by host, when it may have run a policy that the operator had switched to

	registrations []*registration
	coflows       []*coflowRecord // by ID
	tenants       []string        // sorted
	weights       []float64

	mu sync.Mutex
	evidence
	stalled map[coflow.ID]time.Duration
}

// evidence is what the checks have found so far.
type evidence struct {
	exactlyOnce, complete, durable, rollback, capacity, floor, progress, share, noDrop tally

	lastByte coflow.Time   // the last delivery
	backlog  backlogCounts // summed over coflows
}

// A registration is every call about one tenant's name for a coflow, in order of start.
type registration struct {
	tenant, name string
	calls        []record.Call
}

// A coflowRecord is all that is known of one coflow.
type coflowRecord struct {
	id     coflow.ID
	tenant int           // into merge.tenants, or -1 if no recorded client registered it
	calls  []record.Call // of its registration
	flows  []flow        // by ID, then attempt
	// horizon is when the record of some application that had a part in it stops, or coflow.Never.
	horizon coflow.Time
}

// A flow joins the records of its two ends. One of them is nil if no application there took part.
type flow struct {
	key      coflow.FlowKey
	out      *sending
	in       *receiving
	src, dst coflow.Host // src is unknown without out

	tenant  int
	present spans   // when it may have been backlogged, for counting who crowds a port
	claims  []claim // when it surely accrued a share
}

func newMerge(run record.Run, digests []*digest, history *record.History) *merge {
	m := &merge{
		run: run, length: run.End - run.Start, grid: fineGrid, clockError: 2 * run.Skew, patience: cmp.Or(run.Patience, defaultPatience),
		digests: digests, tenants: slices.Sorted(maps.Keys(run.Weights)), stalled: map[coflow.ID]time.Duration{},
	}
	if run.Skew < 0 {
		m.clockError = anySkew
	}
	for _, name := range m.tenants {
		m.weights = append(m.weights, run.Weights[name])
	}
	m.takeFaults(history)
	m.takeChanges(history)
	m.unheard = m.findUnheard(history.Calls)

	byID := map[coflow.ID]*coflowRecord{}
	find := func(id coflow.ID) *coflowRecord {
		if byID[id] == nil {
			byID[id] = &coflowRecord{id: id, tenant: -1, horizon: coflow.Never}
		}
		return byID[id]
	}
	m.takeCalls(history.Calls, find)
	for _, d := range digests {
		m.takeDigest(d, find)
	}
	m.coflows = slices.SortedFunc(maps.Values(byID), func(a, b *coflowRecord) int { return cmp.Compare(a.id, b.id) })
	return m
}

// takeCalls groups the clients' calls by registration, and gives each coflow its own.
func (m *merge) takeCalls(calls []record.Call, find func(coflow.ID) *coflowRecord) {
	calls = slices.Clone(calls)
	slices.SortStableFunc(calls, func(a, b record.Call) int { return cmp.Compare(a.Start, b.Start) })
	byName := map[[2]string]*registration{}
	byID := map[coflow.ID]*registration{}
	for i := range calls {
		c := &calls[i]
		c.Start -= m.run.Start
		c.End -= m.run.Start
		if c.Op != record.Register {
			continue
		}
		r := byName[[2]string{c.Tenant, c.Name}]
		if r == nil || c.Name == "" {
			r = &registration{tenant: c.Tenant, name: c.Name}
			byName[[2]string{c.Tenant, c.Name}] = r
			m.registrations = append(m.registrations, r)
		}
		r.calls = append(r.calls, *c)
		if !acknowledges(*c) {
			continue
		}
		if first := byID[c.Coflow]; first == nil {
			byID[c.Coflow] = r
		} else if first != r {
			m.durable.breach(c.End, "coflow %d was given to %v and to %v", c.Coflow, first, r)
		}
	}
	for _, c := range calls {
		r := byID[c.Coflow]
		if c.Op == record.Get && c.Name != "" {
			r = byName[[2]string{c.Tenant, c.Name}]
		}
		if r != nil && c.Op != record.Register {
			r.calls = append(r.calls, c)
		}
	}
	for id, r := range byID {
		slices.SortStableFunc(r.calls, func(a, b record.Call) int { return cmp.Compare(a.Start, b.Start) })
		s := find(id)
		s.tenant = slices.Index(m.tenants, r.tenant)
		s.calls = slices.DeleteFunc(slices.Clone(r.calls), func(c record.Call) bool { return c.Coflow != id })
	}
}

func (r *registration) String() string { return fmt.Sprintf("%q of tenant %s", r.name, r.tenant) }

// acknowledges reports whether a call is a registration that was answered with a coflow.
func acknowledges(c record.Call) bool {
	return c.Op == record.Register && c.Result == record.Answered && c.Coflow != 0 && c.State != coflow.Unknown
}

// takeDigest adds one host's findings, and its ends of flows, to the merge. The digest is nil for a host with no record.
func (m *merge) takeDigest(d *digest, find func(coflow.ID) *coflowRecord) {
	if d == nil || d.appLost != coflow.Never {
		m.missing++
	}
	if d == nil {
		return
	}
	// The events that a killed agent takes with it end with the next agent's start, or never.
	dropped := func(x span) bool {
		return x.from != always && 0 < x.to && x.to < m.length && !slices.Contains(d.starts, x.to)
	}
	if slices.ContainsFunc(d.blind, dropped) {
		m.gapped++
	}
	m.grid = max(m.grid, d.grid)
	m.capacity.add(d.capacity)
	m.checkExcess(d)
	m.checkLeases(d)
	m.floor.add(d.floor)
	m.staleness.Merge(&d.staleness)
	m.exactlyOnce.add(d.payload)
	for _, out := range d.sends {
		if out.opened != coflow.Never {
			s := find(out.key.Coflow)
			s.flows = append(s.flows, flow{key: out.key, out: out, src: d.host, dst: out.to})
		}
	}
	for _, in := range d.receives {
		if in.opened != coflow.Never || len(in.reading) > 0 {
			s := find(in.key.Coflow)
			s.flows = append(s.flows, flow{key: in.key, in: in, dst: d.host})
		}
	}
}

// join pairs the ends of a coflow's flows.
func (m *merge) join(s *coflowRecord) {
	slices.SortStableFunc(s.flows, func(a, b flow) int {
		return cmp.Or(cmp.Compare(a.key.Flow, b.key.Flow), cmp.Compare(a.key.Attempt, b.key.Attempt), cmp.Compare(a.dst, b.dst))
	})
	joined := s.flows[:0]
	for _, f := range s.flows {
		f.tenant = s.tenant
		s.horizon = min(s.horizon, m.horizon(&f))
		n := len(joined) - 1
		switch {
		case n < 0 || joined[n].key != f.key || joined[n].dst != f.dst:
			joined = append(joined, f)
		case f.in != nil:
			joined[n].in = f.in
		case joined[n].out == nil:
			joined[n].out = f.out
			joined[n].src = f.src
		default:
			joined = append(joined, f)
		}
	}
	s.flows = slices.Clone(joined)
}

// assumeListening makes each receiver one that was waiting for its flow from the start, even if the flow never reached it.
func (m *merge) assumeListening(s *coflowRecord) {
	for i := range s.flows {
		f := &s.flows[i]
		if !m.run.Listening || f.out == nil || m.digests[f.dst] == nil {
			continue
		}
		in := receiving{lifetime: notOpened}
		if f.in != nil {
			in = *f.in
		}
		in.reading = union(append([]span{{f.out.opened, in.opened}}, in.reading...))
		f.in = &in
	}
}

// horizon is the time up to which the applications' events about a flow are all there.
func (m *merge) horizon(f *flow) coflow.Time {
	switch {
	case m.digests[f.dst] == nil:
		return always
	case f.out == nil:
		return m.digests[f.dst].appLost
	}
	return min(m.digests[f.src].appLost, m.digests[f.dst].appLost)
}

// findings makes all the checks that need more than one host.
func (m *merge) findings() report.Findings {
	parallel(len(m.coflows), func(i int) {
		s := m.coflows[i]
		e := new(evidence)
		m.join(s)
		m.checkDelivery(s, &e.exactlyOnce)
		m.checkCompletion(s, &e.complete)
		m.checkEnding(s, &e.complete)
		m.checkRollback(s, &e.rollback)
		m.assumeListening(s) // not before: a receiver that never learned of a flow has no end to be told of
		stall := m.checkProgress(s, e)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.stalled[s.id] = stall
		m.evidence.add(e)
	})
	parallel(len(m.registrations), func(i int) {
		e := new(evidence)
		m.checkHistory(m.registrations[i], e)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.evidence.add(e)
	})
	m.checkAdmission()
	shares := m.checkShares()
	var onsets []time.Duration
	for _, f := range m.faults {
		onsets = append(onsets, f.Start)
	}

	return report.Findings{
		Promises: m.verdicts(), Shares: shares, Utilisation: m.utilisation(), Stalls: m.stalled, Staleness: m.staleness.Summary(),
		Onsets: onsets,
		Excused: report.Excused{
			BacklogMS: report.MS(m.backlog.all), FaultMS: report.MS(m.backlog.fault),
			StallMS: report.MS(m.backlog.machine), PathMS: report.MS(m.backlog.path), UnrecordedMS: report.MS(m.backlog.unrecorded),
			FlowBacklogMS: report.MS(m.backlog.flows), FlowStallMS: report.MS(m.backlog.flowsStalled), FlowSlowPathMS: report.MS(m.backlog.flowsSlow),
		},
	}
}

func (e *evidence) add(more *evidence) {
	e.exactlyOnce.add(more.exactlyOnce)
	e.complete.add(more.complete)
	e.durable.add(more.durable)
	e.rollback.add(more.rollback)
	e.progress.add(more.progress)
	e.lastByte = max(e.lastByte, more.lastByte)
	e.backlog.add(more.backlog)
}

// verdicts turns the evidence into a verdict for each promise, with a note where the record cannot decide.
func (m *merge) verdicts() map[string]report.Verdict {
	verdicts := map[string]report.Verdict{
		report.ExactlyOnce:         m.exactlyOnce.verdict(0, ""),
		report.CompleteAfterAck:    m.complete.verdict(0, ""),
		report.RegistrationDurable: m.durable.verdict(0, ""),
		report.ServiceRollback:     m.rollback.verdict(rollbackLimit.Seconds(), "s rolled back"),
		report.PortCapacity:        m.capacity.verdict(capacityLimit, "× capacity"),
		report.Floor:               m.floor.verdict(1, "× what the floor allows"),
		report.Progress:            m.progress.verdict(stallLimit.Seconds(), "s without a byte"),
		report.TenantShare:         m.share.verdict(allowedShortfall.Seconds(), "s of its share short"),
		report.NoSilentDrop:        m.noDrop.verdict(0, ""),
	}
	amend := func(name string, change func(*report.Verdict)) {
		v := verdicts[name]
		change(&v)
		verdicts[name] = v
	}
	note := func(name, format string, args ...any) {
		amend(name, func(v *report.Verdict) { v.Note = fmt.Sprintf(format, args...) })
	}
	if m.clockError > 0 {
		note(report.PortCapacity, "the hosts share no clock, so what senders released was not summed by destination")
	}
	if n := m.observers(); n > 0 {
		for _, name := range coflow.NeedEnforcement {
			note(name, "it is suspended while a host only observes, as %d of %d did for some or all of the run", n, len(m.digests))
		}
	}
	if len(m.changes[setting{name: record.Policy}]) > 0 {
		for _, name := range []string{report.Progress, report.TenantShare} {
			note(name, "it is suspended while a host may run another policy, as host 0 did for %v", m.otherPolicy[0].within(span{0, m.length}).length())
		}
	}
	void := func(name, format string, args ...any) {
		amend(name, func(v *report.Verdict) { v.Void = true })
		note(name, format, args...)
	}
	if m.missing > 0 {
		for _, name := range []string{report.ExactlyOnce, report.CompleteAfterAck, report.ServiceRollback, report.Progress, report.TenantShare} {
			void(name, "the applications' record has a gap, or is missing, on %d of %d hosts", m.missing, len(m.digests))
		}
	}
	if m.gapped > 0 {
		for _, name := range []string{report.PortCapacity, report.Floor} {
			void(name, "the gates' record has a gap on %d of %d hosts, whose disks fell behind", m.gapped, len(m.digests))
		}
	}
	if n := m.durable.undecided; n > 0 {
		void(report.RegistrationDurable, "%d histories were too tangled to decide in the steps that each had, at most %d", n, m.searchLimit)
	}
	if n := m.capacity.undecided; n > 0 {
		void(report.PortCapacity, "%d windows went over by bytes that were sent or recorded late, after what may have been a stall too brief for the probes", n)
	}
	if n := m.rollback.undecided; n > 0 {
		void(report.ServiceRollback, "%d counts were too near the limit for a record in steps of %v to decide", n, m.grid)
	}
	if n := m.share.undecided; n > 0 {
		void(report.TenantShare, "%d windows were too near the limit for a record in steps of %v to decide", n, m.grid)
	}
	if m.clockError == anySkew {
		for _, name := range []string{report.ServiceRollback, report.Progress, report.TenantShare} {
			void(name, "it cannot be checked when the hosts' clocks do not agree")
		}
		note(report.CompleteAfterAck, "the hosts' clocks do not agree, so it shows that each flow arrived, but not that it arrived first")
	}
	for _, name := range []string{report.Progress, report.TenantShare} {
		amend(name, func(v *report.Verdict) { v.Waived = m.run.Policy != coflow.Default.String() })
		if stalled := m.backlog.stalled(); stalled > voidAbove {
			// Such a run is no evidence that the promise held. Its violations stand, since stalled time is not in them.
			amend(name, func(v *report.Verdict) { v.Checked = v.Broken })
			void(name, "machines or paths stalled for %.1f%% of the backlogged time: use a size that they can carry", 100*stalled)
		}
	}
	return verdicts
}

// utilisation is the part of all ingress ports that delivered bytes, over time.
func (m *merge) utilisation() report.Series {
	const points = 600
	unit := max(m.grid, coarseGrid)
	step := (m.length/unit/points + 1) * unit
	series := report.Series{StepMS: report.MS(step), Values: make([]float64, m.length/step+1)}
	for _, d := range m.digests {
		if d == nil {
			continue
		}
		for _, in := range d.receives {
			spread(&in.taken, step, series.Values)
		}
	}
	for i, bytes := range series.Values {
		series.Values[i] = report.Round(bytes / (float64(m.run.Capacity) * step.Seconds() * float64(m.run.Hosts)))
	}
	return series
}

// spread adds a curve's bytes to the steps of time in which they fall.
func spread(c *curve, step time.Duration, steps []float64) {
	for mark := range c.marks() {
		steps[min(max(0, int(mark.from/step)), len(steps)-1)] += float64(mark.bytes)
	}
}
