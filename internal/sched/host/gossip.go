package host

import "github.com/shufflefair/shufflefair/internal/coflow"

// A coflow's queue follows its busiest port, by the bytes that have passed it and those that are buffered for it. Every
// message carries the most that its author knows of any port, so both ends of a flow agree on the queue within a round
// trip, and the leader need not hurry to tell them.
// For an inferred coflow the figure is its author's score; see inferred.go.

// maxBuffered bounds what one flow counts for, so that no client's word can overflow a port's sum.
const maxBuffered = 100 * coflow.GB

// busiest is the most of a coflow's bytes that this host knows one port to have carried or to have had waiting.
func (c *hostCoflow) busiest() coflow.Bytes {
	if c.burst != nil {
		return c.ownScore()
	}
	return max(c.busiestKnown, c.ports[coflow.Egress].Bytes, c.ports[coflow.Ingress].Bytes)
}

// hearBusiest takes a figure for a coflow's busiest port.
func (cs *Coflows) hearBusiest(c *hostCoflow, n coflow.Bytes) {
	if c.burst != nil {
		if c.burst.Hear(n) {
			cs.demoteInferred(c)
		}
		return
	}
	if !c.ticketed || n <= c.busiestKnown {
		return
	}
	c.busiestKnown = n
	for side, g := range cs.gates {
		g.HearBusiest(&c.ports[side].gated, c.ticket.Inherited+n)
	}
}

// setBuffered says how many of a flow's bytes wait at its sender. So a large coflow leaves the top queues before it has
// used them. A connection whose reader has stopped must not weigh on its source's later bursts.
func (p *hostPort) setBuffered(now coflow.Time, f *flow, n coflow.Bytes) {
	n = min(max(n, 0), maxBuffered)
	if !p.terms.Rules().TakesHints() || f.ended || f.coflow.burst != nil && f.ready == f.offset {
		n = 0
	}
	pc := f.portCoflow()
	growth := n - f.buffered
	f.buffered = n
	pc.Buffered += growth
	if growth <= 0 {
		return
	}
	if f.coflow.burst != nil {
		p.coflows.demoteInferred(f.coflow)
		return
	}
	queue := pc.gated.Queue()
	p.coflows.hearBusiest(f.coflow, pc.Bytes+pc.Buffered)
	if pc.gated.Queue() != queue {
		p.coflows.noteRankChanged(now, f.coflow)
	}
}
