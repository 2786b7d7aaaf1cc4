package host

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow's attained service is the sum of its marks. A mark says how far some of its bytes have come, and is never
// above what has been sent. So the leader keeps the highest that it hears of each, whoever tells it, however late and
// however often. Both ends keep and tell every mark, and either stands in for the other. There are three kinds:
//
//   - An attempt at a stream has the mark of its flow and attempt. Its acknowledgement, which has its size, takes over.
//   - Tunnels die with either agent, so all that go from one agent to another share a mark, which is their sum.
//   - One direction of a connection in place outlives its flows. Its shell takes a number from NewMark, and says how far it has come.
//
// The shell saves a mark before a reader gets the bytes, so that even the death of all who have seen them loses nothing.
// A host with many flows reports sums in place of most marks: see sums.go.

const (
	// marksPerReport keeps a report far below what the leader will read, however many flows have moved.
	marksPerReport = 1 << 15
	// A mark is forgotten once one leader has had it, and has gone on answering for marksKeptFor without saying that its
	// saves are late. It is then in a checkpoint, since a leader says so after plan.LateSave.
	marksKeptFor = 10 * time.Second
)

// A marker is what a host keeps of marks, apart from each coflow's own.
type marker struct {
	untoldMarks  []*mark // those that have risen since they were last reported, the oldest first
	unsavedMarks []*mark
	finalCounts  []finalCount
	marksOf      map[coflow.Tenant]int // how many each tenant's coflows keep
	allMarks     int
	answeredAt   coflow.Time // A leader has read all reports up to the one that was made then.
	savesLateAt  coflow.Time // when a leader last said that it had not saved them all
	sweptAt      coflow.Time // answeredAt, when marks were last forgotten
	summer
}

// coflowMarks are the marks that a host keeps of one coflow.
type coflowMarks struct {
	byKey   map[coflow.FlowKey]*mark
	all     []*mark       // the same and some forgotten ones, since a map's order would make runs differ
	inPlace bool          // Some are of connections in place.
	issued  coflow.FlowID // how many numbers NewMark has given out
	entered coflow.Bytes  // what the tunnels that enter at this agent have carried, both ways
	coflowSums
}

// A mark is a wire.Mark as a host keeps it.
type mark struct {
	wire.Mark
	coflow    *hostCoflow
	tenant    coflow.Tenant
	tunnelled [2]coflow.Bytes // by side: what this agent's tunnels have added, if they share the mark
	toldAt    coflow.Time
	markWait
	due       markDue
	unsaved   bool // It is in unsavedMarks.
	forgotten bool
}

// A markDue says which report must carry a mark. Marks are most of what the leader reads, so most wait for a heartbeat.
type markDue uint8

const (
	told markDue = iota
	withSentCounts
	withReceivedCounts
	withNextReport
)

// flowMark is a flow's part in a mark.
type flowMark struct {
	reached coflow.Bytes  // So many of the flow's bytes are known to have been sent.
	mark    *mark         // nil until it is needed
	sink    wire.Sink     // of the shared mark
	shared  coflow.FlowID // for a tunnel's flow, the number of its mark; 0 if an earlier agent had that
	entered bool          // It is a flow of a tunnel whose entrance is this agent.
}

// Back begins the header of a tunnel's flow that goes from its exit to its entrance.
const Back = "back"

func (m *mark) key() coflow.FlowKey {
	return coflow.FlowKey{Coflow: m.Coflow, Flow: m.Flow, Attempt: m.Attempt}
}

// isCounted reports whether a leader has any use for the coflow's marks.
func (c *hostCoflow) isCounted() bool { return !c.state.Ended() && !c.id.Standing() }

// The marks of flows.

// markPassed follows n bytes of a flow that have just been sent or received. A job may have invented the offset at which
// its flow resumed, so they raise the mark by no more than their number.
func (h *Host) markPassed(f *flow, n coflow.Bytes) {
	h.reach(f, min(f.reached+n, f.offset))
	if f.side == coflow.Ingress && f.Key.Flow < coflow.FirstTunnelFlow && !f.Metered {
		f.coflow.marks.ofHost.bytes += n
	}
}

// Proven says that a reader has a receipt for the offset at which it has attached.
func (h *Host) Proven(in *Inbound) {
	if in.held > 0 {
		in.BeganElsewhere()
	}
	h.reach(&in.flow, in.held)
}

