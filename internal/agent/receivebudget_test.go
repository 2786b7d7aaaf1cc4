package agent

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/outbox"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// RE1. A flow moves one window in a round trip, so a window that others can shrink is a share that they can take.
func TestOneTenantsUnreadBytesShrinkNoOthersWindow(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	from := b.client(0)
	tunnels := b.agents[1].Session()
	defer tunnels.Close()
	const idle, resting = 1500, 40
	for id := range idle {
		b.reader(tunnels, idle-id)
	}
	for id := range resting {
		go b.writer(from, 1+id, "h1").Write(make([]byte, 2_000_000)) // until its client is closed
	}
	inSession := func(holds func(*session) bool) func() bool {
		return func() bool {
			b.agents[1].mu.Lock()
			defer b.agents[1].mu.Unlock()
			for s := range b.agents[1].sessions {
				return holds(s)
			}
			return false
		}
	}
	b.eventually("the budget was scarce", inSession(func(s *session) bool { return s.scarce && len(s.ends) == idle }))

	b.asOtherTenant()
	b.reader(tunnels, 0)
	go b.writer(b.client(0), 0, "h1").Write(make([]byte, 2_000_000))
	b.eventually("the other tenant had its first window", inSession(func(s *session) bool {
		for _, e := range s.ends {
			if k := e.(*sink); k.key.Flow == 0 {
				return k.delivered >= minFullReceiveWindow/4
			}
		}
		return false
	}))
}

// RE1. No more bytes can follow a full window until its reader has had it.
func TestAFullWindowWaitsForNoCork(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 2)
	a := b.agents[1]
	tunnels := a.Session()
	defer tunnels.Close()
	const idle = 1500
	for id := range idle {
		b.reader(tunnels, idle-id)
	}
	b.eventually("all had readers", func() bool { return a.Stats().Core.Flows[coflow.Ingress] == idle })
	a.lock()
	for s := range a.sessions {
		for _, tenant := range s.tenants {
			s.addUnread(tenant, tunnelReceiveBudget)
		}
		a.outbox.QueueCorked(a.now+time.Hour, &outbox.Outlet{Conn: s.conn}, nil, nil) // Now no cork times out.
	}
	a.unlock()
	b.transfer(b.client(0), tunnels, "h1", 0, 10_000_000)
}

// RF6.
func TestIdleTenantsShrinkAWindowNoMoreThanIdleFlowsDo(t *testing.T) {
	partBeside := func(tenantOf func(flow int) coflow.Tenant) coflow.Bytes {
		s := &session{inProcess: true, receiveBudget: receiveBudget{tenants: map[coflow.Tenant]*tenantSinks{}}}
		var last *sink
		for flow := range 80 {
			last = &sink{streamAddress: streamAddress{session: s}, ticket: coflow.Ticket{Tenant: tenantOf(flow)}}
			last.joinBudget()
		}
		return last.equalPart()
	}
	alone := partBeside(func(int) coflow.Tenant { return 0 })
	if got := partBeside(func(flow int) coflow.Tenant { return coflow.Tenant(min(flow, 39)) }); got < alone {
		t.Errorf("a flow has %d bytes beside 39 idle tenants, and %d beside as many flows of its own", got, alone)
	}
}
