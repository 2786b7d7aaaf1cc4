package gate

import (
	"cmp"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A congested path must not hold up the others. So its flows wait aside, in a queue of their own, for the first step that
// commits the port: an ask on an egress port, and credit on an ingress port. They keep their ranks, but the gate passes over
// them while they have to wait for their path. Probes never wait for that.

// A Path stands for the peers that are behind one bottleneck, such as those of one far rack.
type Path uint8

const (
	// Clear is for all flows that meet no congestion.
	Clear Path = 0
	// Paths bounds their number. Each costs samples and has a least pace, so the racks of a large cluster share them.
	Paths Path = 10
)

// leastFrame is the least that a slow uplink shortens a frame to, so that headers stay a small part of it.
const leastFrame = coflow.KB

// aside is a gate's account of its flows on congested paths.
type aside struct {
	flows      int // that are joined
	paths      [Paths]path
	passedOver [Paths]bool
	now        coflow.Time
}

type path struct {
	waiting  pifo
	yielding          // on an ingress port
	estimate estimate // likewise
}

// A route is a flow's way through the network.
type route struct {
	path       Path
	queuedOn   Path        // where its entry for the gate's asideNeed is
	bottleneck coflow.Rate // its slowest uplink, or 0
}

func (g *Gate) asideNeed() Need {
	if g.side == coflow.Egress {
		return NeedAsk
	}
	return NeedGrant
}

// SetPath puts a joined flow on a congested path, or on Clear. The bottleneck is the capacity of its slowest uplink if that
// is less than the port's, and otherwise 0.
func (g *Gate) SetPath(f *Flow, path Path, bottleneck coflow.Rate) {
	f.bottleneck = bottleneck
	if f.path != path {
		g.aside.flows += int(min(path, 1)) - int(min(f.path, 1))
		f.path = path
		g.requeue(f, g.asideNeed())
	}
}

// Path is the one for which the flow waits.
func (f *Flow) Path() Path {
	if f.state.Probed {
		return Clear
	}
	return f.path
}

// Congested reports whether the flow waits aside.
func (f *Flow) Congested() bool { return f.Path() != Clear }

// OnCongestedPath is as SetPath has it.
func (f *Flow) OnCongestedPath() bool { return f.path != Clear }

// CongestedFlows counts the flows whose paths are congested.
func (g *Gate) CongestedFlows() int { return g.aside.flows }

// pathRate is the most that a flow's path can carry.
func (g *Gate) pathRate(f *Flow) coflow.Rate {
	return min(g.bucket.rate, cmp.Or(f.bottleneck, g.bucket.rate))
}

// IsBottlenecked reports whether the flow waits aside for an uplink that is slower than the port.
func (f *Flow) IsBottlenecked() bool { return f.bottleneck > 0 && f.Congested() }

// ScaleToPath takes a frame or a window, which is some time of the port, and returns as much time of a flow's slowest uplink.
func (g *Gate) ScaleToPath(f *Flow, n coflow.Bytes) coflow.Bytes {
	if !f.IsBottlenecked() {
		return n
	}
	return max(coflow.Bytes(float64(n)*float64(f.bottleneck/g.terms.Capacity)), min(n, leastFrame))
}

// PassOver has First leave out the flows of a congested path, because its window is full.
func (g *Gate) PassOver(path Path) { g.aside.passedOver[path] = true }

// PassOverNone undoes PassOver.
func (g *Gate) PassOverNone() { clear(g.aside.passedOver[:]) }

// FirstOn returns the best of the flows that wait for a congested path, or nil.
func (g *Gate) FirstOn(path Path) *Flow { return g.aside.paths[path].waiting.first() }

// orCongested chooses between the best of the other flows, which may be nil, and those that wait aside.
func (g *Gate) orCongested(best *Flow) *Flow {
	if g.aside.flows == 0 {
		return best
	}
	for path := range Paths {
		f := g.FirstOn(path)
		switch {
		case f == nil, g.aside.passedOver[path]:
		case best != nil && (best.rank.Level < f.rank.Level || best.rank.Level == f.rank.Level && best.rank.Before(f.rank)):
		case g.yieldsUntil(f) <= g.aside.now:
			best = f
		}
	}
	return best
}

// queueOf returns the priority queue in which a flow now waits for a need, and takes it out of any other.
func (g *Gate) queueOf(f *Flow, need Need) *pifo {
	if need != g.asideNeed() {
		return &g.waiting[need]
	}
	if f.queuedOn != f.Path() {
		g.queueOn(f.queuedOn).set(&f.entries[need], f.rank, false)
		f.queuedOn = f.Path()
	}
	return g.queueOn(f.queuedOn)
}

func (g *Gate) queueOn(path Path) *pifo {
	if path == Clear {
		return &g.waiting[g.asideNeed()]
	}
	return &g.aside.paths[path].waiting
}

// tickAside returns when the next of the paths' best flows will have yielded for long enough.
func (g *Gate) tickAside(now coflow.Time) coflow.Time {
	g.aside.now = now
	next := coflow.Never
	if g.aside.flows == 0 {
		return next
	}
	for path := range Paths {
		if f := g.FirstOn(path); f != nil {
			if until := g.yieldsUntil(f); until > now {
				next = min(next, until)
			}
		}
	}
	return next
}
