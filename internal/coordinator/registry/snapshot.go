package registry

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A Snapshot is the registry at one moment. It may be encoded while further commands are applied.
type Snapshot struct {
	setup             *Setup
	lastID            coflow.ID
	quotas            []Quota
	lostQuotas        []Quota
	clock, closedUpTo coflow.Arrival
	reservingTerm     uint64
	live, unsettled   []*record
	cutShortUpTo      coflow.ID
	archives          []endedRun
	ended             []*record // Only a snapshot of protocol 11 or earlier has these.
	fences            []Fence   // one for each tenant
	starts            []plan.Start
	turnover          plan.Turnover
	departures        []departure
	absent            Absent
	jobs              []*pastRuns
	usage             []Usage
	accounts          []hostAccount
	gaps              []Span
	formerPayers      []formerPayer
	usedBatches       []UsedBatch
	intactFrom        coflow.ID // Only a snapshot of protocol 11 has it. Coflows with lower IDs are revived.
}

// Snapshot copies the records of the unfinished coflows, and shares the rest, which the registry copies before it changes them.
// Reads may overlap with it, since it changes nothing that they see.
func (r *Registry) Snapshot() *Snapshot {
	s := &Snapshot{
		setup: r.setup, lastID: r.lastID, reservingTerm: r.reservingTerm,
		turnover: r.turnover, absent: r.absent,
		departures: r.departures, clock: r.clock, closedUpTo: r.closedUpTo, cutShortUpTo: r.cutShortUpTo, usage: r.ledger.all(), usedBatches: r.usedBatches,
		accounts: r.sortedAccounts(), gaps: r.gaps, formerPayers: r.formerPayers, lostQuotas: slices.Clone(r.lostQuotas),
	}
	for _, q := range r.quotas {
		q.redeemed = slices.Clone(q.redeemed)
		s.quotas = append(s.quotas, q)
	}
	for _, t := range r.setup.Tenants {
		s.archives = r.tenants[t.ID].ended.view().appendRuns(s.archives)
		s.jobs = r.tenants[t.ID].jobs.appendTo(s.jobs)
		s.fences = append(s.fences, Fence{t.ID, r.tenants[t.ID].generation})
	}
	s.starts = slices.AppendSeq(make([]plan.Start, 0, len(r.starts)), maps.Values(r.starts))
	r.snapshots++
	s.live, s.unsettled = copyRecords(r.live), copyRecords(r.unsettled)
	return s
}

// copyRecords holds up the log. Each kind of copy has a loop of its own, in which the cache misses overlap.
func copyRecords(byID map[coflow.ID]*record) []*record {
	all := slices.AppendSeq(make([]*record, 0, len(byID)), maps.Values(byID))
	records, states := make([]record, len(all)), make([]liveState, len(all))
	for i, c := range all {
		records[i] = *c
	}
	for i := range records {
		c := &records[i]
		states[i] = *c.live
		c.live, all[i] = &states[i], c
		c.live.progress.Coflow = c.ID
	}
	return all
}

