package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A Retry is what is known of later attempts at one flow. A reader that asks for a flow again has lost what an earlier
// attempt delivered, so the coflow waits until that attempt has failed, or it or a higher one is delivered. Both numbers
// only rise, so reports and checkpoints may come in any order, and more than once.
type Retry struct {
	Flow coflow.FlowID
	// Only, unless it is 0, is the one attempt that the record concerns, and Host is where its reader is. Otherwise Over also
	// ends all lower attempts, on all hosts.
	Only  uint32
	Host  coflow.Host
	Begun uint32 // the highest attempt that a reader has asked for
	Over  uint32 // the highest attempt that was delivered or has failed
}

type retryKey struct {
	flow coflow.FlowID
	only uint32
	host coflow.Host
}

func (r Retry) key() retryKey { return retryKey{r.Flow, r.Only, r.Host} }

func (r Retry) compare(other Retry) int {
	return cmp.Or(cmp.Compare(r.Flow, other.Flow), cmp.Compare(r.Only, other.Only), cmp.Compare(r.Host, other.Host))
}

func (r Retry) running() bool { return r.Begun > r.Over }

func (r Retry) merge(other Retry) Retry {
	return Retry{other.Flow, other.Only, other.Host, max(r.Begun, other.Begun), max(r.Over, other.Over)}
}

// supersedes reports whether the record of one attempt is needless beside this one.
func (r Retry) supersedes(other Retry) bool {
	return r.Flow == other.Flow && r.Only == 0 && other.Only != 0 && other.Only <= r.Over
}

// mergeRetries takes two sorted lists and changes neither, since snapshots share them.
func mergeRetries(a, b []Retry) []Retry {
	if len(b) == 0 {
		return a
	}
	all := make([]Retry, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].compare(a[0]) < 0 {
			a, b = b, a
		}
		switch last := len(all) - 1; {
		case last >= 0 && all[last].key() == a[0].key():
			all[last] = all[last].merge(a[0])
		case last < 0 || !all[last].supersedes(a[0]):
			all = append(all, a[0])
		}
		a = a[1:]
	}
	return all
}

// retries holds the retried flows of one coflow.
type retries struct {
	byFlow  map[coflow.FlowID][]knownRetry // sorted, and without those that are superseded
	records int
	running int // how many of them the coflow waits for
	unsaved []Retry
	readers map[retryKey]retryReader // of those that are running, as far as this leader has heard
}

type knownRetry struct {
	Retry
	committed uint32 // the higher of Begun and Over, as the log has them
}

func (r *retries) all(yield func(Retry) bool) {
	for _, ofFlow := range r.byFlow {
		for _, known := range ofFlow {
			if !yield(known.Retry) {
				return
			}
		}
	}
}

// find returns nil if there is no such record.
func (r *retries) find(key retryKey) *knownRetry {
	ofFlow := r.byFlow[key.flow]
	if i, found := slices.BinarySearchFunc(ofFlow, Retry{Flow: key.flow, Only: key.only, Host: key.host}, knownRetry.compare); found {
		return &ofFlow[i]
	}
	return nil
}

// hasDelivered reports whether that attempt or a later one has arrived.
func (r *retries) hasDelivered(a coflow.Attempt) bool {
	known := r.find(retryKey{flow: a.Flow})
	return known != nil && known.Over >= a.Number
}

// hasNamedAttempts reports whether all that the seal names have arrived. It passes each of them only once.
func (c *activeCoflow) hasNamedAttempts() bool {
	for len(c.awaitedAttempts) > 0 && c.retries.hasDelivered(c.awaitedAttempts[0]) {
		c.awaitedAttempts = c.awaitedAttempts[1:]
	}
	return len(c.awaitedAttempts) == 0
}

// recordOf returns what an acknowledgement of a later attempt says.
func recordOf(ack wire.Acked) Retry {
	heard := Retry{Flow: ack.Flow, Over: ack.Attempt}
	if ack.Stage == wire.Begun {
		heard = Retry{Flow: ack.Flow, Begun: ack.Attempt}
	}
	if ack.Stage != wire.Delivered {
		heard.Only, heard.Host = ack.Attempt, ack.Receiver
	}
	return heard
}

