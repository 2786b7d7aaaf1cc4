//go:build linux

package members

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
)

// parkConnection starts the cluster, and leaves a pool on h0 with connection 1 parked. It was opened for the coflow "job".
func (s *site) parkConnection() (_ *tunnel.Pool, _ net.Conn, ticket string) {
	s.allowTunnelsOn("h0")
	s.allowTunnelsOn("h1")
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	server, err := net.Listen("tcp", s.address("h1", 7337))
	s.must(err)
	s.Cleanup(func() { server.Close() })
	pool, err := tunnel.OpenPool(s.Context(), s.address("h0", tunnelAPIPort))
	s.must(err)
	context.AfterFunc(s.within(3*time.Minute), pool.Close)
	ticket = s.register(s.connect("ads"), "job", "h0").Ticket
	s.must(pool.Send(tunnel.Order{Op: tunnel.OpOpen, ID: 1, Ticket: ticket, Host: "h1", Port: 7337}))
	port, err := pool.Next()
	if err != nil || port.Kind != tunnel.Listening {
		s.Fatalf("the pool answers %+v, %v", port, err)
	}
	conn, err := net.Dial("tcp", net.JoinHostPort(port.Host, strconv.Itoa(port.Port)))
	s.must(err)
	s.Cleanup(func() { conn.Close() })
	s.must(pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: 1, Written: new(uint64)}))
	return pool, conn, ticket
}

// replaceAuthority takes all steps of a rotation, without waiting for any coflow.
func (s *site) replaceAuthority() {
	next := filepath.Join(s.dir, "next.pem")
	agreed := regexp.MustCompile(`all are signed by [^;]*`)
	authorities := func() string {
		out, _ := s.try("doctor", "--config", s.config("c0"))
		return agreed.FindString(strings.Join(strings.Fields(out), " "))
	}
	s.run("certs", "new-authority", next, "--config", s.config("c0"))
	for _, step := range [][]string{{"trust", next}, {"sign-with", next}, {"retire"}} {
		var before string
		eventually(time.Minute, func() bool { before = authorities(); return before != "" })
		s.run(append([]string{"certs", "--config", s.config("c0")}, step...)...)
		followed := eventually(time.Minute, func() bool {
			_, _ = s.try("certs", "renew", "--config", s.config("h0"))
			_, _ = s.try("certs", "renew", "--config", s.config("h1"))
			now := authorities()
			return now != "" && now != before
		})
		if !followed {
			s.Fatalf("the hosts have not followed %s", step[0])
		}
	}
}

// moveAfterRotation moves a parked connection to a coflow whose ticket is of a retired authority, and writes to it.
func moveAfterRotation(t *testing.T, name, reason string) {
	s := newSite(t, 1, 2)
	pool, conn, ticket := s.parkConnection()
	if name != "job" {
		ticket = s.register(s.connect("ads"), name, "h0").Ticket
	}
	s.closeClients()
	s.replaceAuthority()
	s.must(pool.Send(tunnel.Order{Op: tunnel.OpMove, ID: 1, Ticket: ticket, Written: new(uint64)}))
	_, _ = io.WriteString(conn, "lost") // The reset may come first.
	if event, err := pool.Next(); event.Kind != tunnel.Broken {
		t.Fatalf("the pool says %+v, %v", event, err)
	}
	s.run("seal", name, "--tenant", "ads", "--tunnels", "--config", s.config("c0"))
	if out, _ := s.try("wait", name, "--tenant", "ads", "--timeout", "30s", "--config", s.config("c0")); !strings.Contains(out, reason) {
		t.Error(out)
	}
}

// D128
func TestAMoveWithARetiredTicketFailsItsCoflow(t *testing.T) {
	t.Parallel()
	moveAfterRotation(t, "job", verdict.Break+" (the agent refused to move")
}

func TestAMoveWithARetiredTicketCompletesNoCoflowThatIsNewToItsHost(t *testing.T) {
	t.Parallel()
	moveAfterRotation(t, "another", verdict.NoWord)
}
