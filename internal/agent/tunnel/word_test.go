package tunnel_test

// Our own clients say that bytes have arrived only if their receivers have had them, and know them to be whole.

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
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
func TestAReplyToALibrarysClosingMessageCostsNoWord(t *testing.T) {
	t.Parallel()
	b := newTLSbed(t)
	b.expectBlockCompletes(func(s *client.Scope) error {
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
