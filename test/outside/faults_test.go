package outside

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A target is what a fault may strike.
type target struct {
	*cluster
	leader, follower, third, host *node
}

// A harm is a kind of fault.
type harm struct {
	effects effect
	inflict func(target) (undo func())
}

var harmsToCoordinators = map[string]harm{
	"kill-leader":     {deposes, func(x target) func() { x.leader.kill(); return x.leader.start }},
	"stop-leader":     {deposes, func(x target) func() { x.leader.stop(syscall.SIGTERM); return x.leader.start }},
	"pause-leader":    {deposes, func(x target) func() { x.leader.pause(); return x.leader.resume }},
	"wipe-leader":     {deposes, func(x target) func() { x.leader.kill(); x.leader.wipe(); return x.leader.start }},
	"rewind-leader":   {deposes, func(x target) func() { x.leader.kill(); x.leader.rewind(); return x.leader.start }},
	"rewind-follower": {0, func(x target) func() { x.follower.kill(); x.follower.rewind(); return x.follower.start }},
	"cut-leader":      {deposes, func(x target) func() { return x.network.sever(between(x.leader.name, "ch")) }},
	// Agents and clients still reach this one, so it could go on giving stale leases and answers.
	"strand-leader": {deposes, func(x target) func() { return x.network.sever(between(x.leader.name, "c")) }},
	"deafen-leader": {deposes, func(x target) func() {
		return x.network.sever(func(from, to string) bool { return to == x.leader.name && from != "" })
	}},
	"pause-all": {deposes | stopsLeases, func(x target) func() {
		x.each((*node).pause)
		return func() { x.each((*node).resume) }
	}},
	"kill-all": {deposes | stopsLeases, func(x target) func() {
		x.each((*node).kill)
		return func() { x.each((*node).start) }
	}},
	"kill-all-wipe-one": {deposes | stopsLeases, func(x target) func() {
		x.each((*node).kill)
		x.leader.wipe()
		return func() { x.each((*node).start) }
	}},
	// Only the leader knows what was acknowledged in the last second, and the other two could elect one of themselves.
	"forgetful-majority": {deposes, func(x target) func() {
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

var harmsToHosts = map[string]harm{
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

// These last, and are not drawn at random.
var strains = map[string]harm{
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

// excuse does nothing, and has the brief stops beside it count as a fault.
var excuse = harm{stopsData, func(target) func() { return func() {} }}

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
	ctx, relent := context.WithCancel(x.t.Context())
	var doer sync.WaitGroup
	doer.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(rest) {
			do()
		}
	})
	return func() { relent(); doer.Wait() }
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
	harms  []string
	length time.Duration
	host   string // or empty, to draw one
}

// calm separates rounds, so that every agent is in contact with the leader before the next one.
const calm = 2500 * time.Millisecond

func (c *cluster) play(r *record, rounds []round, random *rand.Rand) {
	for _, round := range rounds {
		c.settle()
		time.Sleep(calm)
		members := c.settle()
		x := target{c, members[0], members[1], members[2], c.hosts[random.IntN(len(c.hosts))]}
		if i := slices.IndexFunc(c.hosts, func(n *node) bool { return n.name == round.host }); i >= 0 {
			x.host = c.hosts[i]
		}
		faults, undos := make([]fault, len(round.harms)), make([]func(), len(round.harms))
		for i, name := range round.harms {
			f := &faults[i]
			h, ok := harmsToCoordinators[name]
			if !ok {
				if h, ok = harmsToHosts[name]; !ok {
					h = strains[name]
				}
				if name == "excuse" {
					h = excuse
				}
				f.host = x.host.name
			}
			f.name, f.effects, f.from = name, h.effects, r.now()
			undos[i] = h.inflict(x)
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

// probe notes when the machine, or this process and so its proxies, stands still for over 100 ms.
func probe(ctx context.Context, r *record) {
	for ctx.Err() == nil {
		from := r.now()
		time.Sleep(5 * time.Millisecond)
		if to := r.now(); to-from > 105*time.Millisecond {
			note(r, &r.stalls, span{from, to})
		}
	}
}
