package registry

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

var errMalformed = errors.New("malformed registry data")

// Encode makes a log entry of a command and the time at which to apply it. The protocol is the cluster's.
func Encode(protocol compat.Protocol, now coflow.Time, command Command) []byte {
	if packed := appendPackedCommand(appendHeader(nil, protocol), now, command); packed != nil {
		return packed
	}
	out := &storev1.Command{Time: int64(now)}
	switch c := command.(type) {
	case Delegate:
		out.Kind = &storev1.Command_Delegate{Delegate: &storev1.Delegate{
			Quota: encodeQuota(c.Quota), Release: convert[uint64](c.Release), Reserve: encodeReserve(c.Reserve), IsFence: c.IsFence,
		}}
	case Reserve:
		out.Kind = &storev1.Command_Reserve{Reserve: encodeReserve(c)}
	case Fence:
		out.Kind = &storev1.Command_Fence{Fence: encodeFence(c)}
	case Cancel:
		out.Kind = &storev1.Command_Cancel{Cancel: &storev1.Cancel{
			Tenant: uint32(c.By.Tenant), Admin: c.By.Admin, Coflow: uint64(c.Coflow), Reason: c.Reason,
		}}
	case SetUrgency:
		out.Kind = &storev1.Command_SetUrgency{SetUrgency: &storev1.SetUrgency{
			Tenant: uint32(c.By.Tenant), Admin: c.By.Admin, Coflow: uint64(c.Coflow), Urgency: uint32(c.Urgency),
		}}
	case Starts:
		out.Kind = &storev1.Command_Starts{Starts: &storev1.Starts{All: each(c, encodeStart)}}
	case Absent:
		out.Kind = &storev1.Command_Absent{Absent: encodeAbsent(c)}
	case PutJobs:
		out.Kind = &storev1.Command_PutJobs{PutJobs: encodePutJobs(c)}
	case Statements:
		out.Kind = &storev1.Command_Statements{Statements: &storev1.Statements{All: each(c, encodeStatement)}}
	case Use:
		out.Kind = &storev1.Command_Use{Use: &storev1.Use{All: each(c, encodeUsed)}}
	case BatchedUse:
		out.Kind = &storev1.Command_Use{Use: &storev1.Use{All: each(c.Use, encodeUsed), Batches: each(c.Batches, encodeUsedBatch)}}
	case Expire:
		out.Kind = &storev1.Command_Expire{Expire: &storev1.Expire{SpareQueued: c.SpareQueued, SpareEnded: c.SpareEnded, MaxForgotten: int64(c.MaxForgotten)}}
	case Configure:
		out.Kind = &storev1.Command_Configure{Configure: encodeConfigure(c)}
		// A member that does not speak the new protocol must stop at the very entry that raises it.
		protocol = max(protocol, c.Protocol)
	}
	return appendMessage(appendHeader(nil, protocol), out)
}

// Decode is the inverse of Encode. The command shares no memory with the entry.
func Decode(entry []byte) (coflow.Time, Command, error) { return new(Arena).Decode(entry) }

// Decode returns a command that is valid until the next Reset.
func (a *Arena) Decode(entry []byte) (coflow.Time, Command, error) {
	d := decoder{arena: a}
	if body, err := cutHeader(entry); err == nil && len(body) > 0 && body[0] == 0 {
		now, command := d.packedCommand(body)
		return now, command, d.err
	}
	var in storev1.Command
	if err := unmarshal(entry, &in); err != nil {
		return 0, nil, err
	}
	command := d.command(&in)
	if seal, isSeal := command.(Seal); isSeal && WrittenIn(entry) < firstWithEntrances && !seal.Seal.Tunnels {
		seal.flowsAlone = true
		command = seal
	}
	return coflow.Time(in.Time), command, d.err
}

func appendMessage(dst []byte, m proto.Message) []byte {
	dst, err := proto.MarshalOptions{}.MarshalAppend(dst, m)
	if err != nil { // This cannot happen, since no field is required or validated.
		panic(err)
	}
	return dst
}

func unmarshal(data []byte, m proto.Message) error {
	body, err := cutHeader(data)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(body, m); err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	return nil
}

// A decoder turns messages into the registry's types, and remembers if one did not fit.
type decoder struct {
	arena *Arena // optional
	err   error
}

