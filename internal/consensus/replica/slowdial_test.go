package replica

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// On starved cores a handshake of TLS takes this long, while the messages of an open connection still pass in time.
func TestMembersWhoseHandshakesAreSlowElectALeader(t *testing.T) {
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

// An attempt that began in a partition hangs, as one does in TCP's back-off.
func TestALinkConnectsSoonAfterAPartition(t *testing.T) {
	for partition := callTimeout / 4; partition < slowestDial-callTimeout; partition += callTimeout / 3 {
		synctest.Test(t, func(t *testing.T) {
			healed := time.Now().Add(partition)
			l := &link{cfg: &Config{Dial: func(ctx context.Context, _ Member) (net.Conn, error) {
				if time.Now().Before(healed) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return discardingConn{}, nil
			}}}
			if _, err := l.dial(t.Context()); err != nil || time.Since(healed) > callTimeout {
				t.Errorf("%v after a partition of %v: %v", time.Since(healed), partition, err)
			}
		})
	}
}
