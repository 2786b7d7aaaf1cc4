package inplace_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A podbed is a testbed whose hosts have pods. Every address may be on any host.
type podbed struct {
	*testbed
	overVXLAN bool
	files     []string // Each host's agent finds its pods in one of these directories.
	made      int
}

type pod struct {
	*netns.Namespace
	host         int
	address      netip.Addr
	file, device string
	server       net.Listener
	api          tunnel.Caller
}

func newPodbed(t *testing.T, overVXLAN bool, o cluster.Options) *podbed {
	b := &podbed{testbed: newTestbed(t, o), overVXLAN: overVXLAN}
	for host := range o.Hosts {
		b.files = append(b.files, t.TempDir())
		b.run(host, "sh", "-ec", "echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding")
		// kube-proxy has this rule.
		b.run(host, "nft", "add table inet pods; add chain inet pods through { type filter hook forward priority 0; }; add rule inet pods through ct state invalid drop")
		if overVXLAN {
			b.run(host, "sh", "-ec", fmt.Sprintf(`ip link add vx0 type vxlan id 1 dstport 4789 dev eth0
				ip addr add 192.168.0.%[1]d/24 dev vx0; ip addr add fd00::%[1]d/64 dev vx0 nodad; ip link set vx0 up`, host+1))
			for other := range o.Hosts {
				if other != host {
					b.run(host, "bridge", "fdb", "append", "00:00:00:00:00:00", "dev", "vx0", "dst", b.network.Addr(other).String())
				}
			}
		}
		b.reconfigure(host, func(c *config.InPlace) {
			b.check(os.Remove(filepath.Join(b.Layout.Host(cluster.HostName(host)), config.FileName))) // It is a link to all hosts' file.
			c.Pods = filepath.Join(b.files[host], "*")
			if overVXLAN {
				c.Interfaces = append(c.Interfaces, "vx0")
			}
		})
	}
	b.check(b.AwaitLeases(b.ctx))
	return b
}

// wire makes a pod as a runtime and its network plugin do: first the namespace's file, and then its interface.
func (b *podbed) wire(host int, address string) *pod {
	b.made++
	p := &pod{Namespace: must(netns.NewNamespace()), host: host, address: netip.MustParseAddr(address), device: fmt.Sprint("pod", b.made)}
	b.Cleanup(func() { p.Close() })
	p.file = filepath.Join(b.files[host], p.device)
	b.check(os.Symlink(p.Path(), p.file))
	gateway, options := "169.254.0.1", ""
	if p.address.Is6() {
		gateway, options = "fe80::1", "nodad"
	}
	b.run(host, "sh", "-ec", fmt.Sprintf(`ip link add %[1]s type veth peer name eth0 mtu 1400 netns %[2]s
		ip addr add %[3]s dev %[1]s %[5]s; ip link set %[1]s up; ip route replace %[4]s dev %[1]s
		nsenter --net=%[2]s sh -ec 'ip link set lo up; ip addr add %[4]s dev eth0 %[5]s; ip link set eth0 up; ip route add default via %[3]s dev eth0 onlink'`,
		p.device, p.Path(), gateway, address, options))
	for other := range b.files {
		via := b.network.Addr(host).String()
		if b.overVXLAN {
			via = fmt.Sprint(map[bool]string{true: "192.168.0.", false: "fd00::"}[p.address.Is4()], host+1)
		}
		if other != host {
			b.run(other, "ip", "route", "replace", address, "via", via)
		}
	}
	b.check(p.On(func() (err error) {
		p.server, err = netns.ListenTCP(netip.AddrPortFrom(p.address, serverPort).String())
		return err
	}))
	b.Cleanup(func() { p.server.Close() })
	p.api = tunnel.Caller{API: tunnel.DefaultAPI, HTTP: &http.Client{Transport: &http.Transport{DialContext: p.dial, DisableKeepAlives: true}}}
	return p
}

func (b *podbed) start(host int, address string) *pod {
	p := b.wire(host, address)
	b.awaitAgentIn(p)
	return p
}

