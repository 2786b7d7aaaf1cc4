package wire

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
)

type byteSource []byte

func (s *byteSource) Next(n int) ([]byte, error) {
	if n > len(*s) {
		return nil, io.ErrUnexpectedEOF
	}
	next := (*s)[:n]
	*s = (*s)[n:]
	return next, nil
}

func (s *byteSource) NextRope(dst *rope.Rope, n int) error {
	next, err := s.Next(n)
	dst.Append(next)
	return err
}

type framed interface {
	AppendFrame([]byte, *rope.Rope) []byte
	ReadFrame(Source, *rope.Rope) error
}

func frameOf(m framed, payload []byte) []byte {
	var r rope.Rope
	r.Append(payload)
	return append(m.AppendFrame(nil, &r), payload...)
}

func readInto(m framed, frame []byte) (payload []byte, err error) {
	var r rope.Rope
	err = m.ReadFrame((*byteSource)(&frame), &r)
	return slices.Concat(slices.Collect(r.Pieces())...), err
}

var (
	someKey     = coflow.FlowKey{Coflow: 1 << 40, Flow: coflow.FirstTunnelFlow + 2, Attempt: 3}
	someOpen    = Message{Key: someKey, Kind: Open, Flags: Fin | More, Offset: 5, Bytes: 6, Ready: 7, Want: 8, Reserved: 9, Busiest: 77, Share: 1.5, Echo: 77, Clock: 10, Text: "header"}
	someData    = Message{Key: someKey, Kind: Data, Offset: 1 << 50, Bytes: 7}
	someLocal   = Local{Op: OpData, Start: Resumed, Cause: Aborted, Stream: 9, Key: someKey, Offset: 1, Limit: 2, Bytes: 3, Receipt: 4, Ticket: "t", Peer: "pe", Text: "why"}
	somePayload = []byte("payload")
)

func TestEveryFieldTravels(t *testing.T) {
	for _, c := range []struct {
		sent, got framed
		payload   []byte
	}{{&someOpen, new(Message), nil}, {&someLocal, new(Local), somePayload}} {
		fields := reflect.ValueOf(c.sent).Elem()
		for field, value := range fields.Fields() {
			if value.IsZero() {
				t.Errorf("the example leaves %s.%s empty: fill it in, and add it to the frame", fields.Type(), field.Name)
			}
		}
		payload, err := readInto(c.got, frameOf(c.sent, c.payload))
		if err != nil || !reflect.DeepEqual(c.got, c.sent) || !bytes.Equal(payload, c.payload) {
			t.Errorf("%+v came back as %+v with %q, %v", c.sent, c.got, payload, err)
		}
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	for _, frame := range [][]byte{frameOf(&someOpen, nil), frameOf(&someData, somePayload)} {
		for bit := range 8 * len(frame) {
			damaged := slices.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := readInto(new(Message), damaged); !errors.Is(err, ErrMalformed) {
				t.Fatalf("with bit %d flipped: %v", bit, err)
			}
		}
	}
}

func fuzzFrames(t *testing.T, first, second framed, frame []byte) {
	payload, err := readInto(first, frame)
	if err != nil {
		return
	}
	again, err := readInto(second, frameOf(first, payload))
	if err != nil || !reflect.DeepEqual(first, second) || !bytes.Equal(payload, again) {
		t.Errorf("%+v came back as %+v, %v", first, second, err)
	}
}

func FuzzPeerFrame(f *testing.F) {
	f.Add(frameOf(&someOpen, nil))
	f.Add(frameOf(&someData, somePayload))
	f.Fuzz(func(t *testing.T, frame []byte) {
		// A hostile peer can compute checksums, and a fuzzer cannot guess them.
		if frame = slices.Clone(frame); len(frame) >= PeerHeader {
			little.PutUint32(frame[4:], crc32.Checksum(frame[PeerHeader:], rope.Castagnoli))
			little.PutUint32(frame, crc32.Checksum(frame[4:PeerHeader], rope.Castagnoli))
		}
		fuzzFrames(t, new(Message), new(Message), frame)
	})
}

func FuzzLocalFrame(f *testing.F) {
	f.Add(frameOf(&someLocal, somePayload))
	f.Fuzz(func(t *testing.T, frame []byte) { fuzzFrames(t, new(Local), new(Local), frame) })
}
