//go:build !linux

package clamp

import "net/netip"

type natTable struct{}

func (*natTable) open()  {}
func (*natTable) close() {}

func (*natTable) find(_, _ netip.AddrPort) (inner, outer Tuple) { return inner, outer }