// reach notes that so many of a flow's bytes have been sent.
func (h *Host) reach(f *flow, bytes coflow.Bytes) {
	more := bytes - f.reached
	if more <= 0 || f.Metered || !f.coflow.ticketed || !f.coflow.isCounted() {
		return
	}
	f.reached = bytes
	key, sink := f.Key, h.sinkOf(f)
	if key.Flow >= coflow.FirstTunnelFlow {
		if f.shared == 0 {
			return
		}
		key = coflow.FlowKey{Coflow: key.Coflow, Flow: f.shared}
		sink = f.sink
	}
	if f.mark == nil || f.mark.forgotten {
		f.mark = h.markOf(f.coflow, key)
	}
	if f.shared != 0 {
		f.mark.tunnelled[f.side] += more
		bytes = f.mark.tunnelled[f.side]
		if f.entered {
			f.coflow.marks.entered += more
		}
		if f.side == coflow.Ingress {
			f.coflow.marks.ofTunnels.bytes += more
		} else {
			f.coflow.marks.sent.bytes += more
		}
	}
	due := withReceivedCounts
	if f.side == coflow.Egress {
		due = withSentCounts
	}
	h.mayWait(f.mark, f.Peer, f.side)
	h.raise(f.mark, bytes, sink, due)
}

// sinkOf is the sink of a stream.
func (h *Host) sinkOf(f *flow) wire.Sink {
	if f.side == coflow.Ingress {
		return wire.HostSink(h.config.Host)
	}
	return wire.HostSink(f.Peer)
}

// inheritMark has a new flow go on from the mark that an earlier agent has saved.
func (h *Host) inheritMark(f *flow) {
	if m := f.coflow.marks.byKey[f.Key]; m != nil && m.Sink == h.sinkOf(f) {
		f.reached = m.Bytes
	}
}

// exchangeMarks takes in a peer's Open or Resume. First says that no earlier agent on either host has carried the flow.
func (h *Host) exchangeMarks(f *flow, m *wire.Message, header string, first bool) {
	if f.Key.Flow < coflow.FirstTunnelFlow {
		h.reach(f, m.Mark)
		return
	}
	if first && f.shared == 0 {
		own, other := agentID(h.config.Host, h.config.Incarnation), agentID(f.Peer, m.Incarnation)
		f.sink = wire.TunnelSink(f.Peer, m.Incarnation)
		if f.side == coflow.Ingress {
			own, other = other, own
			f.sink = wire.TunnelSink(h.config.Host, h.config.Incarnation)
		}
		f.shared = markNumber(own, other)
		f.entered = strings.HasPrefix(header, Back) == (f.side == coflow.Ingress)
	}
}

func agentID(host coflow.Host, incarnation uint64) uint64 {
	return rand.NewPCG(incarnation, uint64(host)).Uint64()
}

// markNumber hashes to a number in the tunnels' range, which leaves room for counting up from it.
func markNumber(a, b uint64) coflow.FlowID {
	return coflow.FirstTunnelFlow | coflow.FlowID(rand.NewPCG(a, b).Uint64()>>2)
}

// hurryMark puts an ended flow's mark into the report that tells of the end, which may complete the coflow.
// A sum can go on standing in for the mark of a tunnel that has ended well, and for all that end with their coflow.
func (f *flow) hurryMark(err error) {
	if f.mark != nil && f.mark.due != told {
		f.mark.due, f.mark.arriving = withNextReport, false
		f.mark.pressing = f.mark.pressing || (f.shared == 0 || f.Metered || err != nil) && !f.coflow.state.Ended()
	}
}

// The marks of connections in place.

// NewMark returns a number for MarkSent and MarkArrived, or 0 if the coflow is not counted. The numbers are consecutive, so that the leader
// needs no memory for those whose marks are final.
func (h *Host) NewMark(now coflow.Time, t coflow.Ticket) coflow.FlowID {
	c := h.coflowFor(now, t)
	if !c.isCounted() {
		return 0
	}
	c.marks.issued++
	return markNumber(agentID(h.config.Host, h.config.Incarnation), 0) + c.marks.issued
}

// HasRoomForMarks reports whether a tenant may begin more that needs a mark. A tenant may keep no more marks than the
// host still has room for, so that some room is always left for the next tenant.
func (h *Host) HasRoomForMarks(tenant coflow.Tenant) bool {
	return h.marksOf[tenant] < 2*h.config.MaxMarks-h.allMarks
}

