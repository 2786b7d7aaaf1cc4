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

func TestCompleteWhileSomethingDelivers(t *testing.T) {
	tunnel := func(opened, ended coflow.Time) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.unnamed(opened, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(opened, ended, 1)
			f.end(ended, false, false)
			j.seal(sec)
			j.get(5*sec, coflow.Complete, 0)
		}
	}
	catches(t, report.CompleteAfterAck, 10*sec,
		plant{"a tunnel", "while its tunnel from host 0 to host 1", tunnel(500*ms, 8*sec)},
		plant{"a tunnel that has broken", "delivered only", tunnel(500*ms, 4*sec)},
		plant{"a tunnel that has ended well", "", func(s *scene) {
			j := s.job("ads")
			f := j.unnamed(500*ms, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.atSender(500*ms, record.Closed, 1e9, 0)
			f.frame(600*ms, 1e9)
			f.end(4*sec, true, true)
			j.seal(sec)
			j.get(5*sec, coflow.Complete, 0)
		}},
		plant{"a real program's tunnel, read just afterwards", "while its tunnel", func(s *scene) {
			s.run.Kind = record.Emulated
			j := s.job("ads")
			f := j.unnamed(500*ms, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.atSender(500*ms, record.Closed, 1e9, 0)
			f.atReceiver(5010*ms, record.Took, 0, 1e9)
			f.end(5011*ms, true, true)
			j.seal(sec)
			j.get(5*sec, coflow.Complete, 0)
		}},
		plant{"a tunnel that came after the seal", "", tunnel(2*sec, 8*sec)},
		plant{"a tunnel that has broken at its entrance", "while its tunnel", func(s *scene) {
			tunnel(500*ms, 8*sec)(s)
			s.emit(0, 3*sec, trace.Event{Kind: record.SendFailed, Flow: coflow.FlowKey{Coflow: 1, Flow: coflow.FirstTunnelFlow}})
		}},
	)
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

func TestOnlyAnEntrancesRestartIsACauseOfDoubt(t *testing.T) {
	ended := func(state coflow.State, flow coflow.FlowID, at coflow.Time, host coflow.Host) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 60 * sec
			j := s.job("ads")
			f := j.unnamed(10*sec, coflow.FlowKey{Flow: flow}, 0, 1)
			f.serve(10*sec, 20*sec, 1)
			f.end(20*sec+ms, false, false)
			j.call(20*sec, record.Call{Op: record.Get, Coflow: j.id, State: state, Reason: "a restart"})
			s.fault(record.AgentKilled, at, at+sec, host)
		}
	}
	catches(t, report.CompleteAfterAck, 30*sec,
		plant{"its entrance restarted", "", ended(coflow.Unverified, coflow.FirstTunnelFlow, 2*sec, 0)},
		plant{"that is no cause to fail", "was failed", ended(coflow.Failed, coflow.FirstTunnelFlow, 2*sec, 0)},
		plant{"it has only a stream", "is unverified", ended(coflow.Unverified, 0, 2*sec, 0)},
		plant{"its exit restarted", "is unverified", ended(coflow.Unverified, coflow.FirstTunnelFlow, 2*sec, 1)},
		plant{"another host restarted", "is unverified", ended(coflow.Unverified, coflow.FirstTunnelFlow, 2*sec, 2)},
		plant{"its entrance restarted later", "is unverified", ended(coflow.Unverified, coflow.FirstTunnelFlow, 25*sec, 0)},
	)
}

func TestAHostsSilenceIsACauseOfDoubtOnlyIfItLasts(t *testing.T) {
	cut := func(host coflow.Host, from coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 20 * sec
			j := s.job("ads")
			f := j.unnamed(sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(sec, 2*sec, 1)
			f.end(2*sec+ms, false, false)
			s.fault(record.AgentCut, from, 26*sec, host)
			j.call(25*sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Unverified, Reason: "silence"})
		}
	}
	catches(t, report.CompleteAfterAck, 30*sec,
		plant{"for the idle time-out", "", cut(0, 4*sec)},
		plant{"for less", "is unverified", cut(0, 15*sec)},
		plant{"of another host", "is unverified", cut(2, 4*sec)},
		plant{"of the exit, with the connection open", "", cut(1, 1500*ms)},
		plant{"of the exit, which has told of the end", "is unverified", cut(1, 9*sec)},
		plant{"of the entrance, as late", "", cut(0, 9*sec)},
	)
}