// awaitAgentIn can wait for the API, because an agent serves that only where its programs are attached.
func (b *podbed) awaitAgentIn(p *pod) {
	b.eventually("the agent answers in the pod", func() bool {
		_, err := p.api.InPlace(b.ctx)
		return err == nil
	})
}

func (b *podbed) remove(p *pod) {
	b.run(p.host, "ip", "link", "del", p.device)
	b.check(os.Remove(p.file))
}

func (p *pod) dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	err = p.On(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return conn, err
}

func (b *podbed) join(from *pod, to netip.Addr, server net.Listener) pair {
	p := pair{client: must(from.dial(b.ctx, "tcp", netip.AddrPortFrom(to, serverPort).String())).(*net.TCPConn)}
	p.server = must(server.Accept()).(*net.TCPConn)
	deadline, _ := b.ctx.Deadline()
	p.client.SetDeadline(deadline)
	p.server.SetDeadline(deadline)
	b.Cleanup(p.close)
	return p
}

func (b *podbed) between(from, to *pod) pair { return b.join(from, to.address, to.server) }

// byAddresses is a claim that names no host, as a pod's program would make it.
func byAddresses(p pair, cf client.Coflow) tunnel.Claim {
	claim := p.claimFor(cf)
	claim.Host = ""
	return claim
}

func TestPodsAreScheduledThroughTheirAgentsRestarts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		overVXLAN bool
		near, far string
	}{
		"routed":          {false, "172.16.0.1", "172.16.0.2"},
		"VXLAN":           {true, "172.16.0.1", "172.16.0.2"},
		"IPv6 over VXLAN": {true, "fd01::1", "fd01::2"},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			b := newPodbed(t, c.overVXLAN, intercepting(2))
			near, far := b.start(0, c.near), b.start(1, c.far)
			if name != "VXLAN" { // The receiver then checks the sums of what the programs have changed.
				b.run(1, "nsenter", "--net="+far.Path(), "ethtool", "--offload", "eth0", "tx", "off")
				b.run(0, "nsenter", "--net="+near.Path(), "ethtool", "--offload", "eth0", "rx", "off")
			}
			b.restartAgentsBetween(near, far)
		})
	}
}

// test/kernels runs this on a kernel without tcx, where only a pin ties a pod's programs to their agent.
func TestPodsAreScheduledUntilTheProgramsAreRemoved(t *testing.T) {
	b := newPodbed(t, false, intercepting(2))
	near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	p := b.between(near, far)
	b.expectScheduled(p)
	b.expectNoPodEscaped()

	slots := must(ebpf.LoadPinnedMap(filepath.Join(b.pins(0), "slot_numbers"), nil))
	defer slots.Close()
	countSlots := func() (n int) {
		for key := must(slots.NextKeyBytes(nil)); key != nil; key = must(slots.NextKeyBytes(key)) {
			n++
		}
		return n
	}
	b.inject(fault.KillAgent, 0)
	b.forgetKernel(0)
	b.eventually("a new connection of the pod is left alone", func() bool {
		before := countSlots()
		b.between(near, far).close()
		return countSlots() == before
	})
	b.transfer(p.client, p.server, 100*coflow.KB)
}

// restartAgentsBetween checks a connection unclaimed, claimed, and flooded while each agent is killed.
func (b *podbed) restartAgentsBetween(near, far *pod) {
	p := b.between(near, far)
	b.expectScheduled(p)

	cf := b.register()
	b.check(near.api.Claim(b.ctx, byAddresses(p, cf)))
	b.expectScheduled(p)
	b.expectRelayed("0")
	b.check(near.api.Release(b.ctx, byAddresses(p, cf)))
	if got := b.complete(cf); got != 6*coflow.MB {
		b.Errorf("the coflow counts %d bytes, want just those of its claim", got)
	}

	cf = b.register()
	b.check(near.api.Claim(b.ctx, byAddresses(p, cf)))
	streams := []*stream{flood(p.client, p.server), flood(p.server, p.client)}
	for host := range 2 {
		restart := b.inject(fault.KillAgent, host)
		born := b.between(near, far)
		streams = append(streams, flood(born.client, born.server), flood(born.server, born.client))
		b.await(50*coflow.KB, streams...)
		restart()
		b.check(b.AwaitLeases(b.ctx))
		b.await(coflow.MB, streams...)
	}
	b.expectLoadsUnder(promised * 1464 / 1348) // Each packet's headers count here, also VXLAN's.
	b.finish(streams...)
	b.awaitAgentIn(near)
	b.check(near.api.Release(b.ctx, byAddresses(p, cf)))
	b.complete(cf)
	b.expectNoPodEscaped()
}

