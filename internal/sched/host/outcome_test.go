package host

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAFloodOfAbortsTakesBoundedMemoryAndSparesOtherTenants(t *testing.T) {
	s := newTestNet(t, 1)
	h := s.hosts[0]
	reason := strings.Repeat("?", 500)
	abort := func(tenant coflow.Tenant, key coflow.FlowKey) error {
		t := ticket
		t.Tenant = tenant
		t.Coflow = key.Coflow
		in, err := h.Receiver.Attach(s.now, t, key, 0, 1)
		if err == nil {
			h.Receiver.Abort(s.now, in, reason)
		}
		return err
	}
	const honest, flooder, coflows = 1, 2, 300
	_ = abort(honest, first)
	before := liveHeap()
	last := first
	for last.Flow = range 500 {
		for id := range coflow.ID(coflows) {
			last.Coflow = first.Coflow + 1 + id
			_ = abort(flooder, last)
		}
		clear(h.ends)
		h.reports = nil
		s.run(gate.ReviewPeriod / 10)
	}
	if grown := liveHeap() - before; grown > outcome.Budget*3/2 {
		t.Errorf("the host has grown by %d MB", grown>>20)
	}
	if oldest, newest := abort(honest, first), abort(flooder, last); !errors.Is(oldest, ErrAborted) || !errors.Is(newest, ErrAborted) {
		t.Errorf("of another tenant's old flow it remembers %v, and of the flooder's last %v", oldest, newest)
	}
}

func TestTenantsTogetherCannotMakeAHostRememberFlowsWithoutEnd(t *testing.T) {
	const most = 64
	s := newTestNet(t, 1)
	h := s.hosts[0]
	h.Acks.logs = acklog.New(h.id, most)
	for tenant := range coflow.Tenant(5) {
		t := ticket
		t.Tenant = tenant
		t.Coflow = coflow.ID(1 + tenant)
		for id := range coflow.FlowID(most) {
			h.Receiver.Reconfirm(s.now, t, coflow.FlowKey{Coflow: t.Coflow, Flow: id}, 1, 0)
		}
	}
	s.run(Heartbeat)
	if kept, want := len(h.acks()), 64+32+16+8+4; kept != want {
		t.Errorf("it has kept %d acknowledgements, want %d", kept, want)
	}
}
