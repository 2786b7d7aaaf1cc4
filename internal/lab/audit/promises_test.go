package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A plant is a record with a fault in it, and the words in which the audit must tell of it. With no words, it is one
// that comes close to a fault, and the audit must keep quiet.
type plant struct {
	name, words string
	write       func(s *scene)
}

func catches(t *testing.T, promise string, length time.Duration, plants ...plant) {
	t.Parallel()
	for _, p := range plants {
		t.Run(p.name, func(t *testing.T) {
			s := newScene(length)
			p.write(s)
			v := s.audit().Promises[promise]
			told := slices.ContainsFunc(v.Examples, func(e report.Violation) bool { return strings.Contains(e.What, p.words) })
			if p.words == "" && !v.Held || p.words != "" && (!v.Fails() || !told) {
				t.Errorf("want %q, got %+v", p.words, v)
			}
		})
	}
}

func TestCleanRecordPasses(t *testing.T) {
	findings := fullScene().audit()
	for _, name := range report.Promises {
		if v := findings.Promises[name]; !v.Held || v.Checked == 0 {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestEmptyRecordIsNoEvidence(t *testing.T) {
	for name, v := range newScene(70 * sec).audit().Promises {
		if !v.Held || v.Checked != 0 {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestExactlyOnce(t *testing.T) {
	// half is a flow of 200 bytes, of which 100 have arrived.
	half := func(then func(f *stream)) func(*scene) {
		return func(s *scene) {
			f := s.job("ads").send(10*ms, 0, 1, 200)
			f.frame(20*ms, 100)
			then(f)
		}
	}
	catches(t, report.ExactlyOnce, 20*sec,
		plant{"wrong byte", "wrong bytes of coflow 1 flow 0", half(func(f *stream) { f.atReceiver(30*ms, record.Corrupt, 100, 100) })},
		plant{"duplicate", "offset 0 of coflow 1 flow 0 attempt 0 when 100 was next", half(func(f *stream) { f.atReceiver(30*ms, record.Took, 0, 100) })},
		plant{"gap", "offset 150", half(func(f *stream) { f.atReceiver(30*ms, record.Took, 150, 50) })},
		plant{"invented bytes", "had only 200", half(func(f *stream) { f.frame(30*ms, 101) })},
		plant{"short clean end", "after 100 of 200 bytes", half(func(f *stream) { f.end(30*ms, false, true) })},
		plant{"success for half a flow", "took only 100", half(func(f *stream) { f.end(30*ms, true, false) })},
		plant{"bytes after the end", "after its end", half(func(f *stream) { f.end(30*ms, false, true); f.frame(40*ms, 100) })},
		plant{"receiver left hanging", "receiver on host 1 was never told", half(func(f *stream) { f.atSender(sec, record.SendFailed, 0, 0) })},
		plant{"sender left hanging", "sender on host 0 was never told", half(func(f *stream) { f.fault(record.AgentKilled, sec, coflow.Never, 1) })},
		plant{"delivered twice", "host 2 was given coflow 1 flow 0 attempt 0, which nobody sent", half(func(f *stream) {
			f.emit(2, 30*ms, trace.Event{Kind: record.Took, Flow: f.key, Bytes: 100})
		})},
		plant{"abort seen as a clean end", "never closed", func(s *scene) {
			f := s.job("ads").open(10*ms, 0, 1)
			f.atSender(10*ms, record.Ready, 100, 0)
			f.frame(20*ms, 100)
			f.end(30*ms, false, true)
		}},
		plant{"a listener that a dead host's flow had reached", "receiver on host 1 was never told", func(s *scene) {
			s.run.Listening = true
			s.job("ads").send(10*ms, 0, 1, 100).frame(20*ms, 50)
			s.fault(record.AgentKilled, 30*ms, coflow.Never, 0)
		}},
		plant{"a listener that a dead host's flow never reached", "", func(s *scene) {
			s.run.Listening = true
			s.fault(record.AgentKilled, ms, coflow.Never, 0)
			s.job("ads").send(sec, 0, 1, 100)
			s.events = slices.DeleteFunc(s.events, func(e hostEvent) bool { return e.Kind == record.Reading })
		}},
		plant{"an error for a whole flow", "", half(func(f *stream) { f.frame(30*ms, 100); f.end(40*ms, false, true) })},
		plant{"a receiver whose record was cut short", "", half(func(f *stream) {
			f.atReceiver(20*ms, record.AppLost, 0, 0)
			f.atSender(40*ms, record.SendDone, 0, 0)
		})},
	)
}

func TestCompleteAfterAck(t *testing.T) {
	// pair is a coflow with one flow that arrives at 20 ms, and one that has not begun.
	pair := func(then func(j *job, late *stream)) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.send(10*ms, 0, 1, 100)
			f.frame(20*ms, 100)
			f.end(21*ms, true, true)
			then(j, j.send(10*ms, 2, 3, 100))
		}
	}
	whole := func(then func(j *job)) func(*scene) {
		return pair(func(j *job, f *stream) { f.frame(50*ms, 100); f.end(51*ms, true, true); then(j) })
	}
	delivered := func(at coflow.Time) func(*scene) {
		return whole(func(j *job) {
			j.call(at, record.Call{Op: record.Seal, Coflow: j.id, Flows: j.flows, State: coflow.Active, Delivered: true})
			j.get(sec, coflow.Complete, 200)
		})
	}
	catches(t, report.CompleteAfterAck, 20*sec,
		plant{"before the seal", "before it was sealed", whole(func(j *job) { j.get(60*ms, coflow.Complete, 200); j.seal(70 * ms) })},
		plant{"before the last byte", "1ms before the last byte of its flow 1", whole(func(j *job) { j.seal(30 * ms); j.get(48*ms, coflow.Complete, 200) })},
		plant{"delivered before the last byte", "shown delivered 1ms before the last byte", delivered(48 * ms)},
		plant{"delivered after it", "", delivered(50 * ms)},
		plant{"with half a flow", "flow 1 never arrived whole", pair(func(j *job, f *stream) { f.frame(40*ms, 50); j.seal(30 * ms); j.get(sec, coflow.Complete, 150) })},
		plant{"with a flow never opened", "flow 2 never arrived", whole(func(j *job) { j.flows++; j.seal(30 * ms); j.get(sec, coflow.Complete, 200) })},
		plant{"reverts", "active after it had been complete", whole(func(j *job) { j.seal(30 * ms); j.get(sec, coflow.Complete, 200); j.get(2*sec, coflow.Active, 200) })},
		plant{"fails with no reason", "no reason", whole(func(j *job) { j.get(sec, coflow.Failed, 200) })},
		plant{"sealed and never ends", "still not ended", whole(func(j *job) {
			j.seal(30 * ms)
			j.call(40*ms, record.Call{Op: record.Wait, Coflow: j.id, End: 20 * sec, Result: record.Unanswered})
		})},
		plant{"abandoned and never ends", "still not ended", whole(func(j *job) { j.get(15*sec, coflow.Active, 200) })},
		plant{"its host never returns, and it never ends", "still not ended 13s later", pair(func(j *job, _ *stream) {
			j.fault(record.AgentKilled, 1010*ms, coflow.Never, 3)
			j.get(15*sec, coflow.Active, 100)
		})},
		plant{"its host went at once, and not even the idle time-out ends it", "still not ended", pair(func(j *job, _ *stream) {
			j.fault(record.AgentKilled, 15*ms, coflow.Never, 3)
			j.get(15*sec, coflow.Active, 100)
		})},
		plant{"its host is not yet taken for dead", "", pair(func(j *job, _ *stream) {
			j.run.DeadAfter = 6 * sec
			j.fault(record.AgentKilled, 15*ms, coflow.Never, 3)
			j.get(15*sec, coflow.Active, 100)
		})},
		plant{"its host went before anyone could report the flow", "", pair(func(j *job, _ *stream) {
			j.fault(record.AgentKilled, 15*ms, coflow.Never, 3)
			j.get(12*sec, coflow.Active, 100)
		})},
		plant{"its job may yet open a flow", "", whole(func(j *job) { j.get(13*sec, coflow.Active, 200) })},
		plant{"not ended for want of a majority", "", whole(func(j *job) { j.fault(record.LeaderLost, sec, 14*sec); j.get(15*sec, coflow.Active, 200) })},
		plant{"completed by a retry", "", pair(func(j *job, f *stream) {
			f.end(30*ms, false, false)
			f.key.Attempt++
			f.atSender(40*ms, record.Opened, 0, 0)
			f.atSender(40*ms, record.Closed, 100, 0)
			f.frame(50*ms, 100)
			j.seal(45 * ms)
			j.get(49*ms, coflow.Complete, 200)
		})},
	)
}

func TestRegistrationDurable(t *testing.T) {
	with := func(then func(j *job)) func(*scene) { return func(s *scene) { then(s.job("ads")) } }
	cancel := func(j *job, at coflow.Time, result record.Result) {
		j.call(at, record.Call{Op: record.Cancel, Coflow: j.id, Result: result, State: coflow.Cancelled})
	}
	slowSeal := func(kind string, seenActive coflow.Time) func(*scene) {
		return with(func(j *job) {
			j.run.Kind = kind
			j.sealed = true
			j.history.AddCall(record.Call{Op: record.Seal, Coflow: j.id, Start: j.run.Start + sec, End: j.run.Start + 3*sec, Result: record.Answered, State: coflow.Complete})
			j.get(seenActive, coflow.Active, 0)
		})
	}
	catches(t, report.RegistrationDurable, 5*sec,
		plant{"lost registration", "get from 2.0000 to 2.0010 s: coflow 1 unknown", with(func(j *job) {
			j.get(sec, coflow.Active, 0)
			j.get(2*sec, coflow.Unknown, 0)
		})},
		plant{"lost seal", "no order", with(func(j *job) { j.seal(sec); j.sealed = false; j.get(2*sec, coflow.Active, 0) })},
		plant{"lost cancel", "no order", with(func(j *job) { cancel(j, sec, record.Answered); j.get(2*sec, coflow.Active, 0) })},
		plant{"cancelled by nobody", "no order", with(func(j *job) { j.get(sec, coflow.Cancelled, 0) })},
		plant{"cancelled and then complete", "no order", with(func(j *job) { j.seal(ms); cancel(j, sec, record.Answered); j.get(2*sec, coflow.Complete, 0) })},
		plant{"back in the queue", "no order", with(func(j *job) { j.get(sec, coflow.Queued, 0) })},
		plant{"two coflows for one name", `"job1" of tenant ads`, with(func(j *job) {
			j.call(sec, record.Call{Op: record.Register, Tenant: j.tenant, Name: j.name, Coflow: 7, State: coflow.Active})
		})},
		plant{"one coflow for two names", "coflow 1 was given to", with(func(j *job) { j.lastID--; j.register(sec, "search", coflow.Active) })},
		plant{"a failed write that lands and is undone", "no order", with(func(j *job) {
			cancel(j, sec, record.Errored)
			j.get(2*sec, coflow.Cancelled, 0)
			j.get(3*sec, coflow.Active, 0)
		})},
		plant{"a failed write that lands late", "", with(func(j *job) {
			cancel(j, sec, record.Errored)
			j.get(2*sec, coflow.Active, 0)
			j.get(3*sec, coflow.Cancelled, 0)
		})},
		plant{"a seal that is repeated after its coflow has completed", "", slowSeal(record.Real, 2*sec)},
		plant{"active again after such a seal", "no order", slowSeal(record.Real, 4*sec)},
		plant{"the same answers to a seal that was not repeated", "no order", slowSeal(record.Simulated, 2*sec)},
		plant{"a read that overlaps a write", "", with(func(j *job) { cancel(j, sec, record.Answered); j.get(sec+ms/2, coflow.Active, 0) })},
	)
}

func TestServiceRollback(t *testing.T) {
	// failover has a flow of 100 bytes a millisecond, and a leader lost at 5 s. So 400,000 bytes may not be rolled back.
	failover := func(count coflow.Bytes, more func(j *job)) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			j.send(0, 0, 1, 1e6).serve(0, 7*sec, 100)
			s.fault(record.LeaderLost, 5*sec, 7*sec)
			j.get(6*sec, coflow.Active, count)
			if more != nil {
				more(j)
			}
		}
	}
	cut := func(j *job) { j.fault(record.AgentCut, 3*sec, 9*sec, 1) }
	restarted := func(j *job) { j.fault(record.AgentKilled, sec, 2*sec, 1) }
	// rebooted has a flow's receiving host go down with its reader after a second. The writer is told at some time.
	rebooted := func(count coflow.Bytes, writerTold coflow.Time) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.send(0, 0, 1, 1e6)
			f.serve(0, sec, 100)
			f.atReceiver(sec, record.ReceiveFailed, 0, 0)
			f.atSender(writerTold, record.SendFailed, 0, 0)
			j.fault(record.AgentKilled, sec, 2*sec, 1)
			j.fault(record.HostKilled, sec, 2*sec, 1)
			s.fault(record.LeaderLost, 5*sec, 7*sec)
			j.get(6*sec, coflow.Active, count)
		}
	}
	senderToo := func(loss record.Effect, at coflow.Time) func(*scene) {
		return func(s *scene) {
			rebooted(99_999, 3*sec)(s)
			s.fault(record.AgentKilled, at, at+100*ms, 0)
			s.fault(loss, at, at+100*ms, 0)
		}
	}
	// exactly has a flow of 100 bytes beside one that was given up after 40, and a count that is shown as exact.
	exactly := func(count coflow.Bytes) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			whole, part := j.send(0, 0, 1, 100), j.send(0, 0, 1, 100)
			whole.frame(ms, 100)
			part.frame(ms, 40)
			whole.end(2*ms, true, true)
			part.end(2*ms, false, false)
			j.get(sec, coflow.Active, 100)
			j.get(2*sec, coflow.Failed, count)
			s.history.Calls[len(s.history.Calls)-1].Exact = true
		}
	}
	completed := func(count coflow.Bytes) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.send(0, 0, 1, 100)
			f.frame(ms, 100)
			f.end(2*ms, true, true)
			j.seal(3 * ms)
			j.get(sec, coflow.Complete, count)
		}
	}
	vouched := func(exact bool) func(*scene) {
		return func(s *scene) {
			completed(99)(s)
			s.history.Calls[1].Received, s.history.Calls[2].Exact = true, exact
		}
	}
	// resent has a flow's 100 bytes go out a second time, after one of its agents was killed.
	resent := func(count coflow.Bytes, killed coflow.Host) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.send(0, 0, 1, 100)
			f.frame(ms, 100)
			j.fault(record.AgentKilled, sec, 2*sec, killed)
			f.atSender(3*sec, trace.Granted, 0, 100)
			f.atSender(3*sec, trace.Sent, 0, 100)
			s.fault(record.LeaderLost, 5*sec, 7*sec)
			j.get(6*sec, coflow.Active, count)
		}
	}
	// ended has the flow stop when its coflow ends, which a client learns from a wait and asks again after the failover.
	ended := func(state coflow.State, at coflow.Time, count coflow.Bytes) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			j.send(0, 0, 1, 1e6).serve(0, at, 100)
			s.fault(record.LeaderLost, 5*sec, 7*sec)
			j.call(ms, record.Call{Op: record.Wait, Coflow: j.id, End: at, State: state, Service: count})
			if at < 5*sec {
				j.get(6*sec, state, count)
			}
		}
	}
	catches(t, report.ServiceRollback, 10*sec,
		plant{"under what was delivered", "400000 had been delivered", failover(399_999, nil)},
		plant{"under what was shown", "290000 had been shown", failover(280_000, func(j *job) { cut(j); j.get(2900*ms, coflow.Active, 290_000) })},
		plant{"an agent dies with the leader", "400000 had been delivered", failover(0, func(j *job) { j.fault(record.AgentKilled, 5*sec-ms, 9*sec, 1) })},
		plant{"lost what an agent told before it was cut off", "200000 had been delivered", failover(100_000, cut)},
		plant{"the majority goes too, during the election", "400000 had been delivered", failover(399_999, func(j *job) {
			j.fault(record.AgentCut, 0, 2*sec, 1)
			j.fault(record.LeaderLost, 5300*ms, 5500*ms)
		})},
		plant{"lost with an earlier agent", "400000 had been delivered", failover(399_999, restarted)},
		plant{"lost with an earlier agent, beside an aborted flow", "400000 had been delivered", failover(399_999, func(j *job) {
			restarted(j)
			j.send(0, 0, 1, 100).end(ms, false, false)
		})},
		plant{"lost with an earlier agent, beside an aborted flow, and the sender's agent died too", "400000 had been delivered", failover(399_999, func(j *job) {
			restarted(j)
			j.fault(record.AgentKilled, sec, 2*sec, 0)
			j.send(0, 0, 1, 100).end(ms, false, false)
		})},
		plant{"lost in a reboot, though the sender lives", "100000 had been delivered", rebooted(99_999, 3*sec)},
		plant{"lost in a reboot, while the sender does not know whether the flow resumes", "100000 had been delivered", rebooted(99_999, 6*sec)},
		plant{"both hosts lose their power", "100000 had been delivered", senderToo(record.HostKilled, sec)},
		plant{"the sender loses its disk as the receiver reboots", "100000 had been delivered", senderToo(record.DiskLost, sec)},
		plant{"the sender is only killed as the receiver reboots", "100000 had been delivered", senderToo(record.AgentKilled, sec)},
		plant{"the sender loses its disk when it has had time to tell", "100000 had been delivered", senderToo(record.DiskLost, 2100*ms)},
		plant{"complete with less than its flow's size", "its flows had 100", completed(99)},
		plant{"complete with its flow's size", "", completed(100)},
		plant{"a lower bound, as the word ends its coflow", "", vouched(false)},
		plant{"an exact count after the word", "its flows had 100", vouched(true)},
		plant{"an exact count that lacks a byte", "and had 140", exactly(139)},
		plant{"an exact count with every byte", "", exactly(140)},
		plant{"a retry for which its coflow was still waiting", "400100 had been delivered", func(s *scene) {
			j := s.job("ads")
			firstTry := j.send(0, 0, 1, 100)
			firstTry.frame(ms, 100)
			firstTry.end(2*ms, true, true)
			j.sealWith(3*ms, record.Call{Attempts: map[coflow.FlowID]uint32{0: 1}})
			j.unnamed(0, coflow.FlowKey{Attempt: 1}, 0, 1).serve(0, 7*sec, 100)
			s.fault(record.LeaderLost, 5*sec, 7*sec)
			j.get(6*sec, coflow.Active, 400_099)
		}},
		plant{"lost with an earlier agent, which had had time to tell of an abort", "400000 had been delivered", failover(399_999, func(j *job) {
			j.fault(record.AgentKilled, 1100*ms, 2*sec, 1)
			j.send(0, 0, 1, 100).end(ms, false, false)
		})},
		plant{"counted twice", "at most 601000 had been sent", failover(601_001, nil)},
		plant{"counted again by the next receiver", "at most 100 had been sent", resent(101, 1)},
		plant{"counted again from the next sender", "at most 100 had been sent", resent(101, 0)},
		plant{"sent again, and counted once", "", resent(100, 1)},
		plant{"1.2 s, from the middle of a step", "420000 had been delivered", func(s *scene) { rolledBack(s, 400_000) }},
		plant{"a failed coflow", "400000 had been delivered", ended(coflow.Failed, 6*sec, 399_999)},
		plant{"a cancelled coflow", "400000 had been delivered", ended(coflow.Cancelled, 6*sec, 399_999)},
		plant{"a coflow that had failed under the old leader", "199000 had been delivered", ended(coflow.Failed, 3*sec, 150_000)},
		plant{"what arrived as it failed", "", ended(coflow.Failed, 3*sec, 200_000)},
		plant{"a second exactly", "", failover(400_000, nil)},
		plant{"an agent out of contact", "", failover(200_000, cut)},
	)
}

