package tunnel_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/auth/issuer/issuertest"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func (b *testbed) hello(token, body string) (standingTicket string, refusal tunnel.Code) {
	request := must(http.NewRequestWithContext(b.ctx, http.MethodPost, "http://"+b.api()+"/v1/hello", strings.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	var answer struct {
		Ticket string      `json:"standing_ticket"`
		Code   tunnel.Code `json:"error"`
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		b.Fatal(err)
	}
	return answer.Ticket, answer.Code
}

func TestStandingTicketOpensOnlyTunnelsAndNeedsNoCoordinator(t *testing.T) {
	testenv.Long(t)
	b := newPoolbed(t, 0)
	token := b.Secrets.TenantTokens[cluster.DefaultTenant]
	ticket, _ := b.hello(token, "")
	w := must(b.job.Send(b.ctx, ticket, client.Flow{}, "h1"))
	if err := w.Close(); !errors.Is(err, wire.Denied) {
		t.Errorf("a stream with the standing ticket gave %v", err)
	}

	undo := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	if _, refusal := b.hello("guess", ""); refusal != tunnel.NoCoordinator {
		t.Errorf("an unknown token got %q during the outage", refusal)
	}
	ticket, _ = b.hello(token, "")
	near, far := b.dial(1, client.Coflow{Ticket: ticket})
	b.exchange(near, far, coflow.MB)

	undo()
	if err := b.AwaitLeases(b.ctx); err != nil {
		t.Fatal(err)
	}
	b.exchange(near, far, coflow.MB)
	// Without an offset, a late agent would leave the next request and its answer in the standing coflow.
	b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpMove, ID: 1, Ticket: b.coflow.Ticket, Written: new(uint64(3))}))
	b.exchange(near, far, coflow.MB)
	if got := b.park(1, b.coflow); got.Service == 0 {
		t.Errorf("the coflow that took the connection over is %+v", got)
	}
}

func TestAStandingTicketOutlastsAChangeOfAuthority(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t)
	token := b.Secrets.TenantTokens[cluster.DefaultTenant]
	if _, refusal := b.hello(token, ""); refusal != "" {
		t.Fatalf("hello got %q", refusal)
	}
	member := must(trust.LoadNode(b.Layout.Coordinator(b.Config.Coordinators[0].Name)))
	entrance := must(trust.LoadNode(b.Layout.Host("h0")))
	follow := func(step error) {
		b.check(step)
		b.check(member.Renew(b.ctx, false, nil))
		b.check(entrance.Renew(b.ctx, false, func(_ context.Context, r trust.Renewal) (trust.Issuance, error) {
			return member.AnswerRenewal(r, func(trust.Identity) bool { return true })
		}))
		time.Sleep(2 * time.Second) // The running nodes read their files again.
	}
	next := must(trust.NewAuthority(b.Config.Name))
	follow(member.Trust(next))
	follow(member.SignWith(next))
	follow(member.Retire())
	for !strings.Contains(b.log("h0"), "the standing tickets are now those of the new authority") {
		if !clock.Pause(b.ctx, 50*time.Millisecond) {
			t.Fatal("the agent has not renewed its standing tickets")
		}
	}
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	ticket, refusal := b.hello(token, "")
	if refusal != "" {
		t.Fatalf("in the outage, hello got %q", refusal)
	}
	if _, err := entrance.CheckTicket(ticket, time.Now()); err != nil {
		t.Errorf("in the outage, hello gave a ticket that the new authority does not vouch for: %v", err)
	}
}

// VD6. Two rules admit the JWT, and its ticket is the first one's.
func TestAnAgentRenewsAStandingTicketThatARemovedRuleHasVoided(t *testing.T) {
	testenv.Long(t)
	b, sso := newPoolbed(t, 0), issuertest.New(t)
	token := sso.JWT("ann")
	must(b.Admin.Admin().PutIssuer(b.ctx, sso.Rules(cluster.DefaultTenant, "ann", "a*")))
	if _, refusal := b.hello(token, ""); refusal != "" {
		t.Fatalf("hello got %q", refusal)
	}
	must(b.Admin.Admin().PutIssuer(b.ctx, sso.Rules(cluster.DefaultTenant, "a*")))
	if !cluster.Eventually(time.Minute, func() bool { return strings.Contains(b.log("h0"), "renewed or dropped the standing tickets") }) {
		t.Fatal("the agent has not renewed its standing tickets")
	}
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	ticket, _ := b.hello(token, "")
	near, far := b.dial(1, client.Coflow{Ticket: ticket})
	b.exchange(near, far, coflow.KB)
}

func TestHelloSaysWhetherTunnelsWouldReachAServer(t *testing.T) {
	b := newTestbed(t)
	check := func(host string, port int, want tunnel.Code) {
		t.Helper()
		if _, got := b.hello("", fmt.Sprintf(`{"host":%q,"port":%d}`, host, port)); got != want {
			t.Errorf("%s:%d gave %q, want %q", host, port, got, want)
		}
	}
	own, _, _ := strings.Cut(b.Config.Hosts[0].Address, ":")
	check(own, allowedPort, tunnel.UnknownHost) // nothing listens there yet
	defer must(net.Listen("tcp", fmt.Sprint(own, ":", allowedPort))).Close()
	check(own, allowedPort, "")
	check(own, allowedPort+1, tunnel.PortNotAllowed)
	check(b.targetIP(), allowedPort, tunnel.UnknownHost)
	check("127.255.0.9", allowedPort, tunnel.UnknownHost)
}

// XG4. Engines ask for another standing ticket after bad_token.
func TestAnExpiredStandingTicketIsABadToken(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	signer := must(config.LoadCoordinator(config.Overrides{File: b.Layout.Coordinator("c0") + "/" + config.FileName})).Trust
	for want, ticket := range map[tunnel.Code]string{tunnel.BadToken: must(b.job.StandingTicket(b.ctx)), tunnel.CoflowClosed: b.coflow.Ticket} {
		r := b.request()
		r.Ticket = must(signer.SignTicket(must(trust.ReadTicket(ticket)), time.Now().Add(-2*trust.TicketLifetime)))
		if _, err := tunnel.Open(b.ctx, b.api(), r); err == nil || tunnel.WithCode(err).Code != want || !strings.Contains(err.Error(), "expired ticket") {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
