package audit

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
)

// The leader is lost from 5 s to 30 s, and the next answers from 7 s on.
func TestACountIsWithheldOnlyWhileAHostIsUnheard(t *testing.T) {
	withheld := func(at coflow.Time, also func(*job)) func(*scene) {
		return func(s *scene) {
			j := s.job("ads")
			j.send(0, 0, 1, 1e9).serve(0, 40*sec, 100)
			s.fault(record.LeaderLost, 5*sec, 30*sec)
			for _, at := range []coflow.Time{7 * sec, at} {
				j.call(at, record.Call{Op: record.Get, Coflow: j.id, State: coflow.Active, Withheld: true})
			}
			also(j)
		}
	}
	calm := func(*job) {}
	away := func(effect record.Effect, until coflow.Time) func(*job) {
		return func(j *job) { j.fault(effect, 5*sec, until, 3) }
	}
	const words = "was withheld, though"
	catches(t, report.ServiceRollback, 60*sec,
		plant{"as a term begins", "", withheld(9*sec, calm)},
		plant{"well into the term", words, withheld(11*sec, calm)},
		plant{"as the old leader returns", "", withheld(31*sec, calm)},
		plant{"long after all faults", words, withheld(50*sec, calm)},
		plant{"while an agent is dead", "", withheld(20*sec, away(record.AgentKilled, coflow.Never))},
		plant{"while a host is cut off", "", withheld(20*sec, away(record.AgentCut, 19*sec))},
		plant{"once it is back", words, withheld(20*sec, away(record.AgentCut, 16*sec))},
		plant{"while only a path is broken", words, withheld(20*sec, away(record.PathBroken, 25*sec))},
		plant{"a short count beside one that is withheld", "400000 had been delivered", withheld(9*sec, func(j *job) { j.get(8*sec, coflow.Active, 399_999) })},
	)
}
