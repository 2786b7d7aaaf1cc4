package trust_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestATicketsFormatIsPinned(t *testing.T) {
	cluster := trusttest.New(t)
	encode := func(ticket coflow.Ticket) []byte { return []byte(cluster.Ticket(ticket)) }
	decode := func(text []byte) (coflow.Ticket, error) { return trust.ReadTicket(string(text)) }
	dropped := []string{"HostsGone", "Entrances"}
	ofCoflow, standing := compattest.Filled[coflow.Ticket](), compattest.Filled[coflow.Ticket]()
	ofCoflow.Token, ofCoflow.Epoch, standing.Epoch = 0, 0, 0
	standing.Coflow, standing.Turnover = coflow.StandingTicket(standing.Tenant, 1).Coflow, 0
	public, private, _ := ed25519.GenerateKey(nil)
	endorsed, _ := cluster.Coordinator("c0").EndorseQuotaKey([32]byte(public), ofCoflow, time.Now())
	compattest.Pin(t, "provisional-ticket", ofCoflow, func(ticket coflow.Ticket) []byte {
		return []byte(trust.SignUnchecked(trust.QuotaKey{Private: private, Endorsed: endorsed}, ticket))
	}, decode, dropped...)
	ofCoflow.Origin, standing.Origin = coflow.Origin{}, coflow.Origin{}
	compattest.Pin(t, "ticket", ofCoflow, encode, decode, dropped...)
	compattest.Pin(t, "standing-ticket", standing, encode, decode, dropped...)
	standing.Epoch, standing.Connections = 1<<40, false
	compattest.Pin(t, "standing-ticket-of-a-jwt", standing, encode, decode, dropped...)
}