func (b *podbed) expectNoPodEscaped() {
	b.Helper()
	for host := range b.files {
		if n := b.metric(host, "in_place_escapes_total"); n != "0" {
			b.Errorf("%s connections of host %d have escaped:\n%s", n, host, b.log(host))
		}
	}
}

func TestAPodClaimsOnlyItsOwnConnections(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, cluster.Options{Hosts: 2})
	owner, neighbour, far := b.start(0, "172.16.0.1"), b.start(0, "172.16.0.3"), b.start(1, "172.16.0.2")
	cf := b.register()
	ofPod, ofHost := b.between(owner, far), b.claim(b.connect(0, 1), cf)
	b.check(owner.api.Claim(b.ctx, byAddresses(ofPod, cf)))
	for _, try := range []struct {
		by tunnel.Caller
		on pair
	}{{neighbour.api, ofPod}, {b.caller(0), ofPod}, {owner.api, ofHost}} {
		b.expectRefusal(try.by.Claim(b.ctx, byAddresses(try.on, b.register())), tunnel.WrongUser, "another network namespace")
		b.expectRefusal(try.by.Release(b.ctx, byAddresses(try.on, cf)), tunnel.WrongUser, "another network namespace")
	}
	b.expectRefusal(owner.api.Claim(b.ctx, byAddresses(b.between(owner, neighbour), cf)), tunnel.SameHost, "both ends")
	b.transfer(ofPod.server, ofPod.client, coflow.MB)
	b.transfer(ofHost.server, ofHost.client, coflow.MB)
	ofPod.close()
	ofHost.close()
	if got := b.complete(cf); got != 2*coflow.MB {
		t.Errorf("the coflow counts %d bytes, want those of both connections", got)
	}
}

func TestAnAddressFollowsItsPodToAnotherHost(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, true, intercepting(3))
	near, first := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	cut, cf := b.between(near, first), b.register()
	b.check(near.api.Claim(b.ctx, byAddresses(cut, cf)))
	b.await(coflow.MB, flood(cut.server, cut.client))
	b.remove(first)
	b.expectFailure(cf, "")
	cut.close()

	second := b.start(2, "172.16.0.2")
	p, cf := b.between(near, second), b.register()
	b.expectScheduled(p)
	b.check(near.api.Claim(b.ctx, byAddresses(p, cf)))
	b.transfer(p.server, p.client, coflow.MB)
	p.close()
	if got := b.complete(cf); got != coflow.MB {
		t.Errorf("the coflow counts %d bytes, want those from the new pod", got)
	}
	b.expectNothingLeft()
	b.expectNoPodEscaped()
}

func TestPodsComeAndGoWhileTheirAgentIsDown(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	first, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	cut, cf := b.between(first, far), b.register()
	b.check(first.api.Claim(b.ctx, byAddresses(cut, cf)))
	b.await(coflow.MB, flood(cut.client, cut.server))

	restart := b.inject(fault.KillAgent, 0)
	b.remove(first)
	second := b.wire(0, "172.16.0.1")
	early := b.between(second, far)
	restart()
	b.awaitAgentIn(second)
	b.check(b.AwaitLeases(b.ctx))
	b.expectFailure(cf, "")
	b.transfer(early.server, early.client, coflow.MB)
	b.expectScheduled(b.between(second, far))
	pins := must(config.Read(filepath.Join(b.Layout.Host(cluster.HostName(0)), config.FileName))).InPlace.PinsOf(cluster.HostName(0))
	if links := must(filepath.Glob(filepath.Join(pins, "pod_*"))); len(links) != 2 {
		t.Errorf("the links %v are pinned, want just the new pod's two", links)
	}
}

