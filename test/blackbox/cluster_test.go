package blackbox

import (
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// Each node has a loopback address of its own. A proxy listens on these ports, and the node itself on each port plus
// proxyOffset.
const (
	apiPort     = 17400
	raftPort    = apiPort + 1
	agentsPort  = apiPort + 2
	peersPort   = apiPort + 3
	proxyOffset = 100

	serverPort    = 17600 // the one that tunnels may reach
	tunnelAPIPort = 17601
	metricsPort   = 17602
)

// binaryPath is the shufflefair that TestMain has built.
var binaryPath string

// TestMain builds the binary before any test starts, so that no link step takes processor time from a running audit.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "shufflefair-blackbox-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	binaryPath = filepath.Join(dir, "shufflefair")
	if out, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/shufflefair").CombinedOutput(); err != nil {
		log.Panicf("building shufflefair: %v\n%s", err, out)
	}
	m.Run()
}

// A cluster is real processes, set up with the commands of docs/operations.md.
type cluster struct {
	t                   *testing.T
	dir                 string
	capacity            float64
	coordinators, hosts []*node
	network             *network
}

type node struct {
	t         *testing.T
	name, ip  string
	dir       string
	arguments []string
	ports     []int
	starting  sync.Mutex               // held from before a process exists until it is in process
	process   atomic.Pointer[exec.Cmd] // nil while it is meant to be down
	exited    chan struct{}
}

func (n *node) address(port int) string { return fmt.Sprintf("%s:%d", n.ip, port) }

func startCluster(t *testing.T, terms terms, hosts int, dir string) *cluster {
	c := &cluster{t: t, dir: filepath.Join(dir, "cluster"), capacity: terms.capacity}
	c.network = newNetwork(c.holder)
	subnet := fmt.Sprintf("127.%d.%d", 100+rand.N(100), rand.N(256)) // not from the seed, so that runs can share a machine
	describe := []string{"init", c.dir, "--tunnel-ports", fmt.Sprint(serverPort), "--capacity", fmt.Sprintf("%gMbps", terms.capacity*8/1e6)}
	for i := range 3 {
		n := c.newNode("coordinator", "coordinators", fmt.Sprint("c", i), fmt.Sprint(subnet, ".", 1+i),
			map[string]int{"--listen-api": apiPort, "--listen-raft": raftPort, "--listen-agents": agentsPort})
		c.coordinators = append(c.coordinators, n)
		describe = append(describe, "--coordinator", n.name+"="+n.address(apiPort))
	}
	for i := range hosts {
		n := c.newNode("agent", "hosts", hostName(i), fmt.Sprint(subnet, ".", 10+i), map[string]int{"--listen": peersPort})
		n.arguments = append(n.arguments, "--listen-metrics", n.address(metricsPort))
		c.hosts = append(c.hosts, n)
		describe = append(describe, "--host", n.name+"="+n.address(peersPort))
	}
	for tenant, weight := range terms.weights {
		describe = append(describe, "--tenant", fmt.Sprint(tenant, "=", weight))
	}
	c.must(describe...)
	c.separateTunnelAPIs()
	for _, n := range c.nodes() {
		for _, port := range n.ports {
			c.network.forward(t, n.name, n.address(port), n.address(port+proxyOffset))
		}
		n.start()
		t.Cleanup(n.kill)
	}
	c.must("doctor", "--wait", "20s")
	c.must("settings", "--scale", fmt.Sprint(25e9/8/terms.capacity), "--slice", fmt.Sprint(terms.slice), "--lease", terms.lease.String(),
		"--active", fmt.Sprint(maxActive), "--tenant-queued", fmt.Sprint(maxQueued), "--retain-for", "1h", "--retained", "100000")
	return c
}

func hostName(i int) string { return fmt.Sprint("h", i) }

func (c *cluster) newNode(command, folder, name, ip string, listeners map[string]int) *node {
	n := &node{t: c.t, name: name, ip: ip, dir: filepath.Join(c.dir, folder, name)}
	n.arguments = []string{binaryPath, command, "--config", filepath.Join(n.dir, "shufflefair.toml")}
	for flag, port := range listeners {
		n.arguments = append(n.arguments, flag, n.address(port+proxyOffset))
		n.ports = append(n.ports, port)
	}
	return n
}

// separateTunnelAPIs gives each agent an address of its own, since all share this machine's loopback.
func (c *cluster) separateTunnelAPIs() {
	for _, n := range c.hosts {
		path := filepath.Join(n.dir, "shufflefair.toml")
		config, err := os.ReadFile(path)
		n.must(err)
		entry := "name = '" + n.name + "'\n"
		n.must(os.WriteFile(path, []byte(strings.Replace(string(config), entry, entry+"listen_tunnel_api = '"+n.address(tunnelAPIPort)+"'\n", 1)), 0o600))
	}
}

func (c *cluster) nodes() []*node { return slices.Concat(c.coordinators, c.hosts) }

// holder names the node that has a socket open. Clients have no name, so no cut applies to them.
func (c *cluster) holder(socket string) string {
	for _, n := range c.nodes() {
		// A process can dial before start has noted it, and no cut would ever apply to a connection of nobody's.
		n.starting.Lock()
		p := n.process.Load()
		n.starting.Unlock()
		if p != nil && holds(p.Process.Pid, socket) {
			return n.name
		}
	}
	return ""
}

