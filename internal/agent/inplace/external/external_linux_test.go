package external_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// promised is the part of its capacity that a port may carry.
const promised = 1.05

// expectHeld has some connections move a size each, down and then up, and no faster than a rate. Each may begin with a window that it has not paid for yet.
func (c *client) expectHeld(connections int, size coflow.Bytes, rate coflow.Rate) {
	c.Helper()
	const unpaid = 100 * coflow.KB
	least := (promised * rate).Time(coflow.Bytes(connections)*size - unpaid)
	for name, call := range map[string]func(coflow.Bytes) error{"download": c.get, "upload": c.put} {
		if took := c.together(connections, func() error { return call(size) }); took < least {
			c.Errorf("the %s took %v, want at least %v", name, took, least)
		}
	}
}

// awaitFree waits until a download and an upload have each beaten a rate that the agent would not allow.
func (c *client) awaitFree(rate coflow.Rate) {
	c.Helper()
	const size = coflow.MB
	for _, call := range []func(coflow.Bytes) error{c.get, c.put} {
		c.await("the connection ran free", func() bool { return c.together(1, func() error { return call(size) }) < rate.Time(size) || c.Failed() })
	}
}

// expectUsage waits until a tenant, and no other, has been billed what the clients' sockets have moved. A closing connection adds a few bytes.
func (b *testbed) expectUsage(tenant string) {
	b.Helper()
	moved, billed := b.moved.Load(), int64(0)
	b.await(fmt.Sprintf("%d bytes were billed", moved), func() bool {
		answer, _ := b.Admin.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})
		billed = 0
		for _, row := range answer.GetRows() {
			billed += int64(row.Bytes)
			if row.Tenant != tenant {
				b.Fatalf("%v is not the bill of %s", row, tenant)
			}
		}
		return billed >= moved-moved/1000
	})
	if billed > moved+moved/1000 {
		b.Errorf("%d bytes have moved, and %d are billed", moved, billed)
	}
}

func TestHTTPSIsHeldBothWaysAndBilled(t *testing.T) {
	b := newTestbed(t, setup{})
	b.client(etl).expectHeld(4, coflow.MB, b.capacity)
	b.expectUsage("etl")
}

func TestADistantStoreIsHeld(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, congestion := range []string{"cubic", "bbr"} {
		t.Run(congestion, func(t *testing.T) {
			b := newTestbed(t, setup{roundTrip: 20 * time.Millisecond, links: netns.Config{Congestion: congestion}})
			b.client(etl).expectHeld(4, 3*coflow.MB, b.capacity)
			b.expectUsage("etl")
		})
	}
}

func TestIPv6IsHeld(t *testing.T) {
	b := newTestbed(t, setup{edit: func(c *config.Cluster) { c.InPlace.External = destinations("[fd00::/64]:400-500") }})
	for _, host := range []int{0, storeHost} {
		b.run(host, "ip", "address", "add", fmt.Sprintf("fd00::%d/64", host+1), "dev", netns.Interface, "nodad")
	}
	b.clientIn(b.on(0), etl, netip.MustParseAddrPort("[fd00::3]:443")).expectHeld(2, coflow.MB, b.capacity)
	b.expectUsage("etl")
}

// An earlier prototype counted idle connections' windows against the port, which left it no room for the busy ones.
func TestHundredsOfPooledConnectionsAllGoOn(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{})
	pool := make(chan *client, 300)
	for range cap(pool) {
		pool <- b.client(etl)
	}
	fetch := func() error {
		c := <-pool
		defer func() { pool <- c }()
		return c.get(30 * coflow.KB)
	}
	for range cap(pool) / 10 {
		b.together(10, fetch)
	}
	b.client(etl).expectHeld(1, 3*coflow.MB, b.capacity)
	b.together(cap(pool), fetch)
	discards := int64(0) // Go's client closes a sound connection if its own writer has waited 50 ms for a core.
	for range cap(pool) {
		c := <-pool
		if dials := c.dials.Load(); dials > 1+c.discards.Load() {
			t.Fatalf("a client has dialled %d times, and closed %d sound connections", dials, c.discards.Load())
		}
		discards += c.discards.Load()
	}
	t.Logf("the clients have closed %d sound connections", discards)
	b.expectUsage("etl")
}

func TestACapHoldsOldAndNewConnections(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{})
	c, limit := b.capped()
	c.expectHeld(4, 400*coflow.KB, limit)

	moved, began := b.moved.Load(), time.Now()
	for range 10 {
		c.http.CloseIdleConnections()
		b.together(10, func() error { return c.get(15 * coflow.KB) })
	}
	if most := (promised * limit).Over(time.Since(began)) + 400*coflow.KB; coflow.Bytes(b.moved.Load()-moved) > most {
		t.Errorf("short connections have moved %d bytes, want at most %v", b.moved.Load()-moved, most)
	}
}