func TestPodsAndHostsReachEachOther(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, true, intercepting(2))
	near, neighbour := b.start(0, "172.16.0.1"), b.start(0, "172.16.0.3")
	b.expectScheduled(b.dial(1, 0, netip.AddrPortFrom(near.address, serverPort), near.server))
	b.expectScheduled(b.join(near, netip.MustParseAddr("192.168.0.2"), b.servers[1]))

	before := b.metric(0, "in_place_unclaimed_total")
	for _, p := range []pair{
		b.between(near, neighbour),
		b.join(near, b.network.Addr(0), b.servers[0]),
		b.dial(0, 0, netip.AddrPortFrom(near.address, serverPort), near.server),
	} {
		b.transfer(p.server, p.client, coflow.MB)
	}
	if now := b.metric(0, "in_place_unclaimed_total"); now != before {
		t.Errorf("connections within a host have raised the count from %s to %s", before, now)
	}
	b.expectNoPodEscaped()

	far := b.start(1, "172.16.0.2") // Its own host translates the address, as for a NodePort.
	translated := b.join(near, b.service(1, "192.168.0.2", far.address), far.server)
	b.transfer(translated.server, translated.client, coflow.MB)
	b.expectRefusal(near.api.Claim(b.ctx, byAddresses(translated, b.register())), tunnel.NotInPlace, "translated")
	b.eventually("the translated connection is counted", func() bool { return b.metric(0, "in_place_escapes_total") == "1" })
}

// Its kernel goes on naming it in handshakes, although no agent will ever answer for it.
func TestPodsOnARemovedHostAreLeftAlone(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	early := b.between(near, far)
	b.drain(1, true)
	b.inject(fault.KillAgent, 1)
	must(b.Admin.Admin().RemoveHost(b.ctx, &apiv1.RemoveHostRequest{Name: cluster.HostName(1)}))
	b.expectUnscheduled(early)
	b.expectUnscheduled(b.between(near, far))
}

// No reset can leave such a pod, so only its agent can tell the far host.
func TestNothingRunsFreeTowardsAPodThatHasLostItsInterface(t *testing.T) {
	movesLittle(t)
	for name, c := range map[string]struct{ isServer, isKilled, hasNoAgent bool }{
		"its client is killed":            {isKilled: true},
		"its server is killed":            {isServer: true, isKilled: true},
		"its file is removed":             {},
		"it goes while its agent is dead": {hasNoAgent: true},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			b := newPodbed(t, false, intercepting(2))
			doomed, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
			var lost, left []*net.TCPConn
			for range 8 {
				var p pair
				if c.isServer {
					p = b.between(far, doomed)
					p.client, p.server = p.server, p.client
				} else {
					p = b.between(doomed, far)
				}
				b.transfer(p.server, p.client, 300*coflow.KB)
				must(p.client.Write([]byte("unread")))
				must(p.server.Read(make([]byte, 2)))
				lost, left = append(lost, p.client), append(left, p.server)
			}

			restart := func() {}
			if c.hasNoAgent {
				restart = b.inject(fault.KillAgent, 0)
			}
			b.run(0, "ip", "link", "del", doomed.device)
			if c.isKilled {
				for _, conn := range lost {
					conn.SetLinger(0)
					conn.Close()
				}
			} else {
				b.check(os.Remove(doomed.file))
			}
			restart()
			b.eventually("the pod's connections end", func() bool { return b.metric(0, "in_place_connections") == "0" })
			b.run(0, "nft", "add chain inet pods in { type filter hook prerouting priority 0; }; add rule inet pods in ip daddr 172.16.0.1 meta length > 200 quota over 25000 bytes counter")
			var writers sync.WaitGroup
			for _, conn := range left {
				conn.SetWriteDeadline(time.Now().Add(20 * time.Second))
				writers.Go(func() {
					if _, err := io.Copy(conn, noise()); errors.Is(err, os.ErrDeadlineExceeded) {
						t.Error("a writer never heard that its peer is gone")
					}
				})
			}
			writers.Wait()
			if rule := b.run(0, "nft", "list chain inet pods in"); !strings.Contains(rule, "counter packets 0 ") {
				t.Fatalf("more was sent than all standing grants allow:\n%s", rule)
			}
			for _, conn := range left {
				if rest, _ := io.ReadAll(conn); string(rest) != "read" {
					t.Errorf("%q is left of the bytes that had arrived", rest)
				}
			}
			b.expectNothingLeft()
		})
	}
}

