// Package paths keeps what a host knows of the network between its ports and those of its peers: which racks' uplinks a
// path crosses, whether it is congested, and what else the host's own link carries.
//
// A receiver finds out which of its senders' paths are congested (package health), and tells those senders. Flows on such
// paths wait aside at both gates, where large coflows yield to the delay (package gate), and have windows of their own.
package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A Peer is another host: its health, and the path to it.
type Peer struct {
	health.Peer

	path       gate.Path   // on which its flows wait, while that is congested
	apart      gate.Path   // replaces that behind a long queue, since nothing says which peers share one
	bottleneck coflow.Rate // the slowest uplink between the two hosts, or 0

	toldCongestedUntil coflow.Time               // It has said that the path to it is congested.
	tierUntil          [policy.Tiers]coflow.Time // see LinkTier
}

// A Table has all of one host's paths.
type Table struct {
	Uplink  Uplink
	Outside Outside

	terms     *lease.Terms
	ingress   *gate.Gate
	tiered    bool                     // Packets carry a DSCP, so each tier meets queues of its own.
	locations map[coflow.Host]location // of the hosts that have a rack, if this one has
	uplinks   health.Uplinks
	long      health.LongQueues
	queues    [gate.Paths]queue
}

type location struct {
	path   gate.Path // Clear within this host's rack
	uplink coflow.Rate
}

// A queue is the one between some of a host's peers and itself.
type queue struct {
	health.Congestion
	pingedAt coflow.Time
	pingGap  time.Duration
}

// New returns the table of a host that knows of no racks.
func New(terms *lease.Terms, tiered bool) *Table {
	t := &Table{terms: terms, ingress: terms.Gates()[coflow.Ingress], tiered: tiered}
	if tiered {
		for path := range gate.Paths - 1 {
			t.queues[1+path].Tier = policy.Tier(path) % policy.Tiers
		}
	}
	return t
}

// LearnRacks takes the cluster's hosts. Locate must follow for each peer.
func (t *Table) LearnRacks(own coflow.Host, hosts []wire.HostEntry) {
	t.locations, t.Uplink.rate = nil, 0
	self := slices.IndexFunc(hosts, func(e wire.HostEntry) bool { return e.Host == own && e.Rack != "" })
	if self < 0 {
		return
	}
	t.locations, t.Uplink.rate = make(map[coflow.Host]location, len(hosts)), hosts[self].Uplink
	paths := map[string]gate.Path{hosts[self].Rack: gate.Clear}
	for _, e := range hosts {
		if _, known := paths[e.Rack]; !known {
			paths[e.Rack] = gate.Path(1 + (len(paths)-1)%int(gate.Paths-1))
		}
		t.locations[e.Host] = location{paths[e.Rack], e.Uplink}
	}
}

// HasRacks reports whether the host is in one.
func (t *Table) HasRacks() bool { return t.locations != nil }

// Locate tells a peer's record where that host is.
func (t *Table) Locate(id coflow.Host, p *Peer) {
	p.path, p.apart, p.bottleneck = gate.Paths-1, 1+gate.Path(id%coflow.Host(gate.Paths-2)), 0
	switch there, known := t.locations[id]; {
	case t.locations == nil:
		p.SetPlace(health.Anywhere)
	case known && there.path == gate.Clear:
		p.SetPlace(health.InRack)
	default:
		p.SetPlace(health.OutsideRack)
		p.path = cmp.Or(there.path, p.path)
		p.bottleneck = min(cmp.Or(t.Uplink.rate, there.uplink), cmp.Or(there.uplink, t.Uplink.rate))
	}
}

// Hear takes any message from a peer, and the tier in which it has probably come.
func (t *Table) Hear(now coflow.Time, p *Peer, m *wire.Message, tier policy.Tier, pauses *health.Pauses) {
	p.toldCongestedUntil = 0
	if m.Flags&wire.Congested != 0 {
		p.toldCongestedUntil = now + health.CongestionMemory
	}
	var own time.Duration
	if m.Kind == wire.Data {
		own = t.terms.Capacity().Time(m.Bytes)
	}
	p.HearPath(now, own)
	if !t.matters() {
		return
	}
	t.uplinks.Hear(now, &p.Peer, own, t.ingress.Stretch())
	delay, isLong := t.long.Hear(now, &p.Peer, own, pauses, &t.uplinks)
	path := t.pathOf(now, p, tier)
	if isLong {
		t.ingress.PathQueued(now, path, delay)
	}
	if delay, counts := t.queues[path].Hear(now, &p.Peer, own, &t.uplinks); counts {
		t.ingress.PathDelayed(now, path, gate.Sample{Delay: delay, Elsewhere: t.queues[path].Elsewhere(&p.Peer), Undeclared: p.Place() == health.Anywhere})
	} else if isLong && now-t.queues[path].SampledAt() > gate.ReviewPeriod { // Its paces must not stay as the last sample left them.
		t.ingress.PathDelayed(now, path, gate.Sample{Undeclared: true})
	}
}

func (t *Table) matters() bool { return !t.terms.Observing() && t.terms.Rules().Promises() }

// Flags returns what every message tells a peer of the network.
func (t *Table) Flags(now coflow.Time, p *Peer) (flags wire.Flags) {
	if t.Outside.Shared() {
		flags |= wire.Shared
	}
	if t.isDelayed(now, p) || p.IsBehindLongQueue(now) {
		flags |= wire.Congested
	}
	if t.uplinks.AreSeen(now) {
		flags |= wire.SeesUplinks
	}
	return flags
}

// isDelayed reports whether the path from a peer to this host is congested.
func (t *Table) isDelayed(now coflow.Time, p *Peer) bool {
	for path := t.pathOf(now, p, 0); path <= t.pathOf(now, p, policy.Tiers-1); path++ {
		if t.queues[path].Delays(now, &p.Peer) {
			return true
		}
	}
	return false
}

// Route returns the arguments of gate.SetPath for a flow. An uplink that is slower than the port always counts as congested.
func (t *Table) Route(now coflow.Time, side coflow.Side, p *Peer, tier policy.Tier) (path gate.Path, bottleneck coflow.Rate) {
	path = t.pathOf(now, p, tier)
	switch {
	case p.bottleneck > 0 && p.bottleneck < t.terms.Capacity() && t.matters():
		return path, p.bottleneck
	case side == coflow.Ingress && p.IsBehindLongQueue(now) && t.matters():
		return path, t.ingress.Estimate(now, path)
	case side == coflow.Egress && now < p.toldCongestedUntil, side == coflow.Ingress && t.queues[path].Delays(now, &p.Peer):
		return path, 0
	}
	return gate.Clear, 0
}

// PingDue is when a congested path needs another sample from a peer. An estimate needs none, and its peer may be a slow host after all.
func (t *Table) PingDue(now coflow.Time, path gate.Path, p *Peer) coflow.Time {
	q := &t.queues[path]
	if p.IsBehindLongQueue(now) && !q.Delays(now, &p.Peer) {
		return coflow.Never
	}
	return max(q.SampledAt(), q.pingedAt) + q.pingGap
}

// Pinged puts PingDue off. The gap must be drawn at random, or the hosts behind one queue would all take their turns together.
func (t *Table) Pinged(now coflow.Time, path gate.Path, gap time.Duration) {
	t.queues[path].pingedAt, t.queues[path].pingGap = now, gap
}
