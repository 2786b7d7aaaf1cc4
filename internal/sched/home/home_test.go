package home

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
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

func TestDeliveredMeansSealedAndEveryFlowReceived(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var a Account
		grant(&a, 0, 1)
		c := New().Admit(0, &a, Registration{})
		flows := rapid.SliceOf(rapid.Map(rapid.IntRange(0, 8), func(n int) coflow.FlowID { return coflow.FlowID(n) }))
		named, early, late := flows.Draw(t, "named"), flows.Draw(t, "early"), flows.Draw(t, "late")
		for _, flow := range early {
			c.Receipt(coflow.FlowKey{Flow: flow}, wire.Delivered)
		}
		if c.Delivered() {
			t.Fatal("it is delivered before its seal")
		}
		c.Seal(coflow.Seal{Flows: coflow.SetOf(named)})
		for _, flow := range append(late, named...) {
			whole := !slices.ContainsFunc(named, func(f coflow.FlowID) bool { return !slices.Contains(early, f) })
			if c.Delivered() != whole {
				t.Fatalf("with the receipts %v of %v, delivered is %v", early, named, c.Delivered())
			}
			c.Receipt(coflow.FlowKey{Flow: flow}, wire.Delivered)
			early = append(early, flow)
		}
		if !c.Delivered() {
			t.Fatal("it is not delivered")
		}
	})
}

func TestInAnOutageOnlyDeliveryFreesASlotAndOnlyUntilTheQuotaEnds(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	h := New()
	var other, last *Coflow
	for range minSlots {
		other, last = last, h.Admit(0, &a, Registration{})
	}
	other.Seal(coflow.Seal{Tunnels: true})
	if h.Admit(0, &a, Registration{}) != nil {
		t.Fatal("a seal of connections has freed a slot without the receivers' word")
	}
	last.Seal(coflow.Seal{Tunnels: true, Received: true})
	next := h.Admit(time.Second, &a, Registration{})
	if ticket, _ := next.Ticket(); ticket.Coflow != 1+minSlots || ticket.Arrival != 2e6 {
		t.Fatalf("a second later the freed slot gave %+v", ticket)
	}
	last.Settle(time.Second, News{})
	if h.Admit(time.Second, &a, Registration{}) != nil {
		t.Fatal("one coflow has freed two slots")
	}
	next.Seal(coflow.Seal{})
	if h.Admit(coflow.QuotaLifetime, &a, Registration{}) != nil {
		t.Error("the quota has outlasted its lifetime")
	}
}

func TestAnAccountFollowsDemandAndGivesEverythingBack(t *testing.T) {
	var a Account
	h := New()
	grant(&a, 0, 1)
	straggler := h.Admit(0, &a, Registration{})
	for range 99 {
		h.Admit(0, &a, Registration{}).Settle(0, News{})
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
	h.Sweep(closeAfter)
	if len(h.byID)+len(h.byTenant) > 0 {
		t.Errorf("it still has %d coflows", len(h.byID))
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

func TestASealThatCoversConnectionsIsNotDeliveredByItself(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	for _, seal := range []coflow.Seal{{}, {Tunnels: true}, {Tunnels: true, Received: true}} {
		c := New().Admit(0, &a, Registration{IsEntrance: true})
		c.Seal(seal)
		if ticket, _ := c.Ticket(); c.Delivered() || ticket.Coflow < 1+coflow.FirstEntranceID {
			t.Errorf("after %+v, delivered is %v for coflow %d", seal, c.Delivered(), ticket.Coflow)
		}
	}
}

func TestARunningRetryHoldsUpDelivered(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	for _, end := range []wire.Stage{wire.Delivered, wire.Failed} {
		c := New().Admit(0, &a, Registration{})
		c.Receipt(coflow.FlowKey{}, wire.Delivered)
		c.Receipt(coflow.FlowKey{Attempt: 1}, wire.Begun)
		c.Seal(coflow.Seal{Flows: coflow.FirstFlows(1)})
		early := c.Delivered()
		c.Receipt(coflow.FlowKey{Attempt: 1}, end)
		if early || !c.Delivered() {
			t.Errorf("delivered was %v during the retry, and %v after its stage %v", early, c.Delivered(), end)
		}
	}
}

func TestEachEntranceMustRememberAllOfTheTicketsLife(t *testing.T) {
	var a Account
	grant(&a, 0, 1)
	c := New().Admit(0, &a, Registration{IsEntrance: true})
	answer := func(h coflow.Host, memory time.Duration) {
		c.Hear(h, new(wire.ClearedAfter(0, 0, memory)), time.Second)
	}
	c.Hear(3, &wire.Message{Kind: wire.Entered}, 0)
	c.Seal(coflow.Seal{Tunnels: true, Hosts: []coflow.Host{2}})
	if asked := c.Await(); !slices.Equal(asked, []coflow.Host{0, 2, 3}) || !c.Hear(4, &wire.Message{Kind: wire.Entered}, 0) {
		t.Fatalf("it asks %v, and must also ask one that enters later", asked)
	}
	answer(0, time.Hour)
	answer(2, time.Hour)
	answer(3, time.Hour)
	answer(4, time.Second)
	early := c.Delivered()
	answer(4, time.Hour)
	if early || !c.Delivered() || c.HoldsSlot() {
		t.Errorf("delivered was %v on a younger agent's word, and then %v", early, c.Delivered())
	}
}
