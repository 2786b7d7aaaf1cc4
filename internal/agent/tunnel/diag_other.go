//go:build !linux

package tunnel

import (
	"errors"
	"net/netip"
)

func userOf(_, _ netip.AddrPort) (uint32, error) {
	return 0, errors.New("only Linux tells which user connected: open the tunnel to any user")
}

func hasUnread(_, _ netip.AddrPort) bool { return false }

func hasYetToRead(_, _ netip.AddrPort, _ uint64) bool { return false }
