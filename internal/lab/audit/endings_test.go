package audit

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// unnamed opens a flow that the job's seal does not count.
func (j *job) unnamed(at coflow.Time, key coflow.FlowKey, src, dst coflow.Host) *stream {
	key.Coflow = j.id
	f := &stream{scene: j.scene, key: key, src: src, dst: dst}
	f.atSender(at, record.Opened, 0, 0)
	f.atSender(at, record.Ready, 1e9, 0)
	f.atReceiver(at, record.Reading, 0, 0)
	return f
}

func (j *job) fail(at coflow.Time) {
	j.call(at, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Failed, Sealed: j.sealed, Reason: "a reason"})
}

// Attempt 0 arrives at once. The job seals at 3 s, and its coflow is shown complete at 4 s.
func TestCompleteAwaitsTheAttemptsThatTheSealNames(t *testing.T) {
	resent := func(named, attempt uint32, arrives coflow.Time, also func(*scene)) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			first := j.send(10*ms, 0, 1, 100)
			first.frame(20*ms, 100)
			first.end(21*ms, true, true)
			again := j.unnamed(sec, coflow.FlowKey{Attempt: attempt}, 0, 2)
			again.atSender(sec, record.Closed, 1e9, 0)
			again.frame(arrives, 1e9)
			again.end(arrives+ms, true, true)
			j.sealWith(3*sec, record.Call{Attempts: map[coflow.FlowID]uint32{0: named}})
			j.get(4*sec, coflow.Complete, 0)
			also(s)
		}
	}
	calm := func(*scene) {}
	const early = "before the last byte of its flow 0 was taken in attempt 1 or a later one"
	catches(t, report.CompleteAfterAck, 10*sec,
		plant{"the named attempt has arrived", "", resent(1, 1, 2*sec, calm)},
		plant{"a later one has", "", resent(1, 2, 2*sec, calm)},
		plant{"it still delivers", early, resent(1, 1, 4002*ms, calm)},
		plant{"no leader could hear of it", early, resent(1, 1, 5*sec, func(s *scene) { s.fault(record.AgentCut, 0, 5*sec, 2) })},
		plant{"only earlier ones have arrived", "never arrived whole in attempt 2", resent(2, 1, 2*sec, calm)},
		plant{"a retry that is not named", "", resent(0, 1, 5*sec, calm)},
	)
}

func TestEndingsThatComeLateOrWithoutCause(t *testing.T) {
	completeAt := func(at coflow.Time, also func(*scene)) func(*scene) {
		return func(s *scene) {
			s.run.Patience = 2 * 60 * sec
			j := s.job("ads")
			f := j.send(10*ms, 0, 1, 100)
			f.frame(20*ms, 100)
			f.end(21*ms, true, true)
			j.seal(30 * ms)
			j.call(40*ms, record.Call{Op: record.Wait, Coflow: j.id, End: at, State: coflow.Complete})
			also(s)
		}
	}
	failsAt20 := func(movesUntil coflow.Time, also func(*scene)) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 30 * sec
			j := s.job("ads")
			f := j.send(10*ms, 0, 1, 1e9)
			f.serve(20*ms, movesUntil, 1)
			f.end(20*sec, false, false)
			j.fail(20 * sec)
			also(s)
		}
	}
	calm := func(*scene) {}
	catches(t, report.CompleteAfterAck, 70*sec,
		plant{"a minute late", "still active", completeAt(60*sec, calm)},
		plant{"late for a dead bystander", "still active", completeAt(60*sec, func(s *scene) { s.fault(record.AgentKilled, 0, coflow.Never, 3) })},
		plant{"late for a leader that reaches no agent", "still active", completeAt(60*sec, func(s *scene) { s.fault(record.LeaderIsolated, 0, 60*sec) })},
		plant{"a few seconds late", "", completeAt(10*sec, calm)},
		plant{"late for its own host", "", completeAt(60*sec, func(s *scene) { s.fault(record.AgentCut, 0, 50*sec, 1) })},
		plant{"failed while it moves", "was failed", failsAt20(20*sec, calm)},
		plant{"failed while it moves unheard", "was failed", failsAt20(20*sec, func(s *scene) { s.fault(record.AgentCut, 5*sec, 30*sec) })},
		plant{"failed after its host died", "", failsAt20(5*sec, func(s *scene) { s.fault(record.HostKilled, 5*sec, 6*sec, 1) })},
		plant{"failed after the idle time-out", "", failsAt20(sec, func(s *scene) { s.run.Idle = 18 * sec })},
	)
}

