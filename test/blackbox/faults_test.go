package blackbox

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A target is the nodes that a fault may be injected into.
type target struct {
	*cluster
	leader, follower, third, host *node
}

// A faultKind says how to inject one kind of fault, and what that fault means to the promises.
type faultKind struct {
	effects effect
	inject  func(target) (undo func())
}

var coordinatorFaults = map[string]faultKind{
	"kill-leader":     {losesLeader, func(x target) func() { x.leader.kill(); return x.leader.start }},
	"stop-leader":     {losesLeader, func(x target) func() { x.leader.stop(syscall.SIGTERM); return x.leader.start }},
	"pause-leader":    {losesLeader, func(x target) func() { x.leader.pause(); return x.leader.resume }},
	"wipe-leader":     {losesLeader, func(x target) func() { x.leader.kill(); x.leader.wipe(); return x.leader.start }},
	"rewind-leader":   {losesLeader, func(x target) func() { x.leader.kill(); x.leader.rewind(); return x.leader.start }},
	"rewind-follower": {0, func(x target) func() { x.follower.kill(); x.follower.rewind(); return x.follower.start }},
	"cut-leader":      {losesLeader, func(x target) func() { return x.network.sever(between(x.leader.name, "ch")) }},
	// Agents and clients still reach this leader, so it could go on giving stale leases and answers.
	"strand-leader": {losesLeader, func(x target) func() { return x.network.sever(between(x.leader.name, "c")) }},
	"deafen-leader": {losesLeader, func(x target) func() {
		return x.network.sever(func(from, to string) bool { return to == x.leader.name && from != "" })
	}},
	"pause-all": {losesLeader | stopsLeases, func(x target) func() {
		x.each((*node).pause)
		return func() { x.each((*node).resume) }
	}},
	"kill-all": {losesLeader | stopsLeases, func(x target) func() {
		x.each((*node).kill)
		return func() { x.each((*node).start) }
	}},
	"kill-all-wipe-one": {losesLeader | stopsLeases, func(x target) func() {
		x.each((*node).kill)
		x.leader.wipe()
		return func() { x.each((*node).start) }
	}},
	// Only the leader knows what was acknowledged in the last second, and the other two could elect one of themselves.
	"forgetful-majority": {losesLeader, func(x target) func() {
		mend := x.network.sever(between(x.third.name, "c"))
		time.Sleep(time.Second)
		x.leader.pause()
		x.follower.kill()
		x.follower.rewind()
		x.network.reset(between(x.third.name, "c"))
		mend()
		x.follower.start()
		return x.leader.resume
	}},
}

var hostFaults = map[string]faultKind{
	"kill-agent":    {stopsData | restarts, func(x target) func() { x.host.kill(); return x.host.start }},
	"stop-agent":    {stopsData | restarts, func(x target) func() { x.host.stop(syscall.SIGTERM); return x.host.start }},
	"wipe-agent":    {stopsData | restarts, func(x target) func() { x.host.kill(); x.host.wipe(); return x.host.start }},
	"rewind-agent":  {stopsData | restarts, func(x target) func() { x.host.kill(); x.host.rewind(); return x.host.start }},
	"pause-agent":   {stopsData | stopsLeases, func(x target) func() { x.host.pause(); return x.host.resume }},
	"cut-leases":    {stopsLeases, func(x target) func() { return x.network.sever(between(x.host.name, "c")) }},
	"cut-peers":     {stopsData, func(x target) func() { return x.network.sever(between(x.host.name, "h")) }},
	"isolate-agent": {stopsData | stopsLeases, func(x target) func() { return x.network.sever(between(x.host.name, "ch")) }},
	"damage-frames": {stopsData, func(x target) func() {
		return x.network.damage(between(x.host.name, "h"), int(x.capacity/20))
	}},
	"lose-frames": {stopsData, func(x target) func() {
		mend := x.network.sever(between(x.host.name, "h"))
		return func() { x.network.reset(between(x.host.name, "h")); mend() }
	}},
}

