package wal

import (
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/consensus"
	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
)

func TestFormatsArePinned(t *testing.T) {
	write := compattest.Filled[*consensus.Write]()
	write.Snapshot = nil // It has a file of its own.
	write.Entries[0].Change.Suffrage = consensus.Voter
	compattest.Pin(t, "frame", write, func(w *consensus.Write) []byte {
		frame, err := appendFrame(nil, w, false)
		must(t, err)
		return frame
	}, decodeFrame)

	compattest.Pin(t, "snapshot", compattest.Filled[consensus.Snapshot](), func(s consensus.Snapshot) []byte {
		parts, err := encodeSnapshot(&s)
		text := slices.Concat(parts...)
		must(t, err)
		return text
	}, func(text []byte) (consensus.Snapshot, error) {
		s, whole := decodeSnapshot(text)
		if !whole {
			return s, ErrCorrupt
		}
		return s, nil
	})
}
