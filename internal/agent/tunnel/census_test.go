package tunnel

import (
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A walk for each port took most of an agent's time after an outage, and first bytes waited for over a second.
func TestPortsThatCloseOneAfterAnotherShareFewWalks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ports, walkTime = 1000, 2 * time.Millisecond
		var c census
		var closing sync.WaitGroup
		var began []time.Time
		got := make([]int, ports)
		start := time.Now()
		for port := range ports {
			closing.Go(func() {
				found, _ := c.take(func() (handshakes, error) {
					began = append(began, time.Now())
					time.Sleep(walkTime)
					return handshakes{netip.AddrPortFrom(netip.Addr{}, uint16(len(began)-1)): nil}, nil
				})
				for walk := range found {
					got[port] = int(walk.Port())
				}
			})
			time.Sleep(walkTime * 3 / 4)
		}
		closing.Wait()
		if len(began) > ports/10 {
			t.Errorf("%d ports took %d walks", ports, len(began))
		}
		for port, walk := range got {
			if began[walk].Sub(start) < time.Duration(port)*walkTime*3/4 {
				t.Fatalf("port %d was given a list from before it closed", port)
			}
		}
	})
}
