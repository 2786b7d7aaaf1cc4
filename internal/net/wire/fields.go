package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed marks bytes that no honest node sends.
var ErrMalformed = errors.New("malformed message")

const (
	maxListLength = 1 << 20
	maxSigned     = 1 << 62 // The sum of two such numbers still fits an int64.
)

// fields walks a struct in the order of its field numbers, and either writes each field or reads it, so that one
// function per struct defines both directions. The bytes are protobuf's: a zero is left out, and a field that this
// version does not know is skipped. A new field takes the next number; a number is never used again.
type fields struct {
	reading bool
	buf     []byte // what has been written, or what is left to read of the innermost struct
	err     error
	row     row // scratch
}

var fieldsPool = sync.Pool{New: func() any { return new(fields) }}

func encode[T any](dst []byte, v *T, walk func(*T, *fields)) []byte {
	dst, _ = run(false, dst, v, walk)
	return dst
}

// decode overwrites all of v, and reuses its slices.
func decode[T any](src []byte, v *T, walk func(*T, *fields)) error {
	_, err := run(true, src, v, walk)
	return err
}

func run[T any](reading bool, buf []byte, v *T, walk func(*T, *fields)) ([]byte, error) {
	f := fieldsPool.Get().(*fields)
	f.reading = reading
	f.buf = buf
	walk(v, f)
	f.skipRest()
	buf = f.buf
	err := f.err
	f.buf = nil
	f.err = nil
	fieldsPool.Put(f)
	return buf, err
}

func (f *fields) fail(n protowire.Number, why string) {
	if f.err == nil {
		f.err = fmt.Errorf("%w: field %d %s", ErrMalformed, n, why)
	}
	f.buf = nil
}

// advance moves past the bytes that a protowire function has consumed. A negative size is that function's error.
func (f *fields) advance(n protowire.Number, size int) {
	if size < 0 {
		f.fail(n, "is cut short")
		return
	}
	f.buf = f.buf[size:]
}

// seek skips the fields below n, and reports whether n comes next. If so, it has consumed the tag.
func (f *fields) seek(n protowire.Number, want protowire.Type) bool {
	for len(f.buf) > 0 {
		number := protowire.Number(f.buf[0] >> 3)
		kind := protowire.Type(f.buf[0] & 7)
		size := 1
		if f.buf[0] >= 0x80 {
			number, kind, size = protowire.ConsumeTag(f.buf)
		}
		if number > n {
			return false
		}
		f.advance(number, size)
		switch {
		case number == n && kind == want:
			return true
		case number == n || kind == protowire.StartGroupType:
			f.fail(number, "has the wrong type")
		default:
			f.advance(number, protowire.ConsumeFieldValue(number, kind, f.buf))
		}
	}
	return false
}

// skipRest skips the unknown fields at the end of a struct, and checks that they are well formed.
func (f *fields) skipRest() {
	if f.reading && len(f.buf) > 0 && (f.seek(protowire.MaxValidNumber, protowire.VarintType) || len(f.buf) > 0) {
		f.fail(protowire.MaxValidNumber, "is reserved")
	}
}

func (f *fields) tag(n protowire.Number, kind protowire.Type) {
	f.buf = binary.AppendUvarint(f.buf, protowire.EncodeTag(n, kind))
}

// varint writes v, or reads a value, and returns it.
func (f *fields) varint(n protowire.Number, v uint64) uint64 {
	if !f.reading {
		if v != 0 {
			f.tag(n, protowire.VarintType)
			f.buf = binary.AppendUvarint(f.buf, v)
		}
		return v
	}
	if !f.seek(n, protowire.VarintType) {
		return 0
	}
	v, size := protowire.ConsumeVarint(f.buf)
	f.advance(n, size)
	return v
}

func (f *fields) bytes(n protowire.Number) []byte {
	b, size := protowire.ConsumeBytes(f.buf)
	f.advance(n, size)
	return b
}