// MarkSent says that so many bytes of a connection in place have been sent to a peer, and whether no more will be.
func (h *Host) MarkSent(now coflow.Time, t coflow.Ticket, number coflow.FlowID, to coflow.Host, bytes coflow.Bytes, final bool) {
	if c := h.coflowFor(now, t); c.isCounted() && number >= coflow.FirstTunnelFlow {
		m := h.markOf(c, coflow.FlowKey{Coflow: c.id, Flow: number})
		c.marks.inPlace = true
		h.mayWait(m, to, coflow.Egress)
		h.mergeMark(m, wire.Mark{Bytes: bytes, Sink: wire.HostSink(to), Final: final})
	}
}

// MarkArrived says that so many bytes of a connection in place have arrived, of which the last n have never been named before.
func (h *Host) MarkArrived(in *Inbound, number coflow.FlowID, bytes, n coflow.Bytes) {
	if c := in.coflow; c.isCounted() && number >= coflow.FirstTunnelFlow {
		c.marks.inPlace = true
		c.marks.ofHost.bytes += n
		in.mark = h.markOf(c, coflow.FlowKey{Coflow: c.id, Flow: number})
		h.mayWait(in.mark, in.Peer, coflow.Ingress)
		h.mergeMark(in.mark, wire.Mark{Bytes: bytes, Sink: wire.HostSink(h.config.Host)})
		if in.ended {
			in.hurryMark(nil)
		}
	}
}

// Count adds n bytes of a Metered flow to what its coflow has moved through the ingress port.
func (h *Host) Count(in *Inbound, n coflow.Bytes) { in.coflow.addService(coflow.Ingress, n) }

// Keeping marks.

// markOf finds or adds a mark.
func (h *Host) markOf(c *hostCoflow, key coflow.FlowKey) *mark {
	m := c.marks.byKey[key]
	if m != nil {
		return m
	}
	if c.marks.byKey == nil {
		c.marks.byKey = map[coflow.FlowKey]*mark{}
	}
	if len(c.marks.all) > 2*len(c.marks.byKey) {
		c.marks.all = slices.DeleteFunc(c.marks.all, func(m *mark) bool { return m.forgotten })
	}
	m = &mark{Mark: wire.Mark{Coflow: c.id, Flow: key.Flow, Attempt: key.Attempt}, coflow: c, tenant: c.ticket.Tenant}
	c.marks.byKey[key] = m
	c.marks.all = append(c.marks.all, m)
	h.marksOf[m.tenant]++
	h.allMarks++
	return m
}

func (h *Host) mergeMark(m *mark, news wire.Mark) {
	h.raise(m, news.Bytes, news.Sink, withNextReport)
	if news.Final && !m.Final {
		m.Final = true
		m.pressing = true
		h.markRisen(m, withNextReport)
	}
}

func (h *Host) raise(m *mark, bytes coflow.Bytes, sink wire.Sink, due markDue) {
	if bytes > m.Bytes {
		if m.inSubtotal {
			m.coflow.marks.subtotal.bytes += bytes - m.Bytes
		}
		m.Bytes = bytes
		m.Sink = sink
		h.markRisen(m, due)
	} else if m.due != told { // The other end of a flow within this host has been first.
		m.due = max(m.due, due)
	}
}

// markRisen has a mark saved and reported.
func (h *Host) markRisen(m *mark, due markDue) {
	h.queueMark(m, due)
	h.ackVersion++
	if !m.unsaved {
		m.unsaved = true
		h.unsavedMarks = append(h.unsavedMarks, m)
	}
}

func (h *Host) forgetMark(m *mark) {
	if !m.forgotten {
		m.forgotten = true
		delete(m.coflow.marks.byKey, m.key())
		h.marksOf[m.tenant]--
		h.allMarks--
	}
}

// supersedeMark forgets the mark of a delivered attempt, unless its size could not be proved.
func (h *Host) supersedeMark(c *hostCoflow, ack wire.Acked) {
	if m := c.marks.byKey[coflow.FlowKey{Coflow: c.id, Flow: ack.Flow, Attempt: ack.Attempt}]; m != nil && m.Bytes <= ack.Bytes {
		h.forgetMark(m)
	}
}

// dropMarks forgets the marks of a coflow that has ended.
func (h *Host) dropMarks(c *hostCoflow) {
	for _, m := range c.marks.all {
		h.forgetMark(m)
	}
	c.marks = coflowMarks{}
}

