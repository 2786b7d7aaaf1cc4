//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// Every node has a network namespace. The driver's own is the router between them, and its firewall makes the partitions.
const hub, agentPort = "10.88.0.254", 7403

func hostName(h int) string    { return fmt.Sprint("h", h) }
func hostAddress(h int) string { return fmt.Sprint("10.88.1.", h+1) }

type node struct {
	name, ip, dir, role string
	netns               int
	cmd                 *exec.Cmd
	exited              chan struct{}
	meant               *atomic.Bool // its end is our doing
	deaths              []int64
	clock               string // the file that sets its wall clock
}

type cluster struct {
	*record
	bin, state, dir string
	coords, agents  []*node
	workers         map[string]*worker
	logs            map[string][]*eventLog
	tasks           atomic.Uint32
	tokens          map[string]string
	clients         map[string]*client.Client
	drivers         map[string][]*client.Client // by tenant and host; only an agent gives a provisional ticket
	https           *http.Client
}

func run(stdin string, args ...string) string {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		broken("%v: %v: %s", args, err, out)
	}
	return string(out)
}

func newCluster(bin, state string, p plan) *cluster {
	c := &cluster{record: &record{Plan: p, Stalls: map[string][]event{}, Deaths: map[int][]int64{}, Returns: map[int][]int64{}, Seals: map[string]client.Seal{}}, bin: bin, state: state, dir: state + "/c",
		workers: map[string]*worker{}, logs: map[string][]*eventLog{}, tokens: map[string]string{}, clients: map[string]*client.Client{}}
	check(os.RemoveAll(c.dir))
	run("", "mount", "-t", "tmpfs", "none", "/dev/shm")
	run("link set lo up\naddress add "+hub+"/32 dev lo\n", "ip", "-batch", "-")
	check(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	var coords, hosts, tenants, api []string
	for i := range p.Coordinators {
		n := c.newNode(fmt.Sprint("c", i), fmt.Sprint("10.88.0.", i+1), "coordinators", "coordinator")
		c.coords, coords, api = append(c.coords, n), append(coords, n.name+"="+n.ip), append(api, n.ip+":7400")
	}
	for i := range p.Hosts {
		n := c.newNode(hostName(i), hostAddress(i), "hosts", "agent")
		c.agents, hosts = append(c.agents, n), append(hosts, n.name+"="+n.ip)
	}
	for name, weight := range weights {
		tenants = append(tenants, fmt.Sprint(name, "=", weight))
	}
	run("", bin, "init", c.dir, "--capacity", fmt.Sprint(p.Mbps, "Mbps"), "--tunnel-ports", fmt.Sprint(tunnelPort),
		"--coordinator", strings.Join(coords, ","), "--host", strings.Join(hosts, ","), "--tenant", strings.Join(tenants, ","))
	if p.Encrypt {
		run("", "sed", "-i", "s/^encrypt_payload = false/encrypt_payload = true/", c.dir+"/shufflefair.toml")
	}
	for _, n := range slices.Concat(c.coords, c.agents) { // a small disk for each, so that it can be filled
		run("", "sh", "-ec", `mv $0 $0.x; mkdir $0; mount -t tmpfs -o size=192m none $0; cp -a $0.x/. $0; rm -r $0.x`, n.dir)
	}
	if p.InPlace {
		for _, n := range c.agents {
			run("", "sh", "-ec", `mkdir $0/bpf; mount -t bpf none $0/bpf; rm $0/shufflefair.toml`, n.dir)
			config := fmt.Appendf(must(os.ReadFile(c.dir+"/shufflefair.toml")), "\n[in_place]\ninterfaces = ['eth0']\npins = '%s'\n", n.pins())
			check(os.WriteFile(n.dir+"/shufflefair.toml", config, 0o600))
		}
	}
	ca := must(os.ReadFile(c.dir + "/ca.pem"))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(ca)
	c.https = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}, MaxIdleConnsPerHost: 16}}
	c.drivers = map[string][]*client.Client{}
	for name := range weights {
		c.tokens[name] = strings.TrimSpace(string(must(os.ReadFile(c.dir + "/tenants/" + name + ".token"))))
		c.clients[name] = must(client.New(client.Config{Coordinators: api, CA: ca, Token: c.tokens[name]}))
		for _, n := range c.agents {
			c.drivers[name] = append(c.drivers[name], c.clients[name].OnHost(n.dir+"/agent.sock"))
		}
	}
	for _, n := range slices.Concat(c.coords, c.agents) {
		c.start(n)
	}
	for _, args := range []string{"doctor --wait 1m",
		fmt.Sprint("settings --retain-for 2h --retained 1000000 --slice ", p.Slice, " --scale ", 25000/p.Mbps),
		fmt.Sprint("tenant set flood --max-active ", floodActive, " --max-queued ", floodQueued)} {
		if out, err := c.cli(args); err != nil {
			broken("%s: %s", args, out)
		}
	}
	for h := range p.Hosts {
		for _, mortal := range []bool{false, true} {
			w := &worker{c: c, name: workerName(h, mortal), host: h, mortal: mortal}
			c.workers[w.name] = w
			w.start()
		}
	}
	sleep(sec)
	c.Start, c.Began = now(), time.Now()
	return c
}

