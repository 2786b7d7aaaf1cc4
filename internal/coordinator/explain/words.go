package explain

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func (e *Evidence) queued() string {
	tenant, _ := e.Setup.Tenant(e.Coflow.Tenant)
	most, _ := e.Setup.LimitsOf(tenant)
	why := "the cluster, or a host that it has stated, has all the active coflows that it may have"
	if e.Tenant.Active >= most {
		why = fmt.Sprintf("%s has %s, which is its limit", tenant.Name, count(e.Tenant.Active, "active coflow"))
	}
	return fmt.Sprintf("It waits to be admitted, because %s. The tenant has %s, which start in order as others end. "+
		"Cancel those that are no longer needed, or ask an administrator for a higher limit.", why, count(e.Tenant.Queued, "queued coflow"))
}

const withheldCount = "bytes whose count is withheld"

func (e *Evidence) ended() string {
	c := e.Coflow
	took := (c.EndedAt - c.RegisteredAt).Round(time.Millisecond)
	delivered := c.Service.Rounded()
	if c.Service == coflow.Withheld {
		delivered = withheldCount
	} else if c.LowerBound {
		delivered = "at least " + delivered
	}
	if c.ID.Inferred() {
		return fmt.Sprintf("It carried %s in %v, and then fell quiet. %s", delivered, took, whatIsInferred)
	}
	if c.State == coflow.Unverified {
		return fmt.Sprintf("It ended as unverified after %v, having carried %s: %s. Nothing shows that its receivers have everything, "+
			"so check their output. A job that knows can seal with --received.", took, delivered, c.Reason)
	}
	if c.State != coflow.Complete {
		return fmt.Sprintf("It ended as %v after %v, having delivered %s: %s.", c.State, took, delivered, c.Reason)
	}
	text := fmt.Sprintf("It is complete: %s in %v.", delivered, took)
	if waited := (c.AdmittedAt - c.RegisteredAt).Round(time.Millisecond); waited > 0 {
		text += fmt.Sprintf(" Of that, it waited %v to be admitted.", waited)
	}
	if slowdown := e.Summary.Slowdown(survey.Ended{Coflow: c, Spent: e.NetworkTime}, e.Setup.Settings.Scale); slowdown > 0 {
		text += fmt.Sprintf(" Its waits make a slowdown of %.1f on ports of %s, leaving out the time that the job itself took.", slowdown, speed(e.Summary.Capacity))
	}
	return text
}

const whatIsInferred = "It is inferred: it is one burst of connections that nobody claims, so nothing can show that it is complete."