func (d *decoder) require(fits bool) bool {
	if !fits {
		d.err = errMalformed
	}
	return fits
}

func (d *decoder) command(in *storev1.Command) Command {
	switch kind := in.Kind.(type) {
	case *storev1.Command_Register:
		return decodeRegister(kind.Register)
	case *storev1.Command_Redeem:
		return Redeem(decodeRegister(kind.Redeem))
	case *storev1.Command_Delegate:
		c := kind.Delegate
		return Delegate{Quota: d.quota(c.Quota), Release: convert[coflow.ID](c.Release), Reserve: decodeReserve(c.Reserve), IsFence: c.IsFence}
	case *storev1.Command_Reserve:
		return decodeReserve(kind.Reserve)
	case *storev1.Command_Fence:
		return decodeFence(kind.Fence)
	case *storev1.Command_Seal:
		c := kind.Seal
		return Seal{By: Caller{coflow.Tenant(c.Tenant), c.Admin}, Coflow: coflow.ID(c.Coflow), Seal: d.seal(c.Seal), Caller: c.Caller, hosts: convert[coflow.Host](c.Seal.GetHosts())}
	case *storev1.Command_Cancel:
		c := kind.Cancel
		return Cancel{By: Caller{coflow.Tenant(c.Tenant), c.Admin}, Coflow: coflow.ID(c.Coflow), Reason: c.Reason}
	case *storev1.Command_SetUrgency:
		c := kind.SetUrgency
		return SetUrgency{By: Caller{coflow.Tenant(c.Tenant), c.Admin}, Coflow: coflow.ID(c.Coflow), Urgency: narrow[coflow.Urgency](d, c.Urgency)}
	case *storev1.Command_End:
		return End(each(kind.End.Endings, d.ending))
	case *storev1.Command_Checkpoint:
		return d.checkpoint(kind.Checkpoint)
	case *storev1.Command_Date:
		return Starts(nil)
	case *storev1.Command_Starts:
		return Starts(each(kind.Starts.GetAll(), decodeStart))
	case *storev1.Command_Absent:
		return decodeAbsent(kind.Absent)
	case *storev1.Command_PutJobs:
		return decodePutJobs(kind.PutJobs)
	case *storev1.Command_Statements:
		return Statements(each(kind.Statements.GetAll(), decodeStatement))
	case *storev1.Command_Use:
		return decodeUse(kind.Use)
	case *storev1.Command_Expire:
		return Expire{kind.Expire.GetSpareQueued(), kind.Expire.GetSpareEnded(), int(kind.Expire.GetMaxForgotten())}
	case *storev1.Command_Configure:
		return d.configure(kind.Configure)
	}
	d.require(false)
	return nil
}

// each maps a list, and keeps an empty one nil.
func each[From, To any](list []From, f func(From) To) []To {
	if len(list) == 0 {
		return nil
	}
	mapped := make([]To, len(list))
	for i, v := range list {
		mapped[i] = f(v)
	}
	return mapped
}

func convert[To, From ~uint32 | ~uint64 | ~int64](ids []From) []To {
	return each(ids, func(id From) To { return To(id) })
}

// narrow is for the enumerations that take one byte in memory.
func narrow[To ~uint8](d *decoder, n uint32) To {
	d.require(uint32(To(n)) == n)
	return To(n)
}

func decodeRegister(c *storev1.Register) Register {
	return Register{
		Tenant: coflow.Tenant(c.Tenant), Name: c.Name, Hosts: convert[coflow.Host](c.Hosts), Idle: time.Duration(c.Idle),
		Continues: c.Continues, Generation: coflow.Generation(c.Generation), ID: coflow.ID(c.Id), Reserve: decodeReserve(c.Reserve),
		Entrances: convert[coflow.Host](c.Entrances), Asked: each(c.Asked, decodeReading), Caller: c.Caller, Turnover: plan.Turnover(c.Turnover),
		Arrival: coflow.Arrival(c.Arrival), Service: coflow.Bytes(c.Service), Job: c.Job,
	}
}

func encodeFence(f Fence) *storev1.Fence {
	return &storev1.Fence{Tenant: uint32(f.Tenant), Generation: uint64(f.Generation)}
}

func decodeFence(f *storev1.Fence) Fence {
	return Fence{coflow.Tenant(f.Tenant), coflow.Generation(f.Generation)}
}

