package plan

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// Config is fixed for a planner's life, which is one leader's term.
type Config struct {
	Epoch, Term uint64
	// Hosts is about how many the cluster has. It decides on how many threads the planner can run.
	Hosts int
	// ClosedUpTo is an Arrival above which no coflow was cancelled or failed before the term.
	ClosedUpTo coflow.Arrival
	// CutShortUpTo is an ID above which no earlier leader has settled a count for want of room.
	CutShortUpTo coflow.ID
	// Predecessor is what the log says of the last leader.
	Predecessor Predecessor
	// StateOf asks the registry about a coflow that an agent reports and the planner does not hold.
	StateOf func(coflow.ID) coflow.State
	// Expects asks whether such a coflow may be about to be admitted. It is optional, and is called as StateOf is.
	Expects func(coflow.ID) bool
	// IsSettled asks whether the log has no open count for a coflow. It is optional, and is called as StateOf is.
	IsSettled func(coflow.ID) bool
	// SettledWithout asks for an ended coflow's count, if that is settled without some hosts. It is optional, and is called as StateOf is.
	SettledWithout func(coflow.ID) *Admission
	// SavesAreLate asks whether a checkpoint has been waiting for the log for over LateSave. It is optional.
	SavesAreLate func() bool
	// Spread calls do for each shard on up to so many threads, and returns when all calls have. It is optional.
	// If it is set, StateOf may be called concurrently.
	Spread func(threads, shards int, do func(shard int))

	tenantMemory int // Tests lower this bound.
}

// A Cluster is what the operator has set, and what the log knows of the hosts.
type Cluster struct {
	Revision uint64
	Settings coflow.Settings
	Idle     time.Duration // for the coflows that have no time-out of their own
	Tenants  *policy.Tenants
	Weights  map[coflow.Tenant]float64
	Hosts    map[coflow.Host]coflow.Rate // every known host's capacity, or 0 to use what its agent reports
	Modes    map[coflow.Host]coflow.Mode // of the hosts whose mode differs from that in Settings
	Names    map[coflow.Host]string      // optional; they appear in the reasons why coflows fail
	Racks    []Rack                      // those whose uplinks have a capacity
	Removals []Removal                   // as far as an unfinished coflow may have used their hosts

	ClosedUpTo coflow.Arrival // raises that of the Config, if this change has made tickets void
}

// Observes reports whether any host is in observe mode.
func (c Cluster) Observes() bool {
	for h := range c.Hosts {
		if c.Settings.On(c.Modes[h]).Mode == coflow.Observe {
			return true
		}
	}
	return false
}

// An Admission is an active coflow, as the registry knows it.
type Admission struct {
	Ticket    coflow.Ticket
	Hosts     []coflow.Host // the hosts that the job stated, if any
	Entrances []coflow.Host // those that its callers have named, in order. The list is never changed.
	Idle      time.Duration // The coflow is abandoned once no flow has opened, moved or finished for this long; 0 for the cluster's.
	Expected  coflow.Bytes  // what its job's earlier runs suggest that it will deliver, or 0
	Urgency   coflow.Urgency
	Progress  Progress // what earlier leaders have saved
	// Inherited says that an earlier leader admitted the coflow, so it may have flows on hosts that this one has not heard.
	Inherited bool
	// Ended says that only its count is left, which an earlier leader has not settled. See finalcounts.go.
	Ended bool
	// Turnover is what the log had reached before the coflow could have had a ticket, or 0 if that is not known.
	Turnover Turnover
	// Revived says that the cluster has since lost history. The coflow may have had more bytes and callers in that.
	Revived bool
}

// An Ending is the planner's finding that a coflow is over. It takes effect once the registry has committed it.
type Ending struct {
	Coflow  coflow.ID
	State   coflow.State // Complete, Unverified or Failed
	Reason  string
	Service coflow.Bytes // all that was delivered
	Busiest coflow.Bytes // the most through one port

	Unaccepted bool // Not every caller has sealed, so the seal's AcceptBroken is not the whole job's.
	Unheard    bool // A host that may know of a break was silent, or one has belied the word, so the job's word would not have completed the coflow.
	Wordless   bool // The planner had not heard the word.
}

// IsOvertaken reports whether the word has voided an ending on its way to the log. The coflow must then wait for its silent hosts.
func (e *Ending) IsOvertaken(s *coflow.Seal) bool { return e.Unheard && e.Wordless && s.HasWord() }
