// Package verdict decides how a sealed coflow ends.
//
// A stream's receiver acknowledges its own flow, so the leader knows when all have arrived. But only the job knows its
// connections, and whether what they carried was whole. So a coflow of connections is complete only by the job's word, which is a
// seal with Received. What hosts report can delay that, or fail the coflow. It can never complete one, so it does no harm
// that a host may have died, restarted or been cut off before it has told what it saw.
//
// Decide is the rule, and Evidence keeps what hosts have told. Neither has a lock or reads a clock.
// See journal/decisions/only-the-jobs-word.md.
package verdict

import "github.com/shufflefair/shufflefair/internal/coflow"

// These are parts of the reasons that a coflow's ending gives.
const (
	// NoWord is in the reason of every coflow that ends unverified.
	NoWord = "the job has not said that its receivers have everything"
	// Doubt follows a host's name there, if the host has seen a break that the job accepts, or could not see a program read.
	Doubt = "cannot show that its connections were read to their ends"
	// Break is in the reason of a coflow that a connection has failed.
	Break = "broke before all its bytes were known to be taken"
)

// A Case is all that a sealed coflow's ending depends on.
type Case struct {
	Seal *coflow.Seal
	// FlowsArrived says that each flow in the seal has its receiver's acknowledgement.
	FlowsArrived bool
	// Broken says that some host has reported a connection that broke.
	Broken bool
	// Open says that some host has a connection open, as far as the leader knows.
	Open bool
	// Reported says that every live host has reported since the seal, and since the last connection ended.
	Reported bool
	// Still says that nothing has moved for some seconds, and TimedOut that nothing has for the coflow's idle time-out.
	Still, TimedOut bool
}

// Decide returns the coflow's ending, or Active while it must wait. The first case that applies decides.
func Decide(c Case) coflow.State {
	s := c.Seal
	switch {
	case c.Broken && (!s.AcceptBroken || s.Partial && c.TimedOut):
		return coflow.Failed
	case !c.FlowsArrived:
		return coflow.Active
	case !s.Tunnels:
		return coflow.Complete
	case s.Partial && (s.Received || s.AcceptBroken) && !c.TimedOut: // The other callers may yet say the same.
		return coflow.Active
	case s.HasWord() && (s.AcceptBroken || !c.Open || c.Still || c.TimedOut):
		return coflow.Complete
	case c.Open: // It may yet break.
		return coflow.Active
	case c.Reported || c.TimedOut:
		return coflow.Unverified
	}
	return coflow.Active
}
