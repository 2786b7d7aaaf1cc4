package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
)

func appendRawFrame(dst []byte, frameType byte, body []byte) []byte {
	return AppendFrame(dst, frameType, func(dst []byte) []byte { return append(dst, body...) })
}

func TestFramesSurviveAnySplit(t *testing.T) {
	bodies := [][]byte{{}, []byte("short"), bytes.Repeat([]byte("long"), 5000), []byte("after")}
	var stream []byte
	for i, body := range bodies {
		stream = appendRawFrame(stream, byte(i), body)
	}
	for _, split := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader, iotest.TimeoutReader} {
		frames := NewFrameReader(split(bytes.NewReader(stream)), 20_000)
		for i, want := range bodies {
			frameType, body, err := frames.Next()
			if err == iotest.ErrTimeout {
				frameType, body, err = frames.Next()
			}
			if err != nil || frameType != byte(i) || !bytes.Equal(body, want) {
				t.Fatalf("frame %d: type %d, %d bytes, error %v", i, frameType, len(body), err)
			}
		}
		if _, _, err := frames.Next(); err != io.EOF {
			t.Errorf("at the end: %v", err)
		}
	}
}

func TestBadFrames(t *testing.T) {
	frame := appendRawFrame(nil, 1, make([]byte, 1<<20))
	if _, _, err := NewFrameReader(bytes.NewReader(frame), 1<<20-1).Next(); !errors.Is(err, ErrMalformed) {
		t.Errorf("over the limit: %v", err)
	}
	short := NewFrameReader(bytes.NewReader(frame[:100]), 1<<20)
	if _, _, err := short.Next(); err != io.ErrUnexpectedEOF || cap(short.buf) > 1024 {
		t.Errorf("cut short: error %v, and a buffer of %d bytes for the 100 that came", err, cap(short.buf))
	}
}

func FuzzFrameReader(f *testing.F) {
	f.Add(appendRawFrame(appendRawFrame(nil, 1, []byte("one")), 2, nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var again []byte
		for frames := NewFrameReader(iotest.HalfReader(bytes.NewReader(stream)), 2000); ; {
			frameType, body, err := frames.Next()
			if err != nil {
				if !bytes.HasPrefix(stream, again) || err == io.EOF && len(again) != len(stream) {
					t.Fatalf("read %x from %x, then %v", again, stream, err)
				}
				return
			}
			again = appendRawFrame(again, frameType, body)
		}
	})
}
