package rope

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"
)

// An arena is blocks in memory that two processes share. One of them fills a block and lends pieces of it, by saying
// where they are. The other borrows them, and counts each one back in that same memory, so returning costs no message.
//
// Neither trusts the other. What the other can write is only ever payload, a sum or a count, and none is an index. So
// the worst that it can do is to spoil the bytes that it sends or is sent.

const (
	// MaxBlocks is the most that an arena has.
	MaxBlocks = 256
	// Fewer bytes than leastLoan are cheaper to copy, and would let a lender fill its borrower's memory with pieces.
	leastLoan = 4 << 10
	// ledgerSize is a multiple of any size of page.
	ledgerSize = 64 << 10
)

// ErrBadLoan is what a borrower makes of bytes that the arena does not have.
var ErrBadLoan = errors.New("the other end lent bytes that are not in the shared memory")

// A ledger is the start of an arena's memory.
type ledger struct {
	borrowed atomic.Uint32 // bytes; it wraps
	blocks   [MaxBlocks]struct {
		returned atomic.Uint32 // loans; it wraps
		sums     sums
	}
}

// ArenaSize is the memory that an arena of so many blocks takes.
func ArenaSize(blocks int) int { return ledgerSize + blocks*MaxPiece }

// A Mapping is shared memory as one process sees it.
type Mapping interface {
	Bytes() []byte
	Touch(block int) // it is about to be used
	Unmap()
}

// An Arena is one process's end, at which it either lends or borrows. It is safe for concurrent use.
type Arena struct {
	mapping Mapping
	ledger  *ledger
	data    []byte

	mu     sync.Mutex
	closed bool
	blocks int    // that ropes hold. The memory stays mapped for them
	lent   uint32 // bytes
	slots  []slot
}

// A slot is what a lender knows of a block.
type slot struct {
	held  bool // by its own ropes
	loans uint32
}

// NewArena takes over memory of an ArenaSize, which starts as zeroes.
func NewArena(m Mapping) *Arena {
	memory := m.Bytes()
	data := memory[ledgerSize:]
	return &Arena{mapping: m, ledger: (*ledger)(unsafe.Pointer(&memory[0])), data: data, slots: make([]slot, len(data)/MaxPiece)}
}

// Close ends lending and borrowing. Bytes that ropes hold stay good.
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
	b := &block{buf: a.data[index*MaxPiece:][:MaxPiece:MaxPiece], sums: &a.ledger.blocks[index].sums, arena: a, index: index}
	b.refs.Store(1)
	return b
}

// vacant returns the first block that is free, which keeps the memory in use small, or nil.
func (a *Arena) vacant() (b *block) {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	for i := 0; i < len(a.slots) && !a.closed && b == nil; i++ {
		if s := &a.slots[i]; !s.held && s.loans == a.ledger.blocks[i].returned.Load() {
			s.held, b = true, a.block(i)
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
		a.ledger.blocks[b.index].returned.Add(1)
	}
	a.slots[b.index].held = false
	a.blocks--
	a.unmapIfUnused()
}

// Lend looks at the first piece of r, which has n bytes. If it lends them, the other end must Borrow them from place.
func (a *Arena) Lend(r *Rope) (place, n int, lent bool) {
	p := r.pieces[r.head]
	if p.block.arena != a || len(p.bytes) < leastLoan {
		return 0, len(p.bytes), false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.slots[p.block.index].loans++
	a.lent += uint32(len(p.bytes))
	return p.block.index*MaxPiece + p.start, len(p.bytes), true
}

// InArena reports whether the bytes end in an arena.
func (r *Rope) InArena() bool { return r.length > 0 && r.pieces[len(r.pieces)-1].block.arena != nil }

// EnterArena replaces the bytes with copies, which are in the arena as far as that has room.
func (r *Rope) EnterArena(arena *Arena) {
	var moved Rope
	for p := range r.Pieces() {
		moved.AppendIn(arena, p)
	}
	r.Reset()
	*r = moved
}

// LeaveArenas replaces the bytes that are in any arena with copies.
func (r *Rope) LeaveArenas() {
	var kept Rope
	for r.length > 0 {
		p := r.pieces[r.head]
		if p.block.arena != nil {
			kept.Append(p.bytes)
		} else {
			r.Share(&kept, 0, len(p.bytes))
		}
		r.Discard(len(p.bytes))
	}
	*r = kept
}

// Unclaimed is how many bytes have been lent and are not yet borrowed.
func (a *Arena) Unclaimed() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return 0
	}
	return int(min(a.lent-a.ledger.borrowed.Load(), uint32(len(a.data))))
}

// Borrow appends to dst the bytes that the other end has lent. They go back once no rope has them. Their Checksum rests
// on the sums that the lender's AppendIn made.
func (a *Arena) Borrow(dst *Rope, place, n int) error {
	index, start := place/MaxPiece, place%MaxPiece
	if place < 0 || index >= len(a.slots) || n < leastLoan || n > MaxPiece-start {
		return ErrBadLoan
	}
	a.mu.Lock()
	if a.closed {
		a.mu.Unlock()
		return os.ErrClosed
	}
	b := a.block(index)
	a.mu.Unlock()
	b.borrowed, b.summed = true, MaxPiece/granule
	a.ledger.borrowed.Add(uint32(n))
	a.mapping.Touch(index)
	dst.push(piece{b.buf[start : start+n : start+n], b, start})
	return nil
}
