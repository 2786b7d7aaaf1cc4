package fault

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

const abandonAfter = 10 * time.Minute

// timeOuts lists how long the system waits for anything, beyond the 3 s that brief faults reach. A long fault lasts a
// little longer than one of them. The minute comes up most, since most decisions hang on it.
var timeOuts = []time.Duration{
	5 * time.Second,  // an agent remembers an ended coflow; it gives up on a silent coordinator after 4 s
	10 * time.Second, // handshakes between agents and of tunnels
	30 * time.Second, // a client's silent connection; idle links are probed after 15 s and 25 s
	time.Minute,      // a flow waits for its peer
	time.Minute,      // a stream waits for its agent
	time.Minute,      // the leader waits for a host
	5 * time.Minute,  // the registry remembers an ended coflow
	abandonAfter,     // a still coflow is abandoned, and a queued one expires
}

var (
	longKinds = []Kind{
		KillCoordinators, PauseLeader, CutLeaderAgents, LateRequests,
		CutAgent, CutAgent, MuteAgent, DeafenAgent, KillAgent, PauseAgent, KillHost, KillHost,
	}
	eventKinds = []Kind{RebootHost, RestartAgent, LowerCapacity, RetryHere, RetryElsewhere, Tunnels, LateRequests, CutLeaderAgents}
)

// Random draws what the list "random" does, except that its long fault may outlast the workload by many minutes.
func Random(seed uint64, members int, w *workload.Workload) []Fault {
	return inOrder(newGenerator(seed, members, w).mix(0, w.Span(), coflow.Never))
}

// random keeps the long fault to about the length of the span, so that it does not make a short run a long one.
func (d generator) random(start, length time.Duration) []Fault { return d.mix(start, length, length) }

// mix draws one long fault, of no more than about the longest length. Brief faults and ordinary events go on during it.
func (d generator) mix(start, length, longest time.Duration) []Fault {
	long := d.long(start+time.Duration(d.rng.Float64()*float64(length)/2), longest)
	faults := slices.Concat(d.brief(start, length), d.events(start, start+length))
	if len(long) > 0 {
		// Each change of leader restarts the leader's time-outs, so in half of the runs the long fault meets none.
		faults = append(dropOverlapping(faults, long[0], d.rng.IntN(2) == 0), long...)
	}
	return append(Recoverable(faults, d.load.Hosts), d.uplinks(start, length)...)
}

// uplinks draws up to two failures of uplinks, which may be the same rack's.
func (d generator) uplinks(start, length time.Duration) (faults []Fault) {
	if d.load.Racks.Hosts == 0 {
		return nil
	}
	for range d.rng.IntN(3) {
		at := start + time.Duration(d.rng.Float64()*float64(length)/2).Truncate(time.Millisecond)
		lasts := []time.Duration{300 * time.Millisecond, 5 * time.Second, length}[d.rng.IntN(3)]
		faults = append(faults, Fault{Kind: HalveUplink, Target: d.target(HalveUplink, at), Start: at, Length: min(lasts, length)})
	}
	return faults
}

// Recoverable returns the faults without the losses of an agent's disk after which it has nobody to ask.
func Recoverable(faults []Fault, hosts int) []Fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool {
		return (f.Kind == WipeAgent || f.Kind == RewindAgent) && !canCatchUp(f, faults, hosts)
	})
}

// canCatchUp reports whether an agent that has lost its disk can ask someone who knows what it has forgotten: a member,
// or a peer that has been well since the change. With nobody, no scheduler can both keep to that change and make progress.
func canCatchUp(loss Fault, all []Fault, hosts int) bool {
	unwell := map[int]bool{}
	alone := false
	for _, f := range all {
		if f == loss || f.Start > loss.End()+time.Second || f.End() < loss.Start-lossWithin {
			continue
		}
		cut := f.Kind == CutAgent || f.Kind == MuteAgent || f.Kind == DeafenAgent
		alone = alone || f.Kind == KillCoordinators || cut && f.Target == loss.Target
		if f.Target != loss.Target && (cut || f.Kind == PauseAgent || f.Kind.StopsAgent()) {
			unwell[f.Target] = true
		}
	}
	return !alone || len(unwell) < hosts-1
}

