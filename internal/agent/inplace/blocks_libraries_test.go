package inplace_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
)

const http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"

// goJobs are those that a Go block on h0 can be told to run.
var goJobs = map[string]func(*client.Scope) error{
	"outlive": outliveServerInGo,
	"spare dial": func(s *client.Scope) error {
		go s.DialContext(context.Background(), "tcp", "h1:8080")
		_, err := io.ReadAll(os.Stdin)
		fmt.Println("returning")
		return err
	},
	"HTTP/2": func(s *client.Scope) error {
		conn := must(s.DialContext(context.Background(), "tcp", "h1:8080"))
		must(io.WriteString(conn, http2Preface))
		conn.Close()
		fmt.Println("closed")
		_, err := io.ReadAll(os.Stdin)
		return err
	},
	"HTTPS": func(s *client.Scope) error {
		for i := range 16 {
			web := http.Client{Transport: &http.Transport{
				DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
			}}
			must(io.ReadAll(must(web.Post("https://h1:8080", "text/plain", strings.NewReader("hello"))).Body))
			if i%2 == 1 {
				web.CloseIdleConnections()
			}
		}
		return nil
	},
	"HTTPS with no keep-alive": func(s *client.Scope) error {
		web := http.Client{Transport: &http.Transport{DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
		for range 8 {
			must(io.ReadAll(must(web.Post("https://h1:8080", "text/plain", strings.NewReader("hello"))).Body))
		}
		return nil
	},
}

// withWord is added to a job's name for one that also calls ConfirmReceived.
const withWord = ", with its word"

var endingsByWord = map[string]string{"": "unverified", withWord: "complete"}

func init() {
	for _, name := range []string{"HTTP/2", "HTTPS"} {
		goJobs[name+withWord] = func(s *client.Scope) error {
			defer s.ConfirmReceived()
			return goJobs[name](s)
		}
	}
}

func (b *testbed) startGoJob(name string) block {
	must(b.caller(1).InPlace(b.ctx))
	return b.startBlock([]string{must(os.Executable()), name})
}

func (k block) expectEnding(want string) {
	k.Helper()
	k.input.Close()
	if out := string(must(io.ReadAll(k.output))); k.command.Wait() != nil || !strings.HasSuffix(out, want+"\n") {
		k.Errorf("the block did not end %s: %s", want, out)
	}
}

// An http.Transport lets a dial run on when another connection has served its request.
func TestALibrarysSpareDialFailsNoGoBlock(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2, Faulty: true})
	must(b.caller(1).InPlace(b.ctx))
	b.startBlock([]string{must(os.Executable())}).echo(true, func() {})
	b.check(syscall.Kill(b.AgentPID(1), syscall.SIGSTOP))
	k := b.startBlock([]string{must(os.Executable()), "spare dial"})
	conn := k.accept(true)
	b.check(k.input.Close())
	must(k.output.ReadString('\n'))
	time.Sleep(100 * time.Millisecond)
	b.check(syscall.Kill(b.AgentPID(1), syscall.SIGCONT))
	if _, err := io.ReadAll(conn); err != nil {
		t.Error(err)
	}
	b.check(conn.Close())
	k.expectEnding("complete")
}

// A gRPC server pings and updates windows whenever it likes.
func TestALateFrameOfHTTP2FailsNoGoBlock(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for word, want := range endingsByWord {
		k := b.startGoJob("HTTP/2" + word)
		conn := k.accept(true)
		must(k.output.ReadString('\n'))
		must(io.WriteString(conn, "\x00\x00\x08\x06\x00\x00\x00\x00\x00any ping"))
		time.Sleep(300 * time.Millisecond)
		b.check(k.input.Close())
		if _, err := io.ReadAll(conn); err != nil {
			t.Error(err)
		}
		b.check(conn.Close())
		k.expectEnding(want)
	}
}

func TestHTTPSCompletesAGoBlockOnlyByTheJobsWord(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	server.Listener.Close()
	server.Listener = b.servers[1]
	server.StartTLS()
	defer server.Close()
	for word, want := range endingsByWord {
		b.startGoJob("HTTPS" + word).expectEnding(want)
	}

	// The closing message may meet a server that has hung up, and the coflow is then unverified.
	k := b.startGoJob("HTTPS with no keep-alive")
	if out := must(io.ReadAll(k.output)); k.command.Wait() != nil {
		t.Errorf("the block has failed: %s", out)
	}
}
