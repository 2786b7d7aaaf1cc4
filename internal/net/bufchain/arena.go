package bufchain

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"
)

// An arena is a set of blocks in memory that two processes share. One process fills a block and lends pieces of it, by
// sending their offsets. The other borrows them, and returns each by raising a counter in that same memory, so returning
// costs no message.
//
// Neither process trusts the other. All that the other can write is payload, checksums and counters, and none of those
// is used as an index. So the worst that it can do is to spoil the bytes that it sends or receives.

const (
	// MaxBlocks is the most that an arena has.
	MaxBlocks = 256
	// minLent is the smallest piece that is lent. Smaller ones are cheaper to copy, and would let a lender fill its
	// borrower's memory with descriptors.
	minLent = 4 << 10
	// headerSize is a multiple of any size of page.
	headerSize = 64 << 10
)

// ErrBadReference is a borrower's error for an offset or a length that the arena does not have.
var ErrBadReference = errors.New("the other end lent bytes that are not in the shared memory")

// A header starts an arena's memory. The borrower writes its counters, and the lender its checksums.
type header struct {
	borrowed atomic.Uint32 // bytes; it wraps
	blocks   [MaxBlocks]struct {
		returned atomic.Uint32 // pieces; it wraps
		sums     sums
	}
}

// ArenaSize is the memory that an arena of so many blocks takes.
func ArenaSize(blocks int) int { return headerSize + blocks*MaxPiece }

// A Mapping is shared memory as one process sees it.
type Mapping interface {
	Bytes() []byte
	Touch(block int) // says that a block is about to be used
	Unmap()
}

// An Arena is one process's end, at which it either lends or borrows. It is safe for concurrent use.
type Arena struct {
	mapping Mapping
	header  *header
	data    []byte

	mu     sync.Mutex
	closed bool
	blocks int    // how many blocks chains still hold; the memory stays mapped for them
	lent   uint32 // bytes
	slots  []slot
}

// A slot is what a lender knows of a block.
type slot struct {
	held bool   // the lender's own chains hold the block
	lent uint32 // pieces, ever; the block is free once as many have been returned
}

// NewArena takes over memory of an ArenaSize, which starts as zeroes.
func NewArena(m Mapping) *Arena {
	memory := m.Bytes()
	data := memory[headerSize:]
	return &Arena{mapping: m, header: (*header)(unsafe.Pointer(&memory[0])), data: data, slots: make([]slot, len(data)/MaxPiece)}
}

// Close ends lending and borrowing. Bytes that chains hold stay good.
func (a *Arena) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed {
		a.closed = true
		a.unmapIfUnused()
	}
}

func (a *Arena) unmapIfUnused() {
	if a.closed && a.blocks == 0 {
		a.mapping.Unmap()
	}
}

func (a *Arena) block(index int) *block {
	a.blocks++
	b := &block{buf: a.data[index*MaxPiece:][:MaxPiece:MaxPiece], sums: &a.header.blocks[index].sums, arena: a, index: index}
	b.refs.Store(1)
	return b
}

// allocate returns the first block that is free, which keeps the memory in use small, or nil.
func (a *Arena) allocate() (b *block) {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	for i := 0; i < len(a.slots) && !a.closed && b == nil; i++ {
		if s := &a.slots[i]; !s.held && s.lent == a.header.blocks[i].returned.Load() {
			s.held = true
			b = a.block(i)
		}
	}
	a.mu.Unlock()
	if b != nil {
		a.mapping.Touch(b.index)
	}
	return b
}

func (a *Arena) release(b *block) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.borrowed {
		a.header.blocks[b.index].returned.Add(1)
	}
	a.slots[b.index].held = false
	a.blocks--
	a.unmapIfUnused()
}

// Lend looks at the first piece of c, which has n bytes. If Lend reports that it has lent them, the other end must
// Borrow them from place.
func (a *Arena) Lend(c *Chain) (place, n int, lent bool) {
	p := c.pieces[c.head]
	if p.block.arena != a || len(p.bytes) < minLent {
		return 0, len(p.bytes), false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.slots[p.block.index].lent++
	a.lent += uint32(len(p.bytes))
	return p.block.index*MaxPiece + p.start, len(p.bytes), true
}

// InArena reports whether the bytes end in an arena.
func (c *Chain) InArena() bool { return c.length > 0 && c.pieces[len(c.pieces)-1].block.arena != nil }

// EnterArena replaces the bytes with copies, which are in the arena as far as that has room.
func (c *Chain) EnterArena(arena *Arena) {
	var moved Chain
	for p := range c.Pieces() {
		moved.AppendIn(arena, p)
	}
	c.Reset()
	*c = moved
}

// LeaveArenas replaces the bytes that are in any arena with copies.
func (c *Chain) LeaveArenas() {
	var kept Chain
	for c.length > 0 {
		p := c.pieces[c.head]
		if p.block.arena != nil {
			kept.Append(p.bytes)
		} else {
			c.Share(&kept, 0, len(p.bytes))
		}
		c.Discard(len(p.bytes))
	}
	*c = kept
}

// Unclaimed is how many bytes have been lent and are not yet borrowed.
func (a *Arena) Unclaimed() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return 0
	}
	return int(min(a.lent-a.header.borrowed.Load(), uint32(len(a.data))))
}

// Borrow appends to dst the bytes that the other end has lent. They go back once no chain has them. Their Checksum rests
// on the sums that the lender's AppendIn made.
func (a *Arena) Borrow(dst *Chain, place, n int) error {
	index := place / MaxPiece
	start := place % MaxPiece
	if place < 0 || index >= len(a.slots) || n < minLent || n > MaxPiece-start {
		return ErrBadReference
	}
	a.mu.Lock()
	if a.closed {
		a.mu.Unlock()
		return os.ErrClosed
	}
	b := a.block(index)
	a.mu.Unlock()
	b.borrowed = true
	b.summed = MaxPiece / granule
	a.header.borrowed.Add(uint32(n))
	a.mapping.Touch(index)
	dst.push(piece{b.buf[start : start+n : start+n], b, start})
	return nil
}
