//go:build linux

package members

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// joinAs has a new machine, with a directory and an address of its own, take a host's name.
func (s *site) joinAs(machine, name string, invitation ...string) {
	token := filepath.Join(s.dir, "join.token")
	s.must(os.WriteFile(token, []byte(strings.Fields(s.run(append([]string{"token", "invite"}, invitation...)...))[0]), 0o600))
	s.run("join", "--token-file", token, "--dir", s.home(machine), "--name", name, "--address", s.address(machine, peersPort), "--capacity", "1Gbps")
	s.start(machine)
}

// expectNoWord waits for a coflow that must end unverified.
func (s *site) expectNoWord(job string) {
	s.Helper()
	if out, _ := s.try("wait", job, "--tenant", "ads", "--timeout", "60s"); !strings.Contains(out, "unverified") || !strings.Contains(out, verdict.NoWord) {
		s.Errorf("%s: %s", job, out)
	}
}

// Only the job could say whether a program had written to one of the dead host's ports.
func TestANamesakeAnswersNoSealForADeadHost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	for _, job := range []string{"before", "after", "accepting", "vouched"} {
		s.run("register", job, "--tenant", "ads", "--entrances", "h0")
	}
	s.kill("h0")
	s.run("host", "remove", "h0")
	seal := func(job string, flags ...string) string {
		return s.run(append([]string{"seal", job, "--tenant", "ads", "--tunnels", "--hosts", "h0"}, flags...)...)
	}
	seal("before")
	s.expectNoWord("before")
	seal("accepting", "--accept-broken")
	s.expectNoWord("accepting")
	s.joinAs("h7", "h0")
	seal("after")
	s.expectNoWord("after")
	seal("accepting", "--accept-broken") // A repeat is no conflict.
	s.expectNoWord("accepting")
	if out := seal("vouched", "--received"); !strings.Contains(out, "is complete") {
		t.Errorf("with the job's word: %s", out)
	}
}

func TestAHostThatHasLeftTheClusterTakesNoConnection(t *testing.T) {
	t.Parallel()
	for how, leave := range map[string]func(*site){
		"removed":  func(s *site) { s.run("host", "remove", "h0") },
		"replaced": func(s *site) { s.joinAs("h7", "h0", "--host", "h0") },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 1, 2)
			s.allowTunnels()
			s.start("c0", "h0", "h1")
			s.run("doctor", "--wait", "20s")
			ticket := s.register(s.connect("ads"), "job", "h0").Ticket
			leave(s)
			var answer string
			if !eventually(20*time.Second, func() bool { answer = s.askForTunnel(ticket); return strings.Contains(answer, "have it join again") }) {
				t.Errorf("the former h0 answers %s", answer)
			}
			s.stop("h0", "c0")
			s.start("h0")
			eventually(20*time.Second, func() bool { return strings.Count(s.log("h0"), "agent started") == 2 })
			if answer := s.askForTunnel(ticket); !strings.Contains(answer, "have it join again") {
				t.Errorf("after a restart it answers %s", answer)
			}
		})
	}
}

// D120. A program could write to either, and no leader would hear of it.
func TestAHostThatHasLeftTheClusterClosesItsPortsAndParkedConnections(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	pool, conn, _ := s.parkConnection()
	s.run("seal", "job", "--tenant", "ads", "--tunnels", "--received")
	s.run("wait", "job", "--tenant", "ads", "--timeout", "30s")
	request := tunnel.Request{Ticket: s.register(s.connect("ads"), "next", "h0").Ticket, Host: "h1", Port: 7337}
	port, err := tunnel.Open(s.within(time.Minute), s.address("h0", tunnelAPIPort), request)
	s.must(err)
	defer port.Close()

	s.run("host", "remove", "h0")
	s.must(conn.SetReadDeadline(time.Now().Add(30 * time.Second)))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("a read of the parked connection returns: %v", err)
	}
	if event, err := pool.Next(); event.Kind != tunnel.Broken {
		t.Errorf("the pool says %+v, %v", event, err)
	}
	if event, err := port.Next(); !strings.Contains(event.Message, "have it join again") {
		t.Errorf("the port says %+v, %v", event, err)
	}
}

func TestTheRemovalOfASilentHostIsNoAnswerToASeal(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.start("c0", "h0")
	s.awaitHealth(1)
	s.joinAs("h7", "h7")
	s.run("register", "job", "--tenant", "ads", "--entrances", "h0")
	s.kill("h7")
	s.run("settings", "--expire-hosts", "3s", "--remove-hosts", "3s")
	s.run("seal", "job", "--tenant", "ads", "--tunnels")
	s.expectNoWord("job")
}

// The former machine sleeps through its replacement, and then hears no coordinator.
func TestAReplacedHostThatHearsNoCoordinatorMakesNoCoflowComplete(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.allowTunnels()
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	s.signal(syscall.SIGSTOP, "h0")
	s.joinAs("h7", "h0", "--host", "h0")
	ticket := s.register(s.connect("ads"), "job", "h0").Ticket
	s.kill("c0")
	s.signal(syscall.SIGCONT, "h0")
	if answer := s.askForTunnel(ticket); !strings.Contains(answer, `"listening"`) { // It cannot know that it has left.
		t.Errorf("the former h0 answers %s", answer)
	}
	s.signal(syscall.SIGSTOP, "h0")
	s.start("c0")
	s.run("seal", "job", "--tenant", "ads", "--tunnels")
	s.expectNoWord("job")
}

func TestAReplacedHostThatHearsNoCoordinatorGetsNoConnectionThrough(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.allowTunnelsOn("h0")
	s.allowTunnelsOn("h1")
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	server, err := net.Listen("tcp", s.address("h1", 7337))
	s.must(err)
	defer server.Close()
	s.signal(syscall.SIGSTOP, "h0")
	s.joinAs("h7", "h0", "--host", "h0")
	ticket := s.register(s.connect("ads"), "job", "h0").Ticket
	if !eventually(20*time.Second, func() bool {
		saved, _ := os.ReadFile(filepath.Join(s.disk("h1"), "agent.json"))
		return strings.Contains(string(saved), s.address("h7", peersPort))
	}) {
		t.Fatal("h1 has not heard of the replacement")
	}
	s.kill("c0")
	s.signal(syscall.SIGCONT, "h0")
	port, err := tunnel.Open(s.within(2*time.Minute), s.address("h0", tunnelAPIPort), tunnel.Request{Ticket: ticket, Host: "h1", Port: 7337})
	if err != nil { // It has had the news after all, from its socket's buffer or from a peer.
		if !strings.Contains(err.Error(), "have it join again") {
			t.Error(err)
		}
		return
	}
	defer port.Close()
	if conn, err := net.Dial("tcp", port.Address); err == nil {
		defer conn.Close()
		s.must(conn.SetDeadline(time.Now().Add(2 * time.Minute)))
		_, err = conn.Write([]byte("lost"))
		if err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		if !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a connection through the former h0 gets %v", err)
		}
	}
	s.must(server.(*net.TCPListener).SetDeadline(time.Now().Add(time.Second)))
	if _, err := server.Accept(); err == nil {
		t.Error("it has reached the server")
	}
}

func TestAReplacementIsNoAnswerToASealThatWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	s.run("register", "job", "--tenant", "ads", "--entrances", "h0")
	s.kill("h0")
	s.run("seal", "job", "--tenant", "ads", "--tunnels")
	s.joinAs("h7", "h0", "--host", "h0")
	s.expectNoWord("job")
}
