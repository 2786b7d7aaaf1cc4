package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// These constants limit what a frame carries.
const (
	MaxPayload = 1 << 20 // Larger frames would save few wake-ups, and would keep an urgent frame waiting.
	MaxText    = 8 << 10

	// maxOffset is longer than any flow, and small enough that the sum of a few offsets does not overflow.
	maxOffset = 1 << 60
)

// PeerHeader is the length of the header that comes before a Message's payload or text. Numbers are little-endian. The
// header has a checksum of its own, so that a damaged length is caught before anyone waits for that many bytes.
//
//	 0  CRC32C of the rest of the header    4  CRC32C of the body    8  length of the body
//	12  Kind, Protocol, Flags              16  Key: coflow, flow, attempt
//	36  Offset, Bytes, Ready, Want, Reserved, Busiest, Share, Clock, Echo
//
// The body of Open, Resume and AbortSend starts with Reader, Tenant, Incarnation and Mark.
const PeerHeader = 100

// partiesSize is the length of those four.
const partiesSize = 28

func (k Kind) namesParties() bool { return k == Open || k == Resume || k == AbortSend }

// Size is the length of m's frame, without any payload.
func (m *Message) Size() int {
	if m.Kind.namesParties() {
		return PeerHeader + partiesSize + len(clip(m.Text))
	}
	return PeerHeader + len(clip(m.Text))
}

// InRange reports whether a peer would accept m's numbers. A peer takes any other frame for a fault of the link.
func (m *Message) InRange() bool {
	all := m.Offset | m.Bytes | m.Ready | m.Want | m.Reserved | m.Busiest | m.Mark
	return uint64(all) < maxOffset && m.Share >= 0 && m.Share < maxOffset
}

// ErrDamaged says that a Data message is good and its payload is not. The next frame can still be read.
var ErrDamaged = fmt.Errorf("%w: its payload fails the checksum", ErrMalformed)

func errStrict(p compat.Protocol) error {
	return fmt.Errorf("%w: it is in version %d of the protocol, and this build speaks %v", ErrMalformed, p, compat.Supported())
}

var little = binary.LittleEndian

// A Source gives a connection's bytes in order.
type Source interface {
	Next(n int) ([]byte, error) // valid until the next call
	NextChain(dst *bufchain.Chain, n int) error
}

func clip(text string) string { return text[:min(len(text), MaxText)] }

func appendKey(b []byte, k coflow.FlowKey) []byte {
	return little.AppendUint32(little.AppendUint64(little.AppendUint64(b, uint64(k.Coflow)), uint64(k.Flow)), k.Attempt)
}

func parseKey(b []byte) coflow.FlowKey {
	return coflow.FlowKey{Coflow: coflow.ID(little.Uint64(b)), Flow: coflow.FlowID(little.Uint64(b[8:])), Attempt: little.Uint32(b[16:])}
}

func appendOffsets(b []byte, offsets ...coflow.Bytes) []byte {
	for _, n := range offsets {
		b = little.AppendUint64(b, uint64(n))
	}
	return b
}

func parseOffsets(b []byte, offsets ...*coflow.Bytes) (ok bool) {
	var all uint64
	for i, n := range offsets {
		v := little.Uint64(b[8*i:])
		*n = coflow.Bytes(v)
		all |= v
	}
	return all < maxOffset
}

// parseNumbers reads a header's fields from Offset to Busiest.
func (m *Message) parseNumbers(b []byte) (ok bool) {
	return parseOffsets(b, &m.Offset, &m.Bytes, &m.Ready, &m.Want, &m.Reserved, &m.Busiest)
}

