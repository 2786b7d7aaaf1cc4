package load

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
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
	// An acknowledgement that came at once would take the owner's core from the coflow's own first frames.
	heardAfter  = 30 * time.Millisecond
	firstRepeat = 2 * heardAfter
	lastRepeat  = 500 * time.Millisecond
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

// A Crew joins one host's Player to those of all other hosts.
type Crew struct {
	Roster
	player *Player
	conn   *net.UDPConn
	cipher cipher.AEAD
	tasks  sync.WaitGroup
	paths  probe.Paths

	mu       sync.Mutex
	unheard  map[int][]coflow.Host // by coflow
	cued     map[int]bool
	finished bool
	latest   answer
	answered coflow.Time
	readings []Reading
	origin   coflow.Time // by this machine's clock, once it is near
	early    Reading     // the best until then

	conductor conductor // only host 0's is called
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
		unheard: map[int][]coflow.Host{}, cued: map[int]bool{},
		conductor: conductor{notBefore: clock.Now() + max(0, time.Until(r.NotBefore)), roll: make([]call, len(r.Peers))},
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
	case d.Cue != nil && c.latest.Origin != 0 && d.Cue.Index >= 0 && d.Cue.Index < len(c.player.workload.Coflows):
		if d.Cue.Due += now; !c.cued[d.Cue.Index] {
			c.cued[d.Cue.Index] = true
			c.tasks.Go(func() { c.player.open(ctx, *d.Cue) })
		}
		time.AfterFunc(heardAfter, func() { c.post(d.From, c.seal(datagram{Heard: &d.Cue.Index})) })
	case d.Ping != 0:
		c.post(d.From, c.seal(datagram{Echo: d.Ping}))
	case d.Echo != 0:
		c.paths.Echo(d.From, now-d.Echo)
	case d.Heard != nil:
		c.unheard[*d.Heard] = slices.DeleteFunc(c.unheard[*d.Heard], func(h coflow.Host) bool { return h == d.From })
	case d.Call != nil:
		c.post(d.From, c.seal(datagram{Answer: c.conductor.answer(d.From, *d.Call, now)}))
	case d.Answer != nil && d.Answer.Sent >= c.latest.Sent:
		c.hear(d.Answer, now)
	}
}

// spread sends a cue to the coflow's other hosts, and sees in the background to those that miss it. The senders come
// first, since the receivers have nothing to do until they hear from them.
func (c *Crew) spread(ctx context.Context, q cue) {
	var hosts []coflow.Host
	listed := make([]bool, len(c.Peers))
	listed[c.Self] = true
	for side := range 2 {
		for _, f := range c.player.workload.Coflows[q.Index].Flows {
			if h := [...]coflow.Host{f.Src, f.Dst}[side]; !listed[h] {
				listed[h], hosts = true, append(hosts, h)
			}
		}
	}
	c.mu.Lock()
	c.unheard[q.Index] = hosts
	c.mu.Unlock()
	tell := func() bool {
		c.mu.Lock()
		left := slices.Clone(c.unheard[q.Index])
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
