package registry

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

func lead(t fataler, r *Registry, term uint64) *Proposer {
	p, reserve := NewProposer(term)
	apply(t, r, 0, reserve)
	return p
}

// Leaders issue provisional tickets, their proposals are reordered or lost, and deposed leaders go on issuing from an old
// copy of the registry or from the new one. Every ticket must be honoured under its own ID, and no agent may be told
// meanwhile that its coflow is over.
func TestEveryProvisionalTicketIsHonouredAndNoIDIsGivenTwice(t *testing.T) {
	type leader struct {
		*Proposer
		sees *Registry
	}
	rapid.Check(t, func(t *rapid.T) {
		r := newCluster(t, Limits{}, 1, 1, 1)
		leaders := []leader{{lead(t, r, 1), r}}
		var proposed, issued []Register
		take := func() Register {
			i := rapid.IntRange(0, len(proposed)-1).Draw(t, "proposal")
			reg := proposed[i]
			proposed = slices.Delete(proposed, i, i+1)
			return reg
		}
		for step := range 200 {
			current := &leaders[len(leaders)-1]
			switch kind := rapid.IntRange(0, 19).Draw(t, "kind"); {
			case kind < 11:
				l := *current
				if kind == 0 {
					l = rapid.SampledFrom(leaders).Draw(t, "leader")
				}
				reg, provisional := l.Propose(l.sees, 0, Register{Tenant: coflow.Tenant(step % 2), Name: fmt.Sprint("c", step)}, kind < 7)
				if provisional != nil {
					issued = append(issued, Register{Tenant: reg.Tenant, Name: reg.Name, ID: provisional.ID})
				}
				if l.Proposer == current.Proposer {
					proposed = append(proposed, reg)
				}
			case kind < 18 && len(proposed) > 0:
				reg := take()
				apply(t, r, 0, reg)
				current.Done(reg)
			case kind == 18 && len(proposed) > 0:
				current.Done(take())
			case kind == 19 && len(leaders) < 12:
				if rapid.Bool().Draw(t, "cut off") {
					current.sees, _ = Restore(r.Snapshot().Encode())
				}
				for len(proposed) > 0 && rapid.Bool().Draw(t, "survives") {
					apply(t, r, 0, take())
				}
				proposed = nil
				leaders = append(leaders, leader{lead(t, r, uint64(len(leaders)+1)), r})
			}
			for _, reg := range issued {
				if !r.Expects(reg.ID) {
					t.Fatalf("coflow %d has a provisional ticket, and is %v", reg.ID, r.StateOf(reg.ID))
				}
			}
		}
		for _, reg := range issued {
			redemption, _ := leaders[len(leaders)-1].Propose(r, 0, reg, false)
			if got := apply(t, r, 0, redemption); got.ID != reg.ID || got.Name != reg.Name || got.State != coflow.Active {
				t.Fatalf("%s was issued ID %d, and became %+v", reg.Name, reg.ID, got)
			}
		}
	})
}

func TestOnlyACoflowThatWillBeAdmittedGetsAProvisionalTicket(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 2}, 1, 1)
	p, reserve := NewProposer(1)
	var proposed []Register
	expect := func(why, name string, want bool) {
		t.Helper()
		reg, provisional := p.Propose(r, 0, Register{Name: name}, true)
		proposed = append(proposed, reg)
		if (provisional != nil) != want {
			t.Fatalf("%s: the provisional coflow is %+v", why, provisional)
		}
	}
	expect("before the term's first entry", "a", false)
	apply(t, r, 0, reserve)
	expect("a name that is on its way", "a", false)
	expect("the limit, with those on their way", "b", false)
	for _, reg := range proposed[:2] {
		apply(t, r, 0, reg)
		p.Done(reg)
	}
	p.Done(proposed[2])
	expect("a name that exists", "a", false)
	p.Done(proposed[3])
	expect("the last place", "c", true)
	expect("beyond that", "d", false)
}

func TestALeaderThatCannotCommitIssuesOnlySoManyTickets(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	p := lead(t, r, 1)
	tickets := 0
	for i := range 3 * MaxProvisional {
		if _, provisional := p.Propose(r, 0, Register{Name: fmt.Sprint(i)}, true); provisional != nil {
			tickets++
		}
	}
	if tickets != MaxProvisional {
		t.Errorf("it issued %d tickets", tickets)
	}
}

func TestAProvisionalTicketIsGoodOnceAndNotForEver(t *testing.T) {
	r := newCluster(t, Limits{TenantActive: 1}, 1, 1)
	lead(t, r, 1)
	lead(t, r, 2)
	apply(t, r, 0, Register{Name: "ordinary"})
	if got := apply(t, r, 0, Register{Name: "issued", ID: 1}); got.State != coflow.Active {
		t.Errorf("at its tenant's limit it is %v", got.State)
	}
	if !r.Due(coflow.ProvisionalLifetime) {
		t.Error("no reservation is due to expire")
	}
	apply(t, r, coflow.ProvisionalLifetime, Expire{})
	for _, id := range []coflow.ID{1, 2, 1000} {
		if _, err := r.Apply(0, Register{Name: "late", ID: id}); !errors.Is(err, ErrConflict) {
			t.Errorf("claiming ID %d gave %v", id, err)
		}
	}
	if state := r.StateOf(2); state != coflow.Forgotten {
		t.Errorf("agents would be told that an expired one is %v", state)
	}
}

type admissions struct {
	Observer
	turnovers map[coflow.ID]plan.Turnover
}

func (a admissions) Admit(admitted plan.Admission) {
	a.turnovers[admitted.Ticket.Coflow] = admitted.Turnover
}

func TestThePlannerLearnsWhichTicketsAreOlderThanTheirAdmission(t *testing.T) {
	r := newCluster(t, Limits{}, 1, 1)
	p := lead(t, r, 1)
	seen := admissions{r.observer, map[coflow.ID]plan.Turnover{}}
	apply(t, r, 0, Starts{{Incarnation: 1}})
	r.observer = seen
	prompt, _ := p.Propose(r, 0, Register{Name: "a"}, true)
	lost, _ := p.Propose(r, 0, Register{Name: "b"}, true)
	apply(t, r, 0, Starts{{Incarnation: 2}}) // It overtakes the registration.
	apply(t, r, 0, prompt)
	first := r.NextTermsFirstID()
	next := lead(t, r, 2)
	for _, reg := range []Register{{Name: "b", ID: lost.ID}, {Name: "c"}} {
		reg, _ = next.Propose(r, 0, reg, false)
		apply(t, r, 0, reg)
	}
	if want := map[coflow.ID]plan.Turnover{prompt.ID: 1, lost.ID: 0, first: 2}; !maps.Equal(seen.turnovers, want) {
		t.Errorf("got %v, want %v", seen.turnovers, want)
	}
}
