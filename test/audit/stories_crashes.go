//go:build linux

package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// await returns once a receiving task has read n bytes, or has ended.
func (t *task) await(n int64) {
	for until := now() + 20*sec; t.bytes() < n && !closed(t.done) && now() < until; {
		sleep(ms)
	}
}

func (c *cluster) restart(nodes ...*node) {
	kill(nodes...)
	for _, n := range nodes {
		c.start(n)
	}
}

// deathAfterTheEnd reboots both hosts of a flow, and kills the leader, a moment after the flow has succeeded at both ends.
func deathAfterTheEnd(c *cluster) {
	jobs := c.clients["small"]
	for _, delay := range []int64{0, 100 * ms, 400 * ms, 1500 * ms} {
		leader := c.leaderFirst()[0]
		cf := must(jobs.Register(soon(10), client.Registration{Name: fmt.Sprint(delay/ms, " ms after the end"), IdleTimeout: 15 * time.Second}))
		send, recv := c.move(cf, 0, 0, flow{Src: 0, Dst: 1, Size: 1 << 20})
		writer, reader := send.outcome(10), recv.outcome(10)
		sleep(delay)
		kill(leader)
		c.reboot([]int{0, 1}, false, func() {})
		c.start(leader)
		_, err := jobs.SealAndWait(soon(30), cf.ID, client.FirstFlows(1))
		c.say("%s: writer %q, reader %q; the coflow is %s", cf.Name, writer, reader, c.stateOf(cf))
		if err != nil && writer == "ok" {
			c.note("complete_after_ack", "%s: the only flow succeeded at both ends, and the sealed coflow is %s", cf.Name, c.stateOf(cf))
		}
	}
}

// shortCounts harms a receiving host in mid-flow, several times. Once all has been well for 4 s, it kills the leader.
// The next one must show all that was read. A broken tunnel may fail its coflow, so each tunnel has its own. A failure makes
// the count final, and it must then have what was read a second before the harm.
func shortCounts(c *cluster) {
	agent := c.agents[1]
	reboot := func() { c.reboot([]int{1}, false, func() {}) }
	wipe := func() { check(os.RemoveAll(agent.dir + "/data")) }
	for _, try := range []struct {
		name, via string
		rounds    int
		outage    bool
		harm      func()
	}{
		{"no fault", "", 2, false, func() {}},
		{"the agent is killed ten times", "", 10, false, func() { c.restart(agent) }},
		{"the host reboots ten times", "", 10, false, reboot},
		{"a tunnel's agent is killed ten times", viaTunnel, 10, false, func() { c.restart(agent) }},
		{"the host reboots in an outage, and loses its disk", "", 1, true, func() { sleep(5 * sec); c.reboot([]int{1}, false, wipe) }},
	} {
		all := []client.Coflow{c.registerFor(try.via, "small", try.name)}
		if try.outage {
			kill(c.coords...)
		}
		readers, harmed := map[client.ID][]*task{}, map[client.ID]int64{}
		for round := range try.rounds {
			if round > 0 && try.via != "" {
				all = append(all, c.registerFor(try.via, "small", fmt.Sprint(try.name, ", round ", round)))
			}
			cf := all[len(all)-1]
			send, recv := c.move(cf, uint64(round), 0, flow{Src: 0, Dst: 1, Until: never, Via: try.via})
			sleep(sec + rand.Int64N(300*ms))
			harmed[cf.ID] = now()
			try.harm()
			sleep(700 * ms)
			send.abort()
			readers[cf.ID] = append(readers[cf.ID], recv)
		}
		if try.outage {
			for _, n := range c.coords {
				c.start(n)
			}
		}
		leader := c.leaderFirst()[0]
		sleep(4 * sec)
		kill(leader)
		var read, count, lacking int64
		for _, cf := range all {
			cf = c.lookUntil(cf, func(cf client.Coflow) bool { return cf.Service != client.Withheld })
			due, by := int64(0), never
			if cf.State == client.Failed && try.via != "" {
				by = harmed[cf.ID] - sec
			}
			for _, t := range readers[cf.ID] {
				t.reads(func(e event) {
					if e.To <= by {
						due += e.N
					}
				})
			}
			read, count, lacking = read+due, count+cf.Service, lacking+max(0, due-cf.Service)
		}
		c.start(leader)
		c.say("%s: %d bytes had been read, and the next leader shows %d", try.name, read, count)
		if lacking > 0 {
			c.note("service_rollback", "%s: the count lacks %d of %d bytes, which is %.2f s of the whole port", try.name, lacking, read, float64(lacking)/c.Plan.port())
		}
	}
}

