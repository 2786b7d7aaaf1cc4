package metrics

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// sharePeriod is the step of the sliding window over which an agent measures tenants' shares.
const sharePeriod = 5 * time.Second

const pingTimeout = 2 * time.Second

// ServeAgent listens at the node's address for metrics, if it has one. An agent is ready while it has a lease,
// schedules in place as it is set to, and answers a new client.
func ServeAgent(a *agent.Agent, tunnels *tunnel.Service, n *config.Node[config.Host]) (*Server, error) {
	var shares atomic.Pointer[survey.Shares]
	shares.Store(new(survey.Shares))
	return node{
		address: n.Self.Metrics, trust: n.Trust,
		problem: func() string {
			switch stats := a.Stats(); {
			case stats.Core.Floor:
				return "it has no lease, and runs at the floor"
			case stats.InPlaceFault != "":
				return "connections in place may run unscheduled: " + stats.InPlaceFault
			}
			if err := stream.Ping(stream.Unix(n.Paths.Socket), pingTimeout); err != nil {
				return "jobs cannot use it: " + err.Error()
			}
			return ""
		},
		measure: func(s scrape) {
			stats := a.Stats()
			s.agent(stats)
			s.priority(priority.Current())
			s.ports(stats)
			s.margins(stats, *shares.Load())
			s.tunnels(tunnels.Stats())
		},
	}.serve(func(ctx context.Context) { followShares(ctx, a, &shares) })
}

func followShares(ctx context.Context, a *agent.Agent, latest *atomic.Pointer[survey.Shares]) {
	var window survey.Window
	var before []wire.Share
	for {
		select {
		case <-time.After(sharePeriod):
		case <-ctx.Done():
			return
		}
		after := a.Stats().Core.Shares
		gained := survey.Shares{}
		gained.Count(before, after)
		before = after
		latest.Store(new(window.Add(clock.Now(), gained)))
	}
}

func (s scrape) priority(p priority.Status) {
	s.gauge("agent_real_time", "Whether the agent runs in a real-time class on crowded cores, while it keeps to its budget of processor time.", flag(p.RealTime))
	s.counter("agent_real_time_demotions_total", "Times that it has overdrawn that budget, and run as an ordinary process for a while.", float64(p.Demotions))
}

func (s scrape) agent(a agent.Stats) {
	s.gauge("agent_at_floor", "Whether the agent has no live lease.", flag(a.Core.Floor))
	s.counter("agent_leases_expired_total", "Times that the agent has dropped to the floor.", float64(a.Core.LeasesExpired))
	s.gauge("agent_drained", "Whether the host refuses new flows.", flag(a.Drained))
	s.gauge("agent_coordinators", "Coordinators to which the agent is connected.", float64(a.Coordinators))
	s.gauge("agent_clients", "Jobs' connections to the agent.", float64(a.Clients))
	s.gauge("agent_buffered_bytes", "Memory set aside for bytes that wait to be sent.", float64(a.Reserved))
	s.counter("agent_links_closed_total", "Links to other agents that broke or fell idle.", float64(a.LinksClosed))
	s.counter("agent_links_resumed_total", "Links that were opened by resuming a TLS session.", float64(a.LinksResumed))
	s.counter("agent_dials_failed_total", "Failed tries to reach another agent.", float64(a.DialsFailed))
	s.counter("agent_bad_frames_total", "Frames that failed their checksum or made no sense. Their bytes were sent again.", float64(a.BadFrames))
	s.counter("agent_flows_refused_total", "Flows that the agent would not open.", float64(a.FlowsRefused))
	s.counter("turned_away_total", turnedAway, float64(a.TurnedAway))
}

func (s scrape) ports(a agent.Stats) {
	const ended = "Ends of flows that have finished or failed."
	s.gauge("port_capacity_bytes_per_second", "The capacity of each of the host's two ports.", float64(a.Core.Capacity))
	for _, side := range sides {
		s.counter("port_granted_bytes_total", "What the port's gate has granted, credit that came back unused included.", float64(a.Core.Granted[side]), "side", side.String())
		s.counter("port_moved_bytes_total", "Payload that has been sent or received.", float64(a.Core.Moved[side]), "side", side.String())
		s.gauge("port_flows", "Open flows.", float64(a.Core.Flows[side]), "side", side.String())
		s.gauge("port_congested_flows", "Open flows that queue somewhere between their hosts, as on a full uplink.", float64(a.Core.Congested[side]), "side", side.String())
		s.gauge("port_links", "Open links to other agents.", float64(a.Links[side]), "side", side.String())
		s.counter("port_flows_ended_total", ended, float64(a.FlowsDone[side]), "side", side.String(), "outcome", "finished")
		s.counter("port_flows_ended_total", ended, float64(a.FlowsFailed[side]), "side", side.String(), "outcome", "failed")
	}
}

