// Package streams_test follows single flows through real agents, by the public client and the commands.
package streams_test

import (
	"context"
	"flag"
	"io"
	"os"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// asBinary, in the environment, makes the test binary act as shufflefair itself.
const asBinary = "STREAMS_AS_SHUFFLEFAIR"

func TestMain(m *testing.M) {
	cluster.RunChild()
	if os.Getenv(asBinary) != "" {
		os.Exit(cli.Main())
	}
	flag.Parse()
	if testing.Short() {
		os.Exit(m.Run())
	}
	os.Exit(cluster.WithBinary(m.Run))
}

// A site has two hosts, one coordinator, and the tenants ann and bob.
type site struct {
	*testing.T
	*cluster.Cluster
	ctx context.Context
}

func newSite(t *testing.T, edits ...func(*cluster.Options)) site {
	testenv.Long(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	o := cluster.Options{Hosts: 2, Members: 1, Faulty: true, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}}}
	for _, edit := range edits {
		edit(&o)
	}
	return site{t, cluster.ForTest(t, o), ctx}
}

func (s site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// task returns a client of its own, as a task's process has.
func (s site) task(socket string) *client.Client {
	c, err := client.New(client.Config{Agent: socket})
	s.check(err)
	s.Cleanup(func() { c.Close() })
	return c
}

func (s site) on(host int) *client.Client { return s.task(s.Socket(host)) }

func (s site) register(tenant string) client.Coflow {
	c, err := s.Client(tenant, 0).Register(s.ctx, client.Registration{})
	s.check(err)
	return c
}

func (s site) send(c *client.Client, ticket string, id uint64, p []byte) *client.Writer {
	s.Helper()
	w, err := c.Send(s.ctx, ticket, client.Flow{ID: id}, "h1")
	s.check(err)
	_, err = w.Write(p)
	s.check(err)
	return w
}

func (s site) receive(c *client.Client, ticket string, id uint64, options ...client.ReceiveOption) *client.Reader {
	s.Helper()
	r, err := c.Receive(s.ctx, ticket, client.Flow{ID: id}, options...)
	s.check(err)
	return r
}

func (s site) inject(kind fault.Kind, host int) (undo func()) {
	s.Helper()
	end, err := s.Inject(s.ctx, kind, host)
	s.check(err)
	return func() { s.check(end()) }
}

// settle gives the agents time for what no call waits for.
func settle() { time.Sleep(time.Second) }

func start(f func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	return done
}

func drain(r io.Reader) <-chan error {
	return start(func() error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
}

// within returns a call's outcome, and whether it came in time.
func within(limit time.Duration, done <-chan error) (ended bool, err error) {
	select {
	case err := <-done:
		return true, err
	case <-time.After(limit):
		return false, nil
	}
}
