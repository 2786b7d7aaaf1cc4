package wire

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// The connections to coordinators, from agents and from clients, carry frames of this form:
//
//	length of the body (4 bytes, big-endian) | type (1 byte) | body
//
// Each kind of connection numbers its own types.
const frameHeader = 5

// AppendFrame appends a frame whose body is what appendBody adds.
func AppendFrame(dst []byte, frameType byte, appendBody func([]byte) []byte) []byte {
	start := len(dst)
	dst = appendBody(append(dst, 0, 0, 0, 0, frameType))
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-frameHeader))
	return dst
}

// A FrameReader splits a stream into frames. It buffers, so nothing else may read the stream.
type FrameReader struct {
	stream  io.Reader
	maxBody int
	buf     []byte // buf[next:] has been read and not yet returned
	next    int
}

// NewFrameReader returns a reader that refuses bodies over maxBody bytes.
func NewFrameReader(stream io.Reader, maxBody int) *FrameReader {
	return &FrameReader{stream: stream, maxBody: maxBody}
}

// Next returns a frame, whose body is valid until the following call. The error is io.EOF only between frames.
// After a timeout it may be called again, and nothing is lost.
func (r *FrameReader) Next() (frameType byte, body []byte, err error) {
	for {
		unread := r.buf[r.next:]
		if len(unread) >= frameHeader {
			size := binary.BigEndian.Uint32(unread)
			if uint64(size) > uint64(r.maxBody) {
				return 0, nil, fmt.Errorf("%w: a frame of %d bytes, and the limit is %d", ErrMalformed, size, r.maxBody)
			}
			if end := frameHeader + int(size); end <= len(unread) {
				r.next += end
				return unread[4], unread[frameHeader:end:end], nil
			}
		}
		if err := r.fill(); err == io.EOF && len(unread) > 0 {
			return 0, nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, nil, err
		}
	}
}

// Announced waits for the next frame's header, and returns the length of its body.
func (r *FrameReader) Announced() (int, error) {
	for len(r.buf)-r.next < frameHeader {
		if err := r.fill(); err != nil {
			return 0, err
		}
	}
	return int(binary.BigEndian.Uint32(r.buf[r.next:])), nil
}

// Trim frees a buffer that a long frame has grown beyond the given size, unless that many bytes are still unread.
func (r *FrameReader) Trim(most int) {
	if unread := r.buf[r.next:]; cap(r.buf) > most && len(unread) < most {
		r.buf = slices.Clone(unread)
		r.next = 0
	}
}

// fill reads some more. The buffer grows with the bytes that arrive, not with the length that a header claims.
func (r *FrameReader) fill() error {
	const least = 512
	unread := r.buf[r.next:]
	if len(unread) == cap(r.buf) || cap(r.buf) < least {
		r.buf = append(make([]byte, 0, max(least, min(2*len(unread), r.maxBody+frameHeader))), unread...)
	} else if r.next > 0 {
		r.buf = append(r.buf[:0], unread...)
	}
	r.next = 0
	n, err := r.stream.Read(r.buf[len(r.buf):cap(r.buf)])
	r.buf = r.buf[:len(r.buf)+n]
	if n > 0 {
		return nil
	}
	return err
}
