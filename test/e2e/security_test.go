package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// secret matches a token, a ticket or a private key.
var secret = regexp.MustCompile(`sf_[A-Z2-7]{20}|sft1[\w-]{60}|PRIVATE KEY`)

// expectRefused makes an attack, which returns an error unless it was refused, and wants a new warning that matches logged.
// The log is rate-limited, so the attack is repeated until the warning appears. Every attempt must be refused.
func (s site) expectRefused(t *testing.T, name, logged string, attack func(t *testing.T) error) {
	t.Run(name, func(t *testing.T) {
		warning := regexp.MustCompile("WARN.*" + logged)
		count := func() int { return len(warning.FindAllString(s.logs(), -1)) }
		before := count()
		eventually(t, func() error {
			check(t, attack(t))
			if count() == before {
				return fmt.Errorf("no node logged %q", logged)
			}
			return nil
		})
	})
}

func want(got, wanted error) error {
	if !errors.Is(got, wanted) {
		return fmt.Errorf("got %v, want %v", got, wanted)
	}
	return nil
}

// attackBesideHonestFlow runs attacks beside an honest flow, which must come to no harm. No secret may reach a log.
func attackBesideHonestFlow(t *testing.T, attacks func(s site)) {
	t.Parallel()
	s := newSite(t)
	honest := s.startBulkFlow(t, "ann", 0, 1)
	attacks(s)
	honest.awaitMore(t)
	honest.finish(t)
	s.startBulkFlow(t, "bob", 1, 0).finish(t)
	if leak := secret.FindString(s.logs()); leak != "" {
		t.Errorf("a log holds %s", leak)
	}
}

func (s site) node(t *testing.T, dir string) *trust.Node {
	node, err := trust.LoadNode(dir)
	check(t, err)
	return node
}

// call makes a plain HTTP request of the first coordinator, and returns its status and body.
func (s site) call(t *testing.T, method, path, token string, body []byte) (int, string) {
	security, err := trust.ClientTLS(s.Secrets.Authority.PEM())
	check(t, err)
	request, err := http.NewRequestWithContext(t.Context(), method, "https://"+s.Config.Coordinators[0].API+path, bytes.NewReader(body))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+token)
	transport := &http.Transport{TLSClientConfig: security, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	check(t, err)
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

func everyMethod() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("shufflefair.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				methods = append(methods, service.Methods().Get(j))
			}
		}
		return true
	})
	return methods
}

func TestTokens(t *testing.T) {
	attackBesideHonestFlow(t, func(s site) {
		revoked := s.admin(t, "token create --tenant bob")
		_, err := s.Admin.As(revoked).List(t.Context(), client.Filter{})
		check(t, err)
		s.admin(t, "token revoke "+trust.HashToken(revoked).ID())
		for name, c := range map[string]struct{ token, logged string }{
			"none": {"", "no token"}, "guessed": {trust.NewToken(), "unknown or has been revoked"}, "revoked": {revoked, "unknown or has been revoked"},
			"another cluster's rescue": {trusttest.New(t).RecoveryToken(), "unknown or has been revoked"},
		} {
			s.expectRefused(t, name, c.logged, func(t *testing.T) error {
				_, err := s.Admin.As(c.token).Register(t.Context(), client.Registration{})
				return want(err, client.ErrDenied)
			})
		}

		// Every method is tried, so that one added later cannot be left open by mistake.
		tokenless := []protoreflect.Name{"Renew", "Join", "WatchLeader"} // two have proofs of their own, and one tells no secret
		forTenants := []protoreflect.Name{"GetStatus", "GetMember", "GetOverview", "Explain", "Search", "GetHost", "GetHistory", "ListInferred", "GetUsage", "ListRecords", "SumRecords"}
		for _, method := range everyMethod() {
			name := method.Name()
			service := method.Parent().FullName()
			refusal := func(token string, wanted int) func(*testing.T) error {
				return func(t *testing.T) error {
					if status, body := s.call(t, "POST", fmt.Sprintf("/%s/%s", service, name), token, []byte("{}")); status != wanted {
						return fmt.Errorf("status %d: %s", status, body)
					}
					return nil
				}
			}
			if slices.Contains(tokenless, name) {
				continue
			}
			if why := "only a ticket's home"; name == "HandOver" { // It takes an agent's pass, for which no token will do.
				for who, token := range map[string]string{"a stranger": "", "a tenant": s.Secrets.TenantTokens["bob"]} {
					s.expectRefused(t, who+" calls "+string(name), why, refusal(token, http.StatusForbidden))
				}
				continue
			}
			s.expectRefused(t, "a stranger calls "+string(name), "no token", refusal("", http.StatusUnauthorized))
			if service != apiv1.CoflowServiceName && !slices.Contains(forTenants, name) {
				s.expectRefused(t, "a tenant calls "+string(name), "takes an administrator's token", refusal(s.Secrets.TenantTokens["bob"], http.StatusForbidden))
			}
		}
	})
}

