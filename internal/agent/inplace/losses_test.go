package inplace_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// settle lets the segments that are under way arrive.
func settle() { time.Sleep(100 * time.Millisecond) }

// whileDead does something while those hosts' agents are dead.
func (b *testbed) whileDead(hosts []int, do func()) {
	var restarts []func()
	for _, host := range hosts {
		restarts = append(restarts, b.inject(fault.KillAgent, host))
	}
	do()
	for _, restart := range restarts {
		restart()
	}
	b.check(b.AwaitLeases(b.ctx))
}

// forEachFate ends a claimed connection in each way with each set of agents dead, one coflow after another.
func forEachFate(t *testing.T, ways map[string]func(*testbed, pair), judge func(*testbed, client.Coflow)) {
	testenv.Long(t)
	movesLittle(t)
	for name, end := range ways {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			for whose, hosts := range whoseAgents {
				t.Log("dead:", whose)
				cf := b.register()
				p := b.claim(b.connect(0, 1), cf)
				b.whileDead(hosts, func() { end(b, p) })
				judge(b, cf)
				p.close()
				b.expectNothingLeft()
			}
		})
	}
}

func TestEveryWayOfLosingBytesFailsTheCoflow(t *testing.T) {
	t.Parallel()
	forEachFate(t, map[string]func(*testbed, pair){
		"an upload's last byte": func(b *testbed, p pair) {
			must(p.client.Write([]byte("upload")))
			p.client.Close()
			must(io.ReadFull(p.server, make([]byte, 5)))
			p.server.Close()
		},
		"an answer after both FINs": func(b *testbed, p pair) {
			p.client.CloseWrite()
			must(p.server.Write([]byte("answer")))
			p.server.Close()
			settle()
			p.client.Close()
		},
		"an upload after both FINs": func(b *testbed, p pair) {
			p.server.CloseWrite()
			must(p.client.Write([]byte("upload")))
			p.client.Close()
			settle()
			p.server.Close()
		},
		"a write to a peer that has closed": func(b *testbed, p pair) {
			p.server.Close()
			must(io.ReadAll(p.client))
			must(p.client.Write([]byte("late")))
			p.client.Close()
		},
		"bytes that never left": func(b *testbed, p pair) {
			answer := make([]byte, 20*coflow.MB) // On busy cores this can outlast the deadline, and nothing would be written.
			p.server.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			written, _ := p.server.Write(answer)
			p.server.SetLinger(0)
			p.server.Close()
			read, _ := io.Copy(io.Discard, p.client)
			b.Logf("%d bytes were written, and %d read", written, read)
		},
	}, func(b *testbed, cf client.Coflow) { b.expectFailure(cf, "in place") })
}

func TestAConnectionThatLosesNothingFailsNothing(t *testing.T) {
	t.Parallel()
	forEachFate(t, map[string]func(*testbed, pair){
		"a half-closed reader that does not wait for the end": func(b *testbed, p pair) {
			p.client.CloseWrite()
			b.transfer(p.server, p.client, 100)
			p.client.Close()
			settle()
			p.server.Close() // Until then it could write more, which would be lost.
		},
		"a reader that keeps its ended socket": func(b *testbed, p pair) {
			p.client.CloseWrite()
			must(p.server.Write([]byte("answer")))
			p.server.Close()
			settle()
			b.expectToRead(p.client, "answer")
		},
	}, func(b *testbed, cf client.Coflow) {
		b.seal(cf)
		b.awaitCompletion(cf)
	})
}

// The other end hears no reset, so its program keeps its socket and would wait for ever.
func TestAnEndDuringACutFailsTheCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for host, name := range []string{"the client", "the server"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			p.client.SetKeepAlive(false)
			p.server.SetKeepAlive(false)
			writer := []*net.TCPConn{p.client, p.server}[host]
			b.duringCut(func() {
				must(writer.Write([]byte("bytes")))
				writer.SetLinger(0)
				writer.Close()
			})
			b.expectFailure(cf, "in place")
			reader := []*net.TCPConn{p.server, p.client}[host]
			b.check(reader.SetReadDeadline(time.Now().Add(20 * time.Second)))
			if _, err := io.ReadAll(reader); !errors.Is(err, unix.ECONNRESET) {
				t.Errorf("the reader got %v, want a reset", err)
			}
		})
	}
}

func (b *testbed) duringCut(do func()) {
	heal := must(b.network.Cut(1))
	do()
	settle()
	b.check(heal())
}

