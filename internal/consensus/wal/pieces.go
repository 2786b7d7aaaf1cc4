package wal

import (
	"runtime"
	"slices"

	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

const pieceBytes = 1 << 20

// AppendInPieces is append for a snapshot of hundreds of megabytes. The runtime cannot interrupt one copy, so a garbage
// collection that began meanwhile would stop every goroutine until its end, Raft's heartbeats included.
func AppendInPieces(dst, src []byte) []byte {
	if cap(dst)-len(dst) < len(src) {
		dst = AppendInPieces(make([]byte, 0, max(len(dst)+len(src), 2*len(dst))), dst)
	}
	for ; len(src) > pieceBytes; src = src[pieceBytes:] {
		dst = append(dst, src[:pieceBytes]...)
		runtime.Gosched()
	}
	return append(dst, src...)
}

// writeInPieces replaces a file, and syncs it piece by piece, so that no frame of the log queues behind much of it.
func writeInPieces(path string, parts [][]byte) error {
	draft, err := durable.Create(path, 0o600)
	if err != nil {
		return err
	}
	defer draft.Discard()
	for _, part := range parts {
		for piece := range slices.Chunk(part, pieceBytes) {
			_, err := draft.Write(piece)
			if err == nil && len(piece) == pieceBytes {
				err = durable.SyncData(draft.File)
			}
			if err != nil {
				return err
			}
		}
	}
	return draft.Commit()
}
