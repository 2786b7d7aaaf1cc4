package explain_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/cli"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// carry moves so many bytes in a coflow of one stream, and returns once that has ended.
func (s stage) carry(tenant, name string, from, to int, size coflow.Bytes) (client.Coflow, error) {
	sender := s.Client(tenant, from)
	cf, err := sender.Register(s.ctx, client.Registration{Name: name})
	if err != nil {
		return cf, err
	}
	var ends errgroup.Group
	ends.Go(func() error {
		r, err := s.Client(tenant, to).Receive(s.ctx, cf.Ticket, client.Flow{})
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = io.Copy(io.Discard, r)
		return err
	})
	ends.Go(func() error {
		w, err := sender.Send(s.ctx, cf.Ticket, client.Flow{}, cluster.HostName(to))
		for piece := make([]byte, 10_000); size > 0 && err == nil; size -= coflow.Bytes(len(piece)) {
			_, err = w.Write(piece)
		}
		if err != nil {
			return err
		}
		return w.Close()
	})
	if err := ends.Wait(); err != nil {
		return cf, err
	}
	if _, err := sender.Seal(s.ctx, cf.ID, client.FirstFlows(1)); err != nil {
		return cf, err
	}
	return sender.Wait(s.ctx, cf.ID)
}

func (s stage) run(tenant string, args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	code = cli.Run(s.ctx, append(args, "--config", s.Layout.File(), "--token-file", s.Layout.TenantToken(tenant)), nil, &out, &errs)
	return code, out.String(), errs.String()
}

type shownRecord struct {
	ID          client.ID
	State       client.State
	Name        string
	Provisional bool
	WorstHost   string `json:"worst_host"`
	WorstSide   string `json:"worst_side"`
	Spent       struct {
		Waited float64 `json:"waited_seconds"`
		Ahead  []struct {
			Tenant  string
			Seconds float64
		}
	}
}

// A query from h1 to h0 is held at its sender by one tenant's swarm of smaller coflows. Another tenant's giant fills h0 meanwhile, with
// more bytes than the swarm has, and is not in its way. The leader is killed as soon as the query has ended, and later every coordinator.
func TestASlowQueryIsExplainedAfterFailovers(t *testing.T) {
	t.Parallel()
	settings := coflow.DefaultSettings()
	settings.Scale = 30 // The three then rank by their sizes.
	s := stage{t, cluster.ForTest(t, cluster.Options{
		Hosts: 4, Capacity: capacity, Settings: settings,
		Tenants: []config.Tenant{{Name: "ads", Weight: 1}, {Name: "backfill", Weight: 20}, {Name: "bystander", Weight: 0.01}},
	}), t.Context()}
	var giant, swarm errgroup.Group
	t.Cleanup(func() { _ = giant.Wait() })
	giant.Go(func() error { _, err := s.carry("bystander", "secret-giant", 3, 0, coflow.GB); return err })
	coordinatortest.Eventually(t, "the giant to grow", func() bool {
		cf, _ := s.Client("bystander", 0).Find(s.ctx, "", "secret-giant")
		return coflow.Bytes(cf.Service) > capacity.Over(3*time.Second)
	})
	for worker := range 4 {
		swarm.Go(func() (err error) {
			for i := 0; i < 15 && err == nil; i++ {
				_, err = s.carry("backfill", fmt.Sprintf("secret/plans/%d-%d", worker, i), 1, 2, capacity.Over(50*time.Millisecond))
			}
			return err
		})
	}
	const name = "spark/report/app-7-9f3a/alice/query-3/stage-1.0"
	query, err := s.carry("ads", name, 1, 0, capacity.Over(800*time.Millisecond))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = swarm.Wait() })
	inject := func(kind fault.Kind) (undo func() error) {
		if undo, err = s.Inject(s.ctx, kind, 0); err != nil {
			t.Fatal(err)
		}
		return undo
	}
	revive := inject(fault.KillLeader)

	check := func(when string) {
		t.Helper()
		var answer struct {
			Coflow client.Coflow
			Record *shownRecord
		}
		coordinatortest.Eventually(t, "a final record "+when, func() bool {
			code, output, _ := s.run("ads", "explain", name, "--json")
			return code == 0 && json.Unmarshal([]byte(output), &answer) == nil && answer.Record != nil && !answer.Record.Provisional
		})
		r := answer.Record
		if ahead := r.Spent.Ahead; r.ID != query.ID || r.State != client.Complete || r.WorstHost != "h1" || r.WorstSide != "egress" ||
			len(ahead) == 0 || ahead[0].Tenant != "backfill" || ahead[0].Seconds > r.Spent.Waited {
			t.Fatalf("%s, the record is %+v", when, r)
		}
		for _, args := range [][]string{{"explain", name}, {"explain", "--app", "app-7"}, {"list", "--since", "1h", "--app", "report"}} {
			_, output, _ := s.run("ads", args...)
			t.Logf("%s, %v says:\n%s", when, args, output)
			if !strings.Contains(output, "backfill") || strings.Contains(output, "secret") {
				t.Errorf("%v does not name the tenant, or names more", args)
			}
		}
	}
	check("after the leader's death")
	type gap struct{ Since, Until time.Time }
	var listed struct{ Gaps []gap }
	_, output, warning := s.run("ads", "list", "--since", "1h", "--json")
	holdsTheEnd := func(g gap) bool { return g.Since.Before(query.EndedAt) && g.Until.After(query.EndedAt) }
	if json.Unmarshal([]byte(output), &listed) != nil || !slices.ContainsFunc(listed.Gaps, holdsTheEnd) || !strings.Contains(warning, "This may lack coflows that ended") {
		t.Errorf("across a failover at %v, list has the gaps %v, and warns of %q", query.EndedAt, listed.Gaps, warning)
	}
	if err := revive(); err != nil {
		t.Fatal(err)
	}
	if err := inject(fault.KillCoordinators)(); err != nil {
		t.Fatal(err)
	}
	coordinatortest.Eventually(t, "the record to outlast all coordinators", func() bool {
		var exported shownRecord
		_, lines, _ := s.run("ads", "list", "--jsonl")
		return json.Unmarshal([]byte(lines), &exported) == nil && !exported.Provisional && len(exported.Spent.Ahead) > 0
	})
	check("after a restart of all")

	for _, args := range [][]string{{"explain", fmt.Sprint(query.ID)}, {"explain", name}, {"explain", "--app", "report"}, {"list", "--jsonl"}, {"list", "--since", "1h", "--tenant", "ads"}} {
		if _, output, _ := s.run("backfill", args...); strings.Contains(output, "query-3") || strings.Contains(output, "egress port of h1") && args[0] == "explain" {
			t.Errorf("%v tells another tenant:\n%s", args, output)
		}
	}
}
