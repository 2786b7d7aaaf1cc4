//go:build linux

// These stories check what an operator sets for tenants and hosts: caps, minimums, urgency, the off switch and external
// servers. They judge rates by the applications' reads, and excuse no stall of the machine, so each is told alone.

package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/shufflefair/shufflefair/client"
)

// expect tells whether something is as promised, and notes it if it is not.
func (c *cluster) expect(promise, what string, ok bool, saw ...any) {
	c.say("%s: %v %v", what, ok, saw)
	if !ok {
		c.note(promise, "%s: %v", what, saw)
	}
}

func (c *cluster) apply(policy string) (string, error) {
	check(os.WriteFile(c.state+"/policy.toml", []byte(policy), 0o600))
	return c.cli("apply -f " + c.state + "/policy.toml")
}

func (c *cluster) mustApply(policy string) {
	if out, err := c.apply(policy); err != nil {
		broken("apply: %s", out)
	}
}

// endless starts a flow in a coflow of its own, and returns its reader.
func (c *cluster) endless(via, tenant string, src, dst int) *task {
	_, recv := c.move(c.registerFor(via, tenant, fmt.Sprint("endless-", now())), 0, 0, flow{Src: src, Dst: dst, Until: never, Via: via})
	return recv
}

// percent is the part of a port that some readers take in the next two seconds.
func (c *cluster) percent(tasks ...*task) int {
	return int(100*rate(tasks...)/float64(c.Plan.Mbps) + 0.5)
}

// busiestSecond is the most bytes that are known to have reached some readers within one second, and when that began. A late
// reader finds older bytes, so each reader counts only from a read for which it had to wait.
func busiestSecond(from, to int64, tasks ...*task) (most, at int64) {
	reads := make([][]event, len(tasks))
	for i, t := range tasks {
		t.reads(func(e event) { reads[i] = append(reads[i], e) })
	}
	for t := from; t+sec <= to; t += 50 * ms {
		var sum int64
		for _, list := range reads {
			first, _ := slices.BinarySearchFunc(list, t, func(e event, t int64) int { return cmp.Compare(e.From, t) })
			for waited := false; first < len(list) && list[first].To <= t+sec; first++ {
				if waited {
					sum += list[first].N
				}
				waited = waited || list[first].To-list[first].From > ms
			}
		}
		if sum > most {
			most, at = sum, t
		}
	}
	return most, at
}

// alive notes it if a flow has ended, or if any application has read a wrong byte.
func (c *cluster) alive(tasks ...*task) {
	for _, t := range tasks {
		if closed(t.done) {
			c.note("exactly_once", "an endless flow of %s has ended: %s", t.Worker, t.Err)
		}
	}
	for name, logs := range c.logs {
		for _, log := range logs {
			log.each(func(e event) {
				if e.Kind == evWrong {
					c.note("exactly_once", "%s read wrong bytes at %d", name, e.Off)
				}
			})
		}
	}
}

// without kills some nodes, and starts them again once f has run.
func (c *cluster) without(f func(), nodes ...*node) {
	kill(nodes...)
	f()
	for _, n := range nodes {
		c.start(n)
	}
}

func resting(d int64) func() { return func() { sleep(d) } }

