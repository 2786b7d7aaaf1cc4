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

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/probe"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The players of a run on many machines speak in datagrams, so that a thousand of them need no million connections and
// a hand-over never waits for a handshake. Datagrams carry tickets, and so are encrypted. There are three exchanges:
//
//   - A coflow's owner hands its ticket over to each of the coflow's other hosts, and repeats that until it is acknowledged.
//   - Each player sends heartbeats to host 0, the timekeeper. The answer gives the time, and says when to start and stop.
//   - A receiver pings the senders of a coflow that delivers nothing, to learn whether the path has stalled too.
const (
	// An acknowledgement that came at once would take the owner's core from the coflow's own first frames.
	ackDelay    = 30 * time.Millisecond
	firstRepeat = 2 * ackDelay
	lastRepeat  = 500 * time.Millisecond
	// stillness is how long a coflow may deliver nothing to a host before its paths are probed.
	stillness = 250 * time.Millisecond
)

type datagram struct {
	From      coflow.Host
	HandOver  *handOver   `json:",omitempty"` // its Due counts from the sending, since the clocks differ
	Ack       *int        `json:",omitempty"` // the Index of a hand-over
	Heartbeat *heartbeat  `json:",omitempty"`
	Answer    *answer     `json:",omitempty"`
	Ping      coflow.Time `json:",omitempty"` // when it was sent
	Echo      coflow.Time `json:",omitempty"` // as in the ping
}

// An Exchange joins one host's Player to those of all other hosts.
type Exchange struct {
	Roster
	player *Player
	conn   *net.UDPConn
	cipher cipher.AEAD
	tasks  sync.WaitGroup
	paths  probe.Paths

	mu             sync.Mutex
	unacknowledged map[int][]coflow.Host // by coflow
	opened         map[int]chan struct{} // For each coflow that was handed over, this is closed once its flows here are open.
	finished       bool
	latest         answer
	answered       coflow.Time
	readings       []Reading
	origin         coflow.Time // by this machine's clock, once it is near
	early          Reading     // the best until then

	timekeeper timekeeper // only host 0's is called
}

// A Roster says how a player finds the others.
type Roster struct {
	Self   coflow.Host
	Listen netip.AddrPort
	Peers  []netip.AddrPort // by host
	Secret string           // players that do not share it are not heard
	// NotBefore is the earliest start by the timekeeper's calendar, so that faults can be planned from outside.
	NotBefore time.Time
}

// NewExchange listens for the other players.
func NewExchange(ctx context.Context, p *Player, r Roster) (*Exchange, error) {
	key := sha256.Sum256([]byte("shufflefair load\n" + r.Secret))
	block, _ := aes.NewCipher(key[:]) // neither can fail with such a key
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.Listen))
	if err != nil {
		return nil, fmt.Errorf("listening for the other hosts' load generators: %w", err)
	}
	_ = conn.SetReadBuffer(4 << 20) // what is dropped without it is sent again
	c := &Exchange{
		player: p, Roster: r, conn: conn, cipher: aead,
		unacknowledged: map[int][]coflow.Host{}, opened: map[int]chan struct{}{},
		timekeeper: timekeeper{notBefore: clock.Now() + max(0, time.Until(r.NotBefore)), heartbeats: make([]heartbeat, len(r.Peers))},
	}
	p.handOver = func(q handOver) <-chan struct{} { return c.spread(ctx, q) }
	c.tasks.Go(func() { c.listen(ctx) })
	c.tasks.Go(func() { c.sendHeartbeats(ctx) })
	return c, nil
}

// Close follows the end of the Exchange's context, and comes before the Player's Close.
func (c *Exchange) Close() {
	c.conn.Close()
	c.tasks.Wait()
}

func (c *Exchange) seal(d datagram) []byte {
	d.From = c.Self
	text, _ := json.Marshal(d) // it holds nothing that could fail
	return c.cipher.Seal(nil, nil, text, nil)
}

