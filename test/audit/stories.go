//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A story is one scripted bad day on a quiet cluster. It tells what it sees, and notes what breaks a promise.
var stories = map[string]func(*cluster){
	"accept-across-a-restart": acceptAcrossARestart,
	"backups":                 backups,
	"bills":                   bills,
	"broken-tunnel":           brokenTunnel,
	"chores":                  chores,
	"crowded-restart":         crowdedRestart,
	"cut-handshake":           cutHandshake,
	"dead-bystander":          deadBystander,
	"death-after-the-end":     deathAfterTheEnd,
	"endings-of-pools":        endings(viaPool),
	"endings-of-tunnels":      endings(viaTunnel),
	"forgotten-capacity":      forgottenCapacity,
	"frozen-coordinators":     longSilence(freezeCoordinators),
	"half-closed-tunnel":      halfClosed(viaTunnel),
	"hidden-leader":           longSilence(hideLeader),
	"in-place-cut":            cutInPlace,
	"in-place-dead-agent":     closedWhileDead,
	"in-place-endings":        endings(inPlace),
	"in-place-external":       external,
	"in-place-half-closed":    halfClosed(inPlace),
	"in-place-off-switch":     offSwitch,
	"in-place-outranked":      outranked(inPlace),
	"in-place-restart":        restartBeforeLastByte,
	"in-place-squeezed":       squeezed(inPlace),
	"in-place-terms":          terms(inPlace),
	"in-place-urgency":        urgency(inPlace),
	"late-requests":           lateRequests,
	"lost-acknowledgement":    lostAcknowledgement,
	"manners":                 manners,
	"one-down-one-restarted":  oneDownOneRestarted,
	"outranked":               outranked("", viaTunnel),
	"parked-too-soon":         parkedTooSoon,
	"policies":                policies,
	"pool-handovers":          poolHandovers,
	"power-cut":               powerCut,
	"provisional-failovers":   provisionalFailovers,
	"reader-crashes":          readerCrashes,
	"reboots":                 reboots,
	"short-counts":            shortCounts,
	"squeezed":                squeezed(""),
	"squeezed-tunnel":         squeezed(viaTunnel),
	"terms":                   terms(""),
	"two-hosts-cut":           longSilence(cutTwoHosts),
	"unseen-tunnel":           unseenTunnel,
	"urgency":                 urgency(""),
	"writer-left-waiting":     writerLeftWaiting,
}

// crowds are the stories of stories_crowds.go and stories_terms.go. They excuse no stall of the machine, so each is told alone.
var crowds = []string{"crowded-restart", "in-place-outranked", "in-place-squeezed", "outranked", "squeezed", "squeezed-tunnel",
	"in-place-external", "in-place-off-switch", "in-place-terms", "in-place-urgency", "terms", "urgency"}

func tell(story, bin, state string, p plan) {
	playable := func(name string) bool {
		return stories[name] != nil && (p.takesClaims() || !strings.HasPrefix(name, "in-place"))
	}
	names := strings.Split(story, ",")
	if story == "all" {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(stories)), func(name string) bool { return !playable(name) })
	}
	for _, name := range names {
		if !playable(name) {
			broken("there is no story %s, or it needs AUDIT_IN_PLACE=1 and a seed that does not encrypt", name)
		}
	}
	if len(names) > 1 {
		tellAll(names, bin, state, p)
	}
	c := newCluster(bin, state, p)
	stories[story](c)
	c.mu.Lock()
	for _, n := range c.Notes {
		fmt.Println("    VIOLATION", n.Promise, n.Text)
	}
	fmt.Printf("audit: %s; story %s, %d coordinators\n", []string{"PASS", "FAIL"}[min(1, len(c.Notes))], story, p.Coordinators)
	os.Exit(min(1, len(c.Notes)))
}

