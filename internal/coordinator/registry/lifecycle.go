package registry

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"iter"
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// These bound what one coflow may ask the registry to hold.
const (
	MaxName       = coflow.MaxName
	MaxReason     = 512
	MaxSealRanges = 4096
	MaxAttempts   = 1 << 16 // that one seal names
	MaxIdle       = 24 * time.Hour
)

// A Coflow is the part of a coflow's record that callers may see. Its times come from the commands, and are zero until
// the event has happened.
type Coflow struct {
	ID         coflow.ID
	Tenant     coflow.Tenant
	Name       string
	Job        string       // See Register.
	Expected   coflow.Bytes // by its job's earlier runs, or 0
	State      coflow.State
	Reason     string       // why it was cancelled, has failed or is unverified
	Width      uint32       // how many hosts the job stated
	Inherited  coflow.Bytes // busiest-port service taken over from an earlier coflow
	Service    coflow.Bytes // the delivered bytes, as of the last checkpoint or the ending. It never falls.
	Busiest    coflow.Bytes // the most through one port, once ended
	LowerBound bool         // The coflow has ended, and Service is not known to be exact. An answer also marks an active one's doubtful count so.
	Sealed     bool
	Tunnels    bool   // The seal includes the coflow's tunnels, which Flows does not count.
	Flows      uint64 // how many the seal names
	// AcceptBroken is that of the seal. It outlasts the seal, since it tells clients what Unverified means to the job.
	// An ending that it does not cover clears it.
	AcceptBroken bool
	HasEntrance  bool          // A registration has named one.
	Turnover     plan.Turnover // until it ends; see plan.Admission

	// Until it ends, these are what its ticket says of its entrances.
	listed      coflow.ListedEntrances
	anyEntrance bool

	Arrival                           coflow.Arrival
	RegisteredAt, AdmittedAt, EndedAt coflow.Time
}

// order is the coflow's place by age, as in its ticket.
func (c *Coflow) order() coflow.Arrival { return c.Arrival.Or(c.ID) }

// ServiceIsLowerBound reports whether more than Service may have been delivered.
func (c Coflow) ServiceIsLowerBound() bool { return c.State == coflow.Active || c.LowerBound }

// A record is all that is kept of a coflow. Once it has ended it is packed into an archive.
type record struct {
	Coflow
	digest    uint64       // of the seal. It tells a retry from a different seal after the seal itself has been dropped.
	live      *liveState   // nil once ended
	snapshots uint64       // No snapshot shares the lists of its progress while the registry has had this many.
	charged   *ledgerRow   // where its last bytes went, if that is known
	openBytes coflow.Bytes // of its progress, or 0 if that is not known

	// entrances are the sorted hosts at which the coflow's registrations may open tunnels. The seal fixes them. They outlast
	// the coflow's end, so that a later participant's seal still reads as a retry. Snapshots share the slice.
	entrances []coflow.Host
}

// A liveState is what is kept of a coflow only until it ends.
type liveState struct {
	hosts    []coflow.Host
	idle     time.Duration
	seal     coflow.Seal
	progress plan.Progress
	asked    []Reading // See Register.
	revived  bool      // See plan.Admission.

	olderTickets bool         // See plan.Admission.
	soleCallers  []soleCaller // by host
}

// A Caller is the one on whose behalf a coflow is read or changed.
type Caller struct {
	Tenant coflow.Tenant
	Admin  bool // An administrator may see and change any tenant's coflows.
}

// Owns reports whether the caller may see and change a tenant's coflows.
func (by Caller) Owns(t coflow.Tenant) bool { return by.Admin || by.Tenant == t }

// find treats another tenant's coflow as one that does not exist.
func (r *Registry) find(by Caller, id coflow.ID) (*record, error) {
	c := r.record(id)
	if c != nil && by.Owns(c.Tenant) {
		return c, nil
	}
	kind := ErrNotFound
	if c != nil {
		kind = ErrForeign
	}
	return nil, fmt.Errorf("%w: you have no coflow %d, or it ended too long ago to be kept", kind, id)
}

// Seal closes a coflow to further flows. The same seal again is a retry, and succeeds.
type Seal struct {
	By     Caller
	Coflow coflow.ID
	Seal   coflow.Seal
	Caller uint64 // as in Register. Unless it is 0, the seal's Received speaks only for that caller.

	flowsAlone bool // It is from before firstWithEntrances, and must replay as it was applied then.
}

var sealTable = crc64.MakeTable(crc64.ECMA)

