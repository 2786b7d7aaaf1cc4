//go:build linux

package main

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/shufflefair/shufflefair/client"
)

// outranked fills a port with small coflows, so that another tenant's two large ones live on its share of the slice.
// One of them is wide, which leaves little for the other's only flow. There is no fault.
func outranked(vias ...string) func(*cluster) {
	return func(c *cluster) {
		for _, via := range vias {
			name := cmp.Or(via, "stream")
			send, recv := c.move(c.registerFor(via, "slow", name), 0, 0, flow{Src: 1, Dst: 0, Until: never, Via: via})
			sleep(6 * sec)
			wide := c.register("slow", "wide, beside "+name)
			for id := range setting("WIDTH", 400) {
				c.move(wide, uint64(id), 0, flow{Src: 2 + id%4, Dst: 0, Until: never})
			}
			sleep(6 * sec)
			from, until := now(), now()+10*sec
			c.crowd(until, "steady", "steady", "steady", "steady", "steady", "steady")
			must(c.clients["slow"].Cancel(soon(5), wide.ID, "audit"))
			sleep(sec)
			send.abort()
			var longest, bytes int64
			recv.reads(func(e event) {
				if e.N > 0 && e.To > from {
					longest = max(longest, min(e.To, until)-e.From)
				}
				if e.To > from+2*sec && e.To < until {
					bytes += e.N
				}
			})
			c.say("%s: the large coflow got %d bytes in 8 s, and stood still for at most %.2f s", name, bytes, s(longest))
			if longest > sec {
				c.note("progress", "%s: no byte for %.2f s, with no fault at all", name, s(longest))
			}
		}
	}
}

// crowdedRestart restarts an agent at which 400 coflows wait, first with a leader and then with none in reach.
func crowdedRestart(c *cluster) {
	sources := map[uint32]int{} // by receiving task
	for i := range setting("WIDTH", 400) {
		_, recv := c.move(c.register([]string{"small", "slow", "greedy"}[i%3], fmt.Sprint("waiting-", i)), 0, 0, flow{Src: i % c.Plan.Hosts, Dst: 0, Until: never})
		sources[recv.Task] = i % c.Plan.Hosts
	}
	for round := range 6 {
		heal, how := func() {}, "with a leader"
		if round%2 == 1 {
			heal, how = filter("drop", true, ips(c.agents[0]), ips(c.coords...)), "cut from the coordinators"
		}
		sleep(4 * sec)
		killed := now()
		kill(c.agents[0])
		sleep(500 * ms)
		c.start(c.agents[0])
		started := now()
		sleep(5 * sec)
		heal()
		excused := spans{{killed, started + sec}}
		var worst, last int64
		var whose int
		c.logs[workerName(0, false)][0].each(func(e event) {
			if e.Kind != evRead || e.To < killed || e.From > started+4*sec {
				return
			}
			if still := e.To - e.From - excused.overlap(e.From, e.To); still > worst {
				worst, whose = still, sources[e.Task]
			}
			if e.From < started {
				last = max(last, e.To-started)
			}
		})
		c.say("%s: every coflow had moved %.2f s after the start; the longest stall with no excuse was %.2f s, from h%d", how, s(last), s(worst), whose)
		if worst > sec {
			c.note("progress", "%s: a coflow from h%d got no byte for %.2f s, beyond the restart and the second after it", how, whose, s(worst))
		}
	}
}

// crowd keeps h0's ingress full of small coflows, from one host for each of the tenants that it is given.
func (c *cluster) crowd(until int64, tenants ...string) {
	var all sync.WaitGroup
	for i, tenant := range tenants {
		all.Go(func() {
			for now() < until {
				cf := c.register(tenant, fmt.Sprint("crowd-", i, "-", now()))
				send, _ := c.move(cf, 0, 0, flow{Src: 2 + i%(c.Plan.Hosts-2), Dst: 0, Size: 1 << 20})
				send.outcome(10)
				c.clients[tenant].Seal(soon(5), cf.ID, client.FirstFlows(1))
			}
		})
	}
	all.Wait()
}

// squeezed has four tenants fill a port with small coflows for a minute, beside a fifth with one large flow. There is no fault.
func squeezed(via string) func(*cluster) {
	return func(c *cluster) {
		_, recv := c.move(c.registerFor(via, "steady", "large"), 0, 0, flow{Src: 1, Dst: 0, Until: never, Via: via})
		sleep(10 * sec)
		from := now() + 2*sec
		c.crowd(from+61*sec, "small", "greedy", "giant", "slow", "small", "greedy", "giant", "slow")
		var got float64
		recv.reads(func(e event) {
			if from <= e.To && e.To < from+60*sec {
				got += float64(e.N)
			}
		})
		share := c.Plan.Slice * c.Plan.port() * weights["steady"] / (weights["steady"] + weights["small"] + weights["greedy"] + weights["giant"] + weights["slow"])
		c.say("%s: in 60 s the tenant got %.1f MB, and was due %.1f", cmp.Or(via, "stream"), got/1e6, 60*share/1e6)
		if got < 59*share {
			c.note("tenant_share", "%s: %.1f s of the share short, with no fault at all", cmp.Or(via, "stream"), 60-got/share)
		}
	}
}
