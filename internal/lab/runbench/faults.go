package runbench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/load"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Some faults strike the jobs or the setup as well as the processes. The session plays those parts.

// abandonSlack is by how much the idle time-out of a harsh run exceeds its longest fault and a peer's time-out. A coflow
// whose evidence a fault has destroyed fails only then, and the default would make the run last ten minutes more.
const abandonSlack = 30 * time.Second

func abandonAfter(faults []fault.Fault) time.Duration {
	longest := time.Minute
	for _, f := range faults {
		longest = max(longest, f.Length)
	}
	return longest + abandonSlack
}

// provideFor adds to a cluster's options what its faults need.
func provideFor(faults []fault.Fault, o *cluster.Options) {
	if fault.Has(faults, fault.LateRequests) {
		o.Tenants = append(o.Tenants, config.Tenant{Name: fault.LimitedTenant, Weight: 1, MaxActive: 1, MaxQueued: 1})
	}
	o.Edit = func(c *config.Cluster) {
		if fault.Harsh(faults) {
			c.Admission.AbandonAfter = config.Duration(abandonAfter(faults))
		}
		if fault.Has(faults, fault.Tunnels) {
			c.TunnelPorts = config.Ports{{First: 1024, Last: 65535}}
		}
	}
}

// playable leaves out tunnels where hosts have their own namespaces, since the jobs run outside those.
func (b Testbed) playable() []fault.Fault {
	return slices.DeleteFunc(slices.Clone(b.Faults), func(f fault.Fault) bool { return f.Kind == fault.Tunnels && b.Network != nil })
}

// A faultPlayer does the part of each fault that the cluster cannot.
type faultPlayer struct {
	*session
	cluster  *cluster.Cluster
	network  *netns.Network // nil on loopback
	racks    workload.Racks // as declared
	capacity coflow.Rate
	driver   *load.Driver   // nil unless the faults are harsh
	delay    *cluster.Delay // nil unless requests are to be late
	cramped  *client.Client

	mu        sync.Mutex
	lowered   map[int]int                        // by host, the faults in force
	halved    map[int]int                        // by rack, likewise
	stopTries map[fault.Fault]context.CancelFunc // by fault of the kind late-requests
	setting   sync.Mutex                         // held while the operator's command runs
}

// notice takes the start (1) or the end (-1) of a fault.
func (a *faultPlayer) notice(s cluster.Injection, change int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.driver != nil {
		a.driver.Notice(s.Planned, s.Hosts, change)
	}
	switch {
	case s.Kind == fault.LowerCapacity:
		a.lowered[s.Target] += change
		host := coflow.Host(s.Target)
		capacity := fault.Capacity(a.capacity, a.lowered[s.Target])
		a.apps[host].CapacitySet(capacity)
		committed := a.history.AddChange(record.Change{Setting: record.Capacity, Host: host, Value: float64(capacity), Asked: clock.Now()})
		a.background.Go(func() { a.setCapacity(s.Target, committed) })
	case s.Kind == fault.HalveUplink:
		a.halveUplink(s.Target, change)
	case s.Kind == fault.LateRequests && change > 0:
		during, stop := context.WithCancel(a.ctx)
		a.stopTries[s.Planned] = stop
		a.delay.Hold()
		a.background.Go(func() { a.scheduled.TryWhile(a.ctx, during, fault.LimitedTenant, a.cramped) })
	case s.Kind == fault.LateRequests:
		a.delay.Release()
		a.stopTries[s.Planned]()
	}
}

// setCapacity gives a host the capacity that the faults now call for.
func (a *faultPlayer) setCapacity(host int, committed func(coflow.Time)) {
	a.set(func() coflow.Rate { return fault.Capacity(a.capacity, a.lowered[host]) }, committed, func(capacity coflow.Rate) error {
		_, err := a.cluster.Admin.Admin().PutHost(a.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(host), CapacityMbps: new(float64(capacity / coflow.Mbps))})
		return err
	})
}

// set tries until a leader has taken the rate that is wanted by then.
func (a *faultPlayer) set(wanted func() coflow.Rate, committed func(coflow.Time), put func(coflow.Rate) error) {
	a.setting.Lock()
	defer a.setting.Unlock()
	for a.ctx.Err() == nil {
		a.mu.Lock()
		rate := wanted()
		a.mu.Unlock()
		if put(rate) == nil {
			committed(clock.Now())
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}