// digest is kept on disk, so it must stay the same for every seal that an earlier release could make. Protobuf does not
// promise equal bytes across releases.
func (s Seal) digest() uint64 {
	var text []byte
	if len(s.Seal.Attempts) > 0 { // No seal has that many ranges, so no text without attempts begins so.
		text = appendList(appendNumbers(text, math.MaxUint64), encodeAttempts(s.Seal.Attempts))
	}
	text = binary.AppendUvarint(text, uint64(len(s.Seal.Flows)))
	for _, bound := range encodeFlows(s.Seal.Flows) {
		text = binary.AppendUvarint(text, bound)
	}
	switch {
	case s.Seal.AcceptBroken:
		text = append(text, 2)
	case s.Seal.Tunnels:
		text = append(text, 1)
	default:
		return crc64.Checksum(append(text, 0), sealTable) // Its hosts are not the job's.
	}
	for _, h := range s.Seal.Hosts {
		text = binary.AppendUvarint(text, uint64(h))
	}
	return crc64.Checksum(text, sealTable)
}

// CheckSeal returns the error that applying s would give, or else the coflow as it is.
func (r *Registry) CheckSeal(s Seal) (Coflow, error) {
	switch {
	case !s.Seal.Flows.Valid():
		return Coflow{}, fmt.Errorf("%w seal: flows are numbered below 2^63, in sorted ranges that do not touch", ErrInvalid)
	case len(s.Seal.Flows) > MaxSealRanges:
		return Coflow{}, fmt.Errorf("%w seal: it has %d ranges of flows and may have %d: number the flows densely",
			ErrInvalid, len(s.Seal.Flows), MaxSealRanges)
	case len(s.Seal.Hosts) > 0 && !s.Seal.Tunnels:
		return Coflow{}, fmt.Errorf("%w seal: its hosts say where tunnels were opened, so name them only in a seal of tunnels", ErrInvalid)
	case s.Seal.AcceptBroken && !s.Seal.Tunnels:
		return Coflow{}, fmt.Errorf("%w seal: only a seal of tunnels can accept broken connections", ErrInvalid)
	case s.Seal.Received && !s.Seal.Tunnels:
		return Coflow{}, fmt.Errorf("%w seal: only a seal of tunnels can say that its receivers have everything", ErrInvalid)
	case s.Seal.Flows.Len() > plan.MaxFlows:
		return Coflow{}, fmt.Errorf("%w seal: it names %d flows and may name %d: divide the work among several coflows",
			ErrInvalid, s.Seal.Flows.Len(), plan.MaxFlows)
	}
	if err := checkAttempts(s.Seal); err != nil {
		return Coflow{}, err
	}
	c, err := r.find(s.By, s.Coflow)
	switch {
	case err != nil:
		return Coflow{}, err
	case c.Sealed && c.digest != c.withEntrances(s).digest():
		return Coflow{}, fmt.Errorf("%w: coflow %d is already sealed with other flows, attempts or hosts, or with another rule for broken connections: a seal cannot change, so send the rest in a new coflow", ErrConflict, c.ID)
	case !c.Sealed && c.State.Ended():
		return Coflow{}, fmt.Errorf("%w: coflow %d is already %v: %s", ErrConflict, c.ID, c.State, c.Reason)
	}
	return c.Coflow, nil
}

func checkAttempts(s coflow.Seal) error {
	switch {
	case len(s.Attempts) > MaxAttempts:
		return fmt.Errorf("%w seal: it names attempts of %d flows and may name %d: name only those that replace a delivered one, or send them in a new coflow",
			ErrInvalid, len(s.Attempts), MaxAttempts)
	case !s.Attempts.Valid():
		return fmt.Errorf("%w seal: its attempts must be above 0, and sorted by flow", ErrInvalid)
	}
	for _, named := range s.Attempts {
		if !s.Flows.Has(named.Flow) {
			return fmt.Errorf("%w seal: it names attempt %d of flow %d, but not that flow: add it to the seal's flows", ErrInvalid, named.Number, named.Flow)
		}
	}
	return nil
}

func (s Seal) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	found, err := r.CheckSeal(s)
	if err != nil || found.Sealed && !r.SpeaksForMore(s) {
		return found, err
	}
	c := r.live[s.Coflow]
	s.Seal = c.sealAfter(s)
	if !c.Sealed { // A redemption may change the hosts later.
		c.digest = s.digest()
	}
	c.Sealed = true
	c.Flows = s.Seal.Flows.Len()
	r.countLists(c, -1)
	c.live.seal = s.Seal
	r.countLists(c, +1)
	c.Tunnels, c.AcceptBroken = s.Seal.Tunnels, s.Seal.AcceptBroken
	if c.State == coflow.Active {
		r.observer.Seal(c.ID, s.Seal)
	}
	return c.Coflow, nil
}

// Cancel ends a coflow, unless it has ended already.
type Cancel struct {
	By     Caller
	Coflow coflow.ID
	Reason string
}

func (x Cancel) apply(r *Registry, now coflow.Time) (Coflow, error) {
	c, err := r.find(x.By, x.Coflow)
	if err != nil {
		return Coflow{}, err
	}
	if !c.State.Ended() {
		r.end(now, c, plan.Ending{State: coflow.Cancelled, Reason: cmp.Or(x.Reason, "no reason was given")})
		r.admitQueued(now)
	}
	return c.Coflow, nil
}

