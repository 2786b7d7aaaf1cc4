package blackbox

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// Together these seals are longer than the longest lease that an agent will read, and after every restart all of them must
// be sent again.
func TestLongSealsHoldUpNobodyAndAllArrive(t *testing.T) {
	needStrainFlag(t)
	x := newTrialAt(t, fastPort, 3*time.Minute)
	x.must("settings", "--active", "2000")
	const first = 1 << 62
	ids := make([]client.FlowID, 4096)
	for i := range ids {
		ids[i] = first + client.FlowID(i)<<40
	}
	var tickets []string
	for i := range 400 {
		c := x.register(fmt.Sprint("long-", i))
		tickets = append(tickets, c.Ticket)
		x.expect("a flow in the seal", x.move(c.Ticket, first, "h1", 1), nil)
		x.expect("a seal", errorOf(x.Seal(x.ctx, c.ID, client.Flows(ids...))), nil)
		_, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{ID: ids[1]})
		x.expect("a reader that keeps the coflow on its host", err, nil)
	}
	bystander := trial{x.cluster, x.connect("web"), x.ctx}
	for _, kind := range []faultKind{hostFaults["kill-agent"], coordinatorFaults["kill-leader"]} {
		kind.inject(target{cluster: x.cluster, leader: x.settle()[0], host: x.hosts[1]})()
		time.Sleep(time.Second)
		began := time.Now()
		c := bystander.register("")
		x.expect("another tenant's flow", bystander.move(c.Ticket, 0, "h1", 1e6), nil)
		x.expect("its end", errorOf(bystander.SealAndWait(x.ctx, c.ID, client.FirstFlows(1))), nil)
		t.Logf("the bystander took %v", time.Since(began))
	}
	began := time.Now()
	var readers sync.WaitGroup
	for _, ticket := range tickets {
		readers.Go(func() {
			r, err := x.on["h1"].Receive(x.ctx, ticket, client.Flow{ID: 1})
			if err == nil {
				_, err = r.Read(make([]byte, 1))
			}
			x.expect("a reader outside the seal", err, client.ErrNotInSeal)
		})
	}
	readers.Wait()
	t.Logf("the last seal had arrived after %v", time.Since(began))
}

// No coflow has too many flows by itself, and no host: only the tenant has.
func TestATenantWithTooManyFlowsFailsAlone(t *testing.T) {
	needStrainFlag(t)
	const pairs, coflows, each = 6, 12, 800_000
	x := newTrialOf(t, fastPort, 2*pairs, 10*time.Minute)
	bystander := trial{x.cluster, x.connect("web"), x.ctx}
	spared := bystander.register("spared")
	var movers sync.WaitGroup
	var ids []client.ID
	for i := range coflows {
		c := x.register("")
		flows := new(atomic.Uint64)
		from := 2 * (i % pairs)
		ids = append(ids, c.ID)
		for range 64 {
			movers.Go(func() {
				for n := flows.Add(1); n <= each; n = flows.Add(1) {
					if err := x.moveFrom(hostName(from), c.Ticket, n<<10, hostName(from+1), 0); err != nil {
						x.expect("a flow", err, client.ErrCoflowEnded)
						return
					}
				}
			})
		}
	}
	movers.Wait()
	time.Sleep(5 * time.Second)
	failed := 0
	for _, id := range ids {
		c, err := x.Get(x.ctx, id)
		x.expect("a look-up", err, nil)
		if c.State == client.Failed && strings.Contains(c.Reason, "too many flows between them") {
			failed++
		} else if c.State != client.Active {
			t.Errorf("coflow %d is %v: %s", id, c.State, c.Reason)
		}
	}
	t.Logf("%d of %d coflows failed", failed, coflows)
	if failed != 2 {
		t.Error("ten of them fit, and no more")
	}
	x.expect("another tenant's flow", bystander.move(spared.Ticket, 0, "h1", 1e6), nil)
	x.expect("its end", errorOf(bystander.SealAndWait(x.ctx, spared.ID, client.FirstFlows(1))), nil)
}
