package inplace_test

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// fillTable marks each of a host's slots as taken, which is quicker than opening that many connections.
func (b *testbed) fillTable(host int) {
	const takenAt = 0 // This is the offset of taken in clamp's slot.
	slots := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(host)), "slots"), nil))
	defer slots.Close()
	slot := make([]byte, slots.ValueSize())
	slot[takenAt] = 1
	for number := range slots.MaxEntries() {
		b.check(slots.Put(number, slot))
	}
}

// ZK7. A table that kept each of them would be full after 32,768, and later connections would run free and unbilled.
func TestClosedConnectionsFillNoTableWhileTheirAgentIsDown(t *testing.T) {
	testenv.Long(t)
	const rounds, each, size = 10, 30, 100
	b := newTestbed(t, intercepting(2))
	restart := b.inject(fault.KillAgent, 0)
	time.Sleep(200 * time.Millisecond) // Its heartbeat runs out.
	for range rounds {
		for i := range each {
			p := []func(from, to int) pair{b.connect, b.connectAsStranger}[i%2](0, 1)
			b.exchange(p, coflow.Bytes(size*(1+i%2)))
			p.close()
		}
		time.Sleep(20 * time.Millisecond) // A slot rests before it is used again.
	}
	numbers := must(ebpf.LoadPinnedMap(filepath.Join(b.Config.InPlace.PinsOf(cluster.HostName(0)), "slot_numbers"), nil))
	defer numbers.Close()
	taken := 0
	for key := must(numbers.NextKeyBytes(nil)); key != nil; key = must(numbers.NextKeyBytes(key)) {
		taken++
	}
	if taken > rounds*each/2 {
		t.Errorf("%d connections, one at a time, have left %d slots taken", rounds*each, taken)
	}
	restart()
	b.expectBills(map[string]coflow.Bytes{evader: rounds * each * size, cluster.DefaultTenant: rounds * each * 2 * size})
}

// XH2. The firewall drops a SYN-ACK that the programs have seen, so its slot never has a connection.
func TestALostSynAckLosesNoClosedConnectionsBytes(t *testing.T) {
	testenv.Long(t)
	testenv.Need(t, "nft")
	const size = 1000
	for name, gaveUp := range map[string]bool{"TCP repeats its SYN": false, "the program gives up": true} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, intercepting(2))
			restart := b.inject(fault.KillAgent, 0)
			time.Sleep(200 * time.Millisecond) // Its heartbeat runs out.
			exchangeOnce := func() {
				p := b.connect(0, 1)
				b.exchange(p, size)
				p.close()
				time.Sleep(50 * time.Millisecond) // A slot rests before it is inherited.
			}
			exchangeOnce()
			b.run(0, "nft", "add table ip t; add chain ip t in { type filter hook input priority 0; }; "+
				fmt.Sprintf("add rule ip t in tcp sport %d tcp flags syn,ack / syn,ack numgen inc mod 1000 < 2 drop", serverPort))
			if gaveUp {
				ctx, cancel := context.WithTimeout(b.ctx, 200*time.Millisecond)
				defer cancel()
				if conn, err := b.network.Dial(ctx, 0, netip.AddrPortFrom(b.network.Addr(1), serverPort).String()); err == nil {
					must(b.servers[1].Accept()).Close() // This process was held up until TCP had repeated its SYN.
					conn.Close()
				}
			}
			exchangeOnce()
			restart()
			b.expectBills(map[string]coflow.Bytes{evader: 4 * size})
		})
	}
}

func TestAFullTableIsLoggedAndCounted(t *testing.T) {
	testenv.Long(t)
	b := newTestbed(t, intercepting(2))
	b.fillTable(0)
	for range 3 {
		b.connect(0, 1)
	}
	for deadline := time.Now().Add(20 * time.Second); b.metric(0, "in_place_escapes_total") != "3"; {
		if time.Now().After(deadline) {
			t.Fatalf("%s connections are said to run unscheduled, want 3", b.metric(0, "in_place_escapes_total"))
		}
		time.Sleep(20 * time.Millisecond)
	}
	if !strings.Contains(b.log(0), "table of connections is full") {
		t.Errorf("the log does not say why:\n%s", b.log(0))
	}
	b.eventually("usage says that it lacks their bytes", func() bool { return strings.Contains(b.whyLowerBound(), "lost") })
}
