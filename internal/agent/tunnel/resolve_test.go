package tunnel

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A zone answers for the short and full names under example.test, and has no reverse records.
type zone struct {
	addresses map[string]string
	asked     atomic.Int64
}

func (z *zone) LookupHost(_ context.Context, name string) ([]string, error) {
	z.asked.Add(1)
	if address, known := z.addresses[strings.TrimSuffix(machine.Canonical(name), ".example.test")]; known {
		return []string{address}, nil
	}
	return nil, &net.DNSError{IsNotFound: true}
}

func (z *zone) LookupAddr(context.Context, string) ([]string, error) {
	return nil, &net.DNSError{IsNotFound: true}
}

func TestAHostIsFoundHoweverItsMachineIsSpelt(t *testing.T) {
	r := resolver{dns: dnsCache{service: &zone{addresses: map[string]string{
		"node1": "10.9.0.1", "node2": "10.9.0.2", "node3": "10.9.0.3", "node4": "10.9.0.4", "node5": "fd09:0::5", "node6": "fd09::6",
		"shuffle": "10.9.0.1", "node1.elsewhere.test": "10.8.0.1",
	}}}}
	var hosts []wire.HostEntry
	for i, listed := range []string{"node1.example.test", "NODE2.example.test", "node3.example.test.", "node4", "FD09:0:0::5", "node6", "::ffff:10.9.0.7", "fe80::8%eth0"} {
		hosts = append(hosts, wire.HostEntry{Name: fmt.Sprint("h", i+1), Address: net.JoinHostPort(listed, "7403")})
	}
	for want, spellings := range map[string][]string{
		"h1": {"node1", "Node1.Example.Test.", "10.9.0.1", "::ffff:10.9.0.1", "shuffle", "H1"},
		"h2": {"node2", "node2.example.test", "10.9.0.2"},
		"h3": {"node3", "node3.example.test", "10.9.0.3"},
		"h4": {"node4.example.test", "NODE4", "10.9.0.4"},
		"h5": {"fd09::5", "[fd09:0:0:0:0:0:0:5]", "fd09::5%eth1", "node5"},
		"h6": {"[FD09::6]"},
		"h7": {"10.9.0.7"},
		"h8": {"fe80::8", "[fe80:0:0:0:0:0:0:8%2]"},
		"":   {"node1.elsewhere.test", "10.9.0.99", "node9"},
	} {
		for _, given := range spellings {
			if got, err := r.resolve(t.Context(), given, hosts); got != want {
				t.Errorf("%q is host %q (%v), want %q", given, got, err, want)
			}
		}
	}
}

func TestAShortNameIsFoundWithoutLookingEveryHostUp(t *testing.T) {
	dns := &zone{addresses: map[string]string{"node7": "10.9.0.7"}}
	r := resolver{dns: dnsCache{service: dns}}
	var hosts []wire.HostEntry
	for i := range 2000 {
		hosts = append(hosts, wire.HostEntry{Name: fmt.Sprint("h", i), Address: fmt.Sprintf("node%d.example.test:7403", i)})
	}
	if got, err := r.resolve(t.Context(), "node7", hosts); got != "h7" || dns.asked.Load() != 2 {
		t.Errorf("found %q (%v) with %d look-ups", got, err, dns.asked.Load())
	}
}
