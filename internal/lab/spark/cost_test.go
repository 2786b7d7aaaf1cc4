package spark

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

var smallQuery = Job{"query", 10_000, 8}

func (r rig) awaitCounter(app *App, name string, least int64) (stats Stats) {
	r.Helper()
	r.await(name, func() bool {
		stats = must(app.Stats(r.ctx))(r)
		return stats.Counters[name] >= least
	})
	return stats
}

func (r rig) lastCoflow() client.Coflow {
	return must(r.Admin.List(r.ctx, client.Filter{Limit: 1}))(r)[0]
}

func TestASharedServer(t *testing.T) {
	eachVersion(t, func(t *testing.T, version string) {
		r := start(t, version, cluster.Options{Hosts: 3}, secured)
		tokens := t.TempDir()
		app := r.submit("server", r.Plugin(tenant).with(Conf{"spark.shufflefair.tokenDir": tokens}))
		r.step("stages share connections", func(r rig) {
			for range 10 {
				r.run(app, smallQuery)
			}
			r.checkTunnelled(app)
			if stats := r.awaitCounter(app, "handOvers", 18); stats.Counters["connections"] != 2 {
				r.Errorf("want one connection each way for 20 stages: %v", stats.Counters)
			}
		})
		r.step("broadcasts are scheduled", func(r rig) {
			const size = 8_000_000
			before, delivered := must(app.Stats(r.ctx))(r).Counters, must(r.Tunnelled(r.ctx))(r)
			r.run(app, Job{"broadcast", size / 1000, 0})
			after := r.awaitCounter(app, "tunnelledBytes", before["tunnelledBytes"]+2*size).Counters
			delivered = must(r.Tunnelled(r.ctx))(r) - delivered
			if delivered < 2*size || delivered > 3*size || after["bypassedBytes"] > size/2 || r.lastCoflow().State != client.Complete {
				r.Errorf("a broadcast of %d to two executors delivered %d, with %v", size, delivered, after)
			}
		})
		r.step("what bypasses tunnels is counted", func(r rig) {
			const size = 8_000_000
			before := must(app.Stats(r.ctx))(r).Counters["bypassedBytes"]
			if copies := r.run(app, Job{"results", size / 1000, 0}); copies != "2" {
				r.Errorf("a block has %s copies, want 2", copies)
			}
			if more := r.awaitCounter(app, "bypassedBytes", before+2*size).Counters["bypassedBytes"] - before; more > 3*size || before > size {
				r.Errorf("%d bytes bypassed tunnels before two results of %d, and %d with them", before, size, more)
			}
		})
		r.step("a session names its tenant and user", func(r rig) {
			job := Job{"as_session", 10_000, 8}
			if _, err := app.Run(r.ctx, job); err == nil || !bytes.Contains([]byte(err.Error()), []byte("the driver has no token for it")) {
				r.Errorf("a tenant with no token gave %v", err)
			}
			if err := os.Symlink(r.Layout.TenantToken("hog"), tokens+"/hog.token"); err != nil {
				r.Fatal(err)
			}
			r.run(app, job)
			name := regexp.MustCompile(`^spark/server/app-[0-9-]+/alice/query-\d+/stage-\d+\.0$`)
			if cf := r.lastCoflow(); cf.Tenant != "hog" || !name.MatchString(cf.Name) {
				r.Errorf("the session's coflow is %s of %s", cf.Name, cf.Tenant)
			}
			r.run(app, smallQuery)
			if cf := r.lastCoflow(); cf.Tenant != tenant {
				r.Errorf("another session's coflow is %s of %s", cf.Name, cf.Tenant)
			}
		})
		r.step("so it does for a DataFrame that ends as an RDD", func(r rig) { // ZE4
			before := r.lastCoflow().ID
			r.run(app, Job{"as_session_through_an_rdd", 10_000, 8})
			name, stages := regexp.MustCompile(`/bob/(query-\d+/)?stage-\d+\.0$`), 0
			for _, cf := range must(r.Admin.List(r.ctx, client.Filter{Limit: 2}))(r) {
				if cf.ID != before && cf.Tenant == "hog" && name.MatchString(cf.Name) {
					stages++
				}
			}
			if stages != 2 {
				r.Errorf("%d of its two shuffles are the session's; the last is %+v", stages, r.lastCoflow())
			}
		})
		r.step("seals need no listener", func(r rig) {
			r.run(app, Job{Name: "jam_listeners"})
			before := must(r.Tunnelled(r.ctx))(r)
			r.run(app, smallQuery)
			if after := must(r.Tunnelled(r.ctx))(r); after == before || r.lastCoflow().State != client.Complete {
				r.Errorf("the last coflow is %+v", r.lastCoflow())
			}
		})
	})
}

