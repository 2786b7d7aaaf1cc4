// Package explain answers "why is my shuffle slow?". It knows only what agents have reported, and claims no more than
// the reports support. This file finds what limits a coflow, and words.go puts the finding into words.
package explain

import (
	"cmp"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/history"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	full = survey.FullPart
	// maxCandidates bounds the ports at which competing coflows are looked up.
	maxCandidates = 8
	maxAhead      = 5
	maxPorts      = 32
	// Coflows that have together had less of a port than this are not blamed for a wait, whatever their rank.
	negligible = wire.Heartbeat / 100
)

// Evidence is what is known of one coflow.
type Evidence struct {
	CountedWithin time.Duration // how old hosts let their counts get
	By            registry.Caller
	Coflow        registry.Coflow
	Setup         *registry.Setup
	Tenant        registry.Counts
	Summary       *survey.Summary
	Record        *history.Record  // of a coflow that has ended, or nil
	NetworkTime   plan.NetworkTime // of one that has ended and has no record, or else zero

	// The remaining fields are needed only for an active coflow.
	Now           coflow.Time // of View and After
	View          plan.CoflowView
	Before, After []plan.HostCoflowView // the coflow on its hosts, a few reports apart
	// Neighbours returns all the coflows on a host.
	Neighbours func(coflow.Host) []plan.HostCoflowView
	// Describe names coflows that the caller owns.
	Describe func([]coflow.ID) []*apiv1.ActiveCoflow
}

// A port is the coflow on one side of one host.
type port struct {
	wire.PortCoflow
	view       plan.HostCoflowView
	side       coflow.Side
	name       string
	silent     bool
	rate, load coflow.Rate // of this coflow, and of all coflows together

	// These fields describe the other backlogged coflows on the port, once findCompetitors has looked them up.
	ahead          []plan.HostCoflowView
	beside, behind int
	overtaken      bool // Some coflow is ahead only because of this tenant's allowance.
}

// An analysis holds what has been worked out about one active coflow.
type analysis struct {
	*Evidence
	rules   *policy.Rules
	ports   []*port // with open flows, those with the most first
	rate    coflow.Rate
	uplinks []*uplink     // if those are the limit, the fullest first
	paths   []survey.Path // likewise
}

// Explain returns the answer, complete but for its Coflow field.
func (e *Evidence) Explain() *apiv1.ExplainResponse {
	switch {
	case e.Coflow.State == coflow.Queued:
		return &apiv1.ExplainResponse{Limit: apiv1.Limit_LIMIT_ADMISSION, Verdict: e.queued()}
	case e.Coflow.State.Ended():
		return e.explainEnded()
	}
	q := e.analyse()
	limit, at := q.limit()
	shape := e.View.Shape
	factor := q.rules.Factor(e.View.Shape)
	answer := &apiv1.ExplainResponse{Limit: limit, Verdict: q.verdict(limit, at), Mbps: mbps(q.rate), Placement: &apiv1.Placement{
		Queue: uint32(e.View.Queue), LowestQueue: uint32(q.rules.Lowest()), ScoreBytes: e.View.Score,
		BusiestPortBytes: float64(shape.Busiest), Ports: uint32(shape.Ports), WidthFactor: factor, Wide: factor > 1,
	}}
	answer.DeliveredBytes = float64(e.View.Service)
	if limit == apiv1.Limit_LIMIT_UPLINK {
		answer.Bottleneck = q.uplinks[0].show()
	} else if limit == apiv1.Limit_LIMIT_PATH {
		answer.CongestedPaths = ShowPaths(e.Setup, q.paths)
	} else if at != nil {
		answer.Bottleneck = at.show()
		answer.AheadCount = uint32(len(at.ahead))
		var own []coflow.ID
		for _, u := range at.ahead {
			if e.By.Owns(u.Tenant) && len(own) < maxAhead {
				own = append(own, u.Coflow)
			}
		}
		answer.Ahead = e.Describe(own)
	}
	for _, p := range q.ports[:min(len(q.ports), maxPorts)] {
		answer.Ports = append(answer.Ports, p.show())
	}
	answer.Findings = q.findings(answer, at)
	return answer
}

