//go:build !race

package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// In an adversarial workload three heavy tenants fill both ports of host 0 with small coflows, and none of them is over its share. The
// victim's coflows have sunk to the low queues by then, so they get what is promised and little more.
const (
	congestionBegins = warmUp + 8*time.Second
	victim           = "victim"
	neighbour        = "neighbour"
	wide             = 40 // flows
)

var (
	noFaults = []round{{length: 72 * time.Second}}
	cutOff   = lasting("cut-leases", 0)
	swinging = append([]round{{length: 6 * time.Second}}, slices.Repeat([]round{{"delay-300ms", 2 * time.Second, 0}}, 14)...)
	lull     = round{length: 8 * time.Second}
	restless = []round{
		lull, {"kill-agent", time.Second, 0},
		lull, {"kill-agent", time.Second, 1},
		lull, {"lose-frames", time.Second, 1},
		lull, {"damage-frames", time.Second, 0},
		lull, {"pause-agent kill-leader", time.Second, 1},
	}
)

// lasting lets the congestion begin, and then has some faults last for the rest of it.
func lasting(faults string, host coflow.Host) []round {
	return []round{{length: 6 * time.Second}, {faults, 64 * time.Second, host}}
}

var adversarialWorkloads = map[string]struct {
	victim func(*script)
	rounds []round
}{
	"fan-in":            {oneCoflow(steadily, fanIn(wide)), noFaults},
	"fan-out":           {oneCoflow(steadily, fanOut(wide)), cutOff},
	"thousands":         {oneCoflow(steadily, fanIn(1000), fanOut(1000)), noFaults},
	"all-to-all":        {oneCoflow(steadily, fanIn(wide), fanOut(wide)), restless},
	"resting-in":        {oneCoflow(lastReads, fanIn(wide)), noFaults},
	"resting-out":       {oneCoflow(lastReads, fanOut(wide)), noFaults},
	"resting-few":       {oneCoflow(lastReads, fanIn(8)), noFaults},
	"resting-restarts":  {oneCoflow(lastReads, fanIn(wide), fanOut(wide)), restless},
	"in-turn":           {oneCoflow(inTurn, fanIn(wide)), cutOff},
	"in-turn-out":       {oneCoflow(inTurn, fanOut(wide)), restless},
	"resting-tenant":    {restingNeighbour, noFaults},
	"sipping":           {sipping, noFaults},
	"latecomers":        {latecomers(17), noFaults},
	"latecomers-always": {latecomers(math.MaxInt), noFaults},
	"come-and-go":       {comeAndGo(1, 0, 1, 300), noFaults},
	"crowds":            {comeAndGo(wide, 1, 3000), cutOff},
	"impatient":         {impatient, noFaults},
	"swarm":             {swarm(100, 0), noFaults},
	"drips":             {swarm(endless, 200), noFaults},
	"served-afar":       {servedAfar, noFaults},
	"metronome":         {metronome, noFaults},
	"noisy":             {servedAfar, lasting("noisy-host", 0)},
	"choked":            {oneCoflow(steadily, fanIn(wide)), lasting("choke-agent", 1)},
	"distant":           {oneCoflow(inTurn, fanIn(wide)), lasting("delay-300ms", 0)},
	"distant-out":       {oneCoflow(inTurn, fanOut(wide)), lasting("delay-300ms", 0)},
	"distant-thousands": {oneCoflow(lastReads, fanIn(3000)), lasting("delay-40ms", 0)},
	"longer-in":         {oneCoflow(steadily, fanIn(wide)), lasting("delay-8ms", 0)},
	"longer-out":        {oneCoflow(steadily, fanOut(wide)), lasting("delay-8ms", 0)},
	"longer-one":        {oneCoflow(steadily, fromOne(wide)), lasting("delay-8ms", 1)},
	"longer-floor":      {oneCoflow(steadily, fromOne(wide), fanOut(1)), lasting("delay-8ms cut-leases", 0)},
	"longer-thousands":  {oneCoflow(steadily, fanIn(1000), fanOut(1000)), lasting("delay-8ms", 0)},
	"longer-swarm":      {swarm(100, 0), lasting("delay-8ms", 0)},
	"longer-noisy":      {oneCoflow(steadily, fromOne(wide)), lasting("delay-8ms noisy-host", 1)},
	"far-coflows":       {coflowEach(fromOne(wide), fanOut(wide)), lasting("delay-300ms", 0)},
	"far-again":         {coflowEach(fromOne(wide), fanOut(wide)), swinging},
	"far-floor":         {coflowEach(fromOne(2 * wide)), lasting("delay-300ms cut-leases", 0)},
	"far-thousands":     {oneCoflow(lastReads, fromOne(3000)), lasting("delay-300ms", 1)},
	"pinched":           {coflowEach(fanIn(wide), fanOut(wide)), lasting("pinch-agent", 1)},
	"nudged":            {oneCoflow(steadily, fanIn(wide), fanOut(wide)), lasting("nudge-agent excuse", 1)},
	"tunnels":           {tunnels(steadily), noFaults},
	"tunnels-resting":   {tunnels(lastReads), noFaults},
}

