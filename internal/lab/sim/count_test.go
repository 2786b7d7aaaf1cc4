package sim

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Host 1 receives at full speed while its agent keeps dying. By the failover only a very slow flow is left elsewhere,
// so that a shortfall of a single frame is more than a second of the coflow's sending.
func TestCountsSurviveKillsAndReboots(t *testing.T) {
	t.Parallel()
	const (
		link     = 100 * coflow.Mbps
		kills    = "kill-agent:1@3.1s+50ms,kill-agent:1@3.7s+50ms,kill-agent:1@4.35s+50ms,"
		failover = "kill-leader@40s+2s"
	)
	bulk := func(src coflow.Host) workload.Flow {
		return workload.Flow{Src: src, Dst: 1, Bytes: link.Over(2 * time.Second)}
	}
	flows := []workload.Flow{bulk(0), bulk(2), bulk(2), {Src: 2, Dst: 3, Bytes: 4500, Produce: 100}}
	for name, list := range map[string]string{
		"a reboot":                       "reboot-host:1@5s,",
		"kills and then a reboot":        kills + "reboot-host:1@5s,",
		"a reboot and then kills":        "reboot-host:1@2.5s,kill-agent:1@10.1s+50ms,kill-agent:1@10.7s+50ms,",
		"all agents die again and again": kills + "kill-agent:0@3.1s+50ms,kill-agent:2@3.1s+50ms,kill-agent:2@4.35s+50ms,",
		"lost disks during an outage":    "reboot-host:1@2.5s,kill-coordinators@9s+4s,wipe-agent:1@11s+50ms,wipe-agent:1@12s+50ms,",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &workload.Workload{
				Hosts: 4, Link: link, Scale: 250, Tenants: []workload.Tenant{{Name: "a", Weight: 1}},
				Coflows: []workload.Coflow{{ID: "0", At: 2 * time.Second, Flows: flows}},
			}
			faults, err := fault.Parse(list+failover, 1, Members, w)
			if err != nil {
				t.Fatal(err)
			}
			if result := play(t, Config{Workload: w, Faults: faults, Seed: 1, Threads: 1}); result.Promises[report.ServiceRollback].Checked == 0 {
				t.Error("no count was checked")
			}
		})
	}
}