func (e *Evidence) analyse() *analysis {
	q := &analysis{Evidence: e, rules: policy.New(e.Setup.Settings)}
	before := make(map[coflow.Host]plan.HostCoflowView, len(e.Before))
	for _, u := range e.Before {
		before[u.Host] = u
	}
	for _, u := range e.After {
		entry, _ := e.Setup.Host(u.Host)
		was, seen := before[u.Host]
		for side, now := range u.Ports {
			p := &port{PortCoflow: now, view: u, side: coflow.Side(side), name: entry.Name, silent: e.Now-u.At >= plan.MaxSilence}
			if elapsed := coflow.Rate((u.At - was.At).Seconds()); seen && elapsed > 0 {
				within := max(e.CountedWithin, wire.Heartbeat)
				counted := max(u.At-was.At+min(was.Older, within)-min(u.Older, within), within/2)
				p.rate = coflow.Rate(max(now.Bytes-was.Ports[side].Bytes, 0)) / coflow.Rate(counted.Seconds())
				p.load = coflow.Rate(max(u.Totals[side].Moved-was.Totals[side].Moved, 0)) / elapsed
			} else { // The coflow has only just come to this host.
				p.load = e.Summary.Hosts[u.Host].Moved[side]
			}
			// A slow reader is caught with a full buffer only some of the time.
			p.Stalled = min(max(p.Stalled, was.Ports[side].Stalled), p.Open)
			if p.side == coflow.Ingress {
				q.rate += p.rate
			}
			if p.Open > 0 {
				q.ports = append(q.ports, p)
			}
		}
	}
	slices.SortFunc(q.ports, func(a, b *port) int {
		return cmp.Or(cmp.Compare(b.Backlogged, a.Backlogged), cmp.Compare(b.Open, a.Open), cmp.Compare(a.view.Host, b.view.Host), cmp.Compare(a.side, b.side))
	})
	return q
}

// limit returns what holds the coflow back most, and where.
func (q *analysis) limit() (apiv1.Limit, *port) {
	if p := q.first(func(p *port) bool { return p.silent || p.view.Floor && p.Backlogged > 0 }); p != nil {
		return apiv1.Limit_LIMIT_FLOOR, p
	}
	if p := q.first(func(p *port) bool { return p.AtCap && p.Backlogged > 0 }); p != nil {
		return apiv1.Limit_LIMIT_CAP, p
	}
	busy := q.contended((*port).full)
	q.uplinks, q.paths = q.limitingUplinks(), q.congestedPaths()
	if len(q.uplinks) > 0 && (busy == nil || q.uplinks[0].limitsMoreThan(busy)) {
		return apiv1.Limit_LIMIT_UPLINK, nil
	}
	if len(q.paths) > 0 && (busy == nil || !busy.hasRivals()) {
		return apiv1.Limit_LIMIT_PATH, nil
	}
	// Hosts that are short of CPU never fill their ports, and the order still decides who gets what they do carry.
	// Only a flow's receiving end knows that both of its programs are ready.
	if busy == nil && q.first(func(p *port) bool { return p.Waiting && p.side == coflow.Ingress }) != nil {
		busy = q.contended(func(p *port) bool { return p.Waiting && !p.full() })
	}
	if busy != nil && busy.overtaken {
		return apiv1.Limit_LIMIT_ALLOWANCE, busy
	} else if busy != nil {
		return apiv1.Limit_LIMIT_NETWORK, busy
	}
	if p := q.first(func(p *port) bool { return p.Stalled > 0 }); p != nil { // A sender hears of a stall too, but is not to blame.
		return apiv1.Limit_LIMIT_RECEIVER, cmp.Or(q.first(func(p *port) bool { return p.Stalled > 0 && p.side == coflow.Ingress }), p)
	}
	if p := q.first((*port).isCutOff); p != nil {
		return apiv1.Limit_LIMIT_NETWORK, p
	}
	if len(q.ports) > 0 {
		return apiv1.Limit_LIMIT_SENDER, cmp.Or(q.first(func(p *port) bool { return p.side == coflow.Egress }), q.ports[0])
	}
	return apiv1.Limit_LIMIT_JOB, nil
}

func (q *analysis) first(wanted func(*port) bool) *port {
	if i := slices.IndexFunc(q.ports, wanted); i >= 0 {
		return q.ports[i]
	}
	return nil
}

func (p *port) full() bool { return p.load >= full*p.view.Capacity }

// isCutOff reports whether bytes wait to be sent that no gate and no reader holds back.
func (p *port) isCutOff() bool {
	return p.side == coflow.Egress && p.Buffered > 0 && p.Backlogged+p.Stalled == 0 && p.rate == 0
}

