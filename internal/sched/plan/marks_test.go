package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func (l *term) mark(from coflow.Host, marks ...wire.Watermark) {
	for i := range marks {
		marks[i].Coflow = 1
	}
	l.report(from, wire.Report{Marks: marks})
}

func (l *term) wantService(want coflow.Bytes) {
	l.t.Helper()
	l.pass(shards * CheckpointPeriod)
	if shown, saved := l.activeCoflow(1).service(), l.saved.Service(); shown != want || saved != want {
		l.t.Fatalf("%d bytes are shown and %d saved, want %d", shown, saved, want)
	}
}

// nextLeader returns a leader that starts from the checkpoints.
func (l *term) nextLeader() *term {
	next := newTerm(l.t, l.saved)
	next.saved.Marks = slices.Clone(l.saved.Marks)
	return next
}

func TestEachByteCountsOnceWhoeverTellsOfItInAnyOrder(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		l := newTerm(t, Progress{})
		var most [6][2]coflow.Bytes
		var total coflow.Bytes
		for range 40 {
			flow, attempt, teller := dice.IntN(len(most)), dice.IntN(2), coflow.Host(dice.IntN(3))
			bytes := coflow.Bytes(dice.IntN(flowSize + 1))
			l.incarnations[teller] = dice.Uint64N(3)
			if dice.IntN(6) == 0 {
				r := ack(coflow.FlowID(flow), 0)
				r.Acks[0].Attempt = uint32(attempt)
				bytes = flowSize
				l.report(teller, r)
			} else {
				l.mark(teller, wire.Watermark{Flow: coflow.FlowID(flow), Attempt: uint32(attempt), Bytes: bytes})
			}
			total += max(bytes-most[flow][attempt], 0)
			most[flow][attempt] = max(most[flow][attempt], bytes)
			if dice.IntN(2) == 0 {
				l.wantService(total)
				if dice.IntN(2) == 0 {
					l = l.nextLeader()
				}
			}
		}
	}
}

func TestCheckpointsOfMarksMergeInAnyOrderAndTwice(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var m marks
		var checkpoints []Progress
		for range 10 {
			for range dice.IntN(8) {
				m.raise(wire.Watermark{Flow: coflow.FlowID(dice.IntN(12)), Attempt: dice.Uint32N(2), Bytes: coflow.Bytes(dice.IntN(100)), Final: dice.IntN(4) == 0})
			}
			var p Progress
			m.save(&p, new([]SinkBytes))
			checkpoints = append(checkpoints, p, p)
		}
		var saved Progress
		for _, i := range dice.Perm(len(checkpoints)) {
			before := saved.Service()
			saved.Merge(checkpoints[i])
			if saved.Service() < before || saved.Service() > m.total {
				t.Fatalf("seed %d: the count went from %d to %d, of %d", seed, before, saved.Service(), m.total)
			}
		}
		if saved.Service() != m.total || len(saved.Marks) != len(m.open) || !slices.IsSortedFunc(saved.Marks, Watermark.compare) {
			t.Fatalf("seed %d: %+v is saved of %+v", seed, saved, m)
		}
	}
}

func TestFinishedFlowsAndConnectionsTakeNoMarks(t *testing.T) {
	const flows = 100
	l := newTerm(t, Progress{})
	for id := range coflow.FlowID(flows) {
		r := ack(id, 0)
		r.Acks[0].Bytes *= coflow.Bytes(id % 2) // Every other flow is empty.
		l.mark(1, wire.Watermark{Flow: id, Bytes: r.Acks[0].Bytes / 2}, wire.Watermark{Flow: coflow.FirstTunnelFlow + 9 + id, Bytes: 1})
		l.report(0, r)
		l.mark(0, wire.Watermark{Flow: coflow.FirstTunnelFlow + 9 + id, Bytes: flowSize, Final: true})
	}
	l.wantService(flows * flowSize * 3 / 2)
	if size := l.activeCoflow(1).marks.memory(); size != 2*rangeSize || len(l.saved.Marks) > 0 || len(l.saved.Folded) != 2 {
		t.Errorf("the planner keeps %d bytes, and the checkpoint is %+v", size, l.saved)
	}
}

func TestASizeThatWasNotProvedLeavesAMarkToRise(t *testing.T) {
	l := newTerm(t, Progress{})
	l.mark(0, wire.Watermark{Bytes: 10})
	l.report(0, wire.Report{Acks: []wire.Acked{{Coflow: 1}}})
	l.wantService(10)
	l.mark(1, wire.Watermark{Bytes: 30})
	l.wantService(30)
}

func TestATenantWithTooManyMarksLosesOnlyItsOwnLargestCoflow(t *testing.T) {
	l := newTerm(t, Progress{})
	l.config.tenantMemory = 500 * markSize
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}})
	l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: 4, Tenant: 1, Weight: 1}})
	var r wire.Report
	for id, n := range map[coflow.ID]int{1: 400, 3: 200, 4: 300} {
		for flow := range coflow.FlowID(n) {
			r.Marks = append(r.Marks, wire.Watermark{Coflow: id, Flow: flow, Bytes: 1})
		}
	}
	l.report(0, r)
	l.pass(housekeepingPeriod)
	l.want(coflow.Failed, "too many")
	if slices.ContainsFunc(l.found, func(e Ending) bool { return e.Coflow != 1 }) {
		t.Errorf("the endings are %+v", l.found)
	}
}

func TestCountsOfAnEarlierProtocolAreAFloor(t *testing.T) {
	l := newTerm(t, Progress{Counts: []Count{{Host: 0, Incarnation: 1, Bytes: 30}, {Host: 1, Incarnation: 1, Bytes: 40}}})
	l.mark(0, wire.Watermark{Bytes: 50})
	l.wantService(70)
	l = l.nextLeader()
	l.report(0, ack(0, 0))
	l.wantService(flowSize)
}

