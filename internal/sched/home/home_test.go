package home

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// grant answers an account's question with the quota that it wants, if any.
func grant(a *Account, now coflow.Time, first coflow.ID) Question {
	asked := a.Question(now)
	var given *Quota
	if asked.Slots > 0 {
		given = &Quota{Template: coflow.Ticket{Origin: coflow.Origin{Quota: first}}, Slots: asked.Slots, Lifetime: coflow.QuotaLifetime}
	}
	a.Answer(now, asked, given, News{Clock: 1e6})
	return asked
}

func TestInAnOutageOnlyTheJobsWordFreesASlotAndOnlyUntilTheQuotaEnds(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	var last *Coflow
	for range minSlots {
		last = a.Admit(0, Registration{})
	}
	if a.Admit(0, Registration{}) != nil {
		t.Fatal("it admits more than its slots")
	}
	last.FreeSlot()
	next := a.Admit(time.Second, Registration{})
	if ticket, _ := next.Ticket(); ticket.Coflow != 1+minSlots || ticket.Arrival != 2e6 {
		t.Fatalf("a second later the freed slot gave %+v", ticket)
	}
	last.Settle(time.Second, News{})
	if a.Admit(time.Second, Registration{}) != nil {
		t.Fatal("one coflow has freed two slots")
	}
	next.FreeSlot()
	if a.Admit(coflow.QuotaLifetime, Registration{}) != nil {
		t.Error("the quota has outlasted its lifetime")
	}
}

func TestAnAccountFollowsDemandAndGivesEverythingBack(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	straggler := a.Admit(0, Registration{})
	for range 99 {
		a.Admit(0, Registration{}).Settle(0, News{})
	}
	if asked := grant(&a, time.Second, 10_000); asked.Slots != 100 {
		t.Fatalf("after 100 registrations it asked for %d slots", asked.Slots)
	}
	if asked := grant(&a, 2*time.Second, 0); asked.Slots != 0 || len(asked.Release) > 0 {
		t.Fatalf("with a ticket of its first quota unsettled, it asked %+v", asked)
	}
	straggler.Settle(0, News{})
	if asked := grant(&a, closeAfter, 0); !slices.Equal(asked.Release, []coflow.ID{1, 10_000}) || !a.Closed(closeAfter) {
		t.Errorf("long unused, it asked %+v", asked)
	}
}

func TestARecalledQuotaIsGivenBackAtOnce(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	a.Answer(0, a.Question(0), nil, News{Recalled: true})
	asked := a.Question(0)
	if a.Pause(0) != 0 || !slices.Equal(asked.Release, []coflow.ID{1}) {
		t.Fatalf("it pauses for %v, and then asks %+v", a.Pause(0), asked)
	}
	a.Answer(0, asked, nil, News{Recalled: true})
	if a.Pause(0) == 0 {
		t.Error("with no quota to be had, it asks again at once")
	}
}

func TestAnIDTellsOfItsEntrance(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	if ticket, _ := a.Admit(0, Registration{IsEntrance: true}).Ticket(); ticket.Coflow < 1+coflow.FirstEntranceID {
		t.Errorf("it is %d", ticket.Coflow)
	}
}

// M5.
func TestADroppedTicketCostsOnlyItsSlotAndOnlyUntilALeaderAnswers(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	a.Admit(0, Registration{}).Drop()
	var others []*Coflow
	for c := a.Admit(0, Registration{}); c != nil; c = a.Admit(0, Registration{}) {
		others = append(others, c)
	}
	for _, c := range others {
		c.Settle(0, News{})
	}
	if asked := grant(&a, 0, 10_000); len(others) != minSlots-1 || asked.Slots == 0 || !slices.Equal(a.Question(0).Release, []coflow.ID{1}) {
		t.Errorf("it admitted %d more, and asked %+v and then %+v", len(others), asked, a.Question(0))
	}
}
