package handshake

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// Inside TLS, the two ends of a new connection say this:
//
//	dialer                     acceptor
//	greeting             ->
//	                     <-    greeting
//	                     <-    directory            if the dialer needs it
//	directory            ->                         if the acceptor needs it
//	                     <-    one byte             once it has read that
//
// The acceptor always speaks last. Otherwise the dialer's Header, which may be sent outside TLS, could arrive together
// with earlier bytes and end up in the TLS session's buffer.

// maxDirectory is several times the size of the largest cluster's.
const maxDirectory = 32 << 20

// Local is what a handshake needs of the agent at this end.
type Local struct {
	// Greeting returns what the agent has to tell a peer, or the reason to refuse that.
	Greeting func(peer trust.Identity) (wire.Greeting, wire.Directory, error)
	// Met is called before the peer's greeting is answered.
	Met func(peer coflow.Host, incarnation uint64)
	// TakeDirectory is given a newer one that the peer has passed on, and must check it.
	TakeDirectory func(peer coflow.Host, encoded []byte)
}

// needsDirectory reports whether the author of g is to be sent the directory of the author of other.
func needsDirectory(g, other wire.Greeting) bool {
	return !g.Leased && other.Directory.After(g.Directory)
}

// greet exchanges greetings, and brings the end with the older directory up to date.
func (m *Conn) greet(local Local, side coflow.Side) error {
	ours, directory, err := local.Greeting(m.Peer)
	if err != nil {
		return err
	}
	theirs, protocol, err := exchangeGreetings(m.secure, side, ours, func(incarnation uint64) { local.Met(m.Peer.Host, incarnation) })
	if err != nil {
		return err
	}
	m.Protocol = protocol
	m.encrypt = ours.Encrypt || theirs.Encrypt
	m.Incarnation = theirs.Incarnation
	m.Life = theirs.Life
	switch {
	case needsDirectory(theirs, ours):
		return sendDirectory(m.secure, side, directory)
	case needsDirectory(ours, theirs):
		encoded, err := receiveDirectory(m.secure, side)
		if err != nil {
			return err
		}
		local.TakeDirectory(m.Peer.Host, encoded)
	}
	return nil
}

// exchangeGreetings also agrees on a protocol. It answers even a dialer with which it has none in common, so that both
// ends can say what is wrong. It calls met before it answers, so a dialer that has the answer is known to the acceptor.
func exchangeGreetings(
	secure io.ReadWriter, side coflow.Side, ours wire.Greeting, met func(incarnation uint64),
) (theirs wire.Greeting, _ compat.Protocol, err error) {
	if side == coflow.Egress {
		if _, err := secure.Write(ours.AppendFrame(nil)); err != nil {
			return theirs, 0, err
		}
	}
	protocol, err := theirs.ReadFrame(secure)
	if err == nil {
		met(theirs.Incarnation)
	}
	if side == coflow.Ingress && (err == nil || errors.Is(err, compat.ErrIncompatible)) {
		_, writeErr := secure.Write(ours.AppendFrame(nil))
		err = cmp.Or(err, writeErr)
	}
	return theirs, protocol, err
}

func sendDirectory(secure io.ReadWriter, side coflow.Side, d wire.Directory) error {
	encoded := d.Append(nil)
	_, err := secure.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	if err == nil && side == coflow.Egress {
		_, err = io.ReadFull(secure, make([]byte, 1))
	}
	return err
}

func receiveDirectory(secure io.ReadWriter, side coflow.Side) ([]byte, error) {
	var size uint32
	if err := binary.Read(secure, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > maxDirectory {
		return nil, fmt.Errorf("%w: a directory of %d bytes", wire.ErrMalformed, size)
	}
	encoded, err := io.ReadAll(io.LimitReader(secure, int64(size))) // Memory is allocated only as bytes arrive.
	if err == nil && len(encoded) < int(size) {
		err = io.ErrUnexpectedEOF
	}
	if err == nil && side == coflow.Ingress {
		_, err = secure.Write([]byte{0})
	}
	return encoded, err
}
