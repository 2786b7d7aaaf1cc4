package tunnel_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A commandRun is a forward on h0 that runs a command, with pipes for its standard input and output.
type commandRun struct {
	*testbed
	name      string
	input     *os.File
	output    *bufio.Reader
	notes     string // the file that has its standard error
	exit      chan int
	interrupt func()
}

// forwardCommand takes flags, "--" and a command. With a name of "", the flags must have a ticket.
func (b *testbed) forwardCommand(host, name string, rest ...string) commandRun {
	args := slices.DeleteFunc(b.forwardArgs(host), func(arg string) bool { return arg == "--json" || arg == "--name" || arg == "forwarded" })
	if name != "" {
		args = append(args, "--name", name)
	}
	stdin, input, err := os.Pipe()
	b.check(err)
	output, stdout, err := os.Pipe()
	b.check(err)
	notes := must(os.CreateTemp(b.TempDir(), ""))
	ctx, interrupt := context.WithCancel(b.ctx)
	r := commandRun{b, name, input, bufio.NewReader(output), notes.Name(), make(chan int, 1), interrupt}
	b.Cleanup(func() { interrupt(); input.Close(); output.Close() })
	go func() {
		defer stdin.Close()
		defer stdout.Close()
		defer notes.Close()
		r.exit <- cli.Run(ctx, append(args, rest...), stdin, stdout, notes)
	}()
	return r
}

// line returns the next that the command prints.
func (r commandRun) line() string { return strings.TrimSpace(must(r.output.ReadString('\n'))) }

// said returns what forward has written to its standard error so far.
func (r commandRun) said() string { return string(must(os.ReadFile(r.notes))) }

// expect ends the command's input, and wants an exit code and the coflow's end.
func (r commandRun) expect(code int, state client.State, words string) {
	r.Helper()
	r.input.Close()
	exit := <-r.exit
	notes, cf := r.said(), r.coflow
	if r.name != "" {
		cf = must(r.job.Find(r.ctx, "", r.name))
	}
	if code != 0 && r.name != "" {
		cf, _ = r.job.Wait(r.ctx, cf.ID)
	}
	if exit != code || cf.State != state || !strings.Contains(notes, words) {
		r.Errorf("%s: forward exited %d and its coflow is %v, want %d, %v and %q: %s", r.name, exit, cf.State, code, state, words, notes)
	}
}

// waitThen is a command that prints its port's address, waits for the end of its input, and then runs a script.
func waitThen(script string) []string {
	return []string{"--", "sh", "-c", `echo "$SHUFFLEFAIR_FORWARD"; read line; ` + script}
}

func TestOnlyItsCommandsSuccessCompletesAForwardsCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for script, code := range map[string]int{"exit 0": 0, "exit 7": 7, "kill -9 $$": 137} {
		r := b.forwardCommand("h0", fmt.Sprint("code-", code), waitThen(script)...)
		b.uploadThrough(r.line(), target)
		r.expect(code, map[bool]client.State{true: client.Complete, false: client.Cancelled}[code == 0], "")
	}

	r := b.forwardCommand("h0", "interrupted", "--", "sh", "-c", `trap "echo stopped; exit 0" TERM; echo {host}:{port}; while :; do sleep 0.05; done`)
	b.uploadThrough(r.line(), target)
	r.interrupt()
	r.expect(1, client.Cancelled, "")
	if r.line() != "stopped" {
		t.Error("the command got no SIGTERM")
	}

	if code := <-b.forwardCommand("h0", "missing", "--", "no-such-program").exit; code != 2 {
		t.Error("with no such program, forward exited", code)
	}
}