// note takes what a host has said, and reports whether that was news.
func (r *retries) note(heard Retry) bool {
	r.locate(heard)
	news := r.merge(heard)
	if news {
		r.unsaved = append(r.unsaved, heard)
	}
	return news
}

func (r *retries) merge(heard Retry) (news bool) {
	ofFlow := r.byFlow[heard.Flow]
	if len(ofFlow) > 0 && ofFlow[0].supersedes(heard) {
		return false
	}
	// The records from first up to end make way for the new one.
	first, found := slices.BinarySearchFunc(ofFlow, heard, knownRetry.compare)
	end, after := first, knownRetry{Retry: heard}
	if found {
		end, after = first+1, ofFlow[first]
		after.Retry = after.merge(heard)
		if after == ofFlow[first] {
			return false
		}
	}
	for end < len(ofFlow) && after.supersedes(ofFlow[end].Retry) {
		end++
	}
	for _, before := range ofFlow[first:end] {
		r.count(before.Retry, -1)
		if before.key() != after.key() || !after.running() {
			delete(r.readers, before.key())
		}
	}
	r.count(after.Retry, +1)
	if r.byFlow == nil {
		r.byFlow = map[coflow.FlowID][]knownRetry{}
	}
	r.byFlow[heard.Flow] = slices.Replace(ofFlow, first, end, after)
	return true
}

func (r *retries) count(retry Retry, n int) {
	r.records += n
	if retry.running() {
		r.running += n
	}
}

// givenUp returns a record that ends the wait for this one.
func (r Retry) givenUp() Retry {
	r.Over = r.Begun
	return r
}

// restrictTo stops waiting for the flows that a seal leaves out.
func (r *retries) restrictTo(flows coflow.FlowSet) {
	for _, retry := range slices.Collect(r.all) {
		if retry.running() && !flows.Has(retry.Flow) {
			r.merge(retry.givenUp())
		}
	}
}

// save returns the news since the last call.
func (r *retries) save() []Retry {
	slices.SortFunc(r.unsaved, Retry.compare)
	news := mergeRetries(nil, r.unsaved)
	r.unsaved = nil
	return news
}

// restore keeps an attempt that has begun in the older form as one on any host, until it is heard of.
func (r *retries) restore(saved []Retry) {
	for _, retry := range saved {
		if retry.Only == 0 && retry.running() {
			r.merge(Retry{Flow: retry.Flow, Only: retry.Begun, Host: coflow.AnyHost, Begun: retry.Begun})
		}
		if retry.Only != 0 {
			r.merge(retry)
			r.locate(retry)
		} else if retry.Over > 0 {
			r.merge(Retry{Flow: retry.Flow, Over: retry.Over})
		}
	}
	r.commit(saved)
}

// locate lets the record of an attempt on one host replace that on any host.
func (r *retries) locate(heard Retry) {
	if somewhere := r.find(retryKey{heard.Flow, heard.Only, coflow.AnyHost}); somewhere != nil && heard.Host != coflow.AnyHost {
		r.merge(somewhere.givenUp())
	}
}

func (r *retries) commit(saved []Retry) {
	for _, retry := range saved {
		if retry.Only == 0 && retry.Begun > 0 {
			r.commitUpTo(retry)
			retry.Begun = 0
		}
		if known := r.find(retry.key()); known != nil {
			known.committed = max(known.committed, retry.Begun, retry.Over)
		}
	}
}

// commitUpTo takes a record of the older form, which stands for all attempts so far.
func (r *retries) commitUpTo(saved Retry) {
	ofFlow := r.byFlow[saved.Flow]
	for i := range ofFlow {
		if known := &ofFlow[i]; known.Only <= saved.Begun {
			known.committed = max(known.committed, known.Only)
		}
	}
}

// isCommitted reports whether the log has all that a later leader must know of an attempt on some host.
func (r *retries) isCommitted(key coflow.FlowKey, h coflow.Host) bool {
	return slices.ContainsFunc([]retryKey{{flow: key.Flow}, {key.Flow, key.Attempt, h}}, func(of retryKey) bool {
		known := r.find(of)
		return known != nil && known.committed >= key.Attempt
	})
}

