package tunnel_test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel/deaths"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestAKilledProgramsTunnelIsReset(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	if err := deaths.Watch(); err != nil {
		testenv.Missing(t, err)
	}
	for killed, name := range []string{"the client", "the server"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t)
			target := b.listenPlain(allowedPort)
			entrance := b.open(b.request())
			near, far := b.connect(entrance, target)
			ends := []*net.TCPConn{near, far}
			must(ends[killed].Write([]byte("half")))
			must(io.ReadFull(ends[1-killed], make([]byte, 4)))
			testenv.KillWith(t, ends[killed])
			b.expectReset("its peer", ends[1-killed])
			must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true}))
			b.expectFailure("has died")
		})
	}
}

// Such an agent cannot tell a killed program's end from any other, so the peer reads what it would in TCP.
func TestAKillThatNoAgentSeesMakesNoCompleteCoflow(t *testing.T) {
	t.Parallel()
	if ranWithoutCapabilities(t) {
		return
	}
	b := newTestbed(t)
	target := b.listenPlain(allowedPort)
	near, far := b.connect(b.open(b.request()), target)
	testenv.KillWith(t, near)
	<-endOf(far)
	b.expectState(b.coflow, allRead, client.Failed) // An ordinary user may have the capabilities.

	cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		b.check(near.CloseWrite())
		must(io.ReadAll(far))
		must(io.WriteString(far, "half"))
		testenv.KillWith(t, far)
		_, _ = io.ReadAll(near)
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "ConfirmReceived") || cf.State == client.Complete {
		t.Errorf("a block whose server was killed gave %v, and its coflow is %v", err, cf.State)
	}
}