// command runs the binary as the administrator.
func (c *cluster) command(arguments ...string) *exec.Cmd {
	cmd := exec.Command(binaryPath, arguments...)
	cmd.Env = []string{"SHUFFLEFAIR_CONFIG=" + filepath.Join(c.dir, "shufflefair.toml"), "SHUFFLEFAIR_TOKEN_FILE=" + filepath.Join(c.dir, "admin.token")}
	return cmd
}

func (c *cluster) must(arguments ...string) {
	if out, err := c.command(arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("shufflefair %s: %v\n%s", strings.Join(arguments, " "), err, out)
	}
}

// settle waits until no member shows a problem, as the runbook asks between faults, and returns the leader first.
func (c *cluster) settle() []*node {
	var out []byte
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		var list struct {
			Members []struct{ Name, Role, Problem string }
		}
		out, _ = c.command("member", "list", "--json", "--timeout", "5s").Output()
		if json.Unmarshal(out, &list) != nil {
			continue
		}
		var leaders, followers []*node
		for _, m := range list.Members {
			n := c.coordinators[slices.IndexFunc(c.coordinators, func(n *node) bool { return n.name == m.Name })]
			if m.Problem == "" && m.Role == "leader" {
				leaders = append(leaders, n)
			} else if m.Problem == "" {
				followers = append(followers, n)
			}
		}
		if len(leaders) == 1 && len(followers) == len(c.coordinators)-1 {
			return append(leaders, followers...)
		}
	}
	c.t.Fatalf("the coordinators did not come back by themselves:\n%s", out)
	return nil
}

// A tenant has one client for the coordinators, and one on each host.
type tenant struct {
	*client.Client
	on map[string]*client.Client
}

func (c *cluster) connect(name string) tenant {
	read := func(path string) []byte {
		content, err := os.ReadFile(filepath.Join(c.dir, path))
		if err != nil {
			c.t.Fatal(err)
		}
		return content
	}
	config := client.Config{CA: read("ca.pem"), Token: strings.TrimSpace(string(read("tenants/" + name + ".token")))}
	for _, n := range c.coordinators {
		config.Coordinators = append(config.Coordinators, n.address(apiPort))
	}
	root, err := client.New(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { root.Close() })
	clients := tenant{root, map[string]*client.Client{}}
	for _, n := range c.hosts {
		clients.on[n.name] = root.OnHost(filepath.Join(n.dir, "agent.sock"))
	}
	return clients
}

func (n *node) must(err error) {
	if err != nil {
		n.t.Fatalf("%s: %v", n.name, err)
	}
}

func (n *node) start() {
	output, err := os.OpenFile(filepath.Join(n.dir, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	n.must(err)
	defer output.Close()
	p := exec.Command(n.arguments[0], n.arguments[1:]...)
	p.Stderr = output
	p.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.starting.Lock()
	defer n.starting.Unlock()
	n.must(p.Start())
	n.process.Store(p)
	exited := make(chan struct{})
	n.exited = exited
	go func() {
		defer close(exited)
		if err := p.Wait(); n.process.Load() == p {
			text, _ := os.ReadFile(filepath.Join(n.dir, "log"))
			n.t.Errorf("%s stopped unasked (%v):\n%s", n.name, err, text[max(0, len(text)-4000):])
		}
	}()
}

func (n *node) signal(s syscall.Signal) { n.must(n.process.Load().Process.Signal(s)) }
func (n *node) pause()                  { n.signal(syscall.SIGSTOP) }
func (n *node) resume()                 { n.signal(syscall.SIGCONT) }
func (n *node) kill()                   { n.stop(syscall.SIGKILL) }

func (n *node) stop(s syscall.Signal) {
	if p := n.process.Swap(nil); p != nil {
		p.Process.Signal(s)
		<-n.exited
	}
}

func (n *node) wipe() {
	data := filepath.Join(n.dir, "data")
	n.must(os.RemoveAll(data))
	n.must(os.Mkdir(data, 0o700))
}

// reboot removes what a node that is down has left in the machine's memory. A link there leads to its directory.
func (n *node) reboot() {
	links, err := filepath.Glob("/dev/shm/shufflefair-*/*.owner")
	n.must(err)
	for _, link := range links {
		if owner, _ := os.Readlink(link); strings.HasPrefix(owner+"/", n.dir+"/") {
			files, err := filepath.Glob(strings.TrimSuffix(link, ".owner") + "*")
			n.must(err)
			for _, file := range files {
				n.must(os.RemoveAll(file))
			}
		}
	}
}

// saveDisk copies the disk of a running node, for rewind.
func (n *node) saveDisk() {
	n.pause()
	defer n.resume()
	n.copy("data", "old")
}

func (n *node) rewind() {
	n.wipe()
	n.copy("old/.", "data")
}

// copy uses cp because a data directory holds a socket, which os.CopyFS refuses.
func (n *node) copy(from, to string) {
	n.must(exec.Command("cp", "-a", n.dir+"/"+from, n.dir+"/"+to).Run())
}
