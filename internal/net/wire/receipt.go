package wire

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Receipt comes with each delivery to a reader, which shows the last to the agent's successors. It proves how far the
// flow has come.
type Receipt struct {
	Offset coflow.Bytes // The flow has been delivered up to here.
	MAC    uint64       // covers Offset and the flow's key. Only the host's own agents can make it.
}

// receiptSize is the length of an encoded Receipt. The fields are little-endian and in the order above.
const receiptSize = 16

// Append appends the receipt's encoding.
func (r *Receipt) Append(b []byte) []byte {
	return little.AppendUint64(appendOffsets(b, r.Offset), r.MAC)
}

// parseReceipt checks no ranges, because nobody uses a receipt whose MAC is wrong.
func parseReceipt(b []byte) Receipt {
	return Receipt{Offset: coflow.Bytes(little.Uint64(b)), MAC: little.Uint64(b[8:])}
}