// The flow runs on a provisional ticket, and the only answer that names its coflow comes at 10 s.
func TestACoflowIsIdleFromItsLastByteEvenIfItsRegistrationIsAnsweredLater(t *testing.T) {
	failed := func(movesUntil coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 20 * sec
			j := s.register(10*sec, "ads", coflow.Active)
			f := j.send(sec, 0, 1, 1e9)
			f.serve(sec, movesUntil, 1)
			f.end(23*sec, false, false)
			j.fail(23 * sec)
		}
	}
	catches(t, report.CompleteAfterAck, 30*sec, plant{"after the time-out", "", failed(2 * sec)}, plant{"too soon", "was failed", failed(9 * sec)})
}

// The coflow's other connection moves to the end, so only the broken one can be the cause.
func TestAFrozenEntranceIsACauseOfFailureOnlyOnceItsExitHasGivenUp(t *testing.T) {
	failed := func(frozen coflow.Host, from, to, exitEnds coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 600 * sec
			j := s.job("ads")
			f := j.unnamed(sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(sec, 2*sec, 1)
			f.atReceiver(exitEnds, record.ReceiveFailed, 0, 0)
			other := j.unnamed(sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow + 1}, 2, 1)
			other.serve(sec, 65*sec, 1)
			other.end(66*sec, false, false)
			s.fault(record.AgentPaused, from, to, frozen)
			j.fail(65 * sec)
		}
	}
	catches(t, report.CompleteAfterAck, 70*sec,
		plant{"after a minute", "", failed(0, 2*sec, coflow.Never, 64*sec)},
		plant{"too soon", "was failed", failed(0, 30*sec, coflow.Never, 64*sec)},
		plant{"it had woken", "was failed", failed(0, 2*sec, 60*sec, 64*sec)},
		plant{"the exit still waited", "was failed", failed(0, 2*sec, coflow.Never, 66*sec)},
		plant{"another host was frozen", "was failed", failed(3, 2*sec, coflow.Never, 64*sec)},
	)
}

func TestAWriterWhoseReaderDiedWithItsHost(t *testing.T) {
	toldAt := func(at coflow.Time) func(*scene) {
		return func(s *scene) {
			f := s.job("ads").send(10*ms, 0, 1, 1e9)
			f.serve(20*ms, 2*sec, 1)
			s.fault(record.HostKilled, 2*sec, 3*sec, 1)
			f.atReceiver(2*sec, record.ReceiveFailed, 0, 0)
			f.atSender(at, record.SendFailed, 0, 0)
		}
	}
	catches(t, report.ExactlyOnce, 70*sec, plant{"after a minute", "still waited", toldAt(63 * sec)}, plant{"within seconds", "", toldAt(9 * sec)})
}

func TestARefusedRegistrationIsLookedUpByName(t *testing.T) {
	found := func(state coflow.State, id coflow.ID) func(*scene) {
		return func(s *scene) {
			s.call(0, record.Call{Op: record.Register, Tenant: "ads", Name: "x", Result: record.Refused, Reason: "full", RetryAfter: sec})
			s.call(5*sec, record.Call{Op: record.Get, Tenant: "ads", Name: "x", State: state, Coflow: id})
		}
	}
	catches(t, report.RegistrationDurable, 10*sec, plant{"it exists", "no order", found(coflow.Active, 9)}, plant{"it does not", "", found(coflow.Unknown, 0)})
}

