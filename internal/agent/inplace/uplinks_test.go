package inplace_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/loopback"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Each of three hosts is a rack, and the first sends to the others.
func TestAnUplinkIsNamedWhateverTheOperatorHasSaidOfIt(t *testing.T) {
	const uplink = capacity / 8
	for name, send := range map[string]func(b *testbed, cf client.Coflow, to int){
		"in place": func(b *testbed, cf client.Coflow, to int) {
			p := b.claim(b.connect(0, to), cf)
			flood(p.client, p.server)
		},
		"by streams": func(b *testbed, cf client.Coflow, to int) {
			flow := client.Flow{ID: client.FlowID(to)}
			go io.Copy(must(b.job.Send(b.ctx, cf.Ticket, flow, cluster.HostName(to))), noise())
			go io.Copy(io.Discard, must(b.Client(cluster.DefaultTenant, to).Receive(b.ctx, cf.Ticket, flow)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			addresses := must(loopback.Reserve())
			t.Cleanup(func() { addresses.Close() })
			b := newTestbedOn(t, netns.Config{RackHosts: 1, Uplink: uplink, Queue: 50 * time.Millisecond}, cluster.Options{Hosts: 3, Edit: func(c *config.Cluster) {
				c.Coordinators[0].Metrics = addresses.Next(addresses.Addr(0))
			}})
			cf := b.register()
			send(b, cf, 1)
			send(b, cf, 2)
			b.awaitNamed(cf, "path between hosts: bytes from h0 queue", `path_delay_seconds{from="h0",to="h2"}`, func(o *apiv1.GetOverviewResponse) bool {
				return len(o.CongestedPaths) == 2 && o.CongestedPaths[0].From == "h0"
			})

			for host := range 3 {
				rack := fmt.Sprint("r", host)
				must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(host), Rack: &rack}))
				must(b.Admin.Admin().PutRack(b.ctx, &apiv1.PutRackRequest{Name: rack, UplinkMbps: float64(0.9 * uplink / coflow.Mbps)}))
			}
			const isClear, isUnknown = apiv1.UplinkState_UPLINK_STATE_CLEAR, apiv1.UplinkState_UPLINK_STATE_UNKNOWN
			only := func(state apiv1.UplinkState, beyond ...apiv1.UplinkState) func(*apiv1.GetOverviewResponse) bool {
				return func(o *apiv1.GetOverviewResponse) bool {
					return o.Racks[0].Up == state && o.Racks[0].Down == isClear && slices.Contains(beyond, max(o.Racks[1].Down, o.Racks[2].Down)) && len(o.CongestedPaths) == 0
				}
			}
			b.check(b.network.SetUplink(0, uplink/2))
			b.awaitNamed(cf, "uplink of rack r0: bytes queue there going up", `uplink_congested{rack="r0",side="up"} 1`, only(apiv1.UplinkState_UPLINK_STATE_CONGESTED, isUnknown))

			must(b.Admin.Admin().PutRack(b.ctx, &apiv1.PutRackRequest{Name: "r0", UplinkMbps: float64(uplink / 4 / coflow.Mbps)}))
			b.awaitNamed(cf, "uplink of rack r0: coflows take", `uplink_full{rack="r0",side="up"} 1`, only(apiv1.UplinkState_UPLINK_STATE_FULL, isClear, isUnknown))

			must(b.job.Cancel(b.ctx, cf.ID, ""))
			b.awaitNamed(cf, "cancelled", "paths_congested 0", only(isClear, isClear))
		})
	}
}

// awaitNamed waits for the explanation, the leader's metrics and the dashboard's overview in turn.
func (b *testbed) awaitNamed(cf client.Coflow, verdict, metric string, shows func(*apiv1.GetOverviewResponse) bool) {
	b.Helper()
	b.eventually("explain says "+verdict, func() bool {
		answer, _ := b.Admin.Insight().Explain(b.ctx, &apiv1.ExplainRequest{Id: uint64(cf.ID)})
		return strings.Contains(answer.GetVerdict(), verdict)
	})
	b.eventually("the metrics have "+metric, func() bool {
		answer := must((&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + b.Config.Coordinators[0].Metrics + "/metrics"))
		defer answer.Body.Close()
		return strings.Contains(string(must(io.ReadAll(answer.Body))), "\nshufflefair_"+metric)
	})
	b.eventually("the overview agrees with "+metric, func() bool {
		overview, err := b.Admin.Insight().GetOverview(b.ctx, &apiv1.GetOverviewRequest{})
		return err == nil && overview.Leader != "" && shows(overview)
	})
}
