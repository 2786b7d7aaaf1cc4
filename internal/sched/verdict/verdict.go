// Package verdict decides how a sealed coflow ends. Decide is the whole rule, for streams and connections alike.
// Evidence keeps what each host has said of its connections, and package plan gathers that.
//
// Evidence lives only in the memory of running agents, and in the log's checkpoints. Nothing is reconstructed after a
// crash: where evidence is missing, the coflow is unverified. See journal/decisions/one-rule-for-completion.md.
package verdict

import (
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// NoWord is in the reason of every coflow that ends unverified.
const NoWord = "the job has not said that its receivers have everything"

// A Case is all that a coflow's ending depends on.
type Case struct {
	Seal *coflow.Seal
	// FlowsArrived says that each flow in the seal has its receiver's acknowledgement, and that no retry is running.
	FlowsArrived bool
	// Hosts are those that may have had a connection of the coflow. A coflow of streams has none.
	Hosts []Host
	// TimedOut says that nothing has moved for the coflow's idle time-out.
	TimedOut bool
}

// A Host is one host's part in a Case.
type Host struct {
	ID      coflow.Host
	Stage   Stage
	Outcome coflow.Outcome // so far
	Cause   string         // of an outcome that is not clean
}

// A Stage says whether a host has more to tell.
type Stage uint8

// The stages.
const (
	Answered Stage = iota // It has reported since the seal, with nothing open.
	Pending               // It reports, and has yet to answer.
	Silent                // It has stopped reporting before it answered.
	Removed               // It has left the cluster.
)

// A Verdict is a coflow's state, which is Active while the coflow must wait.
type Verdict struct {
	State coflow.State
	Host  coflow.Host // to which a failed or unverified coflow owes that
	Cause string
	// Unaccepted says that the coflow is unverified on a host that the seal's AcceptBroken does not cover.
	Unaccepted bool
}

// Decide fails a coflow if any host has lost bytes. Otherwise the coflow waits while a flow or an answer is missing, and
// is then unverified if any host's outcome is unknown. What is left is complete.
func Decide(c Case) Verdict {
	waits := false
	unaccepted := false
	var unknown, silent *Host
	for i := range c.Hosts {
		h := &c.Hosts[i]
		vouched := c.Seal.Received || has(c.Seal.Vouched, h.ID)
		strict := c.Seal.AcceptBroken && !c.Seal.AcceptsLossOn(h.ID) // Its caller may yet give the word that another has given.
		switch {
		case h.Outcome == coflow.Clean:
		case h.Outcome == coflow.Lost && !c.Seal.AcceptsLossOn(h.ID):
			if !strict || h.Stage == Removed || c.TimedOut {
				return Verdict{State: coflow.Failed, Host: h.ID, Cause: h.Cause}
			}
			waits = true
		case vouched:
		case strict:
			unknown, unaccepted = h, true
			waits = waits || h.Stage != Removed && !c.TimedOut
		case unknown == nil:
			unknown = h
		}
		switch {
		case h.Stage == Pending:
			waits = true
		case h.Stage == Silent && !vouched && (silent == nil || strict):
			waits, silent = true, h
			unaccepted = unaccepted || strict
		}
	}
	switch {
	case c.FlowsArrived && c.TimedOut && silent != nil:
		return Verdict{coflow.Unverified, silent.ID, "it was silent until the idle time-out", unaccepted}
	case !c.FlowsArrived || waits:
		return Verdict{State: coflow.Active}
	case unknown != nil:
		return Verdict{coflow.Unverified, unknown.ID, unknown.Cause, unaccepted}
	}
	return Verdict{State: coflow.Complete}
}

// WithEntrances returns what a job's seal means for a coflow with these sorted, registered entrances. They are added to
// the hosts that it names, since whoever seals may not know of the others who hold the name. A seal of tunnels that names
// none stands for all hosts already. One of flows alone would ask no host, and so takes in the entrances' tunnels.
func WithEntrances(s coflow.Seal, entrances []coflow.Host) coflow.Seal {
	switch {
	case len(entrances) == 0:
	case !s.Tunnels:
		s.Tunnels, s.Hosts = true, entrances
	case len(s.Hosts) > 0:
		others := slices.DeleteFunc(slices.Clone(entrances), func(h coflow.Host) bool { return has(s.Hosts, h) })
		if s.AcceptBroken && len(others) > 0 {
			s.Strict = others
		}
		s.Hosts = slices.Concat(s.Hosts, others)
		slices.Sort(s.Hosts)
	}
	return s
}

func has(sorted []coflow.Host, h coflow.Host) bool {
	_, found := slices.BinarySearch(sorted, h)
	return found
}
