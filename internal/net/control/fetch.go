package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// An agent takes the leader's directory whatever its version, since the cluster may have been founded anew. From anyone
// else it takes only a newer one. Members apply nothing that is not committed, so a member that is behind does no harm.

// minorityPatience is how long a member may stay silent after a majority has answered, before it counts as unreachable.
// A restarted agent's flows stand still meanwhile. See journal/bugs/scheduling/a-silent-member-held-up-a-restarted-agent.md.
const minorityPatience = 100 * time.Millisecond

// CaughtUp is closed once every member has either proved unreachable, or has no newer directory than the agent.
func (c *Client) CaughtUp() <-chan struct{} { return c.caughtUp }

// Offer replaces the directory with one that came from a peer, if that is newer. The caller must have checked its signature.
func (c *Client) Offer(d wire.Directory) {
	offered := directoryCopy{directory: d, digests: paginate(d).digests}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.prefers(d) {
		c.adopt(offered)
	}
}

// prefers reports whether a directory that is not the leader's should replace the agent's. None leads it out of its leader's life.
func (c *Client) prefers(d wire.Directory) bool {
	leader := c.leader.Load()
	return d.Version.After(c.directoryCopy.directory.Version) && (leader == nil || !leader.life.Differs(d.Life))
}

func (c *Client) adopt(r directoryCopy) {
	c.directoryCopy = r
	c.dialMembers()
	c.config.OnDirectory(r.directory)
}

// sendHello tells a member which pages the agent holds, and so asks for the others.
func (c *Client) sendHello(s *session) {
	s.base = new(c.directoryCopy)
	s.pages = nil
	hello := &wire.Hello{Address: c.config.Address, Aliases: c.config.Aliases, Build: c.config.Build, Protocols: compat.Supported(), Pages: c.directoryCopy.digests}
	if s.offered != nil && s.offered.Whole == wholeDigest(hello.Pages) {
		hello.Pages, hello.Whole = nil, s.offered.Whole
	}
	s.hello.Store(hello)
	clock.Wake(s.wake)
}

func (c *Client) takeVersion(s *session, body []byte) error {
	s.offered = new(wire.Offer)
	err := s.offered.Decode(body)
	if err == nil {
		c.askFollowers()
	}
	return err
}

// askFollowers asks the followers that are ahead of the agent for their directory, unless a leader will send its own.
func (c *Client) askFollowers() {
	for _, s := range c.sessions {
		switch {
		case s.offered == nil:
		case !s.offered.Version.After(c.directoryCopy.directory.Version):
			c.answered(s.address)
		case c.leader.Load() == nil && s.claim == wire.Fence{} && s.base == nil:
			c.sendHello(s)
		}
	}
}

// answered notes that a member has said that it has no newer directory.
func (c *Client) answered(address string) {
	if !c.unheard[address] {
		return
	}
	c.heard(address)
	c.quorum--
	if c.quorum == 0 && len(c.unheard) > 0 {
		c.running.Go(func() {
			if clock.Pause(c.ctx, minorityPatience) {
				c.GiveUpOnSilent()
			}
		})
	}
}

// GiveUpOnSilent leaves only the connected members to be waited for. Those may be sending a newer directory.
func (c *Client) GiveUpOnSilent() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for address := range c.unheard {
		if !slices.ContainsFunc(c.sessions, func(s *session) bool { return s.address == address }) {
			c.heard(address)
		}
	}
}

// heard notes that a member has nothing to add, or cannot be reached.
func (c *Client) heard(address string) {
	if !c.unheard[address] {
		return
	}
	delete(c.unheard, address)
	if len(c.unheard) == 0 {
		close(c.caughtUp)
	}
}

func (c *Client) takePage(s *session, body []byte) error {
	var page wire.Page
	if err := page.Decode(body); err != nil {
		return err
	}
	s.pages = append(s.pages, page)
	if len(s.pages) > maxPages {
		return fmt.Errorf("%w: a directory of over %d pages", wire.ErrMalformed, maxPages)
	}
	if !page.Last {
		return nil
	}
	next, err := s.base.with(s.pages)
	if err != nil {
		return err
	}
	s.pages = nil
	s.base = &next
	if s.claim == (wire.Fence{}) {
		s.base = nil // A follower answers only once.
	}
	// A relay may be behind its leader, so its older directory counts only if the agent's is of another life.
	sameLife := !s.life.Differs(c.directoryCopy.directory.Life) || s.life.Differs(next.directory.Life)
	if c.leader.Load() == s && !(s.relays && sameLife) || c.prefers(next.directory) {
		c.adopt(next)
	}
	c.askFollowers()
	return nil
}
