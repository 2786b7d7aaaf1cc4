package trust_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

const day = 24 * time.Hour

var claim = coflow.Ticket{Coflow: 1 << 40, Tenant: 7, Weight: 2.5, Width: 1500, Inherited: 3 * coflow.TB}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// handshake returns both ends' errors, joined.
func handshake(client, server *tls.Config) error {
	near, far := net.Pipe()
	finish := func(conn *tls.Conn, raw net.Conn) error {
		defer raw.Close()
		_ = raw.SetDeadline(time.Now().Add(5 * time.Second))
		if err := conn.Handshake(); err != nil {
			return err
		}
		go conn.Write([]byte{1})
		_, _ = conn.Read(make([]byte, 1))
		return nil
	}
	served := make(chan error)
	go func() { served <- finish(tls.Server(far, server), far) }()
	return errors.Join(finish(tls.Client(near, client), near), <-served)
}

// credulous leaves the other end to do the refusing.
func credulous(c *tls.Config) *tls.Config {
	c.VerifyConnection = nil
	return c
}

func TestHandshakesCheckIdentity(t *testing.T) {
	ours := trusttest.New(t)
	theirs := trusttest.New(t)
	c1 := ours.Coordinator("c1")
	h1 := ours.Agent(1)
	h2 := ours.Agent(2)
	for name, c := range map[string]struct {
		client, server *tls.Config
		want           error
	}{
		"agent to agent":               {h1.AgentTLS(2, "h2"), h2.ServerTLS(trust.Agent), nil},
		"agent to any coordinator":     {h1.CoordinatorTLS(""), c1.ServerTLS(trust.Agent), nil},
		"member to member":             {ours.Coordinator("c2").CoordinatorTLS("c1"), c1.ServerTLS(trust.Coordinator), nil},
		"another host answers":         {h1.AgentTLS(3, "h3"), h2.ServerTLS(trust.Agent), trust.ErrImpostor},
		"another member answers":       {h1.CoordinatorTLS("c2"), c1.ServerTLS(trust.Agent), trust.ErrImpostor},
		"an agent answers as a member": {h1.CoordinatorTLS(""), h2.ServerTLS(trust.Agent), trust.ErrImpostor},
		"a member answers as host 0":   {h1.AgentTLS(0, "h0"), c1.ServerTLS(trust.Agent), trust.ErrImpostor},
		"an agent dials Raft":          {h1.CoordinatorTLS("c1"), c1.ServerTLS(trust.Coordinator), trust.ErrImpostor},
		"another cluster dials":        {credulous(theirs.Agent(1).AgentTLS(2, "h2")), h2.ServerTLS(trust.Agent), trust.ErrImpostor},
		"another cluster answers":      {h1.AgentTLS(2, "h2"), credulous(theirs.Agent(2).ServerTLS(trust.Agent)), trust.ErrImpostor},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := handshake(c.client, c.server); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestClientsAcceptOnlyCoordinators(t *testing.T) {
	cluster := trusttest.New(t)
	client := must(trust.ClientTLS(cluster.PEM()))
	if err := handshake(client, cluster.Coordinator("c1").APITLS()); err != nil {
		t.Fatal(err)
	}
	poser := must(trust.NewNode(must(cluster.Issue(trust.Agent, trust.APIName, 1, trust.APIName))))
	synctest.Test(t, func(t *testing.T) {
		if _, ok := errors.AsType[*tls.CertificateVerificationError](handshake(client, poser.APITLS())); !ok {
			t.Error("a client took an agent for a coordinator")
		}
	})
}

func TestTicketLife(t *testing.T) {
	cluster := trusttest.New(t)
	now := time.Now()
	agent := cluster.Agent(0)
	ticket := cluster.Ticket(claim)
	for offset, want := range map[time.Duration]error{-3650 * day: nil, 0: nil, 13 * day: nil, 15 * day: trust.ErrTicketExpired} {
		if got, err := agent.CheckTicket(ticket, now.Add(offset)); !errors.Is(err, want) || err == nil && got != claim {
			t.Errorf("with the clock off by %v: got %+v, %v; want %v", offset, got, err, want)
		}
	}
	if got := must(trust.ReadTicket(ticket)); got != claim {
		t.Errorf("read %+v, want %+v", got, claim)
	}
	if _, err := agent.CheckTicket(trusttest.New(t).Ticket(claim), now); !errors.Is(err, trust.ErrTicketForged) {
		t.Errorf("another cluster's ticket: %v", err)
	}
	if _, err := agent.SignTicket(claim, now); err == nil {
		t.Error("an agent signed a ticket")
	}
}

func TestEveryCharacterOfATicketMatters(t *testing.T) {
	cluster := trusttest.New(t)
	agent := cluster.Agent(0)
	ticket := cluster.Ticket(claim)
	must(agent.CheckTicket(ticket, time.Now()))
	for i := range ticket {
		changed := []byte(ticket)
		changed[i] = 'A'
		if ticket[i] == 'A' {
			changed[i] = 'w'
		}
		for _, bad := range []string{string(changed), ticket[:i]} {
			if _, err := agent.CheckTicket(bad, time.Now()); err == nil {
				t.Errorf("accepted a ticket that was changed or cut at %d", i)
			}
		}
	}
}

func TestTicketKeysRotateUnannounced(t *testing.T) {
	cluster := trusttest.New(t)
	now := time.Now()
	signer := cluster.Coordinator("c1")
	agent := cluster.Agent(0)
	keys := map[string]bool{}
	for _, age := range []time.Duration{0, time.Minute, 2 * time.Hour} {
		ticket := must(signer.SignTicket(claim, now.Add(age)))
		must(agent.CheckTicket(ticket, now.Add(3*time.Hour)))
		keys[ticket[len(ticket)-40:]] = true
	}
	if len(keys) != 2 {
		t.Errorf("%d keys signed in two hours, want 2", len(keys))
	}
}

func FuzzCheckTicket(f *testing.F) {
	cluster := trusttest.New(f)
	agent := cluster.Agent(0)
	f.Add(cluster.Ticket(claim))
	f.Add("sft1")
	f.Fuzz(func(t *testing.T, ticket string) {
		if got, err := agent.CheckTicket(ticket, time.Now()); err == nil && got != claim {
			t.Errorf("accepted %+v, which nobody signed", got)
		}
	})
}

func BenchmarkTicket(b *testing.B) {
	cluster := trusttest.New(b)
	now := time.Now()
	signer := cluster.Coordinator("c1")
	agent := cluster.Agent(0)
	tickets := make([]string, 2000)
	for i := range tickets {
		tickets[i] = cluster.Ticket(coflow.Ticket{Coflow: coflow.ID(i)})
	}
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			must(signer.SignTicket(claim, now))
		}
	})
	for name, distinct := range map[string]int{"first check": len(tickets), "later checks": 1} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must(agent.CheckTicket(tickets[i%distinct], now))
			}
		})
	}
}