// Encode gives equal bytes for equal states.
func (s *Snapshot) Encode() []byte {
	slices.SortFunc(s.live, byID)
	slices.SortFunc(s.unsettled, byID)
	slices.SortFunc(s.starts, byHost)
	data := appendMessage(appendHeader(make([]byte, 0, s.estimateSize()), compat.Newest), &storev1.Registry{
		Setup: encodeSetup(s.setup), LastId: uint64(s.lastID), Fences: each(s.fences, encodeFence), IntactFrom: uint64(s.intactFrom),
		ReservingTerm: s.reservingTerm, Quotas: each(s.quotas, encodeQuota), Ended: each(s.ended, encodeRecord), Starts: each(s.starts, encodeStart),
		Departures: each(s.departures, encodeDeparture), Turnover: uint64(s.turnover), Clock: uint64(s.clock), ClosedUpTo: uint64(s.closedUpTo),
		CutShortUpTo: uint64(s.cutShortUpTo), LostQuotas: each(s.lostQuotas, encodeQuota),
		Absent: encodeAbsent(s.absent), UsedBatches: each(s.usedBatches, encodeUsedBatch),
		Accounts: each(s.accounts, encodeHostAccount), Gaps: each(s.gaps, encodeSpan), FormerPayers: each(s.formerPayers, encodeFormerPayer),
	})
	// Protobuf messages that are laid end to end merge, so the coflows need not all be converted at once. One may have
	// millions of ranges.
	for one := range slices.Chunk(s.live, 1) {
		data = appendMessage(data, &storev1.Registry{Live: each(one, encodeRecord)})
	}
	for one := range slices.Chunk(s.unsettled, 1) {
		data = appendMessage(data, &storev1.Registry{Unsettled: each(one, encodeRecord)})
	}
	for _, run := range s.archives {
		data = run.appendTo(data)
	}
	for some := range slices.Chunk(s.jobs, 1024) {
		data = appendMessage(data, &storev1.Registry{Jobs: each(some, encodePastRuns)})
	}
	SortUsage(s.usage)
	for some := range slices.Chunk(s.usage, 1024) {
		data = appendMessage(data, &storev1.Registry{Usage: each(some, encodeUsage)})
	}
	return data
}

// estimateSize errs on the high side, since growing the buffer would take as much memory again.
func (s *Snapshot) estimateSize() int {
	size := 256*(len(s.setup.Hosts)+len(s.setup.Tenants)+len(s.quotas)+len(s.lostQuotas)) + 64*(len(s.jobs)+len(s.usage))
	for _, c := range slices.Concat(s.live, s.unsettled) {
		size += 256 + len(c.Name) + len(c.Job)
		if l := c.live; l != nil {
			size += 4*(len(l.hosts)+len(l.seal.Flows)) + estimateProgress(&l.progress)
		}
	}
	for _, run := range s.archives {
		size += run.size()
	}
	return size
}

// Restore makes a registry from an encoded snapshot.
func Restore(data []byte) (*Registry, error) {
	s, err := decodeSnapshot(data)
	if err != nil {
		return nil, err
	}
	if !ascending(s.setup.Tenants) || !ascending(s.setup.Hosts) || !slices.IsSortedFunc(s.live, byID) {
		return nil, fmt.Errorf("%w: its tables are out of order", errMalformed)
	}
	if slices.ContainsFunc(s.ended, func(c *record) bool { return c.live != nil }) {
		return nil, fmt.Errorf("%w: it lists an unfinished coflow among the ended", errMalformed)
	}
	if err := s.setup.index(); err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	r := New()
	r.setSetup(s.setup)
	r.lastID = s.lastID
	for _, c := range s.live {
		if c.live != nil && c.ID < s.intactFrom {
			c.live.revived = true
		}
	}
	r.departures, r.absent, r.usedBatches = s.departures, s.absent, s.usedBatches
	r.gaps, r.formerPayers, r.lostQuotas = s.gaps, s.formerPayers, s.lostQuotas
	for _, a := range s.accounts {
		r.accounts[a.host] = a
	}
	r.quotas, r.clock, r.closedUpTo, r.cutShortUpTo = s.quotas, s.clock, s.closedUpTo, s.cutShortUpTo
	for _, q := range s.quotas {
		if !s.setup.allows(q) {
			return nil, fmt.Errorf("%w: quota %d does not fit with the rest", errMalformed, q.First)
		}
		r.countSlots(q, +1)
	}
	r.reservingTerm = s.reservingTerm
	r.turnover = s.turnover
	for _, start := range s.starts {
		r.starts[start.Host] = start
	}
	for _, f := range s.fences {
		a := r.tenants[f.Tenant]
		if a == nil {
			return nil, fmt.Errorf("%w: it has a generation for tenant %d, which does not exist", errMalformed, f.Tenant)
		}
		a.generation = f.Generation
	}
	for _, u := range s.usage {
		r.ledger.add(u)
	}
	for _, runs := range s.jobs {
		a := r.tenants[runs.tenant]
		if a == nil {
			return nil, fmt.Errorf("%w: it has a job of tenant %d, which does not exist", errMalformed, runs.tenant)
		}
		a.jobs.put(*runs)
	}
	for _, c := range slices.Concat(s.live, s.ended) {
		if !r.insert(c) {
			return nil, fmt.Errorf("%w: coflow %d does not fit with the rest", errMalformed, c.ID)
		}
	}
	for _, run := range s.archives {
		if !r.insertRun(run) {
			return nil, fmt.Errorf("%w: the ended coflows of tenant %d do not fit with the rest", errMalformed, run.tenant)
		}
	}
	for _, c := range s.unsettled {
		if c.live == nil || !c.State.Ended() || !r.StateOf(c.ID).Ended() {
			return nil, fmt.Errorf("%w: the count of coflow %d does not fit with the rest", errMalformed, c.ID)
		}
		r.unsettled[c.ID] = c
	}
	return r, nil
}

