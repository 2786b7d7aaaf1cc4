package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

var seeds = flag.Uint64("seeds", 3, "how many schedules of faults TestRandomFaults tries at each size")

// history is what clients were told.
type history struct {
	mu      sync.Mutex
	placed  map[int]string // each acknowledged item, by its place in the list
	longest int
}

// client writes and reads through random members until ctx ends.
func (c *cluster) client(ctx context.Context, id int, h *history) {
	for i := 0; clock.Pause(ctx, rand.N(20*time.Millisecond)); i++ {
		c.mu.Lock()
		n := c.nodes[rand.N(len(c.nodes))]
		r := n.Replica
		state := n.state
		c.mu.Unlock()
		if r == nil {
			continue
		}
		h.mu.Lock()
		known := h.longest
		h.mu.Unlock()
		call, cancel := context.WithTimeout(ctx, time.Second)
		if item := fmt.Sprint(id, "-", i); i%3 == 0 {
			if r.Confirm(call) == nil && len(state.all()) < known {
				c.Errorf("%s confirmed a read that lacks an acknowledged entry", n.cfg.Name)
			}
		} else if length, err := r.Propose(call, []byte(item)); err == nil {
			h.mu.Lock()
			if place := length.(int); place <= known || h.placed[place] != "" {
				c.Errorf("%s was put at %d, after %d entries had been acknowledged", item, place, known)
			} else {
				h.placed[place] = item
				h.longest = max(h.longest, place)
			}
			h.mu.Unlock()
		}
		cancel()
	}
}

// The seed fixes the faults, but not the delays or the order of goroutines.
func TestRandomFaults(t *testing.T) {
	testenv.Long(t)
	sizes(t, func(t *testing.T, size int) {
		for seed := range *seeds {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				withLeader(t, size, func(c *cluster, _ *node, _ []*node) {
					h := &history{placed: map[int]string{}}
					ctx, stop := context.WithCancel(c.Context())
					var clients sync.WaitGroup
					defer clients.Wait()
					defer stop()
					for id := range 2 * size {
						clients.Go(func() { c.client(ctx, id, h) })
					}
					c.torment(rand.New(rand.NewPCG(seed, uint64(size))), 60)
					stop()
					clients.Wait()
					c.within(10*time.Second, "a last entry", func() bool {
						_, err := c.leader().Propose(c.Context(), []byte("last"))
						return err == nil
					})
					items := c.converge()
					for place, item := range h.placed {
						if place > len(items) || items[place-1] != item {
							c.Fatalf("%s was acknowledged at %d, and is gone", item, place)
						}
					}
					c.Logf("%d entries were acknowledged", len(h.placed))
					if len(h.placed) < 100 {
						c.Error("too little was acknowledged to prove anything")
					}
				})
			})
		}
	}, 3, 5)
}

// torment lets faults overlap freely, save that only a minority may be without its memory at a time.
func (c *cluster) torment(random *rand.Rand, faults int) {
	rewinds := map[*node]func(){}
	var forgetful []*node
	mayForget := func(n *node) bool {
		forgetful = slices.DeleteFunc(forgetful, func(f *node) bool {
			return f == n || f.Replica != nil && f.Status().CaughtUp
		})
		if len(forgetful) == len(c.nodes)/2 {
			return false
		}
		forgetful = append(forgetful, n)
		return true
	}
	mend := func() {
		c.heal()
		for _, n := range c.nodes {
			n.slow.Store(0)
			n.full.Store(false)
			if n.Replica == nil {
				c.start(n)
			}
		}
	}
	for range faults {
		n := c.nodes[random.IntN(len(c.nodes))]
		other := c.nodes[random.IntN(len(c.nodes))]
		if leader := servingLeader(c.nodes...); random.IntN(3) == 0 && leader != nil {
			n = leader
		}
		switch random.IntN(14) {
		case 0:
			c.stop(n)
		case 1:
			c.stop(c.nodes...)
			c.start(c.nodes...)
		case 2, 3:
			if mayForget(n) {
				c.wipe(n)
				c.start(n)
			}
		case 4, 5:
			if rewinds[n] == nil {
				rewinds[n] = c.copyDisk(n)
			} else if mayForget(n) {
				rewinds[n]()
				c.start(n)
			}
		case 6:
			c.part(n, c.except(n)...)
		case 7:
			c.mute(n, other)
		case 8:
			c.delay(n, other, time.Duration(random.Int64N(int64(400*time.Millisecond))))
		case 9:
			n.slow.Store(random.Int64N(int64(300 * time.Millisecond)))
		case 10:
			n.full.Store(true)
		default:
			mend()
			time.Sleep(time.Second)
		}
		time.Sleep(time.Duration(random.Int64N(int64(500 * time.Millisecond))))
	}
	mend()
}
