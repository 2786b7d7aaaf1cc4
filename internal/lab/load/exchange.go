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
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/probe"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The players of a run on many machines speak in datagrams, so that a thousand of them need no million connections and
// a hand-over never waits for a handshake. Datagrams carry tickets, and so are encrypted. There are four exchanges:
//
//   - A coflow's owner hands its ticket over to each of the coflow's other hosts, and repeats that until it is acknowledged.
//   - For connections, each receiver gives the owner its word that it has all its bytes, likewise.
//   - Each player sends heartbeats to host 0, the timekeeper. The answer gives the time, and says when to start and stop.
//   - A receiver pings the senders of a coflow that delivers nothing, to learn whether the path has stalled too.
const (
	// An acknowledgement that came at once would take the owner's core from the coflow's own first frames.
	ackDelay    = 30 * time.Millisecond
	firstRepeat = 2 * ackDelay
	lastRepeat  = 500 * time.Millisecond
	// A host gets one repeat for each acknowledgement that it sends, or else one in so long, however many polls await it.
	// Otherwise a driver that has fallen behind would get more datagrams the further it fell.
	repeatGap = lastRepeat / 4
	// stillness is how long a coflow may deliver nothing to a host before its paths are probed.
	stillness = 250 * time.Millisecond
)

type datagram struct {
	From      coflow.Host
	HandOver  *handOver   `json:",omitempty"` // its Due counts from the sending, since the clocks differ
	Word      *int        `json:",omitempty"` // says that the sender has received the coflow of this index
	Ack       *milestone  `json:",omitempty"`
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

	mu       sync.Mutex
	polls    map[milestone]*poll
	handed   map[int]bool  // It has the coflows that have been handed over to this host.
	repeatAt []coflow.Time // by host, the earliest time for a repeat to it
	traffic  Traffic
	finished bool
	latest   answer
	answered coflow.Time
	readings []Reading
	origin   coflow.Time // by this machine's clock, once it is near
	early    Reading     // the best until then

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
		polls: map[milestone]*poll{}, handed: map[int]bool{}, repeatAt: make([]coflow.Time, len(r.Peers)),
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
	case d.HandOver != nil && c.isPlaying(d.HandOver.Index):
		d.HandOver.Due += now
		c.takeHandOver(ctx, d.From, *d.HandOver)
	case d.Word != nil:
		c.takeAck(d.From, milestone{*d.Word, wordGiven})
		c.acknowledge(d.From, milestone{*d.Word, wordHeard})
	case d.Ping != 0:
		c.post(d.From, c.seal(datagram{Echo: d.Ping}))
	case d.Echo != 0:
		c.paths.Echo(d.From, now-d.Echo)
	case d.Ack != nil:
		c.takeAck(d.From, *d.Ack)
	case d.Heartbeat != nil:
		c.post(d.From, c.seal(datagram{Answer: c.timekeeper.answer(d.From, *d.Heartbeat, now)}))
	case d.Answer != nil && d.Answer.Sent >= c.latest.Sent:
		c.hear(d.Answer, now)
	}
}

func (c *Exchange) isPlaying(index int) bool {
	return c.latest.Origin != 0 && index >= 0 && index < len(c.player.workload.Coflows)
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
