package inplace_test

import (
	"net/netip"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// floodWithoutCalls has a client with no agent move bytes both ways, on a path that drops its calls for a guard.
func floodWithoutCalls(t *testing.T) (*testbed, []*stream) {
	const callHeader, optionAt, syn = 40, 32, 2
	b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, intercepting(2))
	b.middlebox(func(_ int, s []byte) bool {
		return len(s) != callHeader || s[optionAt] != signalOption || s[13]&syn != 0
	}).close()
	b.expectNothingLeft()
	b.inject(fault.KillAgent, 0)
	streams := floodWays([]pair{b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), serverPort), b.servers[1])})
	b.await(coflow.MB, streams...)
	return b, streams
}

func TestLostCallsForAGuardStallNothing(t *testing.T) {
	testenv.Long(t)
	b, streams := floodWithoutCalls(t)
	b.finish(streams...)
}

func TestAServerGuardsItsPortWithoutOption253(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "GD1", Symptom: "keeps no room", Parallel: true}) {
		return
	}
	if b, _ := floodWithoutCalls(t); b.metric(1, "in_place_connections_at_floor") != "1" {
		t.Error("the server keeps no room for the connection")
	}
}
