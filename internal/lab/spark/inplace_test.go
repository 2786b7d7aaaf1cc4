package spark

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestInPlace(t *testing.T) {
	const capacity = 50 * coflow.Mbps
	eachVersion(t, func(t *testing.T, version string) {
		o := cluster.Options{Hosts: 3, Capacity: capacity}
		if jar != "" {
			o.Network = network(t, o.Hosts)
			inPlace, err := cluster.InPlaceOn(o.Network)
			if err != nil {
				testenv.Missing(t, err)
			}
			o.Edit = func(c *config.Cluster) { c.InPlace = inPlace }
		}
		r := start(t, version, o, secured)
		if got := must(must(r.Caller(0))(r).InPlace(r.ctx))(r); !got.Enabled {
			testenv.Missing(t, got.Reason)
		}
		app := r.submit("native", demanding.with(r.Plugin(tenant)))
		job := Job{"sort", 100_000, 6}
		want := r.run(app, job)
		wantSmall := r.run(app, smallQuery)
		checkUntouched := func(r rig) {
			r.Helper()
			stats := r.checkUnharmed(app)
			if c := stats.Counters; c["connections"] != 2 || c["brokenTunnels"] != 0 || c["inPlaceBytes"] != c["tunnelledBytes"] {
				r.Errorf("want every byte in place, on the first two connections: %v", c)
			}
		}
		r.step("it is scheduled and counted", func(r rig) {
			before := r.checkTunnelled(app).RemoteBytes
			took := must(app.Run(r.ctx, job))(r).Seconds
			fetched := coflow.Bytes(r.checkTunnelled(app).RemoteBytes - before)
			if least := capacity.Time(fetched / 2).Seconds(); took < least {
				r.Errorf("the sort took %.1f s, and two ports allow no less than %.1f", took, least)
			}
			checkUntouched(r)
		})
		r.step("an agent is killed in mid-shuffle", func(r rig) {
			var struck client.Coflow
			got := must(r.midShuffle(app, job, func(cf client.Coflow) { struck = cf; r.outage(fault.KillAgent, 1, 3*time.Second) }))(r)
			r.expectEnd(struck, client.Complete)
			if got.Value != want {
				r.Errorf("the sort gave %s, want %s", got.Value, want)
			}
			checkUntouched(r)
		})
		r.step("new stages go on while it is down", func(r rig) {
			before := must(app.Stats(r.ctx))(r).Counters["unregisteredBytes"]
			undo := must(r.Inject(r.ctx, fault.KillAgent, 1))(r)
			got := must(app.Run(r.ctx, smallQuery))(r)
			r.Logf("the query took %.1f s", got.Seconds)
			// A query moves about 2.5 MB each way, which at half of a port would take 0.8 s.
			if got.Value != wantSmall || got.Seconds < 0.8 {
				r.Errorf("got %+v, want %s at the floor", got, wantSmall)
			}
			r.awaitCounter(app, "unregisteredBytes", before+int64(coflow.MB))
			undo()
			checkUntouched(r)
		})
		r.step("cancelling the coflow cancels the stage", func(r rig) {
			_, err := r.midShuffle(app, job, func(cf client.Coflow) { must(r.Admin.Cancel(r.ctx, cf.ID, "enough"))(r) })
			if err == nil || !strings.Contains(err.Error(), "cancelled: enough") {
				r.Errorf("the job got %v, want the operator's reason", err)
			}
		})
		if version != newest {
			return
		}
		r.step("a connection is reset in an outage", func(r rig) { // EE2
			var revive func() error
			got := must(r.midShuffle(app, job, func(client.Coflow) {
				revive = must(r.Inject(r.ctx, fault.KillCoordinators, 0))(r)
				ports := r.Config.TunnelPorts[0]
				reset := o.Network.Wrap(0, "ss", "--kill", "--tcp", fmt.Sprintf("sport >= :%d and sport <= :%d", ports.First, ports.Last))
				r.Logf("%s", must(exec.Command(reset[0], reset[1:]...).CombinedOutput())(r))
			}))(r)
			if err := revive(); err != nil || got.Value != want {
				r.Errorf("the sort gave %s, want %s: %v", got.Value, want, err)
			}
		})
		app.Close()
		r.step("one host cannot, and executors fetch from their own host too", func(r rig) {
			restart := must(r.Inject(r.ctx, fault.KillAgent, 1))(r)
			path := filepath.Join(r.Layout.Host(cluster.HostName(1)), config.FileName)
			c := must(config.Read(path))(r)
			c.InPlace.Interfaces = nil
			if err := errors.Join(c.Write(path), restart()); err != nil {
				r.Fatal(err)
			}
			app := must(r.Submit(r.ctx, "mixed", 2, r.Plugin(tenant).with(Conf{"spark.shuffle.readHostLocalDisk": "false"})))(r)
			defer app.Close()
			if got := r.run(app, smallQuery); got != wantSmall {
				r.Errorf("the query gave %s, want %s", got, wantSmall)
			}
			stats := r.awaitCounter(app, "tunnelledBytes", r.checkUnharmed(app).RemoteBytes)
			if c := stats.Counters; c["inPlaceBytes"] == 0 || c["inPlaceBytes"] > stats.RemoteBytes/2 {
				r.Errorf("want only what host 0 fetched from itself outside tunnels: %+v", stats)
			}
			if log := must(os.ReadFile(r.log("mixed")))(r); !strings.Contains(string(log), "using tunnels, because") {
				r.Error("the driver's log does not mention the tunnels")
			}
		})
	})
}
