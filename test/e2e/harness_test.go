package e2e

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// asBinary, in the environment, makes the test binary act as shufflefair itself.
const asBinary = "E2E_AS_SHUFFLEFAIR"

const (
	capacity = 20 * coflow.Mbps // Two busy cores can carry this under the race detector.
	patience = time.Minute
)

func TestMain(m *testing.M) {
	cluster.RunChild()
	if os.Getenv(asBinary) != "" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// A site is a cluster of three hosts, whose tenants are ann and bob.
type site struct{ *cluster.Cluster }

func newSite(t *testing.T) site { return newSiteOf(t, 3) }

func newSiteOf(t *testing.T, members int) site {
	return site{cluster.ForTest(t, cluster.Options{
		Members: members, Hosts: 3, Capacity: capacity, Tenants: []config.Tenant{{Name: "ann", Weight: 1}, {Name: "bob", Weight: 1}},
	})}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, condition func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if err := condition(); err == nil {
			return
		} else if time.Since(start) > patience {
			t.Fatal(err)
		}
	}
}

// An outcome is what a command printed, and its exit code.
type outcome struct {
	out, err string
	code     int
}

func run(t *testing.T, line string) outcome {
	var out, err strings.Builder
	code := cli.Run(t.Context(), strings.Fields(line), strings.NewReader(""), &out, &err)
	return outcome{out.String(), err.String(), code}
}

// succeed returns what a command printed.
func succeed(t *testing.T, line string) string {
	t.Helper()
	o := run(t, line)
	if o.code != 0 {
		t.Fatalf("%s: exit %d:\n%s%s", line, o.code, o.out, o.err)
	}
	return strings.TrimSpace(o.out)
}

// as completes a command line with the way to the cluster and a token.
func (s site) as(tokenFile, line string) string {
	return fmt.Sprintf("%s --config %s --token-file %s", line, s.Layout.File(), tokenFile)
}

func (s site) admin(t *testing.T, line string) string {
	t.Helper()
	return succeed(t, s.as(s.Layout.AdminToken(), line))
}

// logs returns all that the nodes have logged.
func (s site) logs() string {
	var all strings.Builder
	files, _ := filepath.Glob(filepath.Join(string(s.Layout), "*", "*", cluster.LogName))
	for _, file := range files {
		text, _ := os.ReadFile(file)
		all.Write(text)
	}
	return all.String()
}

func (s site) register(t *testing.T, tenant string, entrances ...string) client.Coflow {
	t.Helper()
	cf, err := s.Client(tenant, 0).Register(t.Context(), client.Registration{Entrances: entrances})
	check(t, err)
	return cf
}

// A bulkFlow is a coflow of one flow that takes all that it can, until it is stopped.
type bulkFlow struct {
	client.Coflow
	received atomic.Int64
	stopping atomic.Bool
	ends     chan error // from the sender and from the receiver
}

func (r *bulkFlow) Write(p []byte) (int, error) {
	r.received.Add(int64(len(p)))
	return len(p), nil
}

// startBulkFlow registers a coflow and starts its one flow, and returns once the first bytes have arrived.
func (s site) startBulkFlow(t *testing.T, tenant string, from, to int) *bulkFlow {
	t.Helper()
	r := &bulkFlow{Coflow: s.register(t, tenant)}
	s.flow(t, r, tenant, from, to)
	return r
}

// flow is startBulkFlow for a coflow that has been registered.
func (s site) flow(t *testing.T, r *bulkFlow, tenant string, from, to int) {
	t.Helper()
	r.ends = make(chan error, 2)
	writer, err := s.Client(tenant, from).Send(t.Context(), r.Ticket, client.Flow{}, cluster.HostName(to))
	check(t, err)
	reader, err := s.Client(tenant, to).Receive(t.Context(), r.Ticket, client.Flow{})
	check(t, err)
	go func() {
		var err error
		for chunk := make([]byte, 8<<10); err == nil && !r.stopping.Load(); {
			_, err = writer.Write(chunk)
		}
		r.ends <- writer.Close()
	}()
	go func() {
		_, err := io.Copy(r, reader)
		r.ends <- err
	}()
	r.awaitMore(t)
}

func (r *bulkFlow) awaitMore(t *testing.T) {
	t.Helper()
	before := r.received.Load()
	eventually(t, func() error {
		if r.received.Load() == before {
			return fmt.Errorf("coflow %d is stuck at %d bytes", r.ID, before)
		}
		return nil
	})
}

// finish fails the test unless the flow ends cleanly at both ends.
func (r *bulkFlow) finish(t *testing.T) {
	t.Helper()
	r.stopping.Store(true)
	check(t, <-r.ends)
	check(t, <-r.ends)
}

// offer sends an empty flow that nobody reads. The error is the refusal, or nil if none has come within a second.
func offer(t *testing.T, from *client.Client, ticket string, flow uint64, to string) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	w, err := from.Send(ctx, ticket, client.Flow{ID: flow}, to)
	if err == nil {
		err = w.Close()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}