// dropOverlapping removes the faults of the coordinators that must not overlap a long one, or with steady, all that do.
func dropOverlapping(faults []Fault, long Fault, steady bool) []Fault {
	return slices.DeleteFunc(faults, func(f Fault) bool {
		if f.End()+catchUp < long.Start || f.Start > long.End() {
			return false
		}
		// With a member away, one that loses its disk cannot catch up, and the promises do not cover a second.
		forgetful := f.Kind == WipeMember || f.Kind == RewindMember
		strikesMember := f.Kind.OnLeader() || f.Kind.OnMember() || f.Kind == KillCoordinators
		return strikesMember && (steady || long.Kind == KillCoordinators || forgetful && long.Kind.OnLeader())
	})
}

// long draws a fault that outlasts a time-out, followed by those that go with it. It returns none if no time-out fits.
func (d generator) long(at, longest time.Duration) []Fault {
	fitting, _ := slices.BinarySearch(timeOuts, longest+1)
	if fitting == 0 {
		return nil
	}
	f := Fault{Kind: d.kindOf(longKinds), Start: at.Truncate(time.Millisecond)}
	f.Length = timeOuts[d.rng.IntN(fitting)] * time.Duration(105+d.rng.IntN(15)) / 100
	if !f.Kind.OnAgent() {
		return []Fault{f}
	}
	victim := d.nextSlowFlow(f.Start)
	ends := []int{int(victim.Src), int(victim.Dst)}
	d.rng.Shuffle(len(ends), func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
	f.Target = ends[0]
	if f.Kind == KillHost && d.rng.IntN(2) == 0 {
		f.Length = 0 // it stays dead
	}
	faults := []Fault{f}
	if f.Kind == CutAgent || f.Kind == MuteAgent { // with both ends unheard, no leader can see the flow move
		f.Target = ends[1]
		faults = append(faults, f)
	}
	if d.rng.IntN(2) == 0 {
		faults = append(faults, Fault{Kind: Tunnels, Start: f.Start, Length: victimWithin})
	}
	return faults
}

// kindOf draws one of the kinds that the cluster is large enough for. A lone member has nobody to hand over to.
func (d generator) kindOf(kinds []Kind) Kind {
	for {
		kind := kinds[d.rng.IntN(len(kinds))]
		if kind != CutLeaderAgents || d.members >= 3 {
			return kind
		}
	}
}

// victimWithin is how far ahead a long fault looks for its victim.
const victimWithin = 4 * time.Second

// nextSlowFlow returns a flow of a coflow that is about to arrive, and will last long for its width.
func (d generator) nextSlowFlow(at time.Duration) workload.Flow {
	victim := workload.Flow{Src: 0, Dst: coflow.Host(d.load.Hosts - 1)}
	var longest time.Duration
	for i := range d.load.Coflows {
		c := &d.load.Coflows[i]
		if c.At < at || c.At >= at+victimWithin {
			continue
		}
		if lasts := c.Ideal(d.load.Link) / time.Duration(len(c.Flows)); lasts > longest {
			victim = c.Flows[0]
			longest = lasts
		}
	}
	return victim
}

// events fills a span with the things that happen in any cluster on an ordinary day.
func (d generator) events(at, end time.Duration) (faults []Fault) {
	for {
		at += d.millis(500, 5000)
		some := d.event(d.kindOf(eventKinds), at)
		if slices.ContainsFunc(some, func(f Fault) bool { return f.End() > end }) {
			return faults
		}
		faults = append(faults, some...)
	}
}

// lossWithin is how soon after a change of capacity its host's agent is killed.
const lossWithin = 3 * time.Second

// event draws one event, with the second one that makes it hard.
func (d generator) event(kind Kind, at time.Duration) []Fault {
	first := Fault{Kind: kind, Target: d.target(kind, at), Start: at, Length: d.millis(100, 3000)}
	second := Fault{Target: first.Target, Length: d.millis(1, 500)}
	switch kind {
	case LowerCapacity: // the agent must not go back to the capacity in its configuration
		first.Length += 4 * time.Second
		second.Kind = d.kindOf([]Kind{WipeAgent, RewindAgent, KillAgent})
		second.Start = at + d.millis(100, int(lossWithin.Milliseconds()))
		return []Fault{first, second}
	case RestartAgent: // flows between the two hosts lose both of their agents
		first.Length = d.millis(1, 500)
		second.Kind = RestartAgent
		second.Target = d.busyHost(at)
		second.Start = at + d.millis(0, 200)
		return []Fault{first, second}
	case LateRequests, CutLeaderAgents: // both take a few seconds to be noticed
		first.Length += 3 * time.Second
	}
	return []Fault{first}
}
