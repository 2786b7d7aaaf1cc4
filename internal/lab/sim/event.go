package sim

import (
	"container/heap"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

type eventKind uint8

const (
	peerMessage  eventKind = iota
	dialerGone             // the connection that the event's sender dialled is reset
	listenerGone           // the one that it accepted is
	tcpSegment             // the body is a packet of a connection in place
	other                  // the body says what
)

// An event is something that one node sends to another.
type event struct {
	at       coflow.Time
	seq      uint64
	from, to int32
	conn     uint32      // counts the connections that a flow's sender has dialled to its receiver
	bound    coflow.Host // where an event in the fabric is going
	kind     eventKind
	dscp     uint8
	first    bool // on its connection
	arrived  bool // it has crossed the ingress link
	message  wire.Message
	body     any
}

func (e *event) payload() coflow.Bytes {
	if p, isPacket := e.body.(*tcpPacket); isPacket {
		return p.bytes
	}
	return payloadOf(&e.message)
}

func (e *event) before(other *event) bool {
	if e.at != other.at {
		return e.at < other.at
	}
	return e.from < other.from || e.from == other.from && e.seq < other.seq
}

// An inbox keeps events in order. They come nearly in order, and few wait at a time.
type inbox struct {
	events []event
	head   int
}

func (b *inbox) add(e *event) {
	if b.head > 0 && len(b.events) == cap(b.events) {
		b.events = b.events[:copy(b.events, b.events[b.head:])]
		b.head = 0
	}
	i := len(b.events)
	b.events = append(b.events, event{})
	for ; i > b.head && e.before(&b.events[i-1]); i-- {
		b.events[i] = b.events[i-1]
	}
	b.events[i] = *e
}

func (b *inbox) next() coflow.Time {
	if b.head == len(b.events) {
		return coflow.Never
	}
	return b.events[b.head].at
}

func (b *inbox) take(e *event) {
	*e = b.events[b.head]
	b.head++
	if b.head == len(b.events) {
		b.events = b.events[:0]
		b.head = 0
	}
}

// An agenda holds what a node has to do later.
type agenda struct {
	items items
	count uint64
}

type item struct {
	at  coflow.Time
	seq uint64
	do  func()
}

func (a *agenda) add(at coflow.Time, do func()) {
	a.count++
	heap.Push(&a.items, item{at, a.count, do})
}

func (a *agenda) next() coflow.Time {
	if len(a.items) == 0 {
		return coflow.Never
	}
	return a.items[0].at
}

func (a *agenda) doNext() { heap.Pop(&a.items).(item).do() }

type items []item

func (s items) Len() int { return len(s) }
func (s items) Less(i, j int) bool {
	return s[i].at < s[j].at || s[i].at == s[j].at && s[i].seq < s[j].seq
}
func (s items) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (s *items) Push(x any)   { *s = append(*s, x.(item)) }
func (s *items) Pop() any {
	last := (*s)[len(*s)-1]
	(*s)[len(*s)-1] = item{}
	*s = (*s)[:len(*s)-1]
	return last
}
