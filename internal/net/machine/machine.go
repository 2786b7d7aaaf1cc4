// Package machine gives each IP address and DNS name one spelling, so that they can be compared.
// See journal/decisions/reading-what-people-write.md.
package machine

import (
	"net"
	"net/netip"
	"strings"
)

// IP parses an address in any of its forms: in brackets, with a zone, or IPv4 mapped into IPv6. The zone is dropped, since
// it names an interface of whoever wrote it.
func IP(host string) (_ netip.Addr, isIP bool) {
	ip, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(host, "["), "]"))
	return ip.WithZone("").Unmap(), err == nil
}

// Canonical returns the spelling by which to compare an IP address or a DNS name. It is not for dialling.
func Canonical(host string) string {
	if ip, isIP := IP(host); isIP {
		return ip.String()
	}
	return strings.ToLower(strings.TrimSuffix(host, "."))
}

// Of returns the Canonical host of an address that is written HOST:PORT.
func Of(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return Canonical(host)
}

// WithPort is Canonical for an address that is written HOST:PORT. Any other text stays as it is.
func WithPort(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return address
	}
	return net.JoinHostPort(Canonical(host), port)
}

// SameAddress reports whether two addresses that are written HOST:PORT differ at most in spelling.
func SameAddress(a, b string) bool { return a == b || WithPort(a) == WithPort(b) }

// IsLoopback reports whether a host means this machine wherever it is used.
func IsLoopback(host string) bool {
	ip, _ := IP(host)
	return ip.IsLoopback() || Canonical(host) == "localhost"
}

// AgentPort is where agents listen by default.
const AgentPort = 7403