// margins reports how near the host has come to each promise's limit, as far as one host can see that.
func (s scrape) margins(a agent.Stats, shares survey.Shares) {
	for _, side := range sides {
		s.gauge("port_peak_grant_ratio", "The highest rate granted over about 100 ms, as a multiple of the capacity, in the last half minute or more. "+
			"The promise is 1.05, and about 0.5 at the floor.",
			a.Core.Grants[side], "side", side.String())
	}
	s.gauge("promises_suspended", "Whether the host only observes, which suspends "+strings.Join(coflow.NeedEnforcement, ", ")+".", flag(a.Core.Observing))
	s.gauge("longest_stall_seconds", "The longest time for which a backlogged coflow delivered nothing on this host despite probes, "+
		"in the last half minute or more. The promise is 1, for a coflow on all its hosts.",
		a.Core.Stall.Seconds())
	s.gauge("braking_ratio", "The largest part of its window of credit that the host kept large coflows from, in the last half minute or more, because its messages were late.",
		a.Core.Braking)
	var shortfall coflow.Bytes
	for _, share := range shares {
		shortfall = max(shortfall, share.Entitled-share.Received)
	}
	s.gauge("share_shortfall_seconds", "The most that any tenant fell short of its share of the ingress port in the last minute, "+
		"in seconds at the rate of the whole slice. The promise is 1 at most.",
		float64(shortfall)/(a.Core.Slice*float64(a.Core.Capacity)))
}

func (s scrape) tunnels(t tunnel.Stats) {
	const open = "Open connections through tunnels, by which end is on this host."
	s.gauge("tunnel_entrances", "Local ports that lead into tunnels.", float64(t.Entrances))
	s.gauge("tunnel_connections", open, float64(t.Entering), "end", "entrance")
	s.gauge("tunnel_connections", open, float64(t.Leaving), "end", "exit")
	s.gauge("tunnel_connections_parked", "Pooled connections, at either end, that are kept warm between coflows.", float64(t.Parked))
	s.counter("tunnel_unregistered_total", "Times that a connection has gone on with a standing ticket, for lack of a registered coflow.", float64(t.Unregistered))
	s.gauge("in_place_enabled", "Whether the agent schedules programs' own connections.", flag(t.InPlace.Enabled))
	s.gauge("in_place_connections", "Connections that are scheduled in place.", float64(t.InPlace.Connections))
	s.gauge("in_place_connections_at_floor", "Connections in place that run at the floor, because the other host's agent is absent.", float64(t.InPlace.AtFloor))
	s.gauge("in_place_connections_relayed", "Connections in place whose asks and credit go through the agents, because the path removes the kernels' own. They are slower.", float64(t.InPlace.Relayed))
	s.counter("in_place_kernel_granted_bytes_total", "Bytes that the kernel has granted on either port, without waiting for the agent.", float64(t.InPlace.KernelGranted))
	s.counter("in_place_unclaimed_total", "Times that a connection from this host has been scheduled with no claim.", float64(t.InPlace.Unclaimed))
	s.counter("in_place_external_bytes_total", "Bytes that this host has scheduled to and from servers that have no agent.", float64(t.InPlace.ExternalBytes))
	s.counter("in_place_early_answers_total", "Claims that were answered without waiting for the other host's agent.", float64(t.InPlace.Promised))
	s.counter("in_place_sweeps_total", "Times that the agent has polled the connections in place that were due.", float64(t.InPlace.Sweeps))
	s.counter("in_place_sweep_visits_total", "Connections that those sweeps have looked at. Only the kernel grants meanwhile.", float64(t.InPlace.Visits))
	s.gauge("in_place_unscheduled_ratio", "The part of the host's traffic in the last minute that no gate has granted.", t.InPlace.Traffic.UnscheduledPart())
	s.gauge("in_place_unscheduled_bytes_per_second", "That traffic's mean rate, sent and received together.", float64(t.InPlace.Traffic.Unscheduled))
	s.counter("in_place_escapes_total", "Connections that ran unscheduled, although they were claimed or on a listed port. The log says why.", float64(t.InPlace.Escaped))
	for _, code := range tunnel.Outcomes {
		s.counter("tunnel_connections_ended_total", "Connections that entered a tunnel here, by how they ended.", float64(t.Ended[code]), "outcome", string(code))
	}
}
