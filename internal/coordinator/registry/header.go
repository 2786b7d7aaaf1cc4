package registry

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// Every command and snapshot is one byte that gives its protocol, and then a message of package storev1 or a packed
// command (encoding_packed.go). A member that meets a newer protocol than its own halts, because it would otherwise skip the
// fields that it does not know, and come to differ from the others.
// Older data stays readable for good, since backups may be of any age.

// firstInProtobuf is the oldest protocol whose data is a message of package storev1.
const firstInProtobuf compat.Protocol = 3

// WrittenIn returns the protocol of a command or a snapshot, which must not be empty.
func WrittenIn(data []byte) compat.Protocol { return compat.Protocol(data[0]) }

// Protocol returns the protocol by whose rules the next entry is applied. Only a Configure raises it, so an old log
// replays as it did when it was written, whatever this build speaks.
func (s *Setup) Protocol() compat.Protocol { return max(s.protocol, compat.OldestStored) }

func appendHeader(dst []byte, protocol compat.Protocol) []byte {
	return append(dst, byte(protocol))
}

func cutHeader(data []byte) (body []byte, err error) {
	if len(data) == 0 {
		return nil, errMalformed
	}
	protocol := WrittenIn(data)
	switch {
	case protocol > compat.Newest:
		return nil, fmt.Errorf("registry data has version %d, and this build reads up to version %d: upgrade it", protocol, compat.Newest)
	case protocol < firstInProtobuf:
		return nil, fmt.Errorf("registry data has version %d, which this build does not read: run the release that wrote it", protocol)
	}
	return data[1:], nil
}
