package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// A flow is not backlogged while its reader naps, and so must not dilute other flows' shares then. Naps are too short for
// its two gates to follow. So the receiver adds them up, and has the flow count as napping for as long, in whole reviews.
// For any longer would be unfair too, since other nappers dilute its own share meanwhile.

// naps is the account of one reader's naps.
type naps struct {
	owed       time.Duration // for how much longer the flow must count as napping; negative if it has for too long
	countedAt  coflow.Time   // up to when naps have been counted, or 0 if there has been none
	reviewedAt coflow.Time
	askAt      coflow.Time // when the reader may next be asked for the sake of its naps
}

// isWatchedForNaps reports whether the reader is to be asked about n bytes that are arriving. Reviews alone would miss
// the naps of one that is served in turns.
func (in *Inbound) isWatchedForNaps(now coflow.Time, n coflow.Bytes) bool {
	reserved := in.gated.Reserved()
	inTurn := in.offset < reserved
	napped := in.naps.countedAt != 0 && now-in.naps.countedAt < napMemory
	return inTurn && reserved <= in.offset+n || (inTurn || napped) && now >= in.naps.askAt
}

func (pr *prober) askServedReaders(now coflow.Time) {
	for _, in := range pr.served {
		if !in.ended && in.mayHaveUnread() && in.readerAskedAt == 0 {
			pr.askReader(now, in)
		}
	}
	clear(pr.served)
	pr.served = pr.served[:0]
}

// countNap adds the time for which the reader has owed an answer, as far as its application was away. The rest went on
// waking the reader and this host, which is no nap.
func (in *Inbound) countNap(now coflow.Time, away time.Duration) {
	away = min(away, now-in.readerAskedAt)
	if in.readerAskedAt == 0 || away < shortestNap || in.lane != nil && away < shortestUntimedNap {
		return
	}
	n := &in.naps
	nap := min(away, now-n.countedAt)
	n.owed = min(n.owed+time.Duration(napMargin*float64(nap)), mostNapOwed)
	n.countedAt = now
}

// reviewNaps brings napping up to date, and reports whether that has changed.
func (in *Inbound) reviewNaps(now coflow.Time) bool {
	if waited := now - in.readerAskedAt; waited >= shortestUntimedNap { // A shorter one is left to the answer.
		in.countNap(now, waited)
	}
	n := &in.naps
	was := in.napping
	if was {
		n.owed = max(n.owed-(now-n.reviewedAt), -gate.ReviewPeriod)
	}
	n.reviewedAt = now
	in.napping = n.owed > 0
	return in.napping != was
}