func TestTenantsAreKeptApart(t *testing.T) {
	attackBesideHonestFlow(t, func(s site) {
		bob := s.Client("bob", 1)
		ctx := t.Context()
		hers := s.register(t, "ann")
		for name, act := range map[string]func() (client.Coflow, error){
			"get":    func() (client.Coflow, error) { return bob.Get(ctx, hers.ID) },
			"wait":   func() (client.Coflow, error) { return bob.Wait(ctx, hers.ID) },
			"seal":   func() (client.Coflow, error) { return bob.Seal(ctx, hers.ID, client.FirstFlows(0)) },
			"cancel": func() (client.Coflow, error) { return bob.Cancel(ctx, hers.ID, "spite") },
		} {
			s.expectRefused(t, name, "another tenant's coflow", func(*testing.T) error {
				_, err := act()
				return want(err, client.ErrNotFound)
			})
		}
		s.expectRefused(t, "explain", "another tenant's coflow", func(t *testing.T) error {
			status, body := s.call(t, "POST", apiv1.InsightServiceExplainProcedure, s.Secrets.TenantTokens["bob"], fmt.Appendf(nil, `{"id": %d}`, hers.ID))
			if status != http.StatusNotFound {
				return errors.New(body)
			}
			return nil
		})
		if status, body := s.call(t, "POST", apiv1.InsightServiceGetOverviewProcedure, s.Secrets.TenantTokens["bob"], []byte("{}")); status != http.StatusOK ||
			strings.Contains(body, `"ann"`) || strings.Contains(body, hers.Name) {
			t.Errorf("bob's dashboard got status %d: %s", status, body)
		}
		if cf, err := bob.Register(ctx, client.Registration{Tenant: "ann", Name: hers.Name}); !errors.Is(err, client.ErrDenied) {
			t.Errorf("bob registered as ann: %+v, %v", cf, err)
		}
		if cf, err := bob.Find(ctx, "ann", hers.Name); err == nil {
			t.Errorf("bob found ann's coflow by its name: %+v", cf)
		}
		for _, filter := range []client.Filter{{}, {Tenant: "ann"}} {
			if seen, _ := bob.List(ctx, filter); len(seen) > 0 {
				t.Errorf("bob's list has %+v", seen)
			}
		}
		if status := succeed(t, s.as(s.Layout.TenantToken("bob"), "tenant list --json")); strings.Contains(status, `"ann"`) {
			t.Errorf("bob's status tells of ann:\n%s", status)
		}

		// Ann is sending her flow 0 to h1 at this moment. Bob's own ticket must not open it.
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		reader, err := bob.Receive(brief, s.register(t, "bob").Ticket, client.Flow{})
		check(t, err)
		if n, _ := io.Copy(io.Discard, reader); n > 0 {
			t.Errorf("bob read %d bytes that nobody sent him", n)
		}
	})
}