// integer writes or reads a whole number. It refuses a value that is negative or does not fit.
func integer[T ~uint8 | ~uint32 | ~uint64 | ~int64](f *fields, n protowire.Number, p *T) {
	v := f.varint(n, uint64(*p))
	if !f.reading {
		return
	}
	*p = T(v)
	signed := ^T(0) < 0
	if uint64(*p) != v || signed && v > maxSigned {
		f.fail(n, "is out of range")
	}
}

func boolean(f *fields, n protowire.Number, p *bool) {
	if v := f.varint(n, protowire.EncodeBool(*p)); f.reading {
		*p = v != 0
	}
}

// double writes or reads a floating-point number. It refuses a value that is negative or not finite.
func double[T ~float64](f *fields, n protowire.Number, p *T) {
	if !f.reading {
		if *p != 0 {
			f.tag(n, protowire.Fixed64Type)
			f.buf = binary.LittleEndian.AppendUint64(f.buf, math.Float64bits(float64(*p)))
		}
		return
	}
	*p = 0
	if f.seek(n, protowire.Fixed64Type) {
		bits, size := protowire.ConsumeFixed64(f.buf)
		f.advance(n, size)
		*p = T(math.Float64frombits(bits))
		if !within(float64(*p), math.MaxFloat64) {
			f.fail(n, "is negative or not finite")
		}
	}
}

// text writes or reads a string or a byte slice. What it reads is copied, so the result shares no memory with the frame.
func text[T ~string | ~[]byte](f *fields, n protowire.Number, p *T) {
	if !f.reading {
		if len(*p) > 0 {
			f.tag(n, protowire.BytesType)
			f.buf = append(binary.AppendUvarint(f.buf, uint64(len(*p))), *p...)
		}
		return
	}
	var read T
	if f.seek(n, protowire.BytesType) {
		read = T(slices.Clone(f.bytes(n)))
	}
	*p = read
}

func nested[T any](f *fields, n protowire.Number, p *T, walk func(*T, *fields)) {
	if !f.reading {
		writeStruct(f, n, p, walk)
	} else if f.seek(n, protowire.BytesType) {
		readStruct(f, n, p, walk)
	} else {
		*p = *new(T)
	}
}

func list[S ~[]T, T any](f *fields, n protowire.Number, p *S, walk func(*T, *fields)) {
	items := *p
	if !f.reading {
		for i := range items {
			writeStruct(f, n, &items[i], walk)
		}
		return
	}
	for items = items[:0]; f.seek(n, protowire.BytesType); {
		if len(items) == maxListLength {
			f.fail(n, "is repeated too often")
			break
		}
		items = slices.Grow(items, 1)[:len(items)+1]
		readStruct(f, n, &items[len(items)-1], walk)
	}
	*p = items
}

func writeStruct[T any](f *fields, n protowire.Number, p *T, walk func(*T, *fields)) {
	start := f.open(n)
	walk(p, f)
	f.close(start)
}

// open starts a field whose length is not yet known, and guesses that one byte will hold it.
func (f *fields) open(n protowire.Number) (start int) {
	f.tag(n, protowire.BytesType)
	f.buf = append(f.buf, 0)
	return len(f.buf)
}

// close fills in the length of the field that open has started, and moves the contents if one byte is too few.
func (f *fields) close(start int) {
	if size := len(f.buf) - start; size < 0x80 {
		f.buf[start-1] = byte(size)
	} else {
		f.buf = slices.Replace(f.buf, start-1, start, binary.AppendUvarint(nil, uint64(size))...)
	}
}

func readStruct[T any](f *fields, n protowire.Number, p *T, walk func(*T, *fields)) {
	inner := f.bytes(n)
	rest := f.buf
	f.buf = inner
	walk(p, f)
	f.skipRest()
	if f.err == nil {
		f.buf = rest
	}
}
