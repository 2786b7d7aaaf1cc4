package tunnel_test

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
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

func TestAnAgentThatSeesNoDeathsVouchesForNoEnd(t *testing.T) {
	t.Parallel()
	if ranBlind(t) {
		return
	} else if !deaths.MayGoUnseen() {
		testenv.Missing(t, "only root's tests distrust ends")
	}
	b := newTestbed(t)
	target := b.listenPlain(allowedPort)
	entrance := b.openOnce()
	near, far := b.connect(entrance, target)
	b.finishWell(entrance, near, far)
	b.expectUnverified(b.coflow)

	go func() {
		for far, err := target.Accept(); err == nil; far, err = target.Accept() {
			endOf(far)
		}
	}()
	for python, reads := range map[string]bool{"pass": false, "s.recv(1)": true, "s.recvmsg(1)": true} {
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			conn := must(s.Connect("h1", allowedPort))
			b.check(conn.CloseWrite())
			if reads {
				must(io.ReadAll(conn))
			}
			return nil
		})
		if (err != nil) != reads || reads && !strings.Contains(err.Error(), "CAP_PERFMON") {
			t.Errorf("a Go job that reads the end (%v) gave %v", reads, err)
		}
		out, err := b.runBlocks("import shufflefair\nwith shufflefair.Client().coflow() as c, c.connect('h1', 8080) as s: s.sendall(b'part'); s.shutdown(1); " + python)
		if (err != nil) != reads || reads && !strings.Contains(string(out), "CAP_PERFMON") {
			t.Errorf("a Python job with %q gave %v: %s", python, err, out)
		}
	}
}

// QH7.
func TestAForwardVouchesForNoEndThatMayBeADeath(t *testing.T) {
	t.Parallel()
	if ranBlind(t) {
		return
	} else if !deaths.MayGoUnseen() {
		testenv.Missing(t, "only root's tests distrust ends")
	}
	b := newTestbed(t)
	target := b.listenPlain(allowedPort)
	address, interrupt := b.forward("h0", client.Unverified)
	b.uploadThrough(address, target)
	interrupt()

	entrance := b.openOnce()
	b.uploadThrough(entrance.Address, target)
	b.expect(entrance, tunnel.Accepted, "")
	if end := must(entrance.Next()); !end.ClientUnwitnessed {
		t.Errorf("nothing says that the client's agent is blind: %+v", end)
	}
}
