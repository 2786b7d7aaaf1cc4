// Package bufchain queues bytes in pooled blocks that several queues can share, so that payload passes from one socket to
// the next without being copied and without making garbage.
package bufchain

import (
	"iter"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// Blocks have a size from 1<<minShift to 1<<maxShift bytes, and there is a pool for each power of two.
	minShift = 8
	maxShift = 18

	// MaxPiece is the most that Grow gives at once.
	MaxPiece = 1 << maxShift

	// copyBelow is the amount under which MoveTo copies bytes. Otherwise a trickle of them would pin a block each.
	copyBelow = 2 << 10
)

// A block is a reference-counted buffer. It returns to its pool or its arena when its last piece is dropped.
type block struct {
	buf  []byte
	refs atomic.Int32

	sums   *sums
	summed int // how many of its granules have an entry in sums

	arena    *Arena // nil for a block from a pool
	index    int    // its number in the arena
	borrowed bool   // the other process has lent it
}

var pools [maxShift - minShift + 1]sync.Pool

// class returns the index of the pool whose blocks can hold size bytes.
func class(size int) int { return max(bits.Len(uint(size-1)), minShift) - minShift }

func newBlock(size int) *block {
	i := class(size)
	b, _ := pools[i].Get().(*block)
	if b == nil {
		b = &block{buf: make([]byte, 1<<(i+minShift)), sums: new(sums)}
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

// A Chain is a queue of bytes. The zero value is empty. One chain is not safe for concurrent use, but chains that share
// bytes are independent of each other.
type Chain struct {
	pieces []piece // those before head have been dropped
	head   int
	length int
}

// Len counts the bytes.
func (c *Chain) Len() int { return c.length }

// Pieces yields the bytes in order.
func (c *Chain) Pieces() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, p := range c.pieces[c.head:] {
			if !yield(p.bytes) {
				return
			}
		}
	}
}

func (c *Chain) push(p piece) {
	if len(c.pieces) == cap(c.pieces) && c.head > len(c.pieces)/2 {
		n := copy(c.pieces, c.pieces[c.head:])
		clear(c.pieces[n:])
		c.pieces = c.pieces[:n]
		c.head = 0
	}
	c.pieces = append(c.pieces, p)
	c.length += len(p.bytes)
}

// Grow appends between 1 and n bytes for the caller to fill, and returns them. n must be positive.
func (c *Chain) Grow(n int) []byte { return c.GrowIn(nil, n) }

// GrowIn is like Grow, and takes any new block from an arena unless that is nil or full.
func (c *Chain) GrowIn(arena *Arena, n int) []byte {
	if c.length > 0 {
		tail := &c.pieces[len(c.pieces)-1]
		if used := len(tail.bytes); used < cap(tail.bytes) {
			n = min(n, cap(tail.bytes)-used)
			tail.bytes = tail.bytes[:used+n]
			c.length += n
			return tail.bytes[used:]
		}
	}
	n = min(n, MaxPiece)
	b := arena.allocate()
	if b == nil {
		b = newBlock(max(n, min(c.length, copyBelow)))
	}
	c.push(piece{b.buf[:n], b, 0})
	return b.buf[:n]
}

// Fill appends what read puts into room for up to n bytes, and sums it while it is in the cache. It copies only bytes that
// would leave most of their block empty.
func (c *Chain) Fill(n int, read func([]byte) (int, error)) error {
	n = min(n, MaxPiece)
	b := newBlock(n)
	got, err := read(b.buf[:n])
	if got <= len(b.buf)/2 {
		defer b.release()
		c.Append(b.buf[:got])
	} else {
		c.push(piece{b.buf[:got:got], b, 0})
	}
	c.Presum()
	return err
}

// Append copies p to the end.
func (c *Chain) Append(p []byte) { c.AppendIn(nil, p) }

// AppendIn is like Append, and takes its blocks as GrowIn does. It checksums what it puts in an arena, so that a
// borrower need not read those bytes.
func (c *Chain) AppendIn(arena *Arena, p []byte) {
	for len(p) > 0 {
		p = p[copy(c.GrowIn(arena, len(p)), p):]
		if tail := c.pieces[len(c.pieces)-1]; tail.block.arena != nil {
			tail.presum()
		}
	}
}

// Share appends to dst the n bytes that start at from, and keeps them too.
func (c *Chain) Share(dst *Chain, from, n int) {
	for i := c.head; n > 0; i++ {
		p := c.pieces[i]
		if from >= len(p.bytes) {
			from -= len(p.bytes)
			continue
		}
		end := min(from+n, len(p.bytes))
		p.block.refs.Add(1)
		dst.push(piece{p.bytes[from:end:end], p.block, p.start + from})
		n -= end - from
		from = 0
	}
}

// MoveTo hands all the bytes over to the end of dst.
func (c *Chain) MoveTo(dst *Chain) {
	if c.length < copyBelow && dst.length > 0 {
		for p := range c.Pieces() {
			dst.Append(p)
		}
	} else {
		c.Share(dst, 0, c.length)
	}
	c.Reset()
}

// Discard drops the first n bytes.
func (c *Chain) Discard(n int) {
	c.length -= n
	for n > 0 {
		p := &c.pieces[c.head]
		if n < len(p.bytes) {
			p.bytes = p.bytes[n:]
			p.start += n
			return
		}
		n -= len(p.bytes)
		p.block.release()
		*p = piece{}
		c.head++
	}
	if c.length == 0 {
		c.pieces = c.pieces[:0]
		c.head = 0
	}
}

// Reset drops everything.
func (c *Chain) Reset() { c.Discard(c.length) }

// Take copies the first bytes into p, drops them, and returns how many there were.
func (c *Chain) Take(p []byte) (n int) {
	for i := c.head; i < len(c.pieces) && n < len(p); i++ {
		n += copy(p[n:], c.pieces[i].bytes)
	}
	c.Discard(n)
	return n
}

// Truncate keeps the first n bytes. It copies them, so that they pin no block larger than they need.
func (c *Chain) Truncate(n int) {
	var kept Chain
	for kept.length < n {
		c.Take(kept.Grow(n - kept.length))
	}
	c.Reset()
	*c = kept
}
