package trust_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
)

// link shakes hands over TCP, whose buffers take a session ticket that is not read yet. It returns both ends' errors, joined.
func link(client, server *tls.Config) (resumed bool, _ error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer listener.Close()
	served := make(chan error)
	go func() {
		conn := must(listener.Accept())
		_, err := conn.Write([]byte{1})
		conn.Close()
		served <- err
	}()
	conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
	_, err := io.ReadAll(conn)
	conn.Close()
	return conn.ConnectionState().DidResume, errors.Join(err, <-served)
}

func TestASessionIsResumedUntilEitherEndChangesItsCredentials(t *testing.T) {
	cluster := trusttest.New(t)
	h1, h2 := cluster.Agent(1), cluster.Agent(2)
	for step, change := range []func(){
		func() {},
		func() { cluster.Renew(h1) },
		func() { cluster.Renew(h2) },
		func() { h2 = cluster.Agent(2) },
		func() { cluster.Rotate(h1, h2) },
	} {
		change()
		for nth := range 3 {
			if resumed, err := link(h1.AgentTLS(2, "h2"), h2.PeersTLS()); err != nil || resumed != (nth > 0) {
				t.Errorf("after change %d, link %d was resumed: %v, %v", step, nth, resumed, err)
			}
		}
	}
}

func TestASessionAdmitsNobodyWhomAFullHandshakeWouldRefuse(t *testing.T) {
	for name, next := range map[string]func(c *trusttest.Cluster, h1, h2 *trust.Node) (client, server *tls.Config){
		"the dialer's authority is retired": func(c *trusttest.Cluster, h1, h2 *trust.Node) (_, _ *tls.Config) {
			c.Rotate(h2)
			return credulous(h1.AgentTLS(2, "h2")), h2.PeersTLS()
		},
		"the acceptor's authority is retired": func(c *trusttest.Cluster, h1, h2 *trust.Node) (_, _ *tls.Config) {
			c.Rotate(h1)
			return h1.AgentTLS(2, "h2"), credulous(h2.PeersTLS())
		},
		"another host has the address": func(c *trusttest.Cluster, h1, _ *trust.Node) (_, _ *tls.Config) {
			return h1.AgentTLS(2, "h2"), c.Agent(3).PeersTLS()
		},
		"another host has the number": func(_ *trusttest.Cluster, h1, h2 *trust.Node) (_, _ *tls.Config) {
			return h1.AgentTLS(2, "other"), h2.PeersTLS()
		},
	} {
		cluster := trusttest.New(t)
		h1, h2 := cluster.Agent(1), cluster.Agent(2)
		must(link(h1.AgentTLS(2, "h2"), h2.PeersTLS()))
		if _, err := link(next(cluster, h1, h2)); !errors.Is(err, trust.ErrImpostor) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestResumingEveryDayDoesNotOutlastACertificate(t *testing.T) {
	cluster := trusttest.New(t)
	h1, h2 := cluster.Agent(1), cluster.Agent(2)
	must(link(h1.AgentTLS(2, "h2"), h2.PeersTLS()))
	for now, resumed := time.Now().Add(day/2), true; resumed; now = now.Add(day) {
		client, server := h1.AgentTLS(2, "h2"), h2.PeersTLS()
		client.Time = func() time.Time { return now }
		server.Time = client.Time
		resumed = must(link(client, server))
		if resumed != now.Before(h1.Expires()) {
			t.Fatalf("on %v, with a certificate that runs until %v, the session was resumed: %v", now, h1.Expires(), resumed)
		}
	}
}

func BenchmarkLink(b *testing.B) {
	cluster := trusttest.New(b)
	h1, h2 := cluster.Agent(1), cluster.Agent(2)
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256} {
		for _, kind := range []string{"full", "resumed"} {
			b.Run(curve.String()+"/"+kind, func(b *testing.B) {
				for b.Loop() {
					client := h1.AgentTLS(2, "h2")
					client.CurvePreferences = []tls.CurveID{curve}
					client.SessionTicketsDisabled = kind == "full"
					must(link(client, h2.PeersTLS()))
				}
			})
		}
	}
}