func encodeReserve(x Reserve) *storev1.Reserve {
	return &storev1.Reserve{Term: x.Term, Ids: convert[uint64](x.IDs), Above: uint64(x.Above)}
}

func decodeReserve(x *storev1.Reserve) Reserve {
	return Reserve{Term: x.GetTerm(), IDs: convert[coflow.ID](x.GetIds()), Above: coflow.ID(x.GetAbove())}
}

func encodeSeal(s coflow.Seal) *storev1.Seal {
	return &storev1.Seal{
		Attempts: encodeAttempts(s.Attempts),
		Flows:    encodeFlows(s.Flows), Tunnels: s.Tunnels, AcceptBroken: s.AcceptBroken,
		Received: s.Received, Partial: s.Partial, Witnessed: s.Witnessed,
	}
}

func (d *decoder) seal(s *storev1.Seal) coflow.Seal {
	return coflow.Seal{
		Attempts: d.attempts(s.GetAttempts()),
		Flows:    d.flows(s.GetFlows()), Tunnels: s.GetTunnels(), AcceptBroken: s.GetAcceptBroken(),
		Received: s.GetReceived(), Partial: s.GetPartial(), Witnessed: s.GetWitnessed(),
	}
}

func encodeFlows(set coflow.FlowSet) []uint64 {
	bounds := make([]uint64, 0, 2*len(set))
	for _, r := range set {
		bounds = append(bounds, uint64(r.First), uint64(r.End))
	}
	return bounds
}

func (d *decoder) flows(bounds []uint64) coflow.FlowSet {
	if len(bounds) == 0 || !d.require(len(bounds)%2 == 0) {
		return nil
	}
	set := make(coflow.FlowSet, len(bounds)/2)
	for i := range set {
		set[i] = coflow.FlowRange{First: coflow.FlowID(bounds[2*i]), End: coflow.FlowID(bounds[2*i+1])}
	}
	return set
}

func encodeAttempts(attempts coflow.NamedAttempts) (pairs []uint64) {
	for _, named := range attempts {
		pairs = append(pairs, uint64(named.Flow), uint64(named.Number))
	}
	return pairs
}

func (d *decoder) attempts(pairs []uint64) (attempts coflow.NamedAttempts) {
	for pair := range slices.Chunk(pairs, 2) {
		if d.require(len(pair) == 2 && pair[1] <= math.MaxUint32) {
			attempts = append(attempts, coflow.Attempt{Flow: coflow.FlowID(pair[0]), Number: uint32(pair[1])})
		}
	}
	return attempts
}

func (d *decoder) ending(e *storev1.Ending) plan.Ending {
	return plan.Ending{
		Coflow: coflow.ID(e.Coflow), State: narrow[coflow.State](d, e.State), Reason: e.Reason,
		Service: coflow.Bytes(e.Service), Busiest: coflow.Bytes(e.Busiest), Unaccepted: e.Unaccepted,
	}
}

func encodeProgress(p plan.Progress) *storev1.Progress {
	counts := make([]uint64, 0, 3*len(p.Counts))
	for _, c := range p.Counts {
		counts = append(counts, uint64(c.Host), c.Incarnation, uint64(c.Bytes))
	}
	marks := make([]uint64, 0, 4*len(p.Marks))
	for _, m := range p.Marks {
		marks = append(marks, uint64(m.Flow), uint64(m.Attempt), uint64(m.Bytes), uint64(m.Sink))
	}
	sinks := make([]uint64, 0, 3*len(p.Sinks))
	for _, s := range p.Sinks {
		sinks = append(sinks, uint64(s.Sink), uint64(s.Folded), uint64(s.Sum))
	}
	acked := encodeFlows(p.Acked)
	folded := acked
	if !slices.Equal(p.Folded, p.Acked) {
		folded = encodeFlows(p.Folded)
	}
	return &storev1.Progress{
		Marks: marks, Folded: folded, FoldedBytes: int64(p.FoldedBytes), Busiest: int64(p.Busiest),
		Sinks: sinks, WithSums: int64(p.WithSums), Settled: p.Settled, Exact: p.Exact, Outrun: p.Outrun, Reopens: p.Reopens,
		Without: convert[uint32](p.Without), Width: p.Width,
		Coflow: uint64(p.Coflow), Counts: counts, Acked: acked,
		Retries: each(p.Retries, func(r plan.Retry) *storev1.Retry {
			return &storev1.Retry{Flow: uint64(r.Flow), Only: r.Only, Host: uint32(r.Host), Begun: r.Begun, Over: r.Over}
		}),
		Tallies:     each(p.Tallies, encodeTally),
		IdleVersion: p.Idle.Version, IdleFor: int64(p.Idle.For), IdleSealed: p.Idle.Sealed,
	}
}