// terms gives one tenant a minimum on a port that four others fill with small coflows, and another a cap on an idle port.
// Leaders die throughout that minute. The cap must then outlast all coordinators, and the agents at either end.
func terms(via string) func(*cluster) {
	return func(c *cluster) {
		const minimum, limit = 0.3, 0.15
		c.mustApply("[tenants.steady]\nmin = '30%'\n[tenants.slow]\ncap = '15%'\n")
		sleep(sec)
		promised, capped := c.endless(via, "steady", 1, 0), []*task{c.endless(via, "slow", 5, 7), c.endless(via, "slow", 6, 7)}
		during := func(when string, f func()) {
			from := now()
			f()
			most, at := busiestSecond(from, now(), capped...)
			part := float64(most) / c.Plan.port() / limit
			c.expect("cap", "the cap holds in every second, "+when, part > 0 && part <= 1.05, fmt.Sprintf("%.3f of it from %.2f s", part, s(at-c.Start)))
		}
		during("with no fault", resting(5*sec))
		from := now() + 2*sec
		during("through failovers", func() {
			go func() {
				for range 4 {
					sleep(10 * sec)
					c.without(resting(2*sec), c.well(30*sec))
				}
			}()
			c.crowd(from+61*sec, "small", "greedy", "giant", "small", "greedy", "giant")
		})
		var got float64
		promised.reads(func(e event) {
			if from <= e.To && e.To < from+60*sec {
				got += float64(e.N)
			}
		})
		seconds := got / c.Plan.port() / minimum
		c.expect("minimum", "the minimum holds over 60 s", seconds >= 59, fmt.Sprintf("%.1f s of it", seconds))

		during("with no coordinator", func() { c.without(resting(6*sec), c.coords...) })
		free := c.endless(via, "giant", 4, 7)
		sleep(3 * sec)
		for _, h := range []int{7, 5} {
			during("around the death of "+hostName(h)+"'s agent", func() {
				c.without(func() {
					sleep(2 * sec)
					if via == inPlace {
						got := c.percent(free)
						c.expect("cap", "a tenant with no cap keeps its floor", got >= 18, got, "%")
					}
				}, c.agents[h])
				sleep(4 * sec)
			})
		}
		c.alive(append(capped, promised, free)...)
	}
}

// urgency has two large coflows of one tenant share a port, and then a third of another tenant.
func urgency(via string) func(*cluster) {
	return func(c *cluster) {
		var readers []*task
		for i, name := range []string{"first", "second"} {
			_, recv := c.move(c.registerFor(via, "giant", name), 0, 0, flow{Src: 1 + i, Dst: 0, Until: never, Via: via})
			readers = append(readers, recv)
		}
		sleep(4 * sec)
		leads := func(what string, i int) {
			sleep(2 * sec)
			ahead, behind := c.percent(readers[i]), c.percent(readers[1-i])
			c.expect("urgency", what, ahead >= 70 && behind > 0, ahead, "and", behind, "%")
		}
		c.operate("urgency second --tenant giant --set urgent")
		leads("an urgent coflow goes first, and the other still moves", 1)
		c.without(func() { leads("so it does after a failover", 1) }, c.well(30*sec))
		c.operate("urgency second --tenant giant --set background")
		leads("in the background it goes last", 0)

		c.alive(readers...)

		// Two ports have the same history, but the giant's coflows are urgent on the first.
		c.operate("cancel first --tenant giant")
		c.operate("cancel second --tenant giant")
		for port, urgency := range []client.Urgency{client.Urgent, client.Normal} {
			for src := range 2 {
				r := client.Registration{Name: fmt.Sprint(urgency, src), Urgency: urgency, Entrances: strings.Fields(when(via != "", "h0"))}
				c.move(must(c.clients["giant"].Register(soon(10), r)), 0, 0, flow{Src: 4*port + 1 + src, Dst: 4 * port, Until: never, Via: via})
			}
		}
		sleep(10 * sec)
		rivals := []*task{c.endless(via, "slow", 3, 0), c.endless(via, "slow", 7, 4)}
		sleep(30 * sec)
		beside, due := float64(rivals[0].bytes())/30/c.Plan.port(), float64(rivals[1].bytes())/30/c.Plan.port()
		c.expect("urgency", "it gains nothing against another tenant", beside >= 0.95*due && due > 0,
			fmt.Sprintf("which has %.3f of the port beside urgent coflows, and %.3f beside normal ones", beside, due))
		c.alive(rivals...)
	}
}

// listPorts has all agents schedule the connections that nobody claims. They belong to the tenant slow.
func (c *cluster) listPorts() {
	for _, n := range c.agents {
		config := fmt.Appendf(must(os.ReadFile(n.dir+"/shufflefair.toml")), "unclaimed_ports = ['%d']\ndefault_tenant = 'slow'\n", tunnelPort)
		check(os.WriteFile(n.dir+"/shufflefair.toml", config, 0o600))
		n.stop(syscall.SIGTERM)
		c.start(n)
	}
	sleep(sec)
	must(c.cli("doctor --wait 1m"))
}

