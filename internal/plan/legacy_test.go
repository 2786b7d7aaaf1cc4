package plan

import (
	"math/rand/v2"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// tellSaved is like tell, for an incarnation that has found counts on its disk.
func (l *term) tellSaved(incarnation uint64, received, earlier coflow.Bytes, saved ...wire.SavedCount) {
	r := receiving(received, 1)
	r.Uses[0].Earlier = earlier
	r.Counts = saved
	l.lives[1] = incarnation
	l.report(1, r)
}

func TestADeadAttemptHidesNothingThatWasDeliveredDuringAnOutage(t *testing.T) {
	l := newTerm(t, Progress{})
	l.tell(7, 1000, 0) // Its host reboots with the reader, so these are never proved nor spent.
	l.tell(3, 100, 0)  // The retry goes on to 900 with no leader, and then its agent restarts.
	l.wantService(1100)

	saved := wire.SavedCount{Coflow: 1, Incarnation: 3, Received: 900}
	for range 2 {
		l = newTerm(t, l.saved)
		l.tellSaved(5, 10, 900, saved)
		l.wantService(1910)
	}
	l.tell(3, 850, 0) // This report has been on its way for long.
	l.wantService(1910)
}

func TestBytesThatWereSpentDuringAnOutageHideNoShortfall(t *testing.T) {
	l := newTerm(t, Progress{})
	l.tellSaved(5, 10, 160, wire.SavedCount{Coflow: 1, Incarnation: 3, Received: 1100, Spent: 1000})
	l.wantService(1110)
	l.tell(5, 10, 160) // The dead agent had delivered 60 more since it saved.
	l.wantService(1170)
}

func TestSavedCountsAndReportsCountEachByteOnceInAnyOrder(t *testing.T) {
	const lives = 3
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		l := newTerm(t, Progress{})
		var most [lives]coflow.Bytes
		for range 20 {
			var reports []*wire.Report
			for range 1 + dice.IntN(3) {
				teller, dead := dice.IntN(lives), dice.IntN(lives)
				told, saved := coflow.Bytes(dice.IntN(1000)), coflow.Bytes(dice.IntN(1000))
				most[teller] = max(most[teller], told)
				most[dead] = max(most[dead], saved)
				l.seq[1]++
				r := receiving(told, 1)
				r.Host, r.Incarnation, r.Seq = 1, uint64(teller), l.seq[1]
				r.Counts = []wire.SavedCount{{Coflow: 1, Incarnation: uint64(dead), Received: saved}}
				reports = append(reports, &r)
			}
			l.Hear(l.now, reports...)
			l.wantService(most[0] + most[1] + most[2])
			if dice.IntN(4) == 0 {
				l = newTerm(t, l.saved)
			}
		}
	}
}
