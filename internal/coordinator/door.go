package coordinator

import (
	"container/list"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/registry"
)

const (
	maxStrangers         = 1024   // connections that have shown no token or certificate
	maxCallerConnections = 16_384 // a tenant may have a client on every host
	maxRefusalsLogged    = 20     // a second
)

// A door bounds the connections to a port. Strangers share one bound and each caller has its own, so a flood pushes
// out only its own kind. At a bound the oldest goes, or a few silent connections could lock every newcomer out.
type door struct {
	log     *slog.Logger
	refused atomic.Uint64

	mu        sync.Mutex
	strangers list.List // of *pass
	callers   map[registry.Caller]*list.List
	second    int64
	logged    int // in that second
}

// A pass is one connection's place.
type pass struct {
	door  *door
	conn  net.Conn
	known atomic.Bool
	among *list.List // nil once it has left
	place *list.Element
}

func newDoor(log *slog.Logger) *door {
	return &door{log: log, callers: map[registry.Caller]*list.List{}}
}

func (d *door) enter(conn net.Conn) *pass {
	p := &pass{door: d, conn: conn}
	d.mu.Lock()
	evicted := p.moveTo(&d.strangers, maxStrangers)
	d.mu.Unlock()
	evicted.evict()
	return p
}

// recognise counts the connection against the first caller to use it.
func (p *pass) recognise(by registry.Caller) {
	if p.known.Swap(true) {
		return
	}
	var evicted *pass
	p.door.mu.Lock()
	if p.door.callers[by] == nil {
		p.door.callers[by] = list.New()
	}
	if p.among != nil {
		evicted = p.moveTo(p.door.callers[by], maxCallerConnections)
	}
	p.door.mu.Unlock()
	evicted.evict()
}

func (p *pass) leave() {
	p.door.mu.Lock()
	defer p.door.mu.Unlock()
	p.unlist()
}

func (p *pass) unlist() {
	if p.among != nil {
		p.among.Remove(p.place)
		p.among = nil
	}
}

func (p *pass) moveTo(among *list.List, bound int) (evicted *pass) {
	p.unlist()
	if among.Len() == bound {
		evicted = among.Front().Value.(*pass)
		evicted.unlist()
	}
	p.among, p.place = among, among.PushBack(p)
	return evicted
}

func (p *pass) evict() {
	if p != nil {
		p.door.refuse("closed the oldest of too many connections", p.conn.RemoteAddr().String(), nil)
		_ = p.conn.Close()
	}
}

// refuse counts and logs a refusal, but keeps a flood of them from flooding the log.
func (d *door) refuse(what, from string, why error) {
	total := d.refused.Add(1)
	d.mu.Lock()
	if now := time.Now().Unix(); now != d.second {
		d.second, d.logged = now, 0
	}
	d.logged++
	quiet := d.logged > maxRefusalsLogged
	d.mu.Unlock()
	if !quiet {
		d.log.Warn(what, "from", from, "error", why, "refused_so_far", total)
	}
}