// tellAll tells several stories at once, and then the crowds one by one. Each has namespaces of its own.
func tellAll(names []string, bin, state string, p plan) {
	texts, errs := make([][]byte, len(names)), make([]error, len(names))
	var all sync.WaitGroup
	room := make(chan struct{}, setting("AT_ONCE", 10))
	play := func(i int, name string) {
		check(os.MkdirAll(state+"/"+name, 0o700))
		cmd := exec.Command("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", must(os.Executable()), bin, state+"/"+name, fmt.Sprint(p.Seed), "0")
		cmd.Env = append(os.Environ(), "AUDIT_STORY="+name)
		texts[i], errs[i] = cmd.CombinedOutput()
	}
	for i, name := range names {
		if !slices.Contains(crowds, name) {
			room <- struct{}{}
			all.Go(func() { play(i, name); <-room })
			sleep(sec)
		}
	}
	all.Wait()
	for i, name := range names {
		if slices.Contains(crowds, name) {
			play(i, name)
		}
	}
	var failed []string
	for i, name := range names {
		fmt.Printf("== %s\n%s", name, texts[i])
		if errs[i] != nil {
			failed = append(failed, name)
		}
	}
	fmt.Printf("audit: %s; %d of %d stories failed %v\n", []string{"PASS", "FAIL"}[min(1, len(failed))], len(failed), len(names), failed)
	os.Exit(min(1, len(failed)))
}

func (c *cluster) say(format string, args ...any) {
	fmt.Printf("%6.2f s  %s\n", s(now()-c.Start), fmt.Sprintf(format, args...))
}

func soon(seconds time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), seconds*time.Second)
	context.AfterFunc(ctx, cancel)
	return ctx
}

// register is for streams.
func (c *cluster) register(tenant, name string) client.Coflow { return c.registerFor("", tenant, name) }

// registerFor is for flows that go one way or another. Any entrance stands for all hosts.
func (c *cluster) registerFor(via, tenant, name string) client.Coflow {
	r := client.Registration{Name: name}
	if via != "" {
		r.Entrances = []string{hostName(0)}
	}
	return must(c.clients[tenant].Register(soon(10), r))
}

// lookUntil returns a coflow once it is as wanted, or as it is after 10 s.
func (c *cluster) lookUntil(cf client.Coflow, wanted func(client.Coflow) bool) client.Coflow {
	for until := now() + 10*sec; ; sleep(20 * ms) {
		cf = must(c.clients[cf.Tenant].Get(soon(10), cf.ID))
		if wanted(cf) || now() > until {
			return cf
		}
	}
}

func (c *cluster) stateOf(cf client.Coflow) string {
	cf, err := c.clients[cf.Tenant].Get(soon(5), cf.ID)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(fmt.Sprint(cf.State, " ", cf.Reason))
}

// half starts one end of a flow.
func (c *cluster) half(op string, cf client.Coflow, id uint64, attempt uint32, f flow) *task {
	w := c.workers[workerName(f.Src, false)]
	if op == "recv" {
		w = c.workers[workerName(f.Dst, f.Mortal)]
	}
	return w.do(new(end), order{Op: op, Tenant: cf.Tenant, Ticket: cf.Ticket, Flow: client.Flow{ID: id, Attempt: attempt}, Key: uint64(cf.ID)<<20 + id, Spec: f})
}

func (c *cluster) move(cf client.Coflow, id uint64, attempt uint32, f flow) (send, recv *task) {
	recv = c.half("recv", cf, id, attempt, f)
	return c.half("send", cf, id, attempt, f), recv
}

// bytes is how much a receiving task has read so far.
func (t *task) bytes() (n int64) {
	t.reads(func(e event) { n += e.N })
	return n
}

func (t *task) reads(f func(event)) {
	t.w.c.mu.Lock()
	defer t.w.c.mu.Unlock()
	for _, log := range t.w.c.logs[t.Worker] {
		log.each(func(e event) {
			if e.Task == t.Task && e.Kind == evRead {
				f(e)
			} else if e.Task == t.Task && e.Kind == evWrong {
				t.w.c.Notes = append(t.w.c.Notes, finding{"exactly_once", fmt.Sprint("wrong bytes at ", e.Off)})
			}
		})
	}
}

func (t *task) outcome(patience time.Duration) string {
	select {
	case <-t.done:
	case <-time.After(patience * time.Second):
		return fmt.Sprintf("still waiting after %d s", patience)
	}
	if t.Err == "" {
		return "ok"
	}
	return t.Err
}

// rate is the bytes a second that some receiving tasks read, in Mbps, over two seconds.
func rate(tasks ...*task) float64 {
	sum := func() (n int64) {
		for _, t := range tasks {
			n += t.bytes()
		}
		return n
	}
	before, from := sum(), now()
	sleep(2 * sec)
	return float64(sum()-before) * 8e-6 / s(now()-from)
}