// rolledBack has a flow of 100 bytes a millisecond, and a leader lost at 5.2 s. So 420,000 bytes may not be rolled back.
func rolledBack(s *scene, count coflow.Bytes) {
	j := s.job("ads")
	j.send(0, 0, 1, 1e6).serve(0, 7*sec, 100)
	s.fault(record.LeaderLost, 5200*ms, 7*sec)
	j.get(6*sec, coflow.Active, count)
}

// hoard has host 0 spend 4 ms of credit late, at 1 s, on top of a port that is granted 102% after that.
func hoard(late time.Duration, more func(*scene)) func(*scene) {
	return func(s *scene) {
		j := s.job("ads")
		slow := j.send(500*ms, 0, 2, 1e9)
		steady := j.send(sec, 1, 2, 1e9)
		slow.atReceiver(sec-late, trace.Granted, 0, 4000)
		slow.spend(sec, 4000)
		for at := sec + 8*ms; at < 2*sec; at += 10 * ms {
			steady.frame(at, 10_200)
		}
		if more != nil {
			more(s)
		}
	}
}

// lump has host 0 fill a port for 200 ms, and record all those bytes at their end. Host 1 then fills the port.
func lump(kind trace.Kind) func(*scene) {
	return func(s *scene) {
		s.run.Kind = record.Emulated
		j := s.job("ads")
		late := j.send(800*ms, 0, 2, 1e9)
		for at := 800 * ms; at < sec; at += 10 * ms {
			late.atReceiver(at, trace.Granted, 0, 10_000)
			late.atSender(at, trace.Granted, 0, 10_000)
		}
		late.atSender(sec, kind, 0, 200_000)
		j.send(sec, 1, 2, 1e9).serve(sec, 1200*ms, 1000)
	}
}

