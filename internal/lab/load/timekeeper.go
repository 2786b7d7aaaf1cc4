package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	// absence is how long a player may be silent before the others start without it.
	absence = 30 * time.Second
	// desertion is how long a player or the timekeeper may be silent before the others finish without it. They then close
	// their connections, which would fail the coflows of a host that is only overloaded.
	desertion = 5 * time.Minute
	// mostAbsent keeps their list within a datagram. No more than one host in ten may be absent either.
	mostAbsent = 100
)

type heartbeat struct {
	Sent     coflow.Time
	Origin   coflow.Time // as far as the caller knows
	Finished bool
}

type answer struct {
	Sent, Now coflow.Time // as in the heartbeat, and by the timekeeper's clock
	Start
	Over bool
}

// A Start is the timekeeper's decision to begin a run.
type Start struct {
	Origin coflow.Time   // the workload's time 0 by its clock, or 0 while it waits for players
	Absent []coflow.Host `json:",omitempty"` // their flows are left out of the workload
}

// A timekeeper decides when a run starts and ends.
type timekeeper struct {
	notBefore  coflow.Time
	heartbeats []heartbeat // each player's latest, with Sent made the time at which it came
	newest     coflow.Time // when a player last called for the first time
	start      Start
}

// heartbeatPeriod is longer among many hosts, since the timekeeper's host may have one core.
func heartbeatPeriod(hosts int) time.Duration {
	return min(time.Second, max(100*time.Millisecond, time.Duration(hosts)*2*time.Millisecond))
}

// leadIn is from the timekeeper's decision until it takes effect: long enough for many heartbeats, should some be lost or slow.
func leadIn(hosts int) time.Duration { return 3*time.Second + 7*heartbeatPeriod(hosts) }

// answer is nil for a player of the run before this one or of the next, since runs in a row overlap.
func (c *timekeeper) answer(from coflow.Host, called heartbeat, now coflow.Time) *answer {
	if called.Origin != c.start.Origin && (called.Origin != 0 || c.heartbeats[from].Origin != 0) {
		return nil
	}
	if c.heartbeats[from].Sent == 0 {
		c.newest = now
	}
	c.heartbeats[from] = heartbeat{now, called.Origin, called.Finished}
	if hosts := len(c.heartbeats); c.start.Origin == 0 {
		absent := c.absent(now)
		waited := now >= max(c.newest+absence, c.notBefore-leadIn(hosts))
		if len(absent) == 0 || waited && len(absent) <= min(mostAbsent, hosts/10) {
			c.start = Start{max(now+leadIn(hosts), c.notBefore), absent}
		}
	}
	playing := func(last heartbeat) bool { return last.Sent != 0 && !last.Finished && now-last.Sent < desertion }
	return &answer{called.Sent, now, c.start, c.start.Origin != 0 && !slices.ContainsFunc(c.heartbeats, playing)}
}

func (c *timekeeper) absent(now coflow.Time) (hosts []coflow.Host) {
	for h, last := range c.heartbeats {
		if last.Sent == 0 || now-last.Sent >= absence/3 {
			hosts = append(hosts, coflow.Host(h))
		}
	}
	return hosts
}

// A Reading compares this machine's clock with the timekeeper's.
type Reading struct {
	At     coflow.Time   // by this machine's
	Offset time.Duration // this machine's less the timekeeper's, give or take half of RoundTrip
	// RoundTrip is that of the heartbeat.
	RoundTrip time.Duration
}

func best(readings []Reading) Reading {
	return slices.MinFunc(readings, func(a, b Reading) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
}

func (c *Exchange) hear(a *answer, now coflow.Time) {
	if c.latest.Origin == 0 && len(a.Absent) > 0 {
		c.player.workload.LeaveOut(a.Absent)
	}
	c.latest = *a
	c.answered = now
	trip := now - a.Sent
	c.readings = append(c.readings, Reading{now, now - trip/2 - a.Now, trip})
}

// sendHeartbeats sends few while coflows arrive, since the timekeeper's host has its share of them to carry too.
func (c *Exchange) sendHeartbeats(ctx context.Context) {
	for period := heartbeatPeriod(len(c.Peers)); sleep(ctx, period/2+rand.N(period)); {
		c.mu.Lock()
		sent := heartbeat{clock.Now(), c.latest.Origin, c.finished}
		period = heartbeatPeriod(len(c.Peers))
		if c.origin != 0 && sent.Sent < c.origin+c.player.workload.Span() {
			period *= 8
		}
		if c.Self == 0 {
			c.hear(c.timekeeper.answer(0, sent, sent.Sent), sent.Sent)
		}
		c.mu.Unlock()
		if c.Self != 0 {
			c.post(0, c.seal(datagram{Heartbeat: &sent}))
		}
	}
}

func (c *Exchange) until(ctx context.Context, done func() bool) bool {
	for sleep(ctx, 250*time.Millisecond) {
		c.mu.Lock()
		ok := done()
		c.mu.Unlock()
		if ok {
			return true
		}
	}
	return false
}

// AwaitPlayers reports whether the timekeeper has named a start before ctx ended. All who take part have then joined.
func (c *Exchange) AwaitPlayers(ctx context.Context) bool {
	return c.until(ctx, func() bool { return c.latest.Origin != 0 })
}

// Gather returns shortly before the start, with the workload's time 0 by this machine's clock. It waits so long in order
// to have many readings, for the first may have taken seconds.
func (c *Exchange) Gather(ctx context.Context) (origin coflow.Time, start Start, err error) {
	ready := c.until(ctx, func() bool {
		if c.latest.Origin != 0 {
			origin = c.latest.Origin + best(c.readings).Offset
		}
		return origin != 0 && clock.Now() > origin-2*time.Second
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case slices.Contains(c.latest.Absent, c.Self):
		err = errors.New("this host came too late, and the others play without it")
	case ready:
		c.origin = origin
		c.early = best(c.readings)
	case c.answered == 0:
		err = fmt.Errorf("host 0 does not answer at %v: start it too, with the same workload, scale, policy and token", c.Peers[0])
	case origin != 0:
		err = fmt.Errorf("waiting for the start: %w", context.Cause(ctx))
	case c.Self == 0:
		absent := c.timekeeper.absent(clock.Now())
		err = fmt.Errorf("%d hosts have not joined, such as %v: start every host with the same workload, scale, policy and token", len(absent), absent[:min(10, len(absent))])
	default:
		err = errors.New("too few hosts have joined: host 0 tells which are missing")
	}
	return origin, c.latest.Start, err
}

// Leave says that this player's own coflows have ended, and waits until the others need its host no more.
func (c *Exchange) Leave(ctx context.Context) {
	c.until(ctx, func() bool {
		c.finished = true
		return c.latest.Over || clock.Now()-c.answered > desertion
	})
	if c.Self == 0 {
		sleep(ctx, 500*time.Millisecond+12*heartbeatPeriod(len(c.Peers))) // to tell them all
	}
}

// Readings returns the best comparison with the timekeeper's clock from before the start, and that from the last third of
// the time since.
func (c *Exchange) Readings() (early, late Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.answered - max(0, c.answered-c.origin)/3
	return c.early, best(c.readings[slices.IndexFunc(c.readings, func(r Reading) bool { return r.At >= from }):])
}