func (q *analysis) verdict(limit apiv1.Limit, p *port) string {
	switch limit {
	case apiv1.Limit_LIMIT_FLOOR:
		return q.floor(p)
	case apiv1.Limit_LIMIT_UPLINK:
		return q.uplinkVerdict()
	case apiv1.Limit_LIMIT_PATH:
		return q.pathVerdict()
	case apiv1.Limit_LIMIT_CAP:
		return fmt.Sprintf("The limit is a cap: on %v, its tenant or its department has all that its cap allows. `shufflefair tenant list` shows the caps.", p)
	case apiv1.Limit_LIMIT_ALLOWANCE:
		return fmt.Sprintf("The limit is its tenant's allowance. The tenant has lately had more than its part of %v, so its coflows there "+
			"rank below their queues and other tenants go first. That wears off once it lets up, and splitting the work into more coflows does not help.", p)
	case apiv1.Limit_LIMIT_NETWORK:
		switch outside := p.view.Totals[p.side].Outside; {
		case p.isCutOff():
			return fmt.Sprintf("The limit is the network: bytes wait on %s, whose agent does not hear that of their receiver. "+
				"That agent is down, or the path to it is cut, which `shufflefair doctor` tests.", p.name)
		case !p.full() && outside > 0:
			return fmt.Sprintf("The limit is the network: %v also carries %s that no agent schedules, and coflows have %s of its %s. "+
				"They compete with that traffic as one TCP stream would.", p, speed(outside), speed(p.load), speed(p.view.Capacity))
		case !p.full():
			return fmt.Sprintf("The limit is the network: its senders and receivers are ready, but %v carries only %s of its %s. "+
				"The hosts are short of processor, or their path is too slow or too long for that capacity, which `shufflefair doctor` tests. "+
				"A rack's uplink that is undeclared or has lost a link looks the same.",
				p, speed(p.load), speed(p.view.Capacity))
		case p.rate >= full*p.load:
			return fmt.Sprintf("The limit is the network: it fills %v, and others take little of that. Only a faster link, or spreading the work over more hosts, would help.", p)
		case len(p.ahead) > 0:
			return fmt.Sprintf("The limit is the network: %v is full, and it waits there behind %s.", p, count(len(p.ahead), "coflow"))
		case p.beside > 0:
			return fmt.Sprintf("The limit is the network: %v is full, and it shares that with %s.", p, count(p.beside, "other coflow"))
		}
		return fmt.Sprintf("The limit is the network: %v is full. Nothing is ahead of it there just now, so what it has not had went to coflows that have since finished, or to other tenants' guarantees.", p)
	case apiv1.Limit_LIMIT_RECEIVER:
		where := "on " + p.name
		if p.side == coflow.Egress {
			where = "from " + p.name
		}
		return fmt.Sprintf("The limit is its own receiver. For %d of its %s %s, the receiving program has not started or reads more slowly than the bytes come.",
			p.Stalled, count(int(p.Open), "open flow"), where)
	case apiv1.Limit_LIMIT_SENDER:
		switch {
		case p.side == coflow.Ingress:
			return fmt.Sprintf("The limit is its own sender. A receiver on %s waits for %s that no sender has open.", p.name, count(int(p.Open), "flow"))
		case p.Backlogged == 0 && !q.rules.TakesHints(): // Hosts then report no bytes that wait.
			return fmt.Sprintf("The limit is on the sending side. It has %s open on %s, and either its program writes nothing, "+
				"or that host does not hear the receiver's agent.", count(int(p.Open), "flow"), p.name)
		case p.Backlogged == 0:
			return fmt.Sprintf("The limit is its own sender. It has %s open on %s, with nothing written to send.", count(int(p.Open), "flow"), p.name)
		}
		return fmt.Sprintf("The limit is on the sending side: no port keeps it waiting for long, and its receivers keep up. Either the program on %s writes "+
			"no faster, or the hosts cannot carry the capacity that they have been given, which `shufflefair doctor` tests.", p.name)
	}
	switch c := q.Coflow; {
	case c.Sealed && q.View.Acked < c.Flows:
		return fmt.Sprintf("The limit is the job. Its seal names %s, of which %d have been acknowledged, and none of the rest is open.", count(int(c.Flows), "flow"), q.View.Acked)
	case c.Sealed:
		return "It is sealed and has no flow open. It completes as soon as every host has said so."
	case q.View.Shape.Finished > 0:
		return "The limit is the job. All the flows that it has opened have ended, and it cannot complete until it is sealed."
	}
	return "The limit is the job, which has no flow open yet."
}

func (q *analysis) floor(p *port) string {
	terms := fmt.Sprintf("the host uses at most half of each port, and gives no flow more than %s", speed(p.view.Capacity*coflow.Rate(2*q.rules.Slice)))
	if !p.silent {
		return fmt.Sprintf("The limit is the floor. The agent on %s has no lease, and until it gets one %s.", p.name, terms)
	}
	return fmt.Sprintf("The limit is %s, whose agent does not report. If it is down, the flows there resume when it is back. "+
		"If it is only cut off from the coordinators, it goes on at the floor: %s.", p.name, terms)
}

func (q *analysis) findings(answer *apiv1.ExplainResponse, p *port) (all []*apiv1.Finding) {
	add := func(topic, text string) { all = append(all, &apiv1.Finding{Topic: topic, Text: text}) }
	delivered := q.View.Service.Rounded()
	if q.View.Service == coflow.Withheld {
		delivered = withheldCount
	}
	add("progress", fmt.Sprintf("It has delivered %s, and now moves at %s.", delivered, speed(q.rate)))
	add("queue", q.queue())
	if q.Coflow.ID.Inferred() {
		add("inferred", whatIsInferred)
	} else if q.rules.Policy == coflow.Default {
		add("width", width(answer.Placement))
	}
	if p == nil || p.silent {
		return all
	}
	topic := "port"
	contended := answer.Limit == apiv1.Limit_LIMIT_NETWORK || answer.Limit == apiv1.Limit_LIMIT_ALLOWANCE
	if contended {
		topic = "bottleneck"
	}
	add(topic, fmt.Sprintf("On %v it gets %s. All coflows together take %s of %s.", p, speed(p.rate), speed(p.load), speed(p.view.Capacity)))
	if outside := p.view.Totals[p.side].Outside; outside > 0 {
		add("outside", fmt.Sprintf("Traffic that no agent schedules takes another %s there.", speed(outside)))
	}
	if p.ThrottledTo > q.rules.Lowest() {
		add("allowance", "Its tenant is far over its allowance there, so it is served after every queue.")
	} else if p.ThrottledTo > 0 {
		add("allowance", fmt.Sprintf("Its tenant is over its allowance there, so it is served as if it were in queue %d.", p.ThrottledTo))
	}
	if p.YieldsTo > 0 {
		add("urgency", "Its tenant has a more urgent coflow there, which goes first.")
	}
	if slices.ContainsFunc(p.ahead, func(u plan.HostCoflowView) bool { return u.Ports[p.side].Behind > 0 && u.Tenant != q.Coflow.Tenant }) {
		add("weights", "Another tenant is behind its weighted share there, so its large coflows go first until it has caught up.")
	}
	if len(p.ahead) > 0 {
		add("ahead", q.ahead(p, answer.Ahead))
		if q.rules.Promises() {
			add("guarantee", fmt.Sprintf("Whoever is ahead, it moves at least once a second, and its tenant keeps its weighted part of %.4g%% of the port.", 100*q.rules.Slice))
		}
	}
	return all
}