// End records the planner's findings. The first ending of a coflow to be applied is the only one that counts.
type End []plan.Ending

func (endings End) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for i, e := range endings {
		if i%prefetched == 0 {
			r.prefetchEndings(endings[i:min(i+prefetched, len(endings))])
		}
		c := r.live[e.Coflow]
		if c != nil && c.State == coflow.Active && (e.State == coflow.Failed || e.State.Finished() && c.Sealed) {
			r.end(now, c, e)
		}
	}
	r.admitQueued(now)
	return Coflow{}, nil
}

func (r *Registry) end(now coflow.Time, c *record, e plan.Ending) {
	a := r.tenants[c.Tenant]
	r.countLists(c, -1)
	if c.State == coflow.Active {
		r.countActive(a, c, -1)
		c.LowerBound = true
	} else {
		r.dequeue(a, c)
	}
	c.State = e.State
	c.Reason = clip(e.Reason, MaxReason)
	c.AcceptBroken = c.AcceptBroken && !e.Unaccepted
	c.EndedAt = now
	if !c.State.Finished() || r.setup.Protocol() >= compat.Committed {
		r.closedUpTo = max(r.closedUpTo, c.Arrival)
	}
	r.raiseService(now, c, max(c.Service, e.Service))
	c.Busiest = max(c.busiestPort(), e.Busiest)
	c.live, c.Turnover, c.listed, c.anyEntrance = nil, 0, coflow.ListedEntrances{}, false
	a.jobs.remember(&c.Coflow)
	delete(r.live, c.ID)
	delete(a.unfinished, c.Name)
	r.keepEnded(a, c)
	r.observer.End(c.ID, c.State)
	for a.ended.count > r.setup.Enforced().Retained || a.ended.entrances > maxEndedEntrances {
		r.forgetOldest(a)
	}
}

// clip shortens a text to at most n bytes without splitting a character.
func clip(text string, n int) string {
	if len(text) <= n {
		return text
	}
	return string([]rune(text)[:n/4])
}

// busiestPort is the most that one port is known to have carried.
func (c *record) busiestPort() coflow.Bytes {
	if c.live == nil {
		return c.Busiest
	}
	return c.live.progress.BusiestPort()
}

// Expire fails coflows that have queued for too long, and forgets those that ended long enough ago.
// It leaves abandoned active coflows to the planner, since only the planner knows what their flows do.
type Expire struct {
	SpareQueued, SpareEnded bool // The ages of these coflows may span a jump of the clock.
	MaxForgotten            int  // 0 for no bound
}

// SparesEnded reports whether a leader that has led for some time must still keep all ended coflows. An outage may have
// outlasted RetainFor, and their jobs are only now repeating the calls that it left unanswered.
func (l Limits) SparesEnded(led time.Duration) bool { return led < min(l.RetainFor, time.Minute) }

// Due reports whether this Expire would change anything.
func (e Expire) Due(r *Registry, now coflow.Time) bool {
	limits := r.setup.Enforced()
	for _, a := range r.tenants {
		if !e.SpareQueued && a.waitedTooLong(now, limits) || !e.SpareEnded && a.keptLongEnough(now, limits) {
			return true
		}
	}
	return false
}

func (e Expire) apply(r *Registry, now coflow.Time) (Coflow, error) {
	limits := r.setup.Enforced()
	left := cmp.Or(e.MaxForgotten, math.MaxInt)
	for _, t := range r.setup.Tenants {
		a := r.tenants[t.ID]
		for !e.SpareQueued && a.waitedTooLong(now, limits) {
			reason := fmt.Sprintf("it was not admitted within %v: register it again under a new name", limits.QueueFor)
			r.end(now, a.queued[0], plan.Ending{State: coflow.Failed, Reason: reason})
		}
		for ; left > 0 && !e.SpareEnded && a.keptLongEnough(now, limits); left-- {
			r.forgetOldest(a)
		}
	}
	r.admitQueued(now) // An expired coflow may have held up its queue by waiting for a host that was at its limit.
	return Coflow{}, nil
}

// Overdue yields the Asked of each coflow that has queued for too long.
func (r *Registry) Overdue(now coflow.Time) iter.Seq[[]Reading] {
	return func(yield func([]Reading) bool) {
		limit := r.setup.Enforced().QueueFor
		for _, a := range r.tenants {
			for i := 0; i < len(a.queued) && now-a.queued[i].RegisteredAt >= limit; i++ {
				if !yield(a.queued[i].live.asked) {
					return
				}
			}
		}
	}
}

func (a *tenantState) waitedTooLong(now coflow.Time, l Limits) bool {
	return len(a.queued) > 0 && now-a.queued[0].RegisteredAt >= l.QueueFor
}
