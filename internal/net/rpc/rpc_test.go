package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const pingAfter = 2 * time.Second

// serve returns the client's end of a connection to a server, and how the server ends.
func serve(t *testing.T, h http.HandlerFunc) (net.Conn, <-chan error) {
	return serveExpress(t, func(*wire.Call, Answer) (func(), bool) { return nil, false }, h)
}

func serveExpress(t *testing.T, fastPath FastPath, h http.HandlerFunc) (net.Conn, <-chan error) {
	near, far := net.Pipe()
	ended := make(chan error, 1)
	pool := budget.NewPool(16<<20, 0)
	limits := Limits{MaxFrame: 1 << 20, Claim: func() budget.Claim { return pool.Claim(nil) }}
	go func() { ended <- Serve(t.Context(), far, fastPath, h, limits) }()
	return near, ended
}

func post(ctx context.Context, c *Client, path, body string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://anywhere"+path, strings.NewReader(body))
	request.Header["Note"] = []string{"a", "b"}
	response, err := c.RoundTrip(request)
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, response.Header["Note"], string(text)), err
}

func TestEachCallGetsItsOwnAnswerWhateverTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := serve(t, func(w http.ResponseWriter, r *http.Request) {
			delay, _ := time.ParseDuration(r.URL.Path[1:])
			time.Sleep(delay)
			w.Header()["Note"] = r.Header["Note"]
			w.WriteHeader(http.StatusTeapot)
			_, _ = io.Copy(w, r.Body)
		})
		c := NewClient(t.Context(), conn, pingAfter)
		var calls sync.WaitGroup
		for i := range 200 {
			calls.Go(func() {
				began := time.Now()
				delay := time.Duration(200-i) * time.Second
				body := strings.Repeat("x", i*i)
				got, err := post(t.Context(), c, "/"+delay.String(), body)
				if got != "418 [a b]"+body || time.Since(began) != delay {
					t.Errorf("call %d got %.20q, %v after %v", i, got, err, time.Since(began))
				}
			})
		}
		calls.Wait()
	})
}

func TestGivingUpOrHangingUpEndsTheHandlersContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		conn, _ := serve(t, func(_ http.ResponseWriter, r *http.Request) {
			running.Add(1)
			<-r.Context().Done()
			running.Add(-1)
		})
		c := NewClient(t.Context(), conn, pingAfter)
		go post(t.Context(), c, "/stays", "")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := post(ctx, c, "/leaves", "")
		synctest.Wait()
		if !errors.Is(err, context.DeadlineExceeded) || running.Load() != 1 || c.Broken() {
			t.Fatalf("after giving up: %v, with %d handlers running", err, running.Load())
		}
		_ = conn.Close()
		synctest.Wait()
		if running.Load() != 0 || !c.Broken() {
			t.Fatalf("after hanging up, %d handlers run", running.Load())
		}
	})
}

func TestFastCallsAreAnsweredOrAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var abandoned atomic.Int32
		conn, _ := serveExpress(t, func(request *wire.Call, answer Answer) (func(), bool) {
			echo := func() { answer(func() wire.Call { return wire.Call{Status: http.StatusAccepted, Body: request.Body} }) }
			switch request.Path {
			case "/now":
				echo()
			case "/later":
				time.AfterFunc(time.Minute, echo)
			case "/ordinary":
				return nil, false
			}
			return func() { abandoned.Add(1); echo() }, true
		}, func(http.ResponseWriter, *http.Request) {})
		c := NewClient(t.Context(), conn, pingAfter)
		go post(t.Context(), c, "/never", "")
		for path, want := range map[string]string{"/now": "202 []x", "/later": "202 []x", "/ordinary": "200 []"} {
			if got, err := post(t.Context(), c, path, "x"); got != want {
				t.Errorf("%s gave %q, %v", path, got, err)
			}
		}
		aborted := make(chan struct{})
		time.AfterFunc(time.Second, func() { close(aborted) })
		_, err := c.Call(t.Context(), aborted, wire.Call{Path: "/never"})
		synctest.Wait()
		if err == nil || abandoned.Load() != 1 {
			t.Fatalf("a recall gave %v, with %d abandoned", err, abandoned.Load())
		}
		_ = conn.Close()
		synctest.Wait()
		if abandoned.Load() != 2 {
			t.Errorf("after hanging up, %d are abandoned", abandoned.Load())
		}
	})
}

func TestHalfAnAnswerIsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "half")
			panic(http.ErrAbortHandler)
		})
		if got, err := post(t.Context(), NewClient(t.Context(), conn, pingAfter), "/", ""); got != "502 []" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestASilentServerIsGivenUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		began := time.Now()
		if _, err := post(t.Context(), NewClient(t.Context(), near, pingAfter), "/", ""); err == nil || time.Since(began) != 2*pingAfter {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestAClientThatNeverReadsIsHeldUpAndThenDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answer = 10_000
		conn, ended := serve(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, answer)) })
		var id uint64
		for ; id < 10_000; id++ {
			if _, err := conn.Write(wire.AppendFrame(nil, frameRequest, (&wire.Call{ID: id}).Append)); err != nil {
				break
			}
			synctest.Wait()
		}
		if err := <-ended; err == nil || id*answer > 2*backlog {
			t.Errorf("the server took %d calls, and ended with %v", id, err)
		}
	})
}

func FuzzFrames(f *testing.F) {
	call := &wire.Call{ID: 1, Path: "/a", Status: 200, Headers: []wire.CallHeader{{Name: "a", Value: "b"}}, Body: []byte("body")}
	var conversation []byte
	for _, frameType := range []byte{frameRequest, frameResponse, frameCancel, framePing, 99, frameRequest} {
		conversation = wire.AppendFrame(conversation, frameType, call.Append)
		f.Add(conversation)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		synctest.Test(t, func(t *testing.T) {
			toServer, ended := serve(t, func(http.ResponseWriter, *http.Request) {})
			near, toClient := net.Pipe()
			c := NewClient(t.Context(), near, pingAfter)
			for _, conn := range []net.Conn{toServer, toClient} {
				go io.Copy(io.Discard, conn)
				_, _ = conn.Write(data)
			}
			time.Sleep(silenceLimit)
			if <-ended == nil || !c.Broken() {
				t.Error("an end outlived its silent peer")
			}
		})
	})
}
