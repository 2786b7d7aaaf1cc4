package tunnel_test

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
)

// E1. Among so many ports, the kernel draws dozens twice.
func TestNoTunnelGetsTheAddressOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	const tunnels = 1000
	b := newTestbed(t)
	had := map[string]bool{}
	for n := range tunnels {
		entrance := b.open(b.request())
		if had[entrance.Address] {
			t.Fatalf("tunnel %d would take a late dial of %s", n, entrance.Address)
		}
		had[entrance.Address] = true
		if n == tunnels/2 {
			b.restart(0)
		}
		entrance.Close()
	}
}

func TestATunnelListensOnlyOnLoopback(t *testing.T) {
	t.Parallel()
	b := newTestbed(t)
	for _, address := range []string{"0.0.0.0:9000", "[::]:9000", "127.0.0.1:0"} {
		r, at := b.request(), netip.MustParseAddrPort(address)
		r.ListenHost, r.Listen = at.Addr(), at.Port()
		_, err := tunnel.Open(b.ctx, b.api(), r)
		if refusal, _ := errors.AsType[*tunnel.Error](err); refusal == nil || refusal.Code != tunnel.BadRequest {
			t.Errorf("%s got %v, want bad_request", address, err)
		}
	}
}
