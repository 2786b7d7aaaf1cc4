package inplace_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf/link"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// stateWithin waits for a coflow to end, and returns its state by cluster.Judged when it has or when the time is up.
func (b *testbed) stateWithin(cf client.Coflow, patience time.Duration) client.State {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	b.job.Wait(ctx, cf.ID)
	cf = must(b.job.Get(b.ctx, cf.ID))
	if cf.State == client.Complete {
		b.Errorf("coflow %d is complete without its job's word", cf.ID)
	}
	return cluster.Judged(cf)
}

func (b *testbed) killAndRestart(hosts ...int) {
	var restarts []func()
	for _, host := range hosts {
		restarts = append(restarts, b.inject(fault.KillAgent, host))
	}
	for _, restart := range restarts {
		restart()
	}
	b.check(b.AwaitLeases(b.ctx))
}

var whoseAgents = map[string][]int{"no agent": nil, "client's agent": {0}, "server's agent": {1}, "both agents": {0, 1}}

// Each case leaves bytes that a live program has yet to read, and returns that program's socket and how many they are.
func TestARestartIsNoAcknowledgement(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	const little, much = 20 * coflow.KB, 3 * coflow.MB
	for name, leave := range map[string]func(*testbed, pair, client.Coflow) (net.Conn, coflow.Bytes){
		"half-closed client": func(b *testbed, p pair, _ client.Coflow) (net.Conn, coflow.Bytes) {
			p.client.CloseWrite()
			must(io.ReadAll(p.server))
			must(p.server.Write(make([]byte, little)))
			p.server.Close()
			return p.client, little
		},
		"write and close": func(b *testbed, p pair, _ client.Coflow) (net.Conn, coflow.Bytes) {
			must(p.client.Write(make([]byte, little)))
			p.client.Close()
			return p.server, little
		},
		"answer and close": func(b *testbed, p pair, _ client.Coflow) (net.Conn, coflow.Bytes) {
			must(p.server.Write(make([]byte, little)))
			p.server.Close()
			return p.client, little
		},
		"write and release": func(b *testbed, p pair, cf client.Coflow) (net.Conn, coflow.Bytes) {
			p.client.SetWriteBuffer(8 << 20)
			must(p.client.Write(make([]byte, much)))
			b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
			return p.server, much
		},
	} {
		for whose, hosts := range whoseAgents {
			t.Run(name+"/"+whose, func(t *testing.T) {
				b := newTestbed(t, cluster.Options{Hosts: 2})
				cf := b.register()
				reader, size := leave(b, b.claim(b.connect(0, 1), cf), cf)
				b.seal(cf)
				b.expectActive(cf)
				b.killAndRestart(hosts...)
				time.Sleep(2 * time.Second)
				read := must(io.CopyN(io.Discard, reader, int64(size/2)))
				if state := b.stateWithin(cf, 8*time.Second); state == allRead || state.Finished() {
					t.Errorf("the coflow is complete, and its reader has had %d of %d bytes", read, size)
				}
				must(io.CopyN(io.Discard, reader, int64(size)-read))
				reader.Close()
				if state := b.stateWithin(cf, 15*time.Second); state != allRead {
					t.Errorf("all is read and closed, and the coflow is %v", state)
				}
			})
		}
	}
}

// Every byte is read, and both programs close their sockets, while an agent is dead.
func TestAConnectionThatEndsUnseenLetsItsCoflowComplete(t *testing.T) {
	testenv.Long(t)
	movesLittle(t)
	const size = 20 * coflow.KB
	send := func(from, to *net.TCPConn) {
		must(from.Write(make([]byte, size)))
		from.CloseWrite()
		must(io.ReadAll(to))
	}
	for name, end := range map[string]func(pair){
		"client ends first": func(p pair) { send(p.client, p.server); send(p.server, p.client) },
		"server ends first": func(p pair) { send(p.server, p.client); send(p.client, p.server) },
		"client reads late": func(p pair) {
			send(p.client, p.server)
			must(p.server.Write(make([]byte, size)))
			p.server.Close()
			time.Sleep(time.Second)
			must(io.ReadAll(p.client))
		},
	} {
		for whose, hosts := range whoseAgents {
			t.Run(name+"/"+whose, func(t *testing.T) {
				b := newTestbed(t, cluster.Options{Hosts: 2})
				cf := b.register()
				p := b.claim(b.connect(0, 1), cf)
				var restarts []func()
				for _, host := range hosts {
					restarts = append(restarts, b.inject(fault.KillAgent, host))
				}
				end(p)
				p.close()
				time.Sleep(500 * time.Millisecond)
				for _, restart := range restarts {
					restart()
				}
				b.check(b.AwaitLeases(b.ctx))
				b.seal(cf)
				if state := b.stateWithin(cf, 15*time.Second); state != allRead {
					t.Errorf("all bytes were read and both sockets closed, and 15 s after the seal the coflow is %v", state)
				}
			})
		}
	}
}

