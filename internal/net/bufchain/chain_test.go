package bufchain

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// A plain mapping is no one else's memory.
type plain struct {
	memory []byte
	gone   bool
}

func (m *plain) Bytes() []byte { return m.memory }
func (m *plain) Touch(int)     {}
func (m *plain) Unmap()        { m.gone = true }

// Chains that share blocks must behave like slices that share nothing.
func TestChainsActLikeSlices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var chains [3]Chain
		var want [3][]byte
		memory := make([]byte, ArenaSize(3))
		near := &plain{memory: memory}
		far := &plain{memory: memory}
		lender := NewArena(near)
		borrower := NewArena(far)
		noise := rand.NewChaCha8([32]byte{})
		pick := func(t *rapid.T) (i, other int) {
			i = rapid.IntRange(0, 2).Draw(t, "chain")
			return i, (i + rapid.IntRange(1, 2).Draw(t, "other")) % 3
		}
		upTo := func(t *rapid.T, n int) int {
			return int(rapid.Float64Range(0, 1).Draw(t, "part") * float64(n))
		}
		fresh := func(t *rapid.T) []byte {
			p := make([]byte, upTo(t, rapid.SampledFrom([]int{100, 5000, 2 * MaxPiece}).Draw(t, "scale")))
			_, _ = noise.Read(p)
			return p
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				i, _ := pick(t)
				p := fresh(t)
				chains[i].Append(p)
				want[i] = slices.Concat(want[i], p)
			},
			"arrive presummed": func(t *rapid.T) {
				i, _ := pick(t)
				var r Chain
				p := fresh(t)
				r.Append(p)
				r.Presum()
				r.MoveTo(&chains[i])
				want[i] = slices.Concat(want[i], p)
			},
			"append in the arena": func(t *rapid.T) {
				i, _ := pick(t)
				p := fresh(t)
				chains[i].AppendIn(lender, p)
				want[i] = slices.Concat(want[i], p)
			},
			"lend": func(t *rapid.T) {
				i, j := pick(t)
				if chains[i].Len() == 0 {
					return
				}
				if place, n, lent := lender.Lend(&chains[i]); lent {
					chains[i].Discard(n)
					if lender.Unclaimed() != n || borrower.Borrow(&chains[j], place, n) != nil || lender.Unclaimed() != 0 {
						t.Fatal("the lent piece was miscounted or refused")
					}
					want[i], want[j] = want[i][n:], slices.Concat(want[j], want[i][:n])
				}
			},
			"leave the arena": func(t *rapid.T) {
				i, _ := pick(t)
				chains[i].LeaveArenas()
				if slices.ContainsFunc(chains[i].pieces, func(p piece) bool { return p.block.arena != nil }) {
					t.Fatal("a piece stayed")
				}
			},
			"share": func(t *rapid.T) {
				i, j := pick(t)
				from := upTo(t, len(want[i]))
				n := upTo(t, len(want[i])-from)
				chains[i].Share(&chains[j], from, n)
				want[j] = slices.Concat(want[j], want[i][from:from+n])
			},
			"move": func(t *rapid.T) {
				i, j := pick(t)
				chains[i].MoveTo(&chains[j])
				want[i], want[j] = nil, slices.Concat(want[j], want[i])
			},
			"take": func(t *rapid.T) {
				i, _ := pick(t)
				p := make([]byte, upTo(t, len(want[i])+10))
				n := chains[i].Take(p)
				if n != min(len(p), len(want[i])) || !bytes.Equal(p[:n], want[i][:n]) {
					t.Fatal("Take gave the wrong bytes")
				}
				want[i] = want[i][n:]
			},
			"truncate": func(t *rapid.T) {
				i, _ := pick(t)
				want[i] = want[i][:upTo(t, len(want[i]))]
				chains[i].Truncate(len(want[i]))
			},
			"": func(t *rapid.T) {
				for i := range chains {
					r := &chains[i]
					if r.Len() != len(want[i]) || !bytes.Equal(slices.Concat(slices.Collect(r.Pieces())...), want[i]) {
						t.Fatalf("chain %d has the wrong bytes", i)
					}
					if r.Checksum() != crc32.Checksum(want[i], Castagnoli) {
						t.Fatalf("chain %d has the wrong checksum", i)
					}
				}
			},
		})
		for i := range chains {
			chains[i].Reset()
		}
		for range 3 {
			chains[0].GrowIn(lender, MaxPiece)
			if chains[0].pieces[len(chains[0].pieces)-1].block.arena == nil {
				t.Fatal("a block never came back")
			}
		}
		lender.Close()
		borrower.Close()
		if near.gone || !far.gone {
			t.Fatal("memory must be unmapped just when it is closed and unused")
		}
		chains[0].Reset()
		if !near.gone {
			t.Fatal("the last block left its memory mapped")
		}
	})
}

func TestTrickleDoesNotPinABlockForEachByte(t *testing.T) {
	var queue, drop Chain
	for range 10_000 {
		drop.Append([]byte{1})
		drop.MoveTo(&queue)
	}
	if pieces := len(queue.pieces); pieces > 20 {
		t.Errorf("10,000 bytes take %d pieces", pieces)
	}
}
