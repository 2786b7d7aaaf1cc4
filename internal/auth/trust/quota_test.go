package trust_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestAHomesKeySignsOnlyWithinItsQuota(t *testing.T) {
	cluster := trusttest.New(t)
	coordinator, agent := cluster.Coordinator("c0"), cluster.Agent(4)
	public, private, _ := ed25519.GenerateKey(nil)
	good := coflow.Ticket{Coflow: 1005, Tenant: 3, Weight: 2, Life: 9, Width: 7, Arrival: 1 << 50, Origin: coflow.Origin{Quota: 1000, Home: 4}, Turnover: 6}
	endorsed, err := coordinator.EndorseQuotaKey([32]byte(public), good, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	key := trust.NewQuotaKey(private, endorsed)
	text, err := agent.SignProvisional(key, good)
	if got, bad := agent.CheckTicket(text, time.Now()); got != good || len(text) > trust.MaxTicket {
		t.Fatalf("a ticket of %d bytes says %+v: %v, %v", len(text), got, err, bad)
	}
	_, strangers, _ := ed25519.GenerateKey(nil)
	stolen := trust.NewQuotaKey(strangers, endorsed) // Every ticket shows the endorsement.
	forged := trust.SignUnchecked(stolen, good)
	if got, err := coordinator.CheckHomesTicket(forged, key.Proof); got != good {
		t.Fatalf("with the key's proof, the claims are %+v: %v", got, err)
	}
	for _, proof := range [][]byte{nil, stolen.Proof, key.Proof[1:]} {
		if _, err := coordinator.CheckHomesTicket(forged, proof); !errors.Is(err, trust.ErrTicketForged) {
			t.Errorf("a forged ticket with a wrong proof gave %v", err)
		}
		if got, err := coordinator.CheckHomesTicket(text, proof); got != good {
			t.Errorf("a genuine ticket with a wrong proof gave %v", err)
		}
	}
	for name, change := range map[string]func(*coflow.Ticket){
		"another tenant":     func(t *coflow.Ticket) { t.Tenant++ },
		"another weight":     func(t *coflow.Ticket) { t.Weight++ },
		"another life":       func(t *coflow.Ticket) { t.Life = 0 },
		"another home":       func(t *coflow.Ticket) { t.Origin.Home++ },
		"another quota":      func(t *coflow.Ticket) { t.Origin.Quota++ },
		"no quota":           func(t *coflow.Ticket) { t.Origin = coflow.Origin{} },
		"an ID below":        func(t *coflow.Ticket) { t.Coflow = 999 },
		"an ID above":        func(t *coflow.Ticket) { t.Coflow = 1000 + coflow.QuotaIDs },
		"a negative service": func(t *coflow.Ticket) { t.Inherited = -1 },
	} {
		beyond := good
		change(&beyond)
		if _, err := agent.CheckTicket(trust.SignUnchecked(key, beyond), time.Now()); !errors.Is(err, trust.ErrTicketForged) {
			t.Errorf("a home's ticket for %s gave %v", name, err)
		}
		if _, err := coordinator.CheckHomesTicket(trust.SignUnchecked(key, beyond), key.Proof); !errors.Is(err, trust.ErrTicketForged) {
			t.Errorf("with the key's proof, a home's ticket for %s gave %v", name, err)
		}
	}
}
