// Package trusttest gives tests the credentials of a throwaway cluster.
package trusttest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Cluster issues credentials, and fails its test on any error.
type Cluster struct {
	*trust.Authority
	tb     testing.TB
	signer *trust.Node
}

// New draws a cluster that trusts no other.
func New(tb testing.TB) *Cluster {
	authority, err := trust.NewAuthority("test")
	if err != nil {
		tb.Fatal(err)
	}
	c := &Cluster{Authority: authority, tb: tb}
	c.signer = c.Coordinator("signer")
	return c
}

// Coordinator is a coordinator of that name.
func (c *Cluster) Coordinator(name string) *trust.Node { return c.node(trust.Coordinator, name, 0) }

// Agent is the agent of a host, named h0, h1 and so on.
func (c *Cluster) Agent(host coflow.Host) *trust.Node {
	return c.node(trust.Agent, fmt.Sprintf("h%d", host), host)
}

// Renew gives an agent a new key, and the authorities that are trusted now.
func (c *Cluster) Renew(agent *trust.Node) {
	c.check(agent.Renew(c.tb.Context(), true, func(_ context.Context, r trust.Renewal) (trust.Issuance, error) {
		return c.signer.AnswerRenewal(r, func(trust.Identity) bool { return true })
	}))
}

// Rotate replaces the authority in three steps, and has some agents follow each.
func (c *Cluster) Rotate(agents ...*trust.Node) {
	next, err := c.signer.NextAuthority()
	c.check(err)
	for _, step := range []func(*trust.Authority) error{c.signer.Trust, c.signer.SignWith, func(*trust.Authority) error { return c.signer.Retire() }} {
		c.check(step(next))
		c.check(c.signer.Renew(c.tb.Context(), false, nil))
		for _, agent := range agents {
			c.Renew(agent)
		}
	}
	c.Authority = next
}

func (c *Cluster) check(err error) {
	if err != nil {
		c.tb.Fatal(err)
	}
}

// Ticket signs t.
func (c *Cluster) Ticket(t coflow.Ticket) string {
	ticket, err := c.signer.SignTicket(t, time.Now())
	if err != nil {
		c.tb.Fatal(err)
	}
	return ticket
}

func (c *Cluster) node(role trust.Role, name string, host coflow.Host) *trust.Node {
	credentials, err := c.Issue(role, name, host)
	if err != nil {
		c.tb.Fatal(err)
	}
	node, err := trust.NewNode(credentials)
	if err != nil {
		c.tb.Fatal(err)
	}
	return node
}