func (c *cluster) cli(args string) (string, error) {
	out, err := exec.Command(c.bin, append(strings.Fields(args), "--config", c.dir+"/shufflefair.toml", "--token-file", c.dir+"/admin.token")...).CombinedOutput()
	return string(out), err
}

func (c *cluster) newNode(name, ip, group, role string) *node {
	holder := exec.Command("sleep", "7200")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	check(holder.Start())
	n := &node{name: name, ip: ip, dir: c.dir + "/" + group + "/" + name, role: role, netns: holder.Process.Pid, clock: c.state + "/" + name + ".clock"}
	n.setClock(0)
	check(os.Mkdir(n.memory(), 0o777))
	run(fmt.Sprintf("link add %[1]s type veth peer name eth0 netns %[2]d\naddress add %[4]s/32 dev %[1]s\nlink set %[1]s up\nroute add %[3]s dev %[1]s\n",
		name, n.netns, ip, hub), "ip", "-batch", "-")
	run(fmt.Sprintf("link set lo up\naddress add %[1]s/32 dev eth0\nlink set eth0 up\nroute add %[2]s dev eth0\nroute add default via %[2]s\n", ip, hub),
		n.inside("ip", "-batch", "-")...)
	return n
}

func (n *node) inside(args ...string) []string {
	return append([]string{"nsenter", "-t", fmt.Sprint(n.netns), "-n"}, args...)
}

