package load

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/probe"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// The players of a run on many machines speak in datagrams, so that a thousand of them need no million connections and
// a cue never waits for a handshake. Datagrams carry tickets, and so are encrypted. There are three exchanges:
//
//	cue      a coflow's owner to each of its other hosts, repeated until heard
//	call     each player to host 0, the conductor, again and again; the answer says when to start and stop, and what time it is
//	ping     a receiver to the senders of a coflow that stands still, to learn whether the path does too
const (
	firstRepeat = 20 * time.Millisecond
	lastRepeat  = 500 * time.Millisecond
	leadIn      = 4 * time.Second // from the last player's coming until the start: many calls, should some be lost
	// absence is how long a player or the conductor may be silent before the others finish without it.
	absence = 30 * time.Second
	// stillness is how long a coflow may deliver nothing to a host before its paths are probed.
	stillness = 250 * time.Millisecond
)

type datagram struct {
	From   coflow.Host
	Cue    *cue        `json:",omitempty"` // its Due counts from the sending, since the clocks differ
	Heard  *int        `json:",omitempty"` // the Index of a cue
	Call   *call       `json:",omitempty"`
	Answer *answer     `json:",omitempty"`
	Ping   coflow.Time `json:",omitempty"` // when it was sent
	Echo   coflow.Time `json:",omitempty"` // as in the ping
}

type call struct {
	Sent     coflow.Time
	Finished bool
}

type answer struct {
	Sent        coflow.Time // as in the call
	Now, Origin coflow.Time // by the conductor's clock; Origin is 0 until all have come
	Over        bool
}

// A Crew joins one host's Player to those of all other hosts.
type Crew struct {
	Roster
	player *Player
	conn   *net.UDPConn
	cipher cipher.AEAD
	tasks  sync.WaitGroup
	paths  probe.Paths

	mu       sync.Mutex
	unheard  map[int]map[coflow.Host]bool // by coflow
	cued     map[int]bool
	finished bool
	latest   answer
	answered coflow.Time
	readings []Reading

	// The conductor's.
	roll   []call // each player's latest, with Sent made the time at which it came
	origin coflow.Time
}

// A Reading compares this machine's clock with the conductor's.
type Reading struct {
	At     coflow.Time   // by this machine's
	Offset time.Duration // this machine's less the conductor's, give or take half of RoundTrip
	// RoundTrip is that of the call.
	RoundTrip time.Duration
}

// A Roster says how a player finds the others.
type Roster struct {
	Self   coflow.Host
	Listen netip.AddrPort
	Peers  []netip.AddrPort // by host
	Secret string           // players that do not share it are not heard
	// NotBefore is the earliest start by the conductor's calendar, so that faults can be planned from outside.
	NotBefore time.Time
}

// NewCrew listens for the other players.
func NewCrew(ctx context.Context, p *Player, r Roster) (*Crew, error) {
	key := sha256.Sum256([]byte("shufflefair crew\n" + r.Secret))
	block, _ := aes.NewCipher(key[:]) // neither can fail with such a key
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.Listen))
	if err != nil {
		return nil, fmt.Errorf("listening for the other hosts' load generators: %w", err)
	}
	_ = conn.SetReadBuffer(4 << 20) // what is dropped without it is sent again
	c := &Crew{
		player: p, Roster: r, conn: conn, cipher: aead,
		unheard: map[int]map[coflow.Host]bool{}, cued: map[int]bool{}, roll: make([]call, len(r.Peers)),
	}
	p.cue = func(q cue) { c.spread(ctx, q) }
	c.tasks.Go(func() { c.listen(ctx) })
	c.tasks.Go(func() { c.keepCalling(ctx) })
	return c, nil
}

// Close follows the end of the Crew's context, and comes before the Player's Close.
func (c *Crew) Close() {
	c.conn.Close()
	c.tasks.Wait()
}

func (c *Crew) seal(d datagram) []byte {
	d.From = c.Self
	text, _ := json.Marshal(d) // it holds nothing that could fail
	return c.cipher.Seal(nil, nil, text, nil)
}

// post treats an error as it does a loss.
func (c *Crew) post(to coflow.Host, sealed []byte) {
	_, _ = c.conn.WriteToUDPAddrPort(sealed, c.Peers[to])
}

func (c *Crew) listen(ctx context.Context) {
	buffer := make([]byte, 2048)
	for {
		n, err := c.conn.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var d datagram
		if text, err := c.cipher.Open(nil, nil, buffer[:n], nil); err == nil && json.Unmarshal(text, &d) == nil && int(d.From) < len(c.Peers) {
			c.take(ctx, d, clock.Now())
		}
	}
}

