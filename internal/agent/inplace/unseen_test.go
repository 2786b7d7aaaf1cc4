package inplace_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// This test is of tunnels. It is here because it needs each host to have a network namespace.
func TestATunnelToAProgramThatCannotBeSeenWorksAndIsNeverAcknowledged(t *testing.T) {
	t.Parallel()
	for _, hidden := range []string{"a server in another namespace", "a Multipath client"} {
		t.Run(hidden, func(t *testing.T) {
			b := newTestbedOn(t, netns.Config{}, cluster.Options{Hosts: 3})
			server := b.servers[1]
			var dialer net.Dialer
			if hidden == "a Multipath client" {
				dialer.SetMultipathTCP(true)
				if err := b.network.On(0, func() error { return os.WriteFile("/proc/sys/net/mptcp/enabled", []byte("1"), 0) }); err != nil {
					t.Skip("this kernel has no Multipath TCP:", err)
				}
			} else {
				testenv.Need(t, "nft")
				server = b.servers[2]
				b.run(1, "nft", fmt.Sprintf("add table ip t; add chain ip t out { type nat hook output priority 0; }; "+
					"add rule ip t out ip daddr %v tcp dport %d dnat to %v", b.network.Addr(1), serverPort, b.network.Addr(2)))
			}
			cf := b.register()
			request := must(json.Marshal(tunnel.Request{Ticket: cf.Ticket, Host: "h1", Port: serverPort}))
			answer := must(b.caller(0).HTTP.Post("http://"+b.caller(0).API+"/v1/tunnel", "", bytes.NewReader(request)))
			defer answer.Body.Close()
			events := json.NewDecoder(answer.Body)
			var e tunnel.Event
			b.check(events.Decode(&e))

			var near net.Conn
			b.check(b.network.On(0, func() (err error) {
				near, err = dialer.Dial("tcp", net.JoinHostPort(e.Host, strconv.Itoa(e.Port)))
				return err
			}))
			defer near.Close()
			far := must(server.Accept())
			defer far.Close()
			for _, way := range [][2]net.Conn{{near, far}, {far, near}} {
				must(io.WriteString(way[0], "hello"))
				b.check(way[0].(*net.TCPConn).CloseWrite())
				if got, err := io.ReadAll(way[1]); string(got) != "hello" || err != nil {
					t.Fatalf("read %q, and then %v", got, err)
				}
			}
			for e.Kind != tunnel.Broken && e.Kind != tunnel.Finished {
				b.check(events.Decode(&e))
			}
			if e.Code != tunnel.Unconfirmed {
				t.Errorf("the connection ended with %+v, and no agent can have seen that it was read", e)
			}
			must(b.job.Seal(b.ctx, cf.ID, client.Seal{Tunnels: true, Hosts: []string{"h0"}, AcceptBroken: true}))
			must(b.job.Wait(b.ctx, cf.ID))
		})
	}
}
