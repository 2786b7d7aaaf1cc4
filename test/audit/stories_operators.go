//go:build linux

// These stories check what an operator reads and stores: bills, records, the policy, backups and credentials. They time nothing.

package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// commandOn is a command of the product, on a host and with a tenant's token.
func (c *cluster) commandOn(host int, tenant string, args ...string) *exec.Cmd {
	n := c.agents[host]
	args = n.inside(append([]string{c.bin}, args...)...)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "SHUFFLEFAIR_CONFIG="+n.dir+"/shufflefair.toml", "SHUFFLEFAIR_TOKEN="+c.tokens[tenant])
	return cmd
}

// decode runs a command, and reads its JSON.
func (c *cluster) decode(tenant, args string, answer any) {
	check(json.Unmarshal(must(c.commandOn(c.Plan.Hosts-1, tenant, strings.Fields(args+" --json")...).Output()), answer))
}

type bill struct {
	Rows []struct {
		Tenant string
		Bytes  int64 `json:",string"`
	}
	Withheld   bool
	LowerBound string `json:"lower_bound"`
}

func (c *cluster) bill(tenant string) (sum int64, b bill) {
	c.decode(tenant, "usage", &b)
	for _, row := range b.Rows {
		sum += row.Bytes
		if row.Tenant != tenant {
			c.note("usage", "%s sees the bill of %s", tenant, row.Tenant)
		}
	}
	return sum, b
}

// An account is what one tenant's applications know of their own jobs.
type account struct {
	sync.Mutex
	least, most int64 // bytes delivered; they differ once a flow has failed
	jobs        []endedJob
}

type endedJob struct {
	client.Coflow
	bytes    int64
	from, to time.Time // it ended in between
}

// billedJob moves over a megabyte, so that its coflow gets a record of its own.
func (c *cluster) billedJob(a *account, tenant string, f flow) {
	f.Size, f.Pull = 1<<20+rand.Int64N(1<<18), f.connection() && rand.IntN(2) == 0
	if f.entrance() >= c.Plan.Hosts { // an external server opens no connection
		f.Pull = !f.Pull
	}
	cf, moved, seal := client.Coflow{ID: client.ID(rand.Uint32())}, f.Size, client.FirstFlows(1)
	if f.connection() {
		moved, seal = moved+16, client.Seal{Tunnels: true, Received: true} // the key, and its answer
	}
	if f.Via != unclaimed {
		cf = c.registerFor(f.Via, tenant, fmt.Sprint("bills/query/", now()))
	}
	send, recv := c.move(cf, 0, 0, f)
	ok := send.outcome(12) == "ok" && recv.outcome(12) == "ok"
	job, least := endedJob{bytes: moved, from: time.Now()}, moved
	if !ok {
		send.abort()
		recv.abort()
		least = recv.bytes()
	}
	if ok && f.Via != unclaimed {
		job.Coflow = must(c.clients[tenant].SealAndWait(soon(60), cf.ID, seal))
	} else if f.Via != unclaimed {
		must(c.clients[tenant].Seal(soon(60), cf.ID, client.Seal{Tunnels: f.connection(), AcceptBroken: f.connection()}))
	}
	job.to = time.Now()
	a.Lock()
	defer a.Unlock()
	a.least, a.most = a.least+least, a.most+moved
	if job.ID != 0 {
		a.jobs = append(a.jobs, job)
	}
}

