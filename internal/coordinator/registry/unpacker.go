package registry

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendList[T ~uint32 | ~uint64](dst []byte, list []T) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(list)))
	for _, n := range list {
		dst = binary.AppendUvarint(dst, uint64(n))
	}
	return dst
}

func appendTexts(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = protowire.AppendString(dst, text)
	}
	return dst
}

func appendRanges(dst []byte, set coflow.FlowSet) []byte {
	dst = appendNumbers(dst, uint64(len(set)))
	for _, r := range set {
		dst = appendNumbers(dst, uint64(r.First), uint64(r.End))
	}
	return dst
}

func bitsOf(flags ...bool) (bits uint64) {
	for bit, set := range flags {
		if set {
			bits |= 1 << bit
		}
	}
	return bits
}

// An unpacker reads varints. It reads zeros once it has failed.
type unpacker struct {
	data   []byte
	at     int
	failed bool
}

func (u *unpacker) more() bool { return u.at < len(u.data) }

func (u *unpacker) fail() { u.at, u.failed = len(u.data), true }

// number takes no branch on the length of a varint of up to eight bytes. A processor guesses those lengths badly.
func (u *unpacker) number() uint64 {
	rest := u.data[u.at:]
	if len(rest) >= 8 {
		n := binary.LittleEndian.Uint64(rest)
		if ends := ^n & 0x8080808080808080; ends != 0 {
			u.at += bits.TrailingZeros64(ends)/8 + 1
			n &= ends ^ (ends - 1)
			n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
			n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
			return n&0x000000000fffffff | n&0x0fffffff00000000>>4
		}
	}
	n, size := binary.Uvarint(rest)
	if size <= 0 {
		u.fail()
		return 0
	}
	u.at += size
	return n
}

func (u *unpacker) upTo(most uint64) uint64 {
	n := u.number()
	if n > most {
		u.fail()
		return 0
	}
	return n
}

func (u *unpacker) bytes() coflow.Bytes { return coflow.Bytes(u.upTo(math.MaxInt64)) }

func (u *unpacker) step() time.Duration { return time.Duration(protowire.DecodeZigZag(u.number())) }

// length is that of a list, each of whose elements takes a byte at least.
func (u *unpacker) length() int {
	n := u.number()
	if n > uint64(len(u.data)-u.at) {
		u.fail()
		return 0
	}
	return int(n)
}

// part shares the unpacker's memory.
func (u *unpacker) part() []byte {
	n := u.length()
	u.at += n
	return u.data[u.at-n : u.at]
}

func (u *unpacker) text() string { return string(u.part()) }

// roomFor reads a list's length. An empty list is nil.
func roomFor[T any](u *unpacker) []T {
	if n := u.length(); n > 0 {
		return make([]T, n)
	}
	return nil
}

func unpackList[T ~uint32 | ~uint64](u *unpacker) []T {
	list := roomFor[T](u)
	for i := range list {
		list[i] = T(u.upTo(uint64(^T(0))))
	}
	return list
}

// ranges fills a set whose length has been read.
func (u *unpacker) ranges(set coflow.FlowSet) coflow.FlowSet {
	for i := range set {
		set[i] = coflow.FlowRange{First: coflow.FlowID(u.number()), End: coflow.FlowID(u.number())}
	}
	return set
}
