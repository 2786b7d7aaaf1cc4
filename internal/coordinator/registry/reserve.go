package registry

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// termStep is how many IDs a change of leader skips. The entries of stored logs count on it.
const termStep = 64

// Reserve begins a leader's term, by skipping the IDs that a lost history may have used. Every command that takes an ID
// carries one, since the term's first proposal may be lost.
type Reserve struct {
	Term  uint64      // the leader's
	IDs   []coflow.ID // Only entries of protocol 11 have these, which are skipped too.
	Above coflow.ID   // counts only in the first Reserve of a term. All IDs of the term are higher.
}

func (x Reserve) apply(r *Registry, _ coflow.Time) (Coflow, error) {
	if x.Term != 0 && x.Term != r.reservingTerm {
		r.lastID = max(r.nextTermsFirstID()-1, x.Above)
		r.reservingTerm = x.Term
	}
	for _, id := range x.IDs {
		r.lastID = max(r.lastID, id)
	}
	return Coflow{}, nil
}

func (r *Registry) nextTermsFirstID() coflow.ID {
	if r.reservingTerm == 0 {
		return r.lastID + 1
	}
	return r.lastID + termStep + 1
}
