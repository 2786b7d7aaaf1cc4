// Package cluster runs a whole cluster on one machine, as real processes with real sockets and disks, and injects faults.
//
// A Cluster starts every node at once, and can inject faults inside them. Its processes are copies of the calling program,
// which must therefore call RunChild first thing in main or TestMain. A Site runs the plain binary by an operator's commands.
// Both have addresses that no other cluster on the machine has, and run each node as a Daemon.
//
// The reasons are in journal/decisions/the-test-bed.md.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/loopback"
)

// Options describe a cluster. Only Hosts is needed.
type Options struct {
	Hosts    int
	Members  int             // 3 if 0
	Capacity coflow.Rate     // of every port; 1 Gbps if 0
	Settings coflow.Settings // the defaults if zero
	Tenants  []config.Tenant // DefaultTenant alone if empty

	Dir             string                // for credentials, disks and logs; if empty, one that Close removes
	CoordinatorDir  string                // If set, the coordinators' disks are in a new directory here, which Close removes.
	HostsPerProcess int                   // 1 if 0
	Network         *netns.Network        // puts each agent in a namespace; loopback if nil
	Edit            func(*config.Cluster) // changes the configuration just before it is written; hosts that it adds get no agents
	WarmLinks       int                   // as in agent.Options
	Record          string                // a directory in which agents record what their gates did

	// Executable returns the path of the program that runs a node, given the node's name. If it is nil, every node is a
	// copy of the calling program.
	Executable func(node string) string
	// OtherRelease says that this build cannot talk to those programs. Start then waits only until they listen.
	OtherRelease bool

	// Metrics gives every node an address at which it serves metrics, unless the cluster is in a Network.
	Metrics bool
	// NoAgents leaves it to the caller to play the hosts, with the credentials in the Layout.
	NoAgents bool
	// Pin gives each process of agents fixed cores, and keeps some for the coordinators and the caller. It pays when
	// the machine runs nothing else and has fewer cores than hosts.
	Pin bool
	// Prioritize gives the nodes the processor priority that the files in deploy/ do, where that is allowed.
	Prioritize bool

	// StartWithin allows a start more than two minutes.
	StartWithin time.Duration
	// SlowKernel is how long agents with nothing pinned take to load their BPF programs, while they carry streams already.
	SlowKernel time.Duration

	// Faulty makes nodes dial through a wrapper that can be cut. Faults other than those of the network do not need it.
	Faulty bool
}

// DefaultTenant is the tenant of a cluster that was given none.
const DefaultTenant = "dev"

// A Cluster is running. Its methods are safe to call concurrently.
type Cluster struct {
	Config  *config.Cluster
	Layout  config.Layout
	Secrets *config.Secrets
	Admin   *client.Client // with the administrator's token

	options   Options
	addresses *loopback.Block
	members   []*process
	agents    []*process       // each runs HostsPerProcess hosts
	direct    []*client.Client // one for each member, which knows only that member
	temporary bool
	elsewhere string // has the coordinators' disks, unless it is empty
	cores     affinity

	mu      sync.Mutex // held while processes are started, signalled or sent their conditions
	active  []*activeFault
	clients []*client.Client
	closed  bool
}

// HostName is what the configuration calls a host.
func HostName(host int) string { return "h" + strconv.Itoa(host) }

// MemberName is what the configuration calls a coordinator.
func MemberName(member int) string { return "c" + strconv.Itoa(member) }

