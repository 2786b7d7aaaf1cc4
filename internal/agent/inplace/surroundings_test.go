package inplace_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cilium/ebpf/link"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// These tests change a host's network, mounts or role around its agent.

const neverTakenUp = "the agent has not taken the connection up"

func (b *testbed) expectTakenUp(p pair) {
	b.transfer(p.client, p.server, 3*coflow.MB)
	if held := b.metric(p.from, "in_place_connections"); held != "1" {
		b.Fatal(neverTakenUp)
	}
	b.expectScheduled(p)
}

func TestAnAgentTakesUpAnInterfaceThatComesAfterIt(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "W1", Symptom: neverTakenUp, Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	b.reconfigure(0, func(p *config.InPlace) { p.Interfaces = append(p.Interfaces, "late0") })
	b.run(0, "ip", "link", "add", "late0", "up", "type", "bridge")
	time.Sleep(3 * time.Second)
	b.expectTakenUp(b.connect(0, 1))
}

func TestAListedPortIsScheduledAtAHostsOtherAddress(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "W2", Symptom: neverTakenUp, Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	other := b.network.Addr(20)
	b.run(1, "ip", "address", "add", other.String(), "dev", netns.Interface)
	time.Sleep(3 * time.Second)
	b.expectTakenUp(b.dial(0, 1, netip.AddrPortFrom(other, serverPort), b.servers[1]))
}

// A second mount of the BPF file system hides the pins, while their links live on.
func TestAnAgentDetachesProgramsWhosePinsAreHidden(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "W3", Symptom: "is still attached", Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	restart := b.inject(fault.KillAgent, 0)
	hidden := must(link.LoadPinnedLink(must(filepath.Glob(filepath.Join(b.pins(0), "link_*")))[0], nil))
	defer hidden.Close()
	b.check(os.RemoveAll(b.pins(0)))
	restart()
	b.check(b.AwaitLeases(b.ctx))
	if must(hidden.Info()).TCX().Ifindex != 0 {
		t.Error("the last agent's program is still attached, and holds the host at the floor")
	}
}

func TestAReleasedHostWithNoAgentHoldsNoNewConnection(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "O1", Symptom: "waited for TCP's probe", Parallel: true}) {
		return
	}
	const firstProbe = 200 * time.Millisecond
	b := newTestbed(t, intercepting(2))
	b.drain(1, true)
	b.inject(fault.KillAgent, 1)
	time.Sleep(3 * time.Second)
	for range 5 {
		if p := b.connect(1, 0); b.transfer(p.client, p.server, 100*coflow.KB) >= firstProbe {
			t.Fatal("a new connection waited for TCP's probe")
		}
	}
}
