package bufchain

import (
	"hash/crc32"
	"sync"
)

// Summing bytes is four times as fast while they are still in the processor's cache, but which of them will make a frame
// is known only later. A CRC is linear, so the sums of a block's prefixes give that of any run of whole granules.
const granule = 16 << 10

// sums[n] is the checksum of a block's first n granules.
type sums [MaxPiece/granule + 1]uint32

// Castagnoli is the table of CRC32C.
var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Presum does most of the work of any later Checksum, on this chain or on those that share its bytes. Call it before
// the bytes are shared.
func (c *Chain) Presum() {
	for _, p := range c.pieces[c.head:] {
		p.presum()
	}
}

func (p piece) presum() {
	for b := p.block; (b.summed+1)*granule <= p.start+len(p.bytes); b.summed++ {
		b.sums[b.summed+1] = crc32.Update(b.sums[b.summed], Castagnoli, b.buf[b.summed*granule:][:granule])
	}
}

// Checksum is the CRC32C of the bytes.
func (c *Chain) Checksum() (sum uint32) {
	for _, p := range c.pieces[c.head:] {
		b := p.block
		rest := p.bytes
		if first, last := (p.start+granule-1)/granule, min((p.start+len(rest))/granule, b.summed); first < last {
			sum = crc32.Update(sum, Castagnoli, rest[:first*granule-p.start])
			sum = multiply(sum^b.sums[first], skips()[last-first]) ^ b.sums[last]
			rest = rest[last*granule-p.start:]
		}
		sum = crc32.Update(sum, Castagnoli, rest)
	}
	return sum
}

// one is the polynomial 1, in a CRC's order of bits.
const one = 1 << 31

// skips()[n] is what a sum is multiplied by as n granules pass.
var skips = sync.OnceValue(func() []uint32 {
	powers := []uint32{one}
	zeros := make([]byte, granule)
	for n := range MaxPiece / granule {
		powers = append(powers, ^crc32.Update(^powers[n], Castagnoli, zeros))
	}
	return powers
})

// multiply multiplies two polynomials modulo the CRC's.
func multiply(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		if a&one != 0 {
			product ^= b
		}
		b = b>>1 ^ b&1*crc32.Castagnoli
	}
	return product
}