func TestNewStagesKeepTheirRankThroughAFailoverAndAnOutage(t *testing.T) {
	r := start(t, newest, cluster.Options{Hosts: 3, Capacity: 24 * coflow.Mbps, Metrics: true}, nil)
	app := r.submit("ranked", r.Plugin(tenant))
	job := Job{"query", 10_000, 2}
	want := r.run(app, job)
	rival := must(r.StartRival(r.ctx, tenant, 1, 0))(r)
	for _, kind := range []fault.Kind{fault.KillLeader, fault.KillCoordinators} {
		r.step(string(kind), func(r rig) {
			var got Result
			undo := must(r.Inject(r.ctx, kind, 0))(r)
			if kind == fault.KillCoordinators {
				time.Sleep(coflow.DefaultSettings().Lease) // Hosts are then at the floor.
			}
			share := must(rival.ShareOf(func() (err error) { got, err = app.Run(r.ctx, job); return err }))(r)
			must(0, undo())(r)
			r.Logf("the shuffle had %.2f of the port's traffic", share)
			if got.Value != want || share < cluster.AheadOfRival {
				r.Errorf("the query gave %s, want %s, ahead of its rival", got.Value, want)
			}
			fetched := must(app.Stats(r.ctx))(r).RemoteBytes
			r.await("the home to register its coflows", func() bool { return must(r.Tunnelled(r.ctx))(r) >= fetched })
			r.checkTunnelled(app)
			if cf := r.lastCoflow(); cf.State != client.Complete {
				r.Errorf("its last coflow is %+v", cf)
			}
		})
	}
}

func TestOutagesStopNoNewStage(t *testing.T) {
	r := start(t, newest, cluster.Options{Hosts: 3}, nil)
	app := r.submit("early", r.Plugin(tenant))
	want := r.run(app, smallQuery)
	query := func(r rig, app *App, times int) {
		r.Helper()
		for range times {
			got := must(app.Run(r.ctx, smallQuery))(r)
			r.Logf("a query took %.2f s", got.Seconds)
			if got.Value != want {
				r.Errorf("the query gave %s, want %s", got.Value, want)
			}
		}
	}
	r.step("no fault", func(r rig) { query(r, app, 3) })
	var late *App
	r.step("no coordinator", func(r rig) {
		undo := must(r.Inject(r.ctx, fault.KillCoordinators, 0))(r)
		defer undo()
		query(r, app, 3)
		late = must(r.Submit(r.ctx, "late", 1, r.Plugin(tenant).with(Conf{"spark.shufflefair.whenUnavailable": "direct"})))(r)
		query(r, late, 2)
		for _, app := range []*App{app, late} {
			if stats := r.awaitCounter(app, "tunnelledBytes", 1_000_000); stats.Sum("unregisteredBytes") != 0 {
				r.Errorf("stages had no coflows of their own: %v", stats.Counters)
			}
		}
		must(0, must(r.Inject(r.ctx, fault.KillAgent, r.Workers))(r)())(r) // The drivers' new agent has only its predecessor's quota.
		for _, app := range []*App{app, late} {
			query(r, app, 2)
			stats := r.awaitCounter(app, "tunnelledBytes", must(app.Stats(r.ctx))(r).RemoteBytes)
			if stats.Sum("fallbacks.")+stats.Sum("unregisteredBytes") != 0 {
				r.Errorf("fetches went direct, or had no coflows of their own: %v", stats.Counters)
			}
		}
	})
	if late == nil {
		return
	}
	defer late.Close()
	r.step("the coordinators are back", func(r rig) {
		before := must(r.Tunnelled(r.ctx))(r)
		r.await("a stage with a coflow of its own", func() bool {
			query(r, late, 1)
			return must(r.Tunnelled(r.ctx))(r) > before
		})
	})
	r.step("direct past an agent that is down", func(r rig) {
		undo := must(r.Inject(r.ctx, fault.KillAgent, 0))(r)
		defer undo()
		query(r, late, 3)
		r.awaitCounter(late, "fallbacks.peer_unreachable", 1)
		// The dead agent's host never got this stage's ticket, so the seal does not wait for it.
		must(r.Admin.Wait(r.ctx, r.lastCoflow().ID))(r)
	})
	r.step("an executor on another address cannot start", func(r rig) {
		ctx, stop := context.WithCancel(r.ctx)
		defer stop()
		go r.Submit(ctx, "astray", 1, r.Plugin(tenant).with(Conf{"spark.executorEnv.SHUFFLEFAIR_TUNNEL_API": r.api(r.Config.Hosts[r.Workers])}))
		r.await("the reason in the driver's log", func() bool {
			log, _ := os.ReadFile(r.log("astray"))
			return bytes.Contains(log, []byte("have Spark use the agent's address")) && bytes.Contains(log, []byte("Lost executor"))
		})
	})
}
