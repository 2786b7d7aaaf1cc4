package inplace_test

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// translate adds a rule such as kube-proxy's to a host.
func (b *podbed) translate(host int, hook, rule string) {
	b.run(host, "nft", fmt.Sprintf("add table inet nat; add chain inet nat %[1]s { type nat hook %[1]s priority 0; }; add rule inet nat %[1]s %[2]s", hook, rule))
}

// service gives a backend a cluster address, for the pods of one host.
func (b *podbed) service(host int, address string, backend netip.Addr) netip.Addr {
	family := map[bool]string{true: "ip", false: "ip6"}[backend.Is4()]
	b.translate(host, "prerouting", fmt.Sprintf("%[1]s daddr %[2]s dnat %[1]s to %[3]v", family, address, backend))
	return netip.MustParseAddr(address)
}

func TestAServiceIsScheduledThroughItsAgentsRestarts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		overVXLAN, masquerades bool
		near, far, service     string
	}{
		"routed":          {false, false, "172.16.0.1", "172.16.0.2", "172.17.0.1"},
		"masqueraded":     {false, true, "172.16.0.1", "172.16.0.2", "172.17.0.1"},
		"IPv6 over VXLAN": {true, false, "fd01::1", "fd01::2", "fd02::1"},
	} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			b := newPodbed(t, c.overVXLAN, intercepting(2))
			near, far := b.start(0, c.near), b.start(1, c.far)
			if c.masquerades {
				b.translate(0, "postrouting", "tcp dport 8080 masquerade fully-random")
			}
			far.address = b.service(0, c.service, far.address)
			b.restartAgentsBetween(near, far)
		})
	}
}

// The first two connections share their client's port and their backend, so the host must give one of them another port.
func TestEachConnectionToAServiceIsFoundOnItsOwnBackend(t *testing.T) {
	testenv.Long(t)
	b := newPodbed(t, false, intercepting(3))
	near, neighbour := b.start(0, "172.16.0.1"), b.start(0, "172.16.0.4")
	first, second := b.start(1, "172.16.0.2"), b.start(2, "172.16.0.3")
	var pairs []pair
	for i, backend := range []*pod{first, first, second} {
		address := netip.AddrPortFrom(b.service(0, fmt.Sprint("172.17.0.", i+1), backend.address), serverPort)
		var p pair
		b.check(near.On(func() error {
			conn, err := sock.DialerFrom(netip.AddrPortFrom(near.address, 20000)).DialContext(b.ctx, "tcp", address.String())
			p.client, _ = conn.(*net.TCPConn)
			return err
		}))
		b.check(p.client.SetLinger(-1))
		p.server = must(backend.server.Accept()).(*net.TCPConn)
		b.Cleanup(p.close)
		pairs = append(pairs, p)
	}
	for i, p := range pairs {
		cf, size := b.register(), coflow.Bytes(i+1)*100*coflow.KB
		b.check(near.api.Claim(b.ctx, byAddresses(p, cf)))
		b.transfer(p.server, p.client, size)
		b.check(near.api.Release(b.ctx, byAddresses(p, cf)))
		if got := b.complete(cf); got != size {
			t.Errorf("the coflow of connection %d counts %d bytes, want %d", i, got, size)
		}
	}
	local := b.join(near, b.service(0, "172.17.0.9", neighbour.address), neighbour.server)
	b.transfer(local.server, local.client, coflow.MB)
	b.expectRefusal(near.api.Claim(b.ctx, byAddresses(local, b.register())), tunnel.SameHost, "both ends")

	cf := b.register()
	b.check(near.api.Claim(b.ctx, byAddresses(pairs[1], cf)))
	must(pairs[1].server.Write([]byte("unread")))
	must(pairs[1].client.Read(make([]byte, 2)))
	for _, p := range pairs {
		p.close()
	}
	b.expectFailure(cf, "")
	b.expectNothingLeft()
	b.expectNoPodEscaped()
}

func TestAServiceWithOnePortListedIsAnEscape(t *testing.T) {
	t.Parallel()
	const unlisted = 9090
	for name, c := range map[string]struct{ port, targetPort uint16 }{"its port": {serverPort, unlisted}, "its targetPort": {unlisted, serverPort}} {
		t.Run(name, func(t *testing.T) {
			testenv.Long(t)
			b := newPodbed(t, false, intercepting(2))
			near, far := b.start(0, "172.16.0.1"), b.start(1, "172.16.0.2")
			b.check(far.On(func() error {
				server, err := net.Listen("tcp", fmt.Sprint(":", unlisted))
				b.Cleanup(func() { server.Close() })
				return err
			}))
			dial := func(service string, port, targetPort uint16) {
				b.translate(0, "prerouting", fmt.Sprintf("ip daddr %s tcp dport %d dnat ip to %v:%d", service, port, far.address, targetPort))
				b.check(near.On(func() error {
					conn, err := net.Dial("tcp", fmt.Sprint(service, ":", port))
					b.Cleanup(func() { conn.Close() })
					return err
				}))
			}
			dial("172.17.0.1", unlisted+1, unlisted)
			dial("172.17.0.2", serverPort, serverPort)
			dial("172.17.0.3", c.port, c.targetPort)
			b.eventually("the agent names the Service", func() bool { return strings.Contains(b.log(0), "172.17.0.3") })
			if n := b.metric(0, "in_place_escapes_total"); n != "1" || !strings.Contains(b.log(0), "list both") {
				t.Errorf("%s connections have escaped, want only the last, with its remedy:\n%s", n, b.log(0))
			}
		})
	}
}
