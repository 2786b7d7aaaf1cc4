package agent

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A restarted agent learns from its clients how far their flows had come, and that goes into their coflows' counts. So
// each delivery comes with a receipt, which only this host's agents can make, and the client shows the last one.
type receipts struct {
	mac     hash.Hash
	scratch [sha256.Size]byte
}

func newReceipts(secret string) receipts { return receipts{mac: hmac.New(sha256.New, []byte(secret))} }

func (r *receipts) issue(key coflow.FlowKey, delivered coflow.Bytes) uint64 {
	text := r.scratch[:0]
	for _, n := range [...]uint64{uint64(key.Coflow), uint64(key.Flow), uint64(key.Attempt), uint64(delivered)} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	r.mac.Reset()
	r.mac.Write(text)
	return binary.LittleEndian.Uint64(r.mac.Sum(text[:0]))
}

// proven returns the Offset that m claims for a flow, or 0 if it has no receipt for that. The flow goes on either way:
// its client may be honest, and the secret lost with a disk.
func (r *receipts) proven(key coflow.FlowKey, m *wire.Local) coflow.Bytes {
	if m.Offset == 0 || m.Receipt != r.issue(key, m.Offset) {
		return 0
	}
	return m.Offset
}
