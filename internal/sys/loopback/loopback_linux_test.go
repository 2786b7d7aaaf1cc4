package loopback

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
)

// If blocks were only drawn, 300 of 4,000 would all but surely include one twice.
func TestBlocksShareNoAddress(t *testing.T) {
	taken := map[netip.Addr]bool{}
	for range 300 {
		b, err := Reserve()
		if err != nil {
			t.Fatal(err)
		}
		defer b.Close()
		for n := range Size {
			addr := b.Addr(n)
			if taken[addr] || !b.prefix.Contains(addr) {
				t.Fatalf("%v is in two blocks, or outside %v", addr, b.prefix)
			}
			taken[addr] = true
		}
		l, err := net.Listen("tcp", b.Next(b.Addr(Size-1)))
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}

func TestABlockCannotBeClaimedTwice(t *testing.T) {
	b, err := Reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	ip := b.prefix.Addr().As4()
	if _, err := claimAddresses((int(ip[1]-2)<<8 + int(ip[2])) / Subnets); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second claim of %v ended with %v", b.prefix, err)
	}
}
