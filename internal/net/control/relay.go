package control

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A follower relays for the agents that have no connection to the leader. It uses one connection for them all:
//
//	follower                          leader
//	                            <-    Leadership   which the follower repeats to its agents
//	Hello, Report, Gone, Bridged ->
//	                            <-    Lease
//	KeepAlive  ends each write  <->
//
// Each frame of an agent's begins with its host, in four bytes. The follower decodes no report and no lease, and keeps
// nothing. Whatever is lost on the way leaves a gap in the sequence numbers, as on an agent's own connection.

const (
	hostPrefix = 4
	// maxRelayed bounds what waits for a relay's writer. The full reports of 10,000 hosts are half of that.
	maxRelayed  = 64 << 20
	keptRelayed = 1 << 20
)

// A relay is either end of that connection.
type relay struct {
	conn net.Conn
	wake chan struct{}

	mu      sync.Mutex
	waiting []byte
}

func newRelay(conn net.Conn) *relay { return &relay{conn: conn, wake: make(chan struct{}, 1)} }

// offer queues a frame of one host's until the next flush. It reports whether there was room.
func (r *relay) offer(frameType byte, host coflow.Host, appendBody func([]byte) []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) > maxRelayed {
		return false
	}
	r.waiting = wire.AppendFrame(r.waiting, frameType, func(dst []byte) []byte {
		return appendBody(binary.BigEndian.AppendUint32(dst, uint32(host)))
	})
	return true
}

func (r *relay) flush() { clock.Wake(r.wake) }

// run serves the connection until it fails or ctx ends. Each write begins with what appendState adds.
func (r *relay) run(ctx context.Context, appendState func([]byte) []byte, take func(frameType byte, body []byte) error) error {
	var writing sync.WaitGroup
	defer writing.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	raw := r.conn
	if secure, ok := raw.(interface{ NetConn() net.Conn }); ok {
		raw = secure.NetConn() // Closing the TLS connection instead could block.
	}
	detectBrokenPath(raw, agentKeepAlive, agentTimeout)
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	writing.Go(func() {
		defer hangUp()
		r.write(ctx, appendState)
	})
	frames := wire.NewFrameReader(r.conn, maxBody+hostPrefix)
	for {
		frameType, body, err := frames.Next()
		if err == nil {
			err = take(frameType, body)
		}
		if err != nil {
			return err
		}
	}
}

func (r *relay) write(ctx context.Context, appendState func([]byte) []byte) {
	var out []byte
	for {
		r.mu.Lock()
		out, r.waiting = r.waiting, out[:0]
		r.mu.Unlock()
		out = wire.AppendFrame(out, frameKeepAlive, noBody)
		if state := appendState(nil); len(state) > 0 {
			out = append(state, out...)
		}
		if _, err := r.conn.Write(out); err != nil {
			return
		}
		if cap(out) > keptRelayed {
			out = nil
		}
		select {
		case <-r.wake:
		case <-ctx.Done():
			return
		}
	}
}

func noBody(dst []byte) []byte { return dst }

func copyOf(body []byte) func([]byte) []byte {
	return func(dst []byte) []byte { return append(dst, body...) }
}

func cutHost(body []byte) (coflow.Host, []byte, error) {
	if len(body) < hostPrefix {
		return 0, nil, fmt.Errorf("%w: a relayed frame names no host", wire.ErrMalformed)
	}
	return coflow.Host(binary.BigEndian.Uint32(body)), body[hostPrefix:], nil
}

// Relay is a follower's end. It passes reports to the member at the other end of conn, and its leases back, until the
// connection fails or ctx ends. Calls must not overlap.
func (s *Server) Relay(ctx context.Context, conn net.Conn) error {
	r := newRelay(conn)
	s.uplink.Store(r)
	defer s.uplink.Store(nil)
	defer s.repeat(wire.Leadership{})
	r.tellBridged(s.Bridged())
	return r.run(ctx, noBody, func(frameType byte, body []byte) error {
		switch frameType {
		case frameLeadership:
			var leadership wire.Leadership
			if err := leadership.Decode(body); err != nil {
				return err
			}
			s.repeat(leadership)
		case frameLease:
			host, lease, err := cutHost(body)
			if err != nil {
				return err
			}
			s.mu.RLock()
			defer s.mu.RUnlock()
			if a := s.offerLease(host, copyOf(lease), clock.Now()); a != nil {
				a.wakeWriter()
			}
		}
		return nil
	})
}

// ServeRelay is the leader's end, for a connection that has proved to come from a member. It returns when the connection
// fails or ctx ends.
func (s *Server) ServeRelay(ctx context.Context, conn net.Conn) error {
	r := newRelay(conn)
	s.routes.add(r)
	defer s.routes.remove(r)
	var told *wire.Leadership
	appendLeadership := func(dst []byte) []byte {
		if own := s.own.Load(); own != told {
			told = own
			return wire.AppendFrame(dst, frameLeadership, own.Append)
		}
		return dst
	}
	decoders := s.startDecoders(r)
	defer decoders.stop()
	return r.run(ctx, appendLeadership, decoders.take)
}

// takeRelayed may be called for several hosts at once.
func (s *Server) takeRelayed(reports *batch, frameType byte, host coflow.Host, body []byte) (err error) {
	switch leading := s.own.Load().Leading; {
	case frameType == frameGone:
		reports.deliver()
		s.routes.drop(host, reports.via)
	case frameType == frameBridged:
		s.bridged.note(host)
	case frameType == frameReport && leading:
		_, err = reports.add(host, body)
	case frameType == frameHello && leading && s.config.OnHello != nil:
		var hello wire.Hello
		if err = hello.Decode(body); err == nil {
			s.config.OnHello(host, hello)
		}
	}
	return err
}

// routes are a leader's relays, and the hosts whose last reports came through them. A lease goes back the same way.
type routes struct {
	mu     sync.RWMutex
	relays map[*relay]struct{}
	hosts  map[coflow.Host]route
}

type route struct {
	via         *relay
	incarnation uint64
	heardAt     coflow.Time
}

func (rs *routes) add(r *relay) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.relays == nil {
		rs.relays, rs.hosts = map[*relay]struct{}{}, map[coflow.Host]route{}
	}
	rs.relays[r] = struct{}{}
}

func (rs *routes) remove(r *relay) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	delete(rs.relays, r)
	for host, route := range rs.hosts {
		if route.via == r {
			delete(rs.hosts, host)
		}
	}
}

// note records the way that some reports have come. via is nil for their agents' own connections.
func (rs *routes) note(reports []*wire.Report, via *relay) {
	now := clock.Now()
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range reports {
		if via == nil {
			delete(rs.hosts, r.Host)
		} else {
			rs.hosts[r.Host] = route{via, r.Incarnation, now}
		}
	}
}

func (rs *routes) drop(host coflow.Host, via *relay) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.hosts[host].via == via {
		delete(rs.hosts, host)
	}
}

// of returns the zero route for a host that is not relayed.
func (rs *routes) of(host coflow.Host) route {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	return rs.hosts[host]
}

// heardSince returns the hosts whose last reports were relayed after a time.
func (rs *routes) heardSince(since coflow.Time) (hosts []coflow.Host) {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	for host, route := range rs.hosts {
		if route.heardAt > since {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (rs *routes) wakeAll() {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	for r := range rs.relays {
		r.flush()
	}
}
