package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// wantedMembers returns the addresses to dial. In a small cluster those are all that the agent knows. It keeps the configured
// ones, since the directory's may be out of date or out of reach. In a large cluster it dials only its own links, unless all
// of those have failed.
func (c *Client) wantedMembers() []string {
	d := &c.directoryCopy.directory
	links := reach.Links(c.config.Host, d.Members, int(d.Unlinked))
	if d.Unlinked > 0 && slices.ContainsFunc(links, func(address string) bool { return !c.failed[address] }) {
		return links
	}
	return slices.Concat(c.config.Members, d.Members)
}

// SetMembers replaces the Members of the client's configuration.
func (c *Client) SetMembers(addresses []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.config.Members = addresses
	c.dialMembers()
}

// SetAliases has the client connect anew if they have changed, since only a hello tells of them.
func (c *Client) SetAliases(aliases string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if aliases == c.config.Aliases {
		return
	}
	c.config.Aliases = aliases
	for _, s := range c.sessions {
		s.conn.NetConn().Close()
	}
}

// dialMembers starts and stops connections to match wantedMembers.
func (c *Client) dialMembers() {
	if c.ctx == nil || c.ctx.Err() != nil {
		return
	}
	wanted := c.wantedMembers()
	for address, stop := range c.dialing {
		if !slices.Contains(wanted, address) {
			stop()
			delete(c.dialing, address)
			delete(c.failed, address)
		}
	}
	for address := range c.unheard {
		if !slices.Contains(wanted, address) {
			c.heard(address)
		}
	}
	for _, address := range wanted {
		if c.dialing[address] == nil {
			ctx, stop := context.WithCancel(c.ctx)
			c.dialing[address] = stop
			c.running.Go(func() { c.keepConnected(ctx, address) })
		}
	}
}

// leadsToLeader reports whether a session goes to the member with the highest claim ever made, or to one that relays to it.
// A deposed leader that is paused or cut off still claims its old term, and so can neither keep the agent nor win it back.
func (c *Client) leadsToLeader(s *session) bool {
	return s.claim == c.newest && s.claim != wire.Fence{}
}

// followNewestLeader finds a way to the leader if the agent has none. It prefers the leader's own connection.
func (c *Client) followNewestLeader() {
	if c.leader.Load() != nil || c.ctx.Err() != nil {
		return
	}
	i := slices.IndexFunc(c.sessions, func(s *session) bool { return c.leadsToLeader(s) && !s.relays })
	if i < 0 {
		i = slices.IndexFunc(c.sessions, c.leadsToLeader)
	}
	if i >= 0 {
		c.follow(c.sessions[i])
		c.config.OnLeader()
	}
}

// leaveRelayFor moves to the leader's own connection, whose claim has come later than a relay's. The relay still delivers
// what it has, so no full report is due.
func (c *Client) leaveRelayFor(s *session) {
	if present := c.leader.Load(); present != nil && present.relays && c.leadsToLeader(s) && !s.relays {
		c.follow(s)
	}
}

func (c *Client) follow(s *session) {
	c.sendHello(s)
	c.leader.Store(s)
	c.answeredAt = clock.Now()
	c.config.Log.Info("following a leader", "address", s.address, "term", s.claim.Term, "relayed", s.relays)
}

// avoidSilence tries the next way to the leader whenever leases stop, until the client stops. A member that is paused, or cut
// off from the agent, says nothing of that.
func (c *Client) avoidSilence() {
	for wait := time.Duration(0); clock.Pause(c.ctx, wait); {
		c.mu.Lock()
		life := cmp.Or(c.leaseLife, coflow.DefaultSettings().Lease)
		patience := reach.Patience(life)
		wait = c.answeredAt + patience - clock.Now()
		if wait <= 0 {
			c.tryNextWay()
			wait = patience
		}
		wait = min(wait, c.askForBridge(clock.Now(), life))
		c.mu.Unlock()
	}
}

// tryNextWay calls for a full report only on leaving a relay. A silent leader is more likely slow, and every host's full report
// would slow it further. It asks for one if any report was lost.
func (c *Client) tryNextWay() {
	present := c.leader.Load()
	if present == nil {
		return
	}
	i := slices.Index(c.sessions, present)
	for _, s := range slices.Concat(c.sessions[i+1:], c.sessions[:i]) {
		if c.leadsToLeader(s) && (s.relays || present.relays) {
			c.follow(s)
			if present.relays {
				c.config.OnLeader()
			}
			return
		}
	}
}