func (c *cluster) leaderFirst() []*node {
	leader := c.well(30 * sec)
	return append([]*node{leader}, slices.DeleteFunc(slices.Clone(c.coords), func(n *node) bool { return n == leader })...)
}

// outage acknowledges some registrations, starts a flow, and runs the fault. It then applies the runbook's remedy to one
// restarted member after another until there is a leader, and checks that nothing was lost.
func (c *cluster) outage(fault func(members []*node) (restarted []*node)) {
	var kept []client.Coflow
	long := c.register("giant", "long")
	_, recv := c.move(long, 0, 0, flow{Src: 0, Dst: 1, Until: never})
	for i := range 200 {
		kept = append(kept, c.register("small", fmt.Sprint("kept-", i)))
	}
	c.say("a flow runs at %.0f Mbps", rate(recv))
	restarted := fault(c.leaderFirst())
	if !c.registers("after", setting("WAIT", int64(20))*sec) {
		status, _ := c.cli("member list")
		c.say("no registration has been answered; the flow runs at %.0f Mbps\n%s", rate(recv), status)
		for i, n := range restarted {
			n.stop(syscall.SIGTERM)
			c.start(n, "--trust-disk")
			ok := c.registers(fmt.Sprint("trusted-", i), 4*sec)
			c.say("%s restarted with --trust-disk; registrations work: %v", n.name, ok)
			if ok {
				break
			}
		}
	} else {
		c.say("registrations work")
	}
	for _, cf := range append(kept, long) {
		if got := c.stateOf(cf); got != "active" {
			c.note("registration_durable", "%s is %s", cf.Name, got)
			return
		}
	}
	sleep(sec)
	c.say("all %d registrations are there; the flow runs at %.0f Mbps", len(kept)+1, rate(recv))
}

func oneDownOneRestarted(c *cluster) {
	c.outage(func(members []*node) []*node {
		down := members[len(members)-setting("DOWN", 1):]
		for _, n := range down {
			n.stop(syscall.SIGKILL)
		}
		sleep(2 * sec)
		members[1].stop(syscall.SIGTERM)
		c.start(members[1])
		c.say("%v killed for good; 2 s later the follower %s was restarted gracefully, with its disk intact", ips(down...), members[1].name)
		return members[1:2]
	})
}

func powerCut(c *cluster) {
	c.outage(func(members []*node) []*node {
		for _, n := range members {
			n.stop(syscall.SIGKILL)
		}
		for _, n := range members[1:] {
			c.start(n)
		}
		c.say("all were killed, and all but the leader %s started again", members[0].name)
		return members[1:]
	})
}

