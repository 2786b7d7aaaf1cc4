package policy

// A Tier is a switch's queue. Switches serve the lower first. Tier 0 is for unmarked packets, and each other has a DSCP.
//
// The reasons are in journal/decisions/dscp.md.
type Tier uint8

const (
	// Tiers is their number.
	Tiers Tier = 3
	// firstQueueOfLastTier is for scores over 5 GB.
	firstQueueOfLastTier = 9
)

// Tier returns that of bytes with a level and a queue. The baselines have only one.
func (r *Rules) Tier(level Level, queue uint8) Tier {
	switch {
	case level < Behind || !r.promises:
		return 0
	case level < Bulk || queue < firstQueueOfLastTier:
		return 1
	}
	return 2
}
