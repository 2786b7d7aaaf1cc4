// Package plan is the leader's core: reports go in, and leases, endings and checkpoints come out.
// It holds nothing that agents and the registry cannot tell a new leader again.
package plan

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Config is fixed for a planner's life, which is one leader's term.
type Config struct {
	Epoch, Term uint64
	// StateOf asks the registry about a coflow that an agent mentions and the planner does not hold.
	StateOf func(coflow.ID) coflow.State
	// Expects, which is optional, asks whether such a coflow may be about to be admitted. It is called as StateOf is.
	Expects func(coflow.ID) bool
	// Spread, which is optional, calls do for each part on up to so many threads, and returns when all are done.
	// StateOf may then be called concurrently.
	Spread func(threads, parts int, do func(part int))

	tenantNeighbourhoods int // tests lower it
}

// A Cluster is what the operator has set.
type Cluster struct {
	Revision uint64
	Settings coflow.Settings
	Weights  map[coflow.Tenant]float64
	Hosts    map[coflow.Host]coflow.Rate // every known host's capacity, or 0 to take its agent's word
	Modes    map[coflow.Host]coflow.Mode // of the hosts that do not follow the settings'
	Names    map[coflow.Host]string      // for the reasons why coflows fail; optional
}

// Observes reports whether any host holds nothing back.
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
	Ticket   coflow.Ticket
	Hosts    []coflow.Host // those that the job stated, if any
	Idle     time.Duration // how long no flow of it may open, move or finish before it counts as abandoned
	Progress Progress      // what earlier leaders saved
}

// An Ending is the planner's finding that a coflow is over. It counts once the registry has it.
type Ending struct {
	Coflow  coflow.ID
	State   coflow.State // Complete or Failed
	Reason  string
	Service coflow.Bytes // all that was delivered
	Busiest coflow.Bytes // the most through one port
}

// Progress is a checkpoint of one coflow, or the part of it that has changed.
type Progress struct {
	Coflow  coflow.ID
	Counts  []Count // once merged, sorted by host and then incarnation
	Acked   coflow.FlowSet
	Retries []Retry // sorted by flow
}

// A Count is what one incarnation of one agent has received. Keeping them apart lets a new leader add what an agent
// tells it again without counting it twice, or losing the bytes of an agent that has died.
type Count struct {
	Host        coflow.Host
	Incarnation uint64
	Bytes       coflow.Bytes
}

// allIncarnations marks a count of what a host's readers have proved to a restarted agent, together with that agent's own.
// It has what the dead never reported, and of the flows of readers that are gone only what was called spent. So the host has
// received the larger of it and the sum of the others. Neither is ever too much, whichever reports come late or twice.
const allIncarnations = math.MaxUint64

// spentMark is added to the host of a count that is no service itself: the bytes that an incarnation has said can never be
// proved to a later one. Such counts sort last.
const spentMark = coflow.MaxHost + 1

func (c Count) compare(other Count) int {
	return cmp.Or(cmp.Compare(c.Host, other.Host), cmp.Compare(c.Incarnation, other.Incarnation))
}

// Sort makes a checkpoint quicker to merge. The planner leaves it to a thread that has more time.
func (p *Progress) Sort() { slices.SortFunc(p.Counts, Count.compare) }

// Merge folds in a checkpoint. Order and repetition do not matter.
func (p *Progress) Merge(more Progress) {
	i := 0
	for _, c := range more.Counts {
		if i == len(p.Counts) || p.Counts[i].Host != c.Host || p.Counts[i].Incarnation != c.Incarnation { // most often it is the next
			var found bool
			if i, found = slices.BinarySearchFunc(p.Counts, c, Count.compare); !found {
				p.Counts = slices.Insert(p.Counts, i, c)
			}
		}
		p.Counts[i].Bytes = max(p.Counts[i].Bytes, c.Bytes)
		i++
	}
	p.Acked = p.Acked.Union(more.Acked)
	p.Retries = mergeRetries(p.Retries, more.Retries)
}

// Service is the attained service that the checkpoint vouches for.
func (p *Progress) Service() (total coflow.Bytes) {
	for received := range p.ByHost() {
		total += received
	}
	return total
}

// ByHost yields what each host has received.
func (p *Progress) ByHost() iter.Seq[coflow.Bytes] {
	return func(yield func(coflow.Bytes) bool) {
		for rest := p.Counts; len(rest) > 0 && rest[0].Host < spentMark; {
			var received coflow.Bytes
			if received, rest = addUp(rest, rest[0].Host); !yield(received) {
				return
			}
		}
	}
}

func (p *Progress) received(host coflow.Host) coflow.Bytes {
	i, _ := slices.BinarySearchFunc(p.Counts, Count{Host: host}, Count.compare)
	received, _ := addUp(p.Counts[i:], host)
	return received
}

// spentByOthers adds up what a host's other incarnations have spent.
func (p *Progress) spentByOthers(host coflow.Host, incarnation uint64) coflow.Bytes {
	return p.received(host|spentMark) - p.count(host|spentMark, incarnation)
}

// addUp takes a host's counts from the front of sorted ones.
func addUp(counts []Count, host coflow.Host) (received coflow.Bytes, rest []Count) {
	for rest = counts; len(rest) > 0 && rest[0].Host == host; rest = rest[1:] {
		if c := rest[0]; c.Incarnation == allIncarnations { // the last
			received = max(received, c.Bytes)
		} else {
			received += c.Bytes
		}
	}
	return received, rest
}
