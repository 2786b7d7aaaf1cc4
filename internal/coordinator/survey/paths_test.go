package survey

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

// Hosts 0 and 1 are in rack a, 2 and 3 in b, 4 and 5 in c, and 6 and 7 in none. "02" is the path from 0 to 2.
func TestWhereCongestionIsFound(t *testing.T) {
	const capacity = 1000 * coflow.Mbps
	for name, test := range map[string]struct {
		slow, yielding, quick, want string
		third                       Host
	}{
		"one rack sends to two":          {slow: "02 14", want: "a up"},
		"two racks send to one":          {slow: "02 43", want: "b down"},
		"only two racks talk":            {slow: "02 13", want: "a up, b down"},
		"a clear path tells them apart":  {slow: "02", quick: "14", want: "b down"},
		"a ring":                         {slow: "02 40", quick: "24", want: "a down, a up"},
		"all to all":                     {slow: "02 04 13 20 40 51", quick: "01 23 24 42 35", want: "a down, a up"},
		"a slow link within a rack":      {slow: "02 32", want: "02, 32"},
		"no racks":                       {slow: "67", quick: "76", want: "67"},
		"a full port":                    {slow: "02 42", third: Host{Moved: [2]coflow.Rate{coflow.Ingress: capacity}}},
		"one slow peer of a full port":   {slow: "02", quick: "42", third: Host{Moved: [2]coflow.Rate{coflow.Ingress: capacity}}, want: "a up"},
		"an uplink that is plainly full": {slow: "02", third: Host{Crossed: [2]coflow.Rate{coflow.Ingress: capacity / 2}}},
		"one slow rack of a full uplink": {slow: "02", quick: "42", third: Host{Crossed: [2]coflow.Rate{coflow.Ingress: capacity / 2}}, want: "a up"},
		"all yield before a full port":   {yielding: "02 42", third: Host{Moved: [2]coflow.Rate{coflow.Ingress: capacity}}},
		"one rack yields before it":      {yielding: "02 12", quick: "42", third: Host{Moved: [2]coflow.Rate{coflow.Ingress: capacity}}, want: "a up"},
		"one host yields before it":      {yielding: "02", quick: "12 42", third: Host{Moved: [2]coflow.Rate{coflow.Ingress: capacity}}},
	} {
		p := &Summary{Hosts: map[coflow.Host]Host{2: test.third}}
		views := make([]plan.HostView, 8)
		for id := range coflow.Host(len(views)) {
			h := p.Hosts[id]
			h.Live, h.Capacity = true, capacity
			p.Hosts[id], views[id].Host = h, id
		}
		for delay, paths := range map[time.Duration]string{0: test.quick, wire.CongestedDelay: test.yielding, 3 * time.Millisecond: test.slow} {
			for path := range strings.FieldsSeq(paths) {
				to := &views[path[1]-'0']
				to.Delays = append(to.Delays, wire.PathDelay{From: coflow.Host(path[0] - '0'), Delay: delay})
			}
		}
		var racks []registry.Rack
		for i, name := range []string{"a", "b", "c"} {
			racks = append(racks, registry.Rack{Name: name, Rack: plan.Rack{Uplink: capacity / 2, Hosts: []coflow.Host{coflow.Host(2 * i), coflow.Host(2*i + 1)}}})
		}
		p.locateCongestion(views, racks)
		var found []string
		for _, port := range p.CongestedPorts {
			found = append(found, port.Rack+" "+UplinkSides[port.Side])
		}
		for _, path := range p.CongestedPaths {
			found = append(found, fmt.Sprintf("%d%d", path.From, path.To))
		}
		slices.Sort(found)
		if got := strings.Join(found, ", "); got != test.want {
			t.Errorf("%s: found %q, want %q", name, got, test.want)
		}
	}
}

// Each host is a rack. Rack a's uplink has halved, and the others are full.
func TestAnUplinkBehindFullOnesIsNotCalledClear(t *testing.T) {
	const uplink = 100 * coflow.Mbps
	for delay, want := range map[time.Duration]UplinkState{0: Clear, wire.CongestedDelay: Unknown, 3 * time.Millisecond: Unknown} {
		p := &Summary{Hosts: map[coflow.Host]Host{}}
		var views []plan.HostView
		var racks []registry.Rack
		for i, load := range []coflow.Rate{uplink / 2, uplink, uplink} {
			id := coflow.Host(i)
			p.Hosts[id] = Host{Live: true, Capacity: 4 * uplink, Crossed: [2]coflow.Rate{load, load}}
			views = append(views, plan.HostView{Host: id, Delays: []wire.PathDelay{{From: (id + 1) % 3, Delay: delay}, {From: (id + 2) % 3, Delay: delay}}})
			racks = append(racks, registry.Rack{Name: "abc"[i : i+1], Rack: plan.Rack{Uplink: uplink, Hosts: []coflow.Host{id}}})
		}
		p.locateCongestion(views, racks)
		if a, b := p.UplinkStates(racks[0]), p.UplinkStates(racks[1]); a != [2]UplinkState{want, want} || b != [2]UplinkState{Full, Full} {
			t.Errorf("with delays of %v, the states are %v and %v; want %v and %v", delay, a, b, want, Full)
		}
	}
}