func (r *Registry) insertRun(run endedRun) bool {
	for _, part := range run.parts {
		for u := (&unpacker{data: part}); u.more(); {
			if c := u.ended(run.tenant); u.failed || !r.insert(&c) {
				return false
			}
		}
	}
	return true
}

// insert adds a restored coflow, and reports whether it fits with the rest. An ID that is free to take reads as Forgotten.
func (r *Registry) insert(c *record) bool {
	a := r.tenants[c.Tenant]
	if a == nil || a.named(c.Name) != nil || r.StateOf(c.ID) != coflow.Forgotten || c.State.Ended() != (c.live == nil) {
		return false
	}
	if c.live != nil {
		r.live[c.ID], a.unfinished[c.Name] = c, c
		c.live.progress.Tallies = verdict.Merge(nil, c.live.progress.Tallies) // Protocol 11 had several for one host.
		r.countLists(c, +1)
	}
	switch c.State {
	case coflow.Queued:
		a.queued = append(a.queued, c)
		r.counts.Queued++
	case coflow.Active:
		r.countActive(a, c, +1)
	case coflow.Complete, coflow.Cancelled, coflow.Failed, coflow.Unverified:
		r.keepEnded(a, c)
		for a.ended.entrances > maxEndedEntrances { // An earlier release had no such bound.
			r.forgetOldest(a)
		}
	default:
		return false
	}
	return true
}

func ascending[ID ~uint32, E entry[ID]](entries []E) bool {
	for i := 1; i < len(entries); i++ {
		before, _ := entries[i-1].identity()
		if id, _ := entries[i].identity(); id <= before {
			return false
		}
	}
	return true
}

func decodeSnapshot(data []byte) (*Snapshot, error) {
	if len(data) > 0 && data[0] == 1 {
		return decodeVersion1(data)
	}
	var in storev1.Registry
	if err := unmarshal(data, &in); err != nil {
		return nil, err
	}
	var d decoder
	s := &Snapshot{
		setup: d.setup(in.Setup), lastID: coflow.ID(in.LastId), fences: each(in.Fences, decodeFence),
		live: each(in.Live, d.record), unsettled: each(in.Unsettled, d.record), ended: each(in.Ended, d.record), intactFrom: coflow.ID(in.IntactFrom),
		reservingTerm: in.ReservingTerm, quotas: each(in.Quotas, d.quota), lostQuotas: each(in.LostQuotas, d.quota), starts: each(in.Starts, decodeStart),
		departures: each(in.Departures, decodeDeparture), turnover: plan.Turnover(in.Turnover), absent: decodeAbsent(in.Absent),
		clock: coflow.Arrival(in.Clock), closedUpTo: coflow.Arrival(in.ClosedUpTo), cutShortUpTo: coflow.ID(in.CutShortUpTo), jobs: each(in.Jobs, decodePastRuns),
		usage: each(in.Usage, decodeUsage), usedBatches: each(in.UsedBatches, decodeUsedBatch), archives: each(in.Archives, decodeEndedRun),
		accounts: each(in.Accounts, decodeHostAccount), gaps: each(in.Gaps, decodeSpan), formerPayers: each(in.FormerPayers, decodeFormerPayer),
	}
	return s, d.err
}

