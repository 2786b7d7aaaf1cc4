package tunnel_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A worker is a way in which a server with one worker takes its connections.
type worker struct{ tls, shakesHandsFirst bool }

// An unbuffered connection keeps TLS from reading ahead, which OpenSSL does not do either.
type unbuffered struct{ net.Conn }

func (c unbuffered) Read(p []byte) (int, error) { return c.Conn.Read(p[:min(len(p), 1)]) }

// serveInTurn echoes on one connection at a time, and tells how each has ended.
func (b tlsbed) serveInTurn(w worker) <-chan error {
	accepted, ends := make(chan net.Conn, 10), make(chan error, 10)
	go func() {
		defer close(accepted)
		for conn, err := b.target.Accept(); err == nil; conn, err = b.target.Accept() {
			if w.tls {
				conn = tls.Server(endless{unbuffered{conn}}, b.server)
			}
			if w.shakesHandsFirst {
				conn.(*tls.Conn).Handshake()
			}
			accepted <- conn
		}
	}()
	go func() {
		for conn := range accepted {
			_, err := io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn})
			conn.Close()
			ends <- err
		}
	}()
	return ends
}

func (b tlsbed) callInTurn(w worker, wrap func(net.Conn) net.Conn) error {
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		s.AcceptBroken()
		for range 3 {
			conn, err := s.DialContext(b.ctx, "tcp", "h1:8080")
			if err != nil {
				return nil
			}
			conn = wrap(conn)
			if w.tls {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			conn.Write([]byte{1})
			_, err = conn.Read(make([]byte, 1))
			if err := errors.Join(err, conn.Close()); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

// QD3, VD2 and VD3. A try that fails after an answer makes the same calls.
func TestAServerThatWaitsForAHeldEndGetsAResetAndItsJobAnError(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, w := range map[string]worker{"in clear": {}, "in TLS": {tls: true}, "after its handshake": {tls: true, shakesHandsFirst: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTLSbed(t)
			ends := b.serveInTurn(w)
			err := b.callInTurn(w, func(c net.Conn) net.Conn { return c })
			if read := <-ends; err == nil || !strings.Contains(err.Error(), "call CloseWrite") || !errors.Is(read, syscall.ECONNRESET) {
				t.Errorf("the call gave %v, and the server read to %v", err, read)
			}
		})
	}
}

type wholeWhenClosed struct{ *client.Conn }

func (c wholeWhenClosed) Close() error { return errors.Join(c.CloseWrite(), c.Conn.Close()) }

func TestALibrarysCallsInTurnShareAServerWithOneWorker(t *testing.T) {
	t.Parallel()
	b, w := newTLSbed(t), worker{tls: true}
	ends := b.serveInTurn(w)
	b.check(b.callInTurn(w, func(c net.Conn) net.Conn { return wholeWhenClosed{c.(*client.Conn)} }))
	for range 3 {
		b.check(<-ends)
	}
}

// VD1 in Go.
func TestAnAnswerToConnectEndsNoFailedGoJobsStream(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, connect := range map[string]func(*client.Scope) io.Closer{
		"by hand": func(s *client.Scope) io.Closer {
			near := must(s.DialContext(b.ctx, "tcp", "h1:8080"))
			must(io.WriteString(near, "CONNECT store:9000 HTTP/1.1\r\n\r\n"))
			must(near.Read(make([]byte, 100)))
			return near
		},
		"by net/http": func(s *client.Scope) io.Closer {
			web := http.Transport{DialContext: s.DialContext}
			return must(web.RoundTrip(must(http.NewRequest(http.MethodConnect, "http://h1:8080", nil)))).Body
		},
	} {
		end := make(chan error, 1)
		go func() {
			far := must(target.Accept())
			far.Read(make([]byte, 1000))
			io.WriteString(far, "HTTP/1.1 200 OK\r\n\r\n")
			end <- <-endOf(far)
		}()
		_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			connect(s).Close()
			time.Sleep(300 * time.Millisecond) // A clean end would reach the server in this time.
			return errJob
		})
		if read := <-end; !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("%s: the server read to %v, want a reset", name, read)
		}
	}
}

// QF3.
func TestAPauseOfTheFarAgentFailsNoFetchesWhoseServersHaveClosed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	target, resumed := b.listen(allowedPort), make(chan error)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		for range 2 {
			near, far := b.uploadPart(s, target)
			far.Close()
			must(io.ReadAll(near))
		}
		resume := b.pause(1)
		time.AfterFunc(12*time.Second, func() { resumed <- resume() })
		return nil
	})
	b.check(errors.Join(err, <-resumed))
}

// QF6.
func TestAServerThatHasAnsweredAndClosedIsSentNoClosingMessage(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.upload(s, true)
		must(far.Write([]byte{1}))
		far.NetConn().Close()
		must(io.ReadAll(near))
		return near.CloseWrite()
	})
	b.check(err)
}

func TestAWrapperSendsNoClosingMessageToAServerThatHasClosed(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		raw, far := b.dial(s, true)
		near := tls.Client(wholeWhenClosed{raw}, &tls.Config{InsecureSkipVerify: true})
		go near.Handshake()
		must(far.Write([]byte{1}))
		far.NetConn().Close()
		must(io.ReadAll(near))
		return near.Close()
	})
	b.check(err)
}

// QF8. The block cannot tell this server from one that has closed out of its agent's sight.
func TestConfirmReceivedExcusesAFetchThatWasReadToItsEnd(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	var end <-chan error
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		must(0, far.CloseWrite())
		must(io.ReadAll(near))
		end = endOf(far)
		near, far = b.uploadPart(s, target)
		endOf(far)
		s.ConfirmReceived()
		return near.CloseWrite()
	})
	if read := <-end; err != nil || !errors.Is(read, syscall.ECONNRESET) {
		t.Errorf("the call gave %v, and the server read to %v", err, read)
	}
}

// QF9.
func TestAHeartbeatHoldsUpNoGoBlock(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		for range 2 {
			near, far := b.uploadPart(s, target)
			endOf(far)
			go io.Copy(struct{ io.Writer }{near}, trickle{})
		}
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "call CloseWrite") {
		t.Error("the call gave", err)
	}
}

// QG2. TLS gives its closing message 5 s.
func TestTheCloseWriteOfTLSWaitsForNoAgent(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.upload(s, false)
		must(far.Write([]byte{1}))
		must(near.Read(make([]byte, 1)))
		endOf(far)
		resume := b.pause(1)
		return errors.Join(near.CloseWrite(), resume())
	})
	b.check(err)
}

func TestASlowSerialServerThatAwaitsNoEndFailsNoBlock(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "QG3", Symptom: "was waiting for its end", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	target := b.listen(allowedPort)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		near.Close()
		go io.ReadAll(must(s.Connect("h1", allowedPort)))
		b.awaitReset(far) // The server works on the first upload meanwhile.
		return nil
	})
	b.check(err)
}

func TestALibrarysUnchangedCallsInTurnFailNoBlock(t *testing.T) {
	t.Parallel()
	for id, w := range map[string]worker{"QD3": {tls: true}, "VD2": {tls: true, shakesHandsFirst: true}} {
		t.Run(id, func(t *testing.T) {
			if testenv.ExpectedToFail(t, testenv.Bug{ID: id, Symptom: "was waiting for its end", Parallel: true}) {
				return
			}
			b := newTLSbed(t)
			b.serveInTurn(w)
			b.check(b.callInTurn(w, func(c net.Conn) net.Conn { return c }))
		})
	}
}