func (c *cluster) start(n *node, flags ...string) {
	if c.Plan.BusyCores && n.role == "agent" {
		flags = append(flags, "--real-time")
	}
	ownMemory := []string{"unshare", "--mount", "sh", "-ec", `mount --bind $0 /dev/shm; exec "$@"`, n.memory()}
	args := n.inside(slices.Concat(ownMemory, []string{c.bin, n.role, "--config", n.dir + "/shufflefair.toml"}, flags)...)
	if c.Plan.BusyCores { // The systemd units start both daemons so.
		args = append([]string{"nice", "-n", "-10"}, args...)
	}
	log := must(os.OpenFile(c.state+"/"+n.name+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd, exited, meant := exec.Command(args[0], args[1:]...), make(chan struct{}), new(atomic.Bool)
	cmd.Stderr = log
	cmd.Env = append(os.Environ(), "WALL_CLOCK_SHIFT="+n.clock)
	check(cmd.Start())
	n.cmd, n.exited, n.meant = cmd, exited, meant
	go func() {
		if err := cmd.Wait(); !meant.Load() {
			c.note("no_crash", "%s exited by itself: %v: %s", n.name, err, run("", "tail", "-n", "3", log.Name()))
		}
		close(exited)
	}()
}

// fill leaves no room on a node's disk until the result is called.
func (n *node) fill() (undo func()) {
	exec.Command("dd", "if=/dev/zero", "of="+n.dir+"/ballast", "bs=1M", "count=256").Run()
	return func() { check(os.Remove(n.dir + "/ballast")) }
}

// copyDisk copies an agent's data, and returns what puts that copy in its place. An agent that was wiped a moment ago may
// have no data directory yet, and then none comes back.
func (n *node) copyDisk(to string) (restore func()) {
	data := n.dir + "/data"
	_, err := os.Stat(data)
	exec.Command("sh", "-c", `rm -rf $1; cp -a $0 $1`, data, to).Run() // it may be torn
	return func() {
		check(os.RemoveAll(data))
		if !os.IsNotExist(err) {
			run("", "cp", "-a", to, data)
		}
	}
}

func (n *node) pins() string { return n.dir + "/bpf/pins" }

// memory is what the node sees as /dev/shm.
func (n *node) memory() string { return "/dev/shm/" + n.name }

// killHelpers ends the processes that a dead agent has left on its host.
func (c *cluster) killHelpers(n *node) {
	network := must(os.Readlink(fmt.Sprint("/proc/", n.netns, "/ns/net")))
	for _, dir := range must(filepath.Glob("/proc/[0-9]*")) {
		program, _ := os.Readlink(dir + "/exe")
		if its, _ := os.Readlink(dir + "/ns/net"); its == network && program == c.bin {
			syscall.Kill(must(strconv.Atoi(filepath.Base(dir))), syscall.SIGKILL)
		}
	}
}

// reboot kills some hosts' agents with all their programs, runs down, and starts the agents again. Silent hosts send
// no packet meanwhile, so their peers hear of no closed connection.
func (c *cluster) reboot(hosts []int, silent bool, down func()) {
	var nodes []*node
	for _, h := range hosts {
		nodes = append(nodes, c.agents[h])
	}
	heal := func() {}
	if silent {
		heal = filter("drop", true, ips(nodes...), []string{"10.88.0.0/16"})
	}
	kill(nodes...)
	for _, n := range nodes {
		c.killHelpers(n)
	}
	var all sync.WaitGroup
	for _, name := range workersOf(hosts) {
		all.Go(c.workers[name].kill)
	}
	all.Wait()
	down()
	for _, n := range nodes {
		check(os.RemoveAll(n.pins()))
		check(os.RemoveAll(n.memory()))
		check(os.Mkdir(n.memory(), 0o777))
	}
	heal()
	for _, h := range hosts {
		go c.noteReturn(h, c.agents[h].starts(c.state))
	}
	for _, n := range nodes {
		c.start(n)
	}
}

// starts is how often a node has said that it has started.
func (n *node) starts(state string) int {
	return strings.Count(string(must(os.ReadFile(state+"/"+n.name+".log"))), `msg="`+n.role+` started"`)
}

// noteReturn records when a rebooted host has an agent again.
func (c *cluster) noteReturn(host, before int) {
	for c.agents[host].starts(c.state) == before {
		sleep(10 * ms)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Returns[host] = append(c.Returns[host], now())
}

func workersOf(hosts []int) (names []string) {
	for _, h := range hosts {
		names = append(names, workerName(h, false), workerName(h, true))
	}
	return names
}

// kill ends some nodes at the same moment.
func kill(nodes ...*node) {
	for _, n := range nodes {
		n.end(syscall.SIGKILL)
	}
	for _, n := range nodes {
		<-n.exited
	}
}

func (n *node) signal(sig syscall.Signal) { n.cmd.Process.Signal(sig) }

func (n *node) end(sig syscall.Signal) {
	n.meant.Store(true)
	n.deaths = append(n.deaths, now())
	n.signal(sig)
}

func (n *node) stop(sig syscall.Signal) {
	n.end(sig)
	<-n.exited
}

func (c *cluster) note(promise, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Notes = append(c.Notes, finding{promise, fmt.Sprintf("at %.2f s: ", s(now()-c.Start)) + fmt.Sprintf(format, args...)})
}

var tables atomic.Int32

// filter applies an nftables verdict to what goes from each of a to each of b, until the result is called.
func filter(verdict string, both bool, a, b []string) (undo func()) {
	rule := func(a, b []string) string {
		return fmt.Sprintf("ip saddr {%s} ip daddr {%s} %s;", strings.Join(a, ","), strings.Join(b, ","), verdict)
	}
	rules := rule(a, b)
	if both {
		rules += rule(b, a)
	}
	table := fmt.Sprint("t", tables.Add(1))
	script := "table ip " + table + " {\n"
	for _, hook := range []string{"forward", "input", "output"} {
		script += fmt.Sprintf("chain on_%[1]s { type filter hook %[1]s priority 0; %[2]s }\n", hook, rules)
	}
	run(script+"}\n", "nft", "-f", "-")
	return func() { run("", "nft", "delete", "table", "ip", table) }
}

func ips(nodes ...*node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.ip)
	}
	return list
}

// post makes one plain HTTPS call to one member, with no retry.
func (c *cluster) post(n *node, tenant, method, body string, patience time.Duration, answer any) (status int) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req := must(http.NewRequestWithContext(ctx, "POST", "https://"+n.ip+":7400/shufflefair.v1."+method, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+c.tokens[tenant])
	req.Header.Set("Content-Type", "application/json")
	resp, err := c.https.Do(req)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	if json.NewDecoder(resp.Body).Decode(answer) != nil {
		return 0
	}
	return resp.StatusCode
}

// well waits until there is one leader and no member has a problem, and returns the leader, or nil.
func (c *cluster) well(patience int64) *node {
	for until := now() + patience; now() < until; sleep(100 * ms) {
		ask := c.wellLeader
		if c.Plan.BusyCores {
			ask = c.wellLeaderByProxy
		}
		if leader := ask(); leader >= 0 {
			return c.coords[leader]
		}
	}
	return nil
}

// wellLeader asks each member once. It returns the leader's index if there is one and no member has a problem, or else -1.
func (c *cluster) wellLeader() int {
	var leaders []int
	healthy := 0
	for i, n := range c.coords {
		var a struct {
			Member struct{ Role, Problem string }
		}
		if c.post(n, "small", "AdminService/GetMember", "{}", time.Second, &a) == 200 && a.Member.Problem == "" {
			healthy++
			if a.Member.Role == "leader" {
				leaders = append(leaders, i)
			}
		}
	}
	if healthy == len(c.coords) && len(leaders) == 1 {
		return leaders[0]
	}
	return -1
}

// A worker is an application's process, from the outside.
type worker struct {
	c      *cluster
	name   string
	host   int
	mortal bool

	mu      sync.Mutex
	cmd     *exec.Cmd
	orders  chan order
	pending map[uint32]*task
	pooled  map[uint32]*task // whose connections have not ended
	exited  chan struct{}
	meant   atomic.Bool
}

type task struct {
	*end
	w     *worker
	begun chan struct{} // it has read a byte; for a server that writes, the key
	done  chan struct{}
	broke chan struct{} // for a pool's client: its connection has ended, perhaps after the task
}

const killed = "its process was killed"

func workerName(host int, mortal bool) string {
	if mortal {
		return hostName(host) + "-mortal"
	}
	return hostName(host) + "-lasting"
}

func (w *worker) start() {
	c, n := w.c, w.c.agents[w.host]
	path := fmt.Sprint(c.state, "/events-", c.tasks.Add(1))
	os.Remove(path)
	log := openLog(path)
	c.mu.Lock()
	c.logs[w.name] = append(c.logs[w.name], log)
	c.mu.Unlock()
	args := n.inside(must(os.Executable()), "worker", c.dir, n.dir+"/agent.sock", path, n.ip, fmt.Sprint(!w.mortal))
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stderr = os.Stderr
	in, out := json.NewEncoder(must(cmd.StdinPipe())), json.NewDecoder(must(cmd.StdoutPipe()))
	check(cmd.Start())
	orders, pending, exited := make(chan order, 1<<14), map[uint32]*task{}, make(chan struct{})
	w.cmd, w.orders, w.pending, w.pooled, w.exited = cmd, orders, pending, map[uint32]*task{}, exited
	w.meant.Store(false)
	go func() {
		for o := range orders {
			in.Encode(o)
		}
	}()
	finish := func(t *task, err string) {
		t.Finished, t.Err = now(), err
		delete(pending, t.Task)
		close(t.done)
	}
	go func() {
		for r := (reply{}); out.Decode(&r) == nil; {
			w.mu.Lock()
			if r.Begun {
				close(pending[r.Task].begun)
			} else if r.Broke {
				close(w.pooled[r.Task].broke)
				delete(w.pooled, r.Task)
			} else {
				finish(pending[r.Task], r.Err)
			}
			w.mu.Unlock()
		}
		if err := cmd.Wait(); !w.meant.Load() {
			c.note("no_crash", "the application %s exited by itself: %v", w.name, err)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, t := range pending {
			finish(t, killed)
		}
		for _, t := range w.pooled {
			close(t.broke)
		}
		close(orders)
		w.start()
		close(exited)
	}()
}

func (w *worker) signal(sig syscall.Signal) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cmd.Process.Signal(sig)
}

// kill returns once the worker has been started again.
func (w *worker) kill() {
	w.mu.Lock()
	exited := w.exited
	w.meant.Store(true)
	w.cmd.Process.Kill()
	w.mu.Unlock()
	<-exited
}

func (w *worker) do(e *end, o order) *task {
	w.mu.Lock()
	defer w.mu.Unlock()
	*e = end{Task: w.c.tasks.Add(1), Worker: w.name, Started: now()}
	t := &task{end: e, w: w, begun: make(chan struct{}), done: make(chan struct{}), broke: make(chan struct{})}
	o.Task, w.pending[e.Task] = e.Task, t
	if o.Spec.Via == viaPool {
		w.pooled[e.Task] = t
	}
	w.orders <- o
	return t
}

func (t *task) abort() {
	t.w.mu.Lock()
	defer t.w.mu.Unlock()
	t.GivenUp = true
	t.w.orders <- order{Op: "abort", Task: t.Task}
}