func TestAdversarialWorkloads(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	playAdversarial(t, scriptSettings(*scriptSlice))
}

// The other scripts keep weights from dividing a port, and so try the slice alone.
func TestAdversarialWorkloadsWithTheDefaultSettings(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	playAdversarial(t, coflow.DefaultSettings())
}

func playAdversarial(t *testing.T, settings coflow.Settings) {
	weights := map[string]float64{"red": 4, "green": 4, "blue": 4, victim: 1, neighbour: 1}
	for name, load := range adversarialWorkloads {
		t.Run(name, func(t *testing.T) {
			playScriptWith(t, settings, testbed{5, 40 * coflow.Mbps, weights, load.rounds}, func(s *script) {
				congest(s)
				load.victim(s)
			})
		})
	}
}

func congest(s *script) {
	for i := range 24 {
		dice := s.stream(i)
		s.loop(congestionBegins, func(again func()) {
			x := transfer{src: coflow.Host(1 + dice.IntN(4)), size: s.bytes(dice, 20*ms, 60*ms)}
			if i%2 == 0 {
				x = x.reversed()
			}
			s.shuffle([]string{"red", "green", "blue"}[i%3], []transfer{x}, again)
		})
	}
}

func (x transfer) reversed() transfer {
	x.src, x.dst = x.dst, x.src
	return x
}

// inbound is a flow to host 0 from the ith of its peers, counting round.
func inbound(i int, size coflow.Bytes) transfer {
	return transfer{src: coflow.Host(1 + i%4), size: size}
}

func fanIn(flows int) (transfers []transfer) {
	for i := range flows {
		transfers = append(transfers, inbound(i, endless))
	}
	return transfers
}

func fanOut(flows int) (transfers []transfer) {
	for _, x := range fanIn(flows) {
		transfers = append(transfers, x.reversed())
	}
	return transfers
}

// fromOne has a single peer, so that all of the victim's credit counts against it.
func fromOne(flows int) []transfer { return slices.Repeat(fanIn(1), flows) }

// A readSchedule says when the reader of flow i of n next reads during the congestion. That is now if it reads now.
type readSchedule func(i, n int, now coflow.Time) coflow.Time

func steadily(_, _ int, now coflow.Time) coflow.Time { return now }
func never(int, int, coflow.Time) coflow.Time        { return coflow.Never }

func lastReads(i, n int, now coflow.Time) coflow.Time {
	if i == n-1 {
		return now
	}
	return coflow.Never
}

func inTurn(i, n int, now coflow.Time) coflow.Time {
	const turn = 1300 * ms
	first := int((now - warmUp) / turn)
	for k := first; k < first+n; k++ {
		if k*7%n == i {
			return max(now, warmUp+time.Duration(k)*turn)
		}
	}
	return coflow.Never
}

// follow returns the transfers with readers that keep to a schedule.
func (s *script) follow(r readSchedule, transfers []transfer) (with []transfer) {
	for i, x := range transfers {
		x.pace = func(now coflow.Time, _ coflow.Bytes) (time.Duration, coflow.Bytes) {
			if now < congestionBegins {
				return 0, 0
			}
			return min(r(i, len(transfers), now), s.stopAt) - now, 0
		}
		with = append(with, x)
	}
	return with
}

// sip has a reader take one byte at a time during the congestion, with a rest after each.
func (s *script) sip(x *transfer, rest time.Duration) {
	x.pace = func(now coflow.Time, _ coflow.Bytes) (time.Duration, coflow.Bytes) {
		if now < congestionBegins || now >= s.stopAt {
			return 0, 0
		}
		return rest, 1
	}
}

func oneCoflow(r readSchedule, transfers ...[]transfer) func(*script) {
	return func(s *script) { s.watched(victim, s.follow(r, slices.Concat(transfers...)), true) }
}

// coflowEach makes each flow a coflow, so that each is promised progress.
func coflowEach(transfers ...[]transfer) func(*script) {
	return func(s *script) {
		for i, x := range slices.Concat(transfers...) {
			s.after(time.Duration(i)*10*ms, func() { s.shuffle(victim, []transfer{x}, nothing) })
		}
	}
}

