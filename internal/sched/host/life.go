package host

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// ErrOtherLife ends what began before the cluster's coordinators lost their disks and formed it anew.
var ErrOtherLife = fmt.Errorf("%w: it belongs to another life of the cluster; register it again", ErrCoflowEnded)

// Life returns the life of the cluster that the host's coflows belong to, or 0 if it knows of none.
func (h *Host) Life() coflow.Life { return h.Coflows.life }

// EnterLife forgets all coflows if they belong to another life, since this one may use their IDs again.
// It reports whether it did.
func (h *Host) EnterLife(now coflow.Time, life coflow.Life) (forgot bool) {
	forgot = life.Differs(h.Coflows.life)
	if life != 0 {
		h.Coflows.life = life
	}
	if !forgot {
		return false
	}
	h.Externals.closeAll(now)
	for _, c := range h.Coflows.all {
		c.state = coflow.Forgotten
		h.failFlows(now, c, ErrOtherLife, func(*flow) bool { return true })
		h.reporter.drop(c)
		h.closeEnded(now, c)
	}
	h.Connections.forgetLife()
	h.Coflows.forgetAll()
	h.Sender.doubts.forgetLife()
	h.Acks.forgetLife()
	h.reporter.forgetLife(now)
	return true
}
