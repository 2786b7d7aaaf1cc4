package explain

import (
	"cmp"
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
	side  coflow.Side
	load  coflow.Rate
	state survey.UplinkState
}

// limitingUplinks returns the full or congested uplinks that the coflow seems to wait for, the fullest first.
func (q *analysis) limitingUplinks() []*uplink {
	all := q.crossedUplinks(survey.Full, survey.Congested)
	slices.SortStableFunc(all, func(a, b *uplink) int { return cmp.Compare(b.part(), a.part()) })
	return all
}

func (q *analysis) crossedUplinks(states ...survey.UplinkState) (all []*uplink) {
	for _, r := range q.Setup.Racks() {
		loads := q.Summary.Crossed(r)
		for side, state := range q.Summary.UplinkStates(r) {
			if u := (&uplink{r, coflow.Side(side), loads[side], state}); slices.Contains(states, state) && q.crosses(u) {
				all = append(all, u)
			}
		}
	}
	return all
}

// part is how much is taken of what the uplink can carry.
func (u *uplink) part() coflow.Rate {
	if u.state == survey.Congested {
		return 1
	}
	return u.load / u.Uplink
}

// limitsMoreThan reports whether the uplink is fuller than a full port on which the coflow waits for no other.
func (u *uplink) limitsMoreThan(p *port) bool {
	return !p.hasRivals() && (u.state == survey.Congested || min(u.part(), 1) > p.load/p.view.Capacity)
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

func (q *analysis) uplinkVerdict() string {
	u := q.uplinks[0]
	if u.state == survey.Full {
		return u.fullVerdict() + q.hiddenUplink()
	}
	text := fmt.Sprintf("The limit is the uplink of rack %s: bytes queue there going %s, ", u.Name, survey.UplinkSides[u.side])
	if u.Uplink > 0 {
		text += fmt.Sprintf("although coflows take only %s of its %s. It has lost a link, or carries traffic that no agent schedules. ", speed(u.load), speed(u.Uplink))
	} else {
		text += fmt.Sprintf("while coflows take %s of it. ", speed(u.load))
	}
	text += "Give its present capacity with `shufflefair rack set`."
	if i := slices.IndexFunc(q.uplinks, func(other *uplink) bool { return other.state == survey.Congested && other.Name != u.Name }); i >= 0 {
		text += fmt.Sprintf(" The signs point as much to the uplink of rack %s, so look at both.", q.uplinks[i].Name)
	}
	return text
}

// hiddenUplink names the busiest of the coflow's uplinks that may have lost a link, if there is one.
func (q *analysis) hiddenUplink() string {
	hidden := q.crossedUplinks(survey.Unknown)
	if len(hidden) == 0 {
		return ""
	}
	u := slices.MaxFunc(hidden, func(a, b *uplink) int { return cmp.Compare(a.load, b.load) })
	return fmt.Sprintf(" Its queue would hide a lost link elsewhere, as in the uplink of rack %s, where coflows take %s going %s.",
		u.Name, speed(u.load), survey.UplinkSides[u.side])
}

func (u *uplink) fullVerdict() string {
	return fmt.Sprintf("The limit is the uplink of rack %s: coflows take %s of its %s going %s. Those that have moved less go first there. "+
		"Only a faster uplink, or keeping more of the work within racks, would help.", u.Name, speed(u.load), speed(u.Uplink), survey.UplinkSides[u.side])
}

func (u *uplink) show() *apiv1.CoflowPort {
	return &apiv1.CoflowPort{Rack: u.Name, Side: survey.UplinkSides[u.side], CapacityMbps: mbps(u.Uplink), LoadMbps: mbps(u.load)}
}
