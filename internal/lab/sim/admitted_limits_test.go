//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func init() {
	faultsByName["delay-450ms"] = delay(450 * ms)
	faultsByName["unseen-pause"] = func(b injection) { b.impair(impairment{severed: true}) }
}

// admitThousands lifts the limits of a script's registry.
func (s *script) admitThousands(t *testing.T) {
	limits := registry.Limits{Active: 4000, TenantActive: 4000, TenantQueued: 4000}
	if _, err := s.registry.Apply(0, registry.Configure{Revision: s.registry.Setup().Revision, Limits: &limits}); err != nil {
		t.Fatal(err)
	}
}

func TestHarshSeedsOfFairness(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, seed := range []uint64{1465, 1714} {
		t.Run(fmt.Sprint("shufflefair torture --scale 250 --seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, err := Harsh(seed)
			if err != nil {
				t.Fatal(err)
			}
			c.Workload.ScaleDown(250)
			play(t, c)
		})
	}
}

// A host with over 256 flows probes a coflow only 600 ms after its last byte, which leaves 400 ms for the path.
func TestProgressOfManyCoflowsBehindASlowPath(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	pauses := []round{{length: 8 * time.Second}}
	for range 24 {
		pauses = append(pauses, round{"unseen-pause", 450 * ms, 0})
	}
	for name, rounds := range map[string][]round{"a round trip of 450 ms": lasting("delay-450ms", 0), "pauses of 450 ms": pauses} {
		t.Run(name, func(t *testing.T) {
			weights := map[string]float64{"red": 4, "green": 4, "blue": 4, victim: 1}
			playScript(t, testbed{5, 40 * coflow.Mbps, weights, rounds}, func(s *script) {
				s.admitThousands(t)
				congest(s)
				coflowEach(fromOne(300))(s)
			})
		})
	}
}

func TestProgressAcrossALongPauseOfTheNetwork(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "G111", Symptom: "progress", Parallel: true}) {
		return
	}
	pauses := []round{{length: 8 * time.Second}}
	for range 6 {
		pauses = append(pauses, round{"unseen-pause", 850 * ms, 0})
	}
	playScript(t, testbed{5, 40 * coflow.Mbps, map[string]float64{"red": 4, "green": 4, "blue": 4, victim: 1}, pauses}, func(s *script) {
		congest(s)
		coflowEach(fromOne(20))(s)
	})
}

// squeezeHost0 has six tenants fill the egress of host 0 with small shuffles, each within its allowance.
func squeezeHost0(t *testing.T, others map[string]float64, rounds []round, load func(*script)) {
	for i := range 6 {
		others[fmt.Sprint("busy", i)] = 1
	}
	playScript(t, testbed{6, 1000 * coflow.Mbps, others, rounds}, func(s *script) {
		s.admitThousands(t)
		for i := range 18 {
			dice := s.stream(i)
			s.loop(congestionBegins, func(again func()) {
				x := transfer{dst: coflow.Host(3 + dice.IntN(2)), size: s.bytes(dice, 20*ms, 60*ms)}
				s.shuffle(fmt.Sprint("busy", i%6), []transfer{x}, again)
			})
		}
		load(s)
	})
}

// The victim's tasks give each flow up after 280 ms. They come to host 1 from host 0, which is full, and from an idle host in turn.
func TestTheShareOfFlowsThatAreSoonGivenUp(t *testing.T) {
	testenv.Long(t)
	squeezeHost0(t, map[string]float64{victim: 1}, noFaults, func(s *script) {
		s.admit(victim, func(j *scriptedJob) {
			j.deliver(transfer{dst: 1, size: s.Workload.Link.Over(7 * time.Second)})
			s.tick(congestionBegins, 310*ms, func() {
				src := []coflow.Host{0, 2}[j.flows%2]
				j.start(transfer{src: src, dst: 1, size: s.Workload.Link.Over(time.Second), appModel: appModel{lifetime: 280 * ms}}, false)
			}, func() { j.whenIdle(j.cancel) })
		}, nothing)
	})
}

// A heavy neighbour's reader rests for 100 ms after each small read, and so is seldom backlogged.
func TestTheShareBesideAReaderThatNaps(t *testing.T) {
	testenv.Long(t)
	squeezeHost0(t, map[string]float64{victim: 1, neighbour: 20}, noFaults, func(s *script) {
		s.shuffle(victim, []transfer{giant(0, 1)}, nothing)
		x := giant(0, 2)
		chunk := s.Workload.Link.Over(2 * ms)
		x.pace = func(now coflow.Time, taken coflow.Bytes) (time.Duration, coflow.Bytes) {
			if now > congestionBegins && now < s.stopAt && taken%chunk == 0 {
				return 100 * ms, chunk
			}
			return 0, chunk - taken%chunk
		}
		s.shuffle(neighbour, []transfer{x}, nothing)
	})
}

// Each of 300 coflows has a flow to host 1 and one to host 2, and lives on probes. The readers of host 2 rest, with
// nothing left to read. Then the agent of host 1 is killed, and they wake. The wait at host 2 must not start from nought.
func TestProgressWhenAReaderWakesAsTheOtherReceiverDies(t *testing.T) {
	testenv.Long(t)
	rounds := []round{{length: 15 * time.Second}, {"kill-agent", 2 * time.Second, 1}, {length: 40 * time.Second}}
	wakes := warmUp + 2*calm + rounds[0].length + 150*ms
	squeezeHost0(t, map[string]float64{victim: 0.01}, rounds, func(s *script) {
		for range 300 {
			second := giant(0, 2)
			second.pace = func(now coflow.Time, _ coflow.Bytes) (time.Duration, coflow.Bytes) {
				if now > wakes-5*time.Second && now < wakes {
					return wakes - now, 0
				}
				return 0, 0
			}
			s.shuffle(victim, []transfer{giant(0, 1), second}, nothing)
		}
	})
}
