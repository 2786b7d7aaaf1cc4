package tunnel_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// uploadPart returns both ends of a connection from Connect, whose server has read a part.
func (b *testbed) uploadPart(s *client.Scope, target net.Listener) (*client.Conn, *net.TCPConn) {
	near := must(s.Connect("h1", allowedPort))
	far := b.own(must(target.Accept()))
	must(near.Write(make([]byte, part)))
	must(io.ReadFull(far, make([]byte, part)))
	return near, far
}

// endOf has a server read on, and tells how its stream ended.
func endOf(far net.Conn) <-chan error {
	ended := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, far)
		far.Close()
		ended <- err
	}()
	return ended
}

func TestAGoBlockThatKnowsOfAFailureEndsNothingCleanly(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, spoil := range map[string]func(near *client.Conn, far *net.TCPConn){
		"its server resets it": func(near *client.Conn, far *net.TCPConn) {
			must(0, errors.Join(far.SetLinger(0), far.Close()))
			b.expectReset("the job", near.TCPConn)
		},
		"the job gives it up": func(near *client.Conn, _ *net.TCPConn) { must(0, errors.Join(near.SetLinger(0), near.Close())) },
		"its copy fails":      func(near *client.Conn, _ *net.TCPConn) { _, _ = io.Copy(near, iotest.ErrReader(errJob)) },
	} {
		var ends []<-chan error
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			_, leftOpen := b.sendPart(s, target)
			near, closed := b.sendPart(s, target)
			near.Close()
			ends = append(ends, endOf(leftOpen), endOf(closed))
			spoil(b.uploadPart(s, target))
			return nil
		})
		for _, end := range ends {
			if read := <-end; err == nil || !errors.Is(read, syscall.ECONNRESET) {
				t.Errorf("%s: the call gave %v, and another server read to %v", name, err, read)
			}
		}
	}
}

func TestATryThatAGoJobHasLeftBehindDoesNotEndCleanly(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, closes := range []bool{true, false} {
		var first <-chan error
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			first = endOf(far)
			if closes {
				near.Close()
			}
			near, far = b.uploadPart(s, target)
			endOf(far)
			s.AcceptBroken()
			return near.CloseWrite()
		})
		if read := <-first; err == nil || !strings.Contains(err.Error(), "call CloseWrite") || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("with Close %v the call gave %v, and the first server read to %v", closes, err, read)
		}
	}
}

func TestServersThatCloseByThemselvesNeedNoCloseWrite(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	must(b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		for i := range 4 {
			near, far := b.uploadPart(s, target)
			if i < 2 {
				defer near.Close()
			}
			if i%2 == 0 {
				must(far.Write([]byte{1}))
				must(near.Read(make([]byte, 1)))
			}
			far.Close()
		}
		return nil
	}))
}

func TestGosCloseWriteDoesNotEndAStreamThatWasCutShort(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, cut := range map[string]func(near *client.Conn, far *net.TCPConn){
		"a copy that failed": func(near *client.Conn, _ *net.TCPConn) { _, _ = io.Copy(near, iotest.ErrReader(errJob)) },
		"that and an empty copy": func(near *client.Conn, _ *net.TCPConn) {
			_, _ = io.Copy(near, iotest.ErrReader(errJob))
			must(io.Copy(near, iotest.ErrReader(io.EOF)))
		},
		"a write that is blocked": func(near *client.Conn, far *net.TCPConn) {
			go near.Write(make([]byte, tooMuch))
			must(far.Read(make([]byte, 1)))
		},
	} {
		var end <-chan error
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			cut(near, far)
			if near.CloseWrite() == nil {
				t.Errorf("after %s, CloseWrite gave no error", name)
			}
			end = endOf(far)
			return nil
		})
		if read := <-end; err == nil || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("after %s the call gave %v, and the server read to %v", name, err, read)
		}
	}
}

func TestAFailedGoJobResetsAServerThatHasAnsweredAndReadsOn(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	var end <-chan error
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		must(far.Write([]byte("go on")))
		must(0, far.CloseWrite())
		must(io.ReadAll(near))
		end = endOf(far)
		near.Close()
		time.Sleep(300 * time.Millisecond) // A clean end would reach the server in this time.
		return errJob
	})
	if read := <-end; !errors.Is(read, syscall.ECONNRESET) {
		t.Errorf("the server read to %v, want a reset", read)
	}
}

// A stalling connection stands for a process that loses its core within tls.Conn.Close.
type stalling struct{ net.Conn }

func (c stalling) Close() error {
	time.Sleep(500 * time.Millisecond)
	return c.Conn.Close()
}

func TestAStallInTheCloseOfTLSEndsNoFailedUploadCleanly(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		var end <-chan error
		_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			conn := tls.Client(stalling{must(s.Connect("h1", allowedPort))}, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
			defer conn.Close()
			end = endOf(tls.Server(b.own(must(target.Accept())), certified.TLS))
			must(conn.Write(make([]byte, part)))
			return errJob
		})
		if <-end == nil {
			t.Errorf("%s: the server read a clean end", tls.VersionName(version))
		}
	}
}

