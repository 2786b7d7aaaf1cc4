//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// A nemesis is one of several sources of faults, which run at once. Each deals its faults like a shuffled deck.
type nemesis struct {
	*cluster
	r *rand.Rand
}

type deck map[string]func()

func (c *cluster) havoc(until int64) {
	var lanes sync.WaitGroup
	var coordinators, agents sync.Mutex // a node has one fault at a time
	for lane, gap := range []int64{3 * sec, 6 * sec, 6 * sec, 4 * sec, 15 * sec, 2 * sec} {
		needs := [][]*sync.Mutex{{&coordinators}, {&agents}, nil, nil, {&coordinators, &agents}, nil}[lane]
		n := &nemesis{c, rand.New(rand.NewPCG(c.Plan.Seed, 100+uint64(lane)))}
		cards := []func() deck{n.onCoordinators, n.onAgents, n.onPaths, n.onClients, n.together, n.onClocks}[lane]()
		var names []string
		for name := range cards {
			if slices.ContainsFunc(strings.Split(c.Plan.Faults, ","), func(want string) bool { return strings.Contains(name, want) }) {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		n.r.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		lanes.Go(func() {
			for i := 0; len(names) > 0; i++ {
				n.pause(gap/3, gap*5/3, c.Plan.Calm)
				if now() > until {
					return
				}
				for _, lock := range needs {
					lock.Lock()
				}
				if now() < until {
					cards[names[i%len(names)]]()
				}
				for _, lock := range needs {
					lock.Unlock()
				}
			}
		})
	}
	lanes.Wait()
}

func (n *nemesis) pause(least, most int64, times float64) {
	sleep(int64(times * float64(least+n.r.Int64N(most-least))))
}

func (n *nemesis) hold(least, most int64) { n.pause(least, most, 1) }

// begin records a fault from now until the result is called.
func (c *cluster) begin(f fault, format string, args ...any) (end func()) {
	f.What, f.From, f.To = fmt.Sprintf(format, args...), now(), never
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Faults = append(c.Faults, &f)
	return func() { f.To = now() }
}

// serving notes it if a registration gets no answer, though only a minority is at fault.
func (c *cluster) serving(while string) {
	from, name := now(), fmt.Sprint("probe-", now())
	if !c.registers(name, 8*sec) {
		c.note("availability", "no registration for %.1f s while %s", s(now()-from), while)
	}
}

func (c *cluster) operate(args string) {
	if out, err := c.cli(args); err != nil {
		c.note("availability", "%s: %s", args, out)
	}
}

// addMember adds a member that is starting. A call that begins before the member listens may be refused for that. Only then
// is it made once more, when the member has started.
func (c *cluster) addMember(m *node, startsBefore int) {
	args := "member add " + m.name + " " + m.ip + ":7401"
	early := m.starts(c.state) == startsBefore
	if out, err := c.cli(args); err != nil && early && strings.Contains(out, "start it first") {
		for until := now() + sec; m.starts(c.state) == startsBefore && now() < until; {
			sleep(10 * ms)
		}
		c.operate(args)
	} else if err != nil {
		c.note("availability", "%s: %s", args, out)
	}
}

func (n *nemesis) onCoordinators() deck {
	everyone := fault{Unsure: n.Plan.everyHost()}
	outage := fault{Unsure: n.Plan.everyHost(), Leaseless: n.Plan.everyHost()}
	copies := map[*node]string{}
	// with waits for a healthy cluster, and gives f the members, the leader first, and the largest minority of them.
	with := func(f func(members, minority []*node)) func() {
		return func() {
			leader := n.well(30 * sec)
			if leader == nil {
				n.note("availability", "all coordinators have run and been connected for 30 s, and are not well")
				return
			}
			members := slices.DeleteFunc(slices.Clone(n.coords), func(m *node) bool { return m == leader })
			n.r.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
			members = append([]*node{leader}, members...)
			for _, m := range members { // copies for later rewinds, which are torn as a careless backup would be
				if copies[m] == "" {
					copies[m] = n.state + "/old-" + m.name
					check(os.RemoveAll(copies[m]))
					m.signal(syscall.SIGSTOP)
					run("", "cp", "-a", m.dir+"/data", copies[m])
					m.signal(syscall.SIGCONT)
				}
			}
			f(members, members[:len(members)/2])
		}
	}
	spoil := func(m *node, how string) {
		if how != "their own" {
			check(os.RemoveAll(m.dir + "/data"))
		}
		if how == "old" {
			run("", "cp", "-a", copies[m], m.dir+"/data")
		}
	}
	start := func(nodes []*node) {
		for _, m := range nodes {
			n.start(m)
		}
	}
	signal := func(nodes []*node, sig syscall.Signal) {
		for _, m := range nodes {
			m.signal(sig)
		}
	}
	d := deck{
		"coordinators: term leader": with(func(all, _ []*node) {
			defer n.begin(everyone, "SIGTERM the leader %s", all[0].name)()
			all[0].stop(syscall.SIGTERM)
			n.start(all[0])
		}),
		"coordinators: pause leader": with(func(_, few []*node) {
			defer n.begin(everyone, "pause the leader's minority %v", ips(few...))()
			signal(few, syscall.SIGSTOP)
			n.serving("a minority is paused")
			n.hold(0, 2*sec)
			signal(few, syscall.SIGCONT)
		}),
		"coordinators: isolate leader": with(func(all, few []*node) {
			defer n.begin(everyone, "cut the leader's minority %v from the other members", ips(few...))()
			defer filter("drop", true, ips(few...), ips(all[len(few):]...))()
			n.serving("a minority is cut off")
			n.hold(0, 3*sec)
		}),
		"coordinators: deafen leader": with(func(all, _ []*node) {
			defer n.begin(everyone, "the leader %s hears no member", all[0].name)()
			defer filter("drop", false, ips(all[1:]...), ips(all[0]))()
			n.serving("the leader is deaf")
			n.hold(0, 2*sec)
		}),
		"coordinators: bridge": with(func(all, few []*node) {
			defer n.begin(everyone, "the leader %s is cut from %v only", all[0].name, ips(all[1:1+len(few)]...))()
			defer filter("drop", true, ips(all[0]), ips(all[1:1+len(few)]...))()
			n.hold(sec, 3*sec)
			n.serving("the leader is cut from a minority")
		}),
		"coordinators: hide leader": with(func(all, _ []*node) {
			defer n.begin(everyone, "the leader %s is cut from clients and agents, but not from members", all[0].name)()
			defer filter("drop", true, ips(all[0]), append(ips(n.agents...), hub))()
			n.hold(3*sec, 5*sec)
		}),
		"coordinators: kill all": with(func(all, few []*node) {
			end := n.begin(everyone, "kill all coordinators")
			kill(all...)
			gone := n.begin(outage, "no coordinator runs")
			n.hold(5*sec, 8*sec)
			gone()
			start(all)
			end()
		}),
		"coordinators: pause all": with(func(all, _ []*node) {
			end := n.begin(everyone, "pause all coordinators")
			signal(all, syscall.SIGSTOP)
			gone := n.begin(outage, "no coordinator runs")
			n.hold(4*sec, 6*sec)
			gone()
			signal(all, syscall.SIGCONT)
			end()
		}),
		"coordinators: full disks": with(func(all, few []*node) {
			full := all[:len(few)+n.r.IntN(2)]
			defer n.begin(everyone, "fill the disks of the leader's %v, and restart one", ips(full...))()
			for _, m := range full {
				defer m.fill()()
			}
			n.hold(sec, 2*sec)
			if len(full) == len(few) {
				n.serving("a minority's disks are full")
			}
			kill(full[0])
			start(full[:1])
			n.hold(sec, 2*sec)
		}),
		"coordinators: replace member": with(func(all, _ []*node) {
			m := all[n.r.IntN(2)]
			defer n.begin(everyone, "remove the member %s, empty its disk and add it again, with the leader %s", m.name, all[0].name)()
			n.operate("member remove " + m.name)
			kill(m)
			spoil(m, "empty")
			before := m.starts(n.state)
			n.start(m)
			n.hold(0, sec)
			n.addMember(m, before)
		}),
		// The classic way to lose a write: only a bare majority has it, one of those forgets it, and the others go away.
		"coordinators: amnesia": with(func(all, few []*node) {
			behind, forgetful := all[len(few)+1:], all[1:len(few)+1]
			how := []string{"empty", "old"}[n.r.IntN(2)]
			defer n.begin(everyone, "%v fall behind, %v come back with %s disks, and the leader is paused", ips(behind...), ips(forgetful...), how)()
			heal := filter("drop", true, ips(behind...), ips(all[:len(few)+1]...))
			n.hold(sec, 2*sec)
			signal(all[:1], syscall.SIGSTOP)
			kill(forgetful...)
			for _, m := range forgetful {
				spoil(m, how)
			}
			start(forgetful)
			heal()
			n.hold(2*sec, 4*sec)
			signal(all[:1], syscall.SIGCONT)
		}),
	}
	for _, how := range []string{"their own", "empty", "old"} {
		d["coordinators: kill leader, disks "+how] = with(func(_, few []*node) {
			end := n.begin(everyone, "kill the leader's minority %v, to come back with %s disks", ips(few...), how)
			kill(few...)
			n.serving("a minority is dead")
			end()
			n.hold(0, 2*sec)
			for _, m := range few {
				spoil(m, how)
			}
			start(few)
		})
	}
	return d
}

func (n *nemesis) onAgents() deck {
	if n.Plan.OldDisks {
		return n.onOldDisks()
	}
	paused, wiped := func(f *fault) { f.Paused = true }, func(f *fault) { f.Wiped = f.Agents }
	with := func(what string, count int, f func(hosts []int), marks ...func(*fault)) func() {
		return func() {
			hosts := n.r.Perm(len(n.agents))[:count]
			harm := fault{Agents: hosts, Unsure: hosts}
			for _, mark := range marks {
				mark(&harm)
			}
			defer n.begin(harm, "%s %v", what, hosts)()
			f(hosts)
		}
	}
	restart := func(sig syscall.Signal, most int64, wipe bool) func([]int) {
		return func(hosts []int) {
			for _, h := range hosts {
				n.agents[h].stop(sig)
				if wipe {
					check(os.RemoveAll(n.agents[h].dir + "/data"))
				}
			}
			n.hold(0, most)
			for _, h := range hosts {
				n.start(n.agents[h])
			}
		}
	}
	return deck{
		"agents: kill":     with("kill agent", 1, restart(syscall.SIGKILL, 3*sec, false)),
		"agents: kill two": with("kill agents", 2, restart(syscall.SIGKILL, sec, false)),
		"agents: term":     with("SIGTERM agent", 1, restart(syscall.SIGTERM, ms, false)),
		"agents: wipe":     with("kill and wipe agent", 1, restart(syscall.SIGKILL, sec, true), wiped),
		"agents: crash loop": with("kill again and again agent", 1, func(hosts []int) {
			for range 6 {
				restart(syscall.SIGKILL, ms, false)(hosts)
				n.hold(20*ms, 300*ms)
			}
		}),
		"agents: full disk": with("fill the disk of, and kill, agent", 1, func(hosts []int) {
			defer n.agents[hosts[0]].fill()()
			restart(syscall.SIGKILL, ms, false)(hosts)
			n.hold(200*ms, sec)
		}, wiped),
		"agents: new key": with("renew the key of, and kill, agent", 1, func(hosts []int) {
			a := n.agents[hosts[0]]
			args := a.inside(n.bin, "certs", "renew", "--config", a.dir+"/shufflefair.toml")
			exec.CommandContext(soon(1), args[0], args[1:]...).Run() // it fails while there is no coordinator
			n.hold(0, 1500*ms)
			restart(syscall.SIGKILL, ms, false)(hosts)
		}),
		"agents: reboot": with("kill with its mortal application agent", 1, func(hosts []int) {
			n.agents[hosts[0]].stop(syscall.SIGKILL)
			n.workers[workerName(hosts[0], true)].kill()
			n.hold(0, sec)
			n.start(n.agents[hosts[0]])
		}),
		"agents: old disk": func() {
			h := n.r.IntN(len(n.agents))
			a := n.agents[h]
			restore := a.copyDisk(n.state + "/old-agent")
			n.hold(sec, 3*sec)
			defer n.begin(fault{Agents: []int{h}, Unsure: []int{h}, Wiped: []int{h}}, "kill agent [%d], to come back with an old disk", h)()
			kill(a)
			restore()
			n.start(a)
		},
		"agents: reboot again and again": func() {
			hosts := n.r.Perm(len(n.agents))[:1]
			for range 3 + n.r.IntN(3) {
				n.rebootNow(hosts, func() {})
				n.hold(100*ms, 2*sec)
			}
		},
		"agents: reboot beside a crash": func() {
			hosts := n.busyHosts()
			n.rebootNow(hosts[:1], func() { n.crash(hosts[1]) })
		},
		"agents: pause": with("pause agent", 1, func(hosts []int) {
			n.agents[hosts[0]].signal(syscall.SIGSTOP)
			n.hold(200*ms, 4*sec)
			n.agents[hosts[0]].signal(syscall.SIGCONT)
		}, paused),
		"agents: pause, then kill": with("pause and then kill agent", 1, func(hosts []int) {
			n.agents[hosts[0]].signal(syscall.SIGSTOP)
			n.hold(200*ms, 2*sec)
			restart(syscall.SIGKILL, ms, false)(hosts)
		}),
	}
}

// busyHosts draws two hosts that have many flows between them.
func (n *nemesis) busyHosts() []int { return n.r.Perm(len(n.agents) / 2)[:2] }

func (n *nemesis) crash(hosts ...int) {
	defer n.begin(fault{Agents: hosts, Unsure: hosts}, "kill agent %v", hosts)()
	for _, h := range hosts {
		kill(n.agents[h])
	}
	for _, h := range hosts {
		n.start(n.agents[h])
	}
}

func (n *nemesis) rebootNow(hosts []int, meanwhile func()) {
	silent := n.r.IntN(2) == 0
	defer n.begin(fault{Agents: hosts, Unsure: hosts, Workers: workersOf(hosts)}, "reboot %v with all programs; silent: %v", hosts, silent)()
	n.reboot(hosts, silent, func() { meanwhile(); n.hold(0, sec) })
}

// together times faults of hosts to the loss of a leader.
func (n *nemesis) together() deck {
	with := func(what string, f func(leader *node, hosts []int)) func() {
		return func() {
			if leader := n.well(30 * sec); leader == nil {
				n.note("availability", "all coordinators have run and been connected for 30 s, and are not well")
			} else {
				defer n.begin(fault{Unsure: n.Plan.everyHost()}, "%s, with the leader %s", what, leader.name)()
				f(leader, n.busyHosts())
			}
		}
	}
	crashes := func(h int) {
		for range 2 + n.r.IntN(2) {
			n.crash(h)
			n.hold(300*ms, 900*ms)
		}
	}
	return deck{
		"together: kills around a failover": with("kill an agent before, with and after the leader", func(leader *node, hosts []int) {
			crashes(hosts[0])
			kill(leader)
			crashes(hosts[0])
			n.start(leader)
		}),
		"together: kills in an outage": with("kill all coordinators, and meanwhile an agent", func(_ *node, hosts []int) {
			kill(n.coords...)
			n.hold(0, sec)
			crashes(hosts[0])
			for _, m := range n.coords {
				n.start(m)
			}
		}),
		"together: two agents": with("kill two agents and the leader at once", func(leader *node, hosts []int) {
			defer n.begin(fault{Agents: hosts, Unsure: hosts, Wiped: hosts[:1]}, "kill agents %v, and wipe the first", hosts)()
			dead := []*node{leader, n.agents[hosts[0]], n.agents[hosts[1]]}
			kill(dead...)
			check(os.RemoveAll(dead[1].dir + "/data"))
			n.hold(0, sec)
			for _, m := range dead {
				n.start(m)
			}
		}),
		"together: two hosts": with("reboot two hosts and the leader at once", func(leader *node, hosts []int) {
			kill(leader)
			n.rebootNow(hosts, func() {})
			n.start(leader)
		}),
	}
}

// reset answers every segment with a reset. Resets must pass, since the router's own go through the same rules.
const reset = "tcp flags & rst == 0 reject with tcp reset"

func (n *nemesis) onPaths() deck {
	between := func(what, verdict string, both bool, most int64) func() {
		return func() {
			order := n.r.Perm(len(n.agents))
			a, b := order[:1+n.r.IntN(2)], order[2:3+n.r.IntN(3)]
			f := fault{Reset: verdict == reset}
			var left, right []string
			for _, x := range a {
				for _, y := range b {
					f.Paths, left, right = append(f.Paths, [2]int{x, y}), append(left, n.agents[x].ip), append(right, n.agents[y].ip)
				}
			}
			defer n.begin(f, "%s between hosts %v and %v", what, a, b)()
			defer filter(verdict, both, left, right)()
			n.hold(most/8, most)
		}
	}
	d := deck{
		"paths: cut":     between("cut", "drop", true, 5*sec),
		"paths: one way": between("cut one way", "drop", false, 4*sec),
		"paths: reset":   between("reset connections", reset, true, sec),
		"paths: loss":    between("lose 10% of packets", "numgen random mod 100 < 10 drop", true, 4*sec),
		"paths: cut from coordinators": func() {
			h := []int{n.r.IntN(len(n.agents))}
			defer n.begin(fault{Unsure: h}, "cut host %v from the coordinators", h)()
			defer filter("drop", true, ips(n.agents[h[0]]), ips(n.coords...))()
			defer n.begin(fault{Leaseless: h}, "host %v has no leader", h)()
			n.hold(4*sec, 7*sec)
		},
	}
	if n.Plan.InPlace { // only the real root may change a packet. A virtual link checks no TCP checksum.
		d["paths: damage"] = between("damage one packet in 100", fmt.Sprintf(
			"tcp dport %d numgen random mod 100 0 @ih,%d,8 set 0x55", agentPort, 8*n.r.IntN(200)), true, 4*sec)
	}
	return d
}

func (n *nemesis) onClients() deck {
	pick := func() *worker { return n.workers[workerName(n.r.IntN(len(n.agents)), true)] }
	pause := func(w *worker) {
		w.signal(syscall.SIGSTOP)
		n.hold(200*ms, 3*sec)
	}
	return deck{
		"clients: kill": func() {
			w := pick()
			defer n.begin(fault{Workers: []string{w.name}}, "kill the application %s", w.name)()
			w.kill()
		},
		"clients: pause": func() {
			w := pick()
			defer n.begin(fault{Workers: []string{w.name}}, "pause the application %s", w.name)()
			pause(w)
			w.signal(syscall.SIGCONT)
		},
		"clients: pause, then kill": func() {
			w := pick()
			defer n.begin(fault{Workers: []string{w.name}}, "pause and then kill the application %s", w.name)()
			pause(w)
			w.kill()
		},
	}
}
