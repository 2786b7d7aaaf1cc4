package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Inside TLS, the two ends of a new connection say this:
//
//	caller                     callee
//	protocol, greeting   ->
//	                     <-    protocol, greeting
//	                     <-    directory            if the caller needs it
//	directory            ->                         if the callee needs it
//	                     <-    one byte             once it has read that
//
// The callee always speaks last. Otherwise the caller's purpose could arrive with earlier bytes, and be swallowed by TLS.

// maxDirectory is several times the size of the largest cluster's.
const maxDirectory = 32 << 20

var errIncompatible = errors.New("incompatible peer")

// A greeting is what an agent says of itself. Its fields go on the wire as they stand.
type greeting struct {
	Encrypt     bool // it wants payload encrypted
	Leased      bool // a leader keeps its directory current
	Directory   wire.Version
	Incarnation uint64
}

// needsDirectoryOf reports whether the author of g is to be sent the directory of the author of other.
func (g greeting) needsDirectoryOf(other greeting) bool {
	return !g.Leased && other.Directory.After(g.Directory)
}

// greet exchanges greetings, and brings the end with the older directory up to date.
func (a *Agent) greet(m *meeting, side coflow.Side) error {
	a.mu.Lock()
	directory := a.directory.Directory
	ours := greeting{Encrypt: a.node.EncryptPayload, Leased: a.core.Leased(), Directory: directory.Version, Incarnation: a.incarnation}
	err := a.directory.checkRevoked(m.peer)
	a.mu.Unlock()
	if err != nil {
		return err
	}
	theirs, err := exchangeGreetings(m.secure, side, ours)
	if err != nil {
		return err
	}
	m.encrypt = ours.Encrypt || theirs.Encrypt
	m.incarnation = theirs.Incarnation
	a.dropOutlived(m.peer.Host, m.incarnation)
	switch {
	case theirs.needsDirectoryOf(ours):
		return sendDirectory(m.secure, side, directory)
	case ours.needsDirectoryOf(theirs):
		encoded, err := receiveDirectory(m.secure, side)
		if err != nil {
			return err
		}
		a.takePeersDirectory(m.peer.Host, encoded)
	}
	return nil
}

// exchangeGreetings answers even a caller of another protocol, so that both ends can say what is wrong.
func exchangeGreetings(secure io.ReadWriter, side coflow.Side, ours greeting) (theirs greeting, err error) {
	said, err := binary.Append([]byte{wire.PeerVersion}, binary.LittleEndian, ours)
	if err == nil && side == coflow.Egress {
		_, err = secure.Write(said)
	}
	var protocol [1]byte
	if err == nil {
		_, err = io.ReadFull(secure, protocol[:])
	}
	compatible := protocol[0] == wire.PeerVersion
	if err == nil && compatible {
		err = binary.Read(secure, binary.LittleEndian, &theirs)
	}
	if err == nil && side == coflow.Ingress {
		_, err = secure.Write(said)
	}
	if err == nil && !compatible {
		err = fmt.Errorf("%w: it speaks protocol %d and this agent %d; upgrade the older one", errIncompatible, protocol[0], wire.PeerVersion)
	}
	return theirs, err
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
	encoded, err := io.ReadAll(io.LimitReader(secure, int64(size))) // which allocates only as bytes arrive
	if err == nil && len(encoded) < int(size) {
		err = io.ErrUnexpectedEOF
	}
	if err == nil && side == coflow.Ingress {
		_, err = secure.Write([]byte{0})
	}
	return encoded, err
}
