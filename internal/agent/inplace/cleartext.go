package inplace

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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

// podsLink is among the pins, and points at the pattern by which their agent found pods.
const podsLink = "namespaces"

func rememberPods(pins, pattern string) {
	link := filepath.Join(pins, podsLink)
	_ = os.Remove(link)
	_ = os.Symlink(pattern, link) // It fails for no pattern. endClearClaims tells of the pods that it cannot find.
}

// endClearClaims ends the connections that the last agent had claims on, for one that has traded in_place for encrypt_payload.
// Their other hosts may have done the same, and then nobody else would.
func (s *Service) endClearClaims(pins string) error {
	pods, _ := os.Readlink(filepath.Join(pins, podsLink))
	kernel, err := clamp.Open(pins, nil, pods)
	if err != nil {
		return err
	}
	defer kernel.Close()
	claimed := map[uint32]bool{}
	for _, text := range kernel.Notes() {
		var saved savedClaim
		if json.Unmarshal(text, &saved) == nil && saved.Loss == "" && !saved.Closed && !saved.isUnclaimed() {
			claimed[saved.Slot] = true
		}
	}
	left := kernel.Dropped()
	for _, conn := range kernel.FindAll() {
		if claimed[conn.Number] {
			conn.Destroy()
			if conn.IsOutOfSight() || !conn.State().Has(clamp.Gone) {
				left++
			}
		}
	}
	if left > 0 {
		return fmt.Errorf("up to %d are out of reach", left)
	}
	return nil
}
