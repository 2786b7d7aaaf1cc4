package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A milestone is a step of one coflow, which one host awaits of others.
type milestone struct {
	Index int
	Step  step
}

type step uint8

const (
	handedOver step = iota // The owner awaits this of the coflow's hosts.
	wordGiven              // The owner awaits this of the receivers.
	wordHeard              // A receiver awaits this of the owner.
)

// A poll is that wait.
type poll struct {
	left     []coflow.Host
	answered chan struct{} // It is closed once no host is left.
}

// spread sends a hand-over to the coflow's other hosts. The senders come first, since the receivers have nothing to do until
// they hear from them. For connections, the channel is closed once every receiver has given its word.
func (c *Exchange) spread(ctx context.Context, q handOver) (received <-chan struct{}) {
	if q.Admission.Connections {
		received = c.expect(milestone{q.Index, wordGiven}, c.hostsOf(q.Index, coflow.Ingress)).answered
		c.tasks.Go(func() { c.giveWord(ctx, c.Self, q.Index) })
	}
	hosts := slices.DeleteFunc(c.hostsOf(q.Index, coflow.Egress, coflow.Ingress), func(h coflow.Host) bool { return h == c.Self })
	c.poll(ctx, milestone{q.Index, handedOver}, hosts, func() datagram {
		return datagram{HandOver: &handOver{q.Index, q.Admission, q.Due - clock.Now()}}
	})
	return received
}

// takeHandOver starts this host's tasks once, however often the hand-over comes.
func (c *Exchange) takeHandOver(ctx context.Context, owner coflow.Host, q handOver) {
	m := milestone{q.Index, handedOver}
	if c.handed[q.Index] {
		c.acknowledge(owner, m)
		return
	}
	c.handed[q.Index] = true
	time.AfterFunc(ackDelay, func() { c.acknowledge(owner, m) })
	c.tasks.Go(func() {
		c.player.open(ctx, q)
		if q.Admission.Connections {
			c.giveWord(ctx, owner, q.Index)
		}
	})
}

// giveWord tells a coflow's owner once its receivers here, if there are any, have all ended well.
func (c *Exchange) giveWord(ctx context.Context, owner coflow.Host, index int) {
	if slices.Contains(c.hostsOf(index, coflow.Ingress), c.Self) && c.player.awaitReceivers(ctx, index) {
		c.poll(ctx, milestone{index, wordHeard}, []coflow.Host{owner}, func() datagram { return datagram{Word: &index} })
	}
}

// hostsOf lists a coflow's hosts, side by side.
func (c *Exchange) hostsOf(index int, sides ...coflow.Side) (hosts []coflow.Host) {
	listed := make([]bool, len(c.Peers))
	for _, side := range sides {
		for _, f := range c.player.workload.Coflows[index].Flows {
			if h := [...]coflow.Host{coflow.Egress: f.Src, coflow.Ingress: f.Dst}[side]; !listed[h] {
				listed[h] = true
				hosts = append(hosts, h)
			}
		}
	}
	return hosts
}

func (c *Exchange) expect(m milestone, hosts []coflow.Host) *poll {
	p := &poll{hosts, make(chan struct{})}
	if len(hosts) == 0 {
		close(p.answered)
		return p
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.polls[m] = p
	return p
}

// poll sends a request to the hosts, and repeats it in the background to those that have not acknowledged it.
func (c *Exchange) poll(ctx context.Context, m milestone, hosts []coflow.Host, request func() datagram) {
	p := c.expect(m, hosts)
	tell := func(pick func(*poll, coflow.Time) []coflow.Host) (more bool) {
		c.mu.Lock()
		picked, more := pick(p, clock.Now()), len(p.left) > 0
		c.mu.Unlock()
		if len(picked) > 0 {
			sealed := c.seal(request())
			for _, h := range picked {
				c.post(h, sealed)
			}
		}
		return more
	}
	tell(c.pickAll)
	c.tasks.Go(func() {
		// The waits vary, so that one poll does not always take a silent host's turn from another.
		for wait := firstRepeat; sleep(ctx, wait+rand.N(wait/2)) && tell(c.pickForRepeat); {
			wait = min(2*wait, lastRepeat)
		}
	})
}

func (c *Exchange) pickAll(p *poll, _ coflow.Time) []coflow.Host {
	c.traffic.Requests += len(p.left)
	return slices.Clone(p.left)
}

func (c *Exchange) pickForRepeat(p *poll, now coflow.Time) (picked []coflow.Host) {
	for _, h := range p.left {
		if now >= c.repeatAt[h] {
			c.repeatAt[h] = now + repeatGap
			picked = append(picked, h)
		}
	}
	c.traffic.Repeats += len(picked)
	return picked
}

// Traffic counts the tickets and words that a player has sent. Many repeats mean that the test bed was losing or delaying them.
type Traffic struct {
	Requests int `json:"requests"`
	Repeats  int `json:"repeats"`
}

// Traffic may be called at any time.
func (c *Exchange) Traffic() Traffic {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.traffic
}

func (c *Exchange) takeAck(from coflow.Host, m milestone) {
	c.repeatAt[from] = 0
	p := c.polls[m]
	if p == nil {
		return
	}
	p.left = slices.DeleteFunc(p.left, func(h coflow.Host) bool { return h == from })
	if len(p.left) == 0 {
		close(p.answered)
		delete(c.polls, m)
	}
}

func (c *Exchange) acknowledge(to coflow.Host, m milestone) { c.post(to, c.seal(datagram{Ack: &m})) }
