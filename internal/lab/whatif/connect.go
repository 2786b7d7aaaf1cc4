package whatif

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Agents report what each port has carried and how much of that has left its rack, and not who sent what to whom. Those totals
// decide most of a coflow's time. This file makes up flows that have them.

// A port is what one coflow sent or received on one host, or a piece of that.
type port struct {
	host     coflow.Host
	flows    int
	open     int // how many of the flows have not had their last bytes reported
	bytes    coflow.Bytes
	crossing float64       // the part of its bytes that has passed its rack's uplink
	after    time.Duration // from the coflow's start until it had bytes to move
}

// connect makes up flows that give each sender and receiver its total, and returns them in order of their waves.
func connect(senders, receivers []port, racks workload.Racks) []workload.Flow {
	senders = reconcile(senders, total(receivers))
	if len(senders) == 0 {
		return nil
	}

	var flows []workload.Flow
	if racks.Hosts > 0 {
		receivers = slices.Clone(receivers)
		flows = pairWithinRacks(senders, receivers, racks)
		flows = append(flows, untangle(pair(senders, receivers), racks.Of)...)
	} else {
		flows = pair(senders, receivers)
	}
	flows = merge(untangle(flows, alone))

	opens := [2]map[coflow.Host]time.Duration{openings(senders), openings(receivers)}
	for i := range flows {
		f := &flows[i]
		f.After = max(opens[coflow.Egress][f.Src], opens[coflow.Ingress][f.Dst])
	}
	slices.SortStableFunc(flows, func(a, b workload.Flow) int { return cmp.Compare(a.After, b.After) })
	return flows
}

// pair makes flows until the senders' or the receivers' bytes run out.
func pair(senders, receivers []port) []workload.Flow {
	// Senders take turns while each receiver is filled, so that every receiver hears from as many as it had flows.
	var demand []port
	for _, r := range receivers {
		demand = append(demand, r.split(len(senders))...)
	}
	var turns [][]port
	for _, s := range senders {
		for turn, piece := range s.split(len(receivers)) {
			if turn == len(turns) {
				turns = append(turns, nil)
			}
			turns[turn] = append(turns[turn], piece)
		}
	}
	return match(slices.Concat(turns...), demand)
}

// pairWithinRacks makes the flows that each rack has kept to itself, and takes their bytes from the ports.
func pairWithinRacks(senders, receivers []port, racks workload.Racks) (flows []workload.Flow) {
	byRack := [2]map[int][]port{{}, {}}
	byHost := [2]map[coflow.Host]*port{{}, {}}
	for side, ports := range [2][]port{coflow.Egress: senders, coflow.Ingress: receivers} {
		for i, p := range ports {
			rack := racks.Of(p.host)
			p.bytes -= coflow.Bytes(math.Round(float64(p.bytes) * min(p.crossing, 1)))
			byRack[side][rack] = append(byRack[side][rack], p)
			byHost[side][p.host] = &ports[i]
		}
	}
	for _, rack := range slices.Sorted(maps.Keys(byRack[coflow.Egress])) {
		flows = append(flows, merge(untangle(pair(byRack[coflow.Egress][rack], byRack[coflow.Ingress][rack]), alone))...)
	}
	for _, f := range flows {
		byHost[coflow.Egress][f.Src].bytes -= f.Bytes
		byHost[coflow.Ingress][f.Dst].bytes -= f.Bytes
	}
	return flows
}

// reconcile makes the senders' total that of the receivers, who count exactly what has arrived. A sender often hears of a
// coflow's end before it has reported its last bytes, so what is missing goes to the flows that were still open.
func reconcile(senders []port, received coflow.Bytes) []port {
	senders = slices.Clone(senders)
	open := 0
	for _, s := range senders {
		open += s.open
	}
	missing := max(received-total(senders), 0)
	for i, s := range senders {
		senders[i].bytes += coflow.Bytes(float64(missing) * float64(s.open) / float64(max(open, 1)))
	}
	sent := total(senders)
	if sent == 0 || received == 0 {
		return nil
	}
	for i, s := range senders {
		senders[i].bytes = coflow.Bytes(float64(s.bytes) * (float64(received) / float64(sent)))
	}
	senders[0].bytes += received - total(senders)
	return senders
}

func total(ports []port) (n coflow.Bytes) {
	for _, p := range ports {
		n += p.bytes
	}
	return n
}

func openings(ports []port) map[coflow.Host]time.Duration {
	after := map[coflow.Host]time.Duration{}
	for _, p := range ports {
		after[p.host] = p.after
	}
	return after
}

// split cuts a port's bytes into an equal piece for each of its flows, or for each of its peers if those are fewer.
func (p port) split(peers int) []port {
	pieces := make([]port, max(min(p.flows, peers), 1))
	left := p.bytes
	for i := range pieces {
		pieces[i] = port{host: p.host, bytes: left / coflow.Bytes(len(pieces)-i)}
		left -= pieces[i].bytes
	}
	return pieces
}

// match pairs the senders' bytes with the receivers' bytes, both in order, and makes a flow of each overlap.
func match(supply, demand []port) (flows []workload.Flow) {
	for len(supply) > 0 && len(demand) > 0 {
		from := &supply[0]
		to := &demand[0]
		n := min(from.bytes, to.bytes)
		flows = append(flows, workload.Flow{Src: from.host, Dst: to.host, Bytes: n})
		from.bytes -= n
		to.bytes -= n
		if from.bytes <= 0 {
			supply = supply[1:]
		}
		if to.bytes <= 0 {
			demand = demand[1:]
		}
	}
	return flows
}

// alone puts each host in a group of its own, since a workload cannot have a flow from a host to itself.
func alone(h coflow.Host) int { return int(h) }

// untangle replaces each flow that stays within a group of hosts. Such a flow swaps receivers with a flow between hosts of
// other groups, which leaves every port's total as it was.
func untangle(flows []workload.Flow, groupOf func(coflow.Host) int) []workload.Flow {
	for i := range len(flows) {
		from, to := flows[i].Src, flows[i].Dst
		own := groupOf(from)
		for step := 1; groupOf(to) == own && flows[i].Bytes > 0 && step < len(flows); step++ {
			j := (i + step) % len(flows)
			other := flows[j]
			n := min(flows[i].Bytes, other.Bytes)
			if n == 0 || groupOf(other.Src) == own || groupOf(other.Dst) == own {
				continue
			}
			flows[i].Bytes -= n
			flows[j].Bytes -= n
			flows = append(flows, workload.Flow{Src: from, Dst: other.Dst, Bytes: n}, workload.Flow{Src: other.Src, Dst: to, Bytes: n})
		}
	}
	return flows
}

// merge leaves one flow for each pair of different hosts that has any bytes.
func merge(flows []workload.Flow) (merged []workload.Flow) {
	places := map[[2]coflow.Host]int{}
	for _, f := range flows {
		pair := [2]coflow.Host{f.Src, f.Dst}
		place, known := places[pair]
		switch {
		case f.Src == f.Dst || f.Bytes <= 0:
		case known:
			merged[place].Bytes += f.Bytes
		default:
			places[pair] = len(merged)
			merged = append(merged, f)
		}
	}
	return merged
}