func TestAPausedAgentIsACauseOfDoubtOnceTheOtherGivesItUp(t *testing.T) {
	during := func(effect record.Effect, host coflow.Host, from, to coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = defaultIdle
			j := s.job("ads")
			f := j.unnamed(sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(sec, 2*sec, 1)
			f.end(2*sec+ms, true, true)
			s.fault(effect, from, to, host)
			j.call(70*sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Unverified, Reason: "silence"})
		}
	}
	catches(t, report.CompleteAfterAck, 80*sec,
		plant{"for over a minute", "", during(record.AgentPaused, 1, 1500*ms, 75*sec)},
		plant{"for less", "is unverified", during(record.AgentPaused, 1, 1500*ms, 50*sec)},
		plant{"once it has told of the end", "is unverified", during(record.AgentPaused, 1, 9*sec, 75*sec)},
		plant{"another host is paused", "is unverified", during(record.AgentPaused, 2, 1500*ms, 75*sec)},
		plant{"it is only cut from the leader", "is unverified", during(record.AgentCut, 1, 1500*ms, 75*sec)},
		plant{"the entrance, as the connection ends", "", during(record.AgentPaused, 0, 2020*ms, 75*sec)},
		plant{"the entrance, for less", "is unverified", during(record.AgentPaused, 0, 2020*ms, 50*sec)},
		plant{"the entrance, well after the end", "is unverified", during(record.AgentPaused, 0, 4*sec, 75*sec)},
		plant{"the entrance is only cut from the leader", "is unverified", during(record.AgentCut, 0, 2020*ms, 75*sec)},
	)
}

func TestAnEarlierRebootIsACauseOnlyIfNoLeaderCouldHearItsAgent(t *testing.T) {
	ended := func(deafUntil coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 60 * sec
			s.fault(record.AgentKilled, 2*sec, 3*sec, 0)
			s.fault(record.AgentCut, 2*sec, deafUntil, 0)
			j := s.register(6*sec, "ads", coflow.Active)
			f := j.unnamed(10*sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(10*sec, 20*sec, 1)
			f.end(20*sec+ms, false, false)
			j.call(20*sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Unverified, Reason: "a restart"})
		}
	}
	catches(t, report.CompleteAfterAck, 30*sec,
		plant{"it was cut off", "", ended(9 * sec)},
		plant{"it was heard first", "is unverified", ended(3 * sec)},
	)
}

