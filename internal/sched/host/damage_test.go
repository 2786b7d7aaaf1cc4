package host

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestSpoiltFramesAreChargedToTheirOwnCoflow(t *testing.T) {
	neighbours := func(spoils bool) (own, theirs coflow.Bytes) {
		s := newTestNet(t, 3)
		receiver := s.hosts[0]
		out := s.flow(first, 1, 0, 100*coflow.GB, 100*coflow.GB)
		honest := s.flow(coflow.FlowKey{Coflow: first.Coflow + 1}, 2, 0, 100*coflow.GB, 100*coflow.GB)
		in := receiver.Receiver.Reading(1, first)
		for in == nil {
			s.run(time.Microsecond)
			in = receiver.Receiver.Reading(1, first)
		}
		for s.now < 10*time.Second {
			s.hosts[1].Sender.Supply(s.now, out, 100*coflow.GB, true) // again after each resume
			s.run(time.Microsecond)
			frame := slices.ContainsFunc(s.inFlight, func(l packet) bool { return l.from == 1 && l.message.Kind == wire.Data })
			if lastChance := in.damage == (damage{in.offset, maxDamage - 1}); spoils && frame && !lastChance {
				receiver.Receiver.Damaged(s.now, 1, first)
			}
		}
		if in.ended {
			t.Fatal(receiver.ends)
		}
		return in.offset, honest.offset
	}
	fair, due := neighbours(false)
	own, theirs := neighbours(true)
	t.Logf("with no damage %v and %v arrive, and with it %v and %v", fair, due, own, theirs)
	if own == 0 || own > fair/4 || theirs < due {
		t.Error("the damage did not fall on the first")
	}
}