func TestTickets(t *testing.T) {
	attackBesideHonestFlow(t, func(s site) {
		signer := s.node(t, s.Layout.Coordinator("c0"))
		hers := s.register(t, "ann")
		his := s.register(t, "bob")
		claim, err := trust.ReadTicket(hers.Ticket)
		check(t, err)
		expired, err := signer.SignTicket(claim, time.Now().Add(-trust.TicketLifetime-time.Minute))
		check(t, err)

		s.admin(t, "tenant set cat")
		removed, err := s.Admin.Register(t.Context(), client.Registration{Tenant: "cat"})
		check(t, err)
		s.admin(t, fmt.Sprint("cancel ", removed.ID))
		s.admin(t, "tenant remove cat")
		time.Sleep(time.Second)

		const claimsEnd = 56 // of a ticket's text
		bob := s.Client("bob", 1)
		for name, c := range map[string]struct{ ticket, logged string }{
			"garbage":                        {"open sesame", "malformed ticket"},
			"another cluster's":              {trusttest.New(t).Ticket(claim), "forged ticket"},
			"her claims under his signature": {hers.Ticket[:claimsEnd] + his.Ticket[claimsEnd:], "forged ticket"},
			"expired":                        {expired, "expired ticket"},
			"a removed tenant's":             {removed.Ticket, "tenant has been revoked"},
		} {
			s.expectRefused(t, name, c.logged, func(t *testing.T) error {
				reader, err := bob.Receive(t.Context(), c.ticket, client.Flow{})
				if err == nil {
					_, err = reader.Read(make([]byte, 1))
				}
				return errors.Join(want(err, client.ErrBadTicket), want(offer(t, bob, c.ticket, 0, "h0"), client.ErrBadTicket))
			})
		}
	})
}

// closedOn sends something, and returns an error unless the other end then hangs up.
func closedOn(conn net.Conn, message []byte) error {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(patience))
	_, _ = conn.Write(message)
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("%v kept the connection open", conn.RemoteAddr())
	}
	return nil
}