// writerLeftWaiting reboots a flow's receiver, and kills its sender's agent too, a moment after the first byte.
func writerLeftWaiting(c *cluster) {
	ends := map[string]*task{}
	for try, delay := range []int64{0, 0, 0, 0, 0, 0, 0, 0, 20 * ms, 100 * ms, 400 * ms, 2 * sec} {
		i, cf := try%4, c.register("small", fmt.Sprint("try ", try, ", ", delay/ms, " ms after the first byte"))
		send, recv := c.move(cf, 0, 0, flow{Src: 2 * i, Dst: 2*i + 1, Until: never, Waves: true})
		<-recv.begun
		sleep(delay)
		c.agents[2*i].signal(syscall.SIGSTOP)
		c.reboot([]int{2*i + 1}, false, func() { c.restart(c.agents[2*i]) })
		ends[cf.Name] = send
	}
	for until := now() + 90*sec; len(ends) > 0 && now() < until; sleep(100 * ms) {
		for name, t := range ends {
			if closed(t.done) {
				c.say("%s: the writer gets %q", name, t.Err)
				delete(ends, name)
			}
		}
	}
	for name := range ends {
		c.note("exactly_once", "%s: 90 s after its reader's death the writer has had no error", name)
	}
}

// provisionalFailovers takes tickets while the leader can no longer commit, and then loses that leader.
func provisionalFailovers(c *cluster) {
	jobs := c.drivers["small"][0]
	for !must(jobs.Register(soon(10), client.Registration{Provisional: true})).Provisional { // until the agent has a quota
		sleep(10 * ms)
	}
	for round, how := range []string{"killed", "wiped", "left cut off", "killed with all the others", "killed, and then its successor"} {
		members := c.leaderFirst()
		c.register("small", fmt.Sprint("warm-", round))
		heal := filter("drop", true, ips(members[0]), ips(members[1:]...))
		var given []client.Coflow
		var readers []*task
		for i := range 40 {
			cf := must(jobs.Register(soon(10), client.Registration{Name: fmt.Sprint(how, "-", i), Provisional: true}))
			_, recv := c.move(cf, 0, 0, flow{Src: i % 4, Dst: 4 + i%4, Size: 1 << 20})
			given, readers = append(given, cf), append(readers, recv)
		}
		switch round {
		case 0, 4:
			c.restart(members[0])
		case 1:
			kill(members[0])
			check(os.RemoveAll(members[0].dir + "/data"))
			c.start(members[0])
		case 2:
			sleep(2 * sec)
		case 3:
			c.restart(members...)
		}
		heal()
		if round == 4 {
			c.restart(c.leaderFirst()[0])
		}
		ids, provisional := map[client.ID]bool{c.register("giant", how).ID: true}, 0
		for i, cf := range given {
			durable, err := cf.Durable(soon(20))
			if cf.Provisional {
				provisional++
			}
			if err != nil || durable.ID != cf.ID || ids[cf.ID] {
				c.note("registration_durable", "%s had ID %d, and is now %+v: %v", cf.Name, cf.ID, durable, err)
			} else if _, err := jobs.SealAndWait(soon(20), cf.ID, client.FirstFlows(1)); err != nil || readers[i].outcome(5) != "ok" || readers[i].bytes() != 1<<20 {
				c.note("complete_after_ack", "%s: %v; the reader %q", cf.Name, err, readers[i].Err)
			}
			ids[cf.ID] = true
		}
		c.say("the leader was %s: %d of %d answers were provisional", how, provisional, len(given))
	}
}

// acceptAcrossARestart accepts a flow just after the listener's agent has died, and reads it once the next one is there.
func acceptAcrossARestart(c *cluster) {
	const size = 1 << 20
	cf, agent := c.register("small", "listened for"), c.agents[1]
	listener := must(c.clients["small"].OnHost(agent.dir+"/agent.sock").Listen(soon(30), cf.Ticket))
	send := c.half("send", cf, 0, 0, flow{Src: 0, Dst: 1, Size: size})
	sleep(sec)
	kill(agent)
	sleep(100 * ms)
	reader := must(listener.Accept())
	c.agents[0].signal(syscall.SIGSTOP) // so that the reader is back before the flow is
	c.start(agent)
	sleep(1500 * ms)
	c.agents[0].signal(syscall.SIGCONT)
	n, err := io.Copy(io.Discard, reader)
	c.say("the reader has %d of %d bytes (%v)", n, size, err)
	if err == nil {
		return
	}
	c.note("exactly_once", "a restart of its agent failed a reader, though both applications lived: %v", err)
	if again, err := listener.Accept(); err == nil && again.Flow() == reader.Flow() {
		n, err := io.Copy(io.Discard, again)
		c.note("exactly_once", "the listener handed out the same attempt again, with %d bytes (%v); the writer %q", n, err, send.outcome(5))
	}
}
