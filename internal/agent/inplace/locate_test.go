package inplace

import (
	"net/netip"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

func TestAConnectionToAHostsNewAddressHastensTheLookUpAndIsCounted(t *testing.T) {
	to := func(server string) clamp.Miss {
		return clamp.Miss{Tuple: clamp.Tuple{Peer: netip.MustParseAddrPort(server)}, Cause: clamp.UnknownHost}
	}
	moved, stranger := to("192.0.2.2:80"), to("198.51.100.1:80")
	l := locator{pause: longestLookUpPause, hosts: map[netip.Addr]coflow.Host{netip.MustParseAddr("192.0.2.1"): 1}}
	if escapes := l.sift([]clamp.Miss{moved, stranger}); len(escapes) != 0 || l.pause != leastLookUpPause {
		t.Fatalf("before the look-up the escapes are %v, and the pause is %v", escapes, l.pause)
	}
	l.hosts = map[netip.Addr]coflow.Host{moved.Peer.Addr(): 1}
	l.recognize()
	if escapes := l.sift(nil); len(escapes) != 1 || escapes[0] != moved {
		t.Errorf("after the look-up the escapes are %v, want only %v", escapes, moved)
	}
	if escapes := l.sift(nil); len(escapes) != 0 {
		t.Errorf("%v are counted again", escapes)
	}
}
