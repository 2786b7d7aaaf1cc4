package reach

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// An agent of a large cluster connects to only a majority of the members, so that none needs an open file for every host.
// Any two majorities overlap. So whenever there is a leader, one of the agent's members is that leader or can relay to it,
// and a failover needs no new connection. See journal/decisions/twenty-thousand-hosts.md.

// LargeCluster is the most hosts whose agents all connect to every member.
const LargeCluster = 3000

// Unlinked is how many members each agent leaves out.
func Unlinked(hosts, members int) int {
	if hosts <= LargeCluster {
		return 0
	}
	return members / 2
}

// Links returns the members to which a host connects. It chooses by rendezvous hashing, so each member has an even part of
// the hosts, and a change of members moves few connections.
func Links(host coflow.Host, members []string, unlinked int) []string {
	score := func(member string) uint64 {
		name := fnv.New64a()
		_, _ = name.Write([]byte(member))
		x := name.Sum64() + uint64(host)*0x9e3779b97f4a7c15
		x = (x ^ x>>32) * 0xd6e8feb86659fd93
		x = (x ^ x>>32) * 0xd6e8feb86659fd93
		return x ^ x>>32
	}
	ranked := slices.SortedFunc(slices.Values(members), func(a, b string) int { return cmp.Compare(score(a), score(b)) })
	return ranked[:max(len(ranked)-unlinked, min(len(ranked), 1))]
}

// Patience is how long an agent waits for a lease before it tries its next way to the leader. A lease is renewed before
// three eighths of its life have passed, and the other half is ample for a report and its answer.
func Patience(lease time.Duration) time.Duration { return lease / 2 }
