package inplace_test

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// This test is of tunnels. It is here because it needs each host to have a network namespace.

// entrance opens a tunnel from h0 to h1.
func (b *testbed) entrance(ticket string) netip.AddrPort {
	request := must(json.Marshal(tunnel.Request{Ticket: ticket, Host: "h1", Port: serverPort}))
	answer := must(b.caller(0).HTTP.Post("http://"+b.caller(0).API+"/v1/tunnel", "", strings.NewReader(string(request))))
	b.Cleanup(func() { answer.Body.Close() })
	var e tunnel.Event
	b.check(json.NewDecoder(answer.Body).Decode(&e))
	return netip.AddrPortFrom(netip.MustParseAddr(e.Host), uint16(e.Port))
}

// A coflow of the lowest queue has one reader and thirty that rest, on a port that its tenant fills with another coflow.
func TestRestingProgramsInAContainerHideNoStall(t *testing.T) {
	testenv.Long(t)
	for _, place := range []string{"beside the agent", "in another namespace"} {
		t.Run(place, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{Congestion: "cubic"}, cluster.Options{Hosts: 4})
			server := b.servers[1]
			hog := b.claim(b.connect(2, 1), b.register())
			if place == "in another namespace" {
				server = b.servers[3]
				b.run(1, "nft", fmt.Sprintf("add table ip t; add chain ip t out { type nat hook output priority 0; }; "+
					"add rule ip t out ip daddr %v tcp dport 8080 dnat to %v", b.network.Addr(1), b.network.Addr(3)))
			}
			address := b.entrance(must(b.job.StandingTicket(b.ctx)))
			var pairs []pair
			for range 31 {
				pairs = append(pairs, b.dial(0, 1, address, server))
			}
			b.await(coflow.MB, flood(hog.client, hog.server))
			for _, p := range pairs[:30] {
				p.server.SetReadBuffer(1 << 20)
				go p.client.Write(make([]byte, coflow.MB))
			}
			w := watchGaps(pairs[30].client, pairs[30].server)
			time.Sleep(3 * time.Second)
			b.expectProgress([]*gapWatch{w}, func() { time.Sleep(15 * time.Second) })
		})
	}
}