// The command leaves while its upload is still on its way, as netcat does.
func TestAForwardWaitsForItsCommandsConnections(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for name, c := range map[string]struct {
		flags []string
		takes bool
		code  int
		want  client.State
	}{
		"taken":    {nil, true, 0, client.Complete},
		"refused":  {nil, false, 1, client.Failed},
		"accepted": {[]string{"--accept-broken"}, false, 0, client.Complete},
	} {
		r := b.forwardCommand("h0", name, append(c.flags, waitThen("exit 0")...)...)
		address := r.line()
		near := b.own(must(net.Dial("tcp", address)))
		must(near.Write(make([]byte, part)))
		b.check(near.Close())
		far := b.own(must(target.Accept()))
		b.check(r.input.Close())
		b.await("the port was shut", func() bool { // Nothing else may bind its address until then.
			l, err := net.Listen("tcp", address)
			return err == nil && l.Close() == nil
		})
		if cf := must(b.job.Find(b.ctx, "", name)); cf.Sealed {
			t.Errorf("%s: the coflow was sealed with its bytes unread", name)
		}
		must(far.Read(make([]byte, 1)))
		if c.takes {
			must(io.ReadAll(far))
		}
		far.Close()
		r.expect(c.code, c.want, map[int]string{1: "pass --accept-broken"}[c.code])
	}
}

func TestForwardsThatShareANameMustEachSucceed(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	for name, code := range map[string]int{"both": 0, "one": 1} {
		first := b.forwardCommand("h0", name, waitThen("exit 0")...)
		second := b.forwardCommand("h1", name, waitThen(fmt.Sprint("exit ", code))...)
		first.line()
		second.line()
		b.check(first.input.Close())
		b.await("the first had sealed", func() bool { return must(b.job.Find(b.ctx, "", name)).Sealed })
		want := map[int]client.State{0: client.Complete, 1: client.Cancelled}[code]
		second.expect(code, want, "")
		first.expect(code, want, "")
	}
}

// The other would wait for this caller's word until the idle time-out.
func TestAForwardThatCannotStartItsCommandCancelsItsCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	args := append([]string{"--listen", "9000"}, waitThen("exit 0")...)
	first := b.forwardCommand("h0", "shared", args...)
	first.line()
	if code := <-b.forwardCommand("h0", "shared", args...).exit; code == 0 {
		t.Fatal("it opened a port that was taken")
	}
	if cf := must(b.job.Find(b.ctx, "", "shared")); cf.State != client.Cancelled {
		t.Fatalf("the coflow is %v, although one of its callers can never give its word", cf.State)
	}
	first.expect(1, client.Cancelled, "")
}

// docs/tunnels.md: "Share a ticket".
func TestCurlThroughAForwardWithATicket(t *testing.T) {
	testenv.Need(t, "curl")
	t.Parallel()
	b := newTestbed(t)
	go http.Serve(b.listen(allowedPort), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "hello\n") }))
	ticket := filepath.Join(t.TempDir(), "ticket")
	b.check(os.WriteFile(ticket, []byte(b.coflow.Ticket), 0o600))
	r := b.forwardCommand("h0", "", "--ticket-file", ticket, "--", "curl", "--silent", "--noproxy", "*", "http://{address}/")
	if got := r.line(); got != "hello" {
		t.Errorf("curl printed %q", got)
	}
	r.expect(0, client.Active, "")
	b.sealWithWord(b.coflow)
}

// asNobody is a script that sends a short message as another user, and succeeds although the agent refuses it.
const asNobody = `setpriv --reuid 65534 bash -c 'echo lost >/dev/tcp/${SHUFFLEFAIR_FORWARD/://}'; true`

func needAnotherUser(t *testing.T) {
	testenv.Need(t, "setpriv")
	if os.Geteuid() != 0 {
		testenv.Missing(t, errors.New("only root can connect as another user"))
	}
}

// YE3.
func TestAForwardWhoseCommandWasRefusedGivesNoWord(t *testing.T) {
	needAnotherUser(t)
	t.Parallel()
	b := newTestbed(t)
	b.listen(allowedPort)
	b.forwardCommand("h0", "refused", waitThen(asNobody)...).expect(1, client.Unverified, "--any-user")
}

func TestAForwardGivesNoWordIfSomeOfItsCommandsConnectionsWereRefused(t *testing.T) {
	needAnotherUser(t)
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "YE3", Symptom: "forward exited 0", Parallel: true}) {
		return
	}
	b := newTestbed(t)
	r := b.forwardCommand("h0", "partly", waitThen(asNobody)...)
	b.uploadThrough(r.line(), b.listen(allowedPort))
	r.expect(1, client.Unverified, "--any-user")
}
