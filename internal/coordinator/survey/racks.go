package survey

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// UplinkSides names a rack's ports by the side of its hosts' ports.
var UplinkSides = [2]string{coflow.Egress: "up", coflow.Ingress: "down"}

// A RackPort is one direction of a rack's uplink.
type RackPort struct {
	Rack string
	Side coflow.Side
}

// An UplinkState says whether a rack's port is a bottleneck. The numbers are those of the API.
type UplinkState uint8

// The states.
const (
	Clear     UplinkState = iota + 1
	Unknown               // Its bytes queue somewhere. Another port explains that, and would hide a link that this one has lost.
	Full                  // Coflows take its declared capacity.
	Congested             // They take less, or none is declared, and yet their bytes queue there.
)

// UplinkStates returns those of a rack's two ports, by side.
func (p *Summary) UplinkStates(r registry.Rack) (states [2]UplinkState) {
	for side, load := range p.Crossed(r) {
		switch {
		case r.Uplink > 0 && load >= FullPart*r.Uplink:
			states[side] = Full
		case slices.Contains(p.CongestedPorts, RackPort{r.Name, coflow.Side(side)}):
			states[side] = Congested
		case p.ObscuredPorts[RackPort{r.Name, coflow.Side(side)}]:
			states[side] = Unknown
		default:
			states[side] = Clear
		}
	}
	return states
}

// Crossed is what a rack's two ports have carried of coflows, by side.
func (p *Summary) Crossed(r registry.Rack) (rates [2]coflow.Rate) {
	for _, id := range r.Hosts {
		for side, rate := range p.Hosts[id].Crossed {
			rates[side] += rate
		}
	}
	return rates
}
