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
	b.eventually("every peer was silent", func() bool { return count(func(h coflow.Host) bool { return a.links.silent[h] != nil }) == peers })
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
		return count(func(h coflow.Host) bool { return a.isLinkedTo(h) && a.links.silent[h] == nil }) == peers
	})
}

// T360. A peer that returned once waited behind the dials of all those that had not.
func TestAReturningPeerWaitsForNoOtherDial(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ othersAreLinked, dialsItself bool }{
		"if most peers are linked": {othersAreLinked: true},
		"if it dials this host":    {dialsItself: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTestbed(t, 3)
			a := b.agents[0]
			if test.othersAreLinked {
				b.transfer(b.client(0), b.client(2), "h2", 2, 1)
				b.transfer(b.client(2), b.client(0), "h0", 3, 1)
			}
			a.WithLock(func() {
				a.links.noteSilence(1, context.DeadlineExceeded)
				for range mostRedials { // as if so many other dials never ended
					a.links.redials <- struct{}{}
				}
			})
			linkIs := func(holds func(*link) bool) func() bool {
				return func() (ok bool) {
					a.WithLock(func() { ok = holds(a.links.get(coflow.Egress, 1)) })
					return ok
				}
			}
			must(b.writer(b.client(0), 1, "h1").Write([]byte{1}))
			if test.dialsItself {
				b.eventually("a link waited for its dial", linkIs(func(l *link) bool { return l != nil }))
				b.transfer(b.client(1), b.client(0), "h0", 4, 1)
			}
			b.eventually("the link was up", linkIs((*link).isUp))
		})
	}
}