func (p *port) hasRivals() bool { return len(p.ahead)+p.beside > 0 }

// contended returns the candidate port on which the coflow's flows get least, if any such port keeps them waiting.
func (q *analysis) contended(isCandidate func(*port) bool) *port {
	candidates := slices.DeleteFunc(slices.Clone(q.ports), func(p *port) bool { return p.Backlogged == 0 || !isCandidate(p) })
	slices.SortStableFunc(candidates, func(a, b *port) int {
		return cmp.Compare(a.rate/coflow.Rate(a.Backlogged), b.rate/coflow.Rate(b.Backlogged))
	})
	var filled *port
	for _, p := range candidates[:min(len(candidates), maxCandidates)] {
		// If the coflows that fill the port all rank below this one, they are taking only what it leaves.
		q.findCompetitors(p)
		if p.hasRivals() {
			return p
		} else if filled == nil && (p.behind == 0 || p.rate >= p.load/2) {
			filled = p
		}
	}
	return filled
}

func (q *analysis) findCompetitors(p *port) {
	free := p.view
	free.Ports[p.side].ThrottledTo = 0
	own := q.rank(p.view, p.side)
	deserved := q.rank(free, p.side)
	for _, u := range q.Neighbours(p.view.Host) {
		if u.Coflow == q.Coflow.ID || u.Ports[p.side].Backlogged == 0 {
			continue
		}
		switch order := q.compare(q.rank(u, p.side), own); {
		case order < 0:
			p.ahead = append(p.ahead, u)
		case order == 0:
			p.beside++
		default:
			p.behind++
		}
	}
	p.ahead = withoutNegligible(p.ahead, p.side, p.view.Capacity)
	p.overtaken = slices.ContainsFunc(p.ahead, func(u plan.HostCoflowView) bool {
		return u.Tenant != q.Coflow.Tenant && q.compare(q.rank(u, p.side), deserved) > 0
	})
	slices.SortFunc(p.ahead, func(a, b plan.HostCoflowView) int { return q.compare(q.rank(a, p.side), q.rank(b, p.side)) })
}

// withoutNegligible leaves out the smallest coflows on a port, by what they have moved there or have waiting.
func withoutNegligible(coflows []plan.HostCoflowView, side coflow.Side, capacity coflow.Rate) []plan.HostCoflowView {
	size := func(u plan.HostCoflowView) coflow.Bytes { return u.Ports[side].Bytes + u.Ports[side].Buffered }
	slices.SortFunc(coflows, func(a, b plan.HostCoflowView) int { return cmp.Compare(size(a), size(b)) })
	var sum coflow.Bytes
	for i, u := range coflows {
		sum += size(u)
		if capacity.Time(sum) >= negligible {
			return coflows[i:]
		}
	}
	return nil
}

// rank ranks a coflow as the gate does. It ignores the slice, whose grants come and go within a second.
func (q *analysis) rank(u plan.HostCoflowView, side coflow.Side) policy.Rank {
	p := u.Ports[side]
	return q.rules.Rank(&policy.FlowState{
		Key: coflow.FlowKey{Coflow: u.Coflow}, Queue: u.Queue, RanksAs: max(u.Queue, p.ThrottledTo, p.YieldsTo), Planned: u.Rates[side] > 0,
		Behind: min(p.Behind, policy.BehindLevels), AfterUrgent: min(p.YieldsTo, 1),
	})
}

// compare orders two ranks. It returns 0 for coflows that share a port, as those in different queues of Aalo do.
func (q *analysis) compare(a, b policy.Rank) int {
	if q.rules.Policy == coflow.Aalo && a.Level != b.Level {
		return 0
	}
	return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(a.Coflow, b.Coflow))
}

func (p *port) show() *apiv1.CoflowPort {
	return &apiv1.CoflowPort{
		Host: p.name, Side: p.side.String(), CapacityMbps: mbps(p.view.Capacity), LoadMbps: mbps(p.load), Mbps: mbps(p.rate),
		Bytes: float64(p.Bytes), OpenFlows: p.Open, BackloggedFlows: p.Backlogged, StalledFlows: p.Stalled, OverAllowance: p.ThrottledTo > 0,
	}
}

func mbps(r coflow.Rate) float64 { return float64(r / coflow.Mbps) }
