package inplace_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
)

// A host lowers its receive window while the other agent is overdue. The server must hear when that ends, since its own
// probe of the window comes too late (T331).
func TestAWindowOpensWhenTheFloorEnds(t *testing.T) {
	s := newLossySwitch(t, intercepting(2))
	s.run(1, "ip", "route", "add", s.network.Addr(0).String(), "dev", netns.Interface, "rto_min", "30s")
	for range 200 { // These leave each connection too little of the floor for a segment.
		s.connect(0, 1)
	}
	s.drop(0, fmt.Sprint("tcp dport ", serverPort, " tcp doff 15")) // Only a signal has so long a header.
	resume := s.inject(fault.PauseAgent, 1)
	p := s.connect(0, 1)
	s.eventually("the connection is overdue", func() bool { return s.metric(0, "in_place_connections_at_floor") != "0" })
	resume()
	s.eventually("it is taken up", func() bool { return s.metric(0, "in_place_connections_at_floor") == "0" })
	s.heal()
	p.client.SetDeadline(time.Now().Add(10 * time.Second))
	s.transfer(p.server, p.client, coflow.MB)
}