// The rival's connections have agents at both ends. Those of the store must count against the same port, and neither may stop the other.
func TestBothKindsOfConnectionShareOnePort(t *testing.T) {
	b := newTestbed(t, setup{hasPeer: true})
	b.serve(b.on(1), listedPort)
	reads, rival := b.client(etl), b.clientIn(b.on(0), bi, netip.AddrPortFrom(b.network.Addr(1), listedPort))
	began := time.Now()
	defer b.repeat(4, func() error { return reads.get(coflow.MB) })()
	defer b.repeat(2, func() error { return rival.get(coflow.MB) })()
	b.await("both had moved", func() bool { return min(reads.downloaded.Load(), rival.downloaded.Load()) > 5e6 || t.Failed() })
	if moved, most := b.moved.Load(), (promised * b.capacity).Over(time.Since(began)); coflow.Bytes(moved) > most {
		t.Errorf("the port has carried %d bytes, want at most %v", moved, most)
	}
}

func TestADeadAgentLeavesTheFloorAndResetsNothing(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{})
	c := b.client(etl)
	endDownloads := b.repeat(3, func() error { return c.get(coflow.MB) })
	endUploads := b.repeat(3, func() error { return c.put(coflow.MB) })
	b.await("the connections were busy", func() bool { return c.downloaded.Load() > 2e6 && c.uploaded.Load() > 0 || t.Failed() })
	restart := b.killAgent()
	endDownloads()
	endUploads()
	b.client(etl).expectHeld(2, 2*coflow.MB, b.capacity*0.55) // A transfer can span one window more than it lasts.

	restart()
	c.expectHeld(2, 2*coflow.MB, b.capacity*1.2) // So do the windows.
	b.expectUsage("etl")
}

// The store's connections take their windows at once, and the rival's at a pace.
func TestBothKindsOfConnectionShareOneFloor(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{hasPeer: true})
	b.serve(b.on(1), listedPort)
	reads, rival := b.client(etl), b.clientIn(b.on(0), bi, netip.AddrPortFrom(b.network.Addr(1), listedPort))
	b.together(4, func() error { return rival.get(10 * coflow.KB) })
	b.killAgent()
	moved, began := b.moved.Load(), time.Now()
	defer b.repeat(12, func() error { return reads.get(100 * coflow.KB) })()
	defer b.repeat(4, func() error { return rival.get(100 * coflow.KB) })()
	b.await("both had moved", func() bool { return min(reads.downloaded.Load(), rival.downloaded.Load()) > 4e6 || t.Failed() })
	moved = b.moved.Load() - moved
	if most := (promised * b.capacity / 2).Over(time.Since(began) + 200*time.Millisecond); coflow.Bytes(moved) > most {
		t.Errorf("the port has carried %d bytes, want at most %v", moved, most)
	}
}

func TestAnEntryWithNoPortHoldsTheConnectionsThatItsHostOpens(t *testing.T) {
	b := newTestbed(t, setup{edit: func(c *config.Cluster) { c.InPlace.External[0].Ports = config.PortRange{First: 1, Last: 65535} }})
	b.serve(b.on(0), storePort)
	b.clientIn(b.on(storeHost), etl, netip.AddrPortFrom(b.network.Addr(0), storePort)).expectHeld(1, 3*coflow.MB, b.capacity)
	b.expectUsage(cluster.DefaultTenant)
}

func TestEachByteIsBilledOnceThroughKills(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{})
	c := b.client(etl)
	finish := b.repeat(4, func() error { return c.get(300 * coflow.KB) })
	for range 2 {
		from := c.downloaded.Load()
		b.await("more had moved", func() bool { return c.downloaded.Load() > from+2e6 || t.Failed() })
		b.killAgent()()
	}
	finish()
	b.expectUsage("etl")
}

func (b *testbed) setMode(mode coflow.Mode) {
	must(b.Admin.Admin().UpdateSettings(b.ctx, &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Mode: new(mode.String())}}))
}

// capped gives the tenant a cap so low that even a crowded machine can tell a connection that runs free.
func (b *testbed) capped() (*client, coflow.Rate) {
	const limit = 8 * coflow.Mbps
	b.apply(fmt.Sprintf("[tenants.etl]\ncap = '%s'", must(config.Rate(limit).MarshalText())), false)
	c := b.client(etl)
	b.await("the cap bound", func() bool {
		return b.together(1, func() error { return c.get(400 * coflow.KB) }) > limit.Time(300*coflow.KB)
	})
	return c, limit
}

