package tunnel_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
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

// Where systemd does not hold the port, a program that calls it unchecked would send that user its token.
func TestNoOtherUserCanTakeAPortThatNothingHolds(t *testing.T) {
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

// curl calls the API on the Unix socket of h0, as the manual does. The words of a wrapper may come first.
func (b *testbed) curl(path, body string, wrapper ...string) *exec.Cmd {
	testenv.Need(b.T, "curl")
	words := append(wrapper, "curl", "--silent", "--no-buffer", "--noproxy", "*", "--unix-socket", tunnel.APISocket(b.Socket(0)), "http://agent"+path, "--data", body)
	return exec.CommandContext(b.ctx, words[0], words[1:]...)
}

// U22. Where systemd does not hold the port, a stranger can take it. A direct caller never goes there.
func TestADirectCallerReachesOnlyItsAgent(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	call := b.curl("/v1/tunnel", string(must(json.Marshal(b.request()))))
	events := json.NewDecoder(must(call.StdoutPipe()))
	b.check(call.Start())
	defer call.Wait()
	defer call.Process.Kill()
	expect := func(kind tunnel.Kind, code tunnel.Code) (e tunnel.Event) {
		b.check(events.Decode(&e))
		if e.Kind != kind || e.Code != code {
			t.Fatalf("got %+v, and not %s", e, kind)
		}
		return e
	}
	port := expect(tunnel.Listening, "")
	address := net.JoinHostPort(port.Host, strconv.Itoa(port.Port))
	near := b.own(must(net.Dial("tcp", address)))
	must(io.WriteString(near, "hello"))
	must(io.ReadFull(b.own(must(target.Accept())), make([]byte, len("hello"))))
	expect(tunnel.Accepted, "")

	if os.Geteuid() != 0 {
		testenv.Missing(t, "this test needs root, to act as another user")
	}
	if conn, err := stranger.Dial("tcp", address); err == nil { // The reset may come first.
		defer conn.Close()
	}
	expect(tunnel.Refused, tunnel.WrongUser)

	must(b.Inject(b.ctx, fault.KillAgent, 0))
	testenv.Need(t, "python3")
	// It starts in the directory, since the test's own may be closed to other users.
	steal := exec.CommandContext(b.ctx, "python3", "-c", "import os, sys; os.setuid(4242); os.unlink(sys.argv[1])", filepath.Base(tunnel.APISocket(b.Socket(0))))
	steal.Dir = filepath.Dir(b.Socket(0))
	if out, _ := steal.CombinedOutput(); !strings.Contains(string(out), "PermissionError") {
		t.Errorf("another user has removed the socket: %s", out)
	}
}

func TestTheAPIsSocketTakesNoPoolAndNoOtherNetwork(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	pool := b.curl("/v1/pool", "")
	pool.Args = append(pool.Args, "--header", "Upgrade: "+tunnel.PoolProtocol)
	if out := must(pool.Output()); !strings.Contains(string(out), "open it at "+b.api()) {
		t.Errorf("a pool got %s", out)
	}
	if os.Geteuid() != 0 {
		testenv.Missing(t, "this test needs root, for a network namespace")
	}
	testenv.Need(t, "unshare")
	if out := must(b.curl("/v1/hello", "", "unshare", "--net").Output()); !strings.Contains(string(out), "only the host's network") {
		t.Errorf("a container got %s", out)
	}
}
