package load

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

// Each port's connections are read every sentPeriod, unless that would take over a third of a core.
const sentPeriod = 10 * time.Millisecond

// WatchSent calls see with the rate of each port over sliding windows, until ctx ends. It counts the new bytes that the
// senders' TCP has put out, which no link has yet shaped or dropped. On an ingress port, those are summed over the senders.
func (t *ClaimedTCP) WatchSent(ctx context.Context, window time.Duration, see func(coflow.Host, coflow.Side, coflow.Rate)) {
	ports := make([][2]sentPort, t.scheduled.Workload.Hosts)
	known := 0
	for took := time.Duration(0); sleep(ctx, max(sentPeriod, 2*took)); {
		began := time.Now()
		for _, pair := range t.madeSince(known) {
			for side, host := range pair.hosts {
				ports[host][side].add(pair)
			}
			known++
		}
		for host := range ports {
			for side := range ports[host] {
				if rate, full := ports[host][side].read(window); full {
					see(coflow.Host(host), coflow.Side(side), rate)
				}
			}
		}
		took = time.Since(began)
	}
}

// A sentPort sums the connections that pass one port.
type sentPort struct {
	connections []sentCount
	total       coflow.Bytes
	meter       netns.Meter
}

type sentCount struct {
	pair      *tcpPair
	handOvers uint32 // This was the pair's count before the last reading.
	bytes     coflow.Bytes
}

// add leaves out what a new connection has sent already, since that may belong to an earlier window.
func (p *sentPort) add(pair *tcpPair) {
	p.connections = append(p.connections, sentCount{pair: pair, bytes: netns.Sent(pair.sender)})
}

func (p *sentPort) read(window time.Duration) (_ coflow.Rate, full bool) {
	began := time.Now()
	for i := range p.connections {
		c := &p.connections[i]
		if handOvers := c.pair.handOvers.Load(); handOvers != c.handOvers || handOvers%2 == 1 {
			sent := max(netns.Sent(c.pair.sender), c.bytes)
			p.total += sent - c.bytes
			c.handOvers, c.bytes = handOvers, sent
		}
	}
	return p.meter.Add(began, p.total, window)
}
