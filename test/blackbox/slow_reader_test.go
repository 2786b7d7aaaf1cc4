package blackbox

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The reader takes longer than the idle time-out to make room for more bytes. A short flow fits into its buffer as a whole.
func TestASlowReaderKeepsItsCoflow(t *testing.T) {
	testenv.Long(t)
	for _, kind := range []string{"stream", "tunnel"} {
		for _, size := range []int{50_000, 500_000} {
			t.Run(fmt.Sprint(kind, " of ", size), func(t *testing.T) {
				t.Parallel()
				x := newTrial(t, 120*time.Second)
				var c client.Coflow
				var r io.Reader
				if kind == "stream" {
					c = x.registerImpatient("slow")
					r, _ = x.start(c.Ticket, client.Flow{}, "h1", size)
				} else {
					c = x.registerFor(0, "slow", briefIdle)
					_, near, far := x.forward("slow")
					defer far.Close()
					go func() {
						near.Write(make([]byte, size))
						near.Close()
					}()
					r = far
				}
				for began := time.Now(); time.Since(began) < 2*briefIdle; time.Sleep(100 * time.Millisecond) {
					_, err := r.Read(make([]byte, 20))
					x.hosts[1].must(err)
				}
				c, _ = x.Get(x.ctx, c.ID)
				if c.State != client.Active {
					t.Fatalf("its reader reads ten times a second, and the coflow is %v: %s", c.State, c.Reason)
				}
				x.Wait(x.ctx, c.ID)
				c, _ = x.Get(x.ctx, c.ID)
				if c.State != client.Failed {
					t.Errorf("its reader has stopped, and the coflow is %v", c.State)
				}
			})
		}
	}
}
