package coflow

// A Generation is a fencing token for one tenant's registrations. The registry takes a registration only in the
// tenant's current generation, so raising it voids every copy that is still on its way. 0 opts out of fencing.
type Generation uint64

// FirstGeneration is that of a new tenant.
const FirstGeneration Generation = 1

// Attempts is a client's state while it repeats one registration. A copy that got no answer may still arrive, at any
// later time. So an answer is final only if it was given in a later generation than every such copy carries.
type Attempts struct {
	Next       Generation // for the next copy to carry
	Unanswered Generation // the highest that a copy without an answer carried, or 0
}

// Lost notes that the last copy got no answer.
func (a *Attempts) Lost() { a.Unanswered = max(a.Unanswered, a.Next) }

// Stale notes that the last copy was turned back, because the tenant is in generation current.
func (a *Attempts) Stale(current Generation) { a.Next = current }

// Answered notes any other answer to the last copy, and reports whether it is final. If it is not, the client must
// ask again, and its next copy raises the generation.
func (a *Attempts) Answered() (final bool) {
	if a.Next > a.Unanswered {
		return true
	}
	a.Next++
	return false
}
