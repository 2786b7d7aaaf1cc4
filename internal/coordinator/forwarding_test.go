package coordinator

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestCallsHeldThroughAnElectionShareAFewDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		c := &Coordinator{options: Options{Dial: func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			<-t.Context().Done()
			return nil, net.ErrClosed
		}}}
		transport := c.newMemberTransport()
		for range 1000 {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://leader:1/", nil)
			go transport.RoundTrip(request)
		}
		synctest.Wait()
		if n := dials.Load(); n == 0 || n > 10 {
			t.Errorf("%d dials", n)
		}
	})
}
