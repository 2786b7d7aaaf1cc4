package audit

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// connections registers a job with entrances.
func (s *scene) connections() *job {
	j := s.job("ads")
	s.history.Calls[len(s.history.Calls)-1].Entrances = true
	return j
}

// connect opens a connection of 1e9 bytes from host 0 to host 1. It delivers 100 of them at once, and then so many more as it ends.
func (j *job) connect(opened, ended coflow.Time, more coflow.Bytes) {
	f := j.unnamed(opened, coflow.FlowKey{Flow: coflow.FirstTunnelFlow + coflow.FlowID(opened)}, 0, 1)
	f.atSender(opened, record.Closed, 1e9, 0)
	f.frame(opened, 100)
	f.frame(ended, more)
	f.end(ended+ms, more == theRest, more == theRest)
}

const theRest = 1e9 - 100

func (j *job) end(at coflow.Time, state coflow.State) {
	j.call(at, record.Call{Op: record.Get, Coflow: j.id, State: state, Reason: "a reason"})
}

var withWord = record.Call{Received: true}

// The job seals at 3 s, and its coflow is shown complete at 5 s.
func TestOnlyATrueWordCompletesConnections(t *testing.T) {
	completed := func(seal record.Call, work func(*job)) func(*scene) {
		return func(s *scene) {
			j := s.connections()
			work(j)
			j.sealWith(3*sec, seal)
			j.end(5*sec, coflow.Complete)
		}
	}
	whole := func(j *job) { j.connect(sec, 2*sec, theRest) }
	replacedAt := func(at coflow.Time) func(*job) {
		return func(j *job) {
			j.connect(sec, 1500*ms, 0)
			j.connect(2*sec, at, theRest)
		}
	}
	const noWord, untrue = "before its job had given the receivers' word", "was vouched for before its connection"
	catches(t, report.CompleteAfterAck, 10*sec,
		plant{"with the word", "", completed(withWord, whole)},
		plant{"without it", noWord, completed(record.Call{}, whole)},
		plant{"with broken connections accepted", noWord, completed(record.Call{AcceptBroken: true}, whole)},
		plant{"a repeat adds the word in time", "", completed(record.Call{}, func(j *job) { whole(j); j.sealWith(4*sec, withWord) })},
		plant{"a repeat adds it too late", noWord, completed(record.Call{}, func(j *job) {
			whole(j)
			j.sealWith(6*sec, record.Call{Received: true, State: coflow.Complete})
		})},
		plant{"delivered without it", noWord, func(s *scene) {
			j := s.connections()
			whole(j)
			j.sealWith(3*sec, record.Call{Delivered: true})
		}},
		plant{"a connection of a coflow for streams", noWord, func(s *scene) {
			completed(record.Call{}, whole)(s)
			s.history.Calls[0].Entrances = false
		}},
		plant{"the word just before the last byte", untrue, completed(withWord, func(j *job) { j.connect(sec, 3002*ms, theRest) })},
		plant{"the word for a connection that broke", untrue, completed(withWord, func(j *job) { j.connect(sec, 2*sec, 0) })},
		plant{"an earlier connection makes up for nothing", untrue, completed(withWord, func(j *job) { whole(j); j.connect(1500*ms, 2*sec, 0) })},
		plant{"a later one does", "", completed(withWord, replacedAt(2500*ms))},
		plant{"but not before it has delivered", untrue, completed(withWord, replacedAt(4*sec))},
		plant{"a connection that came after the word", "", completed(withWord, func(j *job) { whole(j); j.connect(4*sec, 8*sec, theRest) })},
		plant{"the word for a stream that still runs", "was vouched for 1s before the last byte", completed(withWord, func(j *job) {
			j.send(sec, 0, 1, 100).frame(4*sec, 100)
		})},
	)
}

