package cli

import (
	"bytes"
	"io"
	"regexp"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

func TestRacksAreDeclaredAndTheirUplinksMeasured(t *testing.T) {
	d := runbookTest{t, cluster.ForTest(t, cluster.Options{
		Hosts: 3, Members: 1, Capacity: 100 * coflow.Mbps, Tenants: []config.Tenant{{Name: "ads", Weight: 1}},
	}), t.Context()}
	d.exits(2, "no spaces or commas", d.asAdmin("host", "set", "h0", "--rack", "a b")...)
	d.exits(2, "no spaces or commas", d.asAdmin("rack", "set", "a b", "--uplink", "1Gbps")...)
	d.exits(0, "in rack east", d.asAdmin("host", "set", "h0", "h1", "--rack", "east")...)
	d.exits(0, "unknown", d.asAdmin("rack", "list")...)
	d.exits(0, "250Mbps", d.asAdmin("rack", "set", "east", "--uplink", "250Mbps")...)

	sender := d.Client("ads", 0)
	cf, err := sender.Register(d.ctx, client.Registration{Name: "across"})
	d.must(err)
	w, err := sender.Send(d.ctx, cf.Ticket, client.Flow{}, "h2")
	d.must(err)
	r, err := d.Client("ads", 2).Receive(d.ctx, cf.Ticket, client.Flow{})
	d.must(err)
	go io.Copy(io.Discard, r)
	go func() {
		for piece := make([]byte, 1<<20); ; {
			if _, err := w.Write(piece); err != nil {
				return
			}
		}
	}()
	coordinatortest.Eventually(t, "the leader to see the load on the uplink", func() bool {
		var out bytes.Buffer
		Run(d.ctx, d.asAdmin("rack", "list", "--json"), nil, &out, &out)
		return regexp.MustCompile(`"up_mbps":\s*[1-9]`).Match(out.Bytes())
	})

	d.exits(0, "unknown", d.asAdmin("rack", "unset", "east")...)
	d.exits(0, "h1", d.asAdmin("host", "set", "h0", "h1", "--rack", "")...)
	if status, err := d.Admin.Admin().GetStatus(d.ctx, new(apiv1.GetStatusRequest)); err != nil || len(status.Racks) > 0 {
		t.Errorf("racks are left: %v, %v", status.GetRacks(), err)
	}
}
