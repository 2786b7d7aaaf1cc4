package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The leader remembers each flow and each host of a coflow until the coflow ends. Nothing can refuse those once they have
// been reported, so a tenant that has too many loses its largest coflows. Otherwise it could cost all others their leader.
const (
	// tenantMemory bounds the bytes of one tenant's active coflows. All tenants together may have twice as much.
	tenantMemory = 512 << 20
	// memoryHosts is the size of cluster from which that bound for all grows with the hosts.
	memoryHosts = 10_000
	// smallCoflow is the size up to which a coflow does not count. The limit on active coflows bounds those.
	smallCoflow = 4 << 10
)

// These are the bytes that one of each takes in the planner, the registry and a snapshot together.
const (
	loneFlowSize  = 40
	flowBlockSize = 120
	attemptsSize  = 4 * flowsPerBlock
	rangeSize     = 48
	markSize      = 100
	sinkSize      = 100
	retrySize     = 130
	hostSize      = 200
	tallySize     = 300
)

// memory estimates what the coflow takes, in bytes.
func (c *activeCoflow) memory() int {
	return c.receivers.memory() + c.marks.memory() + len(c.savedAcks)*rangeSize + c.retries.records*retrySize +
		cap(c.hosts.entries)*hostSize + c.evidence.Len()*tallySize
}

// takesMemory reports whether the coflow counts towards the bounds.
func (c *activeCoflow) takesMemory() bool { return c.ending == nil && c.memory() > smallCoflow }

// limitMemory fails the largest coflows of the tenant that holds most, until all are within their bounds.
func (p *Planner) limitMemory() {
	held := map[coflow.Tenant]int{}
	total, most := 0, 0
	for _, s := range p.coflowShards {
		for tenant, size := range s.memory {
			held[tenant] += size
			total += size
			most = max(most, held[tenant])
		}
	}
	limit := p.config.tenantMemory
	limitForAll := 2 * limit * max(len(p.sortedHosts), memoryHosts) / memoryHosts
	if most <= limit && total <= limitForAll {
		return
	}
	largestFirst := map[coflow.Tenant][]*activeCoflow{}
	for _, c := range slices.SortedStableFunc(slices.Values(p.active), func(a, b *activeCoflow) int { return cmp.Compare(b.memory(), a.memory()) }) {
		if c.takesMemory() {
			largestFirst[c.ticket.Tenant] = append(largestFirst[c.ticket.Tenant], c)
		}
	}
	tenants := slices.Sorted(maps.Keys(held))
	for {
		greediest := slices.MaxFunc(tenants, func(a, b coflow.Tenant) int { return cmp.Compare(held[a], held[b]) })
		if held[greediest] <= limit && total <= limitForAll {
			return
		}
		c := largestFirst[greediest][0]
		largestFirst[greediest] = largestFirst[greediest][1:]
		held[greediest] -= c.memory()
		total -= c.memory()
		c.end(coflow.Failed, "its tenant's active coflows have too many flows or hosts between them: run fewer at once, and number their flows densely")
	}
}
