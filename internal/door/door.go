// Package door keeps a flood of connections from using up a port, and a flood of refusals from using up the log.
package door

import (
	"container/list"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxStrangers bounds the connections that have shown no token or certificate.
	MaxStrangers = 1024

	maxPerCaller = 2048
	maxLogged    = 10 // refusals of one kind, a second
)

// A Door bounds the connections to a port. Strangers share one bound and each caller has its own, so a flood pushes
// out only its own kind. At a bound the oldest goes, or a few silent connections could lock every newcomer out.
type Door struct {
	log     *slog.Logger
	refused atomic.Uint64

	mu        sync.Mutex
	hosts     int       // in the cluster, if the port takes connections from all of them
	strangers list.List // of *Pass
	callers   map[any]*list.List
	second    int64
	logged    map[string]int // in that second, by kind, so that one attack cannot hide another
}

// A Conn is what a door needs of a connection.
type Conn interface {
	RemoteAddr() net.Addr
	Close() error
}

// A Pass is one connection's place.
type Pass struct {
	door    *Door
	conn    Conn
	entered time.Time
	known   atomic.Bool
	caller  any        // once known
	among   *list.List // nil once it has left
	place   *list.Element
}

// New makes a door that warns in log.
func New(log *slog.Logger) *Door {
	return &Door{log: log, callers: map[any]*list.List{}, logged: map[string]int{}}
}

// Expect raises the bounds for a port to which each of so many hosts connects: its agent with no token, and a few
// clients of each tenant.
func (d *Door) Expect(hosts int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hosts = hosts
}

// Enter counts conn among the strangers, and may close another to make room.
func (d *Door) Enter(conn Conn) *Pass {
	p := &Pass{door: d, conn: conn, entered: time.Now()}
	d.mu.Lock()
	evicted := p.moveTo(&d.strangers, MaxStrangers+d.hosts)
	d.mu.Unlock()
	evicted.evict()
	return p
}

// Recognise counts the connection against the first caller to use it. A caller is any comparable value.
func (p *Pass) Recognise(caller any) {
	if p.known.Swap(true) {
		return
	}
	var evicted *Pass
	p.door.mu.Lock()
	p.caller = caller
	if p.door.callers[caller] == nil {
		p.door.callers[caller] = list.New()
	}
	if p.among != nil {
		evicted = p.moveTo(p.door.callers[caller], maxPerCaller+8*p.door.hosts)
	}
	p.door.mu.Unlock()
	evicted.evict()
}

// Caller is whom the connection counts against, or nil for a stranger.
func (p *Pass) Caller() any {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	return p.caller
}

// Loitered reports whether the connection is still a stranger's after d.
func (p *Pass) Loitered(d time.Duration) bool { return !p.known.Load() && time.Since(p.entered) >= d }

// Leave stops counting a connection that has closed, or that is now someone else's to bound.
func (p *Pass) Leave() {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	p.unlist()
}

func (p *Pass) unlist() {
	if p.among != nil {
		p.among.Remove(p.place)
		p.among = nil
	}
}

func (p *Pass) moveTo(among *list.List, bound int) (evicted *Pass) {
	p.unlist()
	if among.Len() >= bound {
		evicted = among.Front().Value.(*Pass)
		evicted.unlist()
	}
	p.among, p.place = among, among.PushBack(p)
	return evicted
}

func (p *Pass) evict() {
	if p != nil {
		p.door.Refuse("closed the oldest of too many connections", p.conn.RemoteAddr().String(), nil)
		_ = p.conn.Close()
	}
}

// Refuse counts a refusal, and logs it unless there have been many of its kind this second. The kind is a constant.
func (d *Door) Refuse(kind, from string, why error) {
	total := d.refused.Add(1)
	d.mu.Lock()
	if now := time.Now().Unix(); now != d.second {
		d.second = now
		clear(d.logged)
	}
	d.logged[kind]++
	quiet := d.logged[kind] > maxLogged
	d.mu.Unlock()
	if !quiet {
		d.log.Warn(kind, "from", from, "error", why, "refused_so_far", total)
	}
}

// Refused counts every refusal, logged or not.
func (d *Door) Refused() uint64 { return d.refused.Load() }
