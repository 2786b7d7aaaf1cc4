package tunnel_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/cluster/pythontest"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestHowAPythonBlockEnds(t *testing.T) {
	t.Parallel()
	pythontest.Endings(t, func(o cluster.Options) (*cluster.Cluster, []string) { return cluster.ForTest(t, o), nil })
}

func TestGosCoflowLeavesNoCoflowWhenItGivesUpInTheQueue(t *testing.T) {
	t.Parallel()
	b := newTestbed(t) // its coflow takes the tenant's one place
	must(b.Admin.Admin().PutTenant(b.ctx, &apiv1.PutTenantRequest{Name: cluster.DefaultTenant, MaxActive: new(uint32(1))}))
	within := func(patience time.Duration, name string) error {
		ctx, cancel := context.WithTimeout(b.ctx, patience)
		defer cancel()
		_, err := b.job.Coflow(ctx, name, func(*client.Scope) error { return nil })
		return err
	}
	if err := within(time.Second, "impatient"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal("it was not queued:", err)
	}
	must(b.job.Cancel(b.ctx, b.coflow.ID, "make room"))
	if err := within(10*time.Second, "next"); err != nil {
		t.Errorf("on an idle cluster the next job got %q, since the one that gave up is %v", err, must(b.job.Find(b.ctx, "", "impatient")).State)
	}
}

// A job that fails closes its connections on the way out, as Go programs do.
func TestGosCoflowResetsWhatAFailedJobHasClosed(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target, arrived := b.listen(allowedPort), make(chan error, 1)
	go func() {
		_, err := io.ReadAll(b.own(must(target.Accept())))
		arrived <- err
	}()
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		conn := must(s.Connect("h1", allowedPort))
		defer conn.Close()
		must(conn.Write(make([]byte, 50_000)))
		time.Sleep(200 * time.Millisecond)
		return errors.New("the disk has failed")
	})
	if <-arrived == nil {
		t.Error("the server read a clean end after a part of the data")
	}
}

// The job goes on with a copy from File, as one does that hands it to a command.
func TestGosCoflowEndsACopyOfAConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, c := range []struct {
		name  string
		job   func(conn *client.Conn, copied *os.File, far *net.TCPConn) error
		whole bool
	}{
		{"the copy stays open", func(conn *client.Conn, copied *os.File, _ *net.TCPConn) error {
			must(copied.WriteString("hello"))
			return errors.Join(conn.CloseWrite(), conn.Close())
		}, true},
		{"both stay open, and block", func(conn *client.Conn, copied *os.File, _ *net.TCPConn) error {
			copied.Fd()
			must(copied.WriteString("hello"))
			return conn.CloseWrite()
		}, true},
		{"the copy reads the answer", func(conn *client.Conn, copied *os.File, far *net.TCPConn) error {
			must(far.Write([]byte("go")))
			must(io.ReadFull(copied, make([]byte, 2)))
			must(copied.WriteString("hello"))
			return errors.Join(copied.Close(), conn.CloseWrite())
		}, true},
		{"the job closes its own, and the copy stays open", func(conn *client.Conn, copied *os.File, _ *net.TCPConn) error {
			must(copied.WriteString("he"))
			conn.Close()
			return nil
		}, false},
		{"the job closes only the copy", func(_ *client.Conn, copied *os.File, _ *net.TCPConn) error {
			must(copied.WriteString("he"))
			return copied.Close()
		}, false},
		{"the job gives the connection up", func(conn *client.Conn, _ *os.File, _ *net.TCPConn) error {
			conn.SetLinger(0)
			return conn.Close()
		}, false},
	} {
		ctx, cancel := context.WithTimeout(b.ctx, 20*time.Second)
		arrived := make(chan string, 1)
		_, err := b.job.Coflow(ctx, "", func(s *client.Scope) error {
			conn := must(s.Connect("h1", allowedPort))
			copied, far := must(conn.File()), b.own(must(target.Accept()))
			t.Cleanup(func() { copied.Close() })
			go func() {
				defer far.Close()
				if text, err := io.ReadAll(far); err == nil {
					arrived <- string(text)
				} else {
					arrived <- "a reset"
				}
			}()
			if c.whole { // The block cannot see what a copy reads.
				defer s.ConfirmReceived()
			}
			return c.job(conn, copied, far)
		})
		want := map[bool]string{true: "hello", false: "a reset"}[c.whole]
		if got := <-arrived; got != want || (err == nil) != c.whole || ctx.Err() != nil {
			t.Errorf("%s: the server got %q, and the call %v", c.name, got, err)
		}
		cancel()
	}
}

// docs/tunnels.md: "give s.DialContext to an http.Transport".
func TestGosCoflowCarriesHTTPS(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	server.Listener.Close()
	server.Listener = b.listen(allowedPort)
	server.StartTLS()
	defer server.Close()
	for _, way := range []string{"left open", "CloseIdleConnections", "DisableKeepAlives"} {
		const rounds = 50
		var failures []error
		for round := range rounds {
			confirms := round%2 == 1
			cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
				web := http.Client{Transport: &http.Transport{
					DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: way == "DisableKeepAlives",
				}}
				if way == "CloseIdleConnections" {
					defer web.CloseIdleConnections()
				}
				answer := must(web.Post("https://h1:8080", "text/plain", strings.NewReader("hello")))
				defer answer.Body.Close()
				if got := must(io.ReadAll(answer.Body)); string(got) != "hello" {
					t.Errorf("the answer is %q", got)
				}
				if confirms { // Only the job can tell TLS's closing message to a closed socket from a lost upload.
					s.ConfirmReceived()
				}
				return nil
			})
			if cf.State != map[bool]client.State{false: client.Unverified, true: client.Complete}[confirms] {
				t.Errorf("%s: with ConfirmReceived %v the coflow is %v: %s", way, confirms, cf.State, cf.Reason)
			}
			if err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) > 0 {
			t.Errorf("%s: %d of %d calls failed after a whole and correct exchange: %v", way, len(failures), rounds, failures[0])
		}
	}
}