func TestPortCapacity(t *testing.T) {
	one := func(then func(f *stream)) func(*scene) {
		return func(s *scene) { then(s.job("ads").send(0, 0, 1, 1e9)) }
	}
	const released = "senders released 106.0% of the capacity of the ingress port of host 2"
	catches(t, report.PortCapacity, 3*sec,
		plant{"egress", "egress port of host 0 granted 106000 bytes", one(func(f *stream) { f.serve(0, sec, 1060) })},
		plant{"ingress from two senders", "ingress port of host 2 granted", func(s *scene) {
			j := s.job("ads")
			j.send(0, 0, 2, 1e9).serve(0, sec, 530)
			j.send(0, 1, 2, 1e9).serve(0, sec, 530)
		}},
		plant{"across the edge of a fixed window", "105001 bytes", one(func(f *stream) { f.frame(50*ms, 100_000); f.frame(150*ms-1, 5001) })},
		plant{"across a restart", "granted 120000", one(func(f *stream) {
			f.frame(50*ms, 60_000)
			f.atSender(60*ms, trace.Started, 0, 0)
			f.frame(70*ms, 60_000)
		})},
		plant{"credit that came back still counts", "ingress port of host 1 granted 120000", one(func(f *stream) {
			f.atReceiver(10*ms, trace.Granted, 0, 60_000)
			f.atReceiver(20*ms, trace.Returned, 0, 60_000)
			f.frame(30*ms, 60_000)
		})},
		plant{"sent with no token", "egress port of host 0 carried 1 bytes", one(func(f *stream) { f.frame(ms, 10); f.atSender(2*ms, trace.Sent, 10, 1) })},
		plant{"received with no credit", "ingress port of host 1 carried 10 bytes", one(func(f *stream) { f.spend(ms, 10) })},
		plant{"senders summed by destination", released, hoard(5*ms, nil)},
		plant{"credit held by a sender that never stalled", released, hoard(50*ms, nil)},
		plant{"another sender stalled", released, hoard(50*ms, func(s *scene) { s.fault(record.AgentPaused, 960*ms, sec, 1) })},
		plant{"it stalled before it had the credit", released, hoard(50*ms, func(s *scene) { s.fault(record.AgentPaused, 800*ms, 900*ms, 0) })},
		plant{"it only lost its coordinators", released, hoard(50*ms, func(s *scene) { s.fault(record.AgentCut, 0, 2*sec, 0) })},
		plant{"held for longer than a probe can miss", released, hoard(500*ms, func(s *scene) { s.run.Kind = record.Emulated })},
		plant{"credit held by a paused sender", "", hoard(5*ms+1, func(s *scene) { s.fault(record.AgentPaused, 996*ms, sec, 0) })},
		plant{"credit held by a sender whose machine stalled", "", hoard(50*ms, func(s *scene) { s.stall(960*ms, sec, 0) })},
		plant{"a slow path is no stall", released, hoard(50*ms, func(s *scene) { s.fault(record.PathSlow, 0, 2*sec, 0) })},
		plant{"a burst whose time is known", "senders released", lump(trace.Sent)},
		plant{"105% exactly", "", one(func(f *stream) { f.serve(0, sec, 1050) })},
		plant{"a grant lost from the record", "", one(func(f *stream) { f.frame(ms, 10); f.atReceiver(ms, record.GateLost, 0, 0); f.spend(sec, 10) })},
	)
}

