package cluster

import (
	"strings"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// AllRead is no state of the product's. Judged gives it for a coflow of connections in which the agents have seen no break
// and no doubt, and which lacks only its job's word.
const AllRead = coflow.Forgotten + 1

// Judged is for tests of what the agents make of connections. Those seal without the job's word, which would cover any doubt.
// It returns the coflow's state, but Unverified only if an agent has a doubt or the job has accepted a break.
func Judged(cf client.Coflow) client.State {
	if cf.State == client.Unverified && strings.Contains(cf.Reason, verdict.NoWord) && !strings.Contains(cf.Reason, verdict.Doubt) {
		return AllRead
	}
	return cf.State
}
