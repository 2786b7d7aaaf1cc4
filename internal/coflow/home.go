package coflow

import (
	"cmp"
	"time"
)

// A coflow's home is the agent on its job's host. It admits coflows from a quota that the leader has committed, so that
// their flows wait for no coordinator. See package home.
const (
	// QuotaIDs is how many consecutive IDs a quota has. The first one names it.
	QuotaIDs = 8192
	// FirstEntranceID divides a quota's IDs. Those from here on go to coflows of connections,
	// so that a leader which adopts a ticket knows that from the ID alone.
	FirstEntranceID = QuotaIDs / 2
	// QuotaLifetime is the longest that a home admits from one quota, counted from when it asked.
	QuotaLifetime = 10 * time.Minute
)

// An Origin says which home has signed a ticket. It is zero in a coordinator's.
type Origin struct {
	Quota ID
	Home  Host
}

// An Arrival orders coflows by age, which IDs do not. It is a reading of a hybrid logical clock: the leader's wall clock
// in microseconds, or more where that keeps it rising. A wrong one costs time, and never a right answer.
type Arrival uint64

// Add returns the reading after d more.
func (a Arrival) Add(d time.Duration) Arrival { return a + Arrival(max(d, 0)/time.Microsecond) }

// Or returns a coflow's place by age. One with no Arrival, such as a standing one, goes by its ID.
func (a Arrival) Or(id ID) Arrival { return cmp.Or(a, Arrival(id)) }

// Order is the place by age of the ticket's coflow.
func (t *Ticket) Order() Arrival { return t.Arrival.Or(t.Coflow) }