func TestARebootIsACauseOnlyUntilTheNextAgentHasStarted(t *testing.T) {
	// The host is back at 3 s. The coflow is registered at 6 s.
	ended := func(starts ...coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 60 * sec
			s.fault(record.AgentKilled, 2*sec, 3*sec, 0)
			for _, at := range starts {
				s.emit(0, at, trace.Event{Kind: trace.Started})
			}
			j := s.register(6*sec, "ads", coflow.Active)
			f := j.unnamed(10*sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(10*sec, 20*sec, 1)
			f.end(20*sec+ms, false, false)
			j.call(20*sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Unverified, Reason: "a restart"})
		}
	}
	catches(t, report.CompleteAfterAck, 30*sec,
		plant{"it started after the registration", "", ended(6100 * ms)},
		plant{"it started well before", "is unverified", ended(3700 * ms)},
		plant{"only a later agent is younger", "is unverified", ended(3700*ms, 9*sec)},
		plant{"no start is on the record", "is unverified", ended()},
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

// The coflow's home is host 2, and it is registered at 6 s.
func TestADeafHomeIsACauseOfDoubtOnlyIfItHasMissedAnEntrancesRestart(t *testing.T) {
	ended := func(restarted, cut coflow.Host, from, to coflow.Time) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 60 * sec
			s.fault(record.AgentKilled, sec, 2*sec, restarted)
			s.fault(record.AgentCut, from, to, cut)
			j := s.register(6*sec, "ads", coflow.Active)
			s.history.Calls[len(s.history.Calls)-1].Home = new(coflow.Host(2))
			f := j.unnamed(10*sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.serve(10*sec, 20*sec, 1)
			f.end(20*sec+ms, false, false)
			j.call(20*sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Unverified, Reason: "a restart"})
		}
	}
	catches(t, report.CompleteAfterAck, 30*sec,
		plant{"it has missed it", "", ended(0, 2, sec, 9*sec)},
		plant{"it was cut off only later", "is unverified", ended(0, 2, 5*sec, 9*sec)},
		plant{"it was back in time", "is unverified", ended(0, 2, sec, 3*sec)},
		plant{"another host was cut off", "is unverified", ended(0, 3, sec, 9*sec)},
		plant{"another host has restarted", "is unverified", ended(3, 2, sec, 9*sec)},
	)
}

// The registration names host 2, which has no connection.
func TestANamedEntranceIsACauseOfDoubtOnlyIfItRestartsOrStaysSilent(t *testing.T) {
	during := func(effect record.Effect, host coflow.Host, from, to coflow.Time, flow coflow.FlowID) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 20 * sec
			j := s.job("ads")
			s.history.Calls[len(s.history.Calls)-1].Entrance = new(coflow.Host(2))
			f := j.unnamed(sec, coflow.FlowKey{Flow: flow}, 0, 1)
			f.serve(sec, 2*sec, 1)
			f.end(2*sec+ms, true, true)
			s.fault(effect, from, to, host)
			j.call(25*sec, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Unverified, Reason: "no word"})
		}
	}
	const tunnel = coflow.FirstTunnelFlow
	catches(t, report.CompleteAfterAck, 30*sec,
		plant{"it restarts", "", during(record.AgentKilled, 2, 4*sec, 5*sec, tunnel)},
		plant{"it is silent for the idle time-out", "", during(record.AgentCut, 2, 4*sec, 26*sec, tunnel)},
		plant{"for less", "is unverified", during(record.AgentCut, 2, 15*sec, 26*sec, tunnel)},
		plant{"it restarts later", "is unverified", during(record.AgentKilled, 2, 26*sec, 27*sec, tunnel)},
		plant{"another host restarts", "is unverified", during(record.AgentKilled, 3, 4*sec, 5*sec, tunnel)},
		plant{"the coflow has only a stream", "is unverified", during(record.AgentKilled, 2, 4*sec, 5*sec, 0)},
	)
}

// The job seals at 1 s, and hears at 5 s that its coflow is delivered.
func TestDeliveredWhileATunnelIsNot(t *testing.T) {
	tunnel := func(opened, read coflow.Time, arrived coflow.Bytes) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.unnamed(opened, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 0, 1)
			f.atSender(opened, record.Closed, 1e9, 0)
			f.frame(read, arrived)
			f.end(read+ms, arrived == 1e9, arrived == 1e9)
			j.call(sec, record.Call{Op: record.Seal, Coflow: j.id, End: 5 * sec, State: coflow.Active, Sealed: true, Delivered: true})
		}
	}
	catches(t, report.CompleteAfterAck, 10*sec,
		plant{"it has been read", "", tunnel(500*ms, 4*sec, 1e9)},
		plant{"it is read just afterwards", "shown delivered while its tunnel", tunnel(500*ms, 5010*ms, 1e9)},
		plant{"it has broken", "delivered only", tunnel(500*ms, 4*sec, 100)},
		plant{"it came after the seal", "", tunnel(2*sec, 8*sec, 1e9)},
	)
}