// Start returns once the cluster has a leader and every agent has a lease. The context bounds only the start.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c, err := prepare(o)
	if err != nil {
		return nil, err
	}
	if err := c.launch(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// prepare gives a cluster its addresses and its directory.
func prepare(o Options) (*Cluster, error) {
	switch {
	case !childrenCanRun:
		return nil, errors.New("call cluster.RunChild first thing in main or TestMain")
	case o.Hosts < 0 || o.Hosts > maxHosts && !o.NoAgents:
		return nil, fmt.Errorf("a cluster of %d hosts: one machine can run up to %d", o.Hosts, maxHosts)
	case o.Network != nil && o.HostsPerProcess > 1:
		return nil, errors.New("hosts in different network namespaces cannot share a process")
	}
	o.Members = cmp.Or(o.Members, 3)
	o.HostsPerProcess = cmp.Or(o.HostsPerProcess, 1)
	addresses, err := loopback.Reserve()
	if err != nil {
		return nil, err
	}
	c := &Cluster{Config: o.configure(addresses), options: o, addresses: addresses, temporary: o.Dir == ""}
	if c.temporary {
		o.Dir, err = os.MkdirTemp("", "shufflefair-")
	}
	if err == nil {
		o.Dir, err = filepath.Abs(o.Dir)
	}
	if err != nil {
		return nil, errors.Join(err, addresses.Close())
	}
	c.Layout = config.Layout(o.Dir)
	return c, nil
}

const (
	startTimeout = 2 * time.Minute
	maxHosts     = 2500

	// In a cluster's block of addresses the coordinators come first, then the hosts, and then the spare ones.
	firstHostAddress  = loopback.PerSubnet
	firstSpareAddress = firstHostAddress + maxHosts
)

// configure gives every host an address of its own, and every listener a port of its own.
func (o Options) configure(addresses *loopback.Block) *config.Cluster {
	hub := addresses.Addr(0)
	hostAddr := func(h int) netip.Addr { return addresses.Addr(firstHostAddress + h) }
	if o.Network != nil {
		hub = o.Network.Hub()
		hostAddr = o.Network.Addr
	}
	at := addresses.Next

	c := config.Default("lab")
	c.SingleUser = !tunnel.MayFilter() // All hosts are this machine, whose users need no tunnel to reach a server.
	c.Settings = config.SettingsOf(cmp.Or(o.Settings, coflow.DefaultSettings()))
	c.Tenants = slices.Clone(o.Tenants)
	if len(c.Tenants) == 0 {
		c.Tenants = []config.Tenant{{Name: DefaultTenant, Weight: 1}}
	}
	for m := range o.Members {
		c.Coordinators = append(c.Coordinators, config.Coordinator{
			Name: MemberName(m), API: at(hub), Raft: at(hub), Agents: at(hub),
		})
	}
	for h := range o.Hosts {
		c.Hosts = append(c.Hosts, config.Host{
			Name: HostName(h), Number: coflow.Host(h), Address: at(hostAddr(h)),
			Capacity: config.Rate(cmp.Or(o.Capacity, 1000*coflow.Mbps)),
		})
	}
	if o.Metrics && o.Network == nil {
		for m := range c.Coordinators {
			c.Coordinators[m].Metrics = at(hub)
		}
		for h := range c.Hosts {
			c.Hosts[h].Metrics = at(hostAddr(h))
		}
	}
	if o.Edit != nil {
		o.Edit(c)
	}
	return c
}

func (c *Cluster) launch(ctx context.Context) (err error) {
	c.Secrets, err = config.Init(string(c.Layout), c.Config)
	if err != nil {
		return err
	}
	if err := c.moveCoordinators(); err != nil {
		return fmt.Errorf("giving the coordinators a disk of their own: %w", err)
	}
	if err := c.connect(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, max(startTimeout, c.options.StartWithin))
	defer cancel()
	if c.options.Pin {
		c.cores = newAffinity(c.options.Hosts, c.options.Network != nil)
	}
	for _, m := range c.Config.Coordinators {
		c.members = append(c.members, c.newProcess(true, c.Layout.Coordinator(m.Name)))
	}
	if err := startAll(ctx, c.members); err != nil {
		return err
	}
	if !c.options.OtherRelease {
		_, err = c.Leader(ctx)
	}
	if err != nil || c.options.NoAgents {
		return err
	}
	for hosts := range slices.Chunk(c.Config.Hosts[:c.options.Hosts], c.options.HostsPerProcess) {
		var dirs []string
		for _, h := range hosts {
			dirs = append(dirs, c.Layout.Host(h.Name))
		}
		p := c.newProcess(false, dirs...)
		if c.options.Network != nil {
			p.argv = c.options.Network.Wrap(int(hosts[0].Number), p.argv...)
		}
		c.agents = append(c.agents, p)
	}
	if err := startAll(ctx, c.agents); err != nil {
		return err
	}
	c.cores.pinCaller()
	if c.options.OtherRelease {
		return nil
	}
	return c.AwaitLeases(ctx)
}

// moveCoordinators leaves a link in the place of each one's data directory, if they are to be elsewhere.
func (c *Cluster) moveCoordinators() (err error) {
	if c.options.CoordinatorDir == "" {
		return nil
	}
	parent, err := filepath.Abs(c.options.CoordinatorDir)
	if err != nil {
		return err
	}
	c.elsewhere, err = os.MkdirTemp(parent, "shufflefair-")
	if err != nil {
		return err
	}
	for _, m := range c.Config.Coordinators {
		disk := filepath.Join(c.elsewhere, m.Name)
		if err := errors.Join(os.Mkdir(disk, 0o700), os.Symlink(disk, filepath.Join(c.Layout.Coordinator(m.Name), c.Config.Paths.Data))); err != nil {
			return err
		}
	}
	return nil
}

func startAll(ctx context.Context, processes []*process) error {
	starts, ctx := errgroup.WithContext(ctx)
	starts.SetLimit(runtime.GOMAXPROCS(0))
	for _, p := range processes {
		starts.Go(func() error { return p.start(ctx) })
	}
	return starts.Wait()
}

func (c *Cluster) processes() []*process { return slices.Concat(c.agents, c.members) }

// Socket is where jobs reach a host's agent.
func (c *Cluster) Socket(host int) string {
	return filepath.Join(c.Layout.Host(c.Config.Hosts[host].Name), c.Config.Paths.Socket)
}

// TunnelAPI returns the address at which a host's agent takes requests for tunnels. It changes at each restart.
func (c *Cluster) TunnelAPI(host int) (string, error) { return apiBeside(c.Socket(host)) }

func apiBeside(socket string) (string, error) {
	address, err := os.ReadFile(tunnel.AddressFile(socket))
	return strings.TrimSpace(string(address)), err
}

// TunnelTarget returns the address, without a port, that a host's agent dials for the tunnels which end there.
func (c *Cluster) TunnelTarget(host int) string {
	return netip.MustParseAddrPort(c.Config.Hosts[host].Address).Addr().String()
}

// SpareAddress returns the nth of a thousand loopback addresses that are this cluster's, and that none of its nodes has.
func (c *Cluster) SpareAddress(n int) string { return c.addresses.Addr(firstSpareAddress + n).String() }

// MemberPID is the process ID of a coordinator, or 0 while it is down.
func (c *Cluster) MemberPID(member int) int { return c.members[member].PID() }

// AgentPID is the ID of the process that runs a host's agent, or 0 while it is down.
func (c *Cluster) AgentPID(host int) int { return c.agentOf(host).PID() }

func (c *Cluster) agentOf(host int) *process { return c.agents[host/c.options.HostsPerProcess] }

// Err reports the processes that ended though nobody asked them to, each with the end of its log.
func (c *Cluster) Err() error {
	var crashes []error
	for _, p := range c.processes() {
		if err := p.Err(); err != nil && len(crashes) < 3 {
			crashes = append(crashes, err)
		}
	}
	return errors.Join(crashes...)
}

// Close stops every process, the agents first, and returns Err.
func (c *Cluster) Close() error { return errors.Join(c.stop(), c.release()) }

func (c *Cluster) stop() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, made := range slices.Backward(c.clients) {
		made.Close()
	}
	c.clients = nil
	c.cores.release()
	for _, group := range [][]*process{c.agents, c.members} {
		var stops sync.WaitGroup
		for _, p := range group {
			stops.Go(p.stop)
		}
		stops.Wait()
	}
	return c.Err()
}

// release gives up the addresses and files of a cluster that has stopped.
func (c *Cluster) release() error {
	_ = c.addresses.Close()                  // It fails only the second time.
	_ = agent.ForgetMemory(string(c.Layout)) // Otherwise the next agent on this machine tidies up.
	err := os.RemoveAll(c.elsewhere)         // It does nothing for an empty name.
	if c.temporary {
		return errors.Join(err, os.RemoveAll(string(c.Layout)))
	}
	return err
}
