package wal

import "runtime"

// AppendInPieces is append for a snapshot of hundreds of megabytes. The runtime cannot interrupt one copy, so a garbage
// collection that began meanwhile would stop every goroutine until its end, Raft's heartbeats included.
func AppendInPieces(dst, src []byte) []byte {
	const piece = 1 << 20
	if cap(dst)-len(dst) < len(src) {
		dst = AppendInPieces(make([]byte, 0, max(len(dst)+len(src), 2*len(dst))), dst)
	}
	for ; len(src) > piece; src = src[piece:] {
		dst = append(dst, src[:piece]...)
		runtime.Gosched()
	}
	return append(dst, src...)
}