func (q *analysis) queue() string {
	view := q.View
	lowest := q.rules.Lowest()
	if lowest == 0 {
		return fmt.Sprintf("The policy is %v, which has no queues.", q.rules.Policy)
	}
	text := fmt.Sprintf("It is in queue %d, where 0 goes first and %d last. ", view.Queue, lowest)
	score := coflow.Bytes(view.Score).Rounded()
	switch {
	case q.Coflow.ID.Inferred():
		text += fmt.Sprintf("Each host scores it by its bytes and its number of peers, and the highest score is %s. It starts afresh after a pause.", score)
	case view.Shape.Ports == 0:
		return text + "It keeps that place while it has nothing to move."
	case q.rules.Policy.IsAalo():
		text += fmt.Sprintf("Its score is all that it has delivered, %s.", score)
	default:
		seen := view.Shape
		seen.Expected = 0
		seenScore := q.rules.Score(seen)
		text += fmt.Sprintf("Its score is %s: %s, times %.2g for its width.", coflow.Bytes(seenScore).Rounded(), scoredBytes(seen), q.rules.Factor(seen))
		if view.Score > seenScore {
			text += fmt.Sprintf(" That is raised to %s, because its job's last runs each moved %s or more.", score, q.Coflow.Expected.Rounded())
		}
		if q.Coflow.Inherited > 0 {
			text += fmt.Sprintf(" Of those bytes, an earlier attempt moved %s.", q.Coflow.Inherited.Rounded())
		}
	}
	if view.Queue < lowest {
		text += fmt.Sprintf(" It falls to the next queue at %s.", coflow.Bytes(q.rules.Threshold(view.Queue)).Rounded())
	}
	return text
}

func scoredBytes(s policy.Shape) string {
	text := fmt.Sprintf("the %s through its busiest port", s.Busiest.Rounded())
	if s.Demand > s.Busiest {
		text += fmt.Sprintf(" and %s more that senders have ready", (s.Demand - s.Busiest).Rounded())
	}
	return text
}

func width(p *apiv1.Placement) string {
	ports := count(int(p.Ports), "port")
	switch {
	case p.Wide:
		return fmt.Sprintf("It is flagged as wide: it has bytes to move on %s, and so falls %.2g times as soon as a single flow would.", ports, p.WidthFactor)
	case p.WidthFactor < 1:
		return fmt.Sprintf("It is not flagged as wide: it is down to its last flows, on %s, and so ranks higher than its bytes alone would.", ports)
	}
	return fmt.Sprintf("It is not flagged as wide: it has bytes to move on %s.", ports)
}

func (q *analysis) ahead(p *port, named []*apiv1.ActiveCoflow) string {
	var parts []string
	for _, c := range named {
		parts = append(parts, fmt.Sprintf("coflow %d (%q of %s, in queue %d)", c.Id, c.Name, c.Tenant, c.Queue))
	}
	hidden := len(slices.DeleteFunc(slices.Clone(p.ahead), func(u plan.HostCoflowView) bool { return q.By.Owns(u.Tenant) }))
	if more := len(p.ahead) - hidden - len(named); more > 0 {
		parts = append(parts, fmt.Sprintf("%d more", more))
	}
	if hidden > 0 {
		parts = append(parts, count(hidden, "coflow")+" of other tenants")
	}
	return "Before it there: " + strings.Join(parts, "; ") + ". A higher queue goes first, and within a queue the older coflow."
}

func (p *port) String() string { return fmt.Sprintf("the %v port of %s", p.side, p.name) }

func count(n int, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return fmt.Sprint(n, " ", thing)
}

// speed is in bits, as capacities are.
func speed(r coflow.Rate) string {
	return strings.TrimSuffix(coflow.Bytes(8*r).Rounded(), "B") + "bps"
}
