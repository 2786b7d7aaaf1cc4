package replica

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

var errVoting = errors.New("it is waiting for the outcome of an election")

// ballot follows this member's latest vote, for itself or another. The library's timers run on while the vote is
// being written, so with slow disks each election would be cut short by the next.
type ballot struct {
	mu      sync.Mutex
	writing int
	cast    time.Time

	term  uint64 // of its own latest campaign
	began time.Time
}

func (b *ballot) begin() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writing++
}

func (b *ballot) end(cast bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.writing--; cast {
		b.cast = time.Now()
	}
}

// settled objects to a new election until the last vote has had time to make a leader.
func (b *ballot) settled() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.writing > 0 || time.Since(b.cast) < silence/2 {
		return errVoting
	}
	return nil
}

// campaignBegan returns when the first vote of term was asked for, or the distant past if a later term has begun.
func (b *ballot) campaignBegan(term uint64) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if term < b.term {
		return time.Time{}
	}
	if term > b.term {
		b.term, b.began = term, time.Now()
	}
	return b.began
}

// precedes breaks the tie between two candidates with equal logs, who would each encourage the other and then split
// the vote. It does so only at first, because the member that it favours may be unable to win.
func (r *Replica) precedes(rival string, log Position) error {
	if r.cfg.Name < rival && r.raft.State() == raft.Candidate && time.Since(r.raft.LastContact()) < 2*silence &&
		r.mayLead() == nil && r.dir.last() == log {
		return errVoting
	}
	return nil
}