func TestFloor(t *testing.T) {
	// The last lease ends at 2 s. Each flow leaves host 0.
	leaseless := func(from, to coflow.Time, perMS ...coflow.Bytes) func(*scene) {
		return func(s *scene) {
			s.outage = span{sec, 4 * sec}
			j := s.job("ads")
			for i, n := range perMS {
				j.send(0, 0, coflow.Host(1+i), 1e9).serve(from, to, n)
			}
		}
	}
	catches(t, report.Floor, 5*sec,
		plant{"one flow", "egress port of host 0 granted 23400 bytes in 100 ms to coflow 1 flow 0", leaseless(2100*ms, 2200*ms, 260)},
		plant{"the port", "egress port of host 0 granted 53200 bytes in 100 ms, over half", leaseless(2100*ms, 2200*ms, 190, 190, 190)},
		plant{"a lease taken for longer than its lifetime", "over half", func(s *scene) {
			leaseless(3*sec, 4*sec, 1000)(s)
			s.emit(0, 500*ms, trace.Event{Kind: trace.Leased, Until: epoch + time.Hour})
			s.emit(1, 500*ms, trace.Event{Kind: trace.Leased, Until: epoch + time.Hour})
		}},
		plant{"a restarted agent with no lease yet", "over half", func(s *scene) {
			s.emit(0, 1100*ms, trace.Event{Kind: trace.Started})
			s.job("ads").send(0, 0, 1, 1e9).serve(1100*ms, 1900*ms, 1000)
		}},
		plant{"full speed until 100 ms after", "", leaseless(0, 2100*ms, 1000)},
		plant{"full speed from the next lease", "", leaseless(4*sec, 5*sec, 1000)},
		plant{"at both limits", "", leaseless(0, 4*sec, 220, 220, 80)},
	)
}

