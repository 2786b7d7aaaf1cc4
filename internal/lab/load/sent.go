package load

import (
	"context"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Every executor reads, at the same ticks of the machine's clock, how many new bytes its TCP has put out. No link has yet
// shaped or dropped those. The drivers' process sums the readings by port.

// SentWindow is the span over which those sums are taken.
const SentWindow = 100 * time.Millisecond

// ticksPerWindow says how finely that window slides. An excess that straddles two windows can pass in both, so it does not
// fall among many hosts, although their readings take the cores that are being measured.
const ticksPerWindow = 10

// A sentReading is what one host had sent at some moment between two times.
type sentReading struct {
	Tick         int64
	Began, Ended coflow.Time
	Totals       []coflow.Bytes // by destination
}

// watchSent calls tell with a reading for every tick, until ctx ends. A late one stands for all the ticks that it has missed.
func watchSent(ctx context.Context, pool *TCPPool, hosts int, alarms *alarms, tell func([]sentReading)) {
	period := SentWindow / ticksPerWindow
	counter := sentCounter{pool: pool, totals: make([]coflow.Bytes, hosts)}
	var untold []sentReading
	for tick := clock.Now() / period; alarms.await(ctx, tick*period); {
		for reading := counter.read(); tick*period <= reading.Began; tick++ {
			reading.Tick = int64(tick)
			untold = append(untold, reading)
		}
		if len(untold) >= int(updatePeriod/period) {
			tell(untold)
			untold = nil
		}
	}
	tell(untold)
}

// A sentCounter sums a pool's connections by destination.
type sentCounter struct {
	pool        *TCPPool
	connections []sentCount
	totals      []coflow.Bytes
}

type sentCount struct {
	conn  *pooledConn
	turns uint32 // This was the connection's count before the last reading.
	bytes coflow.Bytes
}

func (s *sentCounter) read() sentReading {
	began := clock.Now()
	for _, conn := range s.pool.sendersSince(len(s.connections)) {
		s.connections = append(s.connections, sentCount{conn: conn})
	}
	for i := range s.connections {
		c := &s.connections[i]
		if turns := c.conn.turns.Load(); turns != c.turns || turns%2 == 1 {
			sent := max(netns.Sent(c.conn.socket.TCPConn), c.bytes)
			s.totals[c.conn.peer] += sent - c.bytes
			c.turns, c.bytes = turns, sent
		}
	}
	return sentReading{Began: began, Ended: clock.Now(), Totals: slices.Clone(s.totals)}
}

// A sentLedger holds each host's readings until those of all others have come.
type sentLedger [][]sentReading

func (l sentLedger) add(host int, readings []sentReading, see func(coflow.Time, coflow.Host, coflow.Side, coflow.Rate)) {
	l[host] = append(l[host], readings...)
	for !slices.ContainsFunc(l, func(readings []sentReading) bool { return len(readings) <= ticksPerWindow }) {
		oldest, newest := l[0][0].Tick, l[0][0].Tick
		for _, readings := range l {
			oldest, newest = min(oldest, readings[0].Tick), max(newest, readings[0].Tick)
		}
		if oldest == newest {
			l.sumWindow(see)
		}
		for h, readings := range l {
			if readings[0].Tick == oldest {
				l[h] = readings[1:]
			}
		}
	}
}

// sumWindow times each port's bytes from outside all the readings that counted them, so a late reading makes it err low.
func (l sentLedger) sumWindow(see func(coflow.Time, coflow.Host, coflow.Side, coflow.Rate)) {
	type port struct {
		bytes    coflow.Bytes
		from, to coflow.Time
	}
	ports := slices.Repeat([][2]port{{{from: coflow.Never}, {from: coflow.Never}}}, len(l))
	for src, readings := range l {
		first, last := readings[0], readings[ticksPerWindow]
		for dst, total := range last.Totals {
			if n := total - first.Totals[dst]; n > 0 {
				for _, p := range [...]*port{&ports[src][coflow.Egress], &ports[dst][coflow.Ingress]} {
					*p = port{p.bytes + n, min(p.from, first.Began), max(p.to, last.Ended)}
				}
			}
		}
	}
	for host, sides := range ports {
		for side, p := range sides {
			see(l[host][ticksPerWindow].Ended, coflow.Host(host), coflow.Side(side), coflow.Rate(float64(p.bytes)/max(p.to-p.from, SentWindow).Seconds()))
		}
	}
}