func TestACapacityThatWasChangedLive(t *testing.T) {
	// Host 0 sends at 45% of the first capacity from 3 s on, after its agent has restarted.
	afterRestart := func(events map[coflow.Time]trace.Event) func(*scene) {
		return func(s *scene) {
			s.run.Slice = 0.4
			s.outage = span{-sec, 10 * sec}
			s.emit(0, sec, trace.Event{Kind: record.CapacitySet, Bytes: 250_000})
			for at, e := range events {
				s.emit(0, at, e)
			}
			s.emit(0, 2500*ms, trace.Event{Kind: trace.Started})
			s.job("ads").send(3*sec, 0, 1, 1e9).serve(3*sec, 4*sec, 450)
		}
	}
	told := trace.Event{Kind: trace.Leased, Rate: 250_000}
	raised := trace.Event{Kind: record.CapacitySet, Bytes: 1e6}
	catches(t, report.PortCapacity, 5*sec,
		plant{"a lease had told of it", "egress port of host 0", afterRestart(map[coflow.Time]trace.Event{1500 * ms: told})},
		plant{"the host never heard", "", afterRestart(nil)},
		plant{"it was raised again", "", afterRestart(map[coflow.Time]trace.Event{1500 * ms: told, 2 * sec: raised})},
	)
}

func TestAWindowThatSpansAChange(t *testing.T) {
	// Host 0 is granted so much just before the events, and just after them.
	around := func(before, after coflow.Bytes, events ...trace.Event) func(*scene) {
		return func(s *scene) {
			f := s.job("ads").send(0, 0, 1, 1e9)
			f.atSender(1010*ms, trace.Granted, 0, before)
			for i, e := range events {
				s.emit(0, 1020*ms+coflow.Time(i), e)
			}
			f.atSender(1030*ms, trace.Granted, 0, after)
		}
	}
	set := func(to coflow.Bytes) trace.Event { return trace.Event{Kind: record.CapacitySet, Bytes: to} }
	told := trace.Event{Kind: trace.Leased, Until: epoch + 3*sec, Rate: 250_000, Slice: 0.1}
	const words = "egress port of host 0"
	catches(t, report.PortCapacity, 2*sec,
		plant{"of the slice", words, around(60_000, 60_000, trace.Event{Kind: record.SliceSet, Bytes: 0.2e9})},
		plant{"to a higher capacity", words, around(100_000, 120_000, set(2e6))},
		plant{"within the higher capacity", "", around(100_000, 110_000, set(2e6))},
		plant{"to a lower capacity", words, around(100_000, 20_000, set(250_000), told)},
		plant{"over the lower capacity afterwards", words, around(10_000, 30_000, set(250_000), told)},
		plant{"within both capacities", "", around(80_000, 25_000, set(250_000), told)},
	)
}

func TestAHostThatIgnoresALoweredLimit(t *testing.T) {
	// The operator makes a change at 1 s. Host 0 goes on with the first terms in the leases that it takes until some time.
	ignores := func(c record.Change, until coflow.Time, more func(*scene)) func(*scene) {
		return func(s *scene) {
			s.outage = span{-sec, 10 * sec}
			c.Asked = epoch + sec
			s.history.AddChange(c)(epoch + sec)
			for at := coflow.Time(0); at <= until; at += 500 * ms {
				s.emit(0, at, trace.Event{Kind: trace.Leased, Until: epoch + at + 2*sec, Rate: capacity, Slice: 0.1})
			}
			s.job("ads").send(0, 0, 1, 1e9).serve(0, sec, 1)
			more(s)
		}
	}
	lower := record.Change{Setting: record.Capacity, Value: 250_000}
	catches(t, report.PortCapacity, 8*sec,
		plant{"a capacity", "host 0 still went by", ignores(lower, 3*sec, func(*scene) {})},
		plant{"for a second", "", ignores(lower, 2*sec, func(*scene) {})},
		plant{"while a leader was cut off", "", ignores(lower, 3*sec, func(s *scene) { s.fault(record.LeaderIsolated, 0, 2*sec) })},
		plant{"a higher one", "", ignores(record.Change{Setting: record.Capacity, Value: 2e6}, 3*sec, func(*scene) {})},
	)
	t.Run("floor", func(t *testing.T) {
		catches(t, report.Floor, 8*sec,
			plant{"a slice", "host 0 still went by", ignores(record.Change{Setting: record.Slice, Value: 0.01}, 3*sec, func(*scene) {})})
	})
}
