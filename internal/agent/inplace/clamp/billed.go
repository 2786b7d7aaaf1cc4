package clamp

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A slot outlives its socket until an agent frees it, so it knows what a connection has moved while no agent ran. To bill each
// byte once, the next agent must also know how many its predecessor had billed, and have that agent's book of them.
//
// Two pinned arrays keep an account for each slot, and the book. They change together, in numbered rounds: a round writes
// beside what the last one has left, and one store of its number commits it. So a kill at any instruction leaves the accounts
// and the book of one round. No program reads the arrays, so they are no part of the layout that decides whether a build can
// take over the connections.

const (
	accountsPin = "accounts"
	bookPin     = "book"
	longestBook = 256 << 10
)

// A Bill says which of a connection's bytes need no more billing.
type Bill struct {
	Settled   coflow.Bytes // So many have been billed, or were those of claims that are over.
	LastClaim uint64       // This is the serial of the claim that was last added to them.
	InDoubt   bool         // An unknown number of the others have been counted.
}

// An entry is void unless it has its slot's generation, which rises with each new connection.
type entry struct {
	Bill
	generation uint32
}

type account struct {
	round       atomic.Uint64 // that wrote now
	now, before entry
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
	_, err := os.Stat(filepath.Join(k.pins, accountsPin))
	isNew := errors.Is(err, os.ErrNotExist)
	books, err := sharePinned[book](k, bookPin, 1)
	if err != nil {
		return err
	}
	k.book = &books[0]
	k.accounts, err = sharePinned[account](k, accountsPin, len(k.slots))
	for number := range k.accounts {
		a, s := &k.accounts[number], &k.slots[number]
		a.rollBack(k.book.round.Load())
		if isNew && atomic.LoadUint32(&s.Taken) != 0 { // Whatever held the slot until now has billed in its own way.
			a.now = entry{Bill{InDoubt: true}, atomic.LoadUint32(&s.Generation)}
		}
	}
	return err
}

func (a *account) rollBack(committed uint64) {
	if a.round.Load() > committed {
		a.now = a.before
		a.round.Store(committed)
	}
}

// Delivered returns how many bytes TCP has delivered, in both directions. It can lag by a packet. This host must have opened the connection.
func (c *Conn) Delivered() coflow.Bytes {
	totals, st, first := c.State(), c.State(), c.slot.First // A total must not have a FIN that the rest lacks.

	sent := payloadIn(totals.AckedTotal-1, Seq(first[coflow.Egress]), st.Written, st.isFinAcked()) // TCP counts the SYN too.
	return sent + payloadIn(totals.ReceivedTotal, Seq(first[coflow.Ingress]), st.Received, st.Has(finTaken))
}

// payloadIn takes any FIN off a direction's total. One that passes as the socket ends is in no total, which only the sequence
// numbers show. They cannot if the first is not known, or the SYN had bytes.
func payloadIn(total int64, first, end Seq, hasFin bool) coflow.Bytes {
	beyond := (first + Seq(total)).Since(end)
	if first != 0 && beyond == 1 || hasFin && (first == 0 || beyond > 1) {
		total--
	}
	return coflow.Bytes(max(total, 0))
}

// Bill returns what SetBill was last given.
func (c *Conn) Bill() Bill {
	if now := c.kernel.accounts[c.Number].now; now.generation == atomic.LoadUint32(&c.slot.Generation) {
		return now.Bill
	}
	return Bill{}
}

// SetBill holds for the next agent only once CommitBills has followed.
func (c *Conn) SetBill(b Bill) {
	a := &c.kernel.accounts[c.Number]
	if !c.HasUncommittedBill() {
		a.before = a.now
		a.round.Store(c.kernel.book.round.Load() + 1)
	}
	a.now = entry{b, atomic.LoadUint32(&c.slot.Generation)}
}

// HasUncommittedBill reports whether SetBill has come since CommitBills.
func (c *Conn) HasUncommittedBill() bool {
	return c.kernel.accounts[c.Number].round.Load() > c.kernel.book.round.Load()
}

// CommitBills leaves all bills to the next agent, with a book that has their bytes. If that is too long, it leaves an empty one.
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
