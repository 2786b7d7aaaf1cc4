// Package coordinatortest runs a whole cluster inside a test's process, on real sockets and disks.
package coordinatortest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// Hosts is how many hosts a cluster has, named h0, h1 and so on. Its tenants are "ads" and "search".
const Hosts = 4

// A Cluster is a set of running coordinators, numbered from 0. Its agents run only once asked for.
type Cluster struct {
	*config.Cluster
	*config.Secrets
	config.Layout
	Members []*coordinator.Coordinator // nil while stopped
	Homes   []*homes.Service           // by host, once the agents run

	Agents    []*agent.Agent
	stopHomes []func()
	logger    *slog.Logger
	network   network

	mu  sync.Mutex
	log bytes.Buffer
}

// New starts a cluster for a test, and fails the test on any error. It returns once there is a leader.
func New(tb testing.TB, members int, edits ...func(*config.Cluster)) *Cluster {
	tb.Helper()
	c, err := Start(members, edits...)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		if err := c.Close(); err != nil {
			tb.Error(err)
		}
		if tb.Failed() {
			tb.Logf("the cluster's log:\n%s", c.Log())
		}
	})
	c.Leader(tb)
	return c
}

// Start writes a cluster's files to a temporary directory, after any edits, and starts its coordinators.
func Start(members int, edits ...func(*config.Cluster)) (_ *Cluster, err error) {
	dir, err := os.MkdirTemp("", "sf") // The name is short, because sockets' paths must be.
	if err != nil {
		return nil, err
	}
	c := &Cluster{Cluster: config.Default("test"), Layout: config.Layout(dir), Members: make([]*coordinator.Coordinator, members)}
	c.logger = slog.New(slog.NewTextHandler(logWriter{c}, nil))
	address := addresses()
	for i := range members {
		c.Coordinators = append(c.Coordinators, config.Coordinator{Name: fmt.Sprint("c", i), API: address(), Raft: address(), Agents: address()})
	}
	for i := range coflow.Host(Hosts) {
		c.Cluster.Hosts = append(c.Cluster.Hosts, config.Host{Name: fmt.Sprint("h", i), Number: i, Address: address(), Capacity: config.Mbps(1000)})
	}
	c.Tenants = []config.Tenant{{Name: "ads", Weight: 1}, {Name: "search", Weight: 3}}
	for _, edit := range edits {
		edit(c.Cluster)
	}
	c.Secrets, err = config.Init(dir, c.Cluster)
	for i := 0; i < members && err == nil; i++ {
		err = c.Restart(i)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// addresses draws on a loopback address that nothing else uses, so a port stays free while its member is stopped.
func addresses() func() string {
	ip := fmt.Sprintf("127.%d.%d.%d", 100+rand.N(100), rand.N(256), 1+rand.N(254))
	port := 21_000
	return func() string {
		port++
		return net.JoinHostPort(ip, fmt.Sprint(port))
	}
}

// Restart starts a member that is stopped.
func (c *Cluster) Restart(i int) error {
	member := c.Coordinators[i]
	node, err := config.LoadCoordinator(config.Overrides{File: filepath.Join(c.Coordinator(member.Name), config.FileName)})
	if err == nil {
		c.Members[i], err = coordinator.Start(node, coordinator.Options{Logger: c.logger, Dial: c.network.dialler(member.Raft)})
	}
	return err
}

// Stop stops a member.
func (c *Cluster) Stop(i int) error {
	member := c.Members[i]
	c.Members[i] = nil
	if member == nil {
		return nil
	}
	return member.Close()
}

// StartAgents starts every host's agent, and waits for their leases.
func (c *Cluster) StartAgents() error {
	for _, h := range c.Cluster.Hosts {
		node, err := config.LoadAgent(config.Overrides{File: filepath.Join(c.Host(h.Name), config.FileName)})
		if err != nil {
			return err
		}
		a, err := agent.Start(node, agent.Options{Logger: c.logger, Dial: c.dialForAgent})
		if err != nil {
			return err
		}
		c.Agents = append(c.Agents, a)
		if err := c.startHome(a, node); err != nil {
			return err
		}
	}
	for _, a := range c.Agents {
		select {
		case <-a.Leased():
		case <-time.After(time.Minute):
			return fmt.Errorf("the agent of %s got no lease", a.Name())
		}
	}
	return nil
}

func (c *Cluster) startHome(a *agent.Agent, node *config.Node[config.Host]) error {
	coordinators, err := client.New(client.Config{Coordinators: c.APIAddresses(), CurrentCA: node.Trust.Roots, CurrentToken: node.Trust.Pass, Dial: c.Dial})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	home := homes.Start(ctx, a, node.Trust, func() *client.Client { return coordinators }, c.logger)
	c.Homes = append(c.Homes, home)
	c.stopHomes = append(c.stopHomes, stop, home.Wait, func() { _ = coordinators.Close() })
	return nil
}

// Socket is where jobs reach a host's agent.
func (c *Cluster) Socket(host string) string { return filepath.Join(c.Host(host), c.Paths.Socket) }

// Leader waits for a member to lead, and returns its number.
func (c *Cluster) Leader(tb testing.TB) (leader int) {
	tb.Helper()
	Eventually(tb, "a leader", func() bool {
		for i, m := range c.Members {
			if m != nil && !c.network.severed(c.Coordinators[i].Raft) && m.Stats().Leading {
				leader = i
				return true
			}
		}
		return false
	})
	return leader
}

// Dial makes connections that Silence affects.
func (c *Cluster) Dial(ctx context.Context, kind, address string) (net.Conn, error) {
	return c.network.dialler("")(ctx, kind, address)
}

// dialForAgent leaves links between agents unwrapped, as they must be plain sockets.
func (c *Cluster) dialForAgent(ctx context.Context, kind, address string) (net.Conn, error) {
	if slices.ContainsFunc(c.Coordinators, func(m config.Coordinator) bool { return m.Agents == address }) {
		return c.Dial(ctx, kind, address)
	}
	return new(net.Dialer).DialContext(ctx, kind, address)
}

// Cut parts a member from the other members. Clients and agents still reach it.
func (c *Cluster) Cut(i int) { c.network.sever(c.Coordinators[i].Raft) }

// CutFromAgents parts a member from every agent. The other members and clients still reach it.
func (c *Cluster) CutFromAgents(i int) { c.network.sever(c.Coordinators[i].Agents) }

// Silence makes a member look paused to everyone: its connections stay open, and nothing passes.
func (c *Cluster) Silence(i int) {
	c.network.sever(c.Coordinators[i].Raft, c.Coordinators[i].API, c.Coordinators[i].Agents)
}

// Heal undoes every cut and Silence.
func (c *Cluster) Heal() { c.network.heal() }

// Log returns all that the cluster has logged.
func (c *Cluster) Log() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log.String()
}

type logWriter struct{ *Cluster }

func (w logWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.log.Write(line)
}

// StopAgents stops every agent, and heals the network.
func (c *Cluster) StopAgents() (err error) {
	for _, stop := range c.stopHomes {
		stop()
	}
	c.Heal()
	for _, a := range c.Agents {
		err = errors.Join(err, a.Close())
	}
	c.Agents, c.Homes, c.stopHomes = nil, nil, nil
	return err
}

// Close stops everything and removes the files.
func (c *Cluster) Close() error {
	err := c.StopAgents()
	for i := range c.Members {
		err = errors.Join(err, c.Stop(i))
	}
	return errors.Join(err, os.RemoveAll(string(c.Layout)))
}

// Eventually waits for something to hold. Its limit is there to end a broken test, and says nothing about speed.
func Eventually(tb testing.TB, what string, holds func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("gave up waiting for %s", what)
		}
	}
}
