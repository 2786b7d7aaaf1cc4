package plan

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

const (
	// statedFor is how long, beyond the wait for the hosts' first reports, a job's stated width stands in for the observed one.
	statedFor = 30 * time.Millisecond
	// factorDrift is the relative change after which a width factor is sent again. Less would hardly move any port's queue.
	factorDrift = 0.2
	// countDrift is the relative growth of its counts after which a coflow is scored again, unless it leaves its queue sooner.
	countDrift = 0.05
	// keptEnds is the size of one generation of recent ends. It covers a few seconds of the largest cluster's burst.
	keptEnds = 8192
)

// A coflowShard holds a share of the active coflows. In its turn it writes only to itself and to those coflows.
type coflowShard struct {
	planner *Planner
	coflows coflowTable
	early   map[coflow.ID]*earlyReports

	finalCounts finalCounts
	spareTables spareTables
	toResync    []coflow.Host         // See resyncHosts.
	memory      map[coflow.Tenant]int // as of the last housekeeping; see limitMemory
	changes     []*Change             // for this turn

	// The next Plan deals with these coflows.
	toScore, sealed, ended []*activeCoflow
	// Of the sealed coflows, toJudge have news in this turn, and toReview have connections or the job's word. See endings.go.
	toJudge, toReview []*activeCoflow
	// urgentSaves go into the next checkpoint, whichever shard's turn that is.
	urgentSaves []*activeCoflow

	rows       []row             // scratch
	acks       []*wire.Acked     // scratch
	marks      []*wire.Watermark // scratch
	unsaved    []*activeCoflow   // scratch
	updates    [][]update        // by host shard
	endings    []Ending
	recentEnds [2]map[coflow.ID]coflow.State // two generations, the newer first
	prefetched int                           // the sum of the reads in prefetch, so that the compiler keeps them
}

// An activeCoflow is all that the planner knows of one coflow. The fields that every item of a report touches come first,
// since a check for nil reads that cache line anyway.
type activeCoflow struct {
	received coflow.Bytes // the sum over the ingress ports of the hosts in contact
	// The coflow is scored again when busiest, demand or moved reaches its limit here.
	rescoreAtBusiest, rescoreAtService coflow.Bytes

	awaitsScoring bool // The coflow is in its shard's toScore.
	planned       bool // The coflow may have rates.
	queue         uint8
	jobsUrgency   coflow.Urgency
	factor        float32 // the score that a byte through one port counts for
	lifecycle

	hosts   hostTable
	busiest coflow.Bytes // the most through one port
	demand  coflow.Bytes // see policy.Shape
	largest coflow.Bytes // the most in one flow

	ports     int    // how many have backlogged flows
	open      int    // ends of flows, and hosts that take tunnels
	openFlows int    // only the ends of flows
	moving    [2]int // backlogged flows, by side
	finished  [2]int // flows, by side

	weight      float64 // of its tenant
	ticket      coflow.Ticket
	expected    coflow.Bytes // See Admission.
	mostPorts   int          // that have had backlogged flows at once
	index       int          // in Planner.active
	statedHosts int
	admittedAt  coflow.Time
	shard       *coflowShard

	firstEntrance coflow.Host
	pasts         map[coflow.Host]hostsPast // nil until it loses sight of a host
}

func (s *coflowShard) rememberEnd(id coflow.ID, state coflow.State) {
	if s.recentEnds[0] == nil || len(s.recentEnds[0]) == keptEnds {
		s.ageEnds()
	}
	s.recentEnds[0][id] = state
}

// ageEnds forgets the older generation of ends. It also runs as time passes, so that agents stop taking retries of a
// complete coflow once the registry has forgotten that coflow.
func (s *coflowShard) ageEnds() {
	s.recentEnds[1] = s.recentEnds[0]
	s.recentEnds[0] = map[coflow.ID]coflow.State{}
}

// stateOf looks up a coflow that is not active. A small coflow often ends before its senders have reported it, so recent
// ends are cached, and the call seldom has to wait for the registry.
func (s *coflowShard) stateOf(id coflow.ID) coflow.State {
	for _, ends := range s.recentEnds {
		if state, known := ends[id]; known {
			return state
		}
	}
	state := s.planner.config.StateOf(id)
	if state.Ended() && s.isOnItsWay(id) {
		return coflow.Active
	}
	if state.Ended() {
		s.rememberEnd(id, state)
	}
	return state
}

// isOnItsWay reports whether the log has an open count for a coflow of which the planner has yet to be told. The log may admit and
// end one during a turn, and its hosts must not bill what is about to be counted.
func (s *coflowShard) isOnItsWay(id coflow.ID) bool {
	_, closing := s.finalCounts.closing[id]
	isSettled := s.planner.config.IsSettled
	return isSettled != nil && !closing && s.finalCounts.byID[id] == nil && !isSettled(id)
}

// scoreSoon has the coflow scored in the next Plan.
func (c *activeCoflow) scoreSoon() {
	if !c.awaitsScoring {
		c.awaitsScoring = true
		c.shard.toScore = append(c.shard.toScore, c)
	}
}

