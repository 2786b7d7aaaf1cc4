package inplace_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/cluster/pythontest"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// Both programs send their standard input to h1, and print the answer's digest and the coflow's end. They fail half way if
// the input ends in "fail". They give their word only for the answer "whole". After any other, their block must complain of
// just that, which it does only if no connection has broken.

const pythonBlock = `
import hashlib, shufflefair, sys
try:
    with shufflefair.Client().coflow() as c, c.connect("h1", 8080) as s:
        print("connected", flush=True)
        while part := sys.stdin.buffer.read1():
            if part.endswith(b"fail"):
                raise OSError("the disk has failed")
            s.sendall(part)
        s.shutdown(1)
        print(hashlib.sha256(answer := s.makefile("rb").read()).hexdigest())
        if answer == b"whole":
            c.confirm_received()
except shufflefair.Error as error:
    if "check the answer, and call confirm_received()" not in str(error):
        raise
print(c.state)
`

const goBlockVariable = "TEST_GO_BLOCK"

func runGoBlock() {
	if os.Getenv(goBlockVariable) == "" {
		return
	}
	jobs := must(client.New(client.Config{
		Coordinators: []string{os.Getenv(goBlockVariable)}, CA: []byte(os.Getenv("TEST_CA")), Token: os.Getenv("SHUFFLEFAIR_TOKEN"), Agent: os.Getenv("SHUFFLEFAIR_AGENT"),
	}))
	if job := goJobs[os.Args[len(os.Args)-1]]; job != nil {
		fmt.Println(must(jobs.Coflow(context.Background(), "", job)).State)
		os.Exit(0)
	}
	if len(os.Args) > 1 {
		goUploads(jobs, os.Args[1])
		os.Exit(0)
	}
	ended, err := jobs.Coflow(context.Background(), "", func(s *client.Scope) error {
		conn := must(s.Connect("h1", serverPort))
		defer conn.Close()
		fmt.Println("connected")
		part := make([]byte, 1<<16)
		for n, _ := os.Stdin.Read(part); n > 0; n, _ = os.Stdin.Read(part) {
			if bytes.HasSuffix(part[:n], []byte("fail")) {
				return errors.New("the disk has failed")
			}
			must(conn.Write(part[:n]))
		}
		err := conn.CloseWrite()
		answer := must(io.ReadAll(conn))
		fmt.Printf("%x\n", sha256.Sum256(answer))
		if string(answer) == "whole" {
			s.ConfirmReceived()
		}
		return err
	})
	if err != nil && !strings.Contains(err.Error(), "check the answer, and call ConfirmReceived") {
		panic(err)
	}
	fmt.Println(ended.State)
	os.Exit(0)
}

