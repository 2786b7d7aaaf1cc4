package tunnel_test

// Our own clients say that bytes have arrived only if their receivers have had them, and know them to be whole.

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// expectOnlyTheWordCompletes runs a job twice. Its block must succeed, and be complete only once it calls ConfirmReceived.
func (b *testbed) expectOnlyTheWordCompletes(name string, job func(*client.Scope) error) {
	b.Helper()
	for want, confirms := range map[client.State]bool{client.Unverified: false, client.Complete: true} {
		cf, err := b.job.Coflow(b.ctx, "", func(s *client.Scope) error {
			if confirms {
				s.ConfirmReceived()
			}
			return job(s)
		})
		if err != nil || cf.State != want {
			b.Errorf("%s: with ConfirmReceived %v the call gave %v, and its coflow is %v", name, confirms, err, cf.State)
		}
	}
}

// A server that fails sends TLS's closing message on its way out. The job's read ends there, and never comes to TCP's end.
func TestOnlyTheJobsWordCompletesAGoBlockThatReadsToTheEndOfTLS(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for _, library := range []bool{false, true} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			b.expectOnlyTheWordCompletes(tls.VersionName(version), func(s *client.Scope) error {
				raw, far := b.dial(s, library)
				near := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
				go func() {
					defer endOf(far.NetConn().(endless).Conn)
					defer far.CloseWrite()
					must(far.Write(make([]byte, 40_000))) // The rest is missing.
				}()
				must(io.ReadAll(near))
				if library {
					return nil
				}
				return raw.CloseWrite()
			})
		}
	}
}

// The server's closing message comes between the library's own and its Close. The library's last frame of control has had no answer.
func TestAReplyToALibrarysClosingMessageFailsNoBlock(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	b.expectOnlyTheWordCompletes("it was answered", func(s *client.Scope) error {
		near, far := b.upload(s, true)
		passByte(far, near)
		passByte(near, far)
		b.check(near.CloseWrite())
		must(io.ReadAll(far))
		b.check(far.CloseWrite())
		must(io.ReadAll(near))
		endOf(far.NetConn().(endless).Conn)
		return near.Close()
	})
}

// The block takes such an answer only so that its server can finish.
func TestOnlyTheJobsWordCompletesAGoBlockThatHasDiscardedAnAnswer(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	b.expectOnlyTheWordCompletes("it was never begun", func(s *client.Scope) error {
		near, far := b.uploadPart(s, b.target)
		must(far.Write([]byte("no room")))
		endOf(far)
		return near.CloseWrite()
	})
	b.expectOnlyTheWordCompletes("a library has left its rest", func(s *client.Scope) error {
		near, far := b.exchangeForLibrary(s, b.target)
		must(far.Write([]byte("the rest")))
		b.awaitBytes(near.(*client.Conn))
		endOf(far)
		return nil
	})
	b.expectOnlyTheWordCompletes("a library has closed TLS on its rest", func(s *client.Scope) error {
		near, far := b.upload(s, true)
		must(far.Write([]byte{1}))
		must(near.Read(make([]byte, 1)))
		must(far.Write(make([]byte, 8000)))
		b.awaitBytes(near.NetConn().(*client.Conn))
		endOf(far.NetConn().(endless).Conn)
		return near.Close()
	})
}

// The upload waits in the port when its agent is killed, and its program has left with no error.
func TestAForwardGivesNoWordForAnUploadThatDiedWithItsAgent(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	r := b.forwardCommand("h0", "lost", waitThen("exit 0")...)
	address := r.line()
	resume := b.pause(0)
	near := b.own(must(net.Dial("tcp", address)))
	must(near.Write([]byte("lost")))
	b.check(near.Close())
	b.restart(0)
	b.check(resume())
	b.await("the port was open again", func() bool { return strings.Contains(r.said(), "is open again") })
	r.expect(1, client.Unverified, "pass --accept-broken")
}

// The block passes its name on, as Coflow.name allows. The other caller's upload is unread when the coordinators die.
func TestAPythonBlockThatHasToldItsNameIsNotDeliveredInAnOutage(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	b.listen(allowedPort)
	b.moveHome(0)
	out, err := b.runCued(`
client, first = shufflefair.Client(), None
try:
    with client.coflow(until="delivered", timeout=3) as first:
        other = client.coflow(first.name)
        with other.__enter__().connect("h1", 8080) as s:
            s.sendall(b"unread")
        cue()
except TimeoutError:
    pass
print(first.state, flush=True)
__import__("os")._exit(0)
`, func() error { _, err := b.Inject(b.ctx, fault.KillCoordinators, 0); return err })
	if err = errors.Join(err, b.ctx.Err()); err != nil || string(out) != "active\n" {
		t.Errorf("with another caller's upload unread, the block is %s (%v)", out, err)
	}
}

