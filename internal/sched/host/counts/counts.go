// Package counts keeps what a host knows of its coflows' attained service, and decides what of that goes into a report.
//
// A coflow's attained service is the sum of its watermarks. A watermark says how far some of its bytes have come, and is never
// above what has been sent. So the leader keeps the highest that it hears of each, whoever tells it, however late and
// however often. There are three kinds. Both ends keep and tell the first two, and either stands in for the other:
//
//   - An attempt at a stream has the watermark of its flow and attempt. Its acknowledgement, which has its size, takes over.
//   - Tunnels die with either agent, so all that go from one agent to another share a watermark, which is their sum.
//   - One direction of a connection in place outlives its flows. The host that has opened it sets this kind, and the other repeats that of an upload.
//
// The shell saves a watermark before a reader gets the bytes, so that even the death of all who have seen them loses nothing.
// A host with many flows reports sums in place of most watermarks: see sums.go.
// The reasons are in journal/decisions/counts-stay-current-at-scale.md.
package counts

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	// PerReport keeps a report far below what the leader will read, however many flows have moved.
	PerReport = 1 << 15
	// KeptFor is how long a leader must have had a watermark, and have gone on answering without saying that its saves are late,
	// before the watermark is forgotten. It is then in a checkpoint, since a leader says so after plan.LateSave.
	KeptFor = 10 * time.Second
)

// A Keeper bounds, saves and reports the watermarks of one agent.
type Keeper struct {
	host        coflow.Host
	incarnation uint64
	limit       int
	marksOf     map[coflow.Tenant]int
	allMarks    int

	untold  []*watermark // those that have risen since they were last reported, the oldest first
	unsaved []*watermark
	version uint64

	peers      map[coflow.Host]*peer
	budget     int    // of watermarks, or 0 for no limit
	start      uint32 // as in a lease. A coflow whose ticket has this turnover has begun under this agent.
	subtotalID uint64 // is new with each full report
}

// New returns a Keeper of up to limit watermarks for one tenant, and twice as many for all.
func New(host coflow.Host, incarnation uint64, limit int) *Keeper {
	return &Keeper{host: host, incarnation: incarnation, limit: limit, marksOf: map[coflow.Tenant]int{}, peers: map[coflow.Host]*peer{}}
}

// Len is how many watermarks are kept.
func (k *Keeper) Len() int { return k.allMarks }

// Untold is how many watermarks wait for a report, or are withheld.
func (k *Keeper) Untold() int { return len(k.untold) }

// HasRoom lets a tenant keep no more than the host still has room for, so that some room is always left for the next tenant.
func (k *Keeper) HasRoom(tenant coflow.Tenant) bool { return k.marksOf[tenant] < 2*k.limit-k.allMarks }

// A Coflow has the watermarks and the sums of one coflow.
type Coflow struct {
	id      coflow.ID
	ticket  *coflow.Ticket
	byKey   map[coflow.FlowKey]*watermark
	all     []*watermark  // the same and some forgotten ones, since a map's order would make runs differ
	issued  coflow.FlowID // how many numbers NewNumber has given out
	entered coflow.Bytes
	inPlace bool

	ofHost    sum // what this agent has received in streams and in connections in place
	uploaded  sum // what it has sent in connections in place that it has opened
	ofTunnels sum
	sent      sum           // what its tunnels have sent, in case a coflow completes before their exits are heard
	subtotal  sum           // of the watermarks that are inSubtotal, or were until they were forgotten
	members   coflow.FlowID // how many those are
	partial   bool          // An earlier agent has had a part of the coflow.
}

// NewCoflow takes the place of the coflow's ticket, which may be filled in later.
func NewCoflow(id coflow.ID, ticket *coflow.Ticket) Coflow { return Coflow{id: id, ticket: ticket} }

// Entered is what the tunnels that enter at this agent have carried, both ways.
func (c *Coflow) Entered() coflow.Bytes { return c.entered }

// InPlace reports whether any watermark has been of a connection in place.
func (c *Coflow) InPlace() bool { return c.inPlace }

