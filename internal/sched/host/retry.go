package host

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A coflow must wait for a retry, which may be read on any host. So a retry is held, and its reader gets nothing, until the log
// has either the retry or the coflow's end. Reports name the held retries, and leases those of them that may begin.
// See journal/decisions/committed-before-it-starts.md.

// A RetryListener is an Owner that wants to know when its retry is no longer held. Begun is called as a Shell is.
type RetryListener interface{ Begun() }

// heldRetries are those of one host.
type heldRetries struct {
	flows []*Inbound // in the order of their turns in reports. Some may have begun or ended since.
	// leaderIsOlder says that the last lease came from a release that lets no retry begin, so that none can be held.
	leaderIsOlder bool
}

// IsHeld reports whether the flow is a retry that waits for the log.
func (in *Inbound) IsHeld() bool { return in.isHeld }

// holdIfRetry follows the coming of a reader. One that has bytes already has been through this under an earlier agent.
func (r *Receiver) holdIfRetry(in *Inbound) {
	if in.Key.IsRetry() && in.offset == 0 && !in.coflow.state.Ended() && !r.retries.leaderIsOlder {
		in.isHeld = true
		r.retries.flows = append(r.retries.flows, in)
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
			r.BeginRetry(now, in)
		}
	}
	if len(l.Retries) > 0 && len(r.retries.flows) > wire.MaxHeldRetries {
		r.timer.ReportUrgently(now)
	}
	for _, in := range r.retries.flows {
		if r.retries.leaderIsOlder || in.coflow.state.Ended() {
			r.BeginRetry(now, in)
		}
	}
}

// BeginRetry stops holding a flow. A shell calls it for a reader whose retry has begun under an earlier agent.
func (r *Receiver) BeginRetry(now coflow.Time, in *Inbound) {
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
