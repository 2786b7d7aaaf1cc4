package agent

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// T360. Every link to a silent peer once made five dials at a time, for as long as flows waited.
func TestSilentPeersAreDialledOneDialAndFewPeersAtATime(t *testing.T) {
	t.Parallel()
	const peers, room = 4, 2
	b := newTestbed(t, 1+peers)
	var mu sync.Mutex
	dials, healed := map[context.Context]int{}, false // The dials of one attempt share a context.
	var most int
	b.agents[0].Close()
	a := must(Start(b.nodes[0], Options{WarmLinks: -1, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		if healed {
			mu.Unlock()
			return b.dial(ctx, network, address)
		}
		dials[ctx]++
		underWay := 0
		for attempt, n := range dials {
			if attempt.Err() == nil {
				underWay += n
			}
		}
		most = max(most, underWay)
		mu.Unlock()
		<-ctx.Done()
		return nil, ctx.Err()
	}}))
	b.agents[0] = a
	a.WithLock(func() {
		for range mostRedials - room { // as if so many other peers were being dialled
			a.links.redials <- struct{}{}
		}
	})
	from := b.client(0)
	for h := 1; h <= peers; h++ {
		must(b.writer(from, h, fmt.Sprint("h", h)).Write([]byte{1}))
	}
	count := func(is func(coflow.Host) bool) (n int) {
		a.WithLock(func() {
			for h := range coflow.Host(peers) {
				if is(h + 1) {
					n++
				}
			}
		})
		return n
	}
	b.eventually("every peer was silent", func() bool { return count(func(h coflow.Host) bool { return a.links.silent[h] }) == peers })
	mu.Lock()
	most = 0
	mu.Unlock()
	failed := a.Stats().DialsFailed
	b.eventually("more dials had failed", func() bool { return a.Stats().DialsFailed >= failed+2*room })
	mu.Lock()
	healed = true
	if most == 0 || most > room {
		t.Errorf("%d dials were under way at once, with room for %d", most, room)
	}
	mu.Unlock()
	b.eventually("every link was back", func() bool {
		return count(func(h coflow.Host) bool { return a.isLinkedTo(h) && !a.links.silent[h] }) == peers
	})
}
