package coordinator_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	lab "github.com/shufflefair/shufflefair/internal/lab/cluster"
)

func TestMain(m *testing.M) {
	lab.RunChild()
	goleak.VerifyTestMain(m)
}

type cluster = coordinatortest.Cluster

var eventually = coordinatortest.Eventually

// connect returns a tenant's client, or with "admin" an administrator's. It knows the given members, or else all.
func connect(tb testing.TB, c *cluster, who string, members ...int) *client.Client {
	tb.Helper()
	config := client.Config{Coordinators: c.APIAddresses(), Token: c.TenantTokens[who], CA: c.Authority.PEM(), Dial: c.Dial}
	if who == "admin" {
		config.Token = c.Secrets.AdminToken
	}
	if len(members) > 0 {
		config.Coordinators = nil
		for _, i := range members {
			config.Coordinators = append(config.Coordinators, c.Coordinators[i].API)
		}
	}
	connected, err := client.New(config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = connected.Close() })
	return connected
}

// patient bounds a test that would otherwise hang.
func patient(tb testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), 2*time.Minute)
	tb.Cleanup(cancel)
	return ctx
}

// must unwraps a call that has to succeed: must(c.Get(ctx, id))(t).
func must[T any](value T, err error) func(testing.TB) T {
	return func(tb testing.TB) T {
		tb.Helper()
		if err != nil {
			tb.Fatal(err)
		}
		return value
	}
}

func startAgents(tb testing.TB, c *cluster) {
	tb.Helper()
	if err := c.StartAgents(); err != nil {
		tb.Fatal(err)
	}
}

// A path is a sender on h0 and a receiver on h1.
type path struct{ from, to *client.Client }

func newPath(tb testing.TB, c *cluster, job *client.Client) path {
	p := path{job.OnHost(c.Socket("h0")), job.OnHost(c.Socket("h1"))}
	tb.Cleanup(func() {
		_ = p.from.Close()
		_ = p.to.Close()
	})
	return p
}

// carry moves one flow.
func (p path) carry(ctx context.Context, ticket string, id client.FlowID, payload []byte) error {
	r, err := p.to.Receive(ctx, ticket, client.Flow{ID: id})
	if err != nil {
		return err
	}
	received := make(chan error)
	go func() {
		_, err := io.Copy(io.Discard, r)
		received <- errors.Join(err, r.Close())
	}()
	w, err := p.from.Send(ctx, ticket, client.Flow{ID: id}, "h1")
	if err == nil {
		_, err = w.Write(payload)
		err = errors.Join(err, w.Close())
	}
	return errors.Join(err, <-received)
}
