package usage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A stream outlives its reader's agent, and goes on from what the reader holds, which is less than that agent had received.
// So the book says up to which offset it has each open stream's bytes, and the next agent adds only those beyond.

// maxOffsets bounds the streams of which an agent saves that, since each save has them all.
const maxOffsets = 2048

// An Offset says that the accounts or the unanswered bytes have a stream's bytes below it.
type Offset struct {
	coflow.FlowKey
	Bytes coflow.Bytes
}

// NoteOffset goes with the change that adds the bytes.
func (b *Book) NoteOffset(key coflow.FlowKey, offset coflow.Bytes) {
	if was, known := b.offsets[key]; known && offset > was || !known && !b.HasTooManyOffsets() {
		b.offsets[key] = offset
		b.version++
	}
}

// HasTooManyOffsets reports whether the book may lack some.
func (b *Book) HasTooManyOffsets() bool { return len(b.offsets) >= maxOffsets }

// Offset returns a stream's, if the book has one.
func (b *Book) Offset(key coflow.FlowKey) (offset coflow.Bytes, known bool) {
	offset, known = b.offsets[key]
	return offset, known
}

// IsLatest reports whether the book is known to have all that earlier agents have told the log.
func (b *Book) IsLatest() bool { return b.isLatest }

// ForgetOffset follows a stream's end.
func (b *Book) ForgetOffset(key coflow.FlowKey) {
	if _, known := b.offsets[key]; known {
		delete(b.offsets, key)
		b.version++
	}
}

// ForgetOffsets is ForgetOffset for some streams.
func (b *Book) ForgetOffsets(isGone func(coflow.FlowKey) bool) {
	for key := range b.offsets {
		if isGone(key) {
			b.ForgetOffset(key)
		}
	}
}

func (b *Book) sortedOffsets() (all []Offset) {
	for _, key := range slices.SortedFunc(maps.Keys(b.offsets), byKey) {
		all = append(all, Offset{key, b.offsets[key]})
	}
	return all
}

func byKey(a, b coflow.FlowKey) int {
	return cmp.Or(cmp.Compare(a.Coflow, b.Coflow), cmp.Compare(a.Flow, b.Flow), cmp.Compare(a.Attempt, b.Attempt))
}

func (b *Book) restoreOffsets(saved []Offset) {
	clear(b.offsets)
	for _, o := range saved {
		b.offsets[o.FlowKey] = o.Bytes
	}
}
