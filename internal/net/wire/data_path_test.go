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
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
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

func (s *byteSource) NextChain(dst *bufchain.Chain, n int) error {
	next, err := s.Next(n)
	dst.Append(next)
	return err
}

type framed interface {
	AppendFrame([]byte, *bufchain.Chain) []byte
	ReadFrame(Source, *bufchain.Chain) error
}

func frameOf(m framed, payload []byte) []byte {
	var r bufchain.Chain
	r.Append(payload)
	return append(m.AppendFrame(nil, &r), payload...)
}

func readInto(m framed, frame []byte) (payload []byte, err error) {
	var r bufchain.Chain
	err = m.ReadFrame((*byteSource)(&frame), &r)
	return slices.Concat(slices.Collect(r.Pieces())...), err
}

var (
	someKey     = coflow.FlowKey{Coflow: 1 << 40, Flow: coflow.FirstTunnelFlow + 2, Attempt: 3}
	someOpen    = Message{Protocol: compat.Newest, Key: someKey, Kind: Open, Flags: Fin | More, Offset: 5, Bytes: 6, Ready: 7, Want: 8, Reserved: 9, Busiest: 77, Share: 1.5, Echo: 77, Clock: 10, Reader: 1<<63 + 3, Tenant: 11, Text: "header"}
	someResume  = Message{Protocol: compat.Newest, Key: someKey, Kind: Resume, Offset: 5, Incarnation: 1<<63 + 1, Mark: 7}
	someReceipt = Receipt{Offset: 3, MAC: 7}
	someData    = Message{Key: someKey, Kind: Data, Offset: 1 << 50, Bytes: 7}
	someLocal   = Local{Protocol: compat.Newest, Op: OpData, Start: Resumed, Cause: Aborted, Stream: 9, Key: someKey, Offset: 1, Limit: 2, Bytes: 3, Reader: 1<<63 + 4, Receipt: someReceipt, Ticket: "t", Peer: "pe", Text: "why"}
	somePayload = []byte("payload")
)

func TestEveryFieldTravels(t *testing.T) {
	// Between them the examples of a type fill in all of its fields.
	for _, examples := range [][]any{{someOpen, someResume}, {someLocal}, {someReceipt}} {
		kind := reflect.TypeOf(examples[0])
		for field := range kind.Fields() {
			if !slices.ContainsFunc(examples, func(e any) bool { return !reflect.ValueOf(e).FieldByName(field.Name).IsZero() }) {
				t.Errorf("the examples leave %s.%s empty: fill it in, and add it to the frame", kind, field.Name)
			}
		}
	}
	for _, c := range []struct {
		sent, got framed
		payload   []byte
	}{{&someOpen, new(Message), nil}, {&someResume, new(Message), nil}, {&someLocal, new(Local), somePayload}} {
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
		frame = slices.Clone(frame)
		if len(frame) >= PeerHeader {
			little.PutUint32(frame[4:], crc32.Checksum(frame[PeerHeader:], bufchain.Castagnoli))
			little.PutUint32(frame, crc32.Checksum(frame[4:PeerHeader], bufchain.Castagnoli))
		}
		fuzzFrames(t, new(Message), new(Message), frame)
	})
}

func FuzzLocalFrame(f *testing.F) {
	f.Add(frameOf(&someLocal, somePayload))
	f.Fuzz(func(t *testing.T, frame []byte) { fuzzFrames(t, new(Local), new(Local), frame) })
}

func FuzzGreeting(f *testing.F) {
	f.Add((&Greeting{Encrypt: true, Leased: true, Directory: SetupVersion{1, 2}, Incarnation: 3}).AppendFrame(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var first, second Greeting
		if _, err := first.ReadFrame(bytes.NewReader(frame)); err != nil {
			return
		}
		if _, err := second.ReadFrame(bytes.NewReader(first.AppendFrame(nil))); err != nil || first != second {
			t.Errorf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