// stalled is a flow that gets nothing between 1 s and until, and is otherwise served well.
func stalled(until coflow.Time, more func(f *stream)) func(*scene) {
	return func(s *scene) {
		f := s.job("ads").send(0, 0, 1, 1e9)
		f.serve(0, sec+ms, 100)
		f.serve(until, 10*sec, 100)
		if more != nil {
			more(f)
		}
	}
}

func heldRetry(s *scene) {
	s.run.Listening = true
	s.job("ads").unnamed(sec, coflow.FlowKey{Attempt: 1}, 0, 1)
	s.events = slices.DeleteFunc(s.events, func(e hostEvent) bool { return e.Kind == record.Reading })
}

func TestProgress(t *testing.T) {
	const words = "coflow 1 of tenant ads was backlogged for 1."
	catches(t, report.Progress, 10*sec,
		plant{"a stall", words + "001 s without a byte delivered, such as its flow 0 from host 0 to host 1", stalled(2002*ms, nil)},
		plant{"to the end of the run", "for 8.999 s", stalled(10*sec, nil)},
		plant{"no coordinators", words, stalled(2100*ms, func(f *stream) { f.fault(record.LeaderLost, 0, 5*sec) })},
		plant{"an agent cut from the coordinators", words, stalled(2100*ms, func(f *stream) { f.fault(record.AgentCut, 0, 5*sec, 0) })},
		plant{"another host's fault", words, stalled(2100*ms, func(f *stream) { f.fault(record.AgentPaused, 0, 5*sec, 2) })},
		plant{"a slow path", words, stalled(2100*ms, func(f *stream) { f.fault(record.PathSlow, 0, 5*sec) })},
		plant{"a hiccup of the machine", words, stalled(2050*ms, func(f *stream) { f.stall(1100*ms, 1200*ms) })},
		plant{"a stall of another machine", words, stalled(2100*ms, func(f *stream) { f.stall(1100*ms, 1300*ms, 2) })},
		plant{"a stall of another path", words, stalled(2100*ms, func(f *stream) { f.stallPath(1100*ms, 1300*ms, 1, 2) })},
		plant{"a hiccup of the path", words, stalled(2050*ms, func(f *stream) { f.stallPath(1100*ms, 1200*ms, 1, 0) })},
		plant{"a stalled path earns no time to recover", words, stalled(2400*ms, func(f *stream) { f.stallPath(1100*ms, 1400*ms, 1, 0) })},
		plant{"one flow had a healthy path", words, stalled(2100*ms, func(f *stream) {
			f.stallPath(1100*ms, 1300*ms, 1, 0)
			(&job{scene: f.scene, id: f.key.Coflow, flows: 1}).send(0, 2, 1, 100)
		})},
		plant{"an excuse only stops the clock", words, stalled(4100*ms, func(f *stream) { f.fault(record.AgentPaused, 1500*ms, 2500*ms, 1) })},
		plant{"sent and never delivered", "for 9.000 s", func(s *scene) {
			s.job("ads").send(sec, 0, 1, 100).atSender(sec+ms, trace.Sent, 0, 100)
		}},
		plant{"a flow that never reaches its listener", "for 9.000 s", func(s *scene) {
			s.run.Listening = true
			s.job("ads").send(sec, 0, 1, 100)
			s.events = slices.DeleteFunc(s.events, func(e hostEvent) bool { return e.Kind == record.Reading })
		}},
		plant{"a retry that is held under a leader", "for 9.000 s", heldRetry},
		plant{"a retry that is held while its host has none", "for 9.000 s", func(s *scene) {
			heldRetry(s)
			s.fault(record.AgentCut, 0, 10*sec, 1)
			s.job("ads").send(0, 0, 2, 1e9).serve(0, 10*sec, 100)
		}},
		plant{"the retry of a failed flow, held while its host has none", "backlogged for", func(s *scene) {
			s.run.Listening = true
			j := s.job("ads")
			first := j.unnamed(500*ms, coflow.FlowKey{}, 0, 1)
			first.frame(550*ms, 100)
			first.end(600*ms, false, false)
			j.unnamed(sec, coflow.FlowKey{Attempt: 1}, 0, 1)
			s.events = slices.DeleteFunc(s.events, func(e hostEvent) bool { return e.Kind == record.Reading })
			s.fault(record.AgentCut, 0, 10*sec, 1)
		}},
		plant{"a retry that is held while a follower is down", "for 9.000 s", func(s *scene) {
			heldRetry(s)
			s.fault(record.Coordinators, 0, 10*sec)
		}},
		plant{"flows that take turns to wait", words, func(s *scene) {
			j := s.job("ads")
			j.send(0, 0, 1, 100).end(700*ms, false, false)
			j.send(600*ms, 2, 3, 100).end(1300*ms, false, false)
		}},
		plant{"just under a second", "", stalled(1999*ms, nil)},
		plant{"its own agent's fault, and a second after", "", stalled(4900*ms, func(f *stream) { f.fault(record.AgentKilled, sec, 3*sec, 1) })},
		plant{"a stall of the machine", "", stalled(2100*ms, func(f *stream) { f.stall(1100*ms, 1300*ms) })},
		plant{"of the sender's alone", "", stalled(2100*ms, func(f *stream) { f.stall(1100*ms, 1300*ms, 0) })},
		plant{"of the receiver's alone", "", stalled(2100*ms, func(f *stream) { f.stall(1100*ms, 1300*ms, 1) })},
		plant{"of the path", "", stalled(2100*ms, func(f *stream) { f.stallPath(1100*ms, 1300*ms, 1, 0) })},
		plant{"a reader at rest", "", stalled(4*sec, func(f *stream) {
			f.atReceiver(1500*ms, record.Resting, 0, 0)
			f.atReceiver(3500*ms, record.Reading, 0, 0)
		})},
		plant{"a sender with nothing ready", "", func(s *scene) {
			f := s.job("ads").open(0, 0, 1)
			for at := sec; at < 10*sec; at += 3 * sec {
				f.atSender(at, record.Ready, f.offset+100, 0)
				f.frame(at+900*ms, 100)
			}
		}},
		plant{"one flow that moves is enough", "", func(s *scene) {
			j := s.job("ads")
			j.send(0, 0, 1, 100)
			j.send(0, 2, 3, 1e9).serve(0, 10*sec, 1)
		}},
	)
}