// A block is one of those programs on h0.
type block struct {
	*testbed
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func inEachLanguage(t *testing.T, o cluster.Options, test func(*testbed, func() block)) {
	testenv.Need(t, "python3")
	o.Hosts, o.Faulty = 2, true
	for language, argv := range map[string][]string{"Python": {"python3", "-B", "-c", pythonBlock}, "Go": {must(os.Executable())}} {
		t.Run(language, func(t *testing.T) {
			b := newTestbed(t, o)
			must(b.caller(1).InPlace(b.ctx))
			test(b, func() block { return b.startBlock(argv) })
		})
	}
}

func (b *testbed) startBlock(argv []string) block {
	argv = b.network.Wrap(0, argv...)
	command := exec.CommandContext(b.ctx, argv[0], argv[1:]...)
	command.Env = append(os.Environ(), "PYTHONPATH=../../../python", goBlockVariable+"="+b.Config.Coordinators[0].API, "TEST_CA="+string(b.Secrets.Authority.PEM()),
		"SHUFFLEFAIR_AGENT="+b.Socket(0), "SHUFFLEFAIR_TOKEN_FILE=", "SHUFFLEFAIR_TOKEN="+b.Secrets.TenantTokens[cluster.DefaultTenant])
	k := block{b, command, must(command.StdinPipe()), bufio.NewReader(must(command.StdoutPipe()))}
	command.Stderr = command.Stdout
	must(0, command.Start())
	return k
}

// accept takes the block's connection, and checks which way it has come.
func (k block) accept(inPlace bool) *net.TCPConn {
	k.Helper()
	defer context.AfterFunc(k.ctx, func() { k.servers[1].Close() })()
	conn := must(k.servers[1].Accept()).(*net.TCPConn)
	context.AfterFunc(k.ctx, func() { conn.Close() })
	if from := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap(); (from == k.network.Addr(0)) != inPlace {
		k.Errorf("the connection came from %v, and should be in place: %v", from, inPlace)
	}
	return conn
}

// expectAnswer wants no connection broken, and the coflow complete only if the program has given its word.
func (k block) expectAnswer(answer []byte) {
	k.Helper()
	k.input.Close()
	state := client.Unverified
	if string(answer) == "whole" {
		state = client.Complete
	}
	out, want := string(must(io.ReadAll(k.output))), fmt.Sprintf("%x\n%v\n", sha256.Sum256(answer), state)
	if err := k.command.Wait(); err != nil || !strings.HasSuffix(out, want) {
		k.Errorf("%v: %s", err, out)
	}
}

func (k block) expectError(words string) {
	k.Helper()
	k.input.Close()
	if out := string(must(io.ReadAll(k.output))); k.command.Wait() == nil || !strings.Contains(out, words) {
		k.Errorf("want a failure with %q: %s", words, out)
	}
}

// echo has the server return a megabyte, and calls midway when half of it has come.
func (k block) echo(inPlace bool, midway func()) {
	k.Helper()
	var sent []byte
	for i := 0; len(sent) < 1<<20; i++ {
		sent = fmt.Append(sent, i, " ")
	}
	go func() {
		k.input.Write(sent)
		k.input.Close()
	}()
	conn, got := k.accept(inPlace), make([]byte, len(sent)/2)
	must(io.ReadFull(conn, got))
	midway()
	must(conn.Write(append(got, must(io.ReadAll(conn))...)))
	k.check(conn.Close())
	k.expectAnswer(sent)
}

// sendHalf returns the server's end, which has read all that has been sent.
func (k block) sendHalf() *net.TCPConn {
	must(io.WriteString(k.input, "half"))
	conn := k.accept(true)
	must(io.ReadFull(conn, make([]byte, 4)))
	return conn
}

func (k block) expectReset(conn net.Conn) {
	k.Helper()
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		k.Errorf("the server read to %v, want a reset", err)
	}
}

func TestABlockCompletesInPlace(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		start().echo(true, func() {})
		k := start()
		conn := k.sendHalf()
		must(io.WriteString(conn, "whole"))
		b.check(conn.Close())
		k.expectAnswer([]byte("whole"))

		// The server has spoken and closed long before its agent hears of the claim.
		b.check(syscall.Kill(b.AgentPID(1), syscall.SIGSTOP))
		k = start()
		conn = k.accept(true)
		must(io.WriteString(conn, "hello"))
		b.check(conn.Close())
		time.Sleep(time.Second)
		b.check(syscall.Kill(b.AgentPID(1), syscall.SIGCONT))
		k.expectAnswer([]byte("hello"))

		start().echo(true, func() { b.check(must(b.Inject(b.ctx, fault.KillCoordinators, 0))()) })
		start().echo(true, func() { b.check(must(b.Inject(b.ctx, fault.KillAgent, 1))()) })
		b.expectNothingLeft()
	})
}

func TestABlockThatFailsInPlaceResetsItsConnections(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		k := start()
		conn := k.sendHalf()
		must(io.WriteString(k.input, "fail"))
		k.expectError("the disk has failed")
		k.expectReset(conn)

		k = start()
		conn = k.sendHalf()
		b.check(k.command.Process.Kill())
		k.expectError("")
		k.expectReset(conn)

		k = start()
		conn = k.sendHalf()
		b.check(conn.CloseWrite())
		must(io.WriteString(k.input, "unread"))
		must(conn.Read(make([]byte, 1)))
		b.check(k.input.Close())
		for range 2 { // The job has seen nothing wrong.
			must(k.output.ReadString('\n'))
		}
		b.check(conn.Close())
		k.expectError("target_failed")

		k = start()
		k.sendHalf().CloseWrite()
		b.check(must(b.Inject(b.ctx, fault.KillAgent, 0))())
		k.expectError("agent")
	})
}

