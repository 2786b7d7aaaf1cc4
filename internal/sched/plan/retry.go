package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Any attempt at a flow will do, unless the seal names one. Hosts begin retries without asking, so the leader may hear of one late
// or never, and promises to wait only for those that are named. To that end it remembers each flow's highest delivered
// attempt, in memory and in checkpoints. It also waits for an unnamed retry that it has heard of, while that has a reader.
// See journal/decisions/a-seal-names-its-attempts.md.

// A Retry is what is known of later attempts at one flow. Both numbers only rise, so reports and checkpoints may come in any
// order, and more than once.
type Retry struct {
	Flow coflow.FlowID
	// Only, unless it is 0, is the one attempt that the record concerns, and Host is where its reader is. Otherwise Host is
	// everyHost and Over has been delivered, which ends all lower attempts. For the records of earlier releases, see restore.
	Only  uint32
	Host  coflow.Host
	Begun uint32 // the highest attempt that a reader has asked for
	Over  uint32 // the highest attempt that was delivered or has failed
}

const everyHost coflow.Host = math.MaxUint32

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
}

type knownRetry struct {
	Retry
	incarnation uint64 // of the agent that has last told this leader that it has the reader, or 0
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
	known := r.find(retryKey{flow: a.Flow, host: everyHost})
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
	heard := Retry{Flow: ack.Flow, Host: everyHost, Over: ack.Attempt}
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

// restore takes a checkpoint's records. One of an earlier release that is for all of a flow's attempts may stand for a
// failure as well as for a delivery. It is left out, and the agents repeat what it stood for.
func (r *retries) restore(saved []Retry) {
	for _, retry := range saved {
		if retry.Only != 0 || retry.Host == everyHost {
			r.merge(retry)
		}
	}
}

const (
	// readerPatience is twice as long as a new agent waits for the readers of its predecessor.
	readerPatience = 10 * time.Second
	// repeatingAnAck is ample for an agent to repeat one acknowledgement.
	repeatingAnAck = 2 * time.Microsecond
)

// noteRetry takes an acknowledgement of a later attempt.
func (c *activeCoflow) noteRetry(now coflow.Time, ack wire.Acked) {
	if ack.Stage == wire.Failed && ack.Unproved { // Its writer may be a duplicate, which only the reader's host knows.
		return
	}
	heard := recordOf(ack)
	if c.retries.note(heard) {
		c.activeAt = now
		c.unsaved = true
		if ack.Stage == wire.Delivered { // A seal may name it, and only its two hosts know of it so far.
			c.saveUrgently()
		}
	}
	if known, h := c.retries.find(heard.key()), c.shard.planner.hosts[ack.Receiver]; known != nil && h != nil && ack.Stage == wire.Begun {
		known.incarnation = h.incarnation
	}
}

// dropGoneRetries stops waiting for the retries whose readers are gone or out of reach. That ends no wait for a named attempt.
func (c *activeCoflow) dropGoneRetries(now coflow.Time) {
	if c.retries.running == 0 {
		return
	}
	var gone []Retry
	for _, ofFlow := range c.retries.byFlow {
		for _, known := range ofFlow {
			if known.running() && c.hasLostReader(now, known) {
				gone = append(gone, known.Retry)
			}
		}
	}
	for _, retry := range gone {
		c.retries.note(retry.givenUp())
		c.unsaved = true
	}
}

// hasLostReader reports whether a retry's host has been removed, has fallen silent, or has forgotten the reader with its disk.
// Each agent tells each leader of the readers that it has, so one that has long reported without that has none.
func (c *activeCoflow) hasLostReader(now coflow.Time, retry knownRetry) bool {
	h := c.shard.planner.hosts[retry.Host]
	if h == nil || now-h.heardAt > readerPatience {
		return true
	}
	patience := readerPatience + time.Duration(c.acked)*repeatingAnAck
	return retry.incarnation != h.incarnation && h.inContact && h.synced && h.freshAt > h.sessionAt+patience
}
