//go:build !race

package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var mixedWeights = map[string]float64{"etl": 4, "batch": 2, "adhoc": 1.5, "web": 1}

// One host is slow for a long time, first with coordinators and then at the floor. Host 0 is the crowded receiver, and
// host 1 one of its senders.
func TestSlowHosts(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, slowdown := range []string{
		"delay-8ms", "delay-12ms", "delay-40ms", "delay-300ms", "starve-agent", "jolt-agent", "kill-again",
		"pinch-agent", "choke-agent", "nudge-agent", "noisy-host", "hogged-host",
	} {
		for host := range coflow.Host(2) {
			run := func(name, leased, atFloor string) {
				t.Run(fmt.Sprintf("%s,h%d", name, host), func(t *testing.T) {
					rounds := []round{{leased, 40 * time.Second, host}, {"kill-all " + atFloor, 40 * time.Second, host}}
					playScript(t, testbed{6, 100 * coflow.Mbps, mixedWeights, rounds}, mixedLoad)
				})
			}
			run(slowdown, slowdown, slowdown)
			// No one can tell brief stops that are a fault from those that are noise, so the promise must hold either
			// way. Only at the floor with a slice of over 25% is there no room for both, and there they are noise.
			if brief := slowdown == "nudge-agent" || slowdown == "noisy-host"; brief && *scriptSlice <= 0.25 {
				run(slowdown+",excused", slowdown+" excuse", slowdown+" excuse")
			} else if brief {
				run(slowdown+",excused", slowdown+" excuse", slowdown)
			}
		}
	}
}

// Up to a slice of 25%, a port at the floor can keep the promise whether or not a host's brief stops are a fault.
func TestBriefStopsAtTheFloorWithAWideSlice(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, faults := range []string{"nudge-agent", "nudge-agent excuse", "noisy-host", "noisy-host excuse"} {
		t.Run(faults, func(t *testing.T) {
			playScriptWithSlice(t, 0.25, testbed{6, 100 * coflow.Mbps, mixedWeights, []round{{"kill-all " + faults, 65 * time.Second, 1}}}, mixedLoad)
		})
	}
}

// In TestSlowHosts every tenant also has flows between quiet hosts, which can make up for what a noisy one is denied.
// This tenant has none. With -slice 0.4 it falls short at the floor if noise is taken for a fault.
func TestATenantWithOnlyANoisyHost(t *testing.T) {
	weights := maps.Clone(mixedWeights)
	weights["lodger"] = 4
	playScript(t, testbed{6, 100 * coflow.Mbps, weights, []round{{"kill-all noisy-host", 65 * time.Second, 1}}}, func(s *script) {
		mixedLoad(s)
		s.watched("lodger", fanIn(1), false)
	})
}

// Every host stops for 12 ms twice a second, as on overloaded cores, and only the stops of host 1 are a fault.
func TestBriefStopsThatAreAFaultAmongNoisyHosts(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "G63", Symptom: "tenant_share +BROKEN", Parallel: true}) {
		return
	}
	playScript(t, testbed{6, 100 * coflow.Mbps, mixedWeights, []round{{"noisy-hosts nudge-agent excuse", 65 * time.Second, 1}}}, mixedLoad)
}

func TestThousandsOfStreams(t *testing.T) {
	testenv.Long(t)
	var rounds []round
	for _, name := range []string{"kill-agent", "pause-agent", "lose-frames", "damage-frames", "kill-agent"} {
		rounds = append(rounds, round{name, 2 * time.Second, 1}, round{name, 2 * time.Second, 2})
	}
	rounds = append(rounds, round{faults: "kill-all", length: 65 * time.Second})
	playScript(t, testbed{6, 1000 * coflow.Mbps, mixedWeights, rounds}, func(s *script) {
		mixedLoad(s)
		for i := range 30 {
			var transfers []transfer
			for k := range 100 {
				transfers = append(transfers, giant(1, []coflow.Host{0, 2, 3, 4, 5}[(i+k)%5]))
			}
			s.watched([]string{"etl", "batch", "adhoc"}[i%3], transfers, false)
		}
	})
}

func TestAReceiverThatKeepsBeingKilled(t *testing.T) {
	testenv.Long(t)
	rounds := []round{{"kill-again", 75 * time.Second, 0}, {faults: "kill-leader", length: 2 * time.Second}, {faults: "kill-all", length: 10 * time.Second}}
	playScript(t, testbed{6, 20 * coflow.Mbps, mixedWeights, rounds}, mixedLoad)
}

