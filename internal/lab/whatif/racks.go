package whatif

import (
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// mostIdleHosts bounds what filling up the smaller racks adds to a simulation.
const mostIdleHosts = 2000

// describeRacks numbers the hosts by their declared racks. A workload's racks are all alike, so idle hosts fill up the
// smaller ones, and the hosts with no declared uplink make one more.
func (b *builder) describeRacks(status *apiv1.GetStatusResponse) {
	declared := map[string]float64{}
	for _, r := range status.Racks {
		declared[r.Name] = r.UplinkMbps
	}
	members, size := map[string][]uint32{}, 0
	var uplinks []float64
	for _, h := range status.Hosts {
		rack := h.Rack
		if declared[rack] == 0 {
			rack = ""
		} else if members[rack] == nil {
			uplinks = append(uplinks, declared[rack])
		}
		members[rack] = append(members[rack], h.Id)
		size = max(size, len(members[rack]))
	}
	if len(members) < 2 {
		return
	}
	idle := size*len(members) - len(status.Hosts)
	if idle > mostIdleHosts {
		b.note("the racks are too unequal in size to be simulated, so gains are overstated wherever an uplink is full")
		return
	}
	for i, rack := range slices.Sorted(maps.Keys(members)) {
		for j, id := range members[rack] {
			b.hosts[id] = coflow.Host(i*size + j)
		}
	}
	slices.Sort(uplinks)
	least, median, most := uplinks[0], uplinks[(len(uplinks)-1)/2], uplinks[len(uplinks)-1]
	b.Workload.Hosts += idle
	b.Workload.Racks = workload.Racks{Hosts: size, Uplink: coflow.Rate(median*b.Settings.Scale) * coflow.Mbps}
	if least != most {
		b.note("uplinks have from %g to %g Mbps, and all are simulated with the median of %g", least, most, median)
	}
	if n := len(members[""]); n > 0 {
		b.note("%d hosts have no declared uplink, and are simulated as one more rack", n)
	}
	if idle > 0 {
		b.note("%d idle hosts are added, to make the racks equal in size", idle)
	}
}
