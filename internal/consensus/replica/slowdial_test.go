package replica

import (
	"context"
	"net"
	"testing"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// On starved cores a handshake of TLS takes this long, while the messages of an open connection still pass in time.
func TestMembersWhoseHandshakesAreSlowElectALeader(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "OU4", Symptom: "not within 10s: a leader"}) {
		return
	}
	withCluster(t, 3, func(c *cluster) {
		for _, n := range c.nodes {
			dial := n.cfg.Dial
			n.cfg.Dial = func(ctx context.Context, to Member) (net.Conn, error) {
				if !clock.Pause(ctx, callTimeout*6/5) {
					return nil, ctx.Err()
				}
				return dial(ctx, to)
			}
		}
		c.start(c.nodes...)
		c.put("first")
	})
}
