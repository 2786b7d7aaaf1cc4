//go:build linux

// Audit runs a real shufflefair cluster under faults, and checks what its clients saw against its promises.
package main

import (
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

type plan struct {
	Seed                      uint64
	Coordinators, Hosts, Mbps int
	Slice                     float64
	Encrypt, InPlace          bool
	Faults                    string        // parts of the names of the faults to use; empty for all
	Calm                      float64       // stretches the time between faults
	Jobs                      float64       // scales how often jobs start
	Clocks                    time.Duration // how far a wall clock may be set wrong
	OldDisks                  bool          // the agents' faults are those of onOldDisks
	BusyCores                 bool          // a process spins on every core, and the agents run in real time
}

func (p plan) port() float64 { return float64(p.Mbps) * 1e6 / 8 }

// takesClaims says whether connections run in place. Agents that encrypt must refuse every claim.
func (p plan) takesClaims() bool { return p.InPlace && !p.Encrypt }

func (p plan) everyHost() (all []int) {
	for h := range p.Hosts {
		all = append(all, h)
	}
	return all
}

func broken(format string, args ...any) {
	fmt.Printf("audit: BROKEN: "+format+"\n", args...)
	os.Exit(2)
}

func setting[T any](name string, value T) T {
	if text := os.Getenv("AUDIT_" + name); text != "" {
		must(fmt.Sscan(text, &value))
	}
	return value
}

func main() {
	args := os.Args[1:]
	if args[0] == "worker" {
		workerMain(args[1], args[2], args[3], args[4], args[5] == "true")
		return
	}
	if args[0] == "well" {
		wellMain(args[1], args[2], args[3:])
		return
	}
	if path := os.Getenv("AUDIT_JUDGE"); path != "" {
		r := loadRecord(path)
		if name := os.Getenv("AUDIT_TRACE"); name != "" {
			r.trace(name)
			return
		}
		os.Exit(report(r))
	}
	seed, length := must(strconv.ParseUint(args[2], 10, 64)), must(strconv.ParseInt(args[3], 10, 64))*sec
	// IN_PLACE, CLOCK_DAYS and OLD_DISKS each add a kind of connection or fault; what that gains was not measured. The first is
	// off because it needs root, and the others so that recorded seeds keep their faults. Turn each on for some seeds after a
	// batch of fixes. journal/measurements/the-audits-of-release-0.2.0.md has their runs.
	p := plan{Seed: seed, Coordinators: setting("COORDINATORS", 3+2*int(seed%2)), Hosts: 8, Mbps: setting("MBPS", 200),
		Slice: setting("SLICE", []float64{0.1, 0.1, 0.1, 0.2, 0.05}[seed%5]), Encrypt: seed%3 == 0, InPlace: setting("IN_PLACE", false),
		Faults: os.Getenv("AUDIT_FAULTS"), Calm: setting("CALM", 1.0), Jobs: setting("JOBS", 1.0),
		Clocks: setting("CLOCK_DAYS", time.Duration(0)) * 24 * time.Hour, OldDisks: setting("OLD_DISKS", false)}
	// BUSY_CORES shows the agents as deploy/ runs them on a full host. It is off because it needs root, and leaves the applications
	// less time. Turn it on after a change to when agents wake. See journal/measurements/auditing-in-place-again.md.
	p.BusyCores = setting("BUSY_CORES", false)
	if p.BusyCores {
		occupyCores()
	}
	if story := os.Getenv("AUDIT_STORY"); story != "" {
		tell(story, args[0], args[1], p)
		return
	}
	fmt.Printf("%+v\n", p)
	c := newCluster(args[0], args[1], p)
	for args := range strings.SplitSeq(os.Getenv("AUDIT_SABOTAGE"), ";") {
		if args != "" {
			must(c.cli(args))
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	l := &load{cluster: c, ctx: ctx, until: c.Start + length}
	l.start()
	c.havoc(l.until - 6*sec)
	done := make(chan struct{})
	go func() { l.jobs.Wait(); close(done) }()
	if !l.within(time.Duration(max(0, l.until-now())+70*sec), done) { // a peer may be waited for for a minute
		c.note("complete_after_ack", "jobs are still running 70 s after the last fault and the last new job")
	}
	cancel()
	<-done
	c.lookAtAll()
	c.readLogs()
	c.gather()
	if os.Getenv("AUDIT_KEEP") != "" {
		c.dump(args[1] + "/record.txt")
		c.save(args[1] + "/record.gob")
	}
	os.Exit(report(c.record))
}

// registers says whether a new coflow can be registered, and then cancels it.
func (c *cluster) registers(name string, patience int64) bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(patience))
	defer cancel()
	cf, err := c.do("register", "steady", name, func(k *client.Client) (client.Coflow, error) { return k.Register(ctx, client.Registration{Name: name}) })
	if err == nil {
		go c.do("cancel", "steady", name, func(k *client.Client) (client.Coflow, error) { return k.Cancel(context.Background(), cf.ID, "audit") })
	}
	return err == nil
}

// lookAtAll adds a last look at every name to the record.
func (c *cluster) lookAtAll() {
	sleep(2 * sec)
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	unseen := map[[2]string]bool{}
	c.mu.Lock()
	for _, k := range c.Calls {
		unseen[[2]string{k.Tenant, k.Name}] = true
	}
	c.mu.Unlock()
	from := now()
	for tenant, k := range c.clients {
		list, err := k.List(ctx, client.Filter{})
		if err != nil {
			c.note("availability", "the last list of %s: %v", tenant, err)
			return
		}
		for _, cf := range list {
			delete(unseen, [2]string{tenant, cf.Name})
			c.add(call{Op: "last", Tenant: tenant, Name: cf.Name, From: from, To: now(), Answer: "ok", Detail: cf.Reason,
				ID: uint64(cf.ID), State: cf.State, Sealed: cf.Sealed, Flows: cf.Flows, Service: cf.Service, LowerBound: cf.ServiceIsLowerBound, Doubt: cf.ServiceInDoubt})
		}
	}
	for key := range unseen {
		c.add(call{Op: "last", Tenant: key[0], Name: key[1], From: from, To: now(), Answer: "absent"})
	}
}

var leading = regexp.MustCompile(`time=(\S+) level=INFO msg=leading `)

// readLogs notes a token, a ticket, a key or a panic in a node's log, and when each term began.
func (c *cluster) readLogs() {
	secrets := append(slices.Collect(maps.Values(c.tokens)), "sft1", "PRIVATE KEY", "panic", "fatal error")
	for _, n := range slices.Concat(c.coords, c.agents) {
		log := string(must(os.ReadFile(c.state + "/" + n.name + ".log")))
		for _, line := range leading.FindAllStringSubmatch(log, -1) {
			c.Terms = append(c.Terms, c.Start+int64(must(time.Parse(time.RFC3339, line[1])).Sub(c.Began)))
		}
		for _, secret := range secrets {
			if strings.Contains(log, secret) {
				c.note("no_crash", "the log of %s contains %.12q", n.name, secret)
			}
		}
	}
}

// gather moves the workers' events into the record, and freezes it.
func (c *cluster) gather() {
	for _, w := range c.workers {
		w.mu.Lock()
	}
	c.mu.Lock()
	for h, n := range c.agents {
		c.Deaths[h] = n.deaths
	}
	byTask := map[uint32]*attempt{}
	for _, a := range c.Attempts {
		byTask[a.Send.Task], byTask[a.Recv.Task] = a, a
	}
	for _, a := range c.Refused {
		byTask[a.Send.Task] = a
	}
	for name, logs := range c.logs {
		for _, log := range logs {
			log.each(func(e event) {
				switch a := byTask[e.Task]; {
				case e.Kind == evStall:
					c.Stalls[name] = append(c.Stalls[name], e)
				case a == nil:
					c.Notes = append(c.Notes, finding{"exactly_once", fmt.Sprintf("at %.3f s: %s accepted a connection or a flow twice", s(e.From-c.Start), name)})
				case e.Kind == evWrite:
					a.Writes = append(a.Writes, e)
				case e.Kind == evRead:
					a.Reads = append(a.Reads, e)
				case e.Kind == evWrong:
					a.Wrong = append(a.Wrong, e.Off)
				case e.Kind == evEOF:
					a.EOF, a.EOFAt = e.To, e.Off
				case e.Kind == evConfirm:
					a.Confirm = e.From
				case e.Kind == evSuccess:
					a.Success = e.From
				case e.Kind == evOpened:
					a.Opened = e.From
				}
			})
		}
	}
}

// dump writes the calls and attempts out, for grep.
func (r *record) dump(path string) {
	var text strings.Builder
	for _, k := range r.Calls {
		fmt.Fprintf(&text, "%.4f %.4f %s %s %s id=%d %v sealed=%v flows=%d service=%d%s %s%s%s\n",
			s(k.From-r.Start), s(k.To-r.Start), k.Name, k.Op, k.Answer, k.ID, k.State, k.Sealed, k.Flows, k.Service, when(k.LowerBound, "+"),
			when(k.Word, "with the word "), k.Doubt, k.Detail)
	}
	for name, seal := range r.Seals {
		fmt.Fprintf(&text, "%s has the seal %+v\n", name, seal)
	}
	for _, a := range r.Attempts {
		fmt.Fprintf(&text, "%s %v first byte %s, taken %s; %s ended %s %q; %s ended %s %q\n", r.when(a.Recv.Started), a, r.when(a.firstByte()), r.when(a.taken()),
			a.Send.Worker, r.when(a.Send.Finished), a.Send.Err, a.Recv.Worker, r.when(a.Recv.Finished), a.Recv.Err)
	}
	check(os.WriteFile(path, []byte(text.String()), 0o600))
}

// trace prints every write and read of one coflow.
func (r *record) trace(name string) {
	for _, a := range r.Attempts {
		if a.Name == name {
			fmt.Println(a)
			for _, e := range a.Writes {
				fmt.Printf("  %s write %d at %d\n", r.when(e.From), e.N, e.Off)
			}
			for _, e := range a.Reads {
				fmt.Printf("  %s to %s read %d at %d\n", r.when(e.From), r.when(e.To), e.N, e.Off)
			}
		}
	}
}

func (r *record) when(t int64) string {
	if t == 0 || t == never {
		return "never"
	}
	return fmt.Sprintf("%.4f", s(t-r.Start))
}

func (r *record) save(path string) {
	f := must(os.Create(path))
	check(gob.NewEncoder(f).Encode(r))
	check(f.Close())
}

func loadRecord(path string) *record {
	r := new(record)
	check(gob.NewDecoder(must(os.Open(path))).Decode(r))
	return r
}

func report(r *record) (exit int) {
	fmt.Printf("the run began at %s\n", r.Began.UTC().Format("15:04:05.000"))
	for _, f := range r.Faults {
		fmt.Printf("fault %7.2f to %7.2f s: %s\n", s(f.From-r.Start), s(f.To-r.Start), f.What)
	}
	v := judge(r)
	var broke, unchecked []string
	for _, promise := range promises {
		fmt.Printf("%-21s %9d checked, %d violations  %s\n", promise, v.checked[promise], len(v.found[promise]), v.worst[promise])
		alike := map[string][]string{}
		for _, text := range v.found[promise] {
			alike[v.shape[text]] = append(alike[v.shape[text]], text)
		}
		for _, shape := range slices.Sorted(maps.Keys(alike)) {
			texts := alike[shape]
			for _, text := range texts[:min(setting("SHOW", 3), len(texts))] {
				fmt.Println("    VIOLATION", text)
			}
			if more := len(texts) - setting("SHOW", 3); more > 0 {
				fmt.Println("        and", more, "more like that")
			}
		}
		if len(v.found[promise]) > 0 {
			broke = append(broke, promise)
		} else if v.checked[promise] == 0 {
			unchecked = append(unchecked, promise)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.excepted)) {
		fmt.Printf("exception %s: used %d times, first %s\n", name, len(v.excepted[name]), v.excepted[name][0])
	}
	missed := plant(r, v)
	var bytes int64
	names, kinds := map[uint64]bool{}, map[string]int{}
	for _, a := range r.Attempts {
		bytes += a.read()
		kinds[cmp.Or(a.Via, "stream")]++
		if a.Half && a.Via != viaPool {
			kinds["half-closed"]++
		}
		if a.Number > 0 {
			kinds["retry"]++
		}
	}
	for _, k := range r.Calls {
		names[k.ID] = true
		if k.Answer == "provisional" || k.Answer == "delivered" {
			kinds[k.Answer]++
		}
		if k.Service == client.Withheld {
			kinds["withheld"]++
		}
	}
	fmt.Println("kinds:", strings.Trim(fmt.Sprint(kinds), "map[]"))
	for _, text := range v.untrue[:min(20, len(v.untrue))] {
		fmt.Println("WRONG", text)
	}
	fmt.Println(len(v.untrue), "of the violations are wrong bytes, wrong answers or crashes")
	verdict := "PASS"
	switch {
	case answersOnly && len(v.untrue)+len(missed) == 0:
		verdict = "PASS for bytes and answers only"
	case len(broke) > 0:
		verdict, exit = "FAIL "+strings.Join(broke, ","), 1
	case len(missed) > 0:
		verdict, exit = "BROKEN: the checks missed planted defects: "+strings.Join(missed, ", "), 2
	case v.starved > 0.05:
		verdict, exit = "VOID: the machine was starved", 2
	}
	slices.Sort(unchecked)
	if len(unchecked) > 0 {
		verdict += " (unchecked: " + strings.Join(unchecked, ",") + ")"
	}
	fmt.Printf("audit: %s; seed %d, %d coordinators, %d faults, %d coflows, %d flow attempts, %d calls, %.1f GB\n",
		verdict, r.Plan.Seed, r.Plan.Coordinators, len(r.Faults), len(names)-1, len(r.Attempts), len(r.Calls), float64(bytes)/1e9)
	return exit
}