// The writer cannot know that its peer has gone, and sees no error.
func TestALateWriteToAPeerThatHasGoneFailsTheCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, leave := range map[string]func(*testbed, pair) (writer *net.TCPConn){
		"the client has closed": func(b *testbed, p pair) *net.TCPConn {
			b.transfer(p.client, p.server, 100)
			p.client.Close()
			return p.server
		},
		"the client's reset was lost": func(b *testbed, p pair) *net.TCPConn {
			p.client.SetLinger(0)
			b.duringCut(func() { p.client.Close() })
			return p.server
		},
		"the server's reset was lost": func(b *testbed, p pair) *net.TCPConn {
			p.server.SetLinger(0)
			b.duringCut(func() { p.server.Close() })
			return p.client
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			writer := leave(b, p)
			time.Sleep(3 * time.Second) // The agents have long since told each other all that they know.
			if _, err := writer.Write([]byte("late")); err != nil {
				t.Skip("void: the writer has heard of the end: ", err)
			}
			p.close()
			b.expectFailure(cf, "in place")
		})
	}
}

// A disconnect discards what has arrived, and TCP then takes those bytes for read.
func TestADisconnectIsNoAcknowledgement(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write([]byte("upload")))
	must(p.server.Read(make([]byte, 1)))
	restart := b.inject(fault.KillAgent, 1)
	var pipe [2]int
	b.check(unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	must(p.server.SyscallConn()).Control(func(fd uintptr) {
		nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
		unix.Syscall(unix.SYS_CONNECT, fd, uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
		unix.Splice(int(fd), nil, pipe[1], nil, 100, unix.SPLICE_F_NONBLOCK)
	})
	p.close()
	restart()
	b.expectFailure(cf, "in place")
}

func TestAReleaseDoesNotExcuseUnreadBytes(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	strict, lenient := b.register(), b.register()
	for _, cf := range []client.Coflow{strict, lenient} {
		p := b.claim(b.connect(0, 1), cf)
		must(p.server.Write([]byte("answer")))
		must(p.client.Read(make([]byte, 1)))
		b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
		p.client.Close()
	}
	b.expectFailure(strict, "5 bytes unread")
	must(b.job.Seal(b.ctx, lenient.ID, client.Seal{Tunnels: true, AcceptBroken: true}))
	b.expectEnd(lenient, client.Unverified, "5 bytes unread")
}

func TestALossFailsOnlyTheCoflowWhoseBytesTheyWere(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	first, second := b.register(), b.register()
	p := b.claim(b.connect(0, 1), first)
	must(p.client.Write([]byte("first")))
	b.claim(p, second)
	must(p.client.Write([]byte("second")))
	b.killAndRestart(0, 1)
	must(io.ReadFull(p.server, make([]byte, 5)))
	p.server.Close()
	if got := b.complete(first); got != 5 {
		t.Errorf("the first coflow counts %d bytes, want 5", got)
	}
	b.expectFailure(second, "in place")
}

// A reboot takes the kernel's notes with it, so nothing can show whether the server read the upload.
func TestAServersRebootLeavesTheCoflowUnverified(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write([]byte("upload")))
	p.client.Close()
	b.seal(cf)
	b.expectActive(cf)
	b.whileDead([]int{1}, func() {
		b.forgetKernel(1)
		p.server.Close()
	})
	b.expectEnd(cf, client.Unverified, "")
}

// No leader hears of the loss from the agent that sees it, and that agent's disk is lost.
func TestALossOutlivesItsAgent(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.server.Write([]byte("answer")))
	must(p.client.Read(make([]byte, 1)))
	restartLeader := b.inject(fault.KillCoordinators, 0)
	p.client.Close()
	b.expectNothingLeft()
	b.inject(fault.WipeAgent, 0)()
	restartLeader()
	b.expectFailure(cf, "5 bytes unread")
}

// Each host reboots in turn while the other's program has yet to read.
func TestAWritersRebootLeavesTheCoflowUnverified(t *testing.T) {
	t.Parallel()
	for host, name := range []string{"the client's host", "the server's host"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			writer := []*net.TCPConn{p.client, p.server}[host]
			must(writer.Write([]byte("bytes")))
			b.seal(cf)
			b.expectActive(cf)
			b.whileDead([]int{host}, func() {
				b.forgetKernel(host)
				writer.Close()
			})
			b.expectEnd(cf, client.Unverified, "")
		})
	}
}

func TestAServerThatAnswersAfterItsClientsCloseAndTheSeal(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, then := range []string{"answers", "closes", "does not matter"} {
		t.Run(then, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			b.transfer(p.client, p.server, 100)
			p.client.Close()
			if then == "does not matter" {
				must(b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, AcceptBroken: true}))
				return
			}
			b.seal(cf)
			b.expectActive(cf)
			b.expectActive(cf)
			if then == "closes" {
				p.server.Close()
				b.complete(cf)
				return
			}
			must(p.server.Write([]byte("late")))
			b.expectFailure(cf, "in place")
		})
	}
}

