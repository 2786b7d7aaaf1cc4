package plan

import (
	"math/rand/v2"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// tell has an incarnation of host 1's agent report what it has received, and what readers have proved of earlier ones.
func (l *term) tell(incarnation uint64, received, earlier coflow.Bytes) {
	r := receiving(received, 1)
	l.lives[1], r.Uses[0].Earlier = incarnation, earlier
	l.report(1, r)
}

func (l *term) wantService(want coflow.Bytes) {
	l.t.Helper()
	l.pass(parts * CheckpointPeriod)
	if shown, saved := l.entry(1).service, l.saved.Service(); shown != want || saved != want {
		l.t.Fatalf("%d bytes are shown and %d saved, want %d", shown, saved, want)
	}
}

func TestReadersMakeUpWhatAnAgentNeverReported(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, receiving(1000, 1))
	l.report(2, receiving(2000, 1))
	l.tell(7, 100, 0)
	l.tell(3, 10, 80) // one reader has yet to come back
	l.wantService(3110)
	l.tell(3, 10, 160)
	l.wantService(3170)
	l.tell(3, 40, 160)
	l.wantService(3200)

	l = newTerm(t, l.saved)
	l.wantService(3200)
	l.tell(7, 150, 0) // it has been on its way for long
	l.wantService(3200)
	l.tell(3, 45, 160)
	l.wantService(3205)
	l.tell(5, 1, 210)
	l.wantService(3211)
}

func TestCountsAreNeverTooMuchInWhateverOrderIncarnationsAreHeard(t *testing.T) {
	type word struct {
		incarnation       uint64
		received, earlier coflow.Bytes
	}
	for seed := range uint64(50) {
		dice, l := rand.New(rand.NewPCG(seed, 0)), newTerm(t, Progress{})
		var words []word
		var delivered coflow.Bytes
		for range 4 {
			w, earlier := word{incarnation: dice.Uint64()}, delivered
			for range 4 {
				n := coflow.Bytes(dice.IntN(100))
				delivered, w.received, w.earlier = delivered+n, w.received+n, min(w.earlier+coflow.Bytes(dice.IntN(500)), earlier)
				words = append(words, w)
				was := l.entry(1).service
				late := words[dice.IntN(len(words))]
				l.tell(late.incarnation, late.received, late.earlier)
				if now := l.entry(1).service; now < max(was, late.received+late.earlier) || now > delivered {
					t.Fatalf("seed %d: %+v took the count from %d to %d, of %d", seed, late, was, now, delivered)
				}
				if dice.IntN(3) == 0 {
					l.wantService(l.entry(1).service)
				}
				if dice.IntN(4) == 0 {
					l = newTerm(t, l.saved)
				}
			}
		}
	}
}