func readerCrashes(c *cluster) {
	jobs, reader := c.clients["small"], c.workers[workerName(1, true)]
	f := flow{Src: 0, Dst: 1, Size: 1 << 20, Mortal: true}
	big := flow{Src: 0, Dst: 1, Size: int64(3 * c.Plan.port()), Mortal: true}
	retry := func(cf client.Coflow, attempt uint32, f flow) {
		send, recv := c.move(cf, 0, attempt, f)
		c.say("  attempt %d: writer %q; reader %q with %d bytes; the coflow is %s", attempt, send.outcome(8), recv.outcome(1), recv.bytes(), c.stateOf(cf))
		if recv.Finished != 0 && recv.Err == "" && recv.bytes() != f.Size {
			c.note("exactly_once", "%s: a clean end after %d bytes", cf.Name, recv.bytes())
		}
		send.abort()
		recv.abort()
	}
	readAndCrash := func(name string, flows int, f flow) client.Coflow {
		c.say("%s", name)
		cf := c.register("small", name)
		if flows > 0 {
			must(jobs.Seal(soon(5), cf.ID, client.FirstFlows(flows)))
		}
		send, recv := c.move(cf, 0, 0, f)
		for recv.bytes() < f.Size {
			sleep(ms)
		}
		if f.Reader == "" {
			recv.outcome(5)
		}
		reader.kill()
		c.say("  attempt 0: the reader had all bytes and was killed; writer %q; the coflow is %s", send.outcome(5), c.stateOf(cf))
		return cf
	}
	cf := readAndCrash("sealed, and the last flow", 1, f)
	retry(cf, 1, f)
	_, err := jobs.Register(soon(5), client.Registration{Name: cf.Name})
	c.say("  registering the name again: %v", err)

	cf = readAndCrash("not sealed yet", 0, f)
	retry(cf, 0, f)
	retry(cf, 1, f)

	cf = readAndCrash("not sealed yet, and the task is retried on another host", 0, f)
	elsewhere := f
	elsewhere.Dst = 2
	retry(cf, 1, elsewhere)
	sleep(sec)
	c.say("  a second later the coflow is %s", c.stateOf(cf))

	cf = readAndCrash("sealed, and another flow ends while the retry runs", 2, big)
	send, recv := c.move(cf, 0, 1, big)
	sleep(500 * ms)
	c.move(cf, 1, 0, flow{Src: 2, Dst: 3, Size: 1000})
	_, err = jobs.Wait(soon(10), cf.ID)
	had := recv.bytes()
	c.say("  Wait returns %v when the retry has %d of %d bytes; its writer %q; its reader %q with %d", err, had, big.Size, send.outcome(8), recv.outcome(8), recv.bytes())

	confirming := f
	confirming.Reader = "confirm"
	cf = readAndCrash("sealed, with ConfirmExplicitly", 1, confirming)
	retry(cf, 1, confirming)

	c.say("the reader and its agent die in mid-flow, and the job forgets to raise the attempt")
	cf = c.register("small", "same attempt")
	send, _ = c.move(cf, 0, 0, big)
	sleep(sec)
	c.agents[1].stop(syscall.SIGKILL)
	reader.kill()
	c.start(c.agents[1])
	recv = c.half("recv", cf, 0, 0, big)
	c.say("  the old writer %q; the new reader %q with %d bytes", send.outcome(8), recv.outcome(8), recv.bytes())
	retry(cf, 1, f)
}

// lateRequests cuts the client from the leader. The client repeats its call through a follower and goes on; then the cut
// heals, and TCP delivers the first copy.
func lateRequests(c *cluster) {
	c.tokens["admin"] = strings.TrimSpace(string(must(os.ReadFile(c.dir + "/admin.token"))))
	flood := c.clients["flood"]
	admin := flood.As(c.tokens["admin"]).Admin()
	status := func() *apiv1.GetStatusResponse {
		return must(admin.GetStatus(soon(10), &apiv1.GetStatusRequest{Hosts: true}))
	}
	across := func(first, then func()) {
		leader := c.leaderFirst()[0]
		status()
		heal := filter("drop", true, ips(leader), []string{hub})
		first()
		then()
		heal()
		sleep(5 * sec)
	}
	for round := range setting("ROUNDS", 2) {
		var full []client.Coflow
		for i := range floodActive + floodQueued {
			if cf, err := flood.TryRegister(soon(5), client.Registration{Name: fmt.Sprint("full-", round, "-", i)}); err == nil {
				full = append(full, cf)
			}
		}
		name := fmt.Sprint("ghost-", round)
		var refusal error
		across(func() { _, refusal = flood.TryRegister(soon(10), client.Registration{Name: name}) }, func() {
			for _, cf := range full {
				must(flood.Cancel(soon(5), cf.ID, "audit"))
			}
		})
		ghost, err := flood.Find(soon(5), "", name)
		c.say("TryRegister: %v; later Find: %v %v", refusal, ghost.State, err)
		if err == nil && refusal != nil {
			c.note("registration_durable", "%s was refused, and is %v", name, ghost.State)
			must(flood.Cancel(soon(5), ghost.ID, "audit"))
		}

		setCapacity := func(mbps float64) func() {
			return func() {
				must(admin.PutHost(soon(10), &apiv1.PutHostRequest{Name: "h0", CapacityMbps: &mbps}))
			}
		}
		across(setCapacity(1000), setCapacity(100))
		got := status().Hosts[0].CapacityMbps
		c.say("h0 was set to 1000 Mbps and then to 100, both acknowledged; it has %v", got)
		if got != 100 {
			c.note("steering", "an acknowledged capacity of 100 Mbps went back to %v", got)
		}

		add := func() { must(admin.PutTenant(soon(10), &apiv1.PutTenantRequest{Name: "temp"})) }
		add()
		across(func() {
			must(admin.RemoveTenant(soon(10), &apiv1.RemoveTenantRequest{Name: "temp"}))
		}, add)
		there := slices.ContainsFunc(status().Tenants, func(t *apiv1.Tenant) bool { return t.Name == "temp" })
		c.say("a tenant was removed and then added, both acknowledged; it exists: %v", there)
		if !there {
			c.note("steering", "an acknowledged tenant vanished")
		}
	}
}