func TestExcusedTimeIsReportedAndCanVoidARun(t *testing.T) {
	s := newScene(10 * sec)
	stalled(8*sec, nil)(s)
	s.fault(record.PathBroken, sec, 2*sec)
	s.stall(2900*ms, 3501*ms)
	findings := s.audit()
	if want := (report.Excused{BacklogMS: 10_000, FaultMS: 2000, StallMS: 501, FlowBacklogMS: 10_000, FlowStallMS: 501}); findings.Excused != want {
		t.Errorf("excused %+v, want %+v", findings.Excused, want)
	}
	if v := findings.Promises[report.Progress]; !v.Void || v.Held || findings.Err() == nil || report.IsVoid(findings.Err()) {
		t.Errorf("over 5%% of stalls void the check, but what they do not excuse is still a breach: %+v", v)
	}
}

func TestWhatTheRecordCannotDecideIsVoid(t *testing.T) {
	large := func(s *scene) { s.run.Hosts = fineHosts + 1 }
	for _, c := range []struct {
		name, promise string
		length        time.Duration
		write         func(*scene)
	}{
		{"too many stalls", report.Progress, 10 * sec, stalled(2*sec, func(f *stream) { f.stall(sec, 2*sec) })},
		{"a hiccup may have held the credit", report.PortCapacity, 1500 * ms, hoard(50*ms, func(s *scene) { s.run.Kind = record.Emulated })},
		{"an agent looked too late to date some bytes", report.PortCapacity, 1500 * ms, lump(trace.SentEarlier)},
		{"a rollback within a coarse step", report.ServiceRollback, 7 * sec, func(s *scene) { large(s); rolledBack(s, 400_000) }},
		{"a shortfall between two coarse windows", report.TenantShare, 130 * sec, func(s *scene) { large(s); shortAtBothEdges(s) }},
		{"clocks that do not agree", report.Progress, 10 * sec, stalled(8*sec, func(f *stream) { f.run.Skew = record.Unsynchronised })},
		{"a gap in a reader's events", report.ExactlyOnce, 5 * sec, readerHasAGap},
		{"that gap, for the ending", report.CompleteAfterAck, 5 * sec, readerHasAGap},
		{"a gap in the events of a gate that lives", report.PortCapacity, 5 * sec, func(s *scene) { s.emit(1, 1500*ms, trace.Event{Kind: record.GateLost}) }},
		{"a search that runs out of steps", report.RegistrationDurable, 5 * sec, tangled},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newScene(c.length)
			c.write(s)
			a := s.feed()
			a.searchLimit = searchLimit / 100
			findings := a.Finish(s.run.End, &s.history)
			v := findings.Promises[c.promise]
			if !v.Void || !v.Held || v.Note == "" {
				t.Errorf("%+v", v)
			}
			if !report.IsVoid(findings.Err()) {
				t.Errorf("the run's error is %v", findings.Err())
			}
		})
	}
}