// bills runs jobs of each kind through one kind of fault after another. After each, it compares the bills and records with them.
func bills(c *cluster) {
	kinds := map[string]flow{"steady": {Src: 0, Dst: 1}, "small": {Src: 1, Dst: 2, Via: viaTunnel}}
	if c.Plan.takesClaims() {
		c.listPorts()
		kinds["giant"] = flow{Src: 2, Dst: 0, Via: inPlace}
		kinds["slow"] = flow{Src: 1, Dst: 0, Via: unclaimed}
		c.externalServer()
	}
	accounts := map[string]*account{}
	for tenant := range kinds {
		accounts[tenant] = new(account)
	}
	paused := func(n *node) {
		n.signal(syscall.SIGSTOP)
		sleep(3 * sec)
		n.signal(syscall.SIGCONT)
	}
	cut := func(a, b []string) {
		defer filter("drop", true, a, b)()
		sleep(3 * sec)
	}
	for _, phase := range []struct {
		what  string
		fault func()
	}{
		{"no fault", func() {}},
		{"a killed and a paused leader", func() { c.without(resting(2*sec), c.well(30*sec)); paused(c.well(30 * sec)) }},
		{"a wiped leader, and an outage", func() {
			leader := c.well(30 * sec)
			c.without(func() { check(os.RemoveAll(leader.dir + "/data")) }, leader)
			c.well(30 * sec)
			c.without(resting(3*sec), c.coords...)
		}},
		{"cuts, and a paused agent", func() {
			cut(ips(c.agents[0]), ips(c.coords...))
			cut(ips(c.agents[0]), ips(c.agents[1:3]...))
			paused(c.agents[0])
		}},
		{"a stopped agent", func() { c.agents[0].stop(syscall.SIGTERM); sleep(2 * sec); c.start(c.agents[0]) }},
		{"agents killed with the leader", func() { c.without(resting(2*sec), c.agents[0], c.agents[1], c.well(30*sec)) }},
	} {
		var jobs sync.WaitGroup
		var over atomic.Bool
		for tenant, f := range kinds {
			routes := []flow{f}
			if f.Via == unclaimed {
				routes = append(routes, flow{Src: c.Plan.Hosts, Dst: 0, Via: unclaimed}, flow{Src: 1, Dst: c.Plan.Hosts, Via: unclaimed})
			}
			for _, f := range routes {
				jobs.Go(func() {
					for !over.Load() {
						c.billedJob(accounts[tenant], tenant, f)
						sleep(50 * ms)
					}
				})
			}
		}
		sleep(2 * sec)
		phase.fault()
		sleep(3 * sec)
		over.Store(true)
		jobs.Wait()
		c.say("after %s:", phase.what)
		sleep(6 * sec) // a record is provisional for up to 5 s
		for tenant, a := range accounts {
			c.checkBill(tenant, cmp.Or(kinds[tenant].Via, "stream"), a)
			c.checkRecords(tenant, a)
		}
	}
	c.alive()
}

func (c *cluster) checkBill(tenant, via string, a *account) {
	sum, b := c.bill(tenant)
	for until := now() + 10*sec; (b.Withheld || sum < a.least) && now() < until; sum, b = c.bill(tenant) {
		sleep(sec)
	}
	c.expect("usage", "  the bill has each byte once, or says that it may not: "+via, !b.Withheld && sum <= a.most && (sum >= a.least || b.LowerBound != ""),
		fmt.Sprintf("%+d of %d, and up to %d more may have arrived; %q", sum-a.least, a.least, a.most-a.least, b.LowerBound))
}

func (c *cluster) checkRecords(tenant string, a *account) {
	type entry struct {
		ID                  client.ID
		Tenant, Name, State string
		Provisional         bool
		Spent               struct {
			Bytes      float64
			LowerBound bool `json:"bytes_are_lower_bound"`
		}
	}
	type gap struct{ Since, Until time.Time }
	var answer struct {
		Records []entry
		Gaps    []gap
	}
	c.decode(tenant, "list --since 1h --limit 0", &answer)
	byID := map[client.ID][]entry{}
	for _, r := range answer.Records {
		byID[r.ID] = append(byID[r.ID], r)
		if r.Tenant != tenant {
			c.note("history", "%s sees a record of %s", tenant, r.Tenant)
		}
	}
	var exact, admitted int
	for _, job := range a.jobs {
		switch found := byID[job.ID]; {
		case len(found) == 0 && slices.ContainsFunc(answer.Gaps, func(g gap) bool { return !g.Since.After(job.to) && !g.Until.Before(job.from) }):
			admitted++
		case len(found) != 1 || found[0].Name != job.Name || found[0].State != "complete":
			c.note("history", "%s is complete, and has the records %+v", job.Name, found)
		case int64(found[0].Spent.Bytes) == job.bytes:
			exact++
		case int64(found[0].Spent.Bytes) < job.bytes && (found[0].Spent.LowerBound || found[0].Provisional):
			admitted++
		default:
			c.note("history", "%s moved %d bytes, and has the record %+v", job.Name, job.bytes, found[0])
		}
	}
	if len(a.jobs) > 0 {
		c.say("  of %d coflows, %d have an exact record, and %d lack something and say so", len(a.jobs), exact, admitted)
	}
}

