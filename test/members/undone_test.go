//go:build linux

package members

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/auth/issuer/issuertest"
	"github.com/shufflefair/shufflefair/internal/sched/verdict"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// X95. Two tokens, a tenant and a host are made after a backup. The agents run on through the restore.
func TestAgentsRefuseWhatARestoreHasUndone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.allowTunnels()
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	if out, err := s.try("token", "revoke", "0123456789ab"); err == nil {
		t.Errorf("a cluster that has lost nothing took a mistyped id: %s", out)
	}
	admin := s.connect("admin")
	newTicket := func(tenant string) (ticket, tokenID string) {
		token, err := admin.Admin().CreateToken(s.within(10*time.Second), &apiv1.CreateTokenRequest{Tenant: tenant})
		s.must(err)
		ticket, err = admin.As(token.Token).StandingTicket(s.within(10 * time.Second))
		s.must(err)
		return ticket, token.Id
	}
	s.run("tenant", "set", "undone")
	ofUndoneTenant, _ := newTicket("undone")
	leaked, leakedID := newTicket("ads")
	honest, _ := newTicket("search")
	invitation := filepath.Join(s.dir, "join.token")
	s.must(os.WriteFile(invitation, []byte(strings.Fields(s.run("token", "invite"))[0]), 0o600))
	s.run("join", "--token-file", invitation, "--dir", s.home("h2"), "--name", "h2", "--address", s.address("h2", peersPort), "--capacity", "1Gbps")

	s.kill("c0")
	s.must(os.RemoveAll(s.disk("c0")))
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	s.run("doctor", "--wait", "20s")
	if out := s.run("token", "revoke", leakedID); !strings.Contains(out, "knows no token") {
		t.Errorf("nothing says that the id may be mistyped: %s", out)
	}
	for what, ticket := range map[string]string{"token": leaked, "tenant": ofUndoneTenant} {
		var answer string
		if !eventually(20*time.Second, func() bool { answer = s.askForTunnel(ticket); return strings.Contains(answer, "has been revoked") }) {
			t.Errorf("the ticket of an undone %s is answered with %s", what, answer)
		}
	}
	if answer := s.askForTunnel(honest); !strings.Contains(answer, `"listening"`) {
		t.Errorf("the ticket of a token that nobody has revoked is answered with %s", answer)
	}

	s.start("h2")
	if !eventually(20*time.Second, func() bool { return strings.Contains(s.log("c0"), "host h2: its certificate has been revoked") }) {
		t.Error("the coordinator takes the certificate of an undone host")
	}
}

// GF2. After a backup, bob's rule is removed and set again.
func TestARestoreVoidsOnlyTheJWTsTicketsThatNoRemovalCould(t *testing.T) {
	t.Parallel()
	s, sso := newSite(t, 1, 2), issuertest.New(t)
	s.allowTunnels()
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	admit := func(subjects ...string) (ticketOfFirst string) {
		admin := s.connect("admin")
		_, err := admin.Admin().PutIssuer(s.within(10*time.Second), sso.Rules("ads", subjects...))
		s.must(err)
		ticketOfFirst, err = admin.As(sso.JWT(subjects[0])).StandingTicket(s.within(10 * time.Second))
		s.must(err)
		return ticketOfFirst
	}
	admit("ann", "bob")
	backup := filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	anns, bobs := admit("ann"), admit("bob", "ann")

	s.kill("c0")
	s.must(os.RemoveAll(s.disk("c0")))
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	s.run("doctor", "--wait", "20s")
	eves := admit("eve", "ann")
	if !eventually(20*time.Second, func() bool { return strings.Contains(s.askForTunnel(bobs), "has been revoked") }) {
		t.Error("agents take the ticket of a rule that is removed")
	}
	for _, sound := range []string{anns, eves} {
		if answer := s.askForTunnel(sound); !strings.Contains(answer, `"listening"`) {
			t.Errorf("a present rule's ticket is answered with %s", answer)
		}
	}
}

const tunnelAPIPort = peersPort + 1

// allowTunnels changes the configuration of h0.
func (s *site) allowTunnels() { s.allowTunnelsOn("h0") }

func (s *site) allowTunnelsOn(host string) {
	text := regexp.MustCompile(`(?m)^tunnel_ports = .*`).ReplaceAllString(string(s.read(s.config(host))), "tunnel_ports = ['7337']")
	text = regexp.MustCompile(`(?m)^name = .`+host+`.`).ReplaceAllString(text, fmt.Sprintf("$0\nlisten_tunnel_api = %q", s.address(host, tunnelAPIPort)))
	s.must(os.WriteFile(s.config(host), []byte(text), 0o600))
}

// askForTunnel returns the first line of h0's answer.
func (s *site) askForTunnel(ticket string) string {
	request := fmt.Sprintf(`{"ticket":%q,"host":"h1","port":7337}`, ticket)
	answer, err := http.Post("http://"+s.address("h0", tunnelAPIPort)+"/v1/tunnel", "application/json", strings.NewReader(request))
	s.must(err)
	defer answer.Body.Close()
	line, _ := bufio.NewReader(answer.Body).ReadString('\n')
	return line
}

// The job's seal names only flows.
func TestARestoreHidesNoLostUploadFromASealOfFlows(t *testing.T) { restoreAfterALoss(t, nil) }

// D121.
func TestNorDoesOneAfterWhichTheAgentsRestart(t *testing.T) {
	restoreAfterALoss(t, []string{"h0", "h1"})
}

// D121.
func TestNorDoesOneAfterWhichTheAgentsStayAway(t *testing.T) { restoreAfterALoss(t, nil, "h0", "h1") }

func restoreAfterALoss(t *testing.T, restarted []string, away ...string) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.allowTunnels()
	s.start("c0", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	cf, err := s.connect("ads").Register(s.Context(), client.Registration{Name: "job", Entrances: []string{"h0"}})
	s.must(err)
	ticket, backup := cf.Ticket, filepath.Join(s.dir, "backup")
	s.run("backup", backup)
	entrance, err := tunnel.Open(s.Context(), s.address("h0", tunnelAPIPort), tunnel.Request{Ticket: ticket, Host: "h1", Port: 7337})
	s.must(err)
	if conn, err := net.Dial("tcp", entrance.Address); err == nil { // h1 takes no tunnels.
		conn.Write([]byte("lost"))
		io.Copy(io.Discard, conn)
		conn.Close()
	}
	entrance.Close()
	outcome := func() string {
		time.Sleep(2 * time.Second) // The leader hears what the agents know.
		s.run("seal", "job", "--tenant", "ads", "--flows", "0")
		out, _ := s.try("wait", "job", "--tenant", "ads", "--timeout", "30s")
		return out
	}
	if out := outcome(); !strings.Contains(out, "failed") {
		t.Fatalf("before the restore: %s", out)
	}
	time.Sleep(time.Second) // The agents hear of the failure.
	s.stop("c0")
	s.stop(away...)
	s.stop(restarted...)
	s.start(restarted...)
	s.run("restore", backup, "--yes", "--config", s.config("c0"))
	s.start("c0")
	if away == nil {
		s.run("doctor", "--wait", "20s")
	}
	if out := outcome(); !strings.Contains(out, "unverified") || !strings.Contains(out, verdict.NoWord) { // The log has lost the break.
		t.Errorf("after the restore: %s", out)
	}
}