// AppendFrame appends all of m's frame but the payload, which follows it on the wire and matters only for Data.
func (m *Message) AppendFrame(b []byte, payload *bufchain.Chain) []byte {
	start := len(b)
	text := clip(m.Text)
	b = append(b, make([]byte, 12)...)
	b = appendKey(little.AppendUint16(append(b, byte(m.Kind), byte(cmp.Or(m.Protocol, compat.Newest))), uint16(m.Flags)), m.Key)
	b = appendOffsets(b, m.Offset, m.Bytes, m.Ready, m.Want, m.Reserved, m.Busiest)
	b = little.AppendUint64(b, math.Float64bits(float64(m.Share)))
	b = little.AppendUint32(little.AppendUint32(b, uint32(m.Clock)), uint32(m.Echo))
	var sum, length uint32
	if m.Kind == Data {
		sum = payload.Checksum()
		length = uint32(payload.Len())
	} else {
		if m.Kind.namesParties() {
			b = little.AppendUint32(little.AppendUint64(b, uint64(m.Reader)), uint32(m.Tenant))
			b = appendOffsets(little.AppendUint64(b, m.Incarnation), m.Mark)
		}
		b = append(b, text...)
		sum = crc32.Checksum(b[start+PeerHeader:], bufchain.Castagnoli)
		length = uint32(len(b) - start - PeerHeader)
	}
	h := b[start : start+PeerHeader]
	little.PutUint32(h[4:], sum)
	little.PutUint32(h[8:], length)
	little.PutUint32(h, crc32.Checksum(h[4:], bufchain.Castagnoli))
	return b
}

// ReadFrame replaces m with the next message, and payload with its payload.
func (m *Message) ReadFrame(from Source, payload *bufchain.Chain) error {
	payload.Reset()
	h, err := from.Next(PeerHeader)
	if err != nil {
		return err
	}
	if crc32.Checksum(h[4:], bufchain.Castagnoli) != little.Uint32(h) {
		return fmt.Errorf("%w: its header fails the checksum", ErrMalformed)
	}
	sum := little.Uint32(h[4:])
	length := little.Uint32(h[8:])
	*m = Message{Kind: Kind(h[12]), Protocol: compat.Protocol(h[13]), Flags: Flags(little.Uint16(h[14:])), Key: parseKey(h[16:])}
	m.Share = coflow.Rate(math.Float64frombits(little.Uint64(h[84:])))
	m.Clock = Stamp(little.Uint32(h[92:]))
	m.Echo = Stamp(little.Uint32(h[96:]))
	var textAt uint32
	if m.Kind.namesParties() {
		textAt = partiesSize
	}
	switch {
	case !compat.Supported().Holds(m.Protocol):
		return errStrict(m.Protocol)
	case m.Kind < Open || m.Kind > Invite:
		return fmt.Errorf("%w: unknown kind %d", ErrMalformed, m.Kind)
	case !m.parseNumbers(h[36:]) || !m.InRange():
		return fmt.Errorf("%w: an offset or a rate is out of range", ErrMalformed)
	case m.Kind == Data && (length > MaxPayload || coflow.Bytes(length) != m.Bytes), m.Kind != Data && length > textAt+MaxText, length < textAt:
		return fmt.Errorf("%w: a body of %d bytes does not fit its header", ErrMalformed, length)
	}
	if m.Kind == Data {
		if err = from.NextChain(payload, int(length)); err == nil && payload.Checksum() != sum {
			return ErrDamaged
		}
		return err
	}
	body, err := from.Next(int(length))
	if err != nil {
		return err
	}
	if crc32.Checksum(body, bufchain.Castagnoli) != sum {
		return fmt.Errorf("%w: its text fails the checksum", ErrMalformed)
	}
	if m.Kind.namesParties() {
		m.Reader = coflow.Reader(little.Uint64(body))
		m.Tenant = coflow.Tenant(little.Uint32(body[8:]))
		m.Incarnation = little.Uint64(body[12:])
		if !parseOffsets(body[20:], &m.Mark) {
			return fmt.Errorf("%w: a mark is out of range", ErrMalformed)
		}
	}
	m.Text = string(body[textAt:])
	return nil
}