func dial(t *testing.T, network, address string) net.Conn {
	conn, err := net.Dial(network, address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// dialWith shows a node's certificate, and does not care whose comes back.
func dialWith(t *testing.T, node *trust.Node, address string) net.Conn {
	security := node.CoordinatorTLS("")
	security.VerifyConnection = nil
	return tls.Client(dial(t, "tcp", address), security)
}

// impersonate answers at a dead node's address with another's certificate. It returns the outcome of the first handshake.
func impersonate(t *testing.T, node *trust.Node, address string) error {
	listener, err := tls.Listen("tcp", address, node.ServerTLS(trust.Agent, trust.Coordinator))
	check(t, err)
	defer listener.Close()
	conn, err := listener.Accept()
	check(t, err)
	defer conn.Close()
	if conn.(*tls.Conn).Handshake() == nil {
		return errors.New("the caller took the impostor for the node")
	}
	return nil
}

// uplink connects to a coordinator as an agent does, which waits to be spoken to.
func uplink(t *testing.T, node *trust.Node, to config.Coordinator) net.Conn {
	conn := dialWith(t, node, to.Agents)
	_, err := conn.Read(make([]byte, 1))
	check(t, err)
	return conn
}

const reportFrame = 4 // on the link from an agent to a coordinator

func TestImpostors(t *testing.T) {
	attackBesideHonestFlow(t, func(s site) {
		leader, err := s.Leader(t.Context())
		check(t, err)
		member := s.Config.Coordinators[leader]
		stolen := s.node(t, s.Layout.Host("h2"))
		outsider := trusttest.New(t)
		_, err = s.Inject(t.Context(), fault.KillAgent, 2)
		check(t, err)
		for name, c := range map[string]struct {
			as              *trust.Node
			address, logged string
		}{
			"an agent joins Raft":             {stolen, member.Raft, "members' port.*found agent h2"},
			"another cluster's member":        {outsider.Coordinator("c1"), member.Raft, "members' port.*another authority"},
			"another cluster's agent reports": {outsider.Agent(0), member.Agents, "agents' port.*another authority"},
			"another cluster's agent sends":   {outsider.Agent(0), s.Config.Hosts[1].Address, "peers' port.*another authority"},
		} {
			s.expectRefused(t, name, c.logged, func(t *testing.T) error { return closedOn(dialWith(t, c.as, c.address), nil) })
		}
		s.expectRefused(t, "an agent reports as another host", "host number 2 sent a report for number 0", func(t *testing.T) error {
			leader, err := s.Leader(t.Context())
			check(t, err)
			return closedOn(uplink(t, stolen, s.Config.Coordinators[leader]), wire.AppendFrame(nil, reportFrame, (&wire.Report{Host: 0, Seq: 1}).Append))
		})
		s.expectRefused(t, "an agent answers as another host", "wanted agent h2.*found agent h0", func(t *testing.T) error {
			go offer(t, s.Client("bob", 1), s.register(t, "bob").Ticket, 0, "h2")
			return impersonate(t, s.node(t, s.Layout.Host("h0")), s.Config.Hosts[2].Address)
		})
		follower := (leader + 1) % 3
		_, err = s.Inject(t.Context(), fault.KillMember, follower)
		check(t, err)
		s.expectRefused(t, "an agent answers as a coordinator", "wanted coordinator.*found agent h2", func(t *testing.T) error {
			return impersonate(t, stolen, s.Config.Coordinators[follower].Agents)
		})

		s.admin(t, "host remove h2")
		time.Sleep(time.Second)
		s.expectRefused(t, "a removed host sends", "agent h2.*has been revoked", func(t *testing.T) error {
			return closedOn(dialWith(t, stolen, s.Config.Hosts[1].Address), greeting)
		})
	})
}

// greeting opens a link between agents: the protocol, a wish to stay encrypted, a lease, no directory or incarnation,
// the link's number, and no lane.
var greeting = slices.Concat((&wire.Greeting{Encrypt: true, Leased: true}).AppendFrame(nil), []byte{7, 0, 0, 0, 0, 0, 0, 0, 0})

func TestOversizedMessages(t *testing.T) {
	attackBesideHonestFlow(t, func(s site) {
		insider := s.node(t, s.Layout.Host("h2"))
		huge := bytes.Repeat([]byte{0xff}, 256)
		_, err := s.Inject(t.Context(), fault.KillAgent, 2)
		check(t, err)
		s.expectRefused(t, "to the API", "oversized request", func(t *testing.T) error {
			body := fmt.Appendf(nil, `{"name": "big"%s}`, strings.Repeat(" ", apiv1.MaxRequest))
			if status, answer := s.call(t, "POST", apiv1.CoflowServiceRegisterProcedure, s.Secrets.TenantTokens["bob"], body); status != http.StatusBadRequest || !strings.Contains(string(answer), "too long") {
				return fmt.Errorf("answered %s", answer)
			}
			return nil
		})
		s.expectRefused(t, "to the API, in the Go client's framing", "connection to the API.*a frame of 4294967295 bytes", func(t *testing.T) error {
			security, err := trust.ClientTLS(s.Secrets.Authority.PEM())
			check(t, err)
			security.NextProtos = []string{rpc.Protocol}
			return closedOn(tls.Client(dial(t, "tcp", s.Config.Coordinators[0].API), security), huge)
		})
		for _, member := range s.Config.Coordinators {
			s.expectRefused(t, "to coordinator "+member.Name, "agents' port.*a frame of 4294967295 bytes", func(t *testing.T) error {
				return closedOn(uplink(t, insider, member), huge)
			})
		}
		s.expectRefused(t, "to a peer", "bad frame.*does not fit its header", func(t *testing.T) error {
			oversized := wire.Message{Kind: wire.Data, Key: coflow.FlowKey{Coflow: 1}, Bytes: 1 << 40}
			return closedOn(dialWith(t, insider, s.Config.Hosts[1].Address), oversized.AppendFrame(greeting, new(bufchain.Chain)))
		})
		s.expectRefused(t, "to the local agent", "closed a client's connection", func(t *testing.T) error {
			frame := (&wire.Local{Op: wire.OpData, Stream: 1}).AppendFrame(nil, nil)
			copy(frame[4:8], huge) // the payload's length
			return closedOn(dial(t, "unix", s.Socket(1)), frame)
		})
	})
}

func (s site) ports() map[string]string {
	member := s.Config.Coordinators[0]
	return map[string]string{"API": member.API, "members'": member.Raft, "agents'": member.Agents, "peers'": s.Config.Hosts[1].Address}
}

func (s site) awaitWarningAbout(t *testing.T, conn net.Conn) {
	t.Helper()
	warning := regexp.MustCompile("WARN.*" + regexp.QuoteMeta(conn.LocalAddr().String()) + `\b`)
	eventually(t, func() error {
		if !warning.MatchString(s.logs()) {
			return fmt.Errorf("no node logged a connection to %v", conn.RemoteAddr())
		}
		return nil
	})
}

func TestSlowClients(t *testing.T) {
	testenv.Long(t)
	attackBesideHonestFlow(t, func(s site) {
		security, err := trust.ClientTLS(s.Secrets.Authority.PEM())
		check(t, err)
		head := "POST " + apiv1.CoflowServiceRegisterProcedure + " HTTP/1.1\r\nHost: c0\r\nContent-Type: application/json\r\n"
		stalls := map[net.Conn]string{}
		for _, address := range s.ports() {
			stalls[dial(t, "tcp", address)] = ""
		}
		for _, start := range []string{head, head + "Authorization: Bearer " + s.Secrets.TenantTokens["bob"] + "\r\nContent-Length: 100\r\n\r\n{"} {
			stalls[tls.Client(dial(t, "tcp", s.Config.Coordinators[0].API), security)] = start
		}
		var waiting sync.WaitGroup
		for conn, start := range stalls {
			waiting.Go(func() {
				if err := closedOn(conn, []byte(start)); err != nil {
					t.Error(err)
				}
			})
		}
		waiting.Wait()
		for conn := range stalls {
			s.awaitWarningAbout(t, conn)
		}
	})
}

func TestFloodsOfConnections(t *testing.T) {
	attackBesideHonestFlow(t, func(s site) {
		for name, address := range s.ports() {
			t.Run(name, func(t *testing.T) {
				const logged = "closed the oldest of too many connections"
				before := strings.Count(s.logs(), logged)
				var flood errgroup.Group // One by one, on crowded cores, the first would time out before the last had come.
				for range 2 * connlimit.MaxAnonymous {
					flood.Go(func() error {
						conn, err := net.Dial("tcp", address)
						if err == nil {
							t.Cleanup(func() { conn.Close() })
						}
						return err
					})
				}
				check(t, flood.Wait())
				eventually(t, func() error {
					if strings.Count(s.logs(), logged) == before {
						return errors.New("no connection was pushed out")
					}
					return nil
				})
				// The flood is still there, and an honest newcomer gets through it.
				var err error
				if name == "API" {
					if status, body := s.call(t, "POST", apiv1.AdminServiceGetMemberProcedure, s.Secrets.AdminToken, []byte("{}")); status != http.StatusOK {
						err = errors.New(body)
					}
				} else {
					_, err = trust.Probe(t.Context(), address, s.Secrets.Authority.PEM())
				}
				check(t, err)
			})
		}
		if lines := strings.Count(s.logs(), "\n"); lines > 2*connlimit.MaxAnonymous {
			t.Errorf("the floods left %d lines in the logs", lines)
		}
	})
}