func giant(src, dst coflow.Host) transfer { return transfer{src: src, dst: dst, size: endless} }

// mixedLoad is four tenants' jobs. The small coflows of web keep the ingress of host 0 full, where the giants of etl and
// batch then have little but their guarantees. The black-box audit's load also floods and races the registry, which
// moves next to no bytes and is left out here.
func mixedLoad(s *script) {
	streams := 0
	workers := func(count int, work func(w worker, again func())) {
		for range count {
			streams++
			w := worker{s, s.stream(streams)}
			s.loop(0, func(again func()) { work(w, again) })
		}
	}
	s.watched("etl", []transfer{giant(1, 0), giant(2, 0), giant(2, 0), giant(1, 3)}, false)
	s.watched("etl", []transfer{giant(3, 4)}, false)
	workers(10, func(w worker, _ func()) { s.watched("batch", []transfer{giant(w.sender(), 0)}, false) })
	workers(8, worker.small)
	workers(4, worker.uneven)
	workers(1, worker.trickle)
	workers(3, worker.brisk)
}

// A worker runs one job after another.
type worker struct {
	*script
	draws *rand.Rand
}

func (w worker) sender() coflow.Host { return coflow.Host(1 + w.draws.IntN(w.Workload.Hosts-1)) }

func (w worker) upTo(d time.Duration) time.Duration { return time.Duration(w.draws.Int64N(int64(d))) }

func (w worker) anywhere(least, most time.Duration) transfer {
	hosts := coflow.Host(w.Workload.Hosts)
	src := coflow.Host(w.draws.IntN(int(hosts)))
	return transfer{src: src, dst: (src + w.sender()) % hosts, size: w.bytes(w.draws, least, most)}
}

// sealEither plays a shuffle that is sealed either at once or after its flows.
func (w worker) sealEither(tenant string, transfers []transfer, ended func()) {
	sealFirst := w.draws.IntN(2) == 0
	w.admit(tenant, func(j *scriptedJob) {
		j.deliver(transfers...)
		j.sealWhen(sealFirst)
	}, ended)
}

func (w worker) small(again func()) {
	transfers := make([]transfer, 1+w.draws.IntN(3))
	for i := range transfers {
		transfers[i] = transfer{src: w.sender(), size: w.bytes(w.draws, 2*ms, 100*ms)}
	}
	w.sealEither("web", transfers, again)
}

// uneven is a shuffle in waves, with every kind of awkward application.
func (w worker) uneven(again func()) {
	transfers := make([]transfer, 1+w.draws.IntN(6))
	for i := range transfers {
		x := w.anywhere(10*time.Microsecond, 300*ms)
		x.delay = time.Duration(i/2) * 300 * ms
		switch w.draws.IntN(8) {
		case 0:
			x.size = 200 << 10
			x.napEvery(64<<10, w.upTo(1500*ms))
		case 1:
			x.napEvery(x.size, w.upTo(time.Second))
		case 2:
			x.senderQuits = true
		case 3:
			x.quitsAt = x.size / 2
		case 4:
			x.size = coflow.Bytes(w.draws.IntN(2))
		}
		transfers[i] = x
	}
	w.sealEither("adhoc", transfers, again)
}

// napEvery has a reader rest each time that it has read so much more. After a whole flow, that is its time to sync a file.
func (x *transfer) napEvery(stride coflow.Bytes, nap time.Duration) {
	x.pace = func(_ coflow.Time, taken coflow.Bytes) (time.Duration, coflow.Bytes) {
		if taken > 0 && taken%stride == 0 {
			return nap, stride
		}
		return 0, stride - taken%stride
	}
}

// brisk is sealed while its flows move, and one in six meets a cancel.
func (w worker) brisk(again func()) {
	transfers := make([]transfer, 1+w.draws.IntN(3))
	for i := range transfers {
		x := &transfers[i]
		*x = w.anywhere(10*time.Microsecond, 50*ms)
		x.napEvery(x.size, w.upTo(50*ms))
	}
	cancelled := w.draws.IntN(6) == 0
	after := w.upTo(30*ms) / 4
	w.admit("adhoc", func(j *scriptedJob) {
		j.deliver(transfers...)
		j.seal()
		if cancelled {
			w.after(after, j.cancel)
		}
	}, again)
}

// trickle opens new flows of one coflow all the time, with or without coordinators.
func (w worker) trickle(func()) {
	w.admit("adhoc", func(j *scriptedJob) {
		w.tick(w.now+300*ms, 300*ms, func() { j.deliver(w.anywhere(ms, 5*ms)) }, j.seal)
	}, nothing)
}
