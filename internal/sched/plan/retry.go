package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Retry is what is known of the later attempts at one flow. A reader that asks for a flow again has lost what an
// earlier attempt delivered, so the coflow waits until that attempt or a higher one is over. Both numbers only rise,
// so reports and checkpoints may come in any order, and more than once.
type Retry struct {
	Flow  coflow.FlowID
	Begun uint32 // the highest attempt that a reader has asked for
	Over  uint32 // the highest attempt that was delivered or has failed
}

func (r Retry) running() bool { return r.Begun > r.Over }

func (r Retry) merge(other Retry) Retry {
	return Retry{other.Flow, max(r.Begun, other.Begun), max(r.Over, other.Over)}
}

// mergeRetries takes two sorted lists and changes neither, since snapshots share them.
func mergeRetries(a, b []Retry) []Retry {
	if len(b) == 0 {
		return a
	}
	all := make([]Retry, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch cmp.Compare(a[0].Flow, b[0].Flow) {
		case -1:
			all = append(all, a[0])
			a = a[1:]
		case 1:
			all = append(all, b[0])
			b = b[1:]
		default:
			all = append(all, a[0].merge(b[0]))
			a = a[1:]
			b = b[1:]
		}
	}
	return append(append(all, a...), b...)
}

// retries holds the retried flows of one coflow.
type retries struct {
	byFlow    map[coflow.FlowID]Retry
	committed map[coflow.FlowID]uint32 // the highest Begun that the log has
	running   int                      // how many of them the coflow waits for
	unsaved   []coflow.FlowID
	readers   map[coflow.FlowID]retryReader // of those that are running, as far as this leader has heard
}

// note takes in an acknowledgement of a later attempt, and reports whether that was news.
func (r *retries) note(ack wire.Acked) bool {
	heard := Retry{Flow: ack.Flow, Over: ack.Attempt}
	if ack.Stage == wire.Begun {
		heard = Retry{Flow: ack.Flow, Begun: ack.Attempt}
	}
	news := r.merge(heard)
	if news {
		r.unsaved = append(r.unsaved, ack.Flow)
	}
	return news
}

func (r *retries) merge(heard Retry) (news bool) {
	if r.byFlow == nil {
		r.byFlow = map[coflow.FlowID]Retry{}
	}
	before := r.byFlow[heard.Flow]
	after := before.merge(heard)
	r.byFlow[heard.Flow] = after
	if before.running() {
		r.running--
	}
	if after.running() {
		r.running++
	}
	return after != before
}

// restrictTo stops waiting for the flows that a seal leaves out.
func (r *retries) restrictTo(flows coflow.FlowSet) {
	for id, retry := range r.byFlow {
		if retry.running() && !flows.Has(id) {
			r.merge(Retry{Flow: id, Over: retry.Begun})
			delete(r.readers, id)
		}
	}
}

// save returns the retries that have changed since the last call.
func (r *retries) save() (changed []Retry) {
	slices.Sort(r.unsaved)
	for _, id := range slices.Compact(r.unsaved) {
		changed = append(changed, r.byFlow[id])
	}
	r.unsaved = nil
	return changed
}

func (r *retries) restore(saved []Retry) {
	for _, retry := range saved {
		r.merge(retry)
	}
	r.commit(saved)
}

func (r *retries) commit(saved []Retry) {
	for _, retry := range saved {
		if r.committed == nil {
			r.committed = map[coflow.FlowID]uint32{}
		}
		r.committed[retry.Flow] = max(r.committed[retry.Flow], retry.Begun)
	}
}

// Each checkpoint copies its coflow's list of retries. So beyond manyRetries, further ones wait for the coflow's turn.
const manyRetries = 1 << 14

