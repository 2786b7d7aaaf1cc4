//go:build linux

package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/client"
)

// A failure is a coflow that was seen to have failed.
type failure struct {
	seen  int64 // the end of the first answer that said so
	cause int64 // when the fault began that broke one of its connections, or never
}

// findFailures looks for the cause of each failure. Only a fault that began before the failure was seen can be one, so
// the resets that follow a failure cannot excuse it.
func (v *verdict) findFailures() {
	for name, calls := range v.calls {
		if i := slices.IndexFunc(calls, func(k call) bool { return k.State == client.Failed }); i >= 0 {
			v.failures[name] = failure{seen: calls[i].To, cause: never}
		}
	}
	v.findCauses()
}

func (v *verdict) findCauses() {
	for again := true; again; { // one failure can lead to the next, through a pooled connection
		again = false
		for name, f := range v.failures {
			for _, a := range v.attempts[name] {
				if at := v.brokenBy(a, f.seen); at < f.cause {
					f.cause, again = at, true
					v.failures[name] = f
				}
			}
		}
	}
}

// doomed is the time from which a failed coflow had a cause to fail. For any other coflow it is never.
func (v *verdict) doomed(name string) int64 { return cmp.Or(v.failures[name].cause, never) }

// ended is when both programs were done with an attempt.
func (a *attempt) ended() int64 {
	return max(cmp.Or(a.Send.Finished, never), cmp.Or(a.Recv.Finished, never))
}

func (a *attempt) wentWell() bool { return a.Send.Err == "" && a.Recv.Err == "" && a.ended() != never }

func (a *attempt) ownPath(f *fault) bool {
	return slices.Contains(f.Paths, [2]int{a.Src, a.Dst}) || slices.Contains(f.Paths, [2]int{a.Dst, a.Src})
}

func (a *attempt) ownPrograms(f *fault) bool {
	return slices.Contains(f.Workers, a.Send.Worker) || slices.Contains(f.Workers, a.Recv.Worker)
}

// resetInPlace says whether a fault resets the programs' own connection, which nothing can then save.
func (a *attempt) resetInPlace(f *fault) bool { return a.Via == inPlace && f.Reset && a.ownPath(f) }

// brokenBy is when the first fault began that broke a connection, if that was by the given time. Otherwise it is never.
func (v *verdict) brokenBy(a *attempt, by int64) int64 {
	if !a.connection() || a.Send.Started > by || a.neverOpened() {
		return never
	}
	// These break it for certain. An agent's death takes the proof with it, even if the programs go on to get their bytes.
	fatal := func(f *fault) bool {
		return a.ownPrograms(f) || a.Via != inPlace && a.ownAgents(f) && !f.Paused
	}
	at, from, to, pick := never, a.Send.Started, a.ended(), fatal
	if !a.wentWell() {
		at, from = v.inherited(a, by), v.lastKnownWell(a)-sec
		pick = func(f *fault) bool {
			brittle := a.Via == viaPool || a.firstByte() == never // it breaks if the far agent cannot be dialled
			return fatal(f) || a.resetInPlace(f) || brittle && (a.ownAgents(f) || a.ownPath(f))
		}
	} else if a.Via != inPlace {
		to += sec // its agents need a moment to hear that all was read
	}
	for _, f := range v.Faults {
		if f.From <= min(to, by) && from <= f.To && pick(f) {
			at = min(at, f.From)
		}
	}
	return at
}

func (a *attempt) neverOpened() bool {
	return strings.HasPrefix(a.Send.Err, notOpened) || strings.HasPrefix(a.Recv.Err, notOpened)
}

// otherUses are the attempts that had a's pooled connection before or after it.
func (v *verdict) otherUses(a *attempt) []*attempt {
	return slices.DeleteFunc(slices.Clone(v.uses[a.Opened]), func(b *attempt) bool { return b == a || b.entrance() != a.entrance() })
}

// lastKnownWell is the latest time before an attempt at which its connection cannot yet have been broken. A pooled one
// can break unnoticed while it is parked.
func (v *verdict) lastKnownWell(a *attempt) int64 {
	t := min(a.Send.Started, cmp.Or(a.Opened, never))
	for _, b := range v.otherUses(a) {
		if b.wentWell() && b.Send.Started < a.Send.Started {
			t = max(t, b.Send.Started)
		}
	}
	return t
}

// inherited is the cause of another coflow's failure, if that can have reset a's pooled connection. One that is handed
// over while busy carries bytes of both for a while.
func (v *verdict) inherited(a *attempt, by int64) int64 {
	at := never
	for _, b := range v.otherUses(a) {
		cause := v.doomed(b.Name)
		if cause != never && max(cause, b.Send.Started) <= min(by, a.ended(), b.ended()+sec) && a.Send.Started <= max(b.ended(), v.failures[b.Name].seen)+sec {
			at = min(at, cause)
		}
	}
	return at
}
