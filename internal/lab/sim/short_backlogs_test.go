//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// squeezeEitherPort fills the egress of host 0, or the ingress of host 3, with small shuffles. The load gets a function that
// makes a flow between the full port and another host.
func squeezeEitherPort(t *testing.T, weights func() map[string]float64, load func(s *script, squeezed func(other coflow.Host) transfer)) {
	t.Parallel()
	t.Run("egress", func(t *testing.T) {
		squeezeHost0(t, weights(), noFaults, func(s *script) {
			load(s, func(other coflow.Host) transfer { return giant(0, other) })
		})
	})
	t.Run("ingress", func(t *testing.T) {
		all := weights()
		for i := range 6 {
			all[fmt.Sprint("busy", i)] = 1
		}
		playScript(t, testbed{6, 1000 * coflow.Mbps, all, noFaults}, func(s *script) {
			s.admitThousands(t)
			for i := range 18 {
				dice := s.stream(i)
				s.loop(congestionBegins, func(again func()) {
					x := transfer{src: coflow.Host(4 + dice.IntN(2)), dst: 3, size: s.bytes(dice, 20*ms, 60*ms)}
					s.shuffle(fmt.Sprint("busy", i%6), []transfer{x}, again)
				})
			}
			load(s, func(other coflow.Host) transfer { return giant(other, 3) })
		})
	})
}

// Some of these flows never meet a review, and some meet each at the same age. Their far ends change.
func TestTheShareOfFlowsOfAnyLifetime(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, c := range []struct{ lifetime, period time.Duration }{{40 * ms, 50 * ms}, {90 * ms, 100 * ms}, {190 * ms, 200 * ms}, {480 * ms, 500 * ms}} {
		t.Run(c.lifetime.String(), func(t *testing.T) {
			squeezeEitherPort(t, func() map[string]float64 { return map[string]float64{victim: 1} }, func(s *script, squeezed func(coflow.Host) transfer) {
				s.admit(victim, func(j *scriptedJob) {
					j.deliver(transfer{src: 2, dst: 1, size: s.Workload.Link.Over(7 * time.Second)})
					s.tick(congestionBegins, c.period, func() {
						x := squeezed(coflow.Host(1 + j.flows%2))
						j.start(transfer{src: x.src, dst: x.dst, size: s.Workload.Link.Over(time.Second), appModel: appModel{lifetime: c.lifetime}}, false)
					}, func() { j.whenIdle(j.cancel) })
				}, nothing)
			})
		})
	}
}

// Some of these readers fall behind, and some have caught up whenever a review comes.
func TestTheShareBesideNapsOfAnyLength(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, c := range []struct{ nap, chunk time.Duration }{{10 * ms, 2 * ms}, {50 * ms, 6 * ms}, {60 * ms, 20 * ms}, {140 * ms, 20 * ms}, {400 * ms, 20 * ms}} {
		t.Run(fmt.Sprint(c.nap, " after ", c.chunk), func(t *testing.T) {
			squeezeEitherPort(t, func() map[string]float64 { return map[string]float64{victim: 1, neighbour: 20} }, func(s *script, squeezed func(coflow.Host) transfer) {
				s.shuffle(victim, []transfer{squeezed(1)}, nothing)
				x := squeezed(2)
				chunk := s.Workload.Link.Over(c.chunk)
				x.pace = func(now coflow.Time, taken coflow.Bytes) (time.Duration, coflow.Bytes) {
					if now > congestionBegins && now < s.stopAt && taken%chunk == 0 {
						return c.nap, chunk
					}
					return 0, chunk - taken%chunk
				}
				s.shuffle(neighbour, []transfer{x}, nothing)
			})
		})
	}
}

// A napHabit is a reader's nap of some length, once in a period.
type napHabit struct{ nap, period time.Duration }

func (h napHabit) of(s *script, x transfer) transfer {
	var next coflow.Time
	x.pace = func(now coflow.Time, _ coflow.Bytes) (time.Duration, coflow.Bytes) {
		if now <= congestionBegins || now >= s.stopAt || now < next {
			return 0, 0
		}
		next = now + h.period
		return h.nap, 0
	}
	return x
}

// The victim's reader is awake for most of the time, and its heavy neighbour's hardly ever.
func TestTheShareOfAReaderThatNapsBesideAnother(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, own := range []napHabit{{8 * ms, 300 * ms}, {20 * ms, time.Second}, {110 * ms, 2 * time.Second}, {10 * ms, 50 * ms}} {
		t.Run(fmt.Sprint(own.nap, " in ", own.period), func(t *testing.T) {
			squeezeHost0(t, map[string]float64{victim: 1, neighbour: 20}, noFaults, func(s *script) {
				s.shuffle(victim, []transfer{own.of(s, giant(0, 1))}, nothing)
				s.shuffle(neighbour, []transfer{napHabit{100 * ms, 102 * ms}.of(s, giant(0, 2))}, nothing)
			})
		})
	}
}

// napBesideVictim has a very heavy neighbour's readers nap on the crowded ingress of host 0.
func napBesideVictim(t *testing.T, slice float64, rounds []round, readers int, habit napHabit) {
	weights := map[string]float64{"red": 4, "green": 4, "blue": 4, victim: 1, neighbour: 200}
	playScriptWithSlice(t, slice, testbed{5, 20 * coflow.Mbps, weights, rounds}, func(s *script) {
		congest(s)
		s.shuffle(victim, fanIn(1), nothing)
		flows := fanIn(readers)
		for i, x := range flows {
			flows[i] = habit.of(s, x)
		}
		s.shuffle(neighbour, flows, nothing)
	})
}

// Such a port has no room to count the neighbour as reading in its naps too.
func TestTheShareBesideNapsAtTheFloorWithTheWidestSlice(t *testing.T) {
	testenv.Long(t)
	napBesideVictim(t, 0.4, cutOff, 1, napHabit{100 * ms, 105 * ms})
}

func TestTheShareBesideReadersThatNapTogether(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "G65", Symptom: "tenant_share +BROKEN", Parallel: true}) {
		return
	}
	napBesideVictim(t, 0.1, noFaults, 2, napHabit{30 * ms, 31 * ms})
}
