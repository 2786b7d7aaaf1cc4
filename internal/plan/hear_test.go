package plan

import (
	"math/rand/v2"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// tell has an incarnation of host 1's agent report what it has received, and what readers have proved of earlier ones.
func (l *term) tell(incarnation uint64, received, earlier coflow.Bytes) {
	l.tellSpent(incarnation, received, earlier, 0)
}

func (l *term) tellSpent(incarnation uint64, received, earlier, spent coflow.Bytes) {
	r := receiving(received, 1)
	l.lives[1], r.Uses[0].Earlier, r.Uses[0].Spent = incarnation, earlier, spent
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

func TestSpentBytesHideNoShortfall(t *testing.T) {
	l := newTerm(t, Progress{})
	l.tellSpent(7, 1100, 0, 1000) // and it dies with its leader, and with 60 more
	l.wantService(1100)
	l = newTerm(t, l.saved)
	l.tell(3, 10, 160)
	l.wantService(1110) // for all that this leader knows, 3 came before 7
	l.tell(3, 10, 160)
	l.wantService(1170)
	l.tellSpent(3, 40, 160, 170)
	l.wantService(1200)

	for range 2 { // it had a lease from this leader, but not since its successor was heard
		l.leases[1].Fence.Seq = 1
		l.tell(7, 1150, 0)
		l.wantService(1200)
	}
	for range 2 {
		l.tell(5, 1, 35) // 3 has died with 5 more
		l.pass(parts * CheckpointPeriod)
	}
	l.wantService(1206)
}

func TestCountsAreNeverTooMuchInWhateverOrderIncarnationsAreHeard(t *testing.T) {
	type word struct {
		incarnation              uint64
		received, earlier, spent coflow.Bytes
	}
	for seed := range uint64(50) {
		dice, l := rand.New(rand.NewPCG(seed, 0)), newTerm(t, Progress{})
		var words []word
		var delivered, spent coflow.Bytes
		for range 4 {
			w, earlier := word{incarnation: dice.Uint64()}, delivered-spent
			for range 4 {
				n := coflow.Bytes(dice.IntN(100))
				delivered, w.received, w.earlier = delivered+n, w.received+n, min(w.earlier+coflow.Bytes(dice.IntN(500)), earlier)
				more := coflow.Bytes(dice.Int64N(int64(w.received + w.earlier - w.spent + 1)))
				w.spent, spent = w.spent+more, spent+more
				words = append(words, w)
				was := l.entry(1).service
				late := words[dice.IntN(len(words))]
				if late.incarnation != w.incarnation { // the dead take no leases
					l.leases[1] = wire.Lease{}
				}
				l.tellSpent(late.incarnation, late.received, late.earlier, late.spent)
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
