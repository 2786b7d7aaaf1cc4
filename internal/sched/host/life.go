package host

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// ErrOtherLife ends what began before the cluster's coordinators lost their disks and formed it anew.
var ErrOtherLife = fmt.Errorf("%w: it belongs to another life of the cluster; register it again", ErrCoflowEnded)

// Life returns the life of the cluster that the host's coflows belong to, or 0 if it knows of none.
func (h *Host) Life() coflow.Life { return h.life }

// EnterLife forgets all coflows if they belong to another life, since this one may use their IDs again.
// It reports whether it did.
func (h *Host) EnterLife(now coflow.Time, life coflow.Life) (forgot bool) {
	forgot = life.Differs(h.life)
	if life != 0 {
		h.life = life
	}
	if !forgot {
		return false
	}
	for _, c := range h.coflows {
		c.state = coflow.Forgotten
		h.failFlows(now, c, ErrOtherLife, func(*flow) bool { return true })
		h.ackLogs.Drop(&c.acks)
		h.counts.Drop(&c.counts)
		h.closeEnded(now, c)
		if c.holds > 0 {
			h.formerHolds[c.id] += c.holds
		}
	}
	h.coflows = nil
	h.finalCounts = nil
	clear(h.coflowsByID)
	h.oldDeliveries = deliveries{}
	h.closed = closedCoflows{}
	h.doubter = doubter{}
	h.pastLosses, h.refusedMoves, h.talliesWholeSince = nil, nil, now
	h.formerRetries = formerRetries{}
	h.ackVersion++
	h.LeaderChanged(now)
	return true
}

// releaseFormer reports whether a Release may be that of a hold from an earlier life, and if so counts it as that.
func (h *Host) releaseFormer(id coflow.ID) bool {
	if h.formerHolds[id] == 0 {
		return false
	}
	h.formerHolds[id]--
	if h.formerHolds[id] == 0 {
		delete(h.formerHolds, id)
	}
	return true
}
