package tunnel

import (
	"hash/crc32"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	addressPeriod = 100 * time.Millisecond
	// addressCount is 127.128.0.0/9 without its last address, which is for broadcasts. They last for over nine days.
	addressCount = 1<<23 - 1
)

// freshAddresses gives each tunnel an address and port that no earlier one has had. A program may dial its tunnel after that
// has closed, or its agent has died, and must then be refused rather than reach another tunnel's server.
//
// The IP address follows the kernel's clock, which outlives the agent, and each port is used once at each address.
// See journal/decisions/a-tunnels-address-is-its-identity.md.
type freshAddresses struct {
	startedIn period // An earlier agent may have used its address.

	mu      sync.Mutex
	current period
	used    map[int]bool // the ports of the current period
}

// A period is the number of addressPeriods since the boot.
type period int64

func periodNow() period { return period(clock.Now() / addressPeriod) }

// address returns the fallback on other systems than Linux, since they do not answer at all of 127/8.
func (p period) address(fallback netip.Addr) netip.Addr {
	if runtime.GOOS != "linux" {
		return fallback
	}
	n := p % addressCount
	return netip.AddrFrom4([4]byte{127, 128 + byte(n>>16), byte(n >> 8), byte(n)})
}

// listen lets the kernel choose ports until one is fresh, which is in the next period at the latest.
func (f *freshAddresses) listen(host string, fallback netip.Addr, bind func(netip.AddrPort) (net.Listener, error)) (net.Listener, error) {
	offset := period(crc32.ChecksumIEEE([]byte(host))) // This keeps the agents of one machine apart.
	f.mu.Lock()
	defer f.mu.Unlock()
	time.Sleep(time.Duration(f.startedIn+1)*addressPeriod - clock.Now())
	for {
		if now := periodNow(); now != f.current {
			f.current, f.used = now, map[int]bool{}
		}
		listener, err := bind(netip.AddrPortFrom((f.current + offset).address(fallback), 0))
		if err != nil {
			return nil, err
		}
		if port := listener.Addr().(*net.TCPAddr).Port; !f.used[port] {
			f.used[port] = true
			return listener, nil
		}
		listener.Close()
	}
}
