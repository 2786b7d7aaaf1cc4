// Package plan is the leader's core. Agents' reports go in, and leases, endings and checkpoints come out.
//
// The planner adds up each coflow's attained service over all hosts, places the coflow in a priority queue, and gives
// rates to the large ones. It also asks package verdict how each coflow ends. It reads no clock, and holds nothing
// that the agents and the registry cannot tell a new leader again.
//
// The work goes in three steps:
//
//   - Take applies the log's changes, and then reports to the coflows that they mention (turn.go, reports.go, marks.go, retry.go).
//   - Plan scores the coflows that have changed, plans rates, and emits the leases that are due (coflowshard.go, rates.go,
//     hostshard.go). The pace of leases and reports is set in pace.go.
//   - Starts, Endings and Checkpoint return what the leader must commit (starts.go, lifecycle.go, endings.go, checkpoint.go).
//
// Coflows are divided among coflow shards, and hosts among host shards. Whoever reads reports sorts their items
// by shard (bundle.go). A coflow shard applies its own, and queues updates for hosts. The host shards then turn those
// updates into leases. The two kinds of shard take turns, and no two shards of one kind write to the same memory. So each
// turn can run on several threads without a lock, and has the same result on any number of threads.
//
// uplinks.go divides the slices of racks.
//
// What all this costs at 20,000 hosts is in journal/decisions/a-planner-in-turns.md.
//
// Counts go on after an ending (finalcounts.go), and a new leader knows which of them it may lack (inherited.go).
//
// The reasons are in journal/decisions/what-the-coordinator-decides.md, journal/decisions/books-and-desks.md,
// journal/decisions/sending-less.md, journal/decisions/only-the-jobs-word.md and journal/decisions/the-final-count.md.
package plan
