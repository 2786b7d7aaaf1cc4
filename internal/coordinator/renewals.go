package coordinator

import (
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/control"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// renewals divides the hosts among several locks, since the readers and the planner's threads all come here.
type renewals [16]struct {
	sync.Mutex
	plan.Renewals
}

func (r *renewals) hear(now coflow.Time, reports []*wire.Report) {
	for _, report := range reports {
		part := &r[int(report.Host)%len(r)]
		part.Lock()
		part.Hear(now, report)
		part.Unlock()
	}
}

func (r *renewals) noteLease(now coflow.Time, l *wire.Lease) {
	part := &r[int(l.Host)%len(r)]
	part.Lock()
	defer part.Unlock()
	part.NoteLease(now, l)
}

func (r *renewals) appendHosts(hosts []coflow.Host) []coflow.Host {
	for i := range r {
		r[i].Lock()
		hosts = r[i].AppendHosts(hosts)
		r[i].Unlock()
	}
	return hosts
}

func (r *renewals) takeDue(life time.Duration, deafAt coflow.Time) (due []plan.Renewal) {
	for i := range r {
		r[i].Lock()
		due = append(due, r[i].TakeDue(clock.Now(), life, deafAt)...)
		r[i].Unlock()
	}
	return due
}

// renewLeases stands in for a planner that is behind, until the term ends. It must take neither the planner's lock nor
// the registry's.
func (t *term) renewLeases(epoch uint64) {
	lease := wire.Lease{Fence: wire.Fence{Epoch: epoch, Term: t.number}}
	for clock.Pause(t.ctx, plan.RenewalPeriod) {
		for _, r := range t.renewals.takeDue(t.Setup().Settings.Lease, coflow.Time(t.backlogFullAt.Load())) {
			lease.Host, lease.Incarnation, lease.Renews = r.Host, r.Incarnation, r.From
			t.agentServer.Send(&lease)
		}
	}
}

// bridgeLeases stands in for each new leader of a large cluster, until this member stops. It must not wait for the log.
func (c *Coordinator) bridgeLeases() {
	for c.ctx.Err() == nil {
		leader, changed := c.replica.Leader()
		period := time.Second
		if setup := c.Setup(); leader.Name != "" && c.unlinked() > 0 {
			c.agentServer.Bridge(wire.Fence{Epoch: setup.Epoch, Term: c.replica.Status().Term}, setup.Settings.Lease)
			period = control.BridgePeriod(setup.Settings.Lease)
		} else {
			c.agentServer.StopBridging()
		}
		select {
		case <-changed:
		case <-time.After(period):
		case <-c.ctx.Done():
		}
	}
}