// forgottenCapacity lowers a port live, and then restarts its agent with no coordinator in reach.
func forgottenCapacity(c *cluster) {
	low := float64(c.Plan.Mbps) / 10
	must(c.cli(fmt.Sprint("host set h0 --capacity ", low, "Mbps")))
	cf := c.register("giant", "fan-in")
	var readers []*task
	for src := 1; src < c.Plan.Hosts; src++ {
		_, recv := c.move(cf, uint64(src), 0, flow{Src: src, Dst: 0, Until: never})
		readers = append(readers, recv)
	}
	look := func(when string) {
		sleep(3 * sec)
		got := rate(readers...)
		c.say("%s: h0 receives %.1f Mbps of its %.0f", when, got, low)
		if got > 1.05*low {
			c.note("port_capacity", "%s, h0 receives %.0f%% of its capacity", when, 100*got/low)
		}
	}
	look("with a leader")
	for _, n := range c.coords {
		n.stop(syscall.SIGKILL)
	}
	look("with no coordinator")
	c.agents[0].stop(syscall.SIGKILL)
	c.start(c.agents[0])
	look("after a restart of its agent")
	c.agents[0].stop(syscall.SIGKILL)
	check(os.RemoveAll(c.agents[0].dir + "/data"))
	c.start(c.agents[0])
	look("after a restart with an empty data directory")
}

// unseenTunnel seals a coflow whose tunnel is carrying bytes, while the leader may not know of that. With no word it must end
// unverified, and the tunnel must go on.
func unseenTunnel(c *cluster) {
	jobs := c.clients["small"]
	f := flow{Src: 0, Dst: 1, Size: int64(2 * c.Plan.port()), Via: viaTunnel}
	cut := func(hosts ...*node) func() func() {
		return func() func() { return filter("drop", true, ips(hosts...), ips(c.coords...)) }
	}
	failover := func() func() {
		leader := c.leaderFirst()[0]
		leader.stop(syscall.SIGKILL)
		return func() { c.start(leader) }
	}
	nothing := func() func() { return func() {} }
	for _, try := range []struct {
		name           string
		before, during func() func()
		lead           int64
	}{
		{"no fault", nothing, nothing, 0},
		{"the leader is killed just before the seal", nothing, failover, 0},
		{"the near agent is cut from the coordinators", cut(c.agents[0]), nothing, 0},
		{"both agents are cut from the coordinators", cut(c.agents[:2]...), nothing, 0},
		{"both agents have been cut from the coordinators for 5 s", cut(c.agents[:2]...), nothing, 5 * sec},
		{"both agents are cut off in mid-flow, and the leader is killed", nothing, func() func() {
			sleep(500 * ms)
			heal, start := cut(c.agents[:2]...)(), failover()
			return func() { heal(); start() }
		}, 0},
	} {
		cf := c.registerFor(viaTunnel, "small", try.name)
		mend := try.before()
		sleep(try.lead)
		send, recv := c.move(cf, 0, 0, f)
		for !closed(recv.begun) && !closed(send.done) {
			sleep(ms)
		}
		mendToo := try.during()
		ended, err := jobs.SealAndWait(soon(6), cf.ID, client.Seal{Tunnels: true})
		had := recv.bytes()
		mend()
		mendToo()
		c.say("%s: SealAndWait says %v %v when the server has %d of %d bytes; then client %q, server %q with %d; the coflow is %s",
			try.name, ended.State, err, had, f.Size, send.outcome(20), recv.outcome(5), recv.bytes(), c.stateOf(cf))
		if err == nil || try.name == "no fault" && had < f.Size*9/10 { // the rest might be in the server's socket
			c.note("complete_after_ack", "%s: %v with no word, and %d of %d bytes delivered", try.name, ended.State, had, f.Size)
		}
		if send.outcome(1) != "ok" || recv.outcome(1) != "ok" || recv.bytes() != f.Size {
			c.note("exactly_once", "%s: the tunnel did not outlive its coflow's seal", try.name)
		}
		c.well(30 * sec)
		sleep(4 * sec)
		if !allRead(c.stateOf(cf)) {
			c.note("complete_after_ack", "%s: 4 s after the fault the coflow is %s", try.name, c.stateOf(cf))
		}
	}
}

