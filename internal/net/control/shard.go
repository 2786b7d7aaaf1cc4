package control

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	hostsPerShard = 2048
	maxShards     = 8
	readBudget    = 64 << 10 // for one agent in one round

	// Waking a reader costs more than reading a report, so a token bucket limits its rounds. The gap between rounds
	// grows with the agents that are connected, and a small cluster's reports never wait.
	roundGapPerAgent = 500 * time.Nanosecond
	minRoundGap      = 250 * time.Microsecond
	maxRoundGap      = 4 * time.Millisecond
	roundBurst       = 200

	retryWrite = 5 * time.Millisecond
)

// An agentConn is one connection from a host.
type agentConn struct {
	host   coflow.Host
	name   string // the host's, for errors
	shard  *shard
	socket socket
	conn   *tls.Conn // over socket
	frames *wire.FrameReader

	incarnation atomic.Pointer[uint64] // as in its last report

	heardAt   atomic.Int64 // a coflow.Time, or 0
	leasedAt  atomic.Int64 // when the agent's last lease was queued
	ackHeldAt coflow.Time  // See heldAcks.
	outbox    outbox
	bridge    bridge
	due       atomic.Bool                // The agent is on one of the writer's lists.
	hello     atomic.Pointer[wire.Hello] // not yet seen by the writer
	inOnHello sync.Mutex                 // held during OnHello

	// Only the shard's writer uses the remaining fields.
	sentLeadership *wire.Leadership
	held           []wire.PageDigest
	offered        *pagedDirectory // the directory whose version the agent was last told
	pagedDirectory *pagedDirectory // the directory that held was last compared with
}

// A shard serves a range of hosts with one reader and one writer. A pair of goroutines for each agent would spend most
// of the leader's time on waking them.
type shard struct {
	server *Server
	wake   chan struct{}

	mu     sync.Mutex
	poller *poller            // nil until the first agent comes
	agents map[int]*agentConn // by descriptor; nil again once the reader has stopped
	due    []*agentConn

	leases    [leaseQueues]leaseQueue
	hasLeases atomic.Bool // Some have been queued since the last Flush.

	// Only the shard's reader uses the remaining fields.
	reports   batch
	acks      heldAcks
	keepAlive wire.Lease // scratch
	relayed   bool       // A report of this round waits in the uplink.
}

func (s *Server) shardOf(host coflow.Host) *shard {
	return s.shards[int(host/hostsPerShard)%len(s.shards)]
}

// adopt takes over the connection of an agent that has been authenticated.
func (sh *shard) adopt(a *agentConn) error {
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
	a.wakeWriter()
	return nil
}

func (sh *shard) watch(a *agentConn) (err error) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.poller == nil {
		sh.poller, err = newPoller()
		if err != nil {
			return err
		}
		sh.agents = map[int]*agentConn{}
		sh.server.running.Go(sh.read)
	}
	if sh.agents == nil {
		return net.ErrClosed
	}
	if err = sh.poller.add(a.socket.fd); err == nil {
		sh.agents[a.socket.fd] = a
		sh.server.connections.Add(1)
	}
	return err
}

func (sh *shard) drop(a *agentConn) {
	a.ackHeldAt = 0 // Its descriptor may become another's.
	sh.server.forget(a)
	sh.server.connections.Add(-1)
	if uplink := sh.server.uplink.Load(); uplink != nil && !sh.server.Connected(a.host) {
		uplink.offer(frameGone, a.host, noBody)
		uplink.flush()
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	delete(sh.agents, a.socket.fd)
	sh.poller.remove(a.socket.fd)
	a.socket.release()
}

// read serves the shard's sockets in rounds until the server stops. Each round reads every socket that is ready.
func (sh *shard) read() {
	defer sh.stop()
	defer context.AfterFunc(sh.server.ctx, sh.poller.interrupt)()
	var ready []*agentConn
	rounds := clock.Pacer{Burst: roundBurst}
	for sh.server.ctx.Err() == nil {
		rounds.Gap = min(max(time.Duration(sh.server.connections.Load())*roundGapPerAgent, minRoundGap), maxRoundGap)
		if wait := rounds.Take(clock.Now()); wait > 0 {
			sleepBriefly(wait)
		}
		fds := sh.poller.wait()
		ready = ready[:0]
		sh.mu.Lock()
		for _, fd := range fds {
			ready = append(ready, sh.agents[fd])
		}
		sh.mu.Unlock()
		now := clock.Now()
		for _, a := range ready {
			a.heardAt.Store(int64(now))
			if err := sh.readFrom(a); err != errWouldBlock {
				if errors.Is(err, wire.ErrMalformed) || errors.Is(err, errRevoked) || errors.Is(err, compat.ErrIncompatible) {
					sh.server.refuse(a.socket.RemoteAddr(), err)
				}
				sh.drop(a)
			} else {
				sh.acks.hold(now, a)
			}
		}
		sh.reports.deliver()
		sh.acks.release(now)
		if uplink := sh.server.uplink.Load(); uplink != nil && sh.relayed {
			uplink.flush()
		}
		sh.relayed = false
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

func (sh *shard) readFrom(a *agentConn) error {
	a.socket.budget = readBudget
	for {
		frameType, body, err := a.frames.Next()
		switch {
		case err != nil:
		case frameType == frameHello:
			err = sh.server.takeHello(a, body)
		case frameType == frameReport:
			err = sh.takeReport(a, body)
		case frameType == frameKeepAlive:
			a.bridge.hear(clock.Now(), body, &sh.keepAlive)
		case frameType == frameRunsShort:
			a.bridge.hear(clock.Now(), body, &sh.keepAlive)
			sh.server.answerShortLease(a)
		}
		if err != nil {
			return err
		}
	}
}

// takeReport reads a report if this member leads, passes it on if it relays, and otherwise drops it.
func (sh *shard) takeReport(a *agentConn, body []byte) error {
	if !sh.server.own.Load().Leading {
		if uplink := sh.server.uplink.Load(); uplink != nil && uplink.offer(frameReport, a.host, copyOf(body)) {
			sh.relayed = true
		}
		return nil
	}
	incarnation, err := sh.reports.add(a.host, body)
	if last := a.incarnation.Load(); err == nil && (last == nil || *last != incarnation) {
		a.incarnation.Store(new(incarnation))
	}
	return err
}

// wakeWriter has the writer look for something to write to the agent.
func (a *agentConn) wakeWriter() {
	if a.due.Swap(true) {
		return
	}
	a.shard.mu.Lock()
	a.shard.due = append(a.shard.due, a)
	a.shard.mu.Unlock()
	clock.Wake(a.shard.wake)
}

// write sends leases and changes of state until the server stops. An agent whose socket is full is tried again later.
func (sh *shard) write() {
	var (
		due, stuck []*agentConn
		retry      <-chan time.Time
		out        []byte
	)
	for {
		select {
		case <-sh.wake:
			sh.mu.Lock()
			due, sh.due = sh.due, due[:0]
			sh.mu.Unlock()
			due = sh.moveToOutboxes(due)
		case <-retry:
			due, stuck = stuck, due[:0]
			retry = nil
		case <-sh.server.ctx.Done():
			return
		}
		for _, a := range due {
			if a.socket.flush() {
				a.due.Store(false)
				out = a.outbox.take(sh.server.appendState(reuse(out), a))
				_, _ = a.conn.Write(out) // A detached socket takes everything.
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
