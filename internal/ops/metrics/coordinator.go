package metrics

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator"
	"github.com/shufflefair/shufflefair/internal/coordinator/explain"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A Coordinator holds the histograms, which must exist before the member starts.
type Coordinator struct{ histograms []prometheus.Collector }

// NewCoordinator creates the histograms, and sets the options through which a member feeds them.
func NewCoordinator(o *coordinator.Options) *Coordinator {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    prefix + "operation_seconds",
		Help:    "How long it takes to register a coflow, to plan one round of leases, and to make an end or a checkpoint durable.",
		Buckets: []float64{.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .2, .4, 1, 2.5},
	}, []string{"operation"})
	timers := map[coordinator.Operation]prometheus.Observer{}
	for _, op := range []coordinator.Operation{coordinator.Registering, coordinator.Planning, coordinator.Ending, coordinator.Checkpointing} {
		timers[op] = durations.WithLabelValues(string(op))
	}
	o.Timed = func(op coordinator.Operation, took time.Duration) { timers[op].Observe(took.Seconds()) }

	slowdowns := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    prefix + "slowdown",
		Help:    "One plus a complete coflow's waits for admission and for the network, over what its busiest port, or 10 MB, takes alone. Small is up to 1 GB.",
		Buckets: []float64{1, 1.25, 1.5, 2, 3, 4, 6, 8, 12, 16, 32, 64, 256, 1024},
	}, []string{"size"})
	bySmall := map[bool]prometheus.Observer{true: slowdowns.WithLabelValues("small"), false: slowdowns.WithLabelValues("large")}
	o.Completed = func(c survey.Completion) { bySmall[c.Small].Observe(c.Slowdown) }
	return &Coordinator{[]prometheus.Collector{durations, slowdowns}}
}

// Serve listens at the node's address for metrics, if it has one.
func (m *Coordinator) Serve(c *coordinator.Coordinator, n *config.Node[config.Coordinator]) (*Server, error) {
	return node{
		address: n.Self.Metrics, trust: n.Trust, histograms: m.histograms, outpaces: c.AwaitsOthersUpgrade,
		problem: func() string { return c.Stats().Replica.Problem },
		measure: func(s scrape) {
			s.member(c.Stats())
			s.history(c.Records())
			if picture := c.Summary(); picture != nil {
				s.tenants(c, picture)
				s.hosts(picture)
				s.racks(c, picture)
				s.gauge("hosts_observing", "Hosts that hold nothing back, and on which the promises that need enforcement are suspended.", float64(c.Setup().Observers()))
				s.queues(c)
			}
		},
	}.serve()
}

func (s scrape) member(c coordinator.Stats) {
	s.gauge("leading", "Whether this member leads.", flag(c.Leading))
	s.gauge("members", "The voters that this member knows of.", float64(len(c.Replica.Members)))
	s.gauge("raft_term", "Rises with each election.", float64(c.Replica.Term))
	s.gauge("raft_applied_index", "The last entry of the log that this member has applied.", float64(c.Replica.Applied))
	for answer, n := range map[string]uint64{"admitted": c.Admitted, "queued": c.Queued, "refused": c.Refused} {
		s.counter("registrations_total", "Answers to registrations, retries included.", float64(n), "answer", answer)
	}
	ended := map[coflow.State]uint64{coflow.Complete: c.Complete, coflow.Unverified: c.Unverified, coflow.Cancelled: c.Cancelled, coflow.Failed: c.Failed}
	for state, n := range ended {
		s.counter("coflows_ended_total", "Coflows that ended while this member led.", float64(n), "state", state.String())
	}
	s.counter("calls_forwarded_total", "Calls passed on to the leader.", float64(c.Forwarded))
	s.counter("turned_away_total", turnedAway, float64(c.Rejected+c.Control.Refused))
	s.gauge("agents_connected", "Agents that have a connection to this member.", float64(c.Control.Agents))
	s.counter("reports_total", "Reports from agents.", float64(c.Control.Reports))
	s.counter("leases_total", "Leases sent to agents.", float64(c.Control.Leases))
	s.counter("leases_dropped_total", "Leases that made way for a newer one, or had no agent to go to.", float64(c.Control.LeasesDropped))
	s.counter("planner_busy_seconds_total", "Time spent under the planner's lock. At a rate near 1, the leader is at its limit.", c.PlannerBusy.Seconds())
}

func (s scrape) history(h history.Stats) {
	s.gauge("history_bytes", "What this member's records of ended coflows take on its disk.", float64(h.Bytes))
	s.gauge("history_failing", "Whether this member cannot store records. Its log says why, and scheduling goes on.", flag(h.Problem != nil))
	s.gauge("history_queued", "Records and batches that wait for the disk. Beyond 50,000 the oldest are left to the other members.", float64(h.Queued))
}