// longSilence keeps the leader from hearing two hosts for over a minute, while they carry a stream and a tunnel.
func longSilence(begin func(c *cluster) (end func())) func(*cluster) {
	return func(c *cluster) {
		jobs, until := c.clients["small"], now()+90*sec
		stream, tunnel, late := c.register("small", "stream"), c.registerFor(viaTunnel, "small", "tunnel"), c.registerFor(viaTunnel, "small", "late tunnel")
		send, recv := c.move(stream, 0, 0, flow{Src: 0, Dst: 1, Until: until})
		near, far := c.move(tunnel, 0, 0, flow{Src: 0, Dst: 1, Until: until, Via: viaTunnel})
		must(jobs.Seal(soon(5), stream.ID, client.FirstFlows(1)))
		c.say("a stream and a tunnel run at %.0f Mbps together", rate(recv, far))
		must(jobs.Seal(soon(5), tunnel.ID, client.Seal{Tunnels: true}))
		end := begin(c)
		lateNear, lateFar := c.move(late, 0, 0, flow{Src: 1, Dst: 0, Until: until, Via: viaTunnel})
		c.say("the silence has begun, and a second tunnel runs at %.0f Mbps", rate(lateFar))
		go jobs.Seal(soon(100), late.ID, client.Seal{Tunnels: true})
		all := []struct {
			client.Coflow
			send, recv *task
		}{{stream, send, recv}, {tunnel, near, far}, {late, lateNear, lateFar}}
		for _, x := range all {
			go func() {
				ended, err := jobs.Wait(soon(150), x.ID)
				if early := now() < until; early && err == nil {
					c.note("complete_after_ack", "%s is complete, and goes on to deliver %.0f Mbps", x.Name, rate(x.recv))
				} else if early {
					c.say("%s is %v (%s), and goes on to deliver %.0f Mbps", x.Name, ended.State, ended.Reason, rate(x.recv))
				}
			}()
		}
		sleep(72 * sec)
		end()
		c.say("the silence is over")
		for _, x := range all {
			writer, reader := x.send.outcome(40), x.recv.outcome(5)
			sleep(sec)
			if writer != "ok" || reader != "ok" {
				c.note("exactly_once", "%s broke, though its agents, path and applications were well", x.Name)
			}
			c.say("%s: writer %q, reader %q; the coflow is %s", x.Name, writer, reader, c.stateOf(x.Coflow))
		}
	}
}

func cutTwoHosts(c *cluster) func() {
	return filter("drop", true, ips(c.agents[:2]...), ips(c.coords...))
}

func hideLeader(c *cluster) func() {
	return filter("drop", true, ips(c.leaderFirst()[0]), ips(c.agents...))
}

func freezeCoordinators(c *cluster) func() {
	for _, n := range c.coords {
		n.signal(syscall.SIGSTOP)
	}
	return func() {
		for _, n := range c.coords {
			n.signal(syscall.SIGCONT)
		}
	}
}

// deadBystander times small tunnel coflows between h0 and h1 while h7, which has no part in them, is dead.
func deadBystander(c *cluster) {
	try := func(when string) {
		for _, word := range []bool{true, false} {
			cf := c.registerFor(viaTunnel, "small", fmt.Sprint(when, ", word ", word))
			send, _ := c.move(cf, 0, 0, flow{Src: 0, Dst: 1, Size: 1000, Via: viaTunnel})
			outcome, from := send.outcome(5), now()
			ended, err := c.clients["small"].SealAndWait(soon(20), cf.ID, client.Seal{Tunnels: true, Received: word && outcome == "ok"})
			c.say("%s: the tunnel is %s, and the coflow %v %.2f s after its seal (%v)", cf.Name, outcome, ended.State, s(now()-from), err)
			if now()-from > 10*sec || word && err != nil || !word && !allRead(c.stateOf(cf)) {
				c.note("availability", "%s: a finished coflow was %s %.1f s after its seal", cf.Name, c.stateOf(cf), s(now()-from))
			}
		}
	}
	try("with all hosts well")
	hinted := must(c.clients["small"].Register(soon(5), client.Registration{Name: "hinted", Hosts: []string{"h0", "h1", "h7"}, IdleTimeout: time.Hour}))
	used := c.register("small", "used")
	send, _ := c.move(used, 0, 0, flow{Src: 7, Dst: 0, Size: 1000})
	send.outcome(5)
	sleep(sec)
	c.agents[7].stop(syscall.SIGTERM)
	try("once h7's agent is stopped")
	sleep(65 * sec)
	try("a minute later")
	must(c.cli("member lead " + c.leaderFirst()[1].name))
	try("after a change of leader")
	c.say("an idle coflow that named h7 as a hint is %s; one whose only flow from h7 had finished is %s", c.stateOf(hinted), c.stateOf(used))
}

