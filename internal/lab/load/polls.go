package load

import (
	"context"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A milestone is an event of one coflow, which its owner awaits on other hosts.
type milestone struct {
	Index int
	Event event
}

// A poll is that wait.
type poll struct {
	left     []coflow.Host
	answered chan struct{} // It is closed once no host is left.
}

// spread sends a hand-over to the coflow's other hosts. The senders come first, since the receivers have nothing to do until
// they hear from them.
func (c *Exchange) spread(ctx context.Context, q handOver) <-chan struct{} {
	hosts := slices.DeleteFunc(c.hostsOf(q.Index, coflow.Egress, coflow.Ingress), func(h coflow.Host) bool { return h == c.Self })
	return c.poll(ctx, milestone{q.Index, allOpened}, hosts, func() datagram {
		return datagram{HandOver: &handOver{q.Index, q.Admission, q.Due - clock.Now()}}
	})
}

func (c *Exchange) askReceivers(ctx context.Context, index int) <-chan struct{} {
	return c.poll(ctx, milestone{index, allReceived}, c.hostsOf(index, coflow.Ingress), func() datagram { return datagram{Query: &index} })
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

// poll sends a request to the hosts, and sees in the background to those that miss it. The channel is closed once all have answered.
func (c *Exchange) poll(ctx context.Context, m milestone, hosts []coflow.Host, request func() datagram) <-chan struct{} {
	p := &poll{hosts, make(chan struct{})}
	if len(hosts) == 0 {
		close(p.answered)
		return p.answered
	}
	c.mu.Lock()
	c.polls[m] = p
	c.mu.Unlock()
	tell := func() bool {
		c.mu.Lock()
		left := slices.Clone(p.left)
		c.mu.Unlock()
		sealed := c.seal(request())
		for _, h := range left {
			c.post(h, sealed)
		}
		return len(left) > 0
	}
	tell()
	c.tasks.Go(func() {
		for wait := firstRepeat; sleep(ctx, wait) && tell(); {
			wait = min(2*wait, lastRepeat)
		}
	})
	return p.answered
}

func (c *Exchange) takeAck(from coflow.Host, m milestone) {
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

// acknowledge calls reach once, however often the request comes. It answers when that has succeeded, and each copy after that.
func (c *Exchange) acknowledge(owner coflow.Host, m milestone, reach func() bool) {
	answer := func() { c.post(owner, c.seal(datagram{Ack: &m})) }
	if reached, asked := c.reached[m]; asked {
		if reached {
			answer()
		}
		return
	}
	awaited := c.player.awaitsOpening(m.Index)
	c.reached[m] = !awaited
	if !awaited {
		time.AfterFunc(ackDelay, answer)
	}
	c.tasks.Go(func() {
		if reach() && awaited {
			answer()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.reached[m] = true
		}
	})
}
