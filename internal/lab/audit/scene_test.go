package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

const (
	ms  = time.Millisecond
	sec = time.Second
	// A port carries 1,000 bytes a millisecond, and its slice 100.
	capacity coflow.Rate = 1e6
	epoch                = 1000 * sec // what the run's clock reads at the start
)

// A scene is a record that is written by hand, in any order. Its times count from the start of the run.
type scene struct {
	run     record.Run
	events  []hostEvent
	history record.History
	outage  span // in which no lease is given
	lastID  coflow.ID
}

type hostEvent struct {
	host coflow.Host
	trace.Event
}

func newScene(length time.Duration) *scene {
	return &scene{run: record.Run{
		Kind: record.Simulated, Policy: "default", Hosts: 4, Scale: 1, Capacity: capacity, Slice: 0.1, Lease: 2 * sec,
		Weights: map[string]float64{"ads": 3, "search": 1}, Patience: 10 * sec, Idle: 3 * sec, DeadAfter: 3 * sec, Start: epoch, End: epoch + length,
	}}
}

func (s *scene) emit(h coflow.Host, at coflow.Time, e trace.Event) {
	e.At = epoch + at
	s.events = append(s.events, hostEvent{h, e})
}

// sorted returns the events in order, with the hosts' starts and leases among them.
func (s *scene) sorted() []hostEvent {
	var all []hostEvent
	for h := range coflow.Host(s.run.Hosts) {
		all = append(all, hostEvent{h, trace.Event{At: epoch - sec, Kind: trace.Started}})
		for at := epoch - sec; at < s.run.End; at += sec {
			if at < epoch+s.outage.from || at >= epoch+s.outage.to {
				all = append(all, hostEvent{h, trace.Event{At: at, Kind: trace.Leased, Until: at + 2*sec}})
			}
		}
	}
	all = append(all, s.events...)
	slices.SortStableFunc(all, func(a, b hostEvent) int { return cmp.Compare(a.At, b.At) })
	return all
}

func (s *scene) feed() *Audit {
	a := New(s.run)
	for _, e := range s.sorted() {
		a.Host(e.host, record.Clock{}).Trace(&e.Event)
	}
	return a
}

func (s *scene) audit() report.Findings { return s.feed().Finish(s.run.End, &s.history) }

// call takes a millisecond, unless c.End says otherwise.
func (s *scene) call(at coflow.Time, c record.Call) {
	c.Start = epoch + at
	c.End = epoch + cmp.Or(c.End, at+ms)
	c.Result = cmp.Or(c.Result, record.Answered)
	s.history.AddCall(c)
}

func (s *scene) fault(effect record.Effect, from, to coflow.Time, hosts ...coflow.Host) {
	s.history.AddFault(record.Fault{Effect: effect, Start: epoch + from, End: min(epoch+to, coflow.Never), Hosts: hosts})
}

func (s *scene) stall(from, to coflow.Time, hosts ...coflow.Host) {
	s.history.AddStall(record.Stall{Start: epoch + from, End: epoch + to, Hosts: hosts})
}

func (s *scene) stallPath(from, to coflow.Time, host, peer coflow.Host) {
	s.history.AddStall(record.Stall{Start: epoch + from, End: epoch + to, Hosts: []coflow.Host{host}, Peer: &peer})
}

type job struct {
	*scene
	id           coflow.ID
	tenant, name string
	flows        int
	sealed       bool
}

func (s *scene) register(at coflow.Time, tenant string, state coflow.State) *job {
	s.lastID++
	j := &job{scene: s, id: s.lastID, tenant: tenant, name: fmt.Sprint("job", s.lastID)}
	s.call(at, record.Call{Op: record.Register, Tenant: tenant, Name: j.name, Coflow: j.id, State: state})
	return j
}

func (s *scene) job(tenant string) *job { return s.register(0, tenant, coflow.Active) }

func (j *job) seal(at coflow.Time) { j.sealWith(at, record.Call{}) }

// sealWith takes from c what the seal says beside its flows, and its answer.
func (j *job) sealWith(at coflow.Time, c record.Call) {
	j.sealed = true
	c.Op, c.Coflow, c.Flows, c.State = record.Seal, j.id, j.flows, cmp.Or(c.State, coflow.Active)
	j.call(at, c)
}

