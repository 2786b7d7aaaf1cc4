package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A row is one item of a long list of numbers, such as a lease's coflows. The leader handles millions a second, which
// is too many to walk field by field. On the wire it is a varint with a bit for each column that is not zero, and then
// those columns as varints. A new column takes the next bit; a reader skips those that it does not know.
type row [27]uint64

// rows writes or reads a list as one field. pack fills a row's first columns and says how many; unpack says whether
// they were in range.
func rows[T any](f *fields, n protowire.Number, p *[]T, pack func(*T, *row) int, unpack func(*T, *row) bool) {
	items := *p
	r := &f.row
	if !f.reading {
		if len(items) > 0 {
			start := f.open(n)
			for i := range items {
				f.buf = appendRow(f.buf, r[:pack(&items[i], r)])
			}
			f.close(start)
		}
		return
	}
	var src []byte
	if f.seek(n, protowire.BytesType) {
		src = f.bytes(n)
	}
	for items = items[:0]; len(src) > 0; {
		var whole bool
		src, whole = r.read(src)
		items = slices.Grow(items, 1)[:len(items)+1]
		if !whole || !unpack(&items[len(items)-1], r) || len(items) > maxListLength {
			f.fail(n, "has a row that is cut short or out of range, or too many")
			break
		}
	}
	*p = items
}

func appendRow(dst []byte, columns []uint64) []byte {
	var present uint64
	for i, v := range columns {
		present |= min(v, 1) << i
	}
	for dst = binary.AppendUvarint(dst, present); present != 0; present &= present - 1 {
		dst = binary.AppendUvarint(dst, columns[bits.TrailingZeros64(present)])
	}
	return dst
}

func (r *row) read(src []byte) (rest []byte, whole bool) {
	*r = row{}
	present, size := protowire.ConsumeVarint(src)
	for ; size > 0 && present != 0; present &= present - 1 {
		var v uint64
		src = src[size:]
		if len(src) > 0 && src[0] < 0x80 {
			v = uint64(src[0])
			size = 1
		} else {
			v, size = protowire.ConsumeVarint(src)
		}
		if column := bits.TrailingZeros64(present); column < len(r) {
			r[column] = v
		}
	}
	return src[max(size, 0):], size > 0
}

// fromFloat puts the exponent in the low bytes, so that a round number makes a short varint.
func fromFloat[T ~float32 | ~float64](v T) uint64 {
	return bits.ReverseBytes64(math.Float64bits(float64(v)))
}

func toFloat(column uint64) float64 { return math.Float64frombits(bits.ReverseBytes64(column)) }

// within reports whether v is neither negative, nor over the limit, nor NaN.
func within(v, limit float64) bool { return v >= 0 && v <= limit }
