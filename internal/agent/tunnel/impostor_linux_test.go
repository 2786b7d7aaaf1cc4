package tunnel_test

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// U22.
func TestNoClientSpeaksToAStrangerOnTheAgentsPort(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	stranger := testenv.ListenAs(t, 4242, "127.0.0.1:0")
	address := stranger.Addr().String()
	b.check(os.WriteFile(tunnel.AddressFile(b.Socket(0)), []byte(address), 0o644))
	var reached atomic.Bool
	go func() {
		for conn, err := stranger.Accept(); err == nil; conn, err = stranger.Accept() {
			reached.Store(true)
			conn.Close()
		}
	}()
	for name, call := range map[string]func(context.Context) (any, error){
		"tunnel": func(ctx context.Context) (any, error) {
			return tunnel.Open(ctx, address, tunnel.Request{Ticket: "secret"})
		},
		"pool": func(ctx context.Context) (any, error) { return tunnel.OpenPool(ctx, address) },
		"Go": func(ctx context.Context) (any, error) {
			return b.job.Coflow(ctx, "", func(s *client.Scope) error {
				_, err := s.Connect("h1", allowedPort)
				return err
			})
		},
		"Python at a wildcard": func(context.Context) (any, error) { // GB9
			out, err := b.runBlocks(fmt.Sprintf("import shufflefair\nwith shufflefair.Client(agent=%q).coflow(): pass", strings.Replace(address, "127.0.0.1", "0.0.0.0", 1)))
			return string(out), err
		},
		"Python": func(context.Context) (any, error) {
			out, err := b.runBlocks("import shufflefair\nwith shufflefair.Client().coflow(): pass")
			return string(out), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			if told := fmt.Sprint(call(t.Context())); reached.Load() || !strings.Contains(told, "user 4242 has the port") {
				t.Errorf("the stranger was reached: %v; the caller was told %s", reached.Load(), told)
			}
		})
	}
}

// A program that calls the API itself, as curl does, would send that user its token.
func TestNoOtherUserCanTakeADeadAgentsPort(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U22", Symptom: "another user has listened", Parallel: true}) {
		return
	}
	testenv.Need(t, "python3")
	if os.Geteuid() != 0 {
		testenv.Missing(t, "this test needs root, to act as another user")
	}
	b := newTestbed(t)
	address := netip.MustParseAddrPort(must(b.TunnelAPI(0)))
	must(b.Inject(b.ctx, fault.KillAgent, 0))
	script := fmt.Sprintf("import os, socket; os.setuid(4242); socket.create_server((%q, %d))", address.Addr(), address.Port())
	if exec.CommandContext(b.ctx, "python3", "-c", script).Run() == nil {
		t.Errorf("another user has listened at %v", address)
	}
}