// forgetOldMarks forgets the marks that checkpoints hold, but for the sums that tunnels may yet add to.
func (h *Host) forgetOldMarks() {
	savedBy := h.answeredAt - marksKeptFor
	if savedBy < h.sweptAt || savedBy < max(h.fullAt, h.savesLateAt) {
		return
	}
	h.sweptAt = h.answeredAt
	for _, c := range h.coflows {
		c.marks.all = slices.DeleteFunc(c.marks.all, func(m *mark) bool {
			if m.due == told && m.toldAt <= savedBy && m.tunnelled == [2]coflow.Bytes{} {
				h.forgetMark(m)
			}
			return m.forgotten
		})
	}
}

// Telling the leader.

func (h *Host) queueMark(m *mark, due markDue) {
	if m.due == told {
		h.untoldMarks = append(h.untoldMarks, m)
	}
	m.due = max(m.due, due)
}

// takeMarks returns the marks that are due and that their tenants' rates allow, and whether some did not fit one report.
// For a full report all are due.
func (h *Host) takeMarks(now coflow.Time, full, counts bool) (marks []wire.Mark, more bool) {
	if full {
		h.subtotalID = uint64(markNumber(agentID(h.config.Host, h.config.Incarnation), h.seq))
		for _, c := range h.coflows {
			c.marks.subtotal, c.marks.members = sum{}, 0
			for _, m := range c.marks.all {
				m.inSubtotal = false
				m.pressing = m.pressing || m.due == told // The last leader may have needed it, and not have saved it.
				h.queueMark(m, withNextReport)
			}
		}
	}
	crowded := h.isCrowded()
	h.untoldMarks = slices.DeleteFunc(h.untoldMarks, func(m *mark) bool {
		if m.forgotten {
			return true
		}
		if crowded && h.withholdMark(m) {
			return false
		}
		if m.due != withNextReport && !m.pressing && (!counts || m.due == withSentCounts && !h.pace.CountsSent(m.Coflow)) {
			return false
		}
		fits := len(marks) < marksPerReport
		if !fits || !h.ackPace.takeMark(m.tenant) {
			more = more || !fits
			h.postponeMark(m)
			return false
		}
		news := m.Mark
		if crowded {
			news.Subtotal = h.enrolMark(m)
		}
		marks = append(marks, news)
		m.due = told
		m.pressing, m.arriving = false, false
		m.toldAt = now
		return true
	})
	return marks, more
}

// postponeMark keeps a mark for the next report that has room. Until then its sum is told.
func (h *Host) postponeMark(m *mark) {
	m.due = withNextReport
	m.pressing = true
	m.needSum()
	h.ackPace.noteWaiting(m.tenant)
	h.markChanged(m.coflow)
}

// Telling the next agent.

// A SavedMark is a mark in a form that can outlive the agent.
type SavedMark struct {
	Life   coflow.Life
	Tenant coflow.Tenant
	wire.Mark
}

// HasUnsavedMarks reports whether any mark has risen since the last SaveMarks.
func (h *Host) HasUnsavedMarks() bool { return len(h.unsavedMarks) > 0 }

// SaveMarks appends the marks that have risen since its last call.
func (h *Host) SaveMarks(marks []SavedMark) []SavedMark {
	for _, m := range h.unsavedMarks {
		m.unsaved = false
		if !m.forgotten {
			marks = append(marks, SavedMark{h.life, m.tenant, m.Mark})
		}
	}
	clear(h.unsavedMarks)
	h.unsavedMarks = h.unsavedMarks[:0]
	return marks
}

// AllMarks returns the marks that a leader may yet need.
func (h *Host) AllMarks() (marks []SavedMark) {
	for _, c := range h.coflows {
		for _, m := range c.marks.all {
			if !m.forgotten && c.isCounted() {
				marks = append(marks, SavedMark{h.life, m.tenant, m.Mark})
			}
		}
	}
	return marks
}

// RestoreMarks takes over what earlier agents have saved, and reports it to the leader. Stale marks are still true.
// It comes before RestoreAcks, which forgets those of the flows that have been delivered since.
func (h *Host) RestoreMarks(now coflow.Time, saved []SavedMark) {
	for _, s := range saved {
		if s.Life.Differs(h.life) {
			continue
		}
		h.life = max(h.life, s.Life)
		if c := h.coflowOf(now, s.Coflow); c.isCounted() {
			c.hearTenant(s.Tenant)
			m := h.markOf(c, coflow.FlowKey{Coflow: c.id, Flow: s.Flow, Attempt: s.Attempt})
			m.pressing = true
			h.mergeMark(m, s.Mark)
			c.marks.partial = true
		}
	}
	h.SaveMarks(nil) // These are saved already.
}
