package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// catchUp is the peace that a member gets after it lost its disk. The promises cover a minority of forgetful members
// at a time, and one stays forgetful until it has caught up.
const catchUp = 3 * time.Second

// A generator makes the choices that a list leaves to the seed.
type generator struct {
	rng     *rand.Rand
	members int
	load    *workload.Workload
}

func newGenerator(seed uint64, members int, w *workload.Workload) generator {
	return generator{rand.New(rand.NewPCG(seed, 0xfa017)), members, w}
}

// mixes are the words in a list that stand for many faults.
var mixes = map[string]func(d generator, start, length time.Duration) []Fault{"brief": generator.brief, "random": generator.random}

// brief fills a span with two sequences of faults of up to 3 s, the coordinators' and the agents', which overlap each
// other freely. Regression tests replay its draws by seed, so those must never change.
func (d generator) brief(start, length time.Duration) []Fault {
	control := []Kind{KillCoordinators, LagPlanner, KillLeader, PauseLeader, SlowDisk}
	if d.members >= 3 {
		control = slices.Concat(leaderKinds, memberKinds, []Kind{KillCoordinators, LagPlanner})
	}
	return slices.Concat(
		d.sequence(control, start, start+length),
		d.sequence(append(slices.Clone(agentKinds), BreakLinks), start, start+length))
}

// sequence deals the kinds like cards, so that each comes up before any comes twice.
func (d generator) sequence(kinds []Kind, at, end time.Duration) (faults []Fault) {
	var deck []int
	for {
		if len(deck) == 0 {
			deck = d.rng.Perm(len(kinds))
		}
		// Lengths reach past a lease's lifetime, so that floors are tried too.
		f := Fault{Kind: kinds[deck[0]], Start: at + d.millis(200, 1500), Length: d.millis(100, 3000)}
		if f.End() > end {
			return faults
		}
		f.Target = d.target(f.Kind, f.Start)
		faults = append(faults, f)
		deck = deck[1:]
		at = f.End()
		if f.Kind == WipeMember || f.Kind == RewindMember {
			at += catchUp
		}
	}
}

func (d generator) millis(low, high int) time.Duration {
	return time.Duration(low+d.rng.IntN(high-low)) * time.Millisecond
}

// target draws the member or the host that a fault strikes.
func (d generator) target(k Kind, at time.Duration) int {
	switch {
	case k.OnMember():
		return d.rng.IntN(d.members)
	case k.OnAgent():
		return d.busyHost(at)
	case k == HalveUplink:
		return d.load.Racks.Of(coflow.Host(d.busyHost(at)))
	}
	return 0
}

// busyHost prefers a host of a coflow that must be under way, because a fault on an idle one tests nothing.
func (d generator) busyHost(at time.Duration) int {
	var running []*workload.Coflow
	for i := range d.load.Coflows {
		if c := &d.load.Coflows[i]; c.At <= at && at < c.At+c.Ideal(d.load.Link) {
			running = append(running, c)
		}
	}
	if len(running) == 0 {
		return d.rng.IntN(d.load.Hosts)
	}
	flows := running[d.rng.IntN(len(running))].Flows
	f := flows[d.rng.IntN(len(flows))]
	return []int{int(f.Src), int(f.Dst)}[d.rng.IntN(2)]
}
