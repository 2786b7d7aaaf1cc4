// Package connlimit keeps a flood of connections from using up a port, and a flood of refusals from using up the log.
//
// The reasons are in journal/decisions/floods.md.
package connlimit

import (
	"container/list"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxAnonymous bounds the connections that have shown no token or certificate.
	MaxAnonymous = 1024

	maxPerCaller  = 2048
	perCallerHost = 8    // more for each expected host
	maxLogged     = 10   // refusals of one kind, a second
	maxReason     = 1000 // characters of one refusal

	// manyOfOneSource keeps a flood from countless addresses from turning on a source that has a few.
	manyOfOneSource = MaxAnonymous / 16
)

// A Limiter bounds the connections to a port. Anonymous connections share one bound and each caller has its own, so a
// flood pushes out only its own kind. At a bound the oldest connection is closed, or a few silent ones could lock every
// newcomer out. Among the anonymous ones, a source that has very many loses its own first.
type Limiter struct {
	log     *slog.Logger
	refused atomic.Uint64

	mu        sync.Mutex
	hosts     int         // in the cluster, if the port takes connections from all of them
	anonymous list.List   // of *Slot, the oldest first
	sources   map[any]int // how many of those each source has
	callers   map[any]*list.List
	second    int64          // the Unix time of the last refusal
	logged    map[string]int // refusals in that second, by kind, so that one attack cannot hide another
}

// A Conn is what a limiter needs of a connection.
type Conn interface {
	RemoteAddr() net.Addr
	Close() error
}

// A Slot is one connection's place in a Limiter.
type Slot struct {
	limiter  *Limiter
	conn     Conn
	admitted time.Time
	source   any
	known    atomic.Bool
	caller   any        // once known
	list     *list.List // the list that it is in, or nil once it has been released or evicted
	element  *list.Element
}

// New makes a limiter that warns in log.
func New(log *slog.Logger) *Limiter {
	return &Limiter{log: log, sources: map[any]int{}, callers: map[any]*list.List{}, logged: map[string]int{}}
}

// Expect raises the bounds for a port to which each of so many hosts connects: its agent with no token, and a few
// clients of each tenant.
func (l *Limiter) Expect(hosts int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hosts = hosts
}

// Admit counts conn as anonymous, and may close another connection to make room. Its source is its IP address.
func (l *Limiter) Admit(conn Conn) *Slot { return l.AdmitFrom(conn, sourceOf(conn)) }

func sourceOf(conn Conn) netip.Addr {
	if remote, ok := conn.RemoteAddr().(*net.TCPAddr); ok {
		return remote.AddrPort().Addr()
	}
	return netip.Addr{}
}

// AdmitFrom is like Admit. The source is any comparable value, such as a local user.
func (l *Limiter) AdmitFrom(conn Conn, source any) *Slot {
	s := &Slot{limiter: l, conn: conn, admitted: time.Now(), source: source}
	l.mu.Lock()
	evicted := s.moveTo(&l.anonymous, MaxAnonymous+l.hosts)
	l.mu.Unlock()
	evicted.evict()
	return s
}

// Identify counts the connection against the first caller to use it. A caller is any comparable value.
func (s *Slot) Identify(caller any) {
	if s.known.Swap(true) {
		return
	}
	var evicted *Slot
	s.limiter.mu.Lock()
	s.caller = caller
	if s.limiter.callers[caller] == nil {
		s.limiter.callers[caller] = list.New()
	}
	if s.list != nil {
		evicted = s.moveTo(s.limiter.callers[caller], maxPerCaller+perCallerHost*s.limiter.hosts)
	}
	s.limiter.mu.Unlock()
	evicted.evict()
}

// Caller returns whom the connection counts against, or nil if it is anonymous.
func (s *Slot) Caller() any {
	s.limiter.mu.Lock()
	defer s.limiter.mu.Unlock()
	return s.caller
}

// AnonymousFor reports whether the connection is at least d old and still anonymous.
func (s *Slot) AnonymousFor(d time.Duration) bool {
	return !s.known.Load() && time.Since(s.admitted) >= d
}

// Close closes the connection.
func (s *Slot) Close() { _ = s.conn.Close() }

// Release stops counting a connection that has closed, or that is now someone else's to bound.
func (s *Slot) Release() {
	s.limiter.mu.Lock()
	defer s.limiter.mu.Unlock()
	s.unlist()
}

func (s *Slot) unlist() {
	if l := s.limiter; s.list == &l.anonymous {
		l.sources[s.source]--
		if l.sources[s.source] == 0 {
			delete(l.sources, s.source)
		}
	}
	if s.list != nil {
		s.list.Remove(s.element)
		s.list = nil
	}
}

func (s *Slot) moveTo(in *list.List, bound int) (evicted *Slot) {
	s.unlist()
	if in.Len() >= bound {
		evicted = s.limiter.victimIn(in)
		evicted.unlist()
	}
	if in == &s.limiter.anonymous {
		s.limiter.sources[s.source]++
	}
	s.list = in
	s.element = in.PushBack(s)
	return evicted
}

func (l *Limiter) victimIn(full *list.List) *Slot {
	oldest := full.Front()
	if full == &l.anonymous {
		most := 0
		for _, n := range l.sources {
			most = max(most, n)
		}
		for most >= manyOfOneSource && l.sources[oldest.Value.(*Slot).source] < most {
			oldest = oldest.Next()
		}
	}
	return oldest.Value.(*Slot)
}

func (s *Slot) evict() {
	if s != nil {
		s.limiter.Refuse("closed the oldest of too many connections", s.conn.RemoteAddr().String(), nil)
		_ = s.conn.Close()
	}
}

// Refuse counts a refusal, and logs it unless there have been many of its kind this second. The kind is a constant.
func (l *Limiter) Refuse(kind, from string, why error) {
	total := l.refused.Add(1)
	l.mu.Lock()
	if now := time.Now().Unix(); now != l.second {
		l.second = now
		clear(l.logged)
	}
	l.logged[kind]++
	quiet := l.logged[kind] > maxLogged
	l.mu.Unlock()
	if quiet {
		return
	}
	if why != nil && len(why.Error()) > maxReason { // It may quote what a stranger has sent.
		why = fmt.Errorf("%.*s (cut short)", maxReason, why)
	}
	l.log.Warn(kind, "from", from, "error", why, "refused_so_far", total)
}

// Refused counts every refusal, logged or not.
func (l *Limiter) Refused() uint64 { return l.refused.Load() }
