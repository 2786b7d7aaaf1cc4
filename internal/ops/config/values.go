package config

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A Rate is a coflow.Rate written in bits a second, as in "25Gbps". It serves as a flag's value too.
type Rate coflow.Rate

// The range of a port's capacity.
const (
	minCapacity = Rate(coflow.Mbps / 10)
	maxCapacity = Rate(coflow.Mbps * 1e7)
)

var rateUnits = []struct {
	suffix string
	size   coflow.Rate
}{{"Tbps", coflow.Mbps * 1e6}, {"Gbps", coflow.Mbps * 1e3}, {"Mbps", coflow.Mbps}, {"Kbps", coflow.Mbps / 1e3}}

// Mbps is the rate of n megabits a second.
func Mbps(n float64) Rate { return Rate(coflow.Rate(n) * coflow.Mbps) }

// Mbps is r in megabits a second.
func (r Rate) Mbps() float64 { return float64(coflow.Rate(r) / coflow.Mbps) }

func (r Rate) String() string {
	if r == 0 {
		return "0"
	}
	unit := rateUnits[0]
	for _, unit = range rateUnits {
		if coflow.Rate(r) >= unit.size {
			break
		}
	}
	return strconv.FormatFloat(float64(r)/float64(unit.size), 'f', -1, 64) + unit.suffix
}

// Set parses a port's capacity.
func (r *Rate) Set(text string) error {
	parsed, ok := parseRate(text)
	if !ok {
		return fmt.Errorf("%q is not a rate%s: write it like 25Gbps or 100Mbps", text, lackOfUnit(text))
	}
	*r = parsed
	return r.check()
}

func parseRate(text string) (Rate, bool) {
	for _, unit := range rateUnits {
		if number, ok := strings.CutSuffix(text, unit.suffix); ok {
			if n, err := strconv.ParseFloat(strings.TrimSpace(number), 64); err == nil {
				return Rate(n * float64(unit.size)), true
			}
		}
	}
	return 0, false
}

// lackOfUnit names that cause, if the text is a bare number.
func lackOfUnit(text string) string {
	if _, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64); err != nil {
		return ""
	}
	return ", as it has no unit"
}

func (r Rate) check() error {
	if !(r >= minCapacity && r <= maxCapacity) {
		return fmt.Errorf("capacity is %v: set it between %v and %v", r, minCapacity, maxCapacity)
	}
	return nil
}

// Type names the value in a flag's help.
func (*Rate) Type() string { return "rate" }

// MarshalText is String.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is Set.
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// A Duration is written like "2s".
type Duration time.Duration

// MarshalText writes the duration with its unit.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText reads a duration with its unit.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a duration%s: write it like 2s or 10m", text, lackOfUnit(string(text)))
	}
	*d = Duration(parsed)
	return nil
}

// A Policy is a coflow.Policy written by name.
type Policy coflow.Policy

// MarshalText writes the policy's name.
func (p Policy) MarshalText() ([]byte, error) { return []byte(coflow.Policy(p).String()), nil }

// UnmarshalText reads a policy's name.
func (p *Policy) UnmarshalText(text []byte) error {
	parsed, err := coflow.ParsePolicy(string(text))
	*p = Policy(parsed)
	return err
}

// A Mode is a coflow.Mode written by name.
type Mode coflow.Mode

// MarshalText writes the mode's name.
func (m Mode) MarshalText() ([]byte, error) { return []byte(coflow.Mode(m).String()), nil }

// UnmarshalText reads a mode's name.
func (m *Mode) UnmarshalText(text []byte) error {
	parsed, err := coflow.ParseMode(string(text))
	*m = Mode(parsed)
	return err
}

// Ports is a set of TCP ports.
type Ports []PortRange

// Contains reports whether port is in the set.
func (p Ports) Contains(port uint16) bool {
	return slices.ContainsFunc(p, func(r PortRange) bool { return r.First <= port && port <= r.Last })
}

// RangeOf returns the first range that has a port, or else one of just that port.
func (p Ports) RangeOf(port uint16) PortRange {
	for _, r := range p {
		if r.First <= port && port <= r.Last {
			return r
		}
	}
	return PortRange{port, port}
}

// Set adds ranges that are separated by commas, so that Ports serves as a flag's value.
func (p *Ports) Set(text string) error {
	for part := range strings.SplitSeq(text, ",") {
		var r PortRange
		if err := r.UnmarshalText([]byte(part)); err != nil {
			return err
		}
		*p = append(*p, r)
	}
	return nil
}

func (p Ports) String() string {
	parts := make([]string, len(p))
	for i, r := range p {
		parts[i] = r.String()
	}
	return strings.Join(parts, ",")
}

// Type names the value in a flag's help.
func (*Ports) Type() string { return "ports" }

// A PortRange is written "7337" or "40000-40100", and includes both ends.
type PortRange struct{ First, Last uint16 }

func (r PortRange) String() string {
	if r.First == r.Last {
		return fmt.Sprint(r.First)
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// MarshalText writes the range.
func (r PortRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a range.
func (r *PortRange) UnmarshalText(text []byte) error {
	from, to, isRange := strings.Cut(string(text), "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.ParseUint(from, 10, 16)
	last, badLast := strconv.ParseUint(to, 10, 16)
	if badFirst != nil || badLast != nil || first == 0 || last < first {
		return fmt.Errorf("%q is not a range of ports: write it like 7337 or 40000-40100", text)
	}
	*r = PortRange{uint16(first), uint16(last)}
	return nil
}
