package tunnel

import (
	"net"
	"net/netip"
	"testing"
)

type boundAt struct {
	net.Listener
	at netip.AddrPort
}

func (b boundAt) Addr() net.Addr { return net.TCPAddrFromAddrPort(b.at) }
func (boundAt) Close() error     { return nil }

func TestNoAddressComesTwiceHoweverSoonAnAgentRestarts(t *testing.T) {
	port := uint16(0)
	twoPorts := func(at netip.AddrPort) (net.Listener, error) {
		port = port%2 + 1
		return boundAt{at: netip.AddrPortFrom(at.Addr(), port)}, nil
	}
	seen := map[string]bool{}
	for agent := range 3 {
		addresses := freshAddresses{startedIn: periodNow()}
		for range 3 {
			listener, err := addresses.listen("h0", netip.Addr{}, twoPorts)
			if err != nil || seen[listener.Addr().String()] {
				t.Fatalf("agent %d got %v (%v) after %v", agent, listener, err, seen)
			}
			seen[listener.Addr().String()] = true
		}
	}
}

// EB5
func TestAgentsOfOneMachineHaveDifferentAddresses(t *testing.T) {
	onePort := func(at netip.AddrPort) (net.Listener, error) {
		return boundAt{at: netip.AddrPortFrom(at.Addr(), 1)}, nil
	}
	seen := map[string]bool{}
	for _, host := range []string{"h0", "h1", "h2"} {
		listener, _ := new(freshAddresses).listen(host, netip.Addr{}, onePort)
		seen[listener.Addr().String()] = true
	}
	if len(seen) != 3 {
		t.Errorf("three agents gave out %v", seen)
	}
}

func TestTheOutermostAddressesCanBeDialled(t *testing.T) {
	for _, p := range []period{0, 255, addressCount - 1, addressCount} {
		listener, err := net.Listen("tcp", netip.AddrPortFrom(p.address(netip.Addr{}), 0).String())
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
}
