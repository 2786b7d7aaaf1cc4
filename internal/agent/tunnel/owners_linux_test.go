package tunnel_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/ops/doctor"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// whilePaused runs f while the kernel completes connections for the agent of h0, which sees none of them.
func (b *testbed) whilePaused(f func()) {
	resume := b.pause(0)
	f()
	b.check(resume())
}

func (b *testbed) writeAndReset(dialer *net.Dialer, address string) {
	conn := b.own(must(dialer.Dial("tcp", address)))
	must(conn.Write([]byte("hello")))
	conn.SetLinger(0)
	b.check(conn.Close())
}

const nobody = 65534

var stranger = &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
	raw.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), nobody, nobody) })
	return err
}}

// ranAsDeployed runs the test again with the capabilities of the agent's systemd unit, and reports whether it did. It adds
// CAP_CHOWN, for stranger. The test gets a loopback interface of its own, since one takes only 64 agents' programs.
func ranAsDeployed(t *testing.T) bool {
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can connect as another user")
	}
	t.Parallel()
	const again = "SHUFFLEFAIR_TEST_AS_DEPLOYED"
	if os.Getenv(again) != "" {
		return false
	}
	testenv.Need(t, "unshare", "ip", "setpriv")
	unit := string(must(os.ReadFile("../../../deploy/systemd/shufflefair-agent.service")))
	kept := "-all,+chown"
	for line := range strings.Lines(unit) {
		if list, found := strings.CutPrefix(line, "AmbientCapabilities="); found {
			for _, name := range strings.Fields(list) {
				kept += ",+" + strings.ToLower(strings.TrimPrefix(name, "CAP_"))
			}
		}
	}
	test := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-ec", `ip link set lo up; exec "$@"`, "sh",
		"setpriv", "--bounding-set="+kept, "--inh-caps=-all", must(os.Executable()), "-test.run=^"+t.Name()+"$")
	test.Env = append(os.Environ(), again+"=1")
	if out, err := test.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return true
}

// The flood would push the first connection out of any table of recent callers, and leave the owner no room in the backlog.
func TestAnotherUsersFloodFailsNoCoflow(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	target := b.listen(allowedPort)
	entrance := b.open(b.request())
	to := netip.MustParseAddrPort(entrance.Address)
	var near *net.TCPConn
	b.whilePaused(func() {
		b.writeAndReset(stranger, entrance.Address)
		for range 30_000 {
			fd := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
			b.check(unix.Fchown(fd, nobody, nobody))
			b.check(unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
			unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
			unix.Write(fd, []byte("hello"))
			unix.Close(fd)
		}
		near = b.own(must(net.DialTimeout("tcp", entrance.Address, 10*time.Second)))
	})
	b.finishWell(entrance, near, b.own(must(target.Accept())))
	b.expectAllRead(b.coflow)

	next := must(net.Listen("tcp", entrance.Address)) // The guard has ended with the port.
	defer next.Close()
	b.own(must(stranger.DialContext(b.ctx, "tcp", entrance.Address)))
}

func TestTheDoctorSaysWhetherPortsAreGuarded(t *testing.T) {
	expect := func(t *testing.T, want doctor.Verdict) {
		b := newTestbed(t)
		host := client.Config{Coordinators: b.Config.APIAddresses(), Token: b.Secrets.AdminToken, CA: b.Secrets.Authority.PEM(), Agent: b.Socket(0)}
		findings := must(doctor.Examine(b.ctx, doctor.Target{Client: host}))
		if !slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Check == "tunnel ports" && f.Verdict == want }) {
			t.Errorf("no %v of tunnel ports in %v", want, findings)
		}
	}
	t.Parallel()
	t.Run("deployed", func(t *testing.T) {
		if !ranAsDeployed(t) {
			expect(t, doctor.OK)
		}
	})
	t.Run("unprivileged", func(t *testing.T) {
		if !ranWithoutCapabilities(t) {
			expect(t, doctor.Warning)
		}
	})
}

func TestTheDeployedAgentCarriesAProgramThatClosesAtOnce(t *testing.T) {
	if !ranAsDeployed(t) {
		closeAtOnce(newTestbed(t))
	}
}

func TestAnotherUserFailsNoCoflow(t *testing.T) {
	if ranAsDeployed(t) {
		return
	}
	b := newTestbed(t)
	target := b.listen(allowedPort)
	for _, entrance := range []*tunnel.Tunnel{b.openOnce(), b.open(b.request())} {
		var near *net.TCPConn
		b.whilePaused(func() {
			b.writeAndReset(stranger, entrance.Address)
			near = b.own(must(net.Dial("tcp", entrance.Address)))
			b.own(must(stranger.Dial("tcp", entrance.Address)))
			b.writeAndReset(stranger, entrance.Address)
		})
		b.finishWell(entrance, near, b.own(must(target.Accept())))
	}
	b.finish()
}

