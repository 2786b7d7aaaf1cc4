package survey

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
)

// UplinkSides names a rack's ports by the side of its hosts' ports.
var UplinkSides = [2]string{coflow.Egress: "up", coflow.Ingress: "down"}

// Crossed is what a rack's two ports have carried of coflows, by side.
func (p *Summary) Crossed(r registry.Rack) (rates [2]coflow.Rate) {
	for _, id := range r.Hosts {
		for side, rate := range p.Hosts[id].Crossed {
			rates[side] += rate
		}
	}
	return rates
}
