package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

func TestWhatGoesFirstOvertakesAFloodAndTheLeaderStaysLeader(t *testing.T) {
	withLeader(t, 3, func(c *cluster, leader *node, _ []*node) {
		const flood = 10 * maxProposals
		term := leader.term()
		var answered sync.WaitGroup
		answered.Add(flood)
		lengths := make([]int, flood)
		for i := range flood {
			leader.Submit(Proposal{Entry: []byte(fmt.Sprint(i)), Done: func(length any, err error) {
				defer answered.Done()
				if err != nil {
					c.Errorf("entry %d: %v", i, err)
				}
				lengths[i], _ = length.(int)
			}})
		}
		_, err := leader.Propose(c.Context(), []byte("checkpoint"))
		c.must(err)
		answered.Wait()
		items := leader.state.all()
		for i, length := range lengths {
			if length == 0 || items[length-1] != fmt.Sprint(i) {
				c.Fatalf("entry %d was given the result %d", i, length)
			}
		}
		if place := slices.Index(items, "checkpoint"); place > flood/2 || leader.term() != term {
			c.Errorf("it took place %d, and term %d became %d", place, term, leader.term())
		}
	})
}

func TestEveryProposalIsAnsweredOnceWhenTheLeaderFalls(t *testing.T) {
	for name, fall := range map[string]func(*cluster, *node){
		"cut off": func(*cluster, *node) { time.Sleep(time.Second) },
		"closed":  func(c *cluster, leader *node) { c.stop(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
				const flood = 2 * maxWaiting
				c.part(leader, others...)
				var uncertain, undone, busy atomic.Int32
				for range flood {
					leader.Submit(Proposal{Done: func(_ any, err error) {
						switch {
						case errors.Is(err, ErrLeadershipLost):
							uncertain.Add(1)
						case errors.Is(err, ErrNotLeader):
							undone.Add(1)
						case errors.Is(err, ErrBusy):
							busy.Add(1)
						}
					}})
				}
				fall(c, leader)
				if uncertain.Load()+undone.Load()+busy.Load() != flood || uncertain.Load() > maxProposals || busy.Load() == 0 {
					c.Errorf("of %d, %d are uncertain, %d undone and %d turned away", flood, uncertain.Load(), undone.Load(), busy.Load())
				}
			})
		})
	}
}

func TestAnApplierThatIsBehindJoinsEntriesButNeverAcrossASnapshot(t *testing.T) {
	entry := func(index uint64) job {
		return job{committed: []consensus.Entry{{Position: Position{Index: index}}}}
	}
	captured := entry(3)
	captured.capture = new(consensus.Snapshot)
	a := applier{ready: make(chan struct{}, 1)}
	for _, j := range []job{entry(1), entry(2), captured, entry(4), entry(5), entry(6)} {
		a.enqueue(j)
	}
	var sizes []int
	for _, j := range a.take() {
		sizes = append(sizes, len(j.committed))
	}
	if want := []int{2, 1, 3}; !slices.Equal(sizes, want) {
		t.Errorf("the jobs have %v entries, want %v", sizes, want)
	}
}

func TestMoreSmallEntriesThanLargeOnesWaitForOneCommit(t *testing.T) {
	for size, want := range map[int]int32{100: maxProposals, maxProposedBytes/(fewProposals-maxBatch) + 1: fewProposals} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			withLeader(t, 3, func(c *cluster, leader *node, others []*node) {
				c.part(leader, others...)
				var inLog atomic.Int32
				entry := make([]byte, size)
				for range 2 * maxProposals {
					leader.Submit(Proposal{Entry: entry, Done: func(_ any, err error) {
						if errors.Is(err, ErrLeadershipLost) {
							inLog.Add(1)
						}
					}})
				}
				time.Sleep(time.Second)
				if inLog.Load() != want {
					c.Errorf("the log took %d entries of %d bytes, and not %d", inLog.Load(), size, want)
				}
			})
		})
	}
}