func TestBytesThatWereNeverReadMakeNoCompleteCoflow(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write(make([]byte, 50*coflow.KB)))
	b.check(p.client.Close()) // The sender has seen no error, and never will.
	b.seal(cf)
	b.expectActive(cf)
	p.server.Close() // The kernel does the same for a server that crashes.
	if state := b.stateWithin(cf, 5*time.Second); state == allRead {
		t.Error("the coflow is complete, and none of its 50,000 bytes was read")
	}
}

// Once both ends have shut down, the kernel may give the same port to the next connection. Here that is forced.
func TestANewConnectionDoesNotHideTheClosingOfAnOld(t *testing.T) {
	t.Parallel()
	for name, ports := range map[string][2]int{"another port": {20000, 20001}, "the same port": {20000, 20000}} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			var pairs [2]pair
			var coflows [2]client.Coflow
			for i, port := range ports {
				dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Control: func(_, _ string, raw syscall.RawConn) error {
					return raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) })
				}}
				b.check(b.network.On(0, func() error {
					conn, err := dialer.Dial("tcp", netip.AddrPortFrom(b.network.Addr(1), serverPort).String())
					if err == nil {
						pairs[i] = pair{client: conn.(*net.TCPConn), server: must(b.servers[1].Accept()).(*net.TCPConn), to: 1}
					}
					return err
				}))
				b.Cleanup(pairs[i].close)
				coflows[i] = b.register()
				p := b.claim(pairs[i], coflows[i])
				must(p.server.Write([]byte("answer")))
				p.server.Close()
				time.Sleep(100 * time.Millisecond)
				p.client.CloseWrite()
				time.Sleep(100 * time.Millisecond)
				b.seal(coflows[i])
			}
			must(io.ReadAll(pairs[0].client))
			pairs[0].client.Close()
			if state := b.stateWithin(coflows[0], 10*time.Second); state != allRead {
				t.Errorf("the first answer was read and its socket closed, and its coflow is %v", state)
			}
			if state := b.stateWithin(coflows[1], time.Second); state != client.Active {
				t.Errorf("the second answer is unread, and its coflow is %v", state)
			}
		})
	}
}

// A bond with fail_over_mac takes another address when it fails over.
func TestCancellingResetsAConnectionAfterTheInterfaceChangesItsAddress(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.run(0, "sysctl", "net.ipv4.conf.eth0.arp_notify=1")
	b.run(0, "ip", "link", "set", netns.Interface, "address", "02:00:00:00:00:77")
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	p.client.SetKeepAlive(false) // Go turns it on, and C, Java and Python do not.
	t.Logf("3 MB took %v, and the port allows %v", b.transfer(p.client, p.server, 3*coflow.MB), capacity.Time(3*coflow.MB))
	must(b.job.Cancel(b.ctx, cf.ID, "test"))
	p.client.SetDeadline(time.Now().Add(20 * time.Second))
	if _, err := io.ReadAll(p.client); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the client read to %v, want a reset", err)
	}
}

// The flow's size reaches the reader's agent only with the message that opens it again on a new link.
func TestAnEndThatComesWithANewLinkIsNoAcknowledgement(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "nft")
	b := newTestbed(t, cluster.Options{Hosts: 2})
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	b.check(p.server.CloseWrite())
	must(io.ReadAll(p.client))
	b.expectActive(cf) // Meanwhile the client's agent hears of that end.
	b.run(1, "nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; "+
		"add rule ip cut in ip saddr "+b.network.Addr(0).String()+" tcp dport != 8080 reject with tcp reset")
	must(p.client.Write(make([]byte, 2*coflow.KB)))
	b.check(p.client.CloseWrite())
	b.seal(cf)
	b.expectActive(cf)
	b.run(1, "nft", "delete table ip cut")
	if state := b.stateWithin(cf, 4*time.Second); state != client.Active {
		t.Fatalf("the coflow is %v, and its server has read nothing", state)
	}
	got := must(io.ReadAll(p.server))
	p.close()
	if counted := b.complete(cf); len(got) != int(2*coflow.KB) || counted != 2*coflow.KB {
		t.Errorf("the server has read %d bytes, and the count is %d", len(got), counted)
	}
}