func TestASecondConnectionToAPortForOneFailsItsCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	target := b.listen(allowedPort)
	entrance := b.openOnce()
	var near *net.TCPConn
	b.whilePaused(func() {
		near = b.own(must(net.Dial("tcp", entrance.Address)))
		must(b.own(must(net.Dial("tcp", entrance.Address))).Write([]byte("hello")))
	})
	b.finishWell(entrance, near, b.own(must(target.Accept())))
	b.expectLoss()
}

// A kernel repeats an ignored close for a minute or two, and then forgets the socket. This one gives up sooner.
func TestAWriterThatItsKernelHasForgottenFailsItsCoflow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	entrance := b.open(b.request())
	b.whilePaused(func() {
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		must(near.SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 100) })
		must(io.WriteString(near, "hello"))
		b.check(near.Close())
		time.Sleep(2 * time.Second)
	})
	b.expectLoss()
}

func TestAConnectionThatIsResetBeforeItsAgentSeesItFailsItsCoflow(t *testing.T) {
	t.Parallel()
	upload := func(b *testbed, address string) { b.whilePaused(func() { b.writeAndReset(new(net.Dialer), address) }) }
	t.Run("at a port for one", func(t *testing.T) {
		b := newTestbed(t)
		upload(b, b.openOnce().Address)
		b.expectLoss()
	})
	t.Run("in a pool", func(t *testing.T) {
		b := newPoolbed(t, 0)
		b.order(tunnel.OpOpen, 1, b.coflow)
		e := b.next(tunnel.Listening, 1, "")
		upload(b.testbed, net.JoinHostPort(e.Host, strconv.Itoa(e.Port)))
		b.pool.Close()
		b.expectLoss()
	})
	t.Run("at a port for many", func(t *testing.T) {
		b := newTestbed(t)
		upload(b, b.open(b.request()).Address)
		b.expectLoss()
	})
}

func TestALaterConnectionHidesNoEarlierOneThatWasReset(t *testing.T) {
	t.Parallel()
	ranWithoutCapabilities(t) // It holds with them too.
	b := newTestbed(t)
	target := b.listen(allowedPort)
	entrance := b.openOnce()
	b.whilePaused(func() { b.writeAndReset(new(net.Dialer), entrance.Address) })
	near, far := b.connect(entrance, target)
	b.finishWell(entrance, near, far)
	b.expectLoss()
}

func TestAScanOfAPortFailsNoCoflow(t *testing.T) {
	t.Parallel()
	if ranWithoutCapabilities(t) {
		return
	}
	b := newTestbed(t)
	target := b.listen(allowedPort)
	go func() { // An agent that may filter its sockets carries the connection that closes cleanly.
		if far, err := target.Accept(); err == nil {
			io.ReadAll(far)
			far.Close()
		}
	}()
	entrance := b.open(b.request())
	b.whilePaused(func() {
		for _, linger := range []int{0, -1} {
			conn := b.own(must(net.Dial("tcp", entrance.Address)))
			conn.SetLinger(linger)
			b.check(conn.Close())
		}
		time.Sleep(300 * time.Millisecond) // The close is acknowledged.
	})
	b.expectAllRead(b.coflow)
}

