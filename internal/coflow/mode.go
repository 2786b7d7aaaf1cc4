package coflow

import "fmt"

// A Mode says whether a host's gates hold traffic back. The zero Mode is unset: a host then follows the cluster, and
// the cluster enforces.
type Mode uint8

// The modes.
const (
	Enforce Mode = iota + 1
	Observe      // Flows are counted and reported as usual, and none waits for its turn.
)

// NeedEnforcement names the promises that are suspended on a host that observes.
var NeedEnforcement = []string{"port_capacity", "floor", "progress", "tenant_share"}

func (m Mode) String() string {
	if m == Observe {
		return "observe"
	}
	return "enforce"
}

// ParseMode is the inverse of String.
func ParseMode(name string) (Mode, error) {
	for _, m := range []Mode{Enforce, Observe} {
		if name == m.String() {
			return m, nil
		}
	}
	return 0, fmt.Errorf("unknown mode %q: use enforce or observe", name)
}

// On returns the settings as they apply on a host that has a mode of its own, or none.
func (s Settings) On(host Mode) Settings {
	if host != 0 {
		s.Mode = host
	}
	return s
}