func (d *decoder) progress(p *storev1.Progress) plan.Progress {
	return plan.Progress{
		Marks: d.marks(p.GetMarks()), Folded: d.flows(p.GetFolded()), FoldedBytes: coflow.Bytes(p.GetFoldedBytes()), Busiest: coflow.Bytes(p.GetBusiest()),
		Sinks: d.sinks(p.GetSinks()), WithSums: coflow.Bytes(p.GetWithSums()), Settled: p.GetSettled(), Exact: p.GetExact(), Outrun: p.GetOutrun(), Reopens: p.GetReopens(),
		Without: convert[coflow.Host](p.GetWithout()), Width: p.GetWidth(),
		Coflow: coflow.ID(p.GetCoflow()), Counts: d.counts(p.GetCounts()), Acked: d.flows(p.GetAcked()),
		Retries: each(p.GetRetries(), func(r *storev1.Retry) plan.Retry {
			return plan.Retry{Flow: coflow.FlowID(r.Flow), Only: r.Only, Host: coflow.Host(r.Host), Begun: r.Begun, Over: r.Over}
		}),
		Tallies: each(p.GetTallies(), d.tally),
		Idle:    plan.Idleness{Version: p.GetIdleVersion(), For: time.Duration(p.GetIdleFor()), Sealed: p.GetIdleSealed()},
	}
}

func encodeTally(r verdict.Record) *storev1.Tally {
	return &storev1.Tally{
		Host: uint32(r.Host), Outcome: uint32(r.Outcome), Cause: r.Cause, Bytes: int64(r.Bytes),
	}
}

func (d *decoder) tally(t *storev1.Tally) verdict.Record {
	tally := coflow.Tally{Outcome: narrow[coflow.Outcome](d, t.Outcome), Cause: t.Cause, Bytes: coflow.Bytes(t.Bytes)}
	if tally.Outcome == coflow.Clean && tally.Cause != "" { // Protocol 11 stored a loss so.
		tally.Outcome = coflow.Lost
	}
	return verdict.Record{Host: coflow.Host(t.Host), Tally: tally}
}

func (d *decoder) marks(numbers []uint64) []plan.Watermark {
	if len(numbers) == 0 || !d.require(len(numbers)%4 == 0) {
		return nil
	}
	marks := make([]plan.Watermark, len(numbers)/4)
	for i := range marks {
		n := numbers[4*i:]
		marks[i] = plan.Watermark{Flow: coflow.FlowID(n[0]), Attempt: uint32(n[1]), Bytes: coflow.Bytes(n[2]), Sink: wire.Sink(n[3])}
		d.require(uint64(marks[i].Attempt) == n[1] && marks[i].Bytes >= 0)
	}
	return marks
}

func (d *decoder) sinks(numbers []uint64) []plan.SinkBytes {
	if len(numbers) == 0 || !d.require(len(numbers)%3 == 0) {
		return nil
	}
	sinks := make([]plan.SinkBytes, len(numbers)/3)
	for i := range sinks {
		n := numbers[3*i:]
		sinks[i] = plan.SinkBytes{Sink: wire.Sink(n[0]), Folded: coflow.Bytes(n[1]), Sum: coflow.Bytes(n[2])}
		d.require(sinks[i].Folded >= 0 && sinks[i].Sum >= 0)
	}
	return sinks
}

func (d *decoder) counts(numbers []uint64) []plan.Count {
	if len(numbers) == 0 || !d.require(len(numbers)%3 == 0) {
		return nil
	}
	counts := make([]plan.Count, len(numbers)/3)
	for i := range counts {
		counts[i] = plan.Count{Host: coflow.Host(numbers[3*i]), Incarnation: numbers[3*i+1], Bytes: coflow.Bytes(numbers[3*i+2])}
		d.require(uint64(counts[i].Host) == numbers[3*i])
	}
	return upgradeCounts(counts)
}