func (r *retries) hasFailed(key coflow.FlowKey, h coflow.Host) bool {
	known := r.find(retryKey{key.Flow, key.Attempt, h})
	return known != nil && known.Over != 0
}

// A begunRetry waits for Planner.Retries.
type begunRetry struct {
	coflow coflow.ID
	Retry
}

// Each checkpoint copies its coflow's list of retries. So beyond manyRetries, further ones wait for the coflow's turn.
const manyRetries = 1 << 14

// Retries returns a checkpoint of the retries that readers have asked for since the last call. The leader should propose it
// at once, since they wait for that. It may be lost, because Checkpoint has them too.
func (p *Planner) Retries() (news []Progress) {
	for _, s := range p.coflowShards {
		for _, begun := range s.begun {
			if len(news) == 0 || news[len(news)-1].Coflow != begun.coflow {
				news = append(news, Progress{Coflow: begun.coflow})
			}
			last := &news[len(news)-1]
			last.Retries = mergeRetries(last.Retries, []Retry{begun.Retry})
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

// answerHeldRetries puts into a lease which of its host's held retries may begin, and which never may. Once an ending is on its
// way to the log, any later leader may commit that. So a retry then waits for the ending instead.
func (p *Planner) answerHeldRetries(l *wire.Lease, h *host) {
	for _, key := range h.heldRetries {
		switch c := p.activeCoflow(key.Coflow); {
		case c == nil || c.ending != nil:
		case c.retries.hasFailed(key, h.id):
			l.FailedRetries = append(l.FailedRetries, key)
		case c.retries.isCommitted(key, h.id):
			l.Retries = append(l.Retries, key)
		}
	}
}

// A retryReader is the agent that has last said that it has the reader of a running retry.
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

// noteReader follows note.
func (r *retries) noteReader(heard Retry, h *host) {
	if known := r.find(heard.key()); h != nil && known != nil && known.running() && heard.Begun == known.Begun {
		if r.readers == nil {
			r.readers = map[retryKey]retryReader{}
		}
		r.readers[heard.key()] = retryReader{h, h.incarnation}
	}
}

// noteRetry takes an acknowledgement of a later attempt.
func (c *activeCoflow) noteRetry(now coflow.Time, ack wire.Acked) {
	p := c.shard.planner
	heard := recordOf(ack)
	if ack.Stage == wire.Failed && ack.Unproved { // Its writer may be a duplicate, which only the reader's host knows.
		return
	}
	if c.retries.note(heard) {
		c.activeAt = now
		c.unsaved = true
		if ack.Stage == wire.Delivered { // A seal may name it, and only its two hosts know of it so far.
			c.saveUrgently()
		}
		if ack.Stage == wire.Begun && len(c.shard.begun) < wire.MaxHeldRetries && c.retries.records <= manyRetries {
			c.shard.begun = append(c.shard.begun, begunRetry{ack.Coflow, heard})
		}
	}
	c.retries.noteReader(heard, p.hosts[ack.Receiver])
}

// hasLostItsHost reports whether the host of a retry's reader has been removed.
func (c *activeCoflow) hasLostItsHost(retry Retry) bool {
	return retry.Host != coflow.AnyHost && c.shard.planner.hosts[retry.Host] == nil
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
	for key, reader := range c.retries.readers {
		if reader.host.incarnation != reader.incarnation && !mayYetTell(reader.host) {
			gone = append(gone, c.retries.find(key).Retry)
		}
	}
	if len(c.retries.readers) < c.retries.running && !slices.ContainsFunc(c.shard.planner.sortedHosts, mayYetTell) {
		for retry := range c.retries.all { // Only a checkpoint has these, and it need not say where their readers were.
			if _, known := c.retries.readers[retry.key()]; !known && retry.running() {
				gone = append(gone, retry)
			}
		}
	}
	for retry := range c.retries.all {
		if retry.running() && c.hasLostItsHost(retry) {
			gone = append(gone, retry)
		}
	}
	for _, retry := range gone {
		c.retries.note(retry.givenUp())
		c.unsaved = true
	}
}
