package wire

import (
	"encoding/binary"
	"io"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// A Greeting is what each of two agents says of itself when a connection between them opens. It is sent before a protocol
// has been agreed on, so its layout never changes, and it grows only by numbered fields:
//
//	the range of protocols (2 bytes) | length of the fields (2 bytes, little-endian) | fields
type Greeting struct {
	Encrypt     bool // the agent wants payload encrypted
	Leased      bool // a leader keeps the agent's directory current
	Directory   SetupVersion
	Incarnation uint64
	Life        coflow.Life
}

// AppendFrame appends the greeting, after this build's range of protocols.
func (g *Greeting) AppendFrame(dst []byte) []byte {
	protocols := compat.Supported().Bytes()
	body := encode(nil, g, (*Greeting).walk)
	dst = append(dst, protocols[:]...)
	dst = little.AppendUint16(dst, uint16(len(body)))
	return append(dst, body...)
}

// ReadFrame overwrites the greeting, and returns the protocol for the connection. If there is none, the error is a
// compat.ErrIncompatible.
func (g *Greeting) ReadFrame(from io.Reader) (compat.Protocol, error) {
	var protocols [2]byte
	if _, err := io.ReadFull(from, protocols[:]); err != nil {
		return 0, err
	}
	agreed, err := compat.Agree("this agent", "the peer", compat.RangeOf(protocols))
	if err != nil {
		return 0, err
	}
	var length uint16
	if err := binary.Read(from, little, &length); err != nil {
		return 0, err
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(from, body); err != nil {
		return 0, err
	}
	return agreed, decode(body, g, (*Greeting).walk)
}

func (g *Greeting) walk(f *fields) {
	boolean(f, 1, &g.Encrypt)
	boolean(f, 2, &g.Leased)
	nested(f, 3, &g.Directory, (*SetupVersion).walk)
	integer(f, 4, &g.Incarnation)
	integer(f, 5, &g.Life)
}
