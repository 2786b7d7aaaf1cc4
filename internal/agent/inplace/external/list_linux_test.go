package external_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/cilium/ebpf"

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

// pinned opens one of a host's maps.
func (b *testbed) pinned(host int, name string) *ebpf.Map {
	m := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(host)), name), nil))
	b.Cleanup(func() { m.Close() })
	return m
}

// addAliases gives both hosts a second address, and waits until their kernels know those and the list.
func (b *testbed) addAliases() (aliases [2]netip.Addr) {
	for host := range aliases {
		aliases[host] = netip.AddrFrom4([4]byte{198, 18, 0, byte(host + 1)}) // The testbeds take their own networks from 10.0.0.0/8.
		b.run(host, "ip", "address", "add", fmt.Sprint(aliases[host], "/16"), "dev", netns.Interface)
	}
	for host := range aliases {
		known, other := b.pinned(host, "cluster"), aliases[1-host].As16()
		b.await("a host knew the other's second address", func() bool {
			var key []byte
			for entries := known.Iterate(); entries.Next(&key, new([]byte)); {
				if bytes.HasPrefix(key, other[:]) {
					return len(must(must(b.Caller(host)).InPlace(b.ctx)).Diagnosis.External) > 0
				}
			}
			return false
		})
	}
	return aliases
}

// In ZW3, each host took the other for a store, and both billed the bytes. In XD1, neither did.
func TestAStoreOnAHostsSecondAddressIsHeldAndBilledOnce(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		entry                        string
		isFromAgent, hasEmptyBacklog bool
	}{
		"both ends are listed":               {entry: "198.18.0.0/16"},
		"its listener has no backlog":        {entry: "198.18.0.0/16", hasEmptyBacklog: true},
		"only the store's port is listed":    {entry: "198.18.0.0/16:443"},
		"the client has its agent's address": {entry: "198.18.0.0/16", isFromAgent: true},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, setup{hasPeer: true, edit: func(file *config.Cluster) { file.InPlace.External = destinations(c.entry) }})
			store := b.addAliases()[1]
			if c.isFromAgent {
				b.run(0, "ip", "route", "add", store.String(), "dev", netns.Interface, "src", b.network.Addr(0).String())
			}
			if c.hasEmptyBacklog {
				b.run(1, "sh", "-ec", "echo 0 >/proc/sys/net/core/somaxconn")
			}
			b.serve(b.on(1), storePort)
			b.clientIn(b.on(0), etl, netip.AddrPortFrom(store, storePort)).expectHeld(1, coflow.MB, b.capacity)
			b.expectUsage("etl")
		})
	}
}

// The client's host leaves out an agent's address, so the bill is the server's to make.
func TestAConnectionFromAListedSecondAddressIsBilledOnce(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{hasPeer: true, edit: func(c *config.Cluster) { c.InPlace.External = destinations("198.18.0.0/16") }})
	source, server := b.addAliases()[0], netip.AddrPortFrom(b.network.Addr(1), storePort)
	b.run(0, "ip", "route", "add", server.Addr().String(), "dev", netns.Interface, "src", source.String())
	b.serve(b.on(1), storePort)
	b.check(b.clientIn(b.on(0), etl, server).get(coflow.MB))
	b.expectUsage(cluster.DefaultTenant)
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
