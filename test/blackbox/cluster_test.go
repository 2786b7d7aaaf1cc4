package blackbox

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	lab "github.com/shufflefair/shufflefair/internal/lab/cluster"
)

// Each node has a loopback address of its own. A proxy listens on these ports, and the node itself on each port plus
// proxyOffset.
const (
	apiPort     = lab.APIPort
	raftPort    = lab.RaftPort
	agentsPort  = lab.AgentsPort
	peersPort   = lab.PeersPort
	proxyOffset = 100

	serverPort    = 17600 // the one that tunnels may reach
	tunnelAPIPort = 17601
	metricsPort   = 17602
)

func TestMain(m *testing.M) { os.Exit(lab.WithBinary(m.Run)) }

// A cluster is real processes, set up with the commands of docs/operations.md, with a proxy before each listener.
type cluster struct {
	t                   *testing.T
	site                *lab.Site
	dir                 string
	capacity            float64
	coordinators, hosts []*node
	network             *network
}

type node struct {
	*lab.Daemon
	t        *testing.T
	site     *lab.Site
	name, ip string
	dir      string
	flags    []string
	ports    []int
}

func (n *node) address(port int) string { return n.site.Address(n.name, port) }

// starting keeps parallel tests from all starting their clusters in one moment. A start takes about two seconds of a core,
// and members whose proxies are kept waiting for half a second dial again.
var starting = make(chan struct{}, max(runtime.NumCPU()/2, 1))

func startCluster(t *testing.T, terms terms, hosts int) *cluster {
	starting <- struct{}{}
	defer func() { <-starting }()
	flags := []string{"--tunnel-ports", fmt.Sprint(serverPort), "--capacity", fmt.Sprintf("%gMbps", terms.capacity*8/1e6)}
	for tenant, weight := range terms.weights {
		flags = append(flags, "--tenant", fmt.Sprint(tenant, "=", weight))
	}
	site := lab.NewSite(t, 3, hosts, flags...)
	c := &cluster{t: t, site: site, dir: site.Path(), capacity: terms.capacity}
	c.network = newNetwork((&census{processes: c.processes}).holder)
	for _, name := range lab.MemberNames(3) {
		c.coordinators = append(c.coordinators, c.newNode(name, map[string]int{"--listen-api": apiPort, "--listen-raft": raftPort, "--listen-agents": agentsPort}))
	}
	for i := range hosts {
		n := c.newNode(hostName(i), map[string]int{"--listen": peersPort})
		n.flags = append(n.flags, "--listen-metrics", n.address(metricsPort))
		c.hosts = append(c.hosts, n)
	}
	c.separateTunnelAPIs()
	for _, n := range c.nodes() {
		for _, port := range n.ports {
			c.network.forward(t, n.name, n.address(port), n.address(port+proxyOffset))
		}
		n.start()
		t.Cleanup(func() {
			n.kill()
			if n.Err() != nil {
				t.Error(n.Err())
			}
		})
	}
	c.must("doctor", "--wait", "20s")
	c.must("settings", "--scale", fmt.Sprint(25e9/8/terms.capacity), "--slice", fmt.Sprint(terms.slice), "--lease", terms.lease.String(),
		"--active", fmt.Sprint(maxActive), "--tenant-queued", fmt.Sprint(maxQueued), "--retain-for", "1h", "--retained", "100000")
	return c
}

var hostName = lab.HostName

func (c *cluster) newNode(name string, listeners map[string]int) *node {
	n := &node{Daemon: c.site.Node(name), t: c.t, site: c.site, name: name, ip: c.site.IP(name), dir: c.site.Home(name)}
	for flag, port := range listeners {
		n.flags = append(n.flags, flag, n.address(port+proxyOffset))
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

// processes are those of the nodes that run. Clients have no name, so no cut applies to them.
func (c *cluster) processes() map[string]int {
	pids := map[string]int{}
	for _, n := range c.nodes() {
		if pid := n.PID(); pid != 0 {
			pids[n.name] = pid
		}
	}
	return pids
}

func (c *cluster) command(arguments ...string) *exec.Cmd { return c.site.Command(arguments...) }

func (c *cluster) must(arguments ...string) { c.site.Do(arguments...) }

// settle waits until no member shows a problem, as the runbook asks between faults, and returns the leader first.
func (c *cluster) settle() []*node {
	leader := c.site.AwaitHealth(len(c.coordinators))
	at := slices.IndexFunc(c.coordinators, func(n *node) bool { return n.name == leader })
	return slices.Concat(c.coordinators[at:at+1], c.coordinators[:at], c.coordinators[at+1:])
}

// A tenant has one client for the coordinators, and one on each host.
type tenant struct {
	*client.Client
	on map[string]*client.Client
}

func (c *cluster) connect(name string) tenant {
	root := c.site.Connect(c.site.ClientConfig(name, lab.MemberNames(len(c.coordinators))...))
	clients := tenant{root, map[string]*client.Client{}}
	for _, n := range c.hosts {
		clients.on[n.name] = root.OnHost(c.site.Socket(n.name))
	}
	return clients
}

func (n *node) must(err error) {
	if err != nil {
		n.t.Fatalf("%s: %v", n.name, err)
	}
}

func (n *node) start()                { n.site.Start(n.name, n.flags...) }
func (n *node) pause()                { n.Signal(syscall.SIGSTOP) }
func (n *node) resume()               { n.Resume() }
func (n *node) kill()                 { n.Kill() }
func (n *node) stop(s syscall.Signal) { n.End(s) }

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
	n.Pause()
	defer n.Resume()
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