// The job seals at 3 s, and its coflow is shown unverified at 5 s.
func TestUnverifiedOnlyForWantOfTheWord(t *testing.T) {
	ended := func(seal record.Call, last coflow.Time, more coflow.Bytes, also func(*scene)) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 60 * sec
			j := s.connections()
			j.connect(sec, last, more)
			j.sealWith(3*sec, seal)
			j.end(5*sec, coflow.Unverified)
			also(s)
		}
	}
	calm := func(*scene) {}
	cut := func(host coflow.Host) func(*scene) {
		return func(s *scene) { s.fault(record.AgentCut, 0, 9*sec, host) }
	}
	killed := func(s *scene) { s.fault(record.AgentKilled, 2500*ms, 2600*ms, 0) }
	var none record.Call
	catches(t, report.CompleteAfterAck, 10*sec,
		plant{"no word", "", ended(none, 2*sec, theRest, calm)},
		plant{"the word, whatever fault strikes", "though its job gave the receivers' word", ended(withWord, 2*sec, theRest, killed)},
		plant{"streams, whatever fault strikes", "registered for streams", ended(none, 2*sec, theRest, func(s *scene) {
			killed(s)
			s.history.Calls[0].Entrances = false
		})},
		plant{"before any seal", "had not sealed it without the word", ended(record.Call{Result: record.Refused}, 2*sec, theRest, killed)},
		plant{"in answer to the word", "had not sealed it without the word", ended(record.Call{Received: true, State: coflow.Unverified}, 2*sec, theRest, calm)},
		plant{"while a connection delivers", "was still delivering", ended(none, 8*sec, theRest, calm)},
		plant{"while it delivers unheard", "", ended(none, 8*sec, theRest, cut(0))},
		plant{"while another host is unheard", "was still delivering", ended(none, 8*sec, theRest, cut(2))},
		plant{"a known loss", "unverified and not failed", ended(none, 2*sec, 0, calm)},
		plant{"a loss that is accepted", "", ended(record.Call{AcceptBroken: true}, 2*sec, 0, calm)},
		plant{"a loss that is unheard", "", ended(none, 2*sec, 0, cut(0))},
	)
}

// The entrance's agent dies at 2 s, and breaks the first connection. Another one moves until the coflow is seen to fail.
func TestABreakFailsACoflowOnlyIfItIsNotAccepted(t *testing.T) {
	failed := func(seal record.Call) func(*scene) {
		return func(s *scene) {
			s.run.Idle = 60 * sec
			j := s.connections()
			j.connect(sec, 2*sec, 0)
			s.fault(record.AgentKilled, 2*sec, 3*sec, 0)
			j.unnamed(sec, coflow.FlowKey{Flow: coflow.FirstTunnelFlow}, 2, 3).serve(sec, 9*sec, 1)
			j.sealWith(4*sec, seal)
			j.end(9*sec, coflow.Failed)
		}
	}
	catches(t, report.CompleteAfterAck, 10*sec,
		plant{"it is not", "", failed(record.Call{})},
		plant{"it is", "was failed", failed(record.Call{AcceptBroken: true})},
	)
}

func TestTheWordWaitsOnlyForSilentHosts(t *testing.T) {
	during := func(seal record.Call, until, ended coflow.Time, state coflow.State, effect record.Effect, hosts ...coflow.Host) func(*scene) {
		return func(s *scene) {
			j := s.connections()
			j.connect(sec, 2*sec, theRest)
			j.sealWith(3*sec, seal)
			s.fault(effect, 3*sec, until, hosts...)
			j.call(4*sec, record.Call{Op: record.Wait, Coflow: j.id, End: ended, State: state, Reason: "a reason"})
		}
	}
	bothWords := withWord
	bothWords.AcceptBroken = true
	catches(t, report.CompleteAfterAck, 80*sec,
		plant{"both words, and its entrance is dead", "still active", during(bothWords, 30*sec, 31*sec, coflow.Complete, record.AgentKilled, 0)},
		plant{"the word alone, and it is dead", "", during(withWord, 30*sec, 31*sec, coflow.Complete, record.AgentKilled, 0)},
		plant{"it has long been back", "still active", during(withWord, 10*sec, 31*sec, coflow.Complete, record.AgentKilled, 0)},
		plant{"it stays dead", "", during(withWord, 70*sec, 64*sec, coflow.Unverified, record.AgentKilled, 0)},
		plant{"it is given up too soon", "gave the receivers' word", during(withWord, 70*sec, 31*sec, coflow.Unverified, record.AgentKilled, 0)},
		plant{"the coordinators are dead", "", during(withWord, 30*sec, 31*sec, coflow.Complete, record.Coordinators)},
	)
}
