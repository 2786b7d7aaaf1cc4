package replica

import (
	"context"
	"encoding/gob"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// maxQueued bounds the messages that wait for a connection. More are dropped, and the node repeats what matters.
const maxQueued = 256

// slowestDial is how long a connection and its handshake of TLS may take, as they do on crowded cores.
const slowestDial = 5 * time.Second

// A process that is being killed may still accept a connection, and then drop it. So a link tries maxProbes times, probeGap apart.
const maxProbes, probeGap = 4, 2 * time.Millisecond

// A route is a connection's purpose. Large messages have their own, so that no heartbeat waits behind a snapshot.
type route struct {
	to    Member
	bulky bool
}

// A link sends the messages of one route, and dials whenever it has some and no connection. It also dials when its connection
// has just broken, since a refusal then shows that the other member's process has ended.
type link struct {
	cfg   *Config
	to    Member
	queue chan *consensus.Message
	gone  func() // is told of such a refusal

	copying atomic.Bool // A copy of the log is queued, or being written. A member repeats its request meanwhile.
}

// Messages counts those that this member has sent to the others and received from them.
func (r *Replica) Messages() (sent, received uint64) { return r.sent.Load(), r.received.Load() }

// send is part of a step, and so never blocks.
func (r *Replica) send(m *consensus.Message) {
	if r.ctx.Err() != nil {
		return
	}
	r.sent.Add(1)
	r.vouchings.send(m, r.cfg.Vouches)
	way := route{m.To, m.Bulky()}
	l := r.links[way]
	if l == nil {
		l = &link{cfg: &r.cfg, to: m.To, queue: make(chan *consensus.Message, maxQueued)}
		l.gone = func() { r.step(func(node *consensus.Node, now time.Duration) { node.Refused(now, way.to) }) }
		r.links[way] = l
		r.tasks.Go(func() { l.run(r.ctx) })
	}
	l.enqueue(m)
}

func (l *link) enqueue(m *consensus.Message) {
	if m.Copy != nil && l.copying.Swap(true) {
		return
	}
	select {
	case l.queue <- m:
	default:
		l.finish(m)
	}
}

// finish follows the writing of a message, or its loss.
func (l *link) finish(m *consensus.Message) {
	if m.Copy != nil {
		l.copying.Store(false)
	}
}

func (l *link) run(ctx context.Context) {
	var refused string
	for probes := 0; ctx.Err() == nil; {
		var first *consensus.Message
		if probes == 0 {
			select {
			case first = <-l.queue:
			case <-ctx.Done():
				return
			}
		}
		began, pause := time.Now(), consensus.RetryPeriod
		worked, err := l.connect(ctx, first)
		var refusal refusal
		probes = max(probes-1, 0)
		switch {
		case errors.As(err, &refusal):
			if string(refusal) != refused {
				refused = string(refusal)
				l.cfg.Logger.Warn("another member refuses this one", "because", refused)
			}
			probes = 0
		case errors.Is(err, syscall.ECONNREFUSED):
			l.gone()
			probes = 0
		case worked:
			probes = maxProbes
		case probes > 0:
			pause = probeGap
		}
		for len(l.queue) > 0 { // These messages are out of date by now.
			<-l.queue
		}
		l.copying.Store(false)
		clock.Pause(ctx, pause-time.Since(began))
	}
}

// A refusal is another member's reason for not talking to this one.
type refusal string

func (r refusal) Error() string { return string(r) }

// connect sends messages over one connection until that fails, and says why it did, and whether any of them had arrived.
func (l *link) connect(ctx context.Context, first *consensus.Message) (worked bool, _ error) {
	conn, err := l.dial(ctx)
	if err != nil {
		return false, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { hangUp(conn) })
	out := newWatchedConn(conn, func() { fail(context.DeadlineExceeded) })
	var reading sync.WaitGroup
	reading.Go(func() { fail(out.readReplies()) })
	fail(l.stream(ctx, out, first))
	reading.Wait()
	out.deadline.Stop()
	return out.acknowledged > 0, context.Cause(ctx)
}

// dial cannot tell a handshake that is slow from one whose packets are lost. The first needs time, and the second a new attempt,
// or it would wait out TCP's back-off after a partition. So one attempt gets time, and brief ones run beside it once it is late.
func (l *link) dial(ctx context.Context) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, slowestDial)
	var beside sync.WaitGroup
	var quicker net.Conn
	beside.Go(func() {
		for wait := callTimeout; quicker == nil && clock.Pause(ctx, wait); {
			began := time.Now()
			brief, stop := context.WithTimeout(ctx, callTimeout)
			if conn, err := l.cfg.Dial(brief, l.to); err == nil {
				quicker = conn
				cancel()
			}
			stop()
			wait = consensus.RetryPeriod - time.Since(began)
		}
	})
	conn, err := l.cfg.Dial(ctx, l.to)
	cancel()
	beside.Wait()
	if quicker == nil {
		return conn, err
	}
	if err == nil {
		hangUp(conn)
	}
	return quicker, nil
}

// stream begins with a message, unless that is nil. It puts all the messages that wait into one write.
func (l *link) stream(ctx context.Context, conn net.Conn, m *consensus.Message) error {
	encoder := newEncoder(conn)
	if err := encoder.gob.Encode(l.cfg.hello(l.to)); err != nil {
		return err
	}
	if err := encoder.Flush(); err != nil { // Both ends' time-outs run until it has arrived, and a copy can take seconds to encode.
		return err
	}
	for ; ; m = nil {
		if m == nil {
			select {
			case m = <-l.queue:
			case <-ctx.Done():
				return nil
			}
		}
		err := encoder.encode(m)
		l.finish(m)
		if err == nil && len(l.queue) == 0 {
			err = encoder.Flush()
		}
		if err != nil {
			return err
		}
	}
}

// A watchedConn gives up when bytes are outstanding and none is acknowledged for about callTimeout. TCP alone would take
// minutes to notice a member that is gone, and after a partition would wait out its back-off.
type watchedConn struct {
	net.Conn
	deadline *time.Timer // runs while sent exceeds acknowledged

	mu                 sync.Mutex
	sent, acknowledged int64
	largest            int // the first write since all was last acknowledged, or a later one that is very large
}

// slowestDecoding, in bytes a second, bounds the pauses of a member that makes room for a large message as it reads.
const slowestDecoding = 16 << 20

func (c *watchedConn) patience() time.Duration {
	return callTimeout + ackPeriod + time.Duration(c.largest)*time.Second/slowestDecoding
}

func newWatchedConn(conn net.Conn, giveUp func()) *watchedConn {
	return &watchedConn{Conn: conn, deadline: time.AfterFunc(callTimeout, giveUp)}
}

func (c *watchedConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	if c.sent == c.acknowledged {
		c.largest = 0
	}
	if c.largest == 0 || len(b) > max(c.largest, slowestDecoding) {
		c.largest = len(b)
		c.deadline.Reset(c.patience())
	}
	c.sent += int64(len(b))
	c.mu.Unlock()
	return c.Conn.Write(b)
}

func (c *watchedConn) readReplies() error {
	decoder := gob.NewDecoder(c.Conn)
	for {
		var rep reply
		if err := decoder.Decode(&rep); err != nil {
			return err
		}
		if rep.Refusal != "" {
			return refusal(rep.Refusal)
		}
		c.acknowledge(rep.Received)
	}
}

func (c *watchedConn) acknowledge(received int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if received <= c.acknowledged {
		return
	}
	c.acknowledged = received
	if c.acknowledged == c.sent {
		c.deadline.Stop()
	} else {
		c.deadline.Reset(c.patience())
	}
}
