package audit

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

func TestAFlowFailsOnlyWithACause(t *testing.T) {
	// The flow has had so many of its 200 bytes, and fails at both ends at 5 s.
	fails := func(moved coflow.Bytes, also func(j *job, f *stream)) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			f := j.send(10*ms, 0, 1, 200)
			f.frame(20*ms, moved)
			f.end(5*sec, false, false)
			also(j, f)
		}
	}
	during := func(effect record.Effect, from coflow.Time, hosts ...coflow.Host) func(*scene) {
		return fails(100, func(j *job, _ *stream) { j.fault(effect, from, from+sec, hosts...) })
	}
	cancel := func(at coflow.Time) func(*scene) {
		return fails(100, func(j *job, _ *stream) {
			j.call(at, record.Call{Op: record.Cancel, Coflow: j.id, State: coflow.Cancelled})
		})
	}
	retried := func(at coflow.Time) func(*scene) {
		return fails(100, func(j *job, _ *stream) { j.unnamed(at, coflow.FlowKey{Attempt: 1}, 0, 2) })
	}
	// The seal does not name the flow.
	ended := func(state coflow.State, moved coflow.Bytes) func(*scene) {
		return fails(moved, func(j *job, _ *stream) {
			j.flows = 0
			j.sealWith(4*sec, record.Call{State: state})
		})
	}
	const words = "failed after 100 bytes, though no fault had struck it"
	catches(t, report.ExactlyOnce, 10*sec,
		plant{"nothing happened", words, fails(100, func(*job, *stream) {})},
		plant{"its sender gave up", "", fails(100, func(_ *job, f *stream) { f.atSender(5*sec, record.SenderQuit, 0, 0) })},
		plant{"its receiver gave up", "", fails(100, func(_ *job, f *stream) { f.atReceiver(4*sec, record.ReceiverQuit, 0, 0) })},
		plant{"its sender gave up afterwards", words, fails(100, func(_ *job, f *stream) { f.atSender(6*sec, record.SenderQuit, 0, 0) })},
		plant{"its agent was killed", "", during(record.AgentKilled, 4*sec, 1)},
		plant{"its agent was killed afterwards", words, during(record.AgentKilled, 6*sec, 1)},
		plant{"another agent was killed", words, during(record.AgentKilled, 4*sec, 2)},
		plant{"the leader was lost", words, during(record.LeaderLost, 4*sec)},
		plant{"its agent was cut from the leader", words, during(record.AgentCut, 4*sec, 1)},
		plant{"its coflow was cancelled", "", cancel(4 * sec)},
		plant{"its coflow was cancelled afterwards", words, cancel(6 * sec)},
		plant{"a retry replaced it", "", retried(4 * sec)},
		plant{"a retry followed it", words, retried(6 * sec)},
		plant{"cut off by complete", words, ended(coflow.Complete, 100)},
		plant{"cut off by unverified", words, ended(coflow.Unverified, 100)},
		plant{"too late to begin", "", ended(coflow.Complete, 0)},
		plant{"the run was over", "", fails(100, func(j *job, _ *stream) { j.run.End = epoch + 5*sec })},
	)
}