// ranWithoutCapabilities runs root's test again with no capability, and reports whether it did.
func ranWithoutCapabilities(t *testing.T) bool {
	const dropped = "SHUFFLEFAIR_TEST_NO_CAPABILITIES"
	if os.Geteuid() != 0 || os.Getenv(dropped) != "" {
		return false
	}
	testenv.Need(t, "setpriv")
	again := exec.CommandContext(t.Context(), "setpriv", "--bounding-set=-all", "--inh-caps=-all", must(os.Executable()), "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), dropped+"=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	return true
}

func TestAnAgentNeedsNoCapabilityForTunnelsAndPools(t *testing.T) {
	t.Parallel()
	if ranWithoutCapabilities(t) {
		return
	}
	b := newPoolbed(t, 0)
	entrance := b.openOnce()
	near, far := b.connect(entrance, b.target)
	b.finishWell(entrance, near, far)
	b.dial(1, b.coflow)
	b.park(1, b.coflow)
}

// T47. A cluster on one machine says that its hosts have a single user.
func TestAnAgentWithNoCapabilityCarriesAProgramThatClosesAtOnce(t *testing.T) {
	t.Parallel()
	if !ranWithoutCapabilities(t) {
		closeAtOnce(newTestbed(t))
	}
}

// T47. Older kernels let any agent hold back a close. On the others, the job is told before it can write anything.
func TestAnAgentWithNoCapabilityOpensNoPortThatItCannotCheck(t *testing.T) {
	t.Parallel()
	if ranWithoutCapabilities(t) {
		return
	}
	b := startTestbed(t, 0, false, func(c *config.Cluster) { c.SingleUser = config.Default("").SingleUser })
	if tunnel.MayFilter() {
		closeAtOnce(b)
		return
	}
	expectRemedy := func(what string, e *tunnel.Error) {
		if e.Code != tunnel.BadRequest || !strings.Contains(e.Message, "CAP_NET_ADMIN") || !strings.Contains(e.Message, "single_user") {
			t.Errorf("%s gave %v", what, e)
		}
	}
	if _, err := tunnel.Open(b.ctx, b.api(), b.request()); err == nil {
		t.Error("a port was opened")
	} else {
		expectRemedy("a tunnel", tunnel.WithCode(err))
	}
	target, pool := b.listen(allowedPort), must(tunnel.OpenPool(b.ctx, b.api()))
	defer pool.Close()
	b.check(pool.Send(tunnel.Order{Op: tunnel.OpOpen, ID: 1, Ticket: b.coflow.Ticket, Host: "h1", Port: allowedPort}))
	answer := must(pool.Next())
	expectRemedy("a pool", &answer.Error)
	b.own(must(target.Accept())) // The pool had dialled first.

	b.coflow = must(b.job.Register(b.ctx, client.Registration{Entrances: []string{"h0"}}))
	forAll := b.request()
	forAll.AnyUser = true
	entrance := b.open(forAll)
	near, far := b.connect(entrance, target)
	b.finishWell(entrance, near, far)
	b.expectAllRead(b.coflow)
}

func closeAtOnce(b *testbed) {
	entrance := b.open(b.request())
	target := b.listen(allowedPort)
	go func() {
		if far, err := target.Accept(); err == nil {
			io.ReadAll(far)
			far.Close()
		}
	}()
	b.whilePaused(func() {
		near := b.own(must(net.Dial("tcp", entrance.Address)))
		must(io.WriteString(near, "hello"))
		b.check(near.Close())
		time.Sleep(300 * time.Millisecond)
	})
	if e := must(entrance.Next()); e.Kind == tunnel.Refused {
		b.Fatal("it was refused:", e.Message)
	}
	b.expect(entrance, tunnel.Finished, "")
	b.expectAllRead(b.coflow)
}

// strangerComesFirst stands between the clients and the tunnel API of h0. It has another user try each port before its owner hears of it.
func (b *testbed) strangerComesFirst() {
	api := b.api()
	proxy := must(net.Listen("tcp", "127.0.0.1:0"))
	b.Cleanup(func() { proxy.Close() })
	b.check(os.WriteFile(tunnel.AddressFile(b.Socket(0)), []byte(proxy.Addr().String()), 0o644))
	listening := regexp.MustCompile(`"listening","host":"([^"]+)","port":(\d+)`)
	serve := func(owner net.Conn) {
		defer owner.Close()
		agent, err := net.Dial("tcp", api)
		if err != nil {
			return
		}
		go func() {
			io.Copy(agent, owner)
			agent.Close()
		}()
		for lines := bufio.NewReader(agent); err == nil; {
			var line string
			line, err = lines.ReadString('\n')
			if port := listening.FindStringSubmatch(line); port != nil {
				if conn, err := stranger.Dial("tcp", net.JoinHostPort(port[1], port[2])); err == nil {
					io.Copy(io.Discard, conn)
					conn.Close()
				}
			}
			io.WriteString(owner, line)
		}
	}
	go func() {
		for owner, err := proxy.Accept(); err == nil; owner, err = proxy.Accept() {
			go serve(owner)
		}
	}()
}

func TestAStrangerAtItsPortFailsNoBlock(t *testing.T) {
	if os.Geteuid() != 0 {
		testenv.Missing(t, "only root can connect as another user")
	}
	testenv.Need(t, "python3")
	t.Parallel()
	b := newTestbed(t)
	b.strangerComesFirst()
	target := b.listen(allowedPort)
	go func() {
		for conn, err := target.Accept(); err == nil; conn, err = target.Accept() {
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	}()
	_, err := b.job.Coflow(b.ctx, "in-go", func(s *client.Scope) error {
		conn, err := s.Connect("h1", allowedPort)
		if err != nil {
			return err
		}
		return conn.CloseWrite()
	})
	if err != nil {
		t.Error("Go:", err)
	}
	job := exec.CommandContext(b.ctx, "python3", "-B", "-c", fmt.Sprintf(
		"import shufflefair\nwith shufflefair.Client().coflow(timeout=60) as c: c.connect('h1', %d).close()", allowedPort))
	job.Env = append(os.Environ(), "PYTHONPATH=../../../python", "SHUFFLEFAIR_AGENT="+b.Socket(0),
		"SHUFFLEFAIR_TOKEN_FILE=", "SHUFFLEFAIR_TOKEN="+b.Secrets.TenantTokens[cluster.DefaultTenant])
	if out, err := job.CombinedOutput(); err != nil {
		t.Errorf("Python: %v\n%s", err, out)
	}
}
