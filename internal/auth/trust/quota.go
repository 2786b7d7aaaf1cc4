package trust

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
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
	if t.Branch != 0 {
		scope = binary.BigEndian.AppendUint64(scope, uint64(t.Branch))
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
	Proof    []byte // that the home has Private. It is a secret between the home and the coordinators.
}

// SignProvisional makes a home's ticket. That expires with its key, so the home's own clock plays no part. It fails if the
// key may not sign the ticket, as when its authority has been retired.
func (n *Node) SignProvisional(key QuotaKey, t coflow.Ticket) (string, error) {
	if len(key.Endorsed) <= keySize || !n.current().endorses(key.Endorsed, t) {
		return "", ErrTicketForged
	}
	return claims{t, keyExpiry(key.Endorsed)}.signWith(key.Private, key.Endorsed), nil
}

const (
	// proofLabel is shorter than any ticket's claims, so no proof is a ticket's signature.
	proofLabel = "shufflefair holds this quota's key"
	// maxProofs, in each of two generations, is above the quotas that a leader gives out before they are replaced.
	maxProofs = 1 << 14
)

// NewQuotaKey returns a key with its proof.
func NewQuotaKey(private ed25519.PrivateKey, endorsed []byte) QuotaKey {
	return QuotaKey{private, endorsed, ed25519.Sign(private, []byte(proofLabel))}
}

// CheckHomesTicket is like CheckTicket without the expiry. If the ticket comes with the proof of its key, the caller could have
// signed any claims within the key's scope. Its signature is then not read, which saves nearly all of the time.
func (n *Node) CheckHomesTicket(ticket string, proof []byte) (coflow.Ticket, error) {
	if len(proof) == ed25519.SignatureSize {
		if d, err := decodeTicket(ticket); err == nil && n.current().isProved(d, proof) {
			return d.Ticket, nil
		}
	}
	return n.CheckTicket(ticket, time.Time{})
}

func (k *keyring) isProved(d decodedTicket, proof []byte) bool {
	if d.Ticket.Origin.Quota == 0 || !withinQuota(d.Ticket) {
		return false
	}
	t := &k.tickets
	entry := sha256.Sum256(slices.Concat(proof, scopeOf(d.Ticket), d.endorsed))
	t.mu.Lock()
	known := t.proved[0][entry] || t.proved[1][entry]
	t.mu.Unlock()
	if known || !k.endorses(d.endorsed, d.Ticket) || !ed25519.Verify(d.endorsed[:ed25519.PublicKeySize], []byte(proofLabel), proof) {
		return known
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.proved[0] == nil || len(t.proved[0]) >= maxProofs {
		t.proved[0], t.proved[1] = map[[sha256.Size]byte]bool{}, t.proved[0]
	}
	t.proved[0][entry] = true
	return true
}
