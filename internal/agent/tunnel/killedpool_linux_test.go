package tunnel_test

import (
	"io"
	"net"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// T322. The owner parks the connection as soon as it is reset, so that nothing else is in doubt.
func TestAProgramThatIsKilledInAPoolsBindingMakesNoCompleteCoflow(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	if err := deaths.Watch(); err != nil {
		testenv.Missing(t, err)
	}
	bed := newTestbed(t)
	b := poolbed{bed, bed.openPool(), bed.listenPlain(allowedPort)}
	entrance := b.openOnce()
	near, far := b.connect(entrance, b.target)
	b.finishWell(entrance, near, far) // Both agents watch by now.
	for killed := range 2 {
		b.pool = b.openPool()
		cf := b.register()
		near, far := b.dial(1, cf)
		b.exchange(near, far, 4)
		ends := []*net.TCPConn{near, far}
		testenv.KillWith(t, ends[killed])
		io.Copy(io.Discard, ends[1-killed])
		b.orderAt(tunnel.OpPark, client.Coflow{}, 2)
		b.expectState(cf, client.Unverified, client.Failed)
	}
}
