package config

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A PortRate is a tenant's minimum or cap, written like "5Gbps", "40%" or "0" for none.
type PortRate coflow.PortRate

func (p PortRate) String() string {
	if p.Part > 0 {
		return strconv.FormatFloat(100*p.Part, 'g', 12, 64) + "%"
	}
	return Rate(p.Rate).String()
}

// Set is the inverse of String.
func (p *PortRate) Set(text string) error {
	var parsed coflow.PortRate
	number, isPart := strings.CutSuffix(text, "%")
	if n, err := strconv.ParseFloat(number, 64); err == nil && (isPart || n == 0) {
		parsed.Part = n / 100
	} else if rate, ok := parseRate(text); ok {
		parsed.Rate = coflow.Rate(rate)
	} else {
		return fmt.Errorf("%q is not a rate%s: write it like 5Gbps or 40%%, or 0 for none", text, lackOfUnit(text))
	}
	*p = PortRate(parsed)
	return coflow.Bounds{Min: parsed}.Validate()
}

// Type names the value in a flag's help.
func (*PortRate) Type() string { return "rate" }

// MarshalText is String.
func (p PortRate) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText is Set.
func (p *PortRate) UnmarshalText(text []byte) error { return p.Set(string(text)) }

// UnmarshalTOML refuses a number without a unit, unless it is 0.
func (p *PortRate) UnmarshalTOML(raw []byte) error { return decodeAsText(raw, p) }