func TestEachWayOutFreesTheConnections(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, wayOut := range map[string]func(*testbed){
		"the off switch": func(b *testbed) { b.setMode(coflow.Observe) },
		"the off switch with a dead agent": func(b *testbed) {
			b.serve(b.on(0), listedPort)
			messenger := b.clientIn(b.on(1), bi, netip.AddrPortFrom(b.network.Addr(0), listedPort))
			b.check(messenger.get(1))
			b.killAgent()
			b.setMode(coflow.Observe)
		},
		"a release": func(b *testbed) {
			must(b.Admin.Admin().PutHost(b.ctx, &apiv1.PutHostRequest{Name: cluster.HostName(0), Draining: new(true), Released: new(true)}))
			b.await("the host was drained", func() bool {
				return must(b.Admin.Admin().GetStatus(b.ctx, &apiv1.GetStatusRequest{Hosts: true})).Hosts[0].Drained
			})
		},
		"in-place remove": func(b *testbed) {
			b.killAgent()
			must(clamp.Remove(b.Config.InPlace.PinsOf(cluster.HostName(0))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, setup{hasPeer: strings.Contains(name, "dead")})
			c, limit := b.capped()
			finish := b.repeat(2, func() error { return c.get(500 * coflow.KB) })
			wayOut(b)
			finish()
			c.awaitFree(3 * limit)
		})
	}
}

func TestThePolicyListsAStoreWithNoRestart(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, setup{isPlain: true})
	pins := func() []string {
		all := must(filepath.Glob(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(0)), "*")))
		return slices.DeleteFunc(all, func(pin string) bool {
			return !strings.Contains(filepath.Base(pin), "guest") && !strings.Contains(filepath.Base(pin), "external")
		})
	}
	if left := pins(); len(left) > 0 {
		t.Errorf("with nothing listed, the agent has %v", left)
	}
	const limit = 8 * coflow.Mbps
	tenants := fmt.Sprintf("[tenants.dev]\n[tenants.bi]\n[tenants.etl]\ncap = '%s'", must(config.Rate(limit).MarshalText()))
	old := b.client(etl)
	b.check(old.get(1))

	// The network has the agents and the coordinator too, which must be left alone.
	network := must(b.storeAddress.Addr().Prefix(8)).String()
	b.apply(fmt.Sprintf("external = ['%s']\n%s", network, tenants), false)
	b.awaitList(true)
	b.check(old.get(500 * coflow.KB)) // It uses up the windows that it had.
	b.check(old.put(500 * coflow.KB))
	old.expectHeld(1, 600*coflow.KB, limit)
	b.await("the bytes were billed", func() bool {
		rows := must(b.Admin.Insight().GetUsage(b.ctx, &apiv1.GetUsageRequest{})).Rows
		if len(rows) > 1 || len(rows) == 1 && rows[0].Tenant != "etl" {
			t.Fatalf("the bills are %v", rows)
		}
		return len(rows) == 1 && rows[0].Bytes >= 2.2e6
	})

	finish := b.repeat(2, func() error { return old.get(500 * coflow.KB) })
	b.apply(tenants, true)
	b.awaitList(false)
	finish()
	old.awaitFree(3 * limit)
	if left := pins(); len(left) > 0 {
		t.Errorf("with nothing listed any more, the agent has %v", left)
	}
	if d := must(must(b.Caller(0)).InPlace(b.ctx)).Diagnosis; d.Overtaken != "" || len(d.Escapes) > 0 {
		t.Errorf("the diagnosis is %+v", d)
	}
}

// The pod's host translates its address, as most networks of pods do for what leaves the cluster.
func TestAPodIsHeld(t *testing.T) {
	testenv.Need(t, "nft")
	files := t.TempDir()
	b := newTestbed(t, setup{edit: func(c *config.Cluster) { c.InPlace.Pods = filepath.Join(files, "*") }})
	pod := must(netns.NewNamespace())
	defer pod.Close()
	b.run(0, "sh", "-ec", fmt.Sprintf(`echo 1 >/proc/sys/net/ipv4/ip_forward
		ip link add pod type veth peer name eth0 mtu 1400 netns %[1]s; ip addr add 172.16.0.1/24 dev pod; ip link set pod up
		nsenter --net=%[1]s sh -ec 'ip link set lo up; ip addr add 172.16.0.2/24 dev eth0; ip link set eth0 up; ip route add default via 172.16.0.1'
		nft 'add table ip pods; add chain ip pods out { type nat hook postrouting priority 100; }; add rule ip pods out ip saddr 172.16.0.2 snat to %[2]v'
		nft 'add chain ip pods through { type filter hook forward priority 0; }; add rule ip pods through ct state invalid drop'`, pod.Path(), b.network.Addr(0)))
	b.check(os.Symlink(pod.Path(), filepath.Join(files, "pod")))
	b.await("the pod had the programs", func() bool {
		return len(must(filepath.Glob(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(0)), "pod_*_guest")))) == 2
	})
	b.clientIn(pod.On, etl, b.storeAddress).expectHeld(4, coflow.MB, b.capacity)
	b.expectUsage("etl")
}
