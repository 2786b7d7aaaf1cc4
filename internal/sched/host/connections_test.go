package host

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/usage"
)

func TestAnOrderKeepsToTheBoundOnCoflows(t *testing.T) {
	h := newTestNet(t, 1).hosts[0]
	next := coflow.Ticket{Coflow: 1, Tenant: 1, Weight: 1}
	for ; h.Connections.HoldRunning(0, next) == nil; next.Coflow++ {
		if next.Coflow > coflowsPool {
			t.Fatalf("the host has taken %d coflows", next.Coflow)
		}
	}
	h.Connections.Lose(0, next, "it was refused")
	if told, _ := h.Connections.takeTallies(false, &h.reporter.quota); len(told) != 1 || told[0].Coflow != next.Coflow || told[0].Outcome != coflow.Lost {
		t.Errorf("the refusal has left the tallies %v", told)
	}
}

func TestATenantsRefusedOrdersHideNoOtherTenantsLoss(t *testing.T) {
	h := newTestNet(t, 1).hosts[0]
	for id := range coflow.ID(2 * coflowsPool) { // They are as many as refused orders can bring.
		h.Coflows.Watch(0, coflow.Ticket{Coflow: 100 + id, Tenant: 1, Weight: 1})
	}
	h.Connections.Lose(0, coflow.Ticket{Coflow: 1, Tenant: 1, Weight: 1}, "it was refused")
	h.Connections.Lose(0, coflow.Ticket{Coflow: 2, Tenant: 2, Weight: 1}, "it was refused")
	if told, _ := h.Connections.takeTallies(false, &h.reporter.quota); len(told) != 1 || told[0].Coflow != 2 || told[0].Outcome != coflow.Lost {
		t.Errorf("the refusals have left the tallies %v", told)
	}
}

var tunnelKey = coflow.FlowKey{Coflow: ticket.Coflow, Flow: coflow.FirstTunnelFlow}

// billedLate returns what a host has billed as received after its coflow's end, if its leases have no ledger behind them.
func (a *testHost) billedLate() (n coflow.Bytes) {
	for _, account := range a.Usage().Save().Accounts {
		for _, used := range account.Used {
			if used.Application == usage.LateApplication && used.Tenant == ticket.Tenant {
				n += used.Bytes
			}
		}
	}
	return n
}

func TestOnlyACoflowThatIsCutShortCutsOffItsConnections(t *testing.T) {
	const size = 100 * coflow.MB
	for _, state := range []coflow.State{coflow.Complete, coflow.Unverified, coflow.Cancelled, coflow.Failed, coflow.Forgotten} {
		t.Run(state.String(), func(t *testing.T) {
			s := newTestNet(t, 2)
			receiver := s.hosts[1]
			s.flow(tunnelKey, 0, 1, size, size)
			s.run(100 * ms)
			receiver.lease(func(l *wire.Lease) {
				l.Ended = []wire.Ended{{Coflow: ticket.Coflow, State: state, Counting: wire.Counted}}
			})
			s.endCoflow(state) // The leader has counted the bytes so far, and now ceases to.
			before := receiver.got
			s.run(100 * ms)
			if moved := receiver.got - before; moved > port.Over(105*ms) {
				t.Errorf("%v have passed in 100 ms", moved)
			}
			s.run(3 * time.Second)
			if !state.Finished() {
				s.wantEnd(0, tunnelKey, ErrCoflowEnded)
				s.wantEnd(1, tunnelKey, ErrCoflowEnded)
			} else if receiver.got != size || receiver.billedLate() != size-before {
				t.Errorf("%d bytes have arrived, %d before the end, and %d are billed as later", receiver.got, before, receiver.billedLate())
			}
		})
	}
}

func TestASealRefusesOnlyNewConnections(t *testing.T) {
	for name, news := range map[string]func(*wire.Lease){
		"sealed":   func(l *wire.Lease) { l.Sealed = []wire.Sealed{{Coflow: ticket.Coflow}} },
		"complete": func(l *wire.Lease) { l.Ended = []wire.Ended{{Coflow: ticket.Coflow, State: coflow.Complete}} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestNet(t, 2)
			for _, a := range s.hosts {
				a.Coflows.Watch(s.now, ticket)
				a.lease(news)
			}
			connections := s.hosts[0].Connections
			if err := connections.Hold(s.now, ticket); !errors.Is(err, ErrNotSealed) && !errors.Is(err, ErrCoflowEnded) {
				t.Errorf("a new connection got %v", err)
			}
			if err := connections.HoldRunning(s.now, ticket); err != nil {
				t.Errorf("a running connection got %v", err)
			}
			s.flow(tunnelKey, 0, 1, 1000, 1000)
			s.run(100 * ms)
			if got := s.hosts[1].got; got != 1000 {
				t.Errorf("%d of its bytes have arrived", got)
			}
		})
	}
}

// The leader cannot say how a coflow has ended that it has forgotten.
func TestTheNextAgentKnowsThatAConnectionHasOutlivedItsCoflow(t *testing.T) {
	s := newTestNet(t, 1)
	a := s.hosts[0]
	a.Connections.Hold(s.now, ticket)
	s.endCoflow(coflow.Unverified)
	s.run(2 * linger)
	saved, _ := a.Acks.Save()
	a.start()
	a.RestoreAcks(s.now, saved)
	s.endCoflow(coflow.Forgotten)
	if err := a.Connections.HoldRunning(s.now, ticket); err != nil {
		t.Errorf("the connection got %v", err)
	}
}