// An agent cannot tell a dead agent from a dead host, whose kernel would send no reset.
func TestEitherAgentResetsABlockInPlaceIfTheOtherStaysAway(t *testing.T) {
	if !*long {
		t.Skip("it takes over a minute: pass -long")
	}
	movesLittle(t)
	for away := range 2 {
		t.Run(cluster.HostName(away), func(t *testing.T) {
			inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
				k := start()
				conn := k.sendHalf()
				b.inject(fault.KillAgent, away)
				k.expectReset(conn)
				k.expectError("")
			})
		})
	}
}

// A second connection would hide the loss of what the server wrote on the first.
func TestABlockFailsIfAServerBehindATranslatedPortHasAcceptedIt(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		b.translateServersPort()
		k := start()
		conn := k.accept(true)
		io.WriteString(conn, "the only copy") // The reset may come first.
		conn.Close()
		k.expectError("translated")
	})
}

func TestABlockInAPodReachesAHost(t *testing.T) {
	testenv.Need(t, "python3")
	b := newPodbed(t, false, cluster.Options{Hosts: 2})
	from := b.start(0, "10.200.0.2")
	k := b.startBlock([]string{"nsenter", "--net=" + from.Path(), "python3", "-B", "-c", pythonBlock})
	conn := must(b.servers[1].Accept())
	must(io.WriteString(conn, "hello"))
	b.check(conn.Close())
	k.expectAnswer([]byte("hello"))
}

func TestHowAPythonBlockEndsInPlace(t *testing.T) {
	pythontest.Endings(t, func(o cluster.Options) (*cluster.Cluster, []string) {
		b := newTestbed(t, o)
		must(b.caller(1).InPlace(b.ctx))
		return b.Cluster, b.network.Wrap(0)
	})
}

func TestABlockTakesATunnelWhereTheHostsAllowNothingElse(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	drop := func(port int) func(*testbed) {
		return func(b *testbed) {
			b.run(1, "nft", fmt.Sprintf("add table ip t; add chain ip t in { type filter hook input priority 0; }; "+
				"add rule ip t in ip saddr %v tcp dport %d drop", b.network.Addr(0), port))
		}
	}
	for name, c := range map[string]struct {
		edit    func(*config.Cluster)
		prepare func(*testbed)
	}{
		"encrypt_payload":         {edit: func(c *config.Cluster) { c.EncryptPayload = true }},
		"the far host has it off": {prepare: func(b *testbed) { b.reconfigure(1, func(p *config.InPlace) { p.Interfaces = nil }) }},
		"the server defers its accepts": {prepare: func(b *testbed) {
			b.check(must(b.servers[1].(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
				const deferAccept = 9
				b.check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, deferAccept, 30))
			}))
		}},
		"the probe port is shut": {prepare: drop(7407)},
		"the server's is shut":   {prepare: drop(serverPort)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inEachLanguage(t, cluster.Options{Edit: c.edit}, func(b *testbed, start func() block) {
				if c.prepare != nil {
					c.prepare(b)
				}
				start().echo(false, func() {})
			})
		})
	}
}

func (b *testbed) translateServersPort() {
	b.run(1, "nft", fmt.Sprintf("add table ip t; add chain ip t in { type nat hook prerouting priority -100; }; "+
		"add rule ip t in tcp dport %d dnat to %v:%d", serverPort, b.network.Addr(1), serverPort+1))
	b.check(b.servers[1].Close())
	b.servers[1] = b.listen(1, serverPort+1)
}

func TestABlockReachesAServerBehindATranslatedPort(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U15", Symptom: "translated on the way", Parallel: true}) {
		return
	}
	b := newTestbed(t, cluster.Options{Hosts: 2})
	must(b.caller(1).InPlace(b.ctx))
	b.translateServersPort()
	k := b.startBlock([]string{must(os.Executable())})
	b.check(k.accept(true).Close())
	k.expectAnswer(nil)
}
