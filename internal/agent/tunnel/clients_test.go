package tunnel_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The package is tested as pip installs it.
func TestThePythonPackage(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if exec.Command("python3", "-m", "pip", "--version").Run() != nil {
		testenv.Missing(t, "install Python and pip to run this test")
	}
	installed := t.TempDir()
	if out, err := exec.Command("python3", "-m", "pip", "install", "--quiet", "--target", installed, "../../../python").CombinedOutput(); err != nil {
		t.Fatalf("installing: %v\n%s", err, out)
	}
	b := newTestbed(t)
	tests := exec.CommandContext(b.ctx, "python3", "-B", "-W", "error::ResourceWarning", "../../../python/tests/test_cluster.py", "-v")
	tests.Env = append(os.Environ(), "PYTHONPATH="+installed, "TEST_SERVER_IP="+b.targetIP(),
		"SHUFFLEFAIR_AGENT="+b.Socket(0), "SHUFFLEFAIR_TOKEN_FILE=", "SHUFFLEFAIR_TOKEN="+b.Secrets.TenantTokens[cluster.DefaultTenant])
	out, err := tests.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
	}
}

func TestTheGoClientsCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	expect := func(name string, want client.State) {
		t.Helper()
		if got := must(b.job.Find(b.ctx, "", name)); got.State != want {
			t.Errorf("coflow %s is %v, want %v", name, got.State, want)
		}
	}
	_, err := b.job.Coflow(b.ctx, "refused", func(s *client.Scope) error {
		conn, err := s.Connect("h1", allowedPort) // The refusal can overtake the dial.
		if err != nil {
			return err
		}
		_ = conn.CloseWrite() // The refusal can overtake this too.
		return nil
	})
	if broken, _ := errors.AsType[*client.TunnelError](err); broken == nil || broken.Code != "target_failed" {
		t.Errorf("with no server: %v", err)
	}
	expect("refused", client.Cancelled)
	must(b.job.Coflow(b.ctx, "empty", func(*client.Scope) error { return nil }))

	target := b.listen(allowedPort)
	payload := noise(1 << 20)
	arrived := make(chan error, 3)
	serve := func() {
		conn := must(target.Accept())
		defer conn.Close()
		got, err := io.ReadAll(conn)
		if err == nil && !bytes.Equal(got, payload) {
			err = errors.New("a clean end after the wrong bytes")
		}
		arrived <- err
	}
	cf := must(b.job.Coflow(b.ctx, "fan-out", func(s *client.Scope) error {
		for i := range 3 {
			go serve()
			conn := must(s.Connect("h1", allowedPort))
			must(conn.Write(payload))
			must(0, conn.CloseWrite())
			if i == 0 {
				conn.Close()
			}
		}
		return nil
	}))
	if len(arrived) != 3 || errors.Join(<-arrived, <-arrived, <-arrived) != nil || cf.State != client.Complete {
		t.Fatalf("the call returned before all had arrived whole: %+v", cf)
	}
	b.check(cluster.AwaitFinalCounts(b.ctx, b.job))
	if final := must(b.job.Get(b.ctx, cf.ID)); final.Service != 3<<20 || cf.Service > final.Service || cf.Service < final.Service && !cf.ServiceIsLowerBound {
		t.Errorf("the call gave %+v, and the final count is %d", cf, final.Service)
	}

	_, err = b.job.Coflow(b.ctx, "failed", func(s *client.Scope) error {
		near := must(s.Connect("h1", allowedPort))
		must(near.Write([]byte{1}))
		far := b.own(must(target.Accept()))
		must(far.Read(make([]byte, 1)))
		go func() { _, err := io.ReadAll(far); arrived <- err }()
		return io.ErrNoProgress
	})
	if far := <-arrived; err != io.ErrNoProgress || !errors.Is(far, syscall.ECONNRESET) {
		t.Errorf("a job that failed gave %v, and its server saw %v", err, far)
	}
	expect("failed", client.Cancelled)

	go http.Serve(target, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	must(b.job.Coflow(b.ctx, "http", func(s *client.Scope) error {
		web := http.Client{Transport: &http.Transport{DialContext: s.DialContext}}
		answer := must(web.Post("http://"+net.JoinHostPort("h1", "8080"), "text/plain", strings.NewReader("hello")))
		defer answer.Body.Close()
		if got := must(io.ReadAll(answer.Body)); string(got) != "hello" {
			t.Errorf("the answer is %q", got)
		}
		return nil
	}))
}