func (c *Crew) take(ctx context.Context, d datagram, now coflow.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case d.Cue != nil && d.Cue.Index >= 0 && d.Cue.Index < len(c.player.jobs):
		if d.Cue.Due += now; !c.cued[d.Cue.Index] {
			c.cued[d.Cue.Index] = true
			c.tasks.Go(func() { c.player.open(ctx, *d.Cue) })
		}
		c.post(d.From, c.seal(datagram{Heard: &d.Cue.Index}))
	case d.Ping != 0:
		c.post(d.From, c.seal(datagram{Echo: d.Ping}))
	case d.Echo != 0:
		c.paths.Echo(d.From, now-d.Echo)
	case d.Heard != nil:
		delete(c.unheard[*d.Heard], d.From)
	case d.Call != nil:
		c.roll[d.From] = call{now, d.Call.Finished}
		c.post(d.From, c.seal(datagram{Answer: c.conduct(d.Call.Sent, now)}))
	case d.Answer != nil && d.Answer.Sent >= c.latest.Sent:
		c.latest, c.answered = *d.Answer, now
		trip := now - d.Answer.Sent
		c.readings = append(c.readings, Reading{now, now - trip/2 - d.Answer.Now, trip})
	}
}

func (c *Crew) conduct(sent, now coflow.Time) *answer {
	if c.origin == 0 && !slices.Contains(c.roll, call{}) {
		c.origin = now + max(leadIn, time.Until(c.NotBefore))
	}
	playing := func(last call) bool { return !last.Finished && now-last.Sent < absence }
	return &answer{sent, now, c.origin, c.origin != 0 && !slices.ContainsFunc(c.roll, playing)}
}

// spread sends a cue to the coflow's other hosts, and sees in the background to those that miss it.
func (c *Crew) spread(ctx context.Context, q cue) {
	hosts := map[coflow.Host]bool{}
	for _, f := range c.player.workload.Coflows[q.Index].Flows {
		hosts[f.Src], hosts[f.Dst] = true, true
	}
	delete(hosts, c.Self)
	c.mu.Lock()
	c.unheard[q.Index] = hosts
	c.mu.Unlock()
	tell := func() bool {
		c.mu.Lock()
		left := slices.Collect(maps.Keys(hosts))
		c.mu.Unlock()
		sealed := c.seal(datagram{Cue: &cue{q.Index, q.Pass, q.Due - clock.Now()}})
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
}

// keepCalling calls less often in a large crew, since the conductor's host has its share of the workload to carry too.
func (c *Crew) keepCalling(ctx context.Context) {
	period := min(time.Second, max(100*time.Millisecond, time.Duration(len(c.Peers))*2*time.Millisecond))
	for sleep(ctx, period/2+rand.N(period)) {
		c.mu.Lock()
		finished := c.finished
		c.mu.Unlock()
		c.post(0, c.seal(datagram{Call: &call{clock.Now(), finished}}))
	}
}

// ProbePaths returns the stalls of this host's paths, once ctx has ended.
func (c *Crew) ProbePaths(ctx context.Context) []record.Stall {
	for wait := probe.Rest; sleep(ctx, wait); {
		now := clock.Now()
		still := c.player.stations[c.Self].intakes.stillSince(now - stillness)
		for _, peer := range c.paths.Next(now, still) {
			c.post(peer, c.seal(datagram{Ping: now}))
		}
		if wait = probe.Rest; len(still) > 0 {
			wait = probe.Round
		}
	}
	return c.paths.Stalls(c.Self)
}

func (c *Crew) until(ctx context.Context, done func() bool) bool {
	for sleep(ctx, 20*time.Millisecond) {
		c.mu.Lock()
		ok := done()
		c.mu.Unlock()
		if ok {
			return true
		}
	}
	return false
}

// Gather waits for every player, and returns the workload's time 0 by this machine's clock and by the conductor's.
func (c *Crew) Gather(ctx context.Context) (here, there coflow.Time, err error) {
	if c.until(ctx, func() bool {
		if there = c.latest.Origin; there != 0 {
			here = there + best(c.readings).Offset
		}
		return there != 0
	}) {
		return here, there, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.answered == 0:
		return 0, 0, fmt.Errorf("host 0 does not answer at %v: start it too, with the same workload, scale and token", c.Peers[0])
	case c.Self == 0:
		return 0, 0, fmt.Errorf("host %d has not joined: start every host with the same workload, scale and token", slices.Index(c.roll, call{}))
	}
	return 0, 0, errors.New("not every host has joined: host 0 tells which")
}

// Part says that this player's own coflows have ended, and waits until the others need its host no more.
func (c *Crew) Part(ctx context.Context) {
	c.until(ctx, func() bool {
		c.finished = true
		return c.latest.Over || clock.Now()-c.answered > absence
	})
	if c.Self == 0 {
		sleep(ctx, min(leadIn, 500*time.Millisecond+time.Duration(len(c.Peers))*10*time.Millisecond)) // to tell them all
	}
}

// Readings returns the best comparison with the conductor's clock from the run's first third, and that from its last.
func (c *Crew) Readings() (early, late Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	third := (len(c.readings) + 2) / 3
	return best(c.readings[:third]), best(c.readings[len(c.readings)-third:])
}

func best(readings []Reading) Reading {
	return slices.MinFunc(readings, func(a, b Reading) int { return int(a.RoundTrip - b.RoundTrip) })
}
