// Package rope queues bytes in pooled blocks that several queues can share, so that payload passes from one socket to
// the next without being copied and without making garbage.
package rope

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	minShift = 8
	maxShift = 18

	// MaxPiece is the most that Grow gives at once.
	MaxPiece = 1 << maxShift

	// Fewer bytes than this are copied by MoveTo, or a trickle of them would pin a block each.
	copyBelow = 2 << 10
)

// A block returns to its pool or its arena when the last piece of it is dropped.
type block struct {
	buf  []byte
	refs atomic.Int32

	sums   *sums
	summed int // granules

	arena    *Arena // or nil
	index    int    // in it
	borrowed bool
}

var pools [maxShift - minShift + 1]sync.Pool

func class(size int) int { return max(bits.Len(uint(size-1)), minShift) - minShift }

func newBlock(size int) *block {
	c := class(size)
	b, _ := pools[c].Get().(*block)
	if b == nil {
		b = &block{buf: make([]byte, 1<<(c+minShift)), sums: new(sums)}
	}
	b.refs.Store(1)
	b.summed = 0
	return b
}

func (b *block) release() {
	switch {
	case b.refs.Add(-1) > 0:
	case b.arena != nil:
		b.arena.release(b)
	default:
		pools[class(len(b.buf))].Put(b)
	}
}

// A piece is part of a block. At most one piece of a block has spare capacity, and only that one may be extended.
type piece struct {
	bytes []byte
	block *block
	start int // in the block
}

// A Rope is a queue of bytes. The zero value is empty. One rope is not safe for concurrent use, but ropes that share
// bytes are independent of each other.
type Rope struct {
	pieces []piece // those before head have been dropped
	head   int
	length int
}

// Len counts the bytes.
func (r *Rope) Len() int { return r.length }

// Pieces yields the bytes in order.
func (r *Rope) Pieces() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, p := range r.pieces[r.head:] {
			if !yield(p.bytes) {
				return
			}
		}
	}
}

func (r *Rope) push(p piece) {
	if len(r.pieces) == cap(r.pieces) && r.head > len(r.pieces)/2 {
		n := copy(r.pieces, r.pieces[r.head:])
		clear(r.pieces[n:])
		r.pieces, r.head = r.pieces[:n], 0
	}
	r.pieces = append(r.pieces, p)
	r.length += len(p.bytes)
}

// Grow appends between 1 and n bytes for the caller to fill, and returns them. n must be positive.
func (r *Rope) Grow(n int) []byte { return r.GrowIn(nil, n) }

// GrowIn is Grow that takes any new block from an arena, unless that is nil or full.
func (r *Rope) GrowIn(arena *Arena, n int) []byte {
	if r.length > 0 {
		tail := &r.pieces[len(r.pieces)-1]
		if used := len(tail.bytes); used < cap(tail.bytes) {
			n = min(n, cap(tail.bytes)-used)
			tail.bytes = tail.bytes[:used+n]
			r.length += n
			return tail.bytes[used:]
		}
	}
	n = min(n, MaxPiece)
	b := arena.vacant()
	if b == nil {
		b = newBlock(max(n, min(r.length, copyBelow)))
	}
	r.push(piece{b.buf[:n], b, 0})
	return b.buf[:n]
}

// Append copies p to the end.
func (r *Rope) Append(p []byte) { r.AppendIn(nil, p) }

// AppendIn is Append by GrowIn. It sums what it puts in an arena, so that a borrower need not read it.
func (r *Rope) AppendIn(arena *Arena, p []byte) {
	for len(p) > 0 {
		p = p[copy(r.GrowIn(arena, len(p)), p):]
		if tail := r.pieces[len(r.pieces)-1]; tail.block.arena != nil {
			tail.presum()
		}
	}
}

// Share appends to dst the n bytes that start at from, and keeps them too.
func (r *Rope) Share(dst *Rope, from, n int) {
	for i := r.head; n > 0; i++ {
		p := r.pieces[i]
		if from >= len(p.bytes) {
			from -= len(p.bytes)
			continue
		}
		end := min(from+n, len(p.bytes))
		p.block.refs.Add(1)
		dst.push(piece{p.bytes[from:end:end], p.block, p.start + from})
		from, n = 0, n-(end-from)
	}
}

// MoveTo hands all the bytes over to the end of dst.
func (r *Rope) MoveTo(dst *Rope) {
	if r.length < copyBelow && dst.length > 0 {
		for p := range r.Pieces() {
			dst.Append(p)
		}
	} else {
		r.Share(dst, 0, r.length)
	}
	r.Reset()
}

// Discard drops the first n bytes.
func (r *Rope) Discard(n int) {
	r.length -= n
	for n > 0 {
		p := &r.pieces[r.head]
		if n < len(p.bytes) {
			p.bytes, p.start = p.bytes[n:], p.start+n
			return
		}
		n -= len(p.bytes)
		p.block.release()
		*p = piece{}
		r.head++
	}
	if r.length == 0 {
		r.pieces, r.head = r.pieces[:0], 0
	}
}

// Reset drops everything.
func (r *Rope) Reset() { r.Discard(r.length) }

// Take copies the first bytes into p, drops them, and returns how many there were.
func (r *Rope) Take(p []byte) (n int) {
	for i := r.head; i < len(r.pieces) && n < len(p); i++ {
		n += copy(p[n:], r.pieces[i].bytes)
	}
	r.Discard(n)
	return n
}

// Truncate keeps the first n bytes. It copies them, so that they pin no block larger than they need.
func (r *Rope) Truncate(n int) {
	var kept Rope
	for kept.length < n {
		r.Take(kept.Grow(n - kept.length))
	}
	r.Reset()
	*r = kept
}
