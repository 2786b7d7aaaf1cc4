package inplace

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
)

var errOlder = errors.New("they were opened before the agent's programs were loaded, and are scheduled from now on")

// interceptOlder takes up the connections to listed ports that this host had opened before it had the programs, as at boot.
// So it does with those that another release's programs have held.
func (s *Service) interceptOlder() {
	dialled, err := dialledConnections()
	if err != nil {
		s.log.Warn("cannot list the sockets, so older connections may run unscheduled", "error", err)
	}
	misses := s.kernel.Misses() // The list has newer connections too, which must not count twice.
	defer s.attendTo(misses)
	s.agent.WithLock(func() {
		for _, m := range misses {
			s.newer[m.Tuple] = true
		}
	})
	var taken uint64
	for _, m := range dialled {
		if !s.node.InPlace.UnclaimedPorts.Contains(m.Peer.Port()) || !s.locator.isListed(m) {
			continue
		}
		s.agent.WithLock(func() {
			if s.newer[m.Tuple] {
				return
			}
			isNew, err := s.adoptUnclaimed(m)
			if obstructed, found := errors.AsType[obstruction](err); found {
				s.countEscape(m.Tuple, obstructed.cause)
			} else if isNew {
				taken++
			}
		})
	}
	s.agent.WithLock(func() {
		s.newer = nil
		s.reportEscapes(taken-min(taken, uint64(s.kernel.Dropped())), errOlder) // Those have been counted.
	})
}

// dialledConnections returns the open and half-closed ones whose own port has no listener.
func dialledConnections() (dialled []clamp.Miss, err error) {
	const established, finWait1, finWait2, closeWait, lastAck, listening = 1, 4, 5, 8, 9, 10
	proc, err := procfs.NewFS("/proc/thread-self") // The first thread may be in a pod's namespace.
	if err != nil {
		return nil, err
	}
	//lint:ignore SA1019 Netlink would be faster, but this runs once in each boot.
	sockets, err := proc.NetTCP()
	//lint:ignore SA1019 The same goes for this.
	more, err6 := proc.NetTCP6()
	if !errors.Is(err6, os.ErrNotExist) {
		err = errors.Join(err, err6)
	}
	if err != nil {
		return nil, err
	}
	sockets = append(sockets, more...)
	serves := map[uint64]bool{}
	for _, s := range sockets {
		serves[s.LocalPort] = serves[s.LocalPort] || s.St == listening
	}
	address := func(ip net.IP, port uint64) netip.AddrPort {
		a, _ := netip.AddrFromSlice(ip) // The library has checked its length.
		return netip.AddrPortFrom(a.Unmap(), uint16(port))
	}
	for _, s := range sockets {
		if slices.Contains([]uint64{established, finWait1, finWait2, closeWait, lastAck}, s.St) && !serves[s.LocalPort] {
			t := clamp.Tuple{Local: address(s.LocalAddr, s.LocalPort), Peer: address(s.RemAddr, s.RemPort)}
			dialled = append(dialled, clamp.Miss{Tuple: t, User: uint32(s.UID)})
		}
	}
	return dialled, nil
}
