package agent

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A restarted agent learns from its clients how far their flows had come, and that goes into their coflows' counts. So
// each delivery comes with a receipt, which only this host's agents can make, and the client shows the last one.
//
// The secret follows from the host's key, so that it outlives the data directory. Those of earlier keys are saved there.
type receipts struct {
	secrets []string  // the newest first
	mac     hash.Hash // of that
	scratch [sha256.Size]byte
}

const (
	receiptPurpose = "shufflefair receipts"
	keptSecrets    = 4
)

func macOf(secret string) hash.Hash { return hmac.New(sha256.New, []byte(secret)) }

// adopt issues receipts under this secret from now on.
func (r *receipts) adopt(secret string) {
	secrets := slices.Compact(append([]string{secret}, r.secrets...))
	r.secrets, r.mac = secrets[:min(len(secrets), keptSecrets)], macOf(secret)
}

func (r *receipts) issue(key coflow.FlowKey, delivered coflow.Bytes) uint64 {
	return r.sign(r.mac, key, delivered)
}

func (r *receipts) sign(mac hash.Hash, key coflow.FlowKey, delivered coflow.Bytes) uint64 {
	text := r.scratch[:0]
	for _, n := range [...]uint64{uint64(key.Coflow), uint64(key.Flow), uint64(key.Attempt), uint64(delivered)} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	mac.Reset()
	mac.Write(text)
	return binary.LittleEndian.Uint64(mac.Sum(text[:0]))
}

// proven returns the Offset that m claims for a flow, or 0 if it has no receipt for that. The flow goes on either way:
// its client may be honest, and an earlier secret lost with a disk.
func (r *receipts) proven(key coflow.FlowKey, m *wire.Local) coflow.Bytes {
	if m.Offset == 0 || m.Receipt == r.issue(key, m.Offset) {
		return m.Offset
	}
	for _, secret := range r.secrets[1:] {
		if m.Receipt == r.sign(macOf(secret), key, m.Offset) {
			return m.Offset
		}
	}
	return 0
}
