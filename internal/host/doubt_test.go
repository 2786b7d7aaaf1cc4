package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const ms = time.Millisecond

// An ailment is what is wrong with a host.
type ailment struct {
	roundTrip, stop, every time.Duration
	signalled              bool // it learns that each stop was a pause, a millisecond after it has run again
}

var ailments = map[string]struct {
	ailment
	presence gate.Presence
}{
	"a path of 10 ms":        {ailment{roundTrip: 10 * ms}, gate.Present},
	"a path of 10.4 ms":      {ailment{roundTrip: 10400 * time.Microsecond}, gate.Suspect},
	"a path of 12 ms":        {ailment{roundTrip: 12 * ms}, gate.Guest},
	"stops of 3 ms in 5":     {ailment{stop: 3 * ms, every: 5 * ms}, gate.Present},
	"stops of 5 ms in 20":    {ailment{stop: 5 * ms, every: 20 * ms}, gate.Present},
	"stops of 8 ms in 10":    {ailment{stop: 8 * ms, every: 10 * ms}, gate.Guest},
	"stops of 10 ms in 931":  {ailment{stop: 10 * ms, every: 931 * ms}, gate.Suspect},
	"stops of 20 ms in 200":  {ailment{stop: 20 * ms, every: 200 * ms}, gate.Suspect},
	"stops of 25 ms in 100":  {ailment{stop: 25 * ms, every: 100 * ms}, gate.Guest},
	"stops of 90 ms in 700":  {ailment{stop: 90 * ms, every: 700 * ms}, gate.Suspect},
	"stops of 200 ms in 550": {ailment{stop: 200 * ms, every: 550 * ms}, gate.Guest},
	"pauses of 1 ms in 900":  {ailment{stop: 1 * ms, every: 900 * ms, signalled: true}, gate.Guest},
	"pauses of 30 ms in 800": {ailment{stop: 30 * ms, every: 800 * ms, signalled: true}, gate.Guest},
}

// suffer runs the stage while host 2 ails, and looks on each millisecond.
func (s *stage) suffer(a ailment, span time.Duration, look func()) {
	h := s.hosts[2]
	h.away = a.roundTrip / 2
	for end := s.now + span; s.now < end; look() {
		h.paused = a.every > 0 && s.now%a.every < a.stop
		if a.signalled && s.now%a.every/ms == a.stop/ms+1 {
			h.Resumed(s.now)
		}
		s.run(ms)
	}
	h.away, h.paused = 0, false
}

// The ailing host's one flow is starved, so that it has few timers and few messages.
func TestAnAilmentIsGradedAndThenForgiven(t *testing.T) {
	for name, c := range ailments {
		s := giants(t, 2)
		h := s.hosts[0]
		want := func(presence gate.Presence, healthy coflow.Rate) {
			due := func(from coflow.ID) coflow.Rate {
				return h.gates[coflow.Ingress].Due(&h.inbound.byKey[coflow.FlowKey{Coflow: from}].gated) / port
			}
			if got := h.doubts.presence(2); got != presence || due(1) != healthy || due(2) != 0.05 {
				t.Fatalf("%s, at %v: the presence is %d and the flows are due %g and %g, want %d, %g and 0.05",
					name, s.now, got, due(1), due(2), presence, healthy)
			}
		}
		healthy := coflow.Rate(0.1)
		if c.presence == gate.Present {
			healthy = 0.05
		}
		s.suffer(c.ailment, 2*time.Second, func() {})
		s.suffer(c.ailment, time.Second, func() { want(c.presence, healthy) })
		s.run(excuse + 500*ms)
		if want(gate.Present, 0.05); len(h.doubts) > 0 {
			t.Errorf("long after %s, a record of it is left", name)
		}
	}
}

// A sender and a receiver learn of a pause when they have nothing else to say to their peer.
func TestAPauseIsAdmittedAtOnce(t *testing.T) {
	s := newStage(t, 3)
	for id := range coflow.FlowID(3) {
		s.flow(coflow.FlowKey{Coflow: 1, Flow: id}, 1, 0, 100*coflow.GB, 100*coflow.GB)
		s.flow(coflow.FlowKey{Coflow: 2, Flow: id}, 0, 2, 100*coflow.GB, 100*coflow.GB)
	}
	s.run(time.Second)
	s.hosts[0].paused = true
	s.run(5 * ms)
	for _, h := range s.hosts[1:] {
		for _, want := range []int{1, 0} { // a second pause is no news
			s.mail = nil
			h.Resumed(s.now)
			h.Step(s.now)
			if len(s.mail) != want || want > 0 && s.mail[0].message.Flags&wire.Fitful == 0 {
				t.Fatalf("host %d sent %+v, want %d admissions", h.id, s.mail, want)
			}
		}
	}
}

