package tunnel_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A tlsbed has a strict server of TLS, whose session tickets follow the handshake, as OpenSSL's do.
type tlsbed struct {
	*testbed
	target net.Listener
	server *tls.Config
}

func newTLSbed(t *testing.T) tlsbed {
	b := newTestbed(t)
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	return tlsbed{b, b.listen(allowedPort), &tls.Config{Certificates: certified.TLS.Certificates, ClientAuth: tls.RequestClientCert}}
}

func (b tlsbed) dial(s *client.Scope, library bool) (near *client.Conn, far *tls.Conn) {
	if library {
		near = must(s.DialContext(b.ctx, "tcp", "h1:8080")).(*client.Conn)
	} else {
		near = must(s.Connect("h1", allowedPort))
	}
	return near, tls.Server(endless{b.own(must(b.target.Accept()))}, b.server)
}

// upload returns once the server has read a byte, and its tickets have arrived.
func (b tlsbed) upload(s *client.Scope, library bool) (near, far *tls.Conn) {
	raw, far := b.dial(s, library)
	near = tls.Client(raw, &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)})
	go far.Handshake()
	must(near.Write([]byte{1}))
	must(far.Read(make([]byte, 1)))
	b.awaitBytes(raw)
	return near, far
}

// endTLS ends a stream in TLS, and then the connection below it.
func endTLS(conn *tls.Conn) error {
	return errors.Join(conn.CloseWrite(), conn.NetConn().(*client.Conn).CloseWrite())
}

func (b tlsbed) awaitBytes(conn *client.Conn) { b.awaitUnread(conn.TCPConn, 1) }

// GB2.
func TestSessionTicketsAreNoAnswerToAGoJob(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	const pause = 200 * time.Millisecond
	for name, c := range map[string]struct{ library, timesOut, retries bool }{
		"it times out and is retried":          {timesOut: true, retries: true},
		"it is closed and retried":             {retries: true},
		"a library's times out and is retried": {library: true, timesOut: true, retries: true},
		"a library's times out":                {library: true, timesOut: true},
	} {
		var first <-chan error
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.upload(s, c.library)
			first = endOf(far.NetConn().(endless).Conn)
			if c.timesOut {
				must(0, near.SetReadDeadline(time.Now().Add(pause)))
			} else {
				time.AfterFunc(pause, func() { near.Close() })
			}
			_, err := near.Read(make([]byte, 1))
			near.Close()
			if !c.retries {
				time.Sleep(pause) // A clean end would reach the server in this time.
				return err
			}
			near, far = b.upload(s, false)
			endOf(far)
			return endTLS(near)
		})
		if read := <-first; err == nil || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("%s: the call gave %v, and the first server read to %v", name, err, read)
		}
	}
}

// GB3. TLS writes no closing message during its handshake, or while a write has not returned.
func TestTLSThatIsClosedWithNoClosingMessageFailsNoGoBlock(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for name, job := range map[string]func(*client.Scope){
		"in its handshake": func(s *client.Scope) {
			raw, far := b.dial(s, true)
			endOf(far)
			must(0, raw.SetReadDeadline(time.Now()))
			near := tls.Client(raw, &tls.Config{InsecureSkipVerify: true})
			_ = near.Handshake()
			must(0, raw.SetReadDeadline(time.Time{}))
			b.awaitBytes(raw)
			near.Close()
		},
		"after it": func(s *client.Scope) {
			near, far := b.upload(s, true)
			endOf(far)
			near.NetConn().Close()
		},
	} {
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			job(s)
			time.Sleep(200 * time.Millisecond) // The block finds the server's bytes in this time.
			return nil
		})
		if err != nil {
			t.Errorf("closed %s: %v", name, err)
		}
	}
}

// GB6.
func TestALibrarysAnsweredUploadEndsWithTheClosingMessageOfTLS(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	var end <-chan error
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.upload(s, true)
		must(far.Write([]byte{1}))
		must(near.Read(make([]byte, 1)))
		end = endOf(far)
		return near.Close()
	})
	if read := <-end; err != nil || read != nil {
		t.Errorf("the call gave %v, and the server read to %v", err, read)
	}
}

func TestAConnectionThatNetHTTPClosesEndsBeforeItsJob(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	closed := make(chan struct{}, 2)
	server := http.Server{TLSConfig: b.server, Handler: http.NotFoundHandler(), ConnState: func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			closed <- struct{}{}
		}
	}}
	go server.ServeTLS(b.target, "", "")
	for _, http2 := range []bool{false, true} {
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			web := http.Client{Transport: &http.Transport{DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: http2}}
			answer := must(web.Get("https://h1:8080"))
			must(io.ReadAll(answer.Body))
			answer.Body.Close()
			b.await("the server saw the end", func() bool {
				web.CloseIdleConnections()
				return len(closed) > 0
			})
			<-closed
			return nil
		})
		if err != nil {
			t.Errorf("with HTTP/2 %v: %v", http2, err)
		}
	}
}

