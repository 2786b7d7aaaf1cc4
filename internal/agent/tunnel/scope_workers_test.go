package tunnel_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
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

func (b tlsbed) callInTurn(w worker, wrap func(net.Conn) net.Conn) (calls int) {
	job := func(s *client.Scope) error {
		for range 3 {
			conn, err := s.DialContext(b.ctx, "tcp", "h1:8080")
			if err != nil {
				return err
			}
			conn, calls = wrap(conn), calls+1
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
	}
	b.expectOnlyTheWordCompletes("in turn", job)
	return calls
}

// QD3 and VD2.
func TestALibrarysUnchangedCallsInTurnFailNoBlock(t *testing.T) {
	t.Parallel()
	for name, w := range map[string]worker{"in clear": {}, "in TLS": {tls: true}, "after its handshake": {tls: true, shakesHandsFirst: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newTLSbed(t)
			ends := b.serveInTurn(w)
			for range b.callInTurn(w, func(c net.Conn) net.Conn { return c }) {
				b.check(<-ends)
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
	for range b.callInTurn(w, func(c net.Conn) net.Conn { return wholeWhenClosed{c.(*client.Conn)} }) {
		b.check(<-ends)
	}
}

// VD1 in Go. A stream with no marks follows the answer to CONNECT.
func TestAnAnswerToConnectEndsNoLaterUploadOfAFailedGoJob(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	end := make(chan error, 1)
	go func() {
		far := must(target.Accept())
		far.Read(make([]byte, 1000))
		io.WriteString(far, "HTTP/1.1 200 OK\r\n\r\n")
		end <- <-endOf(far)
	}()
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near := must(s.DialContext(b.ctx, "tcp", "h1:8080"))
		must(io.WriteString(near, "CONNECT store:9000 HTTP/1.1\r\n\r\n"))
		must(near.Read(make([]byte, 100)))
		must(io.WriteString(near, "half"))
		near.Close()
		if read := <-end; !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("the server read to %v, want a reset", read)
		}
		return errJob
	})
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
			b.check(near.CloseWrite())
		}
		resume := b.pause(1)
		time.AfterFunc(12*time.Second, func() { resumed <- resume() })
		return nil
	})
	b.check(errors.Join(err, <-resumed))
}

// QF6. The server has hung up, so its kernel resets the connection when the closing message comes.
func TestALibrarysClosingMessageToAServerThatHasHungUpFailsNoBlock(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for _, wrap := range []func(*client.Conn) net.Conn{
		func(c *client.Conn) net.Conn { return c }, func(c *client.Conn) net.Conn { return wholeWhenClosed{c} },
	} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			raw, far := b.dial(s, true)
			near := tls.Client(wrap(raw), &tls.Config{InsecureSkipVerify: true})
			go near.Handshake()
			must(far.Write([]byte{1}))
			far.NetConn().Close()
			must(near.Read(make([]byte, 1)))
			near.Close()
			return nil
		})
		if err != nil || cf.State != client.Unverified {
			t.Errorf("the call gave %v, and its coflow is %v", err, cf.State)
		}
	}
}

// QF8.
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
		return errors.Join(endTLS(near), resume())
	})
	b.check(err)
}

// QG3. The server works on the first upload for as long as it likes, while the job waits on the second connection.
func TestASlowSerialServerThatAwaitsNoEndFailsNoBlock(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	b.expectBlockSucceeds(client.Unverified, func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		b.check(errors.Join(near.CloseWrite(), near.Close()))
		time.AfterFunc(9*time.Second, func() {
			far.Close()
			next := must(target.Accept())
			next.Write([]byte{1})
			endOf(next)
		})
		near = must(s.Connect("h1", allowedPort))
		must(near.Read(make([]byte, 1)))
		return near.CloseWrite()
	})
}
