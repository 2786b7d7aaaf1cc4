package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// A fast port can be wider than its host's cores. The gate then never binds, so every lane moves at once, in small pieces, and the
// queue for the cores knows no order. So the port has a number of places, and only a lane that has one has an ask or credit out.
// The others wait at the gate by rank, and their bytes gather meanwhile.
//
// Few places would starve a port whose connections are slow for other reasons, such as a cloud's limit on each. So their number
// halves only while moving bytes fills the cores, and grows again as soon as it does not.
//
// See journal/decisions/parked-lanes.md.

const (
	// A port is fast if two places are more than one packet of it.
	largestPacket = 64 << 10
	// sendPlace and creditPlace are what a place adds to each port's window.
	sendPlace   = 175 * time.Microsecond
	creditPlace = 500 * time.Microsecond
	// With fewer than leastPlaces, a port waits for its agents between frames. Beyond mostPlaces it has no limit.
	leastPlaces, mostPlaces = 4, 16
	// Cores are full if under mostIdle of their time is idle, and the kernel has over leastKernel of it. A job's own work does not count.
	mostIdle, leastKernel = 0.2, 0.5
	// CoreUsePeriod is how often a busy host wants to know that.
	CoreUsePeriod = gate.ReviewPeriod
	// placesTTL is how long a number of places holds with no news of the cores.
	placesTTL = time.Second
)

// places is how many lanes of a class and those above it may be under way on a port. The zero value sets no limit.
type places struct {
	number           int
	askedAt, heardAt coflow.Time
}

// WantsCoreUse reports whether a call of CoresUsed is due. It says so once in a period.
func (h *Host) WantsCoreUse(now coflow.Time) bool {
	p := &h.Kernel.book.places
	waiting := h.Sender.sched.backlogs[laneBacklog] + h.Receiver.sched.backlogs[laneBacklog]
	isDue := waiting > 0 && now >= p.askedAt+CoreUsePeriod && h.terms.GateCapacity().Over(2*sendPlace) > largestPacket && !h.terms.Observing()
	if isDue {
		p.askedAt = now
	}
	return isDue
}

// CoresUsed says which parts of the last period the host's cores have spent idle, and in the kernel.
func (h *Host) CoresUsed(now coflow.Time, idle, kernel float64) {
	p := &h.Kernel.book.places
	p.heardAt = now
	switch isFull := idle < mostIdle && kernel > leastKernel; {
	case isFull:
		p.number = max(p.number/2, leastPlaces)
	case p.number > 0:
		p.number = (p.number + 1) % (mostPlaces + 1)
	}
}

func (p *places) review(now coflow.Time) {
	if now-p.heardAt > placesTTL {
		p.number = 0
	}
}

// narrow returns what is left of a port's window, to which each place adds some time.
func (p *places) narrow(window, place time.Duration) time.Duration {
	if p.number == 0 {
		return window
	}
	return min(window, time.Duration(p.number)*place)
}

// leastCharge is what a flow with anything out takes of its port's window, if that is divided into so many more than the places.
// The slice, probes and short messages need none.
func (p *lanePort) leastCharge(f *flow, window coflow.Bytes, more int) coflow.Bytes {
	n := p.book.places.number
	if n == 0 || f.lane == nil || f.lane.short > 0 || p.gate.Class(&f.gated) < gate.TopClass {
		return 0
	}
	return window/coflow.Bytes(n+more) + 1
}