// Both versions of HTTP use a connection for large and small bodies at once, and leave spare ones and frames of control behind.
func TestBusyHTTPSFailsNoGoBlock(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	server := http.Server{TLSConfig: b.server, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write(must(io.ReadAll(r.Body)))
	})}
	go server.ServeTLS(b.target, "", "")
	for _, http2 := range []bool{false, true} {
		for _, closes := range []bool{false, true} {
			b.expectOnlyTheWordCompletes("busy", func(s *client.Scope) error {
				web := http.Client{Transport: &http.Transport{DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: http2}}
				var requests sync.WaitGroup
				for _, size := range []int{0, 2, 5000, 100_000, 1 << 20, 2} {
					requests.Go(func() {
						answer := must(web.Post("https://h1:8080", "text/plain", bytes.NewReader(make([]byte, size))))
						defer answer.Body.Close()
						if got := must(io.ReadAll(answer.Body)); len(got) != size {
							t.Errorf("%d of %d bytes came back", len(got), size)
						}
					})
				}
				requests.Wait()
				if closes {
					web.CloseIdleConnections()
				}
				return nil
			})
		}
	}
}

// net/http has the whole body by then, and widens HTTP/2's window with each piece that the job reads.
func TestFramesOfControlAreNoRequestOfALibrary(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	server := http.Server{TLSConfig: b.server, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/large" {
			w.Write(make([]byte, 200_000))
		}
	})}
	go server.ServeTLS(b.target, "", "")
	b.expectOnlyTheWordCompletes("a slow reader", func(s *client.Scope) error {
		web := http.Client{Transport: &http.Transport{DialContext: s.DialContext, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
		large := must(web.Get("https://h1:8080/large"))
		defer large.Body.Close()
		for range 30 { // Each answer takes its turn with a frame of the large one.
			must(web.Get("https://h1:8080/")).Body.Close()
		}
		_, err := io.Copy(io.Discard, large.Body)
		return err
	})
}

// U14 and QD4. A close on an unread message sends the same reset as a refusal does, so only the job can tell them apart.
func TestOnlyTheJobsWordExcusesAServerThatLeavesTheClosingMessageUnread(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for want, confirms := range map[client.State]bool{client.Cancelled: false, client.Complete: true} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.upload(s, false)
			must(far.Write([]byte{1}))
			must(near.Read(make([]byte, 1)))
			must(0, endTLS(near))
			below := far.NetConn().(endless).Conn.(*net.TCPConn)
			b.awaitUnread(below, 1)
			if confirms {
				s.ConfirmReceived()
			}
			return below.Close()
		})
		if cf.State != want || (err == nil) != confirms || !confirms && !strings.Contains(err.Error(), "says so with ConfirmReceived") {
			t.Errorf("with ConfirmReceived %v the call gave %v, and its coflow is %v", confirms, err, cf.State)
		}
	}
}

// A server that cannot store an upload may say so only by a reset. A library's protocol must say it in the answer.
func TestAResetInReplyToTheClosingMessageCompletesNoGoBlock(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for want, library := range map[client.State]bool{client.Cancelled: false, client.Unverified: true} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.upload(s, library)
			must(far.Write([]byte{1}))
			must(near.Read(make([]byte, 1)))
			go func() {
				io.Copy(io.Discard, far)
				below := far.NetConn().(endless).Conn.(*net.TCPConn)
				below.SetLinger(0)
				below.Close()
			}()
			if !library {
				_ = endTLS(near) // The reset may come between its two steps.
			}
			near.Close()
			return nil
		})
		if cf.State != want || (err == nil) != library {
			t.Errorf("for a library (%v) the call gave %v, and its coflow is %v", library, err, cf.State)
		}
	}
}

// QH2.
func TestConfirmReceivedExcusesExchangesInTLSWhoseServersHangUp(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	b.expectBlockSucceeds(client.Complete, func(s *client.Scope) error {
		for range 100 {
			near, far := b.upload(s, false)
			must(far.Write([]byte{1}))
			far.NetConn().Close()
			must(near.Read(make([]byte, 1)))
			if err := near.CloseWrite(); err != nil {
				return err
			}
			near.Close()
		}
		s.ConfirmReceived()
		return nil
	})
}
