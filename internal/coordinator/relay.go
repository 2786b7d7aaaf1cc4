package coordinator

import (
	"context"
	"net"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// unlinked is how many members each agent leaves out. It is 0 in a small cluster, which needs no relays.
func (c *Coordinator) unlinked() int {
	return reach.Unlinked(len(c.Setup().Hosts), len(c.replica.Members()))
}

// relayToLeader keeps a relay to the leader for as long as this member follows in a large cluster.
func (c *Coordinator) relayToLeader() {
	for c.ctx.Err() == nil {
		leader, changed := c.replica.Leader()
		ctx, cancel := context.WithCancel(c.ctx)
		c.running.Go(func() {
			defer cancel()
			select {
			case <-changed:
			case <-ctx.Done():
			}
		})
		c.relayTo(ctx, leader)
		clock.Pause(ctx, retryPause)
		cancel()
	}
}

func (c *Coordinator) relayTo(ctx context.Context, leader replica.Member) {
	if leader.Name == "" || leader.Name == c.node.Self.Name {
		<-ctx.Done()
		return
	}
	for c.unlinked() == 0 {
		if !clock.Pause(ctx, housekeepingPeriod) {
			return
		}
	}
	conn, err := c.dialMember(ctx, leader, protocolRelay)
	if err == nil {
		err = c.agentServer.Relay(ctx, conn)
	}
	if ctx.Err() == nil {
		c.log.Debug("cannot relay to the leader", "leader", leader.Name, "error", err)
	}
}

// serveRelays takes the other members' relays until this member stops.
func (c *Coordinator) serveRelays(listener net.Listener) {
	defer context.AfterFunc(c.ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		c.running.Go(func() { _ = c.agentServer.ServeRelay(c.ctx, conn) }) // The follower dials again.
	}
}
