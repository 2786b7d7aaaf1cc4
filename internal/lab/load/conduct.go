package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// absence is how long a player or the conductor may be silent before the others start or finish without it.
	absence = 30 * time.Second
	// mostAbsent keeps their list within a datagram. No more than one host in ten may be absent either.
	mostAbsent = 100
)

type call struct {
	Sent     coflow.Time
	Origin   coflow.Time // as far as the caller knows
	Finished bool
}

type answer struct {
	Sent, Now coflow.Time // as in the call, and by the conductor's clock
	Start
	Over bool
}

// A Start is the conductor's word on a run.
type Start struct {
	Origin coflow.Time   // the workload's time 0 by its clock, or 0 while it waits for players
	Absent []coflow.Host `json:",omitempty"` // their flows are left out of the workload
}

// A conductor decides when a run starts and ends.
type conductor struct {
	notBefore coflow.Time
	roll      []call      // each player's latest, with Sent made the time at which it came
	newest    coflow.Time // when a player last called for the first time
	start     Start
}

// callPeriod is longer in a large crew, since the conductor's host may have one core.
func callPeriod(hosts int) time.Duration {
	return min(time.Second, max(100*time.Millisecond, time.Duration(hosts)*2*time.Millisecond))
}

// leadIn is from the conductor's word until it takes effect: many calls, should some be lost or slow.
func leadIn(hosts int) time.Duration { return 3*time.Second + 7*callPeriod(hosts) }

// answer is nil for a player of the run before this one or of the next, since runs in a row overlap.
func (c *conductor) answer(from coflow.Host, called call, now coflow.Time) *answer {
	if called.Origin != c.start.Origin && (called.Origin != 0 || c.roll[from].Origin != 0) {
		return nil
	}
	if c.roll[from].Sent == 0 {
		c.newest = now
	}
	c.roll[from] = call{now, called.Origin, called.Finished}
	if hosts := len(c.roll); c.start.Origin == 0 {
		absent := c.absent(now)
		waited := now >= max(c.newest+absence, c.notBefore-leadIn(hosts))
		if len(absent) == 0 || waited && len(absent) <= min(mostAbsent, hosts/10) {
			c.start = Start{max(now+leadIn(hosts), c.notBefore), absent}
		}
	}
	playing := func(last call) bool { return last.Sent != 0 && !last.Finished && now-last.Sent < absence }
	return &answer{called.Sent, now, c.start, c.start.Origin != 0 && !slices.ContainsFunc(c.roll, playing)}
}

func (c *conductor) absent(now coflow.Time) (hosts []coflow.Host) {
	for h, last := range c.roll {
		if last.Sent == 0 || now-last.Sent >= absence/3 {
			hosts = append(hosts, coflow.Host(h))
		}
	}
	return hosts
}

// A Reading compares this machine's clock with the conductor's.
type Reading struct {
	At     coflow.Time   // by this machine's
	Offset time.Duration // this machine's less the conductor's, give or take half of RoundTrip
	// RoundTrip is that of the call.
	RoundTrip time.Duration
}

func best(readings []Reading) Reading {
	return slices.MinFunc(readings, func(a, b Reading) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
}

func (c *Crew) hear(a *answer, now coflow.Time) {
	if c.latest.Origin == 0 && len(a.Absent) > 0 {
		c.player.workload.LeaveOut(a.Absent)
	}
	c.latest, c.answered = *a, now
	trip := now - a.Sent
	c.readings = append(c.readings, Reading{now, now - trip/2 - a.Now, trip})
}

// keepCalling calls rarely while coflows arrive, since the conductor's host has its share of them to carry too.
func (c *Crew) keepCalling(ctx context.Context) {
	for period := callPeriod(len(c.Peers)); sleep(ctx, period/2+rand.N(period)); {
		c.mu.Lock()
		sent := call{clock.Now(), c.latest.Origin, c.finished}
		if period = callPeriod(len(c.Peers)); c.origin != 0 && sent.Sent < c.origin+c.player.workload.Span() {
			period *= 8
		}
		if c.Self == 0 {
			c.hear(c.conductor.answer(0, sent, sent.Sent), sent.Sent)
		}
		c.mu.Unlock()
		if c.Self != 0 {
			c.post(0, c.seal(datagram{Call: &sent}))
		}
	}
}

func (c *Crew) until(ctx context.Context, done func() bool) bool {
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

// Gather returns shortly before the start, with the workload's time 0 by this machine's clock. It waits so long in order
// to have many readings, for the first may have taken seconds.
func (c *Crew) Gather(ctx context.Context) (origin coflow.Time, start Start, err error) {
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
		c.origin, c.early = origin, best(c.readings)
	case c.answered == 0:
		err = fmt.Errorf("host 0 does not answer at %v: start it too, with the same workload, scale, policy and token", c.Peers[0])
	case origin != 0:
		err = fmt.Errorf("waiting for the start: %w", context.Cause(ctx))
	case c.Self == 0:
		absent := c.conductor.absent(clock.Now())
		err = fmt.Errorf("%d hosts have not joined, such as %v: start every host with the same workload, scale, policy and token", len(absent), absent[:min(10, len(absent))])
	default:
		err = errors.New("too few hosts have joined: host 0 tells which are missing")
	}
	return origin, c.latest.Start, err
}

// Part says that this player's own coflows have ended, and waits until the others need its host no more.
func (c *Crew) Part(ctx context.Context) {
	c.until(ctx, func() bool {
		c.finished = true
		return c.latest.Over || clock.Now()-c.answered > absence
	})
	if c.Self == 0 {
		sleep(ctx, 500*time.Millisecond+12*callPeriod(len(c.Peers))) // to tell them all
	}
}

// Readings returns the best comparison with the conductor's clock from before the start, and that from the last third of
// the time since.
func (c *Crew) Readings() (early, late Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	from := c.answered - max(0, c.answered-c.origin)/3
	return c.early, best(c.readings[slices.IndexFunc(c.readings, func(r Reading) bool { return r.At >= from }):])
}