// T320
func TestNothingRunsFreeTowardsAPodThatWasSetDownWithNoAgent(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	doomed, spared, far := b.start(0, "172.16.0.1"), b.start(0, "172.16.0.3"), b.start(1, "172.16.0.2")
	pairs := []pair{b.between(doomed, far), b.between(far, doomed), b.between(spared, far), b.between(far, spared)}
	for _, p := range pairs {
		b.transfer(p.server, p.client, 300*coflow.KB)
	}
	restart := b.inject(fault.KillAgent, 0)
	b.run(0, "ip", "link", "set", doomed.device, "down")
	b.check(errors.Join(os.Remove(doomed.file), os.Remove(spared.file)))
	b.eventually("the far host misses the agent", func() bool { return b.metric(1, "in_place_connections_at_floor") == "4" })
	restart()
	b.eventually("the far host has no claim left", func() bool {
		return b.metric(1, "in_place_connections_at_floor") == "0" && b.metric(1, `port_flows{side="egress"}`) == "0"
	})
	b.run(0, "nft", "add chain inet pods in { type filter hook prerouting priority 0; }; add rule inet pods in ip daddr 172.16.0.1 meta length > 200 quota over 8000 bytes counter")
	go io.Copy(pairs[0].server, noise())
	go io.Copy(pairs[1].client, noise())
	b.transfer(pairs[2].server, pairs[2].client, 3*coflow.MB)
	b.transfer(pairs[3].client, pairs[3].server, 3*coflow.MB)
	if rule := b.run(0, "nft", "list chain inet pods in"); !strings.Contains(rule, "counter packets 0 ") {
		t.Errorf("the far host has let a connection go:\n%s", rule)
	}
}

func TestAConnectionToAPodThatWasSetDownIsNotLetGoLater(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	doomed := b.start(0, "172.16.0.1")
	p := b.between(doomed, b.start(1, "172.16.0.2"))
	b.transfer(p.server, p.client, 300*coflow.KB)
	restart := b.inject(fault.KillAgent, 0)
	b.run(0, "ip", "link", "set", doomed.device, "down")
	b.check(os.Remove(doomed.file))
	restart()
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if b.metric(1, "in_place_connections") == "0" {
			t.Fatal("the far host has let the connection go, and its next write needs no grant")
		}
	}
}

func TestANamespaceThatLosesOnlyItsFileKeepsItsConnections(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(2))
	near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
	pairs := []pair{b.between(near, far), b.between(far, near)}
	for _, p := range pairs {
		b.transfer(p.server, p.client, coflow.MB)
	}
	b.check(os.Remove(near.file))
	for _, p := range pairs {
		b.expectUnscheduled(p)
	}
}

// With no interface, no packet shows that a program has written.
func TestAnAnswerThatNeverLeavesAPodFailsItsCoflow(t *testing.T) {
	movesLittle(t)
	for name, c := range map[string]struct{ isKilled, hasNoAgent bool }{
		"its server is killed":               {true, false},
		"its server is killed with no agent": {true, true},
		"its server outlives the file":       {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			b := newPodbed(t, false, cluster.Options{Hosts: 2})
			near, doomed := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
			p, cf := b.between(near, doomed), b.register()
			b.check(near.api.Claim(b.ctx, byAddresses(p, cf)))
			b.transfer(p.client, p.server, 24)
			restart := func() {}
			if c.hasNoAgent {
				restart = b.inject(fault.KillAgent, 1)
			}
			b.run(1, "ip", "link", "del", doomed.device)
			must(p.server.Write([]byte("answer")))
			if c.isKilled {
				p.server.Close()
			}
			b.check(os.Remove(doomed.file))
			restart()
			b.check(b.AwaitLeases(b.ctx))
			b.eventually("the agent leaves the pod", func() bool {
				_, err := doomed.api.InPlace(b.ctx)
				return err != nil
			})
			p.client.SetLinger(0)
			p.client.Close()
			b.expectFailure(cf, "6 bytes unread")
		})
	}
}