// readerHasAGap has a flow arrive whole, while its reader's record drops the second of three reads.
func readerHasAGap(s *scene) {
	j := s.job("ads")
	f := j.send(10*ms, 0, 1, 300)
	f.serve(20*ms, 50*ms, 10)
	s.events = slices.DeleteFunc(s.events, func(e hostEvent) bool { return e.Kind == record.Took && e.Offset == 100 })
	f.atReceiver(20*ms, record.AppLost, 0, 0)
	f.end(50*ms, true, true)
	j.seal(60 * ms)
	j.get(sec, coflow.Complete, 300)
}

// tangled loses a registration behind 60 look-ups that overlap, so that a search must try each of their subsets.
func tangled(s *scene) {
	j := s.job("ads")
	for range 60 {
		j.call(sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Active, End: 2 * sec})
	}
	j.get(3*sec, coflow.Unknown, 0)
}

// shortAtBothEdges serves a flow at exactly its due, but not for the first and last 0.6 s of the minute from 10.125 s.
// A burst just outside each edge makes up for that in every window that starts on a step of 250 ms.
func shortAtBothEdges(s *scene) {
	f := s.job("ads").send(0, 0, 1, 1e9)
	f.serve(0, 10_125*ms, 100)
	f.frame(10_121*ms, 60_000)
	f.serve(10_725*ms, 69_525*ms, 100)
	f.frame(70_131*ms, 60_000)
	f.serve(70_135*ms, 130*sec, 100)
}

func TestStalledPathsAreReportedAndCanVoidARun(t *testing.T) {
	for _, others := range []int{0, 1} {
		s := newScene(10 * sec)
		j := s.job("ads")
		j.send(0, 0, 1, 1e9).serve(0, 10*sec, 100)
		want := report.Excused{BacklogMS: 10_000, PathMS: 1100, FlowBacklogMS: 10_000, FlowStallMS: 1100}
		for range others { // whose healthy path keeps the coflow's own time from being excused
			j.send(0, 2, 3, 1e9).serve(0, 10*sec, 100)
			want.PathMS = 0
			want.FlowBacklogMS = 20_000
		}
		s.stallPath(2*sec, 3100*ms, 1, 0)
		if findings := s.audit(); findings.Excused != want || !findings.Promises[report.Progress].Void {
			t.Errorf("excused %+v, want %+v and a void run", findings.Excused, want)
		}
	}
}

func TestBaselinesDoNotFailOnProgress(t *testing.T) {
	s := newScene(10 * sec)
	s.run.Policy = "aalo"
	stalled(8*sec, nil)(s)
	if findings := s.audit(); findings.Promises[report.Progress].Held || findings.Err() != nil {
		t.Errorf("a baseline's stall must be reported and not fail the run: %+v", findings)
	}
}

