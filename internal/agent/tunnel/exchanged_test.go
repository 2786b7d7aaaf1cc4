package tunnel_test

import (
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Neither program has closed yet when the exit's agent restarts.
func TestATunnelThatBreaksWithEveryByteReadFailsNoCoflow(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U10", Symptom: "broke before all its bytes", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	must(near.Write([]byte("?")))
	must(io.ReadFull(far, make([]byte, 1)))
	must(far.Write([]byte("!")))
	must(io.ReadFull(near, make([]byte, 1)))
	b.check(must(b.Inject(b.ctx, fault.RestartAgent, 1))())
	b.expectReset("the client", near)
	b.sealEntrance()
	b.expectEnd(client.Unverified)
}
