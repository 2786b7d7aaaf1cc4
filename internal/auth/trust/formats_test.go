package trust_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestATicketsFormatIsPinned(t *testing.T) {
	cluster := trusttest.New(t)
	encode := func(ticket coflow.Ticket) []byte { return []byte(cluster.Ticket(ticket)) }
	decode := func(text []byte) (coflow.Ticket, error) { return trust.ReadTicket(string(text)) }
	compattest.Pin(t, "ticket", compattest.Filled[coflow.Ticket](), encode, decode)
}