func encodeRecord(r *record) *storev1.Coflow {
	out := &storev1.Coflow{
		Id: uint64(r.ID), Tenant: uint32(r.Tenant), Name: r.Name, State: uint32(r.State), Reason: r.Reason, Width: r.Width,
		Inherited: int64(r.Inherited), Service: int64(r.Service), Busiest: int64(r.Busiest), Sealed: r.Sealed, Tunnels: r.Tunnels, Flows: r.Flows,
		RegisteredAt: int64(r.RegisteredAt), AdmittedAt: int64(r.AdmittedAt), EndedAt: int64(r.EndedAt), SealDigest: r.digest,
		Entrances: convert[uint32](r.entrances), LowerBound: r.LowerBound, AcceptBroken: r.AcceptBroken, Arrival: uint64(r.Arrival),
		Job: r.Job, Expected: int64(r.Expected), Urgency: uint32(r.Urgency),
	}
	if l := r.live; l != nil {
		out.Unfinished = &storev1.Unfinished{
			Hosts: convert[uint32](l.hosts), Idle: int64(l.idle), Seal: encodeSeal(l.seal),
			Asked: each(l.asked, encodeReading), Turnover: uint64(r.Turnover), Callers: each(l.callers, encodeCaller), Revived: l.revived,
		}
		if p := &l.progress; isUsual(p) {
			out.Unfinished.PackedProgress = appendProgress(make([]byte, 0, estimateProgress(p)), p)
		} else {
			out.Unfinished.Progress = encodeProgress(*p)
		}
	}
	return out
}

func (d *decoder) record(in *storev1.Coflow) *record {
	r := &record{digest: in.SealDigest, entrances: convert[coflow.Host](in.Entrances), Coflow: Coflow{
		ID: coflow.ID(in.Id), Tenant: coflow.Tenant(in.Tenant), Name: in.Name, State: narrow[coflow.State](d, in.State),
		Reason: in.Reason, Width: in.Width, Sealed: in.Sealed, Tunnels: in.Tunnels, Flows: in.Flows,
		AcceptBroken: in.AcceptBroken || in.Unfinished.GetSeal().GetAcceptBroken(),
		Inherited:    coflow.Bytes(in.Inherited), Service: coflow.Bytes(in.Service), Busiest: coflow.Bytes(in.Busiest),
		RegisteredAt: coflow.Time(in.RegisteredAt), AdmittedAt: coflow.Time(in.AdmittedAt), EndedAt: coflow.Time(in.EndedAt),
		LowerBound: in.LowerBound, Arrival: coflow.Arrival(in.Arrival), HasEntrance: len(in.Entrances) > 0, Job: in.Job, Expected: coflow.Bytes(in.Expected),
		Urgency: narrow[coflow.Urgency](d, in.Urgency),
	}}
	if u := in.Unfinished; u != nil {
		r.live = &liveState{hosts: convert[coflow.Host](u.Hosts), idle: time.Duration(u.Idle), seal: d.seal(u.Seal), progress: d.progress(u.Progress)}
		if packed := (&unpacker{data: u.PackedProgress}); packed.more() {
			packed.progress(&r.live.progress, new(Arena))
			d.require(!packed.failed && !packed.more())
		}
		r.live.asked, r.live.revived = each(u.Asked, decodeReading), u.Revived
		r.Turnover, r.live.callers = plan.Turnover(u.Turnover), each(u.Callers, decodeCaller)
		if len(u.Callers) == 0 && !r.State.Ended() {
			r.readOlderCallers(u.SoleCallers)
		}
		r.HasEntrance = r.HasEntrance && !r.live.callers.has(agentCaller)
	}
	return r
}
