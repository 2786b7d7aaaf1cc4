package uplink

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	hostsPerShard = 2048
	maxShards     = 8
	maxBatch      = 256
	maxBatchBytes = 32 << 10 // Some 1,500 rows, so that whoever keeps a copy can reuse its memory.
	maxMail       = 16 << 10
	readBudget    = 64 << 10 // for one agent in one round

	// Waking costs more than reading a report, so a reader that has been woken in quick succession for roundBurst
	// slows to a round each roundGap, times the number of readers. Below 4,000 reports a second, none ever waits.
	roundGap   = 250 * time.Microsecond
	roundBurst = 50 * time.Millisecond

	retryWrite = 5 * time.Millisecond
	checkStop  = 100 * time.Millisecond
)

// An agent is one connection from a host.
type agent struct {
	host   coflow.Host
	shard  *shard
	socket socket
	conn   *tls.Conn // over socket
	frames *wire.FrameReader

	heardAt  atomic.Int64 // a coflow.Time, or 0
	outbox   outbox
	due      atomic.Bool                // it is on one of the writer's lists
	hello    atomic.Pointer[wire.Hello] // not yet seen by the writer
	greeting sync.Mutex                 // held during OnHello

	// The writer's own.
	told    *wire.Standing
	held    []wire.PageDigest
	offered *edition // whose version it was last told
	edition *edition // that held was last compared with
}

// A shard serves a run of hosts with one reader and one writer. With a pair of goroutines for each agent, most of
// the leader's time went into waking them.
type shard struct {
	server *Server
	wake   chan struct{}

	mu     sync.Mutex
	poller *poller        // nil until the first agent comes
	agents map[int]*agent // by descriptor; nil again once the reader has stopped
	due    []*agent
	mail   []wire.Lease // not yet sorted; those beyond its length lend their slices

	// The reader's own.
	spare [maxBatch]wire.Report
	batch []*wire.Report // the first of spare
	bytes int
}

func (s *Server) shardOf(host coflow.Host) *shard {
	return s.shards[int(host/hostsPerShard)%len(s.shards)]
}

// adopt takes over an agent that has proved its host.
func (sh *shard) adopt(a *agent) error {
	a.shard = sh
	if err := a.socket.detach(); err != nil {
		return err
	}
	err := sh.server.prefer(a, false)
	if err == nil {
		err = sh.watch(a)
	}
	if err != nil {
		sh.server.forget(a)
		a.socket.release()
		return err
	}
	a.nudge()
	return nil
}

func (sh *shard) watch(a *agent) (err error) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.poller == nil {
		if sh.poller, err = newPoller(); err != nil {
			return err
		}
		sh.agents = map[int]*agent{}
		sh.server.readers.Add(1)
		sh.server.running.Go(sh.read)
	}
	if sh.agents == nil {
		return net.ErrClosed
	}
	if err = sh.poller.add(a.socket.fd); err == nil {
		sh.agents[a.socket.fd] = a
	}
	return err
}

func (sh *shard) drop(a *agent) {
	sh.server.forget(a)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	delete(sh.agents, a.socket.fd)
	sh.poller.remove(a.socket.fd)
	a.socket.release()
}

func (sh *shard) read() {
	defer sh.stop()
	var (
		ready  []*agent
		booked coflow.Time // rounds have used up their time until then
	)
	for sh.server.ctx.Err() == nil {
		now := clock.Now()
		booked = max(booked, now) + roundGap*time.Duration(sh.server.readers.Load())
		if ahead := booked - now - roundBurst; ahead > 0 {
			nap(ahead)
		}
		fds := sh.poller.wait(checkStop)
		ready = ready[:0]
		sh.mu.Lock()
		for _, fd := range fds {
			ready = append(ready, sh.agents[fd])
		}
		sh.mu.Unlock()
		now = clock.Now()
		for _, a := range ready {
			a.heardAt.Store(int64(now))
			if err := sh.readFrom(a); err != errDrained {
				if errors.Is(err, wire.ErrMalformed) || errors.Is(err, errRevoked) {
					sh.server.refuse(a.socket.RemoteAddr(), err)
				}
				sh.drop(a)
			}
		}
		sh.deliver()
	}
}

func (sh *shard) stop() {
	sh.mu.Lock()
	agents := sh.agents
	sh.agents = nil
	sh.mu.Unlock()
	for _, a := range agents {
		sh.drop(a)
	}
	sh.poller.close()
}

func (sh *shard) readFrom(a *agent) error {
	a.socket.budget = readBudget
	for {
		frameType, body, err := a.frames.Next()
		switch {
		case err != nil:
		case frameType == frameHello:
			err = sh.server.takeHello(a, body)
		case frameType == frameReport && sh.server.standing.Load().Leading:
			err = sh.takeReport(a, body)
		}
		if err != nil {
			return err
		}
	}
}

func (sh *shard) takeReport(a *agent, body []byte) error {
	r := &sh.spare[len(sh.batch)]
	if err := r.Decode(body); err != nil {
		return err
	}
	if r.Host != a.host {
		return fmt.Errorf("%w: host %d sent a report in the name of host %d", wire.ErrMalformed, a.host, r.Host)
	}
	sh.batch, sh.bytes = append(sh.batch, r), sh.bytes+len(body)
	if len(sh.batch) == maxBatch || sh.bytes > maxBatchBytes {
		sh.deliver()
	}
	return nil
}

// deliver never waits for a batch to fill.
func (sh *shard) deliver() {
	if len(sh.batch) > 0 {
		sh.server.reportBytes.Add(uint64(sh.bytes))
		sh.server.deliver(sh.batch)
		sh.batch, sh.bytes = sh.batch[:0], 0
	}
}

// nudge has the writer look for something to write to the agent.
func (a *agent) nudge() {
	if a.due.Swap(true) {
		return
	}
	a.shard.mu.Lock()
	a.shard.due = append(a.shard.due, a)
	a.shard.mu.Unlock()
	clock.Wake(a.shard.wake)
}

func (sh *shard) post(l *wire.Lease) {
	sh.mu.Lock()
	waiting := len(sh.mail)
	if waiting < maxMail {
		sh.mail = slices.Grow(sh.mail, 1)[:waiting+1]
		sh.mail[waiting].Set(l)
	}
	sh.mu.Unlock()
	switch waiting {
	case 0:
		clock.Wake(sh.wake)
	case maxMail:
		sh.server.leasesDropped.Add(1)
	}
}

func (sh *shard) write() {
	var (
		due, stuck []*agent
		retry      <-chan time.Time
		mail       []wire.Lease
		out        []byte
	)
	for {
		select {
		case <-sh.wake:
			sh.mu.Lock()
			due, sh.due, mail, sh.mail = sh.due, due[:0], sh.mail, mail[:0]
			sh.mu.Unlock()
			due = sh.server.sort(mail, due)
		case <-retry:
			due, stuck, retry = stuck, due[:0], nil
		case <-sh.server.ctx.Done():
			return
		}
		for _, a := range due {
			if a.socket.flush() {
				a.due.Store(false)
				out = a.outbox.take(sh.server.appendNews(reuse(out), a))
				_, _ = a.conn.Write(out) // a socket takes everything
				if a.socket.flush() || a.due.Swap(true) {
					continue
				}
			}
			stuck = append(stuck, a)
		}
		if len(stuck) > 0 && retry == nil {
			retry = time.After(retryWrite)
		}
	}
}