func (j *job) get(at coflow.Time, state coflow.State, service coflow.Bytes) {
	j.call(at, record.Call{Op: record.Get, Coflow: j.id, State: state, Sealed: j.sealed, Service: service})
}

type stream struct {
	*scene
	key      coflow.FlowKey
	src, dst coflow.Host
	offset   coflow.Bytes
}

// open starts a flow whose receiver is reading, and whose sender has nothing yet.
func (j *job) open(at coflow.Time, src, dst coflow.Host) *stream {
	f := &stream{scene: j.scene, key: coflow.FlowKey{Coflow: j.id, Flow: coflow.FlowID(j.flows)}, src: src, dst: dst}
	j.flows++
	f.emit(src, at, trace.Event{Kind: record.Opened, Flow: f.key, Peer: dst})
	f.atReceiver(at, record.Reading, 0, 0)
	return f
}

// send starts a flow that has all its bytes at once.
func (j *job) send(at coflow.Time, src, dst coflow.Host, size coflow.Bytes) *stream {
	f := j.open(at, src, dst)
	f.atSender(at, record.Closed, size, 0)
	return f
}

func (f *stream) atSender(at coflow.Time, kind trace.Kind, offset, n coflow.Bytes) {
	f.emit(f.src, at, trace.Event{Kind: kind, Side: coflow.Egress, Flow: f.key, Peer: f.dst, Offset: offset, Bytes: n})
}

func (f *stream) atReceiver(at coflow.Time, kind trace.Kind, offset, n coflow.Bytes) {
	f.emit(f.dst, at, trace.Event{Kind: kind, Side: coflow.Ingress, Flow: f.key, Peer: f.src, Offset: offset, Bytes: n})
}

// frame carries n bytes all the way, by the rules.
func (f *stream) frame(at coflow.Time, n coflow.Bytes) {
	f.atReceiver(at, trace.Granted, 0, n)
	f.spend(at, n)
}

// spend is frame with credit that was granted before.
func (f *stream) spend(at coflow.Time, n coflow.Bytes) {
	f.atSender(at, trace.Granted, 0, n)
	f.atSender(at, trace.Sent, f.offset, n)
	f.atReceiver(at, trace.Received, f.offset, n)
	f.atReceiver(at, record.Took, f.offset, n)
	f.offset += n
}

// serve carries a frame every 10 ms.
func (f *stream) serve(from, to coflow.Time, perMS coflow.Bytes) {
	for at := from; at < to; at += 10 * ms {
		f.frame(at, 10*perMS)
	}
}

func (f *stream) end(at coflow.Time, senderOK, receiverOK bool) {
	f.atReceiver(at, map[bool]trace.Kind{true: record.ReceiveDone, false: record.ReceiveFailed}[receiverOK], 0, 0)
	f.atSender(at, map[bool]trace.Kind{true: record.SendDone, false: record.SendFailed}[senderOK], 0, 0)
}

// fullScene gives every check something to look at, and breaks no promise.
func fullScene() *scene {
	s := newScene(70 * sec)
	s.outage = span{20 * sec, 30 * sec}
	s.fault(record.LeaderLost, 20*sec, 30*sec)
	for i, tenant := range []string{"ads", "search"} {
		j := s.job(tenant)
		f := j.send(10*ms, coflow.Host(i), 2, 65_000*150)
		j.seal(20 * ms)
		f.serve(100*ms, 65_100*ms, 150)
		j.get(15*sec, coflow.Active, 14_000*150)
		j.get(31*sec, coflow.Active, 19_000*150)
		f.end(66*sec, true, true)
		j.get(67*sec, coflow.Complete, 65_000*150)
	}
	paced := s.job("search").open(sec, 3, 0)
	for at := 2 * sec; at < 5*sec; at += 7 * ms {
		paced.atSender(at, record.Ready, paced.offset+100, 0)
		paced.frame(at+ms+at%(3*ms), 100)
	}
	paced.atSender(6*sec, record.SenderQuit, 0, 0)
	paced.end(6*sec, false, false)
	return s
}
