package wire

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"

	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// This file is part of an imagined next release; see releases_test.go. In its protocol, every header between agents or
// between a client and its agent is followed by an extension.
var extension = []byte("a new field")

// These tell the test that the new formats were really in use.
var (
	logNewPeerFrame  = sync.OnceFunc(func() { slog.Info("read a peer's frame in the next protocol") })
	logNewLocalFrame = sync.OnceFunc(func() { slog.Info("read a local frame in the next protocol") })
)

func isNext(p compat.Protocol) bool { return p == 0 || p >= compat.Next }

func (m *Message) AppendFrame(b []byte, payload *bufchain.Chain) []byte {
	return extend(m.appendOldFrame(b, payload), len(b)+PeerHeader, m.Protocol)
}

func (m *Local) AppendFrame(b []byte, payload *bufchain.Chain) []byte {
	return extend(m.appendOldFrame(b, payload), len(b)+localHeader, m.Protocol)
}

func extend(frames []byte, at int, p compat.Protocol) []byte {
	if !isNext(p) {
		return frames
	}
	rest := bytes.Clone(frames[at:])
	return append(append(frames[:at], extension...), rest...)
}

func (m *Message) ReadFrame(from Source, payload *bufchain.Chain) error {
	return m.readOldFrame(&extendedSource{Source: from, protocolAt: 13, log: logNewPeerFrame}, payload)
}

func (m *Local) ReadFrame(from Source, payload *bufchain.Chain) error {
	return m.readOldFrame(&extendedSource{Source: from, protocolAt: 0, log: logNewLocalFrame}, payload)
}

// An extendedSource takes the extension out of one frame, of which the first read is the header.
type extendedSource struct {
	Source
	protocolAt int
	log        func()
	pastHeader bool
}

func (s *extendedSource) Next(n int) ([]byte, error) {
	header, err := s.Source.Next(n)
	if err != nil || s.pastHeader {
		return header, err
	}
	s.pastHeader = true
	if !isNext(compat.Protocol(header[s.protocolAt])) {
		return header, nil
	}
	header = bytes.Clone(header)
	found, err := s.Source.Next(len(extension))
	if err == nil && !bytes.Equal(found, extension) {
		err = fmt.Errorf("%w: it lacks the extension", ErrMalformed)
	}
	s.log()
	return header, err
}