func onDisk(t *testing.T, cluster *trusttest.Cluster, role trust.Role, name string) (*trust.Node, string) {
	dir := t.TempDir()
	check(must(cluster.Issue(role, name, 0)).Write(dir))
	return must(trust.LoadNode(dir)), dir
}

func through(coordinator *trust.Node) trust.Renewer {
	return func(_ context.Context, r trust.Renewal) (trust.Issuance, error) {
		return coordinator.AnswerRenewal(r, func(trust.Identity) bool { return true })
	}
}

func TestCertificatesRenewThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := trusttest.New(t)
		coordinator := cluster.Coordinator("c1")
		agent := cluster.Agent(0)
		forgotten := cluster.Agent(1)
		first := agent.Expires()
		for month := range 30 {
			time.Sleep(30 * day)
			ctx, stop := context.WithTimeout(t.Context(), trust.RenewalPeriod)
			go coordinator.KeepRenewed(ctx, nil)
			agent.KeepRenewed(ctx, through(coordinator))
			stop()
			if month < 6 != agent.Expires().Equal(first) {
				t.Fatalf("in month %d the certificate runs until %v; the first ran until %v", month, agent.Expires(), first)
			}
			check(handshake(agent.CoordinatorTLS("c1"), coordinator.ServerTLS(trust.Agent)))
		}
		if err := handshake(forgotten.CoordinatorTLS("c1"), coordinator.ServerTLS(trust.Agent)); !errors.Is(err, trust.ErrImpostor) {
			t.Errorf("an expired certificate: %v", err)
		}
	})
}

