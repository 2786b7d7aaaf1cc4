package control

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A largeCluster has three members, and the agent of host 0, which is linked to two of them.
type largeCluster struct {
	t         *testing.T
	linked    []*testMember
	unlinked  *testMember
	directory wire.Directory
	agent     *testAgent
}

func startLargeCluster(t *testing.T) *largeCluster {
	ca := trusttest.New(t)
	c := &largeCluster{t: t, directory: wire.Directory{Unlinked: 1, Version: wire.SetupVersion{Revision: 1}}}
	var members []*testMember
	for range 3 {
		members = append(members, startMember(t, ca, "127.0.0.1:0"))
		c.directory.Members = append(c.directory.Members, members[len(members)-1].address)
	}
	for h := range coflow.Host(100) {
		c.directory.Hosts = append(c.directory.Hosts, wire.HostEntry{Host: h, Name: fmt.Sprint("h", h)})
	}
	links := reach.Links(0, c.directory.Members, 1)
	for _, m := range members {
		m.publish(c.directory)
		if slices.Contains(links, m.address) {
			c.linked = append(c.linked, m)
		} else {
			c.unlinked = m
		}
	}
	c.agent = startAgent(t, ca.Agent(0), c.directory.Members...)
	expect(t, c.agent.directories, c.directory)
	eventually(t, "the agent keeps only its links", func() bool {
		return c.agent.Connected() == 2 && c.linked[0].Connected(0) && c.linked[1].Connected(0) && !c.unlinked.Connected(0)
	})
	return c
}

// A heldConn stops reading while its gate is locked.
type heldConn struct {
	net.Conn
	gate *sync.Mutex
}

func (c heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.gate.Lock()
	defer c.gate.Unlock()
	return n, err
}

// relay joins a follower to a leader. The leader hears nothing while gate is locked.
func (c *largeCluster) relay(follower, leader *testMember) (gate *sync.Mutex, stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	near, far := net.Pipe()
	gate = new(sync.Mutex)
	var running sync.WaitGroup
	running.Go(func() { _ = follower.Relay(ctx, near) })
	running.Go(func() { _ = leader.ServeRelay(ctx, heldConn{far, gate}) })
	stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(stop)
	return gate, stop
}

func TestAFollowerRelaysReportsLeasesAndTheDirectory(t *testing.T) {
	c := startLargeCluster(t)
	leader, follower := c.unlinked, c.linked[0]
	c.relay(follower, leader)
	leader.Lead(0, 0, 1)
	expect(t, c.agent.leaders, follower.address)
	if hello := next(t, leader.hellos); hello.Address != "data:1" {
		t.Errorf("hello is %+v", hello)
	}
	exchange(t, c.agent, 0, leader, 1)
	if !leader.Runs(0, 0) || leader.Connected(0) {
		t.Error("the leader should know the agent, and only through the relay")
	}
	if heard := leader.Heard(); heard != 1 {
		t.Errorf("the leader counts %d hosts as heard, and might hand over to its relay", heard)
	}

	c.directory.Version.Revision++
	c.directory.Hosts = c.directory.Hosts[:50]
	follower.publish(c.directory)
	expect(t, c.agent.directories, c.directory)

	c.agent.Report(&wire.Report{Host: 5})
	eventually(t, "a report for another host is refused", func() bool { return leader.Stats().Refused == 1 })
	exchange(t, c.agent, 0, leader, 2)

	c.agent.stop()
	eventually(t, "the leader knows that the agent has gone", func() bool { return !leader.Runs(0, 0) })
}

func TestAnAgentLeavesARelayThatEndsOrFallsSilent(t *testing.T) {
	c := startLargeCluster(t)
	leader, first, second := c.unlinked, c.linked[0], c.linked[1]
	_, stop := c.relay(first, leader)
	leader.Lead(0, 0, 1)
	expect(t, c.agent.leaders, first.address)
	gate, _ := c.relay(second, leader)
	stop()
	expect(t, c.agent.leaders, second.address)
	exchange(t, c.agent, 0, leader, 1)

	gate.Lock()
	defer gate.Unlock()
	c.relay(first, leader)
	expect(t, c.agent.leaders, first.address)
	exchange(t, c.agent, 0, leader, 2)
}

func TestASilentLeaderIsSparedAFullReport(t *testing.T) {
	c := startLargeCluster(t)
	leader, follower := c.linked[0], c.linked[1]
	leader.Lead(0, 0, 1)
	expect(t, c.agent.leaders, leader.address)
	c.relay(follower, leader)
	// The agent goes to the relay, and only its return from there brings a full report.
	expect(t, c.agent.leaders, leader.address)
}

func TestAnAgentPrefersTheLeadersOwnConnection(t *testing.T) {
	c := startLargeCluster(t)
	c.relay(c.linked[0], c.linked[1])
	c.linked[1].Lead(0, 0, 1)
	eventually(t, "the agent reports to the leader itself", func() bool { return c.agent.Leader() == c.linked[1].address })
	exchange(t, c.agent, 0, c.linked[1], 1)
}

func TestAnAgentWhoseLinksHaveFailedDialsTheOtherMembers(t *testing.T) {
	c := startLargeCluster(t)
	c.unlinked.Lead(0, 0, 1)
	c.linked[0].stop()
	c.linked[1].stop()
	expect(t, c.agent.leaders, c.unlinked.address)
	exchange(t, c.agent, 0, c.unlinked, 1)
}