func TestATryOfAGoJobThatGotNowhereDoesNotEndCleanly(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, try := range map[string]func(*client.Scope) net.Conn{
		"before its first byte": func(s *client.Scope) net.Conn {
			must(s.Connect("h1", allowedPort))
			return b.own(must(target.Accept()))
		},
		"after a piece was acknowledged": func(s *client.Scope) net.Conn {
			near, far := b.uploadPart(s, target)
			must(far.Write([]byte{1}))
			must(near.Read(make([]byte, 1)))
			return far
		},
		"after half an answer": func(s *client.Scope) net.Conn {
			near, far := b.uploadPart(s, target)
			must(far.Write([]byte{1}))
			must(near.Read(make([]byte, 1)))
			must(0, near.SetReadDeadline(time.Now()))
			_, _ = near.Read(make([]byte, 1))
			return far
		},
	} {
		var first <-chan error
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			first = endOf(try(s))
			near, far := b.uploadPart(s, target)
			endOf(far)
			return near.CloseWrite()
		})
		if read := <-first; err == nil || !errors.Is(read, syscall.ECONNRESET) {
			t.Errorf("given up %s, the call gave %v, and the first server read to %v", name, err, read)
		}
	}
}

func TestGosCloseWriteEndsNothingAfterABreakThatTheJobHasNotAccepted(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, accepts := range []bool{false, true} {
		var read error
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			other, itsServer := b.uploadPart(s, target)
			must(0, errors.Join(itsServer.SetLinger(0), itsServer.Close()))
			b.expectReset("the job", other)
			if accepts {
				s.AcceptBroken()
			}
			err := near.CloseWrite()
			read = <-endOf(far)
			return err
		})
		if (err == nil) != accepts || (read == nil) != accepts {
			t.Errorf("with AcceptBroken %v the call gave %v, and the server read to %v", accepts, err, read)
		}
	}
}

func TestAFailedGoJobResetsALibrarysServerThatHasAnsweredAndReadsOn(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	var end <-chan error
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.sendPart(s, target)
		must(far.Write([]byte("go on")))
		must(0, far.CloseWrite())
		must(io.ReadAll(near))
		end = endOf(far)
		near.Close()
		time.Sleep(300 * time.Millisecond) // A clean end would reach the server in this time.
		return errJob
	})
	if read := <-end; !errors.Is(read, syscall.ECONNRESET) {
		t.Errorf("the server read to %v, want a reset", read)
	}
}

// GB4. The server sends the rest of its answer only once the job has returned.
func TestAReaderThatOutlastsItsGoJobGetsNoShortCleanEnd(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	const rest = 2 << 20
	answerLate := func(far net.Conn) {
		defer far.Close()
		io.Copy(io.Discard, far)
		far.Write(make([]byte, rest))
	}
	for _, closes := range []bool{false, true} {
		var n int64
		ended := make(chan error, 1)
		_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			if closes {
				defer near.Close()
			}
			go func() {
				go answerLate(far)
				var err error
				n, err = io.Copy(io.Discard, near)
				ended <- err
			}()
			return nil
		})
		if read := <-ended; read == nil || err == nil {
			t.Errorf("with Close %v a goroutine read %d bytes and then %v, and the call gave %v", closes, n, read, err)
		}
	}

	var copied *os.File
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		copied = must(near.File())
		go answerLate(far)
		return nil
	})
	defer copied.Close()
	if n, read := io.Copy(io.Discard, copied); read == nil || err == nil {
		t.Errorf("a copy of the socket gave %d bytes and then %v, and the call gave %v", n, read, err)
	}
}

// GB8.
func TestARefusedConnectIsNoConnectionOfAGoJob(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	_, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		if _, err := s.Connect("h1", 0); err == nil {
			t.Error("port 0 was not refused")
		}
		_, far := b.uploadPart(s, target)
		endOf(far)
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestATryThatAGoJobClosesAfterAnAnswerDoesNotEndCleanly(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	var first <-chan error
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		must(far.Write([]byte{1}))
		must(near.Read(make([]byte, 1)))
		near.Close()
		first = endOf(far)
		near, far = b.uploadPart(s, target)
		endOf(far)
		return near.CloseWrite()
	})
	if <-first == nil {
		t.Error("the first server read a clean end")
	}
}

func TestAGoJobsOnlyUploadDoesNotEndCleanlyIfItWasGivenUp(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U2", Symptom: "a clean end", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	target := b.listen(allowedPort)
	var end <-chan error
	_, _ = b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		end = endOf(far)
		return near.Close()
	})
	if <-end == nil {
		t.Error("the server read a clean end")
	}
}
