package inplace_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A habit is what a program does, and which of TCP's time-outs it has asked for.
type habit struct {
	keepAlive, userTimeout bool
	downloads, uploads     bool // without end
	request                int  // It writes so many bytes.
	late                   bool // It begins only once its peer has gone.
	serverRests            bool
}

var habits = map[string]habit{
	"keep-alive, idle":            {keepAlive: true},
	"keep-alive, downloading":     {keepAlive: true, downloads: true},
	"keep-alive, fallen behind":   {keepAlive: true, downloads: true, late: true},
	"user time-out, uploading":    {userTimeout: true, uploads: true},
	"user time-out, window full":  {userTimeout: true, uploads: true, serverRests: true},
	"user time-out, late request": {userTimeout: true, request: 100_000, late: true},
	"no option, uploading":        {uploads: true},
	"no option, window full":      {uploads: true, serverRests: true},
	"no option, late request":     {request: 100, late: true},
}

// follow returns the error with which the program ends.
func (h habit) follow(p pair, gone <-chan struct{}) (err error) {
	must(0, p.server.SetKeepAlive(false))
	must(0, p.client.SetKeepAliveConfig(net.KeepAliveConfig{Enable: h.keepAlive, Idle: 2 * time.Second, Interval: time.Second, Count: 3}))
	if h.userTimeout {
		must(0, must(p.client.SyscallConn()).Control(func(fd uintptr) { must(0, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 8000)) }))
	}
	if h.downloads {
		go io.Copy(p.server, noise())
	}
	if !h.serverRests {
		go io.Copy(io.Discard, p.server)
	}
	if h.late {
		<-gone
	}
	if h.uploads {
		_, err = io.Copy(p.client, noise())
	} else if _, err = p.client.Write(make([]byte, h.request)); err == nil {
		_, err = io.Copy(io.Discard, p.client)
	}
	return err
}

func TestAProgramWhosePeerGoesSeesWhatItWouldInPlainTCP(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const plainPort, unclaimedPort = serverPort + 1, serverPort + 2
	for fate, want := range map[string]error{"its host dies": syscall.ETIMEDOUT, "both agents die too": syscall.ETIMEDOUT, "it resets": syscall.ECONNRESET} {
		t.Run(fate, func(t *testing.T) {
			b := newLossySwitch(t, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) {
				c.InPlace.UnclaimedPorts, c.InPlace.DefaultTenant = config.Ports{{First: unclaimedPort, Last: unclaimedPort}}, cluster.DefaultTenant
			}})
			servers := map[uint16]net.Listener{serverPort: b.servers[1], plainPort: b.listen(1, plainPort), unclaimedPort: b.listen(1, unclaimedPort)}
			gone := make(chan struct{})
			var programs sync.WaitGroup
			var pairs []pair
			for name, h := range habits {
				for way, port := range map[string]uint16{"plain": plainPort, "claimed": serverPort, "unclaimed": unclaimedPort} {
					p := b.dial(0, 1, netip.AddrPortFrom(b.network.Addr(1), port), servers[port])
					if port == serverPort {
						b.claim(p, b.register())
					}
					pairs = append(pairs, p)
					programs.Go(func() {
						if err := h.follow(p, gone); !errors.Is(err, want) {
							t.Errorf("%s, %s: got %v, want %v", name, way, err, want)
						}
					})
				}
			}
			time.Sleep(2 * time.Second) // The windows fill.
			if fate == "it resets" {
				for _, p := range pairs {
					b.check(errors.Join(p.server.SetLinger(0), p.server.Close()))
				}
			} else {
				b.run(0, "sh", "-c", "echo 3 > /proc/sys/net/ipv4/tcp_retries2")
				b.drop(1, "meta l4proto tcp")
				b.inject(fault.KillAgent, 1)
			}
			if fate == "both agents die too" {
				b.inject(fault.KillAgent, 0)
			}
			close(gone)
			programs.Wait()
		})
	}
}

