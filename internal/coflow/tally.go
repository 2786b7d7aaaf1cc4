package coflow

// An Outcome says what has become of the bytes of some connections. A higher one is worse.
type Outcome uint8

// The outcomes.
const (
	Clean   Outcome = iota // each was read to its end
	InDoubt                // nobody can tell
	Lost                   // some bytes are known to be unread
)

// A Tally sums up the connections of one coflow that have ended on one host. Package verdict says what the leader makes of it.
type Tally struct {
	Outcome Outcome // the worst
	Cause   string  // of that outcome, unless it is clean
	Bytes   Bytes   // what the tunnels that entered there have carried, both ways
}

// MaxCause bounds the length of a tally's Cause.
const MaxCause = 300

// Merge returns all that two states of one tally say together. Order and repetition do not matter.
func (t Tally) Merge(other Tally) Tally {
	if other.Outcome > t.Outcome || other.Outcome == t.Outcome && other.Cause > t.Cause {
		t.Outcome, t.Cause = other.Outcome, other.Cause
	}
	t.Bytes = max(t.Bytes, other.Bytes)
	return t
}
