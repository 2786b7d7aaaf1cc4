package coflow

import "cmp"

// A Tally counts the connections of one coflow that one incarnation of one agent has answered for. It is what tells a
// later agent, or a later leader, that an agent has died with a connection open. Each number only rises, so tallies may be
// merged in any order and more than once. Package host explains how they are kept.
type Tally struct {
	Host        Host
	Incarnation uint64
	// Kernel is 0 for tunnels. For connections in place it names the kernel's state, which a later agent may inherit.
	Kernel uint64

	// Opened counts all connections. Those that a program could write to are also Begun, and Over once they have ended.
	// A tunnel that ends before that counts as both, so Opened exceeds Begun only by those that may yet begin.
	Opened, Begun, Over uint64
	// Unused counts those that have ended without carrying anything to an exit, such as ports.
	Unused uint64
	// Bytes is what the tunnels had carried, both ways, when the last of them ended. So what completes a coflow also has its size.
	Bytes Bytes `json:",omitempty"`

	// Loss says how a connection of the coflow ended with bytes untaken, if the agent knows of one that did.
	Loss string `json:",omitempty"`
}

// MaxLoss bounds the length of a tally's Loss.
const MaxLoss = 300

// Settled reports whether every connection that may have carried bytes has ended.
func (t Tally) Settled() bool { return t.Over >= t.Begun }

// Compare orders tallies by whose they are. It returns 0 for two states of one tally.
func (t Tally) Compare(other Tally) int {
	return cmp.Or(cmp.Compare(t.Host, other.Host), cmp.Compare(t.Incarnation, other.Incarnation), cmp.Compare(t.Kernel, other.Kernel))
}

// Merge returns all that two states of one tally say together.
func (t Tally) Merge(other Tally) Tally {
	t.Opened = max(t.Opened, other.Opened)
	t.Begun = max(t.Begun, other.Begun)
	t.Over = max(t.Over, other.Over)
	t.Unused = max(t.Unused, other.Unused)
	t.Bytes = max(t.Bytes, other.Bytes)
	t.Loss = max(t.Loss, other.Loss)
	return t
}