// MayBeInPlace is like InPlace, but holds as soon as a connection has taken a number from NewNumber.
func (c *Coflow) MayBeInPlace() bool { return c.inPlace || c.issued > 0 }

// BeganElsewhere says that some of the coflow's bytes may have come before this agent counted them.
func (c *Coflow) BeganElsewhere() { c.partial = true }

// A watermark is a wire.Watermark as a host keeps it.
type watermark struct {
	wire.Watermark
	coflow    *Coflow
	tenant    coflow.Tenant
	tunnelled [2]coflow.Bytes // by side: what this agent's tunnels have added, if they share the watermark
	toldAt    coflow.Time
	markWait
	due       markDue
	unsaved   bool // It is in unsaved.
	forgotten bool
}

func (m *watermark) key() coflow.FlowKey {
	return coflow.FlowKey{Coflow: m.Coflow, Flow: m.Flow, Attempt: m.Attempt}
}

// markOf finds or adds a watermark.
func (k *Keeper) markOf(c *Coflow, key coflow.FlowKey) *watermark {
	m := c.byKey[key]
	if m != nil {
		return m
	}
	if c.byKey == nil {
		c.byKey = map[coflow.FlowKey]*watermark{}
	}
	if len(c.all) > 2*len(c.byKey) {
		c.all = slices.DeleteFunc(c.all, func(m *watermark) bool { return m.forgotten })
	}
	m = &watermark{Watermark: wire.Watermark{Coflow: c.id, Flow: key.Flow, Attempt: key.Attempt}, coflow: c, tenant: c.ticket.Tenant}
	c.byKey[key] = m
	c.all = append(c.all, m)
	k.marksOf[m.tenant]++
	k.allMarks++
	return m
}

func (k *Keeper) mergeMark(m *watermark, news wire.Watermark) {
	k.raise(m, news.Bytes, news.Sink, withNextReport)
	if news.Final && !m.Final {
		m.Final = true
		m.pressing = true
		k.markRisen(m, withNextReport)
	}
}

func (k *Keeper) raise(m *watermark, bytes coflow.Bytes, sink wire.Sink, due markDue) {
	if bytes > m.Bytes {
		if m.inSubtotal {
			m.coflow.subtotal.bytes += bytes - m.Bytes
		}
		m.Bytes = bytes
		m.Sink = sink
		k.markRisen(m, due)
	} else if m.due != told { // The other end of a flow within this host has been first.
		m.due = max(m.due, due)
	}
}

// markRisen has a watermark saved and reported.
func (k *Keeper) markRisen(m *watermark, due markDue) {
	k.queueMark(m, due)
	k.version++
	if !m.unsaved {
		m.unsaved = true
		k.unsaved = append(k.unsaved, m)
	}
}

func (k *Keeper) forgetMark(m *watermark) {
	if !m.forgotten {
		m.forgotten = true
		delete(m.coflow.byKey, m.key())
		k.marksOf[m.tenant]--
		k.allMarks--
	}
}

// Supersede forgets the watermark of a delivered attempt, unless its size could not be proved.
func (k *Keeper) Supersede(c *Coflow, ack wire.Acked) {
	if m := c.byKey[coflow.FlowKey{Coflow: c.id, Flow: ack.Flow, Attempt: ack.Attempt}]; m != nil && m.Bytes <= ack.Bytes {
		k.forgetMark(m)
	}
}

// Drop forgets the watermarks of a coflow that has ended.
func (k *Keeper) Drop(c *Coflow) {
	for _, m := range c.all {
		k.forgetMark(m)
	}
	*c = NewCoflow(c.id, c.ticket)
}

// ForgetToldBy forgets the watermarks that were last reported by some time, but for those that tunnels may yet add to.
func (k *Keeper) ForgetToldBy(c *Coflow, savedBy coflow.Time) {
	c.all = slices.DeleteFunc(c.all, func(m *watermark) bool {
		if m.due == told && m.toldAt <= savedBy && m.tunnelled == [2]coflow.Bytes{} {
			k.forgetMark(m)
		}
		return m.forgotten
	})
}