func TestEachSinkCountsForTheLargerOfItsSumAndItsMarks(t *testing.T) {
	const sinks, flows = 3, 4
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		l := newTerm(t, Progress{})
		var sums [sinks]coflow.Bytes
		var most [sinks][flows]coflow.Bytes
		for range 40 {
			sink, i, bytes := dice.IntN(sinks), dice.IntN(flows), coflow.Bytes(dice.IntN(flowSize+1))
			flow, host := coflow.FlowID(sink*flows+i), coflow.Host(sink)
			switch dice.IntN(6) {
			case 0:
				l.report(host, ack(flow, host))
				most[sink][i] = flowSize
			case 1, 2:
				l.mark(host, wire.Watermark{Bytes: flows * bytes, Sink: wire.HostSink(host), Sum: true})
				sums[sink] = max(sums[sink], flows*bytes)
			default:
				l.mark(0, wire.Watermark{Flow: flow, Bytes: bytes, Sink: wire.HostSink(host)})
				most[sink][i] = max(most[sink][i], bytes)
			}
			var total coflow.Bytes
			for sink, marks := range most {
				total += max(sums[sink], marks[0]+marks[1]+marks[2]+marks[3])
			}
			if dice.IntN(2) == 0 {
				l.wantService(total)
				if dice.IntN(2) == 0 {
					l = l.nextLeader()
				}
			}
		}
	}
}

func TestAFlowThatWentToTwoHostsCountsForNoMoreThanWasSent(t *testing.T) {
	l := newTerm(t, Progress{})
	l.mark(0, wire.Watermark{Bytes: 10, Sink: 1}, wire.Watermark{Bytes: 10, Sink: 1, Sum: true})
	l.wantService(10)
	l.mark(0, wire.Watermark{Bytes: 100, Sink: 2}, wire.Watermark{Bytes: 100, Sink: 2, Sum: true})
	l.wantService(110)
	l.nextLeader().wantService(110)
}

func TestLeasesShareOutTheMarksAndNameAFewMissingHosts(t *testing.T) {
	const hosts = 200
	for silent, named := range map[coflow.Host]int{0: 0, 2: 2, maxMissing + 1: 0} {
		p := New(0, Config{})
		cluster := Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
		for h := range coflow.Host(hosts) {
			cluster.Hosts[h] = coflow.Mbps
		}
		p.Configure(0, cluster)
		p.Started(Start{Number: 7})
		p.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 7, Weight: 1}})
		var last wire.Lease
		for now, seq := Period, uint64(1); now < 2*wire.Heartbeat+missingPeriod; now, seq = now+missingPeriod, seq+1 {
			for h := range coflow.Host(hosts) {
				if seq == 1 || h < hosts-silent {
					p.Hear(now, &wire.Report{Host: h, Seq: seq, SentAt: now, Full: seq == 1, Crowded: true, Uptime: time.Hour})
				}
			}
			p.Plan(now, func(l *wire.Lease) {
				if l.Host == 0 {
					last = *l
				}
			})
		}
		if len(last.Missing) != named || last.MarkBudget != marksPerHeartbeat/hosts || last.Start != 7 {
			t.Errorf("with %d hosts silent, the last lease was %+v", silent, last)
		}
	}
}

// The entrance has lost its disk in an outage, and finds the new leader before the exit does.
func TestAFinalCountWaitsForAnExitWhoseEntranceHasLostItsMarks(t *testing.T) {
	l := newTerm(t, Progress{})
	l.activeCoflow(1).inherited = true
	l.Seal(l.now, 1, withWord)
	l.beat(300*time.Millisecond, 0)
	l.report(1, receiving(7, 0))
	l.beat(ackGracePeriod, 0, 1)
	if len(l.found) == 0 || l.found[0].State != coflow.Complete {
		t.Fatalf("the endings are %+v", l.found)
	}
	if count := l.found[0].Service; count != 7 {
		t.Errorf("it is complete with a count of %d, and its tunnel had 7 bytes", count)
	}
}

// The entrances tell no marks, and the exit is never heard.
func TestATallyStandsInForTheMarksOfItsTunnels(t *testing.T) {
	finished := func(bytes coflow.Bytes) wire.Report { return tallied(coflow.Tally{Bytes: bytes}) }
	l := newTerm(t, Progress{})
	l.report(0, ack(0, 0))
	l.mark(0, wire.Watermark{Flow: coflow.FirstTunnelFlow, Bytes: 3, Sink: wire.TunnelSink(2, 0)})
	l.report(0, finished(7))
	l.report(0, finished(7))
	l.wantService(flowSize + 7)
	l = l.nextLeader()
	l.report(1, finished(20))
	l.Seal(l.now, 1, coflow.Seal{Tunnels: true, Received: true, AcceptBroken: true})
	l.beat(2*ackGracePeriod, 0, 1)
	l.wantComplete(flowSize + 27)
}

// The reader's receipt could not be checked, and the sender's mark waits for its rate.
func TestAnUnprovedSizeHidesNoLateMark(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(1, wire.Report{Acks: []wire.Acked{{Coflow: 1, Receiver: 1, Unproved: true}}})
	l.pass(shards * CheckpointPeriod)
	l.mark(0, wire.Watermark{Bytes: flowSize, Sink: wire.HostSink(1)})
	l.pass(shards * CheckpointPeriod)
	if count := l.saved.Service(); count != flowSize {
		t.Errorf("the count is %d, and the sender has told of %d bytes", count, flowSize)
	}
}
