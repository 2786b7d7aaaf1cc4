package tunnel_test

import (
	"io"
	"net"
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

func TestAnAgentWithNoCapabilityResetsAKilledProgramsTunnel(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T322", Symptom: "a clean end", Parallel: true}) || ranWithoutCapabilities(t) {
		return
	}
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listenPlain(allowedPort))
	testenv.KillWith(t, near)
	if _, err := io.ReadAll(far); err == nil {
		t.Error("the server read a clean end")
	}
}
