//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// crowdBehindASlowUplink has two racks of three hosts. Ten tenants' coflows go from the first to the second.
func crowdBehindASlowUplink(coflows int, uplink coflow.Rate) Config {
	const lasts = 6 * time.Second
	c, dice := inPlace(6, rackLink), rand.New(rand.NewPCG(0, 0))
	w := c.Workload
	c.Threads, c.Settings.Slice, w.Racks, w.Tenants = 1, 0.25, workload.Racks{Hosts: 3, Uplink: uplink}, nil
	for i := range 10 {
		w.Tenants = append(w.Tenants, workload.Tenant{Name: fmt.Sprint("t", i), Weight: float64(1 + i)})
	}
	for i := range coflows {
		crowd := workload.Coflow{ID: fmt.Sprint(i), Tenant: i % len(w.Tenants), At: time.Duration(i) * 2 * time.Second / time.Duration(coflows)}
		for range 3 {
			crowd.Flows = append(crowd.Flows, workload.Flow{Src: coflow.Host(dice.IntN(3)), Dst: coflow.Host(3 + dice.IntN(2)), Bytes: uplink.Over(lasts) / coflow.Bytes(3*coflows)})
		}
		w.Coflows = append(w.Coflows, crowd)
	}
	return c
}

// The floor fills the uplink's queue, which slows the probes of the hosts that still have their agents.
func TestACrowdBehindASlowUplinkMovesBesideAnAbsentAgent(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for kind, host := range map[fault.Kind]int{fault.PauseAgent: 3, fault.KillAgent: 0} {
		t.Run(string(kind), func(t *testing.T) {
			c := crowdBehindASlowUplink(300, 0.15*rackLink)
			c.Faults = []fault.Fault{{Kind: kind, Target: host, Start: 2500 * ms, Length: 2 * time.Second}}
			play(t, c)
		})
	}
}
