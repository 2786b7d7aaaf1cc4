package inplace_test

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// This file works out whose each byte of a story is, from what its programs have seen. Bytes that were under way at a claim or a
// release may go to either neighbour, so each owner has a least and a most. With no such bytes the two are equal.

const up, down = 0, 1

// An owner is a coflow, a standing ticket, or the tenant of unclaimed bytes. The zero value is nobody, who gets no bill.
type owner struct {
	tenant string
	id     client.ID
	ticket string
}

// A storyTenure is the time from one claim or release to the next.
type storyTenure struct {
	owners           []owner  // It is one of these. There are several after an error, or if a claim may have lapsed.
	earliest, latest [2]int64 // It begins between these offsets, each way.
	// awaitsRequest says that only what the server writes after it has read a byte of this tenure is sure to belong to it.
	awaitsRequest bool
}

type storyConnection struct {
	pair
	ways       [2]*oneWay
	tenures    []*storyTenure
	mayBeReset bool
}

func (c *storyConnection) tenure() *storyTenure { return c.tenures[len(c.tenures)-1] }

func (c *storyConnection) isBroken() bool {
	return c.ways[up].isBroken.Load() || c.ways[down].isBroken.Load()
}

// handOver makes a call that gives the connection to another owner. If that fails, any earlier claim may stand or be closed.
func (c *storyConnection) handOver(to, own owner, call func() error) error {
	next := &storyTenure{
		owners:   []owner{to},
		earliest: [2]int64{up: c.ways[up].written.Load(), down: c.ways[down].read.Load()},
		latest:   [2]int64{up: c.ways[up].toWrite.Load(), down: c.ways[down].toWrite.Load()},
	}
	err := call()
	if err != nil || c.mayBeReset {
		next.owners = slices.Concat(next.owners, c.tenure().owners, []owner{own})
	}
	c.tenures = append(c.tenures, next)
	return err
}

func (c *storyConnection) noteRequests() {
	for _, t := range c.tenures {
		if t.awaitsRequest && c.ways[up].read.Load() > t.latest[up] {
			t.awaitsRequest, t.latest[down] = false, c.ways[down].toWrite.Load()
		}
	}
}

// beginsBy is the last offset at which a tenure may begin. One that begins late moves all later ones.
func (c *storyConnection) beginsBy(tenure, way int) (offset int64) {
	written := c.ways[way].written.Load()
	for _, t := range c.tenures[:tenure+1] {
		if way == down && t.awaitsRequest {
			return written
		}
		offset = max(offset, t.latest[way])
	}
	return min(offset, written)
}

// bounds returns how many bytes some of the owners must have together, and how many they may.
func (c *storyConnection) bounds(isTheirs func(owner) bool) (least, most coflow.Bytes) {
	isOthers := func(o owner) bool { return !isTheirs(o) }
	for way, w := range c.ways {
		read, written := w.read.Load(), w.written.Load()
		var sureFrom, possibleTo int64 // Earlier tenures can have no byte beyond the first, and have been allowed those up to the second.
		wasSure := false
		for i, t := range c.tenures {
			endsFrom, endsBy := read, written
			if i+1 < len(c.tenures) {
				endsFrom, endsBy = min(c.tenures[i+1].earliest[way], read), c.beginsBy(i+1, way)
			}
			isSure := !slices.ContainsFunc(t.owners, isOthers)
			if !isSure || !wasSure {
				sureFrom = max(sureFrom, c.beginsBy(i, way))
			}
			if isSure && endsFrom > sureFrom {
				least, sureFrom = least+coflow.Bytes(endsFrom-sureFrom), endsFrom
			}
			if from := max(t.earliest[way], possibleTo); slices.ContainsFunc(t.owners, isTheirs) && endsBy > from {
				most, possibleTo = most+coflow.Bytes(endsBy-from), endsBy
			}
			wasSure = isSure
		}
	}
	return least, most
}

// findWrongOwners checks each coflow's count, each tenant's bill, and the sum of the bills.
func (s *story) findWrongOwners() (faults []string) {
	mayBeShort := s.judgeLostKernel || s.judgeLostDisk && s.leaderDied
	check := func(whose string, got coflow.Bytes, isLowerBound bool, isTheirs func(owner) bool) {
		var least, most coflow.Bytes
		for _, c := range s.all {
			l, m := c.bounds(isTheirs)
			least, most = least+l, most+m
		}
		if got > most || got < least && !(mayBeShort && isLowerBound) {
			faults = append(faults, fmt.Sprintf("%s: %d bytes, as a lower bound: %v, want %d to %d", whose, got, isLowerBound, least, most))
		}
	}
	for _, cf := range s.coflows {
		ended := must(s.jobs[cf.tenant].Get(s.ctx, cf.id))
		check(fmt.Sprint("coflow ", cf.id), coflow.Bytes(ended.Service), ended.ServiceIsLowerBound, func(o owner) bool { return o == cf })
	}
	billed, whyLower := s.usageByTenant()
	var sum coflow.Bytes
	for _, n := range billed {
		sum += n
	}
	for _, tenant := range append([]string{evader}, claimants...) {
		check(tenant, billed[tenant], whyLower != "", func(o owner) bool { return o.tenant == tenant })
	}
	check("all tenants", sum, whyLower != "", func(o owner) bool { return o.tenant != "" })
	return faults
}
