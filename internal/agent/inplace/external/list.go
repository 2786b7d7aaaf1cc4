package external

// The kernel looks an address up by its longest prefix, and finds the ranges of ports that are listed there. So each prefix also
// has the ranges of all shorter ones that cover it.

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// IPv4 has its mapped form in the same table, where an entry for all of it keeps any wider one of IPv6 from covering it.
var (
	allOfIPv4 = netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	noPorts   = config.Ports{{First: 1, Last: 0}}
)

// SetList replaces the addresses that count as external. A connection that both lists have is never let go in between.
func (k *Kernel) SetList(list config.Destinations) error {
	if err := list.Check(); err != nil {
		return err
	}
	trie, wanted := k.loaded.Maps["external_list"], map[bpfPrefix]bool{}
	prefixes := []netip.Prefix{allOfIPv4}
	for _, d := range list {
		prefixes = append(prefixes, d.Prefix)
	}
	for _, prefix := range prefixes {
		var value bpfPortRanges
		ranges := list.PortsAt(prefix)
		if len(ranges) == 0 {
			ranges = noPorts
		}
		for i := range value.First {
			r := ranges[min(i, len(ranges)-1)]
			value.First[i], value.Last[i] = r.First, r.Last
		}
		wanted[keyOf(prefix)] = true
		if err := trie.Put(keyOf(prefix), value); err != nil {
			return err
		}
	}
	var stale []bpfPrefix
	var key bpfPrefix
	var value bpfPortRanges
	old := trie.Iterate()
	for old.Next(&key, &value) {
		if !wanted[key] {
			stale = append(stale, key)
		}
	}
	err := old.Err()
	for _, key := range stale {
		err = errors.Join(err, trie.Delete(key))
	}
	return err
}

// keyOf gives an IPv4 prefix its mapped form.
func keyOf(p netip.Prefix) bpfPrefix {
	key, address := bpfPrefix{Length: uint32(p.Bits() + 128 - p.Addr().BitLen())}, p.Addr().As16()
	for i := range key.Address {
		key.Address[i] = binary.NativeEndian.Uint32(address[4*i:])
	}
	return key
}
