package clamp

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/cursor"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A slot outlives its socket until an agent frees it, so it knows what a connection has moved while no agent ran. To bill each
// byte once, the next agent must also know where its predecessor's cursor stood, and have that agent's book of the bytes behind it.
//
// Two pinned arrays keep a cursor for each slot, and the book. They change together, in numbered rounds: a round writes
// beside what the last one has left, and one store of its number commits it. So a kill at any instruction leaves the cursors
// and the book of one round. No program reads the arrays, so they are no part of the layout that decides whether a build can
// take over the connections.

const (
	cursorsPin     = "cursors"
	formerBillsPin = "accounts"
	bookPin        = "book"
	longestBook    = 256 << 10
)

// A FormerBill is what an agent of protocol 14 kept in place of a cursor.
type FormerBill struct {
	Settled   coflow.Bytes // So many bytes have been billed, or were those of claims that are over.
	LastClaim uint64       // This is the serial of the claim that was last added to them.
	InDoubt   bool         // An unknown number of the others have been counted.
}

// An entry is void unless it has its slot's generation, which rises with each new connection.
type entry[T any] struct {
	value      T
	generation uint32
}

type account[T any] struct {
	round       atomic.Uint64 // that wrote now
	now, before entry[T]
}

type book struct {
	round atomic.Uint64 // the last one that was committed
	texts [2]struct {   // by the round's parity
		length uint64
		bytes  [longestBook]byte
	}
}

// openBills undoes the round that a kill has interrupted.
func (k *Kernel) openBills() error {
	books, err := sharePinned[book](k, bookPin, 1)
	if err != nil {
		return err
	}
	k.book = &books[0]
	k.cursors, err = sharePinned[account[cursor.Places]](k, cursorsPin, len(k.slots))
	for number := range k.cursors {
		k.cursors[number].rollBack(k.book.round.Load())
	}
	if err == nil {
		err = k.openFormerBills()
	}
	return err
}

// openFormerBills unpins those once no connection has one.
func (k *Kernel) openFormerBills() (err error) {
	pin, isNeeded := filepath.Join(k.pins, formerBillsPin), false
	if _, err := os.Stat(pin); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	k.formerBills, err = sharePinned[account[FormerBill]](k, formerBillsPin, len(k.slots))
	for number := range k.formerBills {
		k.formerBills[number].rollBack(k.book.round.Load())
		_, isValid := k.formerBills[number].of(&k.slots[number])
		isNeeded = isNeeded || isValid
	}
	if err == nil && !isNeeded {
		err = os.Remove(pin)
	}
	return err
}

func (a *account[T]) rollBack(committed uint64) {
	if a.round.Load() > committed {
		a.now = a.before
		a.round.Store(committed)
	}
}

func (a *account[T]) of(s *bpfSlot) (value T, isValid bool) {
	if generation := atomic.LoadUint32(&s.Generation); generation == 0 || a.now.generation != generation {
		return value, false
	}
	return a.now.value, true
}

// FormerBill is empty unless an agent of protocol 14 has had the connection.
func (c *Conn) FormerBill() (b FormerBill) {
	if c.kernel.formerBills != nil {
		b, _ = c.kernel.formerBills[c.Number].of(c.slot)
	}
	return b
}

// KeptCursor returns what KeepCursor was last given, if anything.
func (c *Conn) KeptCursor() (at cursor.Places, isKept bool) {
	return c.kernel.cursors[c.Number].of(c.slot)
}

// KeepCursor holds for the next agent only once CommitBills has followed.
func (c *Conn) KeepCursor(at cursor.Places) {
	a := &c.kernel.cursors[c.Number]
	if !c.HasUncommittedCursor() {
		a.before = a.now
		a.round.Store(c.kernel.book.round.Load() + 1)
	}
	a.now = entry[cursor.Places]{at, atomic.LoadUint32(&c.slot.Generation)}
}

// HasUncommittedCursor reports whether KeepCursor has come since CommitBills.
func (c *Conn) HasUncommittedCursor() bool {
	return c.kernel.cursors[c.Number].round.Load() > c.kernel.book.round.Load()
}

// CommitBills leaves all cursors to the next agent, with a book that has their bytes. If that is too long, it leaves an empty one.
func (k *Kernel) CommitBills(text []byte) {
	round := k.book.round.Load() + 1
	next := &k.book.texts[round%2]
	if len(text) > longestBook {
		text = nil
	}
	next.length = uint64(copy(next.bytes[:], text))
	k.book.round.Store(round)
}

// Book returns what any agent has last committed.
func (k *Kernel) Book() []byte {
	last := &k.book.texts[k.book.round.Load()%2]
	return bytes.Clone(last.bytes[:last.length])
}

// sharePinned maps an array that only agents use, and makes it if need be.
func sharePinned[T any](k *Kernel, name string, length int) ([]T, error) {
	spec := &ebpf.MapSpec{
		Name: name, Type: ebpf.Array, Flags: k.loaded.Maps["slots"].Flags(), Pinning: ebpf.PinByName,
		KeySize: 4, ValueSize: uint32(unsafe.Sizeof(*(*T)(nil))), MaxEntries: uint32(length),
	}
	array, err := ebpf.NewMapWithOptions(spec, ebpf.MapOptions{PinPath: k.pins})
	if err != nil {
		return nil, err
	}
	defer array.Close()
	return share[T](k, array)
}
