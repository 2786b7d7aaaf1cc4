package external_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// expectNotExternal has a download pass, and then one of etl's from the store, which alone may be billed.
func (b *testbed) expectNotExternal(other, fromStore *client) {
	b.Helper()
	b.check(other.get(500 * coflow.KB))
	b.moved.Store(0)
	b.check(fromStore.get(100 * coflow.KB))
	b.expectUsage("etl")
}

// ZW11.
func TestAnEntryOfIPv6HoldsNoIPv4(t *testing.T) {
	b := newTestbed(t, setup{edit: func(c *config.Cluster) { c.InPlace.External = destinations("[::/0]:443") }})
	for _, host := range []int{0, storeHost} {
		b.run(host, "ip", "address", "add", fmt.Sprintf("fd00::%d/64", host+1), "dev", netns.Interface, "nodad")
	}
	b.expectNotExternal(b.client(etl), b.clientIn(b.on(0), etl, netip.MustParseAddrPort("[fd00::3]:443")))
}

// ZW3. Each host took the other for a store, and both billed the bytes.
func TestAHostsSecondAddressIsNotExternal(t *testing.T) {
	b := newTestbed(t, setup{hasPeer: true, isPlain: true})
	b.list(lowCap, "10.99.0.0/16")
	for host := range 2 {
		b.run(host, "ip", "address", "add", fmt.Sprintf("10.99.0.%d/16", host+1), "dev", netns.Interface)
	}
	b.serve(b.on(1), storePort)
	b.expectNoStall(func() error {
		b.clientIn(b.on(0), etl, netip.MustParseAddrPort("10.99.0.2:443")).awaitFree(3 * lowCap)
		return nil
	})
}

// ZW4. A server of the test's stands in for another coordinator, on the agent's machine.
func TestCallsToACoordinatorOnTheHostAreNotExternal(t *testing.T) {
	const port = 7410
	b := newTestbed(t, setup{edit: func(c *config.Cluster) { c.InPlace.External[0].Ports = config.PortRange{First: 1, Last: 65535} }})
	restart := b.killAgent()
	beside := fmt.Sprintf("\n[[coordinators]]\nname = 'beside'\napi = '%[1]v:%d'\nraft = '%[1]v:7411'\nagents = '%[1]v:7412'\n", b.network.Addr(0), port)
	file := filepath.Join(b.Layout.Host(cluster.HostName(0)), config.FileName)
	b.check(os.WriteFile(file, append(must(os.ReadFile(file)), beside...), 0o644))
	restart()
	b.serve(b.on(0), port)
	b.expectNotExternal(b.clientIn(b.on(storeHost), etl, netip.AddrPortFrom(b.network.Addr(0), port)), b.client(etl))
}

// ZW20. The socket's own route is that of the address which it has dialled.
func TestATranslatedConnectionIsBilledWhateverItsRoute(t *testing.T) {
	testenv.Need(t, "nft")
	b := newTestbed(t, setup{})
	b.run(0, "sh", "-ec", fmt.Sprintf(`ip link add other type veth peer name end; ip link set other up; ip link set end up
		ip route add 10.96.0.0/16 dev other src %v
		nft 'add table ip t; add chain ip t out { type nat hook output priority -100; }; add rule ip t out ip daddr 10.96.0.9 dnat to %v'`,
		b.network.Addr(0), b.storeAddress.Addr()))
	b.check(b.clientIn(b.on(0), etl, netip.MustParseAddrPort("10.96.0.9:443")).get(coflow.MB))
	b.expectUsage("etl")
}