// policies applies one file after another while leaders die. Each has one number in three places.
func policies(c *cluster) {
	policy := func(n int) string {
		return fmt.Sprintf("[limits]\ntenant_queued = %[1]d\n[tenants.a]\nmax_active = %[1]d\n[tenants.'b/c']\nmax_queued = %[1]d\n", n)
	}
	reader := c.endless("", "giant", 0, 1)
	var over atomic.Bool
	go func() {
		for range 4 {
			c.without(resting(sec), c.well(30*sec))
			sleep(2 * sec)
		}
		c.well(30 * sec)
		c.without(resting(sec), c.coords...)
		c.well(30 * sec)
		over.Store(true)
	}()
	n := 7001
	for ; !over.Load(); n++ {
		out, err := c.apply(policy(n))
		got := strings.Count(must(c.cli("export")), fmt.Sprint("= ", n))
		if got != 3 && (err == nil || got != 0) {
			c.note("apply", "%d of 3 changes were made, and the answer was %v: %s", got, err, out)
		}
	}
	c.say("%d files were applied", n-7001)
	before := must(c.cli("export"))
	for _, bad := range []string{"[tenants.x]\ncap = '140%'", "[tenants.x]\nmin = '60%'\n[tenants.y]\nmin = '60%'", "[settings]\nslice = 0.9", "[tenants.x]\nwieght = 2", "[racks.r"} {
		out, err := c.apply(policy(n) + bad)
		c.expect("apply", "a bad file changes nothing", err != nil && must(c.cli("export")) == before, strings.TrimSpace(out))
	}
	check(os.WriteFile(c.state+"/next.toml", []byte(policy(n)), 0o600))
	out, _ := c.cli("diff -f " + c.state + "/next.toml")
	c.expect("apply", "diff shows the changes, and makes none", strings.Count(out, fmt.Sprint(n)) == 3 && must(c.cli("export")) == before)
	c.mustApply(before)
	c.expect("apply", "apply takes what export prints", must(c.cli("export")) == before)
	c.alive(reader)
}

// backups follows the runbook twice while flows run: once all coordinators' disks are lost, and once all but the leader's.
func backups(c *cluster) {
	readers := []*task{c.endless("", "giant", 0, 1), c.endless(viaTunnel, "giant", 2, 3)}
	if c.Plan.takesClaims() {
		readers = append(readers, c.endless(inPlace, "giant", 4, 5))
	}
	ids := map[client.ID]bool{}
	registered := func(prefix string) (list []client.Coflow) {
		for i := range 50 {
			cf := c.register("small", fmt.Sprint(prefix, i))
			if ids[cf.ID] {
				c.note("backup", "%s has the ID of an earlier coflow", cf.Name)
			}
			ids[cf.ID], list = true, append(list, cf)
		}
		return list
	}
	paid := new(account)
	c.billedJob(paid, "steady", flow{Src: 6, Dst: 7})
	c.checkBill("steady", "stream", paid)
	c.mustApply("[tenants.new]\nweight = 3\ncap = '40%'\n")
	kept, policy, file := registered("before-"), must(c.cli("export")), c.state+"/backup"
	sleep(sec)
	must(c.cli("backup " + file))
	saved := must(os.ReadFile(file))
	c.expect("backup", "a backup holds no token or key", !bytes.Contains(saved, []byte(c.tokens["small"])) && !bytes.Contains(saved, []byte("PRIVATE KEY")))
	registered("lost-")
	for i, remedy := range [][]string{{"restore", file}, {"recover"}} {
		members := c.leaderFirst()
		command := func(args ...string) *exec.Cmd {
			return exec.Command(c.bin, append(args, "--yes", "--config", members[0].dir+"/shufflefair.toml")...)
		}
		c.without(func() {
			for _, m := range members[i:] {
				check(os.RemoveAll(m.dir + "/data"))
			}
			check(os.WriteFile(file+".torn", saved[:len(saved)-1], 0o600))
			c.expect("backup", "a torn backup is refused", command("restore", file+".torn").Run() != nil)
			must(command(remedy...).Output())
		}, members...)
		sleep(2 * sec)
		for _, m := range members[1:] {
			c.operate("member add " + m.name + " " + m.ip + ":7401")
		}
		out, err := c.cli("doctor --wait 1m")
		c.expect("backup", remedy[0]+" gives a healthy cluster with the same policy", err == nil && must(c.cli("export")) == policy, when(err != nil, out))
		c.expect("backup", "it has every coflow", !slices.ContainsFunc(kept, func(cf client.Coflow) bool { return c.stateOf(cf) != "active" }))
		kept = append(kept, registered(remedy[0]+"-")...)
		c.billedJob(paid, "steady", flow{Src: 6, Dst: 7})
		c.checkBill("steady", "stream", paid)
		c.expect("backup", "older flows still move", !slices.ContainsFunc(readers, func(t *task) bool { return rate(t) == 0 }))
	}
	c.alive(readers...)
}