// If an ailment is a fault, the healthy tenant is owed the whole slice. If it is none, each is owed half.
func TestBothReadingsOfASuspicionArePaidIfThePortHasRoom(t *testing.T) {
	for name, c := range ailments {
		for _, terms := range []terms{{0.1, false}, {0.1, true}, {0.22, true}, {0.4, false}, {0.4, true}} {
			t.Run(fmt.Sprintf("%s, %+v", name, terms), func(t *testing.T) {
				t.Parallel()
				cramped := terms.floor && terms.slice == 0.4
				if c.presence == gate.Guest || c.presence == gate.Suspect && !cramped {
					contest(t, c.ailment, terms, 1, terms.slice)
				} else {
					contest(t, c.ailment, terms, 1, terms.slice/2)
				}
				if c.presence != gate.Guest {
					contest(t, c.ailment, terms, 2, terms.slice/2)
				}
			})
		}
	}
}

type terms struct {
	slice float64
	floor bool
}

// contest has two tenants share both ports of host 0, one with the healthy host 1 and the other with the ailing host 2.
// The queues serve the underdog's coflows last, and it must be due, and get, a part of each port.
func contest(t *testing.T, a ailment, terms terms, underdog coflow.Host, part float64) {
	const warmUp, length = 2 * time.Second, 2 * time.Second
	s := newStage(t, 3)
	for _, h := range s.hosts {
		h.lease(func(l *wire.Lease) { l.Settings.Slice, l.Settings.Lease = terms.slice, time.Minute })
		if terms.floor {
			h.lapse()
		}
	}
	var key coflow.FlowKey
	for _, peer := range []coflow.Host{3 - underdog, underdog} {
		key.Coflow, s.tenant = key.Coflow+1, coflow.Tenant(peer)
		s.flow(key, 0, peer, 100*coflow.GB, 100*coflow.GB)
		s.flow(coflow.FlowKey{Coflow: key.Coflow, Flow: 1}, peer, 0, 100*coflow.GB, 100*coflow.GB)
	}
	s.suffer(a, warmUp, func() {})
	h := s.hosts[0]
	if h.terms.Floor != terms.floor {
		t.Fatalf("it is at the floor: %t", h.terms.Floor)
	}
	flows := [...]*flow{coflow.Egress: &h.outbound.byKey[key].flow, coflow.Ingress: &h.inbound.byKey[coflow.FlowKey{Coflow: key.Coflow, Flow: 1}].flow}
	before, due := [...]coflow.Bytes{flows[0].offset, flows[1].offset}, [2]coflow.Bytes{}
	s.suffer(a, length, func() {
		for side, f := range flows {
			due[side] += h.gates[side].Due(&f.gated).Over(ms)
		}
	})
	for side, f := range flows {
		whole := float64(port.Over(length))
		if due, got := float64(due[side])/whole, float64(f.offset-before[side])/whole; min(due, got) < 0.99*part {
			t.Errorf("host %d's tenant was due %.3f of the %v port and got %.3f, want %g", underdog, due, coflow.Side(side), got, part)
		}
	}
}

func TestTheSlowerAPathTheSoonerItIsDoubted(t *testing.T) {
	for name, c := range map[string]struct {
		trip, apart time.Duration
		presence    gate.Presence
	}{
		"a very slow one":                {40 * ms, 200 * ms, gate.Guest},
		"one that is a little slow":      {12 * ms, 200 * ms, gate.Present},
		"one that was slow long ago too": {40 * ms, 2 * excuse, gate.Present},
	} {
		d := doubts{}
		d.time(time.Second, 1, c.trip)
		d.review(time.Second + c.apart)
		if d.time(time.Second+c.apart, 1, c.trip); d.presence(1) != c.presence {
			t.Errorf("%s has presence %d, want %d", name, d.presence(1), c.presence)
		}
	}
}

func TestRoutineDelaysAreNoStops(t *testing.T) {
	var s stops
	for now := time.Duration(0); now < 10*time.Second; now += pulse + routineDelay {
		if admits := s.step(now, routineDelay); admits != 0 {
			t.Fatalf("at %v it admits %b", now, admits)
		}
	}
}
