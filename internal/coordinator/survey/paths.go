package survey

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// An uplink that has lost a link, or that nobody has declared, never looks full. But bytes queue there, and receivers report
// from which senders. The fewest uplinks that explain those paths get the blame, as in Boolean network tomography.
//
// The reasons are in journal/decisions/naming-the-bottleneck.md.

const (
	// fullPortDelay is how long a full port may itself keep one peer's bytes.
	fullPortDelay = 2 * time.Millisecond
	// maxPasses bounds the work of a round, if a great many uplinks are congested to different degrees.
	maxPasses = 16
)

// A Path is the way from one host to another, on which flows wait.
type Path struct {
	From, To coflow.Host
	Delay    time.Duration // for how long bytes queue there, beyond what the two hosts' ports explain
}

func (p Path) isCongested() bool { return p.Delay >= wire.CongestedDelay }

// pathsInto sets apart the slow ones that a host's full port could explain.
func (p *Summary) pathsInto(receiver plan.HostView) (paths, doubtful []Path) {
	to := p.Hosts[receiver.Host]
	for _, d := range receiver.Delays {
		from, path := p.Hosts[d.From], Path{d.From, receiver.Host, d.Delay}
		if to.isFull(coflow.Ingress) {
			path.Delay -= slices.MinFunc(receiver.Delays, func(a, b wire.PathDelay) int { return cmp.Compare(a.Delay, b.Delay) }).Delay
		}
		if to.isFull(coflow.Ingress) || from.isFull(coflow.Egress) {
			path.Delay -= fullPortDelay
		}
		switch {
		case !from.Live || !to.Live:
		case path.isCongested() || d.Delay < wire.CongestedDelay:
			paths = append(paths, path)
		default:
			doubtful = append(doubtful, Path{d.From, receiver.Host, d.Delay})
		}
	}
	return paths, doubtful
}

func (h Host) isFull(side coflow.Side) bool { return h.Moved[side] >= FullPart*h.Capacity }

// locateCongestion sets the Congested fields and ObscuredPorts.
func (p *Summary) locateCongestion(hosts []plan.HostView, racks []registry.Rack) {
	rackOf := map[coflow.Host]string{}
	full := map[RackPort]bool{}
	for _, r := range racks {
		for _, h := range r.Hosts {
			rackOf[h] = r.Name
		}
		for side, state := range p.UplinkStates(r) {
			full[RackPort{r.Name, coflow.Side(side)}] = state == Full
		}
	}
	all := evidence{clear: map[RackPort]int{}, involved: map[string]int{}}
	var suspects []route
	quick := [2]map[coflow.Host]bool{{}, {}} // By side, these hosts have a clear path to or from another rack.
	for _, receiver := range hosts {
		paths, doubtful := p.pathsInto(receiver)
		isNear := func(path Path) bool { return rackOf[path.From] == rackOf[path.To] }
		// If bytes from its own rack queue too, the cause is on this side of the uplinks.
		isLocal := slices.ContainsFunc(paths, func(path Path) bool { return isNear(path) && path.isCongested() })
		for i, path := range append(paths, doubtful...) {
			up, down := RackPort{rackOf[path.From], coflow.Egress}, RackPort{rackOf[path.To], coflow.Ingress}
			if !isNear(path) && !path.isCongested() {
				quick[coflow.Egress][path.From], quick[coflow.Ingress][path.To] = true, true
			}
			switch isSure, isFar := i < len(paths), !isLocal && !isNear(path); {
			case isSure && !isFar:
				all.add(route{Path: path})
			case isSure && !full[up] && !full[down]:
				all.add(route{Path: path, ports: []RackPort{up, down}})
			case isFar:
				suspects = append(suspects, route{Path: path, ports: []RackPort{up, down}})
			}
		}
	}
	// One end of each of these has a full port. If another path from there is clear, the queue is at the other end.
	for _, r := range suspects {
		ends := [2]coflow.Host{coflow.Egress: r.From, coflow.Ingress: r.To}
		for _, port := range r.ports {
			hasRoom := !full[port] && !p.Hosts[ends[port.Side]].isFull(port.Side)
			if far := 1 - port.Side; hasRoom && quick[far][ends[far]] {
				all.add(route{r.Path, []RackPort{port}, true})
			}
		}
	}
	for range maxPasses {
		ports := all.likeliest()
		if len(ports) == 0 {
			break
		}
		p.CongestedPorts = append(p.CongestedPorts, ports...)
		all.explainBy(ports)
	}
	p.CongestedPaths, p.ObscuredPorts = all.unexplained(), obscuredPorts(hosts, rackOf)
}

// obscuredPorts returns those that too few quick paths show to be clear. A queue that swings leaves some paths quick.
func obscuredPorts(hosts []plan.HostView, rackOf map[coflow.Host]string) map[RackPort]bool {
	slow, quick, obscured := map[RackPort]int{}, map[RackPort]int{}, map[RackPort]bool{}
	for _, receiver := range hosts {
		for _, d := range receiver.Delays {
			count := quick
			if d.Delay >= wire.CongestedDelay {
				count = slow
			}
			if from, to := rackOf[d.From], rackOf[receiver.Host]; from != to {
				count[RackPort{from, coflow.Egress}]++
				count[RackPort{to, coflow.Ingress}]++
			}
		}
	}
	for port, n := range slow {
		obscured[port] = n > 2*quick[port]
	}
	return obscured
}

// evidence is the congested paths that nothing explains yet, and what is known of the racks' ports that they pass.
type evidence struct {
	congested []route
	clear     map[RackPort]int // how many clear paths pass a port
	involved  map[string]int   // how many congested ones pass a rack's uplink, either way
}

type route struct {
	Path
	ports       []RackPort
	hasFullPort bool // It counts against an uplink, but is never shown by itself.
}

func (e *evidence) add(r route) {
	r.ports = slices.DeleteFunc(r.ports, func(port RackPort) bool { return port.Rack == "" })
	if r.isCongested() {
		e.congested = append(e.congested, r)
	}
	for _, port := range r.ports {
		if r.isCongested() {
			e.involved[port.Rack]++
		} else {
			e.clear[port]++
		}
	}
}

// likeliest returns the ports whose congested paths outnumber their clear ones by most. A lost link slows both directions, which
// breaks some ties. Both ends of the way between two racks stay equally likely, unless one of them has other traffic.
func (e *evidence) likeliest() (ports []RackPort) {
	counts := map[RackPort]int{}
	for _, r := range e.congested {
		for _, port := range r.ports {
			counts[port]++
		}
	}
	best := []int{1, 0}
	for port, count := range counts {
		score := []int{count - e.clear[port], e.involved[port.Rack]}
		if order := slices.Compare(score, best); order > 0 {
			best, ports = score, []RackPort{port}
		} else if order == 0 {
			ports = append(ports, port)
		}
	}
	return ports
}

func (e *evidence) explainBy(ports []RackPort) {
	blamed := map[RackPort]bool{}
	for _, port := range ports {
		blamed[port] = true
	}
	e.congested = slices.DeleteFunc(e.congested, func(r route) bool {
		return slices.ContainsFunc(r.ports, func(port RackPort) bool { return blamed[port] })
	})
}

func (e *evidence) unexplained() (paths []Path) {
	for _, r := range e.congested {
		if !r.hasFullPort {
			paths = append(paths, r.Path)
		}
	}
	slices.SortStableFunc(paths, func(a, b Path) int { return cmp.Compare(b.Delay, a.Delay) })
	return paths
}