// untraceCloses has the kernel skip the programs that see a host's sockets end.
func (b *testbed) untrace(host int, program string) {
	attached := must(link.LoadPinnedLink(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(host)), "trace_"+program), nil))
	b.check(errors.Join(attached.Unpin(), attached.Close()))
}

func (b *testbed) untraceCloses(hosts ...int) {
	for _, host := range hosts {
		b.untrace(host, "on_state")
		b.untrace(host, "on_destroy")
	}
}

func TestAnUntracedCloseLeavesNoSlotOnceItsCoflowHasFailed(t *testing.T) {
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 2})
	b.untraceCloses(0)
	cf := b.register()
	p := b.claim(b.connect(0, 1), cf)
	must(p.client.Write(make([]byte, 20*coflow.KB)))
	p.client.Close()
	must(io.ReadFull(p.server, make([]byte, 20*coflow.KB-1)))
	time.Sleep(200 * time.Millisecond) // The FIN gets its ACK, and the reset below then takes the socket's remnant.
	p.server.Close()
	b.expectFailure(cf, "unread")
	b.expectNothingLeft()
}

func TestACoflowCompletesThoughTheKernelSkipsTheTracepointsOfItsClose(t *testing.T) {
	movesLittle(t)
	for _, way := range []string{"fetch", "upload"} {
		t.Run(way, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2})
			b.untraceCloses(0, 1)
			cf := b.register()
			p := b.claim(b.connect(0, 1), cf)
			from, to := p.server, p.client
			if way == "upload" {
				from, to = to, from
			}
			must(from.Write(make([]byte, 20*coflow.KB)))
			from.Close()
			must(io.ReadAll(to))
			time.Sleep(300 * time.Millisecond) // The first FIN gets an ACK of its own, which ends the closed socket.
			p.close()
			b.seal(cf)
			if state := b.stateWithin(cf, 15*time.Second); state != allRead {
				t.Errorf("all bytes were read and both sockets closed, and 15 s after the seal the coflow is %v", state)
			}
		})
	}
}

// The sender's agent announces the end, since its ACK is overdue.
func TestAnAnnouncedEndWaitsForBytesThatTheNetworkDrops(t *testing.T) {
	movesLittle(t)
	for writer, way := range []string{"upload", "fetch"} {
		t.Run(way, func(t *testing.T) {
			testenv.Long(t)
			s := newLossySwitch(t, cluster.Options{Hosts: 2})
			cf := s.register()
			p := s.claim(s.connect(0, 1), cf)
			ends := []*net.TCPConn{p.client, p.server}
			from, to := ends[writer], ends[1-writer]
			s.transfer(from, to, coflow.KB)
			s.check(to.CloseWrite())
			must(io.ReadAll(from))
			s.drop(writer, fmt.Sprint("tcp ", []string{"dport ", "sport "}[writer], serverPort, " ip length gt 300"))
			must(from.Write(make([]byte, 400)))
			s.eventually("the segment has left", func() bool { return tcpInfo(from).Bytes_sent >= uint64(coflow.KB)+400 })
			s.check(from.Close())
			s.seal(cf)
			if state := s.stateWithin(cf, 2*time.Second); state != client.Active {
				t.Fatalf("with its last bytes on their way, the coflow is %v", state)
			}
			s.heal()
			must(io.ReadFull(to, make([]byte, 399)))
			s.expectActive(cf)
			if rest := must(io.ReadAll(to)); len(rest) != 1 {
				t.Errorf("%d bytes were left to read", len(rest))
			}
			p.close()
			if state := s.stateWithin(cf, time.Minute); state != allRead {
				t.Errorf("all bytes were read, and the coflow is %v", state)
			}
		})
	}
}

// A pod that goes once its coflow is complete would never send its FIN again.
func TestAnAnnouncedEndWaitsForAFINThatTheNetworkDrops(t *testing.T) {
	movesLittle(t)
	for writer, way := range []string{"upload", "fetch"} {
		t.Run(way, func(t *testing.T) {
			testenv.Long(t)
			s := newLossySwitch(t, cluster.Options{Hosts: 2})
			cf := s.register()
			p := s.claim(s.connect(0, 1), cf)
			ends := []*net.TCPConn{p.client, p.server}
			s.check(ends[1-writer].CloseWrite())
			s.expectToRead(ends[writer], "")
			s.transfer(ends[writer], ends[1-writer], coflow.KB)
			s.drop(writer, fmt.Sprint("tcp ", []string{"dport ", "sport "}[writer], serverPort))
			s.check(ends[writer].Close())
			s.seal(cf)
			s.expectActive(cf)
			s.heal()
			s.expectToRead(ends[1-writer], "")
			s.awaitCompletion(cf)
		})
	}
}
