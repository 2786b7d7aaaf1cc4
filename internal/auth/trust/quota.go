package trust

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A home signs tickets with a key of its own, which the leader has endorsed for one quota. The endorsement covers a scope,
// and a verifier takes that from the ticket's claims. So the key can sign for no other tenant, weight or IDs.

// scopeOf returns nothing for a coordinator's ticket.
func scopeOf(t coflow.Ticket) (scope []byte) {
	if t.Origin.Quota == 0 {
		return nil
	}
	for _, n := range [...]uint64{
		uint64(t.Origin.Quota), uint64(t.Origin.Home), uint64(t.Tenant), math.Float64bits(t.Weight), uint64(t.Inherited), uint64(t.Life),
	} {
		scope = binary.BigEndian.AppendUint64(scope, n)
	}
	return scope
}

func withinQuota(t coflow.Ticket) bool {
	return t.Origin.Quota == 0 || t.Coflow-t.Origin.Quota < coflow.QuotaIDs
}

// EndorseQuotaKey lets a home's Ed25519 key sign the tickets of one quota, which are like template. Only a coordinator can.
func (n *Node) EndorseQuotaKey(public [ed25519.PublicKeySize]byte, template coflow.Ticket, now time.Time) ([]byte, error) {
	k := n.current()
	switch {
	case k.authority == nil:
		return nil, errNotCoordinator
	case template.Origin.Quota == 0:
		return nil, errors.New("a home's key needs a quota")
	}
	return k.endorse(public[:], now.Add(coflow.QuotaLifetime+TicketLifetime), scopeOf(template))
}

// A QuotaKey signs the tickets of one quota.
type QuotaKey struct {
	Private  ed25519.PrivateKey
	Endorsed []byte // from EndorseQuotaKey
}

// SignProvisional makes a home's ticket. That expires with its key, so the home's own clock plays no part. It fails if the
// key may not sign the ticket, as when its authority has been retired.
func (n *Node) SignProvisional(key QuotaKey, t coflow.Ticket) (string, error) {
	if len(key.Endorsed) <= keySize || !n.current().endorses(key.Endorsed, t) {
		return "", ErrTicketForged
	}
	return claims{t, keyExpiry(key.Endorsed)}.signWith(key.Private, key.Endorsed), nil
}