// slowHostFaults are the faults that make a host or its path slow for a whole round. They are not drawn at random.
var slowHostFaults = map[string]faultKind{
	"delay-8ms":    {0, delay(8 * time.Millisecond)},
	"delay-12ms":   {slowsData, delay(12 * time.Millisecond)},
	"delay-40ms":   {slowsData, delay(40 * time.Millisecond)},
	"delay-300ms":  {slowsData, delay(300 * time.Millisecond)},
	"starve-agent": {stopsData, starve(45*time.Millisecond, 5*time.Millisecond)},
	"jolt-agent":   {stopsData, starve(200*time.Millisecond, 350*time.Millisecond)},
	"kill-again":   {stopsData | restarts, keepKilling},
	"pinch-agent":  {stopsData, starve(25*time.Millisecond, 75*time.Millisecond)},
	"choke-agent":  {stopsData, starve(8*time.Millisecond, 2*time.Millisecond)},
	"nudge-agent":  {0, starve(30*time.Millisecond, 770*time.Millisecond)},
	"noisy-host":   {0, preempt(20*time.Millisecond, 180*time.Millisecond)},
	"hogged-host":  {stopsData, preempt(25*time.Millisecond, 75*time.Millisecond)},
}

// excuse injects nothing. It makes the checks count the brief stops in the same round as a fault.
var excuse = faultKind{stopsData, func(target) func() { return func() {} }}

// starve keeps pausing the agent by signal.
func starve(stops, runs time.Duration) func(target) func() {
	return func(x target) func() {
		return x.repeat(runs, func() {
			x.host.pause()
			time.Sleep(stops)
			x.host.resume()
		})
	}
}

func keepKilling(x target) func() {
	return x.repeat(600*time.Millisecond, func() {
		x.host.kill()
		x.host.start()
	})
}

func (x target) repeat(rest time.Duration, do func()) (stop func()) {
	ctx, cancel := context.WithCancel(x.t.Context())
	var doer sync.WaitGroup
	doer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(rest) {
			do()
		}
	})
	return func() { cancel(); doer.Wait() }
}

func delay(roundTrip time.Duration) func(target) func() {
	return func(x target) func() { return x.network.delay(between(x.host.name, "h"), roundTrip) }
}

func (x target) each(do func(*node)) {
	for _, n := range []*node{x.leader, x.follower, x.third} {
		do(n)
	}
}

// A round is faults that begin together and last equally long.
type round struct {
	kinds  []string
	length time.Duration
	host   string // or empty, to draw one
}

// settleTime separates rounds, so that every agent is in contact with the leader before the next one.
const settleTime = 2500 * time.Millisecond

// hostFault looks up a kind of fault that concerns one host.
func hostFault(name string) faultKind {
	if name == "excuse" {
		return excuse
	}
	if kind, ok := hostFaults[name]; ok {
		return kind
	}
	return slowHostFaults[name]
}

// play injects and undoes each round's faults in turn, and adds them to the record.
func (c *cluster) play(r *record, rounds []round, random *rand.Rand) {
	for _, round := range rounds {
		c.settle()
		time.Sleep(settleTime)
		members := c.settle()
		x := target{c, members[0], members[1], members[2], c.hosts[random.IntN(len(c.hosts))]}
		if i := slices.IndexFunc(c.hosts, func(n *node) bool { return n.name == round.host }); i >= 0 {
			x.host = c.hosts[i]
		}
		faults := make([]fault, len(round.kinds))
		undos := make([]func(), len(round.kinds))
		for i, name := range round.kinds {
			f := &faults[i]
			kind, onCoordinators := coordinatorFaults[name]
			if !onCoordinators {
				kind = hostFault(name)
				f.host = x.host.name
			}
			f.name = name
			f.effects = kind.effects
			f.from = r.now()
			undos[i] = kind.inject(x)
			f.sure.from = r.now()
		}
		time.Sleep(round.length)
		for i, f := range faults {
			f.sure.to = r.now()
			undos[i]()
			f.to = r.now()
			note(r, &r.faults, f)
			c.t.Logf("%7.2f s to %7.2f s  %s %s (%s led)", f.from.Seconds(), f.to.Seconds(), f.name, f.host, x.leader.name)
		}
	}
	c.settle()
}

// probe notes when the machine stalls for over 100 ms. A stall of this process counts too, since it stops the proxies.
func probe(ctx context.Context, r *record) {
	for ctx.Err() == nil {
		from := r.now()
		time.Sleep(5 * time.Millisecond)
		if to := r.now(); to-from > 105*time.Millisecond {
			note(r, &r.stalls, span{from, to})
		}
	}
}
