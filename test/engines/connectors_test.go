package engines

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// A job shuffles 60 MB, of which two thirds cross the network. That takes over 2 s.
const job = "60"

func TestConnectors(t *testing.T) { againstStock(t, job, (*story).tell, func(*rig) {}) }

// againstStock gives each stock engine an order, and then tells a story with its connector, in place and through tunnels.
func againstStock(t *testing.T, order string, tell func(*story), prepare func(*rig)) {
	for name, start := range engines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stock string
			t.Run("stock", func(t *testing.T) {
				r := newRig(t, false, nil)
				prepare(r)
				start(r, false)
				stock = r.run(order, nil)
				if strings.HasPrefix(stock, "failed") {
					t.Fatal(stock)
				}
			})
			if t.Failed() || stock == "" {
				return
			}
			for way, inPlace := range map[string]bool{"in place": true, "through tunnels": false} {
				t.Run(way, func(t *testing.T) {
					t.Parallel()
					r := newRig(t, inPlace, nil)
					prepare(r)
					start(r, true)
					tell(&story{rig: r, prefix: name + "/", stock: stock, seen: map[client.ID]bool{}})
				})
			}
		})
	}
}

type story struct {
	*rig
	prefix, stock string
	seen          map[client.ID]bool
}

func (s *story) tell() {
	s.Log("with no fault")
	before := s.onTheWire()
	s.expectStock(s.run(job, nil))
	sent := s.onTheWire() - before
	first := s.expectEnds(client.Complete)[0]
	s.check(cluster.AwaitFinalCounts(s.Context(), s.Client(cluster.DefaultTenant, 0)))
	first, err := s.Admin.Get(s.Context(), first.ID)
	s.check(err)
	// The rest is TCP's headers, and the messages of the engine and of the cluster.
	if counted := coflow.Bytes(first.Service); counted < 35*coflow.MB || counted < sent*8/10 || counted > sent {
		s.Errorf("the coflow counts %v, and the hosts sent %v", counted, sent)
	}

	s.Log("the leader is killed")
	s.expectStock(s.run(job, func() { s.outage(fault.KillLeader, 0) }))
	second := s.expectEnds(client.Complete)[0]
	// One Dask scheduler runs both, and numbers its shuffles.
	if !strings.HasPrefix(first.Job, s.prefix+"nightly/") || second.Job != strings.Replace(first.Job, "shuffle-0", "shuffle-1", 1) {
		s.Errorf("two runs were of the jobs %q and %q", first.Job, second.Job)
	}

	s.Log("the home's agent is killed")
	s.expectStock(s.run(job, func() { s.outage(fault.KillAgent, 0) }))
	s.expectEnds(client.Complete)

	s.Log("an agent is killed")
	s.expectStock(s.run(job, func() { s.outage(fault.KillAgent, 1) }))
	s.expectEnds(client.Complete)

	s.Log("a job starts and ends with no coordinator")
	restart, err := s.Inject(s.Context(), fault.KillCoordinators, 0)
	s.check(err)
	s.expectStock(s.run(job, nil))
	s.check(restart())
	s.expectEnds(client.Complete)

	s.Log("the job fails")
	s.expectFailure(s.run(job+" fail", nil), "told to fail")
	s.expectEnds(client.Cancelled)

	s.Log("the operator cancels the coflow")
	s.expectFailure(s.run(job, func() {
		s.await("the coflow", func() bool { return len(s.fresh()) > 0 })
		_, err := s.Admin.Cancel(s.Context(), s.fresh()[0].ID, "enough")
		s.check(err)
	}), "cancelled")
	s.expectEnds(client.Cancelled)

	s.Log("a worker is killed")
	s.expectStock(s.run(job, s.workers[2].Kill))
	ends := s.ends()
	if states := statesOf(ends); !slices.Contains(states, client.Complete) || slices.Contains(states, client.Failed) || slices.Contains(states, client.Unverified) {
		s.Errorf("want one attempt complete and any other cancelled, got %+v", ends)
	}
}

func (s *story) outage(kind fault.Kind, target int) {
	undo, err := s.Inject(s.Context(), kind, target)
	s.check(err)
	time.Sleep(2 * time.Second)
	s.check(undo())
}

func (s *story) expectStock(result string) {
	s.Helper()
	if result != s.stock {
		s.Fatalf("the job gave %s, and the stock engine %s", result, s.stock)
	}
}

func (s *story) expectFailure(result, cause string) {
	s.Helper()
	if !strings.HasPrefix(result, "failed") || !strings.Contains(result, cause) {
		s.Fatalf("the job gave %s, want a failure that says %q", result, cause)
	}
}

// fresh lists the connector's coflows that ends has not returned yet.
func (s *story) fresh() []client.Coflow {
	all, err := s.Admin.List(s.Context(), client.Filter{Tenant: cluster.DefaultTenant})
	s.check(err)
	return slices.DeleteFunc(all, func(cf client.Coflow) bool { return s.seen[cf.ID] || !strings.HasPrefix(cf.Name, s.prefix) })
}

func (s *story) ends() (ended []client.Coflow) {
	s.Helper()
	s.await("the coflows' ends", func() bool {
		ended = s.fresh()
		return len(ended) > 0 && !slices.ContainsFunc(ended, func(cf client.Coflow) bool { return !cf.State.Ended() })
	})
	for _, cf := range ended {
		s.seen[cf.ID] = true
	}
	return ended
}

func (s *story) expectEnds(want ...client.State) []client.Coflow {
	s.Helper()
	ended := s.ends()
	if !slices.Equal(statesOf(ended), want) {
		s.Fatalf("want coflows that are %v, got %+v", want, ended)
	}
	return ended
}

func statesOf(coflows []client.Coflow) (states []client.State) {
	for _, cf := range coflows {
		states = append(states, cf.State)
	}
	return states
}