// Retries returns a checkpoint of the retries that readers have asked for since the last call. The leader should propose it
// at once, since they wait for that. It may be lost, because Checkpoint has them too.
func (p *Planner) Retries() (news []Progress) {
	for _, s := range p.coflowShards {
		for _, key := range s.begun {
			if len(news) == 0 || news[len(news)-1].Coflow != key.Coflow {
				news = append(news, Progress{Coflow: key.Coflow})
			}
			last := &news[len(news)-1]
			last.Retries = mergeRetries(last.Retries, []Retry{{Flow: key.Flow, Begun: key.Attempt}})
		}
		s.begun = s.begun[:0]
	}
	return news
}

// Retried takes the retries of a checkpoint that the log has applied. Every later leader will wait for them, so they may begin.
func (p *Planner) Retried(id coflow.ID, saved []Retry) {
	if c := p.activeCoflow(id); c != nil {
		c.retries.commit(saved)
		p.hasNewRetries = true
	}
}

// announceRetries schedules leases for the hosts that hold retries.
func (p *Planner) announceRetries(now coflow.Time) {
	p.hasNewRetries = false
	for _, h := range p.sortedHosts {
		if len(h.heldRetries) > 0 {
			p.hostShardOf(h.id).scheduleLease(now, h, atOnce)
		}
	}
}

// appendCommitted appends those of some held retries that may begin. Once an ending is on its way to the log, any later leader
// may commit that. So a retry then waits for the ending instead.
func (p *Planner) appendCommitted(keys, held []coflow.FlowKey) []coflow.FlowKey {
	for _, key := range held {
		if c := p.activeCoflow(key.Coflow); c != nil && c.ending == nil && c.retries.committed[key.Flow] >= key.Attempt {
			keys = append(keys, key)
		}
	}
	return keys
}

// A retryReader is the agent that has last said that it has the reader of a flow's running retry.
type retryReader struct {
	host        *host
	incarnation uint64
}

const (
	// readerPatience is twice as long as a new agent waits for the readers of its predecessor.
	readerPatience = 10 * time.Second
	// repeatingAnAck is ample for an agent to repeat one acknowledgement.
	repeatingAnAck = 2 * time.Microsecond
)

// noteReader follows an acknowledgement of a retry.
func (r *retries) noteReader(ack wire.Acked, h *host) {
	switch retry := r.byFlow[ack.Flow]; {
	case !retry.running():
		delete(r.readers, ack.Flow)
	case h != nil && ack.Stage == wire.Begun && ack.Attempt == retry.Begun:
		if r.readers == nil {
			r.readers = map[coflow.FlowID]retryReader{}
		}
		r.readers[ack.Flow] = retryReader{h, h.incarnation}
	}
}

// dropGoneRetries stops waiting for the retries whose readers no agent has. An agent says so itself, unless it has lost its
// disk. Each tells each leader of the readers that it has, so one that has long reported without that has none.
func (c *activeCoflow) dropGoneRetries() {
	if c.retries.running == 0 {
		return
	}
	patience := readerPatience + time.Duration(c.acked)*repeatingAnAck
	mayYetTell := func(h *host) bool { return !h.inContact || !h.synced || h.freshAt <= h.sessionAt+patience }
	var gone []Retry
	for id, reader := range c.retries.readers {
		if reader.host.incarnation != reader.incarnation && !mayYetTell(reader.host) {
			gone = append(gone, c.retries.byFlow[id])
		}
	}
	if len(c.retries.readers) < c.retries.running && !slices.ContainsFunc(c.shard.planner.sortedHosts, mayYetTell) {
		for id, retry := range c.retries.byFlow { // Only a checkpoint has these, and it does not say where their readers were.
			if _, known := c.retries.readers[id]; !known && retry.running() {
				gone = append(gone, retry)
			}
		}
	}
	for _, retry := range gone {
		delete(c.retries.readers, retry.Flow)
		c.retries.note(wire.Acked{Flow: retry.Flow, Attempt: retry.Begun, Stage: wire.Failed})
		c.unsaved = true
	}
}