// chores tries the commands of an operator's and a user's day, once each.
func chores(c *cluster) {
	expect := func(what string, ok bool, saw ...any) { c.expect("chores", what, ok, saw...) }
	started := func(cmd *exec.Cmd) *exec.Cmd { check(cmd.Start()); return cmd }
	data, from, to := content(make([]byte, 1<<26+16), 1, 0, 1<<26), c.state+"/sent", c.state+"/received"
	check(os.WriteFile(from, data, 0o600))
	recv := started(c.commandOn(1, "small", "recv", to, "--coflow", "cut short"))
	err := c.commandOn(0, "small", "send", "--to", "h1", "--coflow", "cut short", "--", "sh", "-c", "head -c 5000000 $0; exit 3", from).Run()
	failed := recv.Wait() != nil
	_, absent := os.Stat(to)
	expect("a command that fails leaves no file", err != nil && failed && absent != nil)
	recv = started(c.commandOn(1, "small", "recv", to, "--coflow", "whole"))
	send := started(c.commandOn(0, "small", "send", from, "--to", "h1", "--coflow", "whole", "--seal"))
	sleep(sec)
	c.without(resting(sec), c.agents[0], c.agents[1], c.well(30*sec))
	err = send.Wait()
	got, _ := os.ReadFile(to)
	expect("send succeeds across the death of both agents, once the file is whole", err == nil && bytes.Equal(got, data) && recv.Wait() == nil, err)

	_, reader := c.move(c.register("small", "drained"), 0, 0, flow{Src: 2, Dst: 3, Until: now() + 5*sec})
	reader.await(1)
	_, err = c.cli("host drain h3 --wait")
	expect("host drain --wait returns after the last flow", err == nil && closed(reader.done) && reader.Err == "", err, reader.Err)

	reader = c.endless("", "giant", 0, 1)
	c.without(func() {
		sleep(5 * sec)
		out, _ := c.cli("doctor")
		expect("doctor names a dead agent", strings.Contains(out, "h6"))
	}, c.agents[6])
	c.without(func() {
		_, doctor := c.cli("doctor")
		_, status := c.cli("status --timeout 3s")
		expect("doctor and status fail with no majority", doctor != nil && status != nil)
	}, c.coords...)
	must(c.cli("doctor --wait 1m"))

	for _, n := range []*node{c.agents[0], c.agents[1], c.well(30 * sec)} {
		run("", n.inside(c.bin, "certs", "renew", "--config", n.dir+"/shufflefair.toml")...)
	}
	c.operate("host remove h3")
	sleep(2 * sec)
	expect("renewed certificates stop no flow", rate(reader) > 0)
	late, _ := c.move(c.register("small", "removed"), 0, 0, flow{Src: 2, Dst: 3, Size: 1000})
	expect("a removed host gets no flow", late.outcome(10) != "ok", late.Err)

	standing := client.Coflow{Tenant: "greedy", Ticket: must(c.clients["greedy"].StandingTicket(soon(5)))}
	_, tunnel := c.move(standing, 0, 0, flow{Src: 4, Dst: 5, Until: never, Via: viaTunnel})
	tunnel.await(1)
	for line := range strings.Lines(must(c.cli("token list"))) {
		if fields := strings.Fields(line); slices.Contains(fields, "greedy") {
			c.operate("token revoke " + fields[0])
		}
	}
	_, err = c.clients["greedy"].Register(soon(5), client.Registration{Name: "revoked"})
	expect("a revoked token stops at once", err != nil, err)
	outcome := tunnel.outcome(10)
	expect("and so do its standing ticket's tunnels", closed(tunnel.done) && outcome != "ok", outcome)

	shared := client.Registration{Name: "shared", Entrances: []string{"h0"}, Caller: 1}
	cf := must(c.clients["small"].Register(soon(5), shared))
	must(c.clients["small"].Seal(soon(5), cf.ID, client.Seal{Tunnels: true, Received: true, Caller: 1}))
	shared.Caller = 2
	_, err = c.clients["small"].Register(soon(5), shared)
	expect("a caller that comes after the seal is refused", err != nil, err)

	for _, name := range []string{"fair", "aalo", "aalo-strict", "ncdrf", "default"} {
		c.operate("settings --policy " + name)
		expect("a flow goes on under the policy "+name, rate(reader) > 0)
	}
	c.alive(reader)
}
