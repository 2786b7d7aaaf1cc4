// Package receipt signs and checks the receipts that come with each delivery. A restarted agent learns from its clients how far
// their flows had come, and a job must not be able to inflate that figure.
//
// The secret is among the host's credentials, so that it outlives the data directory. Those of credentials that have been
// replaced, as by a new join, are saved in that directory.
package receipt

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A Signer is not safe for concurrent use.
type Signer struct {
	secrets []string  // the newest first
	mac     hash.Hash // keyed with the newest secret
	scratch []byte
}

const keptSecrets = 4

func macOf(secret string) hash.Hash { return hmac.New(sha256.New, []byte(secret)) }

// NewSigner signs with secret, and also accepts what was signed with the Secrets of an earlier Signer.
func NewSigner(secret string, earlier []string) *Signer {
	s := &Signer{secrets: earlier}
	s.Adopt(secret)
	return s
}

// Secrets returns what a later Signer needs. The slice never changes.
func (s *Signer) Secrets() []string { return s.secrets }

// Adopt issues receipts under this secret from now on.
func (s *Signer) Adopt(secret string) {
	secrets := slices.Compact(append([]string{secret}, s.secrets...))
	s.secrets = secrets[:min(len(secrets), keptSecrets)]
	s.mac = macOf(secret)
}

// Sign fills in a receipt's MAC.
func (s *Signer) Sign(key coflow.FlowKey, receipt wire.Receipt) wire.Receipt {
	receipt.MAC = s.sum(s.mac, key, receipt)
	return receipt
}

func (s *Signer) sum(mac hash.Hash, key coflow.FlowKey, receipt wire.Receipt) uint64 {
	receipt.MAC = 0
	text := receipt.Append(s.scratch[:0])
	for _, n := range [...]uint64{uint64(key.Coflow), uint64(key.Flow), uint64(key.Attempt)} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	s.scratch = text
	mac.Reset()
	mac.Write(text)
	return binary.LittleEndian.Uint64(mac.Sum(text[:0]))
}

// genuine reports whether one of this host's agents has signed the receipt for that flow.
func (s *Signer) genuine(key coflow.FlowKey, receipt wire.Receipt) bool {
	if receipt.Offset == 0 {
		return false
	}
	if receipt.MAC == s.sum(s.mac, key, receipt) {
		return true
	}
	return slices.ContainsFunc(s.secrets[1:], func(secret string) bool { return receipt.MAC == s.sum(macOf(secret), key, receipt) })
}

// Proven returns the Offset that a reader claims for its flow, or host.Unproved if its receipt does not prove that. The
// flow goes on either way, because the reader may be honest and an earlier secret may have been lost with a disk.
func (s *Signer) Proven(key coflow.FlowKey, m *wire.Local) coflow.Bytes {
	if m.Offset != 0 && (m.Receipt.Offset != m.Offset || !s.genuine(key, m.Receipt)) {
		return host.Unproved
	}
	return m.Offset
}
