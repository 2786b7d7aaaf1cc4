package tunnel_test

import (
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U10. Neither program has closed yet when the exit's agent restarts.
func TestATunnelThatBreaksWithEveryByteReadFailsNoCoflow(t *testing.T) {
	t.Parallel()
	t.Run("after an answer", func(t *testing.T) { breakAfterExchange(t, false) })
	t.Run("after its end", func(t *testing.T) {
		if !testenv.ExpectedToFail(t, testenv.Bug{ID: "U10", Symptom: "broke before all its bytes"}) {
			breakAfterExchange(t, true)
		}
	})
}

func breakAfterExchange(t *testing.T, serverEnds bool) {
	b := newTestbed(t)
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write([]byte("?")))
	must(io.ReadFull(far, make([]byte, 1)))
	must(far.Write([]byte("!")))
	must(io.ReadFull(near, make([]byte, 1)))
	if serverEnds {
		b.check(far.CloseWrite())
		must(io.ReadAll(near))
	}
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 1))())
	b.sealEntrance()
	b.expectEnd(client.Unverified)
}
