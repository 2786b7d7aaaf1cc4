package streams_test

import (
	"errors"
	"testing"

	"github.com/shufflefair/shufflefair/client"
)

// A task dies after its last byte, and its coflow completes before the retry has reached the host.
func TestAListenerTakesARetryOfACompleteCoflow(t *testing.T) {
	t.Parallel()
	for name, sameListener := range map[string]bool{"it has listened all along": true, "it comes after the completion": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			c, from, to := s.register("ann"), s.on(0), s.on(1)
			l, err := to.Listen(s.ctx, c.Ticket)
			s.check(err)
			deliver := func(attempt uint32) {
				w, err := from.Send(s.ctx, c.Ticket, client.Flow{Attempt: attempt}, "h1")
				s.check(err)
				_, err = w.Write([]byte("hello"))
				s.check(err)
				closed := start(w.Close)
				r, err := l.Accept()
				s.check(err)
				s.check(errors.Join(<-drain(r), <-closed))
			}
			deliver(0)
			if !sameListener {
				l.Close()
			}
			_, err = s.Client("ann", 0).SealAndWait(s.ctx, c.ID, client.FirstFlows(1))
			s.check(err)
			settle()
			if !sameListener {
				l, err = to.Listen(s.ctx, c.Ticket)
				s.check(err)
			}
			deliver(1)
			if _, err := l.Accept(); !errors.Is(err, client.ErrCoflowEnded) {
				t.Errorf("after the retry Accept returned %v", err)
			}
		})
	}
}
