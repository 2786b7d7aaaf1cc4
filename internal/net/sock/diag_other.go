//go:build !linux

package sock

import "net/netip"

func listenerAt(netip.AddrPort) (portHolder, error) { return portHolder{}, errNotLinux }