func TestAFailedCoflowResetsAReaderWhoseHostHearsNoLeader(t *testing.T) {
	t.Parallel()
	for host, name := range []string{"the client", "the server"} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, cluster.Options{Hosts: 2, Faulty: true})
			cf := b.register()
			var readers []*net.TCPConn
			for _, halfCloses := range []bool{false, true} {
				p := b.claim(b.connect(0, 1), cf)
				ends := []*net.TCPConn{p.client, p.server}
				b.check(ends[host].SetKeepAlive(false))
				if halfCloses {
					b.check(ends[host].CloseWrite())
					must(io.ReadAll(ends[1-host]))
				}
				b.transfer(ends[1-host], ends[host], 100)
				readers = append(readers, ends[host])
			}
			b.inject(fault.CutAgent, host)
			time.Sleep(time.Second)
			must(b.job.Cancel(b.ctx, cf.ID, "given up"))
			for _, reader := range readers {
				b.check(reader.SetReadDeadline(time.Now().Add(20 * time.Second)))
				if _, err := io.ReadAll(reader); !errors.Is(err, syscall.ECONNRESET) {
					t.Errorf("the reader got %v, want a reset", err)
				}
			}
		})
	}
}

// The server's agent finds only a handshake. Its answer waits for the block's agent, while the server accepts and writes.
func TestABlockTakesNoTunnelToAServerThatHasAcceptedItLate(t *testing.T) {
	t.Parallel()
	inEachLanguage(t, cluster.Options{}, func(b *testbed, start func() block) {
		start().echo(true, func() {})
		b.expectNothingLeft()
		b.check(must(b.servers[1].(syscall.Conn).SyscallConn()).Control(func(fd uintptr) {
			b.check(unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 2))
		}))
		b.check(syscall.Kill(b.AgentPID(1), syscall.SIGSTOP))
		k := start()
		b.eventually("the block's agent has offered its claim", func() bool { return b.metric(0, `port_flows{side="egress"}`) != "0" })
		settle()
		b.check(syscall.Kill(b.AgentPID(0), syscall.SIGSTOP))
		b.check(syscall.Kill(b.AgentPID(1), syscall.SIGCONT))
		conn := k.accept(true)
		must(io.WriteString(conn, "the only copy"))
		b.check(conn.Close())
		b.check(syscall.Kill(b.AgentPID(0), syscall.SIGCONT))
		go func() {
			if second, err := b.servers[1].Accept(); err == nil {
				second.Close()
			}
		}()
		b.check(k.input.Close())
		if out := string(must(io.ReadAll(k.output))); k.command.Wait() == nil && !strings.Contains(out, fmt.Sprintf("%x", sha256.Sum256([]byte("the only copy")))) {
			b.Errorf("the block has succeeded without what its server wrote: %s", out)
		}
	})
}

// Any segment in the dead peer's name starts the timer of a keep-alive again. The first late one comes after half a minute.
func TestNothingPutsAKeepAliveOffLongAfterItsPeersDeath(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZK16", Symptom: "its keep-alive began again", Parallel: true}) {
		return
	}
	waitsAMinute(t)
	b := newLossySwitch(t, intercepting(2))
	pairs := map[string]pair{"claimed": b.claim(b.connect(0, 1), b.register()), "unclaimed": b.connect(0, 1)}
	for _, p := range pairs {
		b.check(p.client.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Hour}))
		b.transfer(p.server, p.client, 1000)
	}
	time.Sleep(time.Second) // The connections come to rest.
	b.drop(1, "meta l4proto tcp")
	b.inject(fault.KillAgent, 1)
	for died := time.Now(); time.Since(died) < 150*time.Second; time.Sleep(200 * time.Millisecond) {
		for way, p := range pairs {
			dead, info := time.Since(died), tcpInfo(p.client)
			if late := dead - time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond; late > 15*time.Second {
				t.Fatalf("%s: its keep-alive began again %v after the death", way, late)
			}
		}
	}
}
