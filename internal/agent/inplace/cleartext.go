package inplace

import (
	"errors"
	"fmt"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
)

// errEncrypts ends a refusal after which the other host resets a claimed connection.
var errEncrypts = errors.New("which has encrypt_payload")

// checkClearText refuses a claim on a host that has encrypt_payload, since no agent can encrypt a program's own connection.
// Both hosts check. The tuple is as the claiming host sees it.
//
// The doctor's test connection has no payload. A block's is refused all the same, since it asks whether blocks may go in place.
// A connection that nobody claims was never entrusted to the agents, and would be as readable without them.
func (s *Service) checkClearText(m membership, t clamp.Tuple) error {
	isDoctors := !m.Reserved && t.Peer.Port() == s.node.InPlace.Probe()
	if !s.node.EncryptPayload || m.isUnclaimed() || isDoctors {
		return nil
	}
	return s.refuseClearText()
}

func (s *Service) refuseClearText() error {
	return fmt.Errorf("%w on %s, %w", ErrUnavailable, s.node.Self.Name, errEncrypts)
}