// tunnels has the victim download from host 1 through many connections of one coflow.
func tunnels(r readSchedule) func(*script) {
	return func(s *script) {
		s.admit(victim, func(j *scriptedJob) {
			j.first = coflow.FirstTunnelFlow
			j.deliver(s.follow(r, fromOne(wide/2))...)
			j.whenIdle(j.cancel)
		}, nothing, 1)
	}
}

// The neighbour does not read, so it is not backlogged, and its part of the slice is the others'.
func restingNeighbour(s *script) {
	oneCoflow(steadily, fanIn(1))(s)
	s.shuffle(neighbour, s.follow(never, fanIn(wide)), nothing)
}

// Beside a giant that is read, others are read a byte at a time.
func sipping(s *script) {
	transfers := fanIn(wide / 2)
	for i := range len(transfers) - 1 {
		s.sip(&transfers[i], 80*ms)
	}
	s.shuffle(victim, transfers, nothing)
}

// Beside a giant that is read, so many flows come whose readers never begin, and are soon given up. The black-box audit
// has only 17, because each of its readers holds a place until the load stops.
func latecomers(count int) func(*script) {
	return func(s *script) {
		s.admit(victim, func(j *scriptedJob) {
			j.deliver(inbound(0, endless))
			s.tick(congestionBegins, 300*ms, func() {
				for range min(8, count-(j.flows-1)) {
					x := inbound(j.flows, 100*coflow.KB)
					x.lifetime = 550 * ms
					j.start(s.follow(never, []transfer{x})[0], false)
				}
			}, func() { j.whenIdle(j.cancel) })
		}, nothing)
	}
}

// comeAndGo adds to a giant, every 300 ms, a crowd of flows whose sizes take turns. The least are read a byte at a time.
func comeAndGo(crowd int, sizes ...coflow.Bytes) func(*script) {
	return func(s *script) {
		s.waves(inbound(0, endless), 300*ms, crowd, func(i int) transfer {
			x := inbound(i, sizes[i%len(sizes)])
			if x.size <= 300 {
				s.sip(&x, 0)
			}
			return x
		})
	}
}

// The victim's flows are given up after a quarter of a second, and others take their place.
func impatient(s *script) {
	s.waves(s.sinker(), 200*ms, 1, func(int) transfer {
		x := inbound(0, s.Workload.Link.Over(time.Second))
		x.lifetime = 250 * ms
		return x
	})
}

// swarm keeps 600 flows open, into host 0 and out of it, of which none has the bytes to take much of the victim's share.
func swarm(size, drip coflow.Bytes) func(*script) {
	return func(s *script) {
		s.waves(s.sinker(), 200*ms, 300, func(i int) transfer {
			x := inbound(i/2, size)
			x.drip = drip
			if i%2 == 0 {
				return x.reversed()
			}
			return x
		})
	}
}

// sinker is a flow that takes its coflow down the queues, and ends before the congestion.
func (s *script) sinker() transfer { return inbound(0, s.Workload.Link.Over(7*time.Second)) }

// waves is one coflow of the victim, with a first flow and then a crowd in every period, up to two crowds at once.
func (s *script) waves(first transfer, period time.Duration, crowd int, next func(i int) transfer) {
	s.admit(victim, func(j *scriptedJob) {
		j.deliver(first)
		lasting := 0
		if first.size == endless {
			lasting = 1
		}
		s.tick(congestionBegins, period, func() {
			for range min(crowd, 2*crowd+1+lasting-j.busy) {
				j.start(next(j.flows), false)
			}
		}, func() { j.whenIdle(j.cancel) })
	}, nothing)
}

// The victim's port on host 1 is well served, for its small coflows leave by it. They come in crowds, and so shake the
// due of its giant, which is squeezed on host 0.
func servedAfar(s *script) {
	oneCoflow(steadily, fanIn(1))(s)
	var crowd []transfer
	for i := range wide {
		crowd = append(crowd, transfer{src: 1, dst: coflow.Host(2 + i%3), size: s.Workload.Link.Over(100*ms) / wide})
	}
	s.loop(congestionBegins, func(again func()) {
		s.shuffle(victim, crowd, func() { s.after(150*ms, again) })
	})
}

// Like servedAfar, but the crowds keep time, so a gate that looks at regular intervals may always find one.
func metronome(s *script) {
	const beat = 100 * ms
	oneCoflow(steadily, fanOut(1))(s)
	var crowd []transfer
	for i := range wide / 2 {
		crowd = append(crowd, transfer{src: coflow.Host(2 + i%3), dst: 1, size: s.Workload.Link.Over(beat) / wide})
	}
	s.tick(congestionBegins, beat, func() { s.shuffle(victim, crowd, nothing) }, nothing)
}
