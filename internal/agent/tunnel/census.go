package tunnel

import (
	"net/netip"
	"time"

	"golang.org/x/sync/singleflight"
)

// handshakes are the clients that are connecting, by the address and port that they have dialled.
type handshakes = map[netip.AddrPort][]netip.AddrPort

// To list handshakes, the kernel walks its whole table of sockets, which holds up the agent's thread for milliseconds. So walks
// get one part in censusShare of the time, once they have used up censusBurst. See journal/decisions/overload.md.
const (
	censusShare = 10
	censusBurst = 20 * time.Millisecond
)

// A census lists the handshakes at an agent's ports, for IPv4 or for IPv6. Ports that close together share one walk.
type census struct {
	walks  singleflight.Group
	paidAt time.Time // The walks so far will have had only their share by then.
}

type walkResult struct {
	beganAt time.Time
	found   handshakes
}

// take returns the result of a walk that began after the call.
func (c *census) take(walk func() (handshakes, error)) (handshakes, error) {
	askedAt := time.Now()
	for {
		shared, err, _ := c.walks.Do("", func() (any, error) { return c.walkInTurn(walk) })
		if result := shared.(walkResult); !result.beganAt.Before(askedAt) {
			return result.found, err
		}
	}
}

func (c *census) walkInTurn(walk func() (handshakes, error)) (result walkResult, err error) {
	time.Sleep(time.Until(c.paidAt.Add(-censusShare * censusBurst)))
	result.beganAt = time.Now()
	result.found, err = walk()
	debt := max(c.paidAt.Sub(result.beganAt), 0)
	c.paidAt = result.beganAt.Add(debt + censusShare*min(time.Since(result.beganAt), censusBurst))
	return result, err
}
