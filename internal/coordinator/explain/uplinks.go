package explain

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// An uplink is one of a rack's two ports.
type uplink struct {
	registry.Rack
	side coflow.Side
	load coflow.Rate
}

// fullUplink returns the fullest of the full uplinks that the coflow seems to wait for, or nil.
func (q *analysis) fullUplink() (fullest *uplink) {
	for _, r := range q.Setup.Racks() {
		for side, load := range q.Summary.Crossed(r) {
			u := &uplink{r, coflow.Side(side), load}
			if r.Uplink > 0 && u.part() >= full && (fullest == nil || u.part() > fullest.part()) && q.crosses(u) {
				fullest = u
			}
		}
	}
	return fullest
}

func (u *uplink) part() coflow.Rate { return u.load / u.Uplink }

// limitsMoreThan reports whether the uplink is fuller than a full port on which the coflow waits for no other.
func (u *uplink) limitsMoreThan(p *port) bool {
	return len(p.ahead)+p.beside == 0 && min(u.part(), 1) > p.load/p.view.Capacity
}

// crosses reports whether some of the coflow's backlogged flows must pass an uplink. Reports do not say which flows join
// which hosts, so it takes ends on both sides of the uplink for a sign of that.
func (q *analysis) crosses(u *uplink) bool {
	hasEnds := func(side coflow.Side, inside bool) bool {
		return q.first(func(p *port) bool {
			return p.side == side && p.Backlogged > 0 && slices.Contains(u.Hosts, p.view.Host) == inside
		}) != nil
	}
	return hasEnds(u.side, true) && hasEnds(1-u.side, false)
}

func (u *uplink) verdict() string {
	return fmt.Sprintf("The limit is the uplink of rack %s: coflows take %s of its %s going %s. Those that have moved less go first there. "+
		"Only a faster uplink, or keeping more of the work within racks, would help.", u.Name, speed(u.load), speed(u.Uplink), survey.UplinkSides[u.side])
}

func (u *uplink) show() *apiv1.CoflowPort {
	return &apiv1.CoflowPort{Rack: u.Name, Side: survey.UplinkSides[u.side], CapacityMbps: mbps(u.Uplink), LoadMbps: mbps(u.load)}
}
