package machine

// A host's aliases are its further IP addresses. A server's agent knows by them that the client's bills a connection.

import (
	"net/netip"
	"slices"
	"strings"
)

// maxAliases bounds those of one host, since every agent holds them all.
const maxAliases = 32

// JoinAliases writes the lowest in order, with spaces between them.
func JoinAliases(addresses []netip.Addr) string {
	var texts []string
	for _, address := range slices.Compact(slices.SortedFunc(slices.Values(addresses), netip.Addr.Compare)) {
		texts = append(texts, address.WithZone("").String())
	}
	return strings.Join(texts[:min(len(texts), maxAliases)], " ")
}

// SplitAliases leaves out whatever is no address.
func SplitAliases(aliases string) (addresses []netip.Addr) {
	for text := range strings.FieldsSeq(aliases) {
		if address, err := netip.ParseAddr(text); err == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
