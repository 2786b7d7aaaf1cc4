package inplace_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// The floor passes a stand-in's gates, and the absent agent may grant the same bytes once it is back.
func TestTheFloorNeverInflatesTheCount(t *testing.T) {
	const size = 800 * coflow.KB
	for _, kind := range []fault.Kind{fault.PauseAgent, fault.KillAgent} {
		for host := range 2 {
			t.Run(fmt.Sprint(kind, " ", host), func(t *testing.T) {
				b := newTestbed(t, cluster.Options{Hosts: 2})
				cf := b.register()
				p := b.claim(b.connect(0, 1), cf)
				b.transfer(p.client, p.server, size)
				mend := b.inject(kind, host)
				go func() {
					io.CopyN(p.client, noise(), int64(size))
					p.client.CloseWrite()
				}()
				p.server.SetReadDeadline(time.Now().Add(2500 * time.Millisecond))
				early, _ := io.Copy(io.Discard, p.server)
				mend()
				p.server.SetReadDeadline(time.Now().Add(time.Minute))
				if got := early + must(io.Copy(io.Discard, p.server)); got != int64(size) {
					t.Fatalf("%d of %d bytes arrived", got, size)
				}
				b.check(b.AwaitLeases(b.ctx))
				time.Sleep(time.Second) // The agent grants what it was asked for before it left.
				p.close()
				got := b.complete(cf)
				t.Logf("it counts %d bytes", got)
				if got > 2*size {
					t.Errorf("the coflow counts %d bytes, and only %d were written", got, 2*size)
				}
			})
		}
	}
}
