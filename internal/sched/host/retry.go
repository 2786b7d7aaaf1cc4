package host

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
)

// A coflow must wait for a retry, which may be read on any host. So a retry is held, and its reader gets nothing, until the log
// has either the retry or the coflow's end. Reports name the held retries, and leases those of them that may begin.
// But if either end knows that all earlier attempts have failed, the coflow cannot complete without the retry, which then needs
// no leader. See journal/decisions/which-retries-need-a-leader.md.

var errWrittenOff = fmt.Errorf("%w: this attempt was given up while one of its ends was away; use a higher one", ErrPeerLost)

// A RetryListener is an Owner that wants to know when its retry is no longer held. Begun is called as a Shell is.
type RetryListener interface{ Begun() }

// heldRetries are those of one host.
type heldRetries struct {
	flows []*Inbound // in the order of their turns in reports. Some may have begun or ended since.
	// leaderIsOlder says that the last lease came from a release that lets no retry begin, so that none can be held.
	leaderIsOlder bool
	// Until resumeBy, nobody has given up the retries of the last agent. One that returns later is held again.
	resumeBy coflow.Time
}

// IsHeld reports whether the flow is a retry that waits for the log.
func (in *Inbound) IsHeld() bool { return in.isHeld }

// holdIfRetry follows the coming of a reader. One that has bytes already has been through this under an earlier agent.
func (r *Receiver) holdIfRetry(now coflow.Time, in *Inbound) {
	hasBegun := in.offset > 0 && now <= r.retries.resumeBy
	if in.Key.IsRetry() && !hasBegun && !in.coflow.state.Ended() && !r.retries.leaderIsOlder && !in.isIndispensable() {
		in.isHeld = true
		r.retries.flows = append(r.retries.flows, in)
	}
}

func (out *Outbound) facts() outcome.Facts {
	return outcome.HadWriter | factIf(out.hadReader, outcome.HadReader) | factIf(!out.mayArrive, outcome.Undelivered)
}

func (in *Inbound) facts() outcome.Facts {
	return factIf(in.opened(), outcome.HadWriter) | factIf(in.hasReader(), outcome.HadReader) | factIf(!in.finished || in.givenUp, outcome.Undelivered)
}

func factIf(holds bool, fact outcome.Facts) outcome.Facts {
	if holds {
		return fact
	}
	return 0
}

// replacesAll reports whether a flow is a retry, and this port knows that no earlier attempt can be delivered.
func (f *flow) replacesAll() bool {
	if !f.Key.IsRetry() || f.Key.Attempt > maxReplaced {
		return false
	}
	for earlier := f.Key; earlier.Attempt > 0; {
		earlier.Attempt--
		if how, _ := f.portCoflow().outcomes.Find(earlier); how.Facts != outcome.Spent {
			return false
		}
	}
	return true
}

// maxReplaced bounds the work of replacesAll.
const maxReplaced = 1 << 10

func (in *Inbound) isIndispensable() bool { return in.replaces || in.replacesAll() }

func (r *Receiver) beginIfIndispensable(now coflow.Time, in *Inbound) {
	if in.isHeld && in.isIndispensable() {
		r.begin(now, in)
	}
}

// take returns the keys for one report. If there are too many, they take turns.
func (h *heldRetries) take() (keys []coflow.FlowKey) {
	h.flows = slices.DeleteFunc(h.flows, func(in *Inbound) bool { return in.ended || !in.isHeld })
	n := min(len(h.flows), wire.MaxHeldRetries)
	for _, in := range h.flows[:n] {
		keys = append(keys, in.Key)
	}
	h.flows = append(h.flows[n:], h.flows[:n]...)
	return keys
}

// beginRetries follows a lease's news.
func (r *Receiver) beginRetries(now coflow.Time, l *wire.Lease) {
	r.retries.leaderIsOlder = !l.CommitsRetries
	for _, key := range l.Retries {
		if in := r.flows.byKey[key]; in != nil {
			r.begin(now, in)
		}
	}
	for _, key := range l.FailedRetries {
		if in := r.flows.byKey[key]; in != nil && in.isHeld {
			r.fail(now, in, errWrittenOff)
		}
	}
	if len(l.Retries) > 0 && len(r.retries.flows) > wire.MaxHeldRetries {
		r.timer.ReportUrgently(now)
	}
	for _, in := range r.retries.flows {
		if r.retries.leaderIsOlder || in.coflow.state.Ended() {
			r.begin(now, in)
		}
	}
}

// BeginRetry takes a reader's word that its retry has begun under an earlier agent.
func (r *Receiver) BeginRetry(now coflow.Time, in *Inbound) {
	if now <= r.retries.resumeBy {
		r.begin(now, in)
	}
}

// begin stops holding a flow.
func (r *Receiver) begin(now coflow.Time, in *Inbound) {
	if in.ended || !in.isHeld {
		return
	}
	in.isHeld = false
	if owner, listens := in.Owner.(RetryListener); listens {
		owner.Begun()
	}
	r.Taken(now, in, in.held, in.limit)
}

// room returns the offset up to which the reader may be given bytes.
func (in *Inbound) room() coflow.Bytes {
	if in.isHeld {
		return in.offset
	}
	return in.limit
}
