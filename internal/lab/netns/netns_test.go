package netns

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

const (
	echoEnv = "NETNS_TEST_ECHO"
	load    = 2 * coflow.MB
)

var isolation error

func TestMain(m *testing.M) {
	if hub := os.Getenv(echoEnv); hub != "" {
		takeThenGive(hub)
		return
	}
	isolation = Isolate()
	os.Exit(m.Run())
}

// takeThenGive runs on a host. It reads to the end of the stream, and then sends back twice as much.
func takeThenGive(hub string) {
	conn, err := net.Dial("tcp", hub)
	if err != nil {
		panic(err)
	}
	n, _ := io.Copy(io.Discard, conn)
	conn.Write(make([]byte, 2*n))
	conn.Close()
}

func start(t *testing.T, c Config) *Network {
	if errors.Is(isolation, ErrUnavailable) {
		testenv.Missing(t, isolation)
	}
	n, err := New(c)
	if err != nil {
		t.Fatal(err, isolation)
	}
	return n
}

// Only the lower bounds on time are checked: a busy machine cannot break them.
func TestLinksAreShapedAndCountedBothWays(t *testing.T) {
	n := start(t, Config{Hosts: 3, Rate: 100 * coflow.Mbps, Congestion: "reno"})
	defer n.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: n.Hub().AsSlice()})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	argv := n.Wrap(1, os.Args[0])
	host := exec.Command(argv[0], argv[1:]...)
	host.Env = append(os.Environ(), echoEnv+"="+listener.Addr().String())
	if err := host.Start(); err != nil {
		t.Fatal(err)
	}
	defer host.Wait()
	listener.SetDeadline(time.Now().Add(30 * time.Second))
	conn, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if from := conn.RemoteAddr().(*net.TCPAddr).IP.String(); from != n.Addr(1).String() {
		t.Errorf("host 1 called from %s, want %s", from, n.Addr(1))
	}

	began := time.Now()
	conn.Write(make([]byte, load))
	conn.CloseWrite()
	io.CopyN(io.Discard, conn, 1)
	turned := time.Now()
	io.Copy(io.Discard, conn)
	if took, least := turned.Sub(began), n.Goodput().Time(load)*9/10; took < least {
		t.Errorf("the way in took %v, want at least %v", took, least)
	}
	if took, least := time.Since(began), n.Goodput().Time(3*load)*9/10; took < least {
		t.Errorf("both ways took %v, want at least %v", took, least)
	}

	counters, err := n.Counters()
	if err != nil {
		t.Fatal(err)
	}
	for side, want := range [2]coflow.Bytes{coflow.Egress: 2 * load, coflow.Ingress: load} {
		if got := counters[1][side]; got < want || got > want*3/2 {
			t.Errorf("host 1's %v carried %d bytes, want a little over %d", coflow.Side(side), got, want)
		}
		if got := counters[0][side]; got > 100*coflow.KB {
			t.Errorf("idle host 0's %v carried %d bytes", coflow.Side(side), got)
		}
	}
}

func TestCloseLeavesNothing(t *testing.T) {
	n := start(t, Config{Hosts: 2})
	if err := n.Close(); err != nil {
		t.Fatal(err)
	}
	devices, _ := net.Interfaces()
	for _, d := range devices {
		if d.Name == n.bridge() || strings.HasPrefix(d.Name, fmt.Sprintf("n%dh", n.number)) {
			t.Errorf("%s is still there", d.Name)
		}
	}
}

func TestAnUplinkIsShapedAndCanBeChanged(t *testing.T) {
	n := start(t, Config{Hosts: 3, RackHosts: 2, Uplink: 1000 * coflow.Mbps})
	defer n.Close()
	const rate = 50 * coflow.Mbps
	if err := n.SetUplink(1, rate); err != nil {
		t.Fatal(err)
	}
	listener, err := n.Listen(2, ":7000")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := n.Dial(t.Context(), 0, n.Addr(2).String()+":7000")
	if err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	go func() {
		sender.Write(make([]byte, load))
		sender.Close()
	}()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	if got, err := io.Copy(io.Discard, receiver); got != int64(load) || time.Since(began) < rate.Time(load) {
		t.Errorf("%d bytes came in %v: %v", got, time.Since(began), err)
	}
}

func TestTuningReachesEachHost(t *testing.T) {
	n := start(t, Config{Hosts: 2, Rate: 1000 * coflow.Mbps, HostQueue: 50 * time.Millisecond, Packet: 500 * time.Microsecond, LeastRTO: 5 * time.Millisecond})
	defer n.Close()
	expect := func(want string, argv ...string) {
		t.Helper()
		if shown, err := exec.Command(argv[0], argv[1:]...).Output(); err != nil || !strings.Contains(string(shown), want) {
			t.Errorf("%v shows %q and %v, want %q", argv, shown, err, want)
		}
	}
	expect("rto_min lock 5ms", n.Wrap(1, "ip", "route")...)
	expect("gso_max_segs 41 ", n.Wrap(1, "ip", "-d", "link", "show", Interface)...)
	expect("lat 50ms", n.Wrap(1, "tc", "qdisc", "show", "dev", Interface)...)
	expect("lat 10ms", "tc", "qdisc", "show", "dev", n.port(1))
}