func TestASlowReaderInPlaceKeepsItsCoflow(t *testing.T) {
	testenv.Long(t)
	const idle = 5 * time.Second
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, IdleTimeout: idle}))
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write(make([]byte, 10_000)))
	for began := time.Now(); time.Since(began) < 2*idle; time.Sleep(100 * time.Millisecond) {
		must(p.server.Read(make([]byte, 20)))
	}
	if got := must(b.job.Get(b.ctx, cf.ID)); got.State != client.Active {
		t.Fatalf("its reader reads ten times a second, and the coflow is %v: %s", got.State, got.Reason)
	}
	b.expectFailure(cf, "abandoned")
}

func TestASlowReaderInAnotherNamespaceKeepsItsTunnelsCoflow(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "nft")
	const idle = 8 * time.Second
	b := newTestbedOn(t, netns.Config{}, cluster.Options{Hosts: 3})
	b.run(1, "nft", fmt.Sprintf("add table ip t; add chain ip t out { type nat hook output priority 0; }; "+
		"add rule ip t out ip daddr %v tcp dport %d dnat to %v", b.network.Addr(1), serverPort, b.network.Addr(2)))
	cf := must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}, IdleTimeout: idle}))
	request := must(json.Marshal(tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: serverPort}))
	answer := must(b.caller(0).HTTP.Post("http://"+b.caller(0).API+"/v1/tunnel", "", bytes.NewReader(request)))
	defer answer.Body.Close()
	var e tunnel.Event
	b.check(json.NewDecoder(answer.Body).Decode(&e))
	var near net.Conn
	b.check(b.network.On(0, func() (err error) {
		near, err = net.Dial("tcp", net.JoinHostPort(e.Host, strconv.Itoa(e.Port)))
		return err
	}))
	defer near.Close()
	go near.Write(make([]byte, 2*coflow.MB))
	far := must(b.servers[2].Accept())
	defer far.Close()
	for began := time.Now(); time.Since(began) < 2*idle; time.Sleep(100 * time.Millisecond) {
		if _, err := far.Read(make([]byte, 6000)); err != nil {
			break
		}
	}
	if got := must(b.job.Get(b.ctx, cf.ID)); got.State != client.Active {
		t.Errorf("its reader reads ten times a second, and the coflow is %v: %s", got.State, got.Reason)
	}
}

func TestAnotherCallersWordEndsNoWaitForALateAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, answers := range []bool{false, true} {
		t.Run(fmt.Sprint("the server answers=", answers), func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			var cf client.Coflow
			for host := range 2 {
				cf = must(b.job.Register(b.ctx, client.Registration{Name: "shared", Entrances: []string{cluster.HostName(host)}, Caller: uint64(1 + host)}))
			}
			p := b.claim(b.connect(0, 1), cf)
			b.transfer(p.client, p.server, 100)
			p.client.Close()
			must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Caller: 2, AcceptBroken: true}))
			b.expectActive(cf)
			if answers {
				must(p.server.Write([]byte("late")))
				b.expectActive(cf)
			}
			must(b.job.SealAndWait(b.ctx, cf.ID, client.Seal{Tunnels: true, Caller: 1, AcceptBroken: true}))
		})
	}
}

// A job may forget that its seal must say Tunnels.
func TestASealOfFlowsAloneHidesNoLostBytesInPlace(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	for name, c := range map[string]struct {
		use  func(pair)
		want client.State
	}{
		"an upload is unread": {func(p pair) { must(p.client.Write([]byte("upload"))) }, client.Failed},
		"an upload is unread, and its writer has gone": {func(p pair) {
			must(p.client.Write([]byte("upload")))
			p.client.Close()
		}, client.Failed},
		"an answer is unread, and its writer has gone": {func(p pair) {
			p.client.CloseWrite()
			must(p.server.Write([]byte("answer")))
			p.server.Close()
		}, client.Failed},
		"the server may yet answer a client that has gone": {func(p pair) {
			b.transfer(p.client, p.server, 100)
			p.client.Close()
		}, client.Failed},
		"the connection has ended well": {func(p pair) {
			b.transfer(p.client, p.server, 100)
			p.client.CloseWrite()
			must(io.ReadAll(p.server))
			p.server.Close()
			must(io.ReadAll(p.client))
			p.client.Close()
			b.expectNothingLeft()
		}, allRead},
	} {
		cf := b.register()
		p := b.claim(b.connect(0, 1), cf)
		c.use(p)
		must(b.job.Seal(b.ctx, cf.ID, client.Seal{}))
		if c.want == client.Failed {
			b.expectActive(cf)
			_, _ = p.server.Write([]byte("late")) // The server may have closed.
		}
		p.close()
		if ended, err := b.job.Wait(b.ctx, cf.ID); cluster.Judged(ended) != c.want {
			t.Errorf("%s: the coflow is %v (%v), want %v", name, ended.State, err, c.want)
		}
		b.expectNothingLeft()
	}
}