// reboots kills an application together with its agent, and starts the agent again at once.
func reboots(c *cluster) {
	first, second := c.register("small", "the receiver reboots"), c.register("small", "the sender reboots")
	send, _ := c.move(first, 0, 0, flow{Src: 0, Dst: 1, Until: never})
	_, recv := c.move(second, 0, 0, flow{Src: 2, Dst: 3, Until: never})
	sleep(sec)
	for _, h := range []int{1, 2} {
		c.agents[h].stop(syscall.SIGKILL)
		c.workers[workerName(h, false)].kill()
		c.start(c.agents[h])
	}
	c.say("h1 and h2 have rebooted")
	var both sync.WaitGroup
	for cf, t := range map[client.Coflow]*task{first: send, second: recv} {
		both.Go(func() {
			outcome := t.outcome(setting("WAIT", time.Duration(130)))
			c.say("%s: the living end: %q; the coflow is %s", cf.Name, outcome, c.stateOf(cf))
			if !closed(t.done) {
				c.note("exactly_once", "%s, and the living end gets no error", cf.Name)
			}
		})
	}
	both.Wait()
}

// cutHandshake breaks a path for two seconds just as a link over it is being opened.
func cutHandshake(c *cluster) {
	from, to := c.agents[0], c.agents[1]
	_, recv := c.move(c.register("small", "long"), 0, 0, flow{Src: 0, Dst: 1, Until: never})
	c.say("a flow runs at %.0f Mbps", rate(recv))
	to.stop(syscall.SIGKILL)
	hold := filter("drop", true, ips(from), ips(to))
	c.start(to)
	sleep(500 * ms)
	to.signal(syscall.SIGSTOP) // only to hit the moment: the kernel takes the greeting, and the answer comes after the cut
	hold()
	sleep(1200 * ms)
	heal := filter("drop", true, ips(from), ips(to))
	to.signal(syscall.SIGCONT)
	sleep(2 * sec)
	heal()
	healed, had := now(), recv.bytes()
	for recv.bytes() == had && now() < healed+30*sec {
		sleep(10 * ms)
	}
	c.say("the flow moves %.2f s after the last fault has ended", s(now()-healed))
	if now()-healed > 2*sec {
		c.note("progress", "no byte for %.1f s after the path was mended, of which 1 s is excused", s(now()-healed))
	}
}

// lostAcknowledgement finishes a flow while there is no leader. Then its tasks exit, and its agents are restarted gracefully.
func lostAcknowledgement(c *cluster) {
	jobs, cf := c.clients["small"], c.register("small", "finished")
	must(jobs.Seal(soon(5), cf.ID, client.FirstFlows(1)))
	for _, n := range c.coords {
		n.stop(syscall.SIGKILL)
	}
	send, recv := c.move(cf, 0, 0, flow{Src: 0, Dst: 1, Size: 1 << 20})
	c.say("with no coordinator: writer %q, reader %q", send.outcome(10), recv.outcome(10))
	for h, n := range c.agents[:2] {
		c.workers[workerName(h, false)].kill()
		n.stop(syscall.SIGTERM)
		c.start(n)
	}
	for _, n := range c.coords {
		c.start(n)
	}
	if _, err := jobs.Wait(soon(90), cf.ID); err != nil {
		c.note("complete_after_ack", "its only flow succeeded at both ends, and 90 s later the sealed coflow is %s", c.stateOf(cf))
	}
}