const turnedAway = "Connections and requests that were refused, for their credentials or for lack of room. The log says why."

func (s scrape) tenants(c *coordinator.Coordinator, p *survey.Summary) {
	const coflows = "Coflows that have not ended."
	for _, t := range c.Setup().Tenants {
		counts := c.CountsOf(t.ID)
		total := p.Totals[t.ID]
		s.gauge("tenant_weight", "A tenant's weight.", t.Weight, "tenant", t.Name)
		s.gauge("tenant_coflows", coflows, float64(counts.Active), "tenant", t.Name, "state", "active")
		s.gauge("tenant_coflows", coflows, float64(counts.Queued), "tenant", t.Name, "state", "queued")
		s.counter("tenant_received_bytes_total", "Bytes delivered to a tenant, on all hosts.", float64(total.Received), "tenant", t.Name)
		s.counter("tenant_guaranteed_bytes_total", "Bytes that the slice or its minimum has entitled a tenant to, on all hosts.", float64(total.Entitled), "tenant", t.Name)
		s.counter("tenant_at_cap_seconds_total", "For how long a tenant's cap has held it back, summed over all ports.", total.AtCap.Seconds(), "tenant", t.Name)
		s.counter("tenant_coflow_seconds_total", "The lifetimes of a tenant's coflows that have ended, inferred ones too.", total.Took.Seconds(), "tenant", t.Name)
		s.counter("tenant_network_wait_seconds_total", "The part of those lifetimes that was spent behind other traffic, with both programs ready.", total.Waited.Seconds(), "tenant", t.Name)
	}
}

func (s scrape) hosts(p *survey.Summary) {
	var capacity coflow.Rate
	var granted, moved [2]coflow.Rate
	states := map[string]float64{"leased": 0, "floor": 0, "silent": 0}
	for _, h := range p.Hosts {
		switch {
		case !h.Live:
			states["silent"]++
			continue
		case h.Floor:
			states["floor"]++
		default:
			states["leased"]++
		}
		capacity += h.Capacity
		for side := range moved {
			granted[side] += h.Granted[side]
			moved[side] += h.Moved[side]
		}
	}
	for state, n := range states {
		s.gauge("hosts", "Hosts, as the leader sees them. A silent one is down, or cut off and at the floor.", n, "state", state)
	}
	s.gauge("cluster_capacity_bytes_per_second", "The sum of the live hosts' capacities, in one direction.", float64(capacity))
	for _, side := range sides {
		s.gauge("cluster_granted_bytes_per_second", "What all gates have granted in the last second.", float64(granted[side]), "side", side.String())
		s.gauge("cluster_moved_bytes_per_second", "What all hosts have sent or received in the last second.", float64(moved[side]), "side", side.String())
	}
}

func (s scrape) racks(c *coordinator.Coordinator, p *survey.Summary) {
	for _, r := range c.Setup().Racks() {
		if r.Uplink > 0 {
			s.gauge("uplink_capacity_bytes_per_second", "The capacity of a rack's uplink, each way.", float64(r.Uplink), "rack", r.Name)
		}
		for side, rate := range p.Crossed(r) {
			s.gauge("uplink_moved_bytes_per_second", "What coflows have moved out of a rack (up) or into it (down) in the last second.",
				float64(rate), "rack", r.Name, "side", survey.UplinkSides[side])
		}
		for side, state := range p.UplinkStates(r) {
			s.gauge("uplink_full", "Whether coflows take an uplink's declared capacity.", flag(state == survey.Full), "rack", r.Name, "side", survey.UplinkSides[side])
			s.gauge("uplink_congested", "Whether bytes queue at an uplink that is not full, as when it has lost a link.",
				flag(state == survey.Congested), "rack", r.Name, "side", survey.UplinkSides[side])
		}
	}
	s.gauge("paths_congested", "Pairs of hosts between which bytes queue, at no port that the cluster knows of. "+
		"The slowest 32 each have a path_delay_seconds, with the labels from and to.", float64(len(p.CongestedPaths)))
	for _, path := range explain.ShowPaths(c.Setup(), p.CongestedPaths) {
		s.gauge("path_delay_seconds", "For how long bytes queue on the slowest 32 of the congested paths.", path.DelaySeconds, "from", path.From, "to", path.To)
	}
}

func (s scrape) queues(c *coordinator.Coordinator) {
	var counts [policy.MaxQueues]float64
	for _, view := range c.ActiveCoflows() {
		counts[view.Queue]++
	}
	for queue, n := range counts {
		s.gauge("queue_coflows", "Active coflows. Queue 00 goes first.", n, "queue", fmt.Sprintf("%02d", queue))
	}
}

var sides = []coflow.Side{coflow.Egress, coflow.Ingress}