// An answer in TLS can be as short as a protocol's goodbye.
func TestOnlyTheJobsWordCompletesAGoBlockThatHasDiscardedAShortAnswer(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	b.expectOnlyTheWordCompletes("in TLS", func(s *client.Scope) error {
		raw, far := b.dial(s, false)
		near := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12})
		go near.Write([]byte{1})
		must(far.Read(make([]byte, 1)))
		must(far.Write([]byte("no room")))
		must(near.Write(nil)) // This waits for the other write to return.
		endOf(far.NetConn().(endless).Conn)
		return raw.CloseWrite()
	})
	b.expectOnlyTheWordCompletes("in HTTP/2", func(s *client.Scope) error {
		near, far := b.dial(s, true)
		must(io.WriteString(near, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
		below := far.NetConn().(endless).Conn
		must(below.Write([]byte("no room")))
		endOf(below)
		return near.CloseWrite()
	})
}

// A padded closing message looks like the record that this job reads. TLS may also follow a greeting in clear text.
func TestOnlyTheJobsWordCompletesAGoBlockWhoseTLSMayHaveEndedUnseen(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	for _, greets := range []bool{false, true} {
		b.expectOnlyTheWordCompletes("it has read one record", func(s *client.Scope) error {
			raw, far := b.dial(s, false)
			if greets {
				must(raw.Write([]byte{1}))
				must(far.NetConn().Read(make([]byte, 1)))
			}
			near := tls.Client(raw, &tls.Config{InsecureSkipVerify: true})
			go func() {
				must(far.Write(make([]byte, 100)))
				endOf(far.NetConn().(endless).Conn)
			}()
			must(io.ReadFull(near, make([]byte, 100)))
			return raw.CloseWrite()
		})
	}
}

// A byteWise writes and reads a byte at a time, so that no call shows which protocol it carries.
type byteWise struct{ net.Conn }

func (c byteWise) Read(p []byte) (int, error) { return c.Conn.Read(p[:min(1, len(p))]) }

func (c byteWise) Write(p []byte) (n int, err error) {
	for ; n < len(p) && err == nil; n++ {
		_, err = c.Conn.Write(p[n : n+1])
	}
	return n, err
}

// A bareConn reads and writes through the descriptor, as a library in C does.
type bareConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c bareConn) call(f func(int, []byte) (int, error), p []byte, ready int16) (n int, err error) {
	_ = c.raw.Control(func(fd uintptr) {
		for n, err = f(int(fd), p); err == syscall.EAGAIN; n, err = f(int(fd), p) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: ready}}, -1)
		}
	})
	return max(n, 0), err
}

func (c bareConn) Read(p []byte) (int, error)  { return c.call(syscall.Read, p, unix.POLLIN) }
func (c bareConn) Write(p []byte) (int, error) { return c.call(syscall.Write, p, unix.POLLOUT) }

// cutDownloadsShort serves part of a download and TLS's closing message, and keeps TCP's end until the job has sent its own.
func (b tlsbed) cutDownloadsShort() {
	for {
		below, err := b.target.Accept()
		if err != nil {
			return
		}
		far := tls.Server(below, b.server)
		_, _ = far.Write(make([]byte, 1000))
		_ = far.CloseWrite()
		_, _ = io.Copy(io.Discard, below)
		_ = below.Close()
	}
}

func TestOnlyTheJobsWordCompletesAGoBlockThatCannotSeeItsHandshake(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	go b.cutDownloadsShort()
	for name, hide := range map[string]func(*client.Conn) net.Conn{
		"a byte at a time":  func(c *client.Conn) net.Conn { return byteWise{c} },
		"a bare descriptor": func(c *client.Conn) net.Conn { return bareConn{c, must(c.SyscallConn())} },
	} {
		b.expectOnlyTheWordCompletes(name, func(s *client.Scope) error {
			raw := must(s.Connect("h1", allowedPort))
			must(io.ReadAll(tls.Client(hide(raw), &tls.Config{InsecureSkipVerify: true})))
			return raw.CloseWrite()
		})
	}
}

// The last way is that of pyOpenSSL.
func TestOnlyTheJobsWordCompletesAPythonBlockThatDrivesTLSItself(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	go b.cutDownloadsShort()
	out, err := b.runCued(`
import os, ssl
context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
def at_once(s, data):
    s.sendall(data)
    return s.recv(65536)
def split(s, data):
    s.sendall(data[:3])
    return at_once(s, data[3:])
def bare(s, data):
    os.write(s.fileno(), data)
    return os.read(s.fileno(), 65536)
for exchange in at_once, split, bare:
    for confirms in False, True:
        with shufflefair.Client().coflow() as c, c.connect("h1", 8080) as s:
            incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            tls = context.wrap_bio(incoming, outgoing)
            while True:
                try:
                    if not tls.read(65536):
                        break
                except ssl.SSLWantReadError:
                    incoming.write(exchange(s, outgoing.read()))
            if confirms:
                c.confirm_received()
        print(c.state, flush=True)
`)
	if err != nil || string(out) != strings.Repeat("unverified\ncomplete\n", 3) {
		t.Errorf("without the job's word and with it, the blocks are %q (%v)", out, err)
	}
}

// K205. The connection stays open throughout.
func TestTheWordWaitsUntilAnOpenTunnelsBytesAreRead(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	b := newTestbed(t)
	near, far := b.connect(b.open(b.request()), b.listen(allowedPort))
	must(near.Write(make([]byte, 100)))
	b.awaitUnread(far, 100)
	b.await("the leader to hear of the tunnel", func() bool { return must(b.job.Get(b.ctx, b.coflow.ID)).Service > 0 })
	ctx, cancel := context.WithTimeout(b.ctx, 8*time.Second)
	defer cancel()
	if got, _ := b.job.SealAndWait(ctx, b.coflow.ID, withWord); got.State == client.Complete {
		t.Fatal("the coflow is complete, and its server has read nothing")
	}
	must(io.ReadFull(far, make([]byte, 100)))
	b.sealWithWord(b.coflow)
}
