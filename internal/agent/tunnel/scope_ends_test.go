package tunnel_test

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// uploadPart returns both ends of a connection from Connect, whose server has read a part.
func (b *testbed) uploadPart(s *client.Scope, target net.Listener) (*client.Conn, *net.TCPConn) {
	near := must(s.Connect("h1", allowedPort))
	far := b.own(must(target.Accept()))
	must(near.Write(make([]byte, part)))
	must(io.ReadFull(far, make([]byte, part)))
	return near, far
}

// exchangeForLibrary returns both ends of a library's connection that is idle.
func (b *testbed) exchangeForLibrary(s *client.Scope, target net.Listener) (net.Conn, *net.TCPConn) {
	near, far := b.sendPart(s, target)
	must(far.Write([]byte{1}))
	must(near.Read(make([]byte, 1)))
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
			_, idle := b.exchangeForLibrary(s, target)
			ends = append(ends, endOf(idle))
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

func TestCloseAloneResetsAtOnceAndNamesTheRemedy(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, c := range map[string]struct {
		answered bool
		word     func(*client.Scope)
		want     client.State
	}{
		"an upload":                    {false, func(*client.Scope) {}, client.Cancelled},
		"an upload, AcceptBroken":      {false, (*client.Scope).AcceptBroken, client.Cancelled},
		"an exchange":                  {true, func(*client.Scope) {}, client.Cancelled},
		"an exchange, AcceptBroken":    {true, (*client.Scope).AcceptBroken, client.Unverified},
		"an exchange, ConfirmReceived": {true, (*client.Scope).ConfirmReceived, client.Complete},
	} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			if c.answered {
				must(far.Write([]byte{1}))
				must(near.Read(make([]byte, 1)))
			}
			if err := near.Close(); (err == nil) != c.answered || err != nil && !strings.Contains(err.Error(), "call CloseWrite") {
				t.Errorf("%s: Close gave %v", name, err)
			}
			b.expectReset("the server", far)
			c.word(s)
			return nil
		})
		if cf.State != c.want || (err != nil) != (c.want == client.Cancelled) || err != nil && !strings.Contains(err.Error(), "call CloseWrite") {
			t.Errorf("%s: the call gave %v, and its coflow is %v", name, err, cf.State)
		}
	}
}

func TestOnlyTheJobsWordCompletesABlockThatReadsAServersEnd(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	nothing := func(*client.Scope) {}
	for name, c := range map[string]struct {
		library, fails bool
		word           func(*client.Scope)
		want           client.State
	}{
		"no word":                    {false, true, nothing, client.Unverified},
		"AcceptBroken":               {false, false, (*client.Scope).AcceptBroken, client.Unverified},
		"ConfirmReceived":            {false, false, (*client.Scope).ConfirmReceived, client.Complete},
		"a library, no word":         {true, false, nothing, client.Unverified},
		"a library, ConfirmReceived": {true, false, (*client.Scope).ConfirmReceived, client.Complete},
	} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			var near net.Conn
			var far *net.TCPConn
			if c.library {
				near, far = b.exchangeForLibrary(s, target)
			} else {
				near, far = b.uploadPart(s, target)
				b.check(near.(*client.Conn).CloseWrite())
			}
			b.check(far.Close())
			must(io.ReadAll(near))
			c.word(s)
			return near.Close()
		})
		if cf.State != c.want || (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "call ConfirmReceived") {
			t.Errorf("%s: the call gave %v, and its coflow is %v", name, err, cf.State)
		}
	}
}

func TestALibrarysConnectionEndsCleanlyOnlyIfItIsIdle(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, c := range map[string]struct {
		next func(net.Conn)
		idle bool
	}{
		"it has had its answer":     {func(net.Conn) {}, true},
		"it has asked again":        {func(near net.Conn) { must(near.Write([]byte{1})) }, false},
		"its read has timed out":    {func(near net.Conn) { near.SetReadDeadline(time.Now()); near.Read(make([]byte, 1)) }, false},
		"its upload's source fails": {func(near net.Conn) { io.Copy(near, iotest.ErrReader(errJob)) }, false},
	} {
		for _, closes := range []bool{true, false} {
			var end <-chan error
			cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
				near, far := b.exchangeForLibrary(s, target)
				end = endOf(far)
				c.next(near)
				if closes {
					near.Close()
					ended := make(chan error, 1)
					ended <- <-end // It does not wait for the job.
					end = ended
				}
				return nil
			})
			if read := <-end; (err == nil) != c.idle || (cf.State == client.Unverified) != c.idle || cf.State == client.Complete || errors.Is(read, syscall.ECONNRESET) == c.idle {
				t.Errorf("%s, with Close %v: the call gave %v and %v, and the server read to %v", name, closes, cf.State, err, read)
			}
		}
	}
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

func TestATryOfAGoJobThatGotNowhereDoesNotEndCleanly(t *testing.T) {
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

func TestGosCloseWriteExcusesNoBreakOfAnotherConnection(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for want, accepts := range map[client.State]bool{client.Cancelled: false, client.Unverified: true} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			near, far := b.uploadPart(s, target)
			other, itsServer := b.uploadPart(s, target)
			must(0, errors.Join(itsServer.SetLinger(0), itsServer.Close()))
			b.expectReset("the job", other)
			b.check(errors.Join(near.CloseWrite(), <-endOf(far)))
			if accepts {
				s.AcceptBroken()
			}
			return nil
		})
		if (err == nil) != accepts || cf.State != want {
			t.Errorf("with AcceptBroken %v the call gave %v, and its coflow is %v", accepts, err, cf.State)
		}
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

func TestAGoJobThatLeavesHalfAnAnswerUnreadCompletesNothing(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		b.check(near.CloseWrite())
		must(io.WriteString(far, "half and half"))
		endOf(far)
		must(io.ReadFull(near, make([]byte, len("half"))))
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "unread") || cf.State != client.Cancelled {
		t.Errorf("the call gave %v, and its coflow is %v", err, cf.State)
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
		near, far := b.uploadPart(s, target)
		endOf(far)
		return near.CloseWrite()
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

// U2.
func TestAGoJobsOnlyUploadDoesNotEndCleanlyIfItWasGivenUp(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	var end <-chan error
	cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
		near, far := b.uploadPart(s, target)
		end = endOf(far)
		near.Close()
		return nil
	})
	if read := <-end; !errors.Is(read, syscall.ECONNRESET) || err == nil || cf.State != client.Cancelled {
		t.Errorf("the server read to %v, and the call gave %v and %v", read, cf.State, err)
	}
}
