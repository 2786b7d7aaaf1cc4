package trust

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"encoding/pem"
	"errors"
)

// NewToken generates a secret for a tenant or an administrator. Its prefix lets scanners spot one that has leaked.
func NewToken() string { return "sf_" + rand.Text() + rand.Text()[:14] }

// RecoveryToken is an administrator's token that is derived from the authority's key, so that whoever holds a
// coordinator's files can never be locked out. Only a rotation of the authority revokes this token. So it is never shown,
// and is used only to create an ordinary one.
func (a *Authority) RecoveryToken() string {
	key, _ := a.key.Bytes() // The call fails only for an unknown curve.
	return "sf_" + base32.StdEncoding.EncodeToString(digest("shufflefair rescue", key))[:40]
}

// Secret derives a secret from this node's key and a purpose. The secret needs no file, and changes with each renewal.
func (n *Node) Secret(purpose string) string {
	key, _ := n.current().key.Bytes() // The call fails only for an unknown curve.
	return hex.EncodeToString(digest(purpose, key))
}

// receiptBlock is the type of the block in node.pem with which a renewal hands the ReceiptSecret on.
const receiptBlock = "SHUFFLEFAIR RECEIPT SECRET"

// ReceiptSecret is what an agent signs receipts with. It is derived from the host's first key, and no renewal changes it,
// since a reader may rest for any time before it shows its receipt.
func (n *Node) ReceiptSecret() string {
	for block, rest := pem.Decode(n.current().text.Node); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == receiptBlock {
			return string(block.Bytes)
		}
	}
	return n.Secret("shufflefair receipts")
}

// IsRecoveryToken reports whether hash is that of this coordinator's RecoveryToken.
func (n *Node) IsRecoveryToken(hash TokenHash) bool {
	k := n.current()
	return k.authority != nil && hash == k.recoveryToken
}

// A TokenHash is all that the cluster keeps of a token. A token has 200 random bits, so a plain hash cannot be searched.
type TokenHash [sha256.Size]byte

// HashToken hashes a token, for storing or for looking up.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// idSize is how many of a hash's bytes its ID shows.
const idSize = 6

// ID is a short public name for the token, by which it is listed and revoked.
func (h TokenHash) ID() string { return hex.EncodeToString(h[:idSize]) }

// Fingerprint is what stands for the token in a ticket, so that revoking the token can void the ticket.
func (h TokenHash) Fingerprint() uint64 { return binary.BigEndian.Uint64(h[:]) }

// HashOfID returns a stand-in for the hash of a token that is known only by its ID. It has that ID, and its fingerprint is the
// token's ShortFingerprint.
func HashOfID(id string) (h TokenHash, ok bool) {
	raw, _ := hex.DecodeString(id) // What cannot be decoded fails the comparison.
	copy(h[:idSize], raw)
	return h, h.ID() == id
}

// ShortFingerprint is the part of a token's fingerprint that its ID shows.
func ShortFingerprint(fingerprint uint64) uint64 { return fingerprint &^ (1<<(64-8*idSize) - 1) }

// MarshalText writes the hash in hexadecimal.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote. Its error does not quote the text, which may be a token pasted by mistake.
func (h *TokenHash) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(h) {
		return errors.New("want the token's SHA-256 hash as 64 hexadecimal digits, and not the token itself")
	}
	copy(h[:], raw)
	return nil
}
