package config

// The servers that have no agent are listed by address and port, in an agent's file or in the cluster's policy.

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
)

// The kernel's table holds no more than these.
const (
	maxDestinations  = 1000
	maxRangesAtOneIP = 8
)

// A Destination is written "10.9.0.0/16:443", "10.9.0.7:9000-9010" or "[2001:db8::/32]:443". Without ports it has them all.
type Destination struct {
	Prefix netip.Prefix
	Ports  PortRange
}

var allPorts = PortRange{1, math.MaxUint16}

func (d Destination) String() string {
	switch {
	case d.Ports == allPorts:
		return d.Prefix.String()
	case d.Prefix.Addr().Is6():
		return fmt.Sprintf("[%v]:%v", d.Prefix, d.Ports)
	}
	return fmt.Sprintf("%v:%v", d.Prefix, d.Ports)
}

// MarshalText writes the destination.
func (d Destination) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads a destination.
func (d *Destination) UnmarshalText(text []byte) error {
	addresses, ports, hasPorts := string(text), "", false
	if inner, isBracketed := strings.CutPrefix(addresses, "["); isBracketed {
		addresses, ports, hasPorts = strings.Cut(inner, "]:")
		if !hasPorts {
			addresses = string(text)
		}
	} else if strings.Count(addresses, ":") == 1 {
		addresses, ports, hasPorts = strings.Cut(addresses, ":")
	}
	prefix, err := netip.ParsePrefix(addresses)
	if address, notOne := netip.ParseAddr(addresses); notOne == nil && address.Zone() == "" {
		prefix, err = netip.PrefixFrom(address, address.BitLen()), nil
	}
	switch {
	case err != nil || prefix.Addr().Is4In6():
		return fmt.Errorf("%.80q is not an address or a network with its ports: write it like 10.9.0.0/16:443 or [2001:db8::/32]:443", text)
	case prefix != prefix.Masked():
		return fmt.Errorf("%q has bits beyond its network's: write %v, or give one address without a length", text, prefix.Masked())
	}
	*d = Destination{prefix, allPorts}
	if hasPorts {
		return d.Ports.UnmarshalText([]byte(ports))
	}
	return nil
}

// Destinations is a set of them.
type Destinations []Destination

// With returns both sets' members, sorted, and each only once.
func (all Destinations) With(more Destinations) Destinations {
	both := slices.Concat(all, more)
	slices.SortFunc(both, func(a, b Destination) int {
		return cmp.Or(a.Prefix.Compare(b.Prefix), cmp.Compare(a.Ports.First, b.Ports.First), cmp.Compare(a.Ports.Last, b.Ports.Last))
	})
	return slices.Compact(both)
}

// Strings writes each of them.
func (all Destinations) Strings() (texts []string) {
	for _, d := range all {
		texts = append(texts, d.String())
	}
	return texts
}

// String names the first few.
func (all Destinations) String() string { return FirstFew(all.Strings()) }

// FirstFew shortens a list of destinations for one line.
func FirstFew(texts []string) string {
	const shown = 4
	if len(texts) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(texts[:shown], ", "), len(texts)-shown)
	}
	return strings.Join(texts, ", ")
}

// PortsAt returns the ports that are listed for all of a network's addresses, in as few ranges as possible.
func (all Destinations) PortsAt(p netip.Prefix) (merged Ports) {
	var ranges Ports
	for _, d := range all {
		if d.Prefix.Bits() <= p.Bits() && d.Prefix.Contains(p.Addr()) {
			ranges = append(ranges, d.Ports)
		}
	}
	slices.SortFunc(ranges, func(a, b PortRange) int { return cmp.Compare(a.First, b.First) })
	for _, r := range ranges {
		if n := len(merged); n > 0 && r.First-1 <= merged[n-1].Last {
			merged[n-1].Last = max(merged[n-1].Last, r.Last)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// Check says why the kernel could not hold the set, if it could not.
func (all Destinations) Check() error {
	if len(all) > maxDestinations {
		return fmt.Errorf("there are %d destinations, and may be %d: list wider networks", len(all), maxDestinations)
	}
	for _, d := range all {
		if n := len(all.PortsAt(d.Prefix)); n > maxRangesAtOneIP {
			return fmt.Errorf("%v has %d ranges of ports, and may have %d: list wider ones", d.Prefix, n, maxRangesAtOneIP)
		}
	}
	return nil
}
