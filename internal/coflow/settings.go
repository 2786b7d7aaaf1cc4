package coflow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Policy is a rule for ordering flows.
type Policy uint8

// The policies. All but Default are baselines to compare with, and promise neither progress nor a share.
const (
	Default    Policy = iota // least attained service by busiest port and width, with a slice and allowances
	Fair                     // every flow gets the same, as under TCP
	Aalo                     // D-CLAS as the Aalo paper has it: the queues share a port by weight
	NCDRF                    // non-clairvoyant dominant resource fairness among coflows
	AaloStrict               // Aalo as it was released: the queues are served in strict priority
)

var policyNames = []string{"default", "fair", "aalo", "ncdrf", "aalo-strict"}

func (p Policy) String() string {
	if int(p) >= len(policyNames) {
		return fmt.Sprintf("policy(%d)", uint8(p))
	}
	return policyNames[p]
}

// IsAalo reports whether the policy has Aalo's queues, in which a coflow's score is all that it has sent.
func (p Policy) IsAalo() bool { return p == Aalo || p == AaloStrict }

// ParsePolicy is the inverse of String.
func ParsePolicy(name string) (Policy, error) {
	i := slices.Index(policyNames, name)
	if i < 0 {
		return 0, fmt.Errorf("unknown policy %q: use one of %s", name, strings.Join(policyNames, ", "))
	}
	return Policy(i), nil
}

// Settings are the cluster-wide knobs. The registry keeps them and every lease carries them.
type Settings struct {
	Policy Policy
	Slice  float64       // the part of every port that is reserved
	Scale  float64       // divides the byte thresholds, for running a workload on slower links
	Lease  time.Duration // a lease's lifetime
	Mode   Mode          // in a lease, that of its host
	// ShareLag is how far a tenant may fall behind its weighted share, in time of the port, before its large coflows go before
	// other tenants'. It is 0 for DefaultShareLag.
	ShareLag time.Duration
}

// DefaultShareLag leaves shuffles of up to about that length to least attained service. See journal/decisions/weights-that-divide.md.
const DefaultShareLag = time.Second

// Lag is the ShareLag in force.
func (s Settings) Lag() time.Duration { return cmp.Or(s.ShareLag, DefaultShareLag) }

// DefaultSettings serve every workload.
func DefaultSettings() Settings {
	return Settings{Slice: 0.1, Scale: 1, Lease: 2 * time.Second}
}

// Validate says what is wrong with the settings, if anything.
func (s Settings) Validate() error {
	switch {
	case int(s.Policy) >= len(policyNames):
		return fmt.Errorf("unknown policy %d: use one of %s", s.Policy, strings.Join(policyNames, ", "))
	case s.Mode > Observe:
		return fmt.Errorf("unknown mode %d: use enforce or observe", s.Mode)
	case !(s.Slice >= 0.01 && s.Slice <= 0.4):
		return fmt.Errorf("slice is %g: set it between 0.01 and 0.4", s.Slice)
	case !(s.Scale >= 0.01 && s.Scale <= 1e8):
		return fmt.Errorf("scale is %g: set it between 0.01 and 100000000, or to 1 outside tests", s.Scale)
	case s.Lease < time.Second || s.Lease > time.Minute:
		return fmt.Errorf("lease lifetime is %v: set it between 1s and 1m, well over a failover", s.Lease)
	case s.Lag() < 100*time.Millisecond || s.Lag() > time.Hour:
		return fmt.Errorf("the share lag is %v: set it between 100ms and 1h, or to 0 for %v", s.ShareLag, DefaultShareLag)
	}
	return nil
}
