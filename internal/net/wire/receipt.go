package wire

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Receipt comes with each delivery to a reader, which shows it to the agent's successors. It proves how far the flow
// has come, and how much of the flow's coflow the agent had counted by then.
type Receipt struct {
	Incarnation uint64       // of the agent that issued the receipt
	Offset      coflow.Bytes // The flow has been delivered up to here.
	Base        coflow.Bytes // the agent's count of the coflow at the last moment when no frame of it was on its way to a reader
	Tail        coflow.Bytes // how many of the flow's bytes below Offset are not in Base
	Sender      coflow.Host
	MAC         uint64 // covers the other fields and the flow's key. Only the host's own agents can make it.
}

// receiptSize is the length of an encoded Receipt. The fields are little-endian and in the order above.
const receiptSize = 44

// Append appends the receipt's encoding.
func (r *Receipt) Append(b []byte) []byte {
	b = appendOffsets(little.AppendUint64(b, r.Incarnation), r.Offset, r.Base, r.Tail)
	return little.AppendUint64(little.AppendUint32(b, uint32(r.Sender)), r.MAC)
}

// parseReceipt checks no ranges, because nobody uses a receipt whose MAC is wrong.
func parseReceipt(b []byte) Receipt {
	return Receipt{
		Incarnation: little.Uint64(b),
		Offset:      coflow.Bytes(little.Uint64(b[8:])),
		Base:        coflow.Bytes(little.Uint64(b[16:])),
		Tail:        coflow.Bytes(little.Uint64(b[24:])),
		Sender:      coflow.Host(little.Uint32(b[32:])),
		MAC:         little.Uint64(b[36:]),
	}
}

// maxOlderReceipts bounds what a reader keeps for one flow, and what an agent checks.
const maxOlderReceipts = 16

// A ReceiptList holds encoded receipts, the oldest first.
type ReceiptList string

// With returns the list with one more receipt. A full list drops its oldest.
func (l ReceiptList) With(r Receipt) ReceiptList {
	return ReceiptList(r.Append([]byte(l))).newest()
}

func (l ReceiptList) newest() ReceiptList { return l[max(len(l)-maxOlderReceipts*receiptSize, 0):] }

// All yields the receipts.
func (l ReceiptList) All(yield func(Receipt) bool) {
	for rest := []byte(l.newest()); len(rest) >= receiptSize; rest = rest[receiptSize:] {
		if !yield(parseReceipt(rest)) {
			return
		}
	}
}