func TestTenantShare(t *testing.T) {
	// rivals has both tenants backlogged on the ingress of host 2, where search is due 25 bytes a millisecond.
	rivals := func(search func(j *job)) func(*scene) {
		return func(s *scene) {
			s.job("ads").send(0, 0, 2, 1e9).serve(0, 130*sec, 100)
			search(s.job("search"))
		}
	}
	// starved serves search at exactly its due, but not from 70 s until a time.
	starved := func(until coflow.Time, more func(*scene)) func(*scene) {
		return rivals(func(j *job) {
			f := j.send(0, 1, 2, 1e9)
			f.serve(0, 70*sec, 25)
			f.serve(until, 130*sec, 25)
			more(j.scene)
		})
	}
	// slowProducer has a flow of search run far ahead of its due. From 10 s on its producer supplies 10 bytes a
	// millisecond, and a frame of those is always waiting. The flow gets so many, until its reader stops for good.
	slowProducer := func(perMS coflow.Bytes, until coflow.Time) func(*scene) {
		return rivals(func(j *job) {
			f := j.open(0, 1, 2)
			ready := coflow.Bytes(5e6 + 100)
			f.atSender(0, record.Ready, ready, 0)
			f.serve(0, 10*sec, 500)
			for at := 10 * sec; at < 130*sec; at += 10 * ms {
				ready += 100
				f.atSender(at, record.Ready, ready, 0)
			}
			f.serve(10*sec, until, perMS)
			f.atReceiver(until, record.Resting, 0, 0)
		})
	}
	// afterALead has a flow of search run far ahead of its due, with so many more bytes ready. It gets none of those from
	// 10 s until a time, and then all of them at once. Its producer may supply a further lot at 40 s.
	afterALead := func(waiting, later coflow.Bytes, until coflow.Time) func(*scene) {
		return rivals(func(j *job) {
			f := j.open(0, 1, 2)
			f.atSender(0, record.Ready, 5e6+waiting, 0)
			f.serve(0, 10*sec, 500)
			f.atSender(40*sec, record.Ready, 5e6+waiting+later, 0)
			f.serve(until, until+sec, (waiting+later)/1000)
		})
	}
	changed := func(c record.Change) func(*scene) {
		c.Asked = epoch
		return func(s *scene) { s.history.AddChange(c)(epoch) }
	}
	servedAt := func(rate coflow.Bytes, more func(*scene)) func(*scene) {
		return func(s *scene) {
			rivals(func(j *job) { j.send(0, 1, 2, 1e9).serve(0, 130*sec, rate) })(s)
			more(s)
		}
	}
	const words = "tenant search got"
	catches(t, report.TenantShare, 130*sec,
		plant{"4% short", "got 1440000 bytes through the ingress port of host 2 and was owed 1499750", rivals(func(j *job) { j.send(0, 1, 2, 1e9).serve(0, 130*sec, 24) })},
		plant{"more than a second lost", words, starved(71100*ms, func(*scene) {})},
		plant{"between two steps of 250 ms", "tenant ads got", shortAtBothEdges},
		plant{"at the floor", words, starved(72*sec, func(s *scene) { s.outage = span{sec, 130 * sec}; s.fault(record.LeaderLost, sec, 130*sec) })},
		plant{"early plenty does not pay for later want", words, starved(75*sec, func(s *scene) { s.job("search").send(0, 1, 2, 5e6).serve(0, 10*sec, 500) })},
		plant{"on an egress port", "egress port of host 1", rivals(func(j *job) {
			j.send(0, 1, 2, 1e9).serve(0, 130*sec, 1)
			j.send(0, 3, 2, 1e9).serve(0, 130*sec, 100)
		})},
		plant{"behind a slow producer", words, slowProducer(9, 130*sec)},
		plant{"behind a slow producer until its reader stops", words, slowProducer(8, 30*sec)},
		plant{"a lead does not pay for bytes that wait", words, afterALead(30_000, 0, 75*sec)},
		plant{"a lead does not pay for bytes that come later", words, afterALead(1000, 30_000, 105*sec)},
		plant{"after a lead, a second's worth waits", "", afterALead(24_000, 0, 75*sec)},
		plant{"in step with a slow producer", "", slowProducer(10, 130*sec)},
		plant{"in step with a slow producer until its reader stops", "", slowProducer(10, 30*sec)},
		plant{"a second lost", "", starved(70990*ms, func(*scene) {})},
		plant{"its agent's fault", "", starved(80*sec, func(s *scene) { s.fault(record.AgentPaused, 70*sec, 79*sec, 1) })},
		plant{"a slow path", "", starved(80*sec, func(s *scene) { s.fault(record.PathSlow, 70*sec, 79*sec, 1) })},
		plant{"a lowered capacity is no excuse", words, starved(80*sec, changed(record.Change{Setting: record.Capacity, Host: 1, Value: 250_000}))},
		plant{"a share of a lowered capacity", "", servedAt(10, changed(record.Change{Setting: record.Capacity, Host: 1, Value: 100_000}))},
		plant{"short of a lowered capacity", words, servedAt(9, changed(record.Change{Setting: record.Capacity, Host: 1, Value: 100_000}))},
		plant{"a share of a narrowed slice", "", servedAt(5, changed(record.Change{Setting: record.Slice, Value: 0.02}))},
		plant{"short of a widened slice", words, servedAt(25, changed(record.Change{Setting: record.Slice, Value: 0.11}))},
		plant{"a share beside a raised weight", "", servedAt(10, changed(record.Change{Setting: record.Weight, Tenant: "ads", Value: 9}))},
		plant{"short of a raised weight", words, servedAt(25, changed(record.Change{Setting: record.Weight, Tenant: "search", Value: 1.2}))},
		plant{"short beside a lowered weight", words, servedAt(25, changed(record.Change{Setting: record.Weight, Tenant: "ads", Value: 2.5}))},
		plant{"a raised weight of which its host cannot have heard", "", servedAt(25, func(s *scene) {
			changed(record.Change{Setting: record.Weight, Tenant: "search", Value: 2})(s)
			s.fault(record.AgentCut, 0, 130*sec, 2)
		})},
		plant{"under another policy", "", starved(80*sec, changed(record.Change{Setting: record.Policy, Value: float64(coflow.Fair)}))},
		plant{"after another policy", words, starved(80*sec, func(s *scene) {
			changed(record.Change{Setting: record.Policy, Value: float64(coflow.Fair)})(s)
			s.history.AddChange(record.Change{Setting: record.Policy, Asked: epoch + 60*sec})(epoch + 60*sec)
		})},
		plant{"limited by its far end", "", rivals(func(j *job) {
			for range 10 { // the egress of host 1 owes each 10, which the ingress of host 2 must settle for
				j.send(0, 1, coflow.Host(2+min(j.flows, 1)), 1e9).serve(0, 130*sec, 10)
			}
		})},
		plant{"owed no more than it had", "", rivals(func(j *job) { j.send(0, 1, 2, 20_000) })},
	)
}

func TestNoWindowOfAMinuteIsNoEvidence(t *testing.T) {
	s := newScene(59 * sec)
	s.job("ads").send(0, 0, 1, 1e9)
	if v := s.audit().Promises[report.TenantShare]; v.Checked != 0 {
		t.Errorf("%+v", v)
	}
}

func TestNoSilentDrop(t *testing.T) {
	ask := func(c record.Call) func(*scene) {
		c.Op = record.Register
		c.Tenant = "search"
		c.Name = "x"
		return func(s *scene) { s.call(sec, c) }
	}
	queued := func(then func(j *job)) func(*scene) {
		return func(s *scene) { then(s.register(0, "ads", coflow.Queued)) }
	}
	refusal := record.Call{Result: record.Refused, Reason: "full", RetryAfter: sec}
	flood := func(by string) func(*scene) {
		return func(s *scene) {
			for range 50 {
				s.job(by)
			}
			ask(refusal)(s)
		}
	}
	catches(t, report.NoSilentDrop, 20*sec,
		plant{"no answer", `"x" of tenant search had no answer`, ask(record.Call{Result: record.Unanswered, End: 20 * sec})},
		plant{"an empty answer", "neither admitted", ask(record.Call{})},
		plant{"no reason", "without a reason", ask(record.Call{Result: record.Refused, RetryAfter: sec})},
		plant{"no time to retry", "without a reason or a time", ask(record.Call{Result: record.Refused, Reason: "full"})},
		plant{"dropped from the queue", "queued, and then unknown", queued(func(j *job) { j.get(sec, coflow.Unknown, 0) })},
		plant{"forgotten in the queue", "queued, and then forgotten", queued(func(j *job) { j.get(sec, coflow.Forgotten, 0) })},
		plant{"failed in the queue with no reason", "no reason", queued(func(j *job) { j.get(sec, coflow.Failed, 0) })},
		plant{"left in the queue", "still queued", queued(func(j *job) { j.get(15*sec, coflow.Queued, 0) })},
		plant{"refused for another's flood", "tenant search was refused with 0 coflows, while tenant ads had 50", flood("ads")},
		plant{"refused for its own flood", "", flood("search")},
		plant{"a visible error", "", ask(record.Call{Result: record.Errored, End: 20 * sec})},
		plant{"queued behind work", "", queued(func(j *job) { j.job("ads").send(0, 0, 1, 1e9).serve(0, 9*sec, 1); j.get(15*sec, coflow.Queued, 0) })},
	)
}
