package agent

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Counts are an agent's counters since its start.
type Counts struct {
	FramesSent, FramesReceived uint64
	LinksOpened, LinksClosed   uint64
	LinksResumed               uint64 // of those opened, by resuming a TLS session
	DialsFailed                uint64
	BadFrames                  uint64 // each made its flow or its link start again
	PeersRefused               uint64 // for their certificate or their version
	FlowsRefused               uint64
	FlowsDone, FlowsFailed     [2]uint64 // by side
	WindowsReclaimed           uint64    // to make room for flows that were being served
}

func (c *Counts) count(side coflow.Side, err error) {
	if err == nil {
		c.FlowsDone[side]++
	} else {
		c.FlowsFailed[side]++
	}
}

// Stats are a snapshot of an agent.
type Stats struct {
	Counts
	Core         host.Stats
	Links        [2]int // open, by side
	Clients      int
	TurnedAway   uint64       // connections, frames and tickets that were refused
	Reserved     coflow.Bytes // of memory, for bytes that wait to be sent
	Drained      bool
	Coordinators int    // to which it is connected
	InPlaceFault string // See InPlace.
}

// Stats takes a snapshot.
func (a *Agent) Stats() Stats {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := Stats{
		Counts:       a.counts,
		Core:         a.core.Stats(clock.Now()),
		Clients:      len(a.sessions),
		TurnedAway:   a.peerLimiter.Refused() + a.limits.anonymous.Refused(),
		Reserved:     a.windows.reserved,
		Drained:      a.directory.Host(a.Host()).Drained,
		Coordinators: a.control.Connected(),
		InPlaceFault: a.inPlaceFault(),
	}
	for l := range a.links.all() {
		if l.isUp() {
			s.Links[l.side]++
		}
	}
	return s
}
