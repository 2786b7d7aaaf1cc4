package registry

// The first seal fixes a coflow's flows and its callers. Later ones must name the same flows, and can only add their callers' words.
// The seal that makes the job's word whole ends the coflow, unless the leader's planner has something to wait for or to hold against it.

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Seal closes a coflow to further flows. The same seal again is a retry, and succeeds.
type Seal struct {
	By     Caller
	Coflow coflow.ID
	Seal   coflow.Seal
	Caller uint64 // as in Register
	// Settled says that the planner had nothing against the word, when the leader proposed the command.
	Settled bool
	// Witnesses are the hosts that have told the job delivered. They count only if they are all of the coflow's entrances.
	Witnesses []coflow.Host

	// Only older entries have these. See older_seals.go.
	hosts      []coflow.Host
	flowsAlone bool // It is from before firstWithEntrances.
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
		return crc64.Checksum(append(text, 0), sealTable)
	}
	for _, h := range s.hosts {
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
	case s.Seal.AcceptBroken && !s.Seal.Tunnels:
		return Coflow{}, fmt.Errorf("%w seal: only a seal of tunnels can accept broken connections", ErrInvalid)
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
	case c.Sealed && !r.repeatsSeal(c, s):
		return Coflow{}, fmt.Errorf("%w: coflow %d is already sealed with other flows or attempts, or with another rule for broken connections: a seal cannot change, so send the rest in a new coflow", ErrConflict, c.ID)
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

// repeatsSeal lets callers that give their numbers differ in whether they accept broken connections.
func (r *Registry) repeatsSeal(c *record, s Seal) bool {
	if r.hasOlderEndings() {
		return c.digest == c.olderSeal(s).digest()
	}
	s.Seal.Tunnels = s.Seal.Tunnels || c.Tunnels && len(c.entrances) > 0
	matches := func(s Seal) bool {
		older := s
		older.hosts = c.entrances
		return c.digest == s.digest() || c.digest == older.digest()
	}
	otherRule := s
	otherRule.Seal.AcceptBroken = !s.Seal.AcceptBroken
	return matches(s) || s.Caller != 0 && c.Tunnels && s.Seal.Tunnels && matches(otherRule)
}

// AddsToSeal reports whether a seal that CheckSeal takes for a repeat says more than the coflow's callers have said so far.
func (r *Registry) AddsToSeal(s Seal) bool {
	c := r.live[s.Coflow]
	return c != nil && (!slices.Equal(c.live.callers, c.callersAfter(s)) || c.isNewlyWitnessed(s))
}

func (c *record) isNewlyWitnessed(s Seal) bool {
	return !c.live.seal.Witnessed && len(s.Witnesses) == 1 && slices.Equal(s.Witnesses, c.entrances) && len(c.live.callers) == 1
}

func (s Seal) apply(r *Registry, now coflow.Time) (Coflow, error) {
	found, err := r.CheckSeal(s)
	c := r.live[s.Coflow]
	if err != nil || c == nil {
		return found, err
	}
	r.bequeath(c)
	before := c.live.callers
	r.countLists(c, -1)
	if r.hasOlderEndings() {
		c.takeOlderSeal(s)
	} else {
		c.takeSeal(s)
	}
	r.countLists(c, +1)
	seal := &c.live.seal
	isWitnessed := c.isNewlyWitnessed(s)
	seal.Witnessed = seal.Witnessed || isWitnessed
	awaitsFlows := len(seal.Flows) > 0 && (c.Tunnels || r.setup.Protocol() >= firstWithCheckedWord)
	mayBeDisputed := seal.Tunnels && !seal.AcceptBroken && !s.Settled
	switch {
	case seal.HasWord() && !awaitsFlows && !mayBeDisputed && !r.hasOlderEndings():
		r.end(now, c, plan.Ending{State: coflow.Complete})
		r.admitQueued(now)
	case c.State == coflow.Active && (isWitnessed || !slices.Equal(c.live.callers, before)):
		r.observer.Seal(c.ID, *seal)
	}
	return c.Coflow, nil
}

// takeSeal goes by the registration, and not by the seal, for whether the coflow has connections. Only an older coflow with no
// entrance has unlisted callers, and its ticket may have opened some.
func (c *record) takeSeal(s Seal) {
	l, after := c.live, c.callersAfter(s)
	if !c.Sealed {
		l.seal = s.Seal
		l.seal.Tunnels = len(c.entrances) > 0 || s.Seal.Tunnels && after.has(unlistedCallers)
		s.Seal.Tunnels = s.Seal.Tunnels || l.seal.Tunnels
		c.fixSeal(s)
	}
	c.takeWords(after)
}

// fixSeal keeps what outlasts the coflow's end of its first seal.
func (c *record) fixSeal(s Seal) {
	c.Sealed, c.Tunnels, c.Flows, c.digest = true, s.Seal.Tunnels, s.Seal.Flows.Len(), s.digest()
}

func (c *record) takeWords(all callers) {
	c.live.callers = all
	all.sumUp(&c.live.seal)
	c.AcceptBroken = c.live.seal.AcceptBroken
}

// withLatestWord completes a coflow whose word has reached the log just ahead of the planner's finding that it lacked nothing else.
func (r *Registry) withLatestWord(c *record, e plan.Ending) plan.Ending {
	if e.State == coflow.Unverified && !e.Unheard && c.live.seal.HasWord() && !r.hasOlderEndings() {
		e.State, e.Reason, e.Unaccepted = coflow.Complete, "", false
	}
	return e
}
