// Package lane is the contract between a host's core and a kernel that holds programs' own connections.
//
// A lane is one direction of a connection. Its bytes take the same three steps as a stream's, and each step raises a limit:
//
//	Ask     the sender commits its port, and asks for credit up to an offset
//	Credit  the receiver grants its ingress port
//	Send    the sender grants its egress port, and TCP sends
//
// The two kernels tell each other of their limits in signals, which travel inside the connection. Where those do not get
// through, the cores relay them.
//
// Either the kernel or the core can raise a limit. After each step, the core lends the kernel a Budget for each stage.
// Whenever a packet of a lane passes, the kernel raises the lane's limits if the lane outranks all that waits in the core
// and the budget has room. So no process has to wake. Otherwise the lane waits at the gate, like any other flow. The core
// alone knows what a rank means.
//
// The reasons are in journal/decisions/in-band.md.
package lane

import (
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

// A Stage is one of a lane's three limits.
type Stage uint8

// The stages.
const (
	Ask Stage = iota
	Credit
	Send
	Stages
)

// Granting is the stage that grants a port.
func Granting(side coflow.Side) Stage {
	if side == coflow.Ingress {
		return Credit
	}
	return Send
}

// PersistTime is the least that Linux waits before it sends a part of a segment.
const PersistTime = 200 * time.Millisecond

// A State is what one host knows of a lane. Its offsets count from where the lane stood when the flow got it.
type State struct {
	Moved  coflow.Bytes         // The bytes up to here have passed this host's port.
	Ready  coflow.Bytes         // The sender's TCP could send up to here.
	Limits [Stages]coflow.Bytes // One may lie below Moved. A receiver does not know Send.
	// TCP sends only its last bytes at once through a window that is smaller than Segment.
	Segment coflow.Bytes
	// Windows count in this Unit. If Send is just one of them beyond Moved, TCP sends that after about PersistTime. It is 0 if unknown.
	Unit coflow.Bytes
	// Own is how many of the flow's bytes its sender has sent. A lane also carries those of the flows before and after it.
	Own coflow.Bytes
	// Written is how many of the flow's bytes its program has written, if that is known.
	Written coflow.Bytes
	// Since the last look, the kernel has Spent so much of this port's budget, and the sender has Returned so much credit.
	Spent, Returned coflow.Bytes
	Busiest         coflow.Bytes // from the other host's Terms
	// What the kernel has paid of the floor counts in a window until FloorUntil. That is Never while it goes on paying.
	FloorUntil coflow.Time
	InBand     bool   // signals get through
	Key        uint32 // Signals bear this, and the other end ignores all but its own. It is 0 until that has told it.
}

// A Rank is a policy.Rank without the turn within a coflow.
type Rank struct {
	Level policy.Level
	Order uint64
}

// Last comes after the rank of any flow.
var Last = Rank{Level: math.MaxUint8}

// A Favour is the better rank that a lane's bytes have up to some offset, since the slice has reserved them.
type Favour struct {
	Rank   Rank
	Urgent bool
	To     coflow.Bytes // 0 if there is none
}

// RankAt returns the rank of a lane's bytes from an offset on.
func (t *Terms) RankAt(offset coflow.Bytes) (rank Rank, urgent bool) {
	if offset < t.Favour.To {
		return t.Favour.Rank, t.Favour.Urgent
	}
	return t.Rank, t.Urgent
}

// Terms tell the kernel what it may do for a lane. With the zero value it does nothing.
type Terms struct {
	Rank   Rank
	Urgent bool
	Capped bool // Its tenant has a cap, so the kernel leaves its grants to the core.
	Favour Favour
	// Minimum has both kernels grant a sender a segment out of turn, whenever it has sent nothing for PersistTime. A receiver
	// whose lane has no flow agrees to that too, so one that has says either Minimum or RefusesMinimum.
	Minimum, RefusesMinimum bool
	Window                  coflow.Bytes // A sender asks for no more than this beyond what has moved.
	// While it has a segment to send, a large coflow asks for at least LeastAsk at a time, or for all that is ready.
	LeastAsk coflow.Bytes
	// Standing is how far grants may reach beyond Ready, so that the program's next write leaves at once.
	Standing coflow.Bytes
	// A signal names the claim whose bytes a standing grant has taken. One that RenewsOften leaves that to its next ask or return.
	RenewsOften bool
	Busiest     coflow.Bytes // as in wire.Message
	DSCP        uint8        // for the payload that a sender sends, unless it is 0
}

// A Lane is one host's end. Its methods must not call the core.
type Lane interface {
	Look() State
	// DateGrants appends when the kernel granted the n bytes that the last look has shown as Spent, the oldest first.
	DateGrants(dates []Dated, n coflow.Bytes) []Dated
	// Raise moves a limit, unless the kernel has moved it since the look that showed from.
	Raise(s Stage, from, to coflow.Bytes) bool
	// Return lowers a sender's three limits to an offset, and reports how much that has taken off Send. Any credit that is
	// on its way becomes void.
	Return(to coflow.Bytes) coflow.Bytes
	SetTerms(Terms)
	// Signal returns what the kernel would tell the other end now, and Hear takes that there, and reports whether it was news.
	Signal() string
	Hear(signal string) bool
}

// A Timed lane knows when its bytes left.
type Timed interface {
	// Departures returns the latest few as of the last look, the oldest first.
	Departures(now coflow.Time) []Departure
}

// Memory is how long before its newest Departure a Timed lane has all of them.
const Memory = 16 * time.Millisecond

// A Departure says that a lane had Moved so far At some time.
type Departure struct {
	At    coflow.Time
	Moved coflow.Bytes
}

// A Bucket is a port's token bucket. An array is by urgency, with the urgent flows' value second.
type Bucket struct {
	Rate   coflow.Rate
	FreeAt [2]coflow.Time // By then the port has carried all grants, and the urgent ones.
	Depth  time.Duration  // So much idle time is made up for.
	// An urgent flow may run Lead ahead of the urgent grants, and Stretch further ahead of the others.
	Lead, Stretch time.Duration
}

// Unlimited is an amount that no kernel can spend.
const Unlimited coflow.Bytes = 1 << 60

// A Budget is what the kernel may do at one stage until the core's next step. Arrays are as in Bucket.
type Budget struct {
	// A lane must outrank Bar, which is the rank of the first flow that waits. It may equal that if it is First, or after Due.
	Bar   Rank
	First Lane
	Due   coflow.Time

	Frame  [2]coflow.Bytes // A grant may overdraw the bucket and Window by this, or by a segment.
	Room   [2]coflow.Bytes // So much may be granted in all,
	Window [2]coflow.Bytes // and so much more than passes meanwhile.
	Bucket                 // Asks need no tokens.
	// Reach is how many more of its written bytes a lane counts as Ready than its TCP would send soon. Only Send has this.
	Reach coflow.Bytes
}

// A Kernel spends budgets. Its methods must not call the core.
type Kernel interface {
	// Taken returns by how much the kernel has moved a port's FreeAt since the last call.
	Taken(coflow.Side) [2]time.Duration
	// Withdraw takes n bytes out of a port's Room. It returns how much the kernel may have spent that no look has shown.
	Withdraw(side coflow.Side, n coflow.Bytes) (unseen coflow.Bytes)
	// Lend replaces the budgets, which are void from some time on.
	Lend(now, until coflow.Time, budgets *[Stages]Budget)
	// Passed counts the bytes of all lanes that pass a port.
	Passed(coflow.Side) Tally
}
