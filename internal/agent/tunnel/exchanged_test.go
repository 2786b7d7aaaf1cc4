package tunnel_test

import (
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// U10. Neither program has closed yet when the exit's agent restarts.
func TestATunnelThatBreaksWithEveryByteReadFailsNoCoflow(t *testing.T) {
	t.Parallel()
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