// post treats an error as it does a loss.
func (c *Exchange) post(to coflow.Host, sealed []byte) {
	_, _ = c.conn.WriteToUDPAddrPort(sealed, c.Peers[to])
}

func (c *Exchange) listen(ctx context.Context) {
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

func (c *Exchange) take(ctx context.Context, d datagram, now coflow.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case d.HandOver != nil && c.latest.Origin != 0 && d.HandOver.Index >= 0 && d.HandOver.Index < len(c.player.workload.Coflows):
		d.HandOver.Due += now
		c.takeHandOver(ctx, d.From, *d.HandOver)
	case d.Ping != 0:
		c.post(d.From, c.seal(datagram{Echo: d.Ping}))
	case d.Echo != 0:
		c.paths.Echo(d.From, now-d.Echo)
	case d.Ack != nil:
		c.unacknowledged[*d.Ack] = slices.DeleteFunc(c.unacknowledged[*d.Ack], func(h coflow.Host) bool { return h == d.From })
	case d.Heartbeat != nil:
		c.post(d.From, c.seal(datagram{Answer: c.timekeeper.answer(d.From, *d.Heartbeat, now)}))
	case d.Answer != nil && d.Answer.Sent >= c.latest.Sent:
		c.hear(d.Answer, now)
	}
}

// takeHandOver opens a coflow's flows once, however often the hand-over comes, and acknowledges each copy. For a coflow of
// connections the acknowledgement also says that they are open.
func (c *Exchange) takeHandOver(ctx context.Context, from coflow.Host, q handOver) {
	opened := c.opened[q.Index]
	if opened == nil {
		opened = make(chan struct{})
		c.opened[q.Index] = opened
		c.tasks.Go(func() {
			c.player.open(ctx, q)
			close(opened)
		})
	}
	time.AfterFunc(ackDelay, func() {
		select {
		case <-opened:
		default:
			if c.player.connections.routeFor(q.Index) != nil {
				return
			}
		}
		c.post(from, c.seal(datagram{Ack: &q.Index}))
	})
}

// spread sends a hand-over to the coflow's other hosts, and sees in the background to those that miss it. The senders come
// first, since the receivers have nothing to do until they hear from them. The channel is closed once all have answered.
func (c *Exchange) spread(ctx context.Context, q handOver) <-chan struct{} {
	var hosts []coflow.Host
	listed := make([]bool, len(c.Peers))
	listed[c.Self] = true
	for side := range 2 {
		for _, f := range c.player.workload.Coflows[q.Index].Flows {
			if h := [...]coflow.Host{f.Src, f.Dst}[side]; !listed[h] {
				listed[h] = true
				hosts = append(hosts, h)
			}
		}
	}
	c.mu.Lock()
	c.unacknowledged[q.Index] = hosts
	c.mu.Unlock()
	tell := func() bool {
		c.mu.Lock()
		left := slices.Clone(c.unacknowledged[q.Index])
		c.mu.Unlock()
		sealed := c.seal(datagram{HandOver: &handOver{q.Index, q.Admission, q.Due - clock.Now()}})
		for _, h := range left {
			c.post(h, sealed)
		}
		return len(left) > 0
	}
	tell()
	heard := make(chan struct{})
	c.tasks.Go(func() {
		defer close(heard)
		for wait := firstRepeat; sleep(ctx, wait) && tell(); {
			wait = min(2*wait, lastRepeat)
		}
	})
	return heard
}

// ProbePaths returns the stalls of this host's paths, once ctx has ended.
func (c *Exchange) ProbePaths(ctx context.Context) []record.Stall {
	for wait := probe.IdleInterval; sleep(ctx, wait); {
		now := clock.Now()
		still := c.player.hosts[c.Self].inbound.stillSince(now - stillness)
		for _, peer := range c.paths.Next(now, still) {
			c.post(peer, c.seal(datagram{Ping: now}))
		}
		wait = probe.IdleInterval
		if len(still) > 0 {
			wait = probe.PingInterval
		}
	}
	return c.paths.Stalls(c.Self)
}