// externalServer starts an application on a machine that has no agent, and returns its number among the hosts.
func (c *cluster) externalServer() int {
	h := len(c.agents)
	c.agents = append(c.agents, c.newNode("store", hostAddress(h), "hosts", ""))
	w := &worker{c: c, name: workerName(h, false), host: h}
	c.workers[w.name] = w
	w.start()
	c.mustApply(fmt.Sprintf("external = ['%s:%d']\n", hostAddress(h), tunnelPort))
	sleep(2 * sec)
	return h
}

// offSwitch tries each way to free connections in place. No link is shaped, so a free one is faster than its port.
func offSwitch(c *cluster) {
	c.listPorts()
	claimed, other := c.endless(inPlace, "giant", 1, 0), c.endless(unclaimed, "slow", 2, 3)
	runs := func(what string, least, most int, tasks ...*task) {
		sleep(sec)
		for _, t := range tasks {
			got := c.percent(t)
			c.expect("off_switch", what, least <= got && got <= most, got, "%")
		}
	}
	const free, unbounded = 150, 1 << 30
	runs("connections are held to their ports", 80, 105, claimed, other)
	c.operate("settings --mode observe")
	runs("the off switch frees them", free, unbounded, claimed, other)
	c.operate("settings --mode enforce")
	sleep(2 * sec)
	runs("they are held again", 80, 105, claimed, other)
	c.without(func() {
		runs("with dead agents they get the floor", 18, 22, claimed, other)
		c.operate("settings --mode observe")
		runs("the off switch reaches those hosts", free, unbounded, claimed, other)
		c.operate("settings --mode enforce")
	}, c.agents[0], c.agents[2])
	sleep(4 * sec)
	runs("they are held once the agents are back", 80, 105, claimed, other)

	c.operate("host drain h3 --release")
	runs("a release frees an unclaimed one", free, unbounded, other)
	c.without(func() { runs("also with no agent", free, unbounded, other) }, c.agents[3])
	c.operate("host resume h3")
	sleep(4 * sec)
	runs("it is held after host resume", 80, 105, other)

	c.agents[0].stop(syscall.SIGTERM)
	run("", c.agents[0].inside(c.bin, "in-place", "remove", "--config", c.agents[0].dir+"/shufflefair.toml")...)
	sleep(sec)
	runs("after in-place remove no peer holds anything back", free, unbounded, claimed)
	c.alive(claimed, other)
}

// external has h0 download from a server with no agent, and h1 upload to it.
func external(c *cluster) {
	c.listPorts()
	store := c.externalServer()
	_, down := c.move(c.register("slow", "download"), 0, 0, flow{Src: store, Dst: 0, Until: never, Via: unclaimed, Pull: true})
	up := c.endless(unclaimed, "slow", 1, store)
	runs := func(what string, least, most int) {
		sleep(2 * sec)
		got := []int{c.percent(down), c.percent(up)}
		c.expect("external", what, least <= slices.Min(got) && slices.Max(got) <= most, got, "%")
	}
	runs("a download and an upload are held to their ports", 80, 105)

	var took []int64
	for i := range 21 {
		cf, from := c.registerFor(inPlace, "small", fmt.Sprint("small-", i)), now()
		send, _ := c.move(cf, 0, 0, flow{Src: 2, Dst: 0, Size: 1 << 20, Via: inPlace})
		send.outcome(10)
		took = append(took, now()-from)
		sleep(200 * ms)
	}
	slices.Sort(took)
	slowdown := s(took[len(took)/2]) / (1 << 20 / c.Plan.port())
	c.expect("external", "a small shuffle goes before the download", slowdown < 1.8, fmt.Sprintf("its median slowdown is %.2f", slowdown))

	c.without(func() { runs("with no coordinator they neither burst nor freeze", 5, 52) }, c.coords...)
	c.without(func() { runs("nor with dead agents", 5, 52) }, c.agents[:2]...)
	sleep(2 * sec)
	c.operate("tenant set slow --cap 10%")
	runs("a cap holds them", 7, 11)
	c.without(func() { runs("also with dead agents", 1, 11) }, c.agents[:2]...)
	sleep(2 * sec)
	c.operate("settings --mode observe")
	runs("the off switch frees them", 150, 1<<30)
	c.alive(down, up)
}