func TestRenewalIsOnlyForMembersThatHoldTheirKey(t *testing.T) {
	cluster := trusttest.New(t)
	coordinator := cluster.Coordinator("c1")
	for name, c := range map[string]struct {
		agent  *trust.Node
		key    []byte
		member bool
	}{
		"a removed host":         {cluster.Agent(0), nil, false},
		"another cluster's host": {trusttest.New(t).Agent(0), nil, true},
		"a key swapped en route": {cluster.Agent(0), trust.NewApplicant().Key(), true},
	} {
		err := c.agent.Renew(t.Context(), true, func(_ context.Context, r trust.Renewal) (trust.Issuance, error) {
			if c.key != nil {
				r.Key = c.key
			}
			return coordinator.AnswerRenewal(r, func(trust.Identity) bool { return c.member })
		})
		if !errors.Is(err, trust.ErrImpostor) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Nodes take each step at different times, so every pair must work after each single change.
func TestAuthorityRotatesWithNoMomentOfDistrust(t *testing.T) {
	cluster := trusttest.New(t)
	c1, _ := onDisk(t, cluster, trust.Coordinator, "c1")
	c2, _ := onDisk(t, cluster, trust.Coordinator, "c2")
	agent, agentDir := onDisk(t, cluster, trust.Agent, "h0")
	stolen := cluster.Agent(9)
	oldTicket := cluster.Ticket(claim)
	next := must(trust.NewAuthority("test"))
	if c1.SignWith(next) == nil {
		t.Fatal("signed with an authority that nobody trusts")
	}
	allAgree := func() {
		for _, c := range []*trust.Node{c1, c2} {
			check(handshake(agent.CoordinatorTLS(""), c.ServerTLS(trust.Agent)))
			must(agent.CheckTicket(must(c.SignTicket(claim, time.Now())), time.Now()))
		}
		check(handshake(c1.CoordinatorTLS("c2"), c2.ServerTLS(trust.Coordinator)))
	}
	for _, step := range []func(*trust.Node) error{
		func(c *trust.Node) error { return c.Trust(next) },
		func(c *trust.Node) error { return errors.Join(c.SignWith(next), c.Renew(t.Context(), false, nil)) },
		(*trust.Node).Retire,
	} {
		for _, c := range []*trust.Node{c1, c2} {
			check(step(c))
			allAgree()
			check(agent.Renew(t.Context(), false, through(c)))
			allAgree()
		}
	}
	restarted := must(trust.LoadNode(agentDir))
	if s := restarted.Describe(); s.SignedBy != next.Name() || !slices.Equal(s.Trusts, []string{next.Name()}) {
		t.Errorf("after the rotation to %s the agent's files show %+v", next.Name(), s)
	}
	if _, err := agent.CheckTicket(oldTicket, time.Now()); !errors.Is(err, trust.ErrTicketForged) {
		t.Errorf("a ticket of the retired authority: %v", err)
	}
	if err := handshake(credulous(stolen.CoordinatorTLS("")), c1.ServerTLS(trust.Agent)); !errors.Is(err, trust.ErrImpostor) {
		t.Errorf("a certificate of the retired authority: %v", err)
	}
}

func TestNodeFollowsItsFilesUnlessTheyAreBad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := trusttest.New(t)
		node, dir := onDisk(t, cluster, trust.Agent, "h0")
		first := node.Expires()
		for _, c := range []struct {
			text  func() []byte
			taken bool
		}{
			{func() []byte { return []byte("half a file") }, false},
			{func() []byte { return must(cluster.Issue(trust.Agent, "h1", 1)).Node }, false},
			{func() []byte { return must(cluster.Issue(trust.Agent, "h0", 0)).Node }, true},
		} {
			time.Sleep(time.Minute)
			check(os.WriteFile(filepath.Join(dir, trust.NodeFile), c.text(), 0o600))
			if taken := node.Expires().After(first); taken != c.taken {
				t.Errorf("taken is %v, want %v", taken, c.taken)
			}
		}
	})
}

func TestNoCallerIsAnsweredFromOldFilesWhileAnotherReadsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := trusttest.New(t)
		node, dir := onDisk(t, cluster, trust.Agent, "h0")
		for range 10 {
			old := node.Expires()
			time.Sleep(time.Minute)
			check(must(cluster.Issue(trust.Agent, "h0", 0)).Write(dir))
			time.Sleep(time.Minute)
			var callers sync.WaitGroup
			for range 4 {
				callers.Go(func() {
					if node.Expires().Equal(old) {
						t.Error("a certificate was used a minute after it was replaced")
					}
				})
			}
			callers.Wait()
		}
	})
}

func TestProbeSeesWhatANodeShows(t *testing.T) {
	cluster := trusttest.New(t)
	node := cluster.Coordinator("c1")
	listener := must(tls.Listen("tcp", "127.0.0.1:0", node.ServerTLS(trust.Agent)))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.(*tls.Conn).Handshake()
			conn.Close()
		}
	}()
	check(node.Trust(must(trust.NewAuthority("test"))))
	got := must(trust.Probe(t.Context(), listener.Addr().String(), cluster.PEM()))
	want := node.Describe()
	if got.Identity != want.Identity || got.SignedBy != cluster.Name() || len(got.Trusts) != 2 || !slices.Equal(got.Trusts, want.Trusts) {
		t.Errorf("saw %+v, want %+v", got, want)
	}
	if _, err := trust.Probe(t.Context(), listener.Addr().String(), trusttest.New(t).PEM()); err == nil {
		t.Error("a probe accepted a node of another cluster")
	}
}

func TestASecretIsANodesOwnAndHasOnePurpose(t *testing.T) {
	c := trusttest.New(t)
	one := c.Agent(1)
	other := c.Agent(2)
	secret := one.Secret("receipts")
	if secret != one.Secret("receipts") || secret == other.Secret("receipts") || secret == one.Secret("else") {
		t.Error("it changes by itself, or is shared")
	}
}

// OC9
func TestAnAuthorityIsAddedToRootsThatEndWithNoNewline(t *testing.T) {
	for _, end := range []string{"", "\n# a comment"} {
		credentials := must(trusttest.New(t).Issue(trust.Coordinator, "c1", 0))
		credentials.Roots = []byte(strings.TrimSpace(string(credentials.Roots)) + end)
		node, next := must(trust.NewNode(credentials)), must(trust.NewAuthority("test"))
		if err := errors.Join(node.Trust(next), node.SignWith(next)); err != nil {
			t.Errorf("after %q: %v", end, err)
		}
	}
}