// queueUpdates tells hosts which of their coflows have changed queue, been sealed or ended.
func (s *coflowShard) queueUpdates(now coflow.Time) {
	for _, c := range s.toScore {
		c.awaitsScoring = false
		oldQueue := c.queue
		if !c.ended.Ended() && c.score(now) {
			c.sendTermsToAll(c.urgencyOfTerms(now, oldQueue))
		}
	}
	s.queueSeals()
	for _, c := range s.ended {
		if count := s.finalCounts.byID[c.ticket.Coflow]; count != nil {
			count.noteRow(now)
		}
		for hc := range c.hosts.all {
			u := c.addUpdate(hc)
			u.ended, u.counting = c.ended, wire.Counted
			u.coflowsDelta = -1
			if !c.ended.Finished() && hc.open() > 0 { // The host must abort its flows.
				u.urgency = atOnce
			} else if hc.held {
				u.urgency = s.planner.urgencyOfFinish()
			}
		}
		s.spareTables.put(c.hosts)
		c.hosts = hostTable{}
	}
	s.toScore = emptied(s.toScore)
	s.ended = emptied(s.ended)
}

func (s *coflowShard) queueSeals() {
	for _, c := range s.sealed {
		for hc := range c.hosts.all {
			u := c.addUpdate(hc)
			u.seal = c.seal
			if hc.isAwaitedBy(c.seal) {
				u.urgency = atOnce
			}
		}
	}
	s.sealed = emptied(s.sealed)
}

// emptied keeps a list's memory, and lets go of what the list pointed to.
func emptied[T any](list []*T) []*T {
	clear(list)
	return list[:0]
}

func (c *activeCoflow) shape(now coflow.Time) policy.Shape {
	s := policy.Shape{
		Ports:    c.ports,
		Moving:   max(c.moving[coflow.Egress], c.moving[coflow.Ingress]),
		Finished: max(c.finished[coflow.Egress], c.finished[coflow.Ingress]),
		Total:    c.moved(),
		Busiest:  c.busiest + c.ticket.Inherited,
		Largest:  c.largest,
		Demand:   c.demand + c.ticket.Inherited,
	}
	// Half of the ports send, at best. So the busiest one carries at least this much of what is expected.
	s.Expected = 2 * (c.expected / coflow.Bytes(max(c.mostPorts, int(c.ticket.Width), 2)))
	mayLackReports := now-c.admittedAt < statedFor+c.shard.planner.firstReportsWithin() && s.Finished == 0
	if mayLackReports {
		s.Ports = max(s.Ports, int(c.ticket.Width))
	}
	return s
}

// score works out the coflow's queue and factor afresh, and reports whether its hosts should be told.
func (c *activeCoflow) score(now coflow.Time) bool {
	rules := c.shard.planner.rules
	c.mostPorts = max(c.mostPorts, c.ports)
	shape := c.shape(now)
	if shape.Ports == 0 && c.factor != 0 {
		return false // A coflow keeps its place between waves of flows.
	}
	score := rules.Score(shape)
	queue := rules.Queue(score)
	factor := float32(rules.Factor(shape))
	growth := min(1+countDrift, rules.Threshold(queue)/score)
	c.rescoreAtBusiest = coflow.Bytes(float64(max(shape.Busiest, shape.Demand))*growth) - c.ticket.Inherited
	c.rescoreAtService = coflow.Bytes(float64(c.moved()) * growth)
	drifted := factor > c.factor*(1+factorDrift) || factor < c.factor/(1+factorDrift)
	if queue == c.queue && !drifted {
		return false
	}
	c.queue = queue
	c.factor = factor
	return true
}

// addUpdate queues a blank update about a coflow. The caller must fill it in before the next call.
// The host's ID is passed too, because reading it from h would be a cache miss.
func (s *coflowShard) addUpdate(h *host, hostID coflow.Host, id coflow.ID) *update {
	queue := shardOf(s.updates, hostID)
	*queue = append(*queue, update{to: h, terms: unsentTerms{id: id}})
	return &(*queue)[len(*queue)-1]
}

func (c *activeCoflow) addUpdate(hc *hostCoflow) *update {
	return c.shard.addUpdate(hc.host, hc.id, c.ticket.Coflow)
}

// addTerms makes an update bring the coflow's terms to its host.
func (c *activeCoflow) addTerms(u *update, hc *hostCoflow, urgency urgency) {
	if !hc.hasUnsentTerms {
		u.terms.coflow, u.terms.entry = c, hc.index
	}
	u.urgency, hc.urged, hc.hasUnsentTerms = urgency, urgency, true
}

func (c *activeCoflow) sendTerms(hc *hostCoflow, urgency urgency) {
	isScheduled := urgency == withNextLease || urgency == hc.urged && urgency != ifContended
	if !hc.hasUnsentTerms || !isScheduled {
		c.addTerms(c.addUpdate(hc), hc, urgency)
	}
}

// sendTermsToAll leaves out the hosts on which the coflow has nothing open. Such a host is told when a flow opens there.
func (c *activeCoflow) sendTermsToAll(urgency urgency) {
	for hc := range c.hosts.all {
		if hc.ports[coflow.Egress].Backlogged+hc.ports[coflow.Ingress].Backlogged > 0 {
			c.sendTerms(hc, urgency)
		} else if hc.open() > 0 {
			c.sendTerms(hc, withNextLease)
		}
	}
}
