package plan

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAFloodOfCancellationsAddsOneRowToALease(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, wire.Report{})
	for id := coflow.ID(1000); id > 2; id-- {
		l.Admit(l.now, Admission{Ticket: coflow.Ticket{Coflow: id, Tenant: 4, Weight: 1}})
		l.End(id, coflow.Cancelled)
	}
	l.End(1, coflow.Complete) // GA9: this adds its own tenant's row.
	for _, want := range [][]wire.Closed{{{UpTo: 1}, {Tenant: 4, UpTo: 1000}}, nil} {
		before := l.leases[0].Fence
		l.report(0, wire.Report{SentAt: 1, Prompt: true})
		if got := l.leases[0]; got.Fence == before || !slices.Equal(got.Closed, want) {
			t.Errorf("the answer is %+v, and should have %v", got, want)
		}
	}
}

func TestOneMarkStandsForAllTenantsWhenALeaseWouldNeedTooMany(t *testing.T) {
	const hosts, most = 2048, closuresPerRound / 2048
	var all closures
	for tenants := 1; tenants <= 3*most; tenants++ {
		before := all.version
		for i := range tenants {
			all.note(coflow.Ticket{Coflow: coflow.ID(1000*tenants - i), Tenant: coflow.Tenant(i)}, hosts)
		}
		var l wire.Lease
		all.tell(&l, before)
		if tenants <= most && (len(l.Closed) != tenants || l.ClosedUpTo != 0) || tenants > most && (l.Closed != nil || l.ClosedUpTo != coflow.Arrival(1000*tenants)) {
			t.Errorf("after endings of %d tenants, a lease has %v and doubts all up to %d", tenants, l.Closed, l.ClosedUpTo)
		}
	}
}

// GA10
func TestLeasesTellOfTicketsThatASetupHasMadeVoid(t *testing.T) {
	l := newTerm(t, Progress{})
	for _, upTo := range []coflow.Arrival{77, 0} {
		l.Configure(l.now, Cluster{Settings: l.rules.Settings, Hosts: map[coflow.Host]coflow.Rate{0: coflow.Mbps}, ClosedUpTo: upTo})
		l.report(0, wire.Report{SentAt: 1, Prompt: true})
		if got := l.leases[0].ClosedUpTo; got != 77 {
			t.Errorf("the lease doubts up to %d", got)
		}
	}
}

func TestHostsAreToldToAskAboutACompleteCoflowsTicket(t *testing.T) {
	l := newTerm(t, Progress{})
	l.report(0, wire.Report{})
	l.End(1, coflow.Complete)
	l.report(0, wire.Report{SentAt: 1, Prompt: true})
	if got := l.leases[0].Closed; !slices.Equal(got, []wire.Closed{{UpTo: 1}}) {
		t.Errorf("no host would ask before it takes a claim: %v", got)
	}
}
