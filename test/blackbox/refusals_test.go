package blackbox

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A trial is a cluster with no load, mostly of three hosts, for the promises that a few calls can test.
type trial struct {
	*cluster
	tenant
	ctx context.Context
}

func newTrial(t *testing.T, limit time.Duration) trial { return newTrialAt(t, 10e6/8, limit) }

func newTrialAt(t *testing.T, capacity float64, limit time.Duration) trial {
	return newTrialOf(t, capacity, 3, limit)
}

func newTrialOf(t *testing.T, capacity float64, hosts int, limit time.Duration) trial {
	c := startCluster(t, terms{capacity: capacity, slice: 0.1, lease: 2 * time.Second, weights: weights}, hosts)
	ctx, stop := context.WithTimeout(t.Context(), limit)
	t.Cleanup(stop)
	return trial{c, c.connect("etl"), ctx}
}

func (x trial) register(name string) client.Coflow {
	c, err := x.Register(x.ctx, client.Registration{Name: name})
	x.expect("registering "+name, err, nil)
	return c
}

// registerFor is for connections, and for one of the callers that may share the name.
func (x trial) registerFor(caller uint64, name string, idle time.Duration) client.Coflow {
	c, err := x.Register(x.ctx, client.Registration{Name: name, Entrances: []string{"h0"}, Caller: caller, IdleTimeout: idle})
	x.expect("registering "+name, err, nil)
	return c
}

// count returns a coflow's count. Every host must be in contact, so that it may be withheld only briefly.
func (x trial) count(id client.ID) int64 {
	x.t.Helper()
	c, err := x.Get(x.ctx, id)
	for began := time.Now(); err == nil && c.Service == client.Withheld; c, err = x.Get(x.ctx, id) {
		if time.Since(began) > settleTime+time.Second {
			x.t.Fatalf("every host is in contact, and the count is still withheld: %s", c.ServiceInDoubt)
		}
		time.Sleep(tick)
	}
	x.hosts[0].must(err)
	return c.Service
}

func (x trial) expect(what string, got, want error) {
	x.t.Helper()
	if !errors.Is(got, want) {
		x.t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// move sends a flow from h0, and returns how it ended for its sender.
func (x trial) move(ticket string, id client.FlowID, to string, size int) error {
	return x.moveFrom("h0", ticket, id, to, size)
}

func (x trial) moveFrom(from, ticket string, id client.FlowID, to string, size int) error {
	ctx, stop := context.WithCancel(x.ctx)
	defer stop()
	if receiver := x.on[to]; receiver != nil {
		if r, err := receiver.Receive(ctx, ticket, client.Flow{ID: id}); err == nil {
			go io.Copy(io.Discard, r)
		}
	}
	w, err := x.on[from].Send(ctx, ticket, client.Flow{ID: id}, to)
	if err != nil {
		return err
	}
	if _, err := w.Write(make([]byte, size)); err != nil {
		return err
	}
	return w.Close()
}

func errorOf(_ client.Coflow, err error) error { return err }

// scattered names n flows, no two of them neighbours.
func scattered(n int) client.Seal {
	ids := make([]client.FlowID, n)
	for i := range ids {
		ids[i] = client.FlowID(2 * i)
	}
	return client.Flows(ids...)
}

func TestDocumentedRefusals(t *testing.T) {
	x := newTrial(t, 40*time.Second)
	c := x.register("first")
	other := x.connect("web")
	x.expect("a guessed token", errorOf(x.As("guess").Get(x.ctx, c.ID)), client.ErrDenied)
	x.expect("another tenant's look-up", errorOf(other.Get(x.ctx, c.ID)), client.ErrNotFound)
	x.expect("another tenant's seal", errorOf(other.Seal(x.ctx, c.ID, client.FirstFlows(0))), client.ErrNotFound)
	x.expect("another tenant's cancel", errorOf(other.Cancel(x.ctx, c.ID, "spite")), client.ErrNotFound)
	x.register(strings.Repeat("n", 256))
	x.expect("a name of 257 bytes", errorOf(x.TryRegister(x.ctx, client.Registration{Name: strings.Repeat("n", 257)})), client.ErrInvalid)

	const mostFlows, mostRanges = 1 << 24, 4096
	x.expect("a seal of too many flows", errorOf(x.SealAndWait(x.ctx, c.ID, client.FirstFlows(mostFlows+1))), client.ErrInvalid)
	x.expect("a seal of too many ranges", errorOf(x.Seal(x.ctx, c.ID, scattered(mostRanges+1))), client.ErrInvalid)
	x.expect("a seal of the most flows", errorOf(x.Seal(x.ctx, x.register("most flows").ID, client.FirstFlows(mostFlows))), nil)
	x.expect("a seal of the most ranges", errorOf(x.Seal(x.ctx, x.register("most ranges").ID, scattered(mostRanges))), nil)

	middle := len(c.Ticket) / 2
	x.expect("a damaged ticket", x.move(c.Ticket[:middle]+"AAAAAAAA"+c.Ticket[middle+8:], 0, "h1", 1), client.ErrBadTicket)
	x.expect("an unknown host", x.move(c.Ticket, 0, "nowhere", 1), client.ErrUnknownHost)
	x.expect("an honest flow", x.move(c.Ticket, 1, "h1", 1), nil)
	x.expect("the same attempt again", x.move(c.Ticket, 1, "h1", 1), client.ErrDuplicateFlow)

	// The rest reaches an agent with its next lease, so each flow is long enough to see one.
	const slow = 20e6
	x.expect("a seal", errorOf(x.Seal(x.ctx, c.ID, client.Flows(1, 2))), nil)
	x.expect("another seal", errorOf(x.Seal(x.ctx, c.ID, client.Flows(1))), client.ErrConflict)
	x.expect("a flow outside the seal", x.move(c.Ticket, 3, "h1", slow), client.ErrNotInSeal)
	x.expect("a cancel", errorOf(x.Cancel(x.ctx, c.ID, "enough")), nil)
	x.expect("a flow of a cancelled coflow", x.move(c.Ticket, 2, "h1", slow), client.ErrCoflowEnded)

	x.must("host", "drain", "h2")
	_, err := x.TryRegister(x.ctx, client.Registration{Hosts: []string{"h2"}})
	if _, refused := errors.AsType[*client.Refusal](err); !refused {
		t.Errorf("stating a draining host: got %v, want a refusal", err)
	}

	invalid := x.command("settings", "--lease", "7s", "--slice", "0.5")
	invalid.Run()
	after, _ := x.command("settings", "--json").Output()
	if code := invalid.ProcessState.ExitCode(); code != 2 || !strings.Contains(string(after), `"2s"`) {
		t.Errorf("an invalid setting beside a valid one: exit code %d, and then %s", code, after)
	}
}
