package inplace_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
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

// awaitReadiness waits until a host's /readyz and the cluster's status tell of a fault with some words, or with "" of none.
func (b *testbed) awaitReadiness(host int, words string) {
	b.Helper()
	b.eventually(fmt.Sprintf("the host's fault is %q", words), func() bool {
		answer := must(b.caller(host).HTTP.Get("http://" + metricsAddress + "/readyz"))
		defer answer.Body.Close()
		shown := must(b.Admin.Admin().GetStatus(b.ctx, &apiv1.GetStatusRequest{Hosts: true})).Hosts[host]
		return shown.Live && shown.InPlaceFault == (words != "") && (answer.StatusCode == http.StatusOK) == (words == "") &&
			strings.Contains(string(must(io.ReadAll(answer.Body))), words)
	})
}

func TestAnAgentTakesUpAnInterfaceThatComesAfterIt(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	for host := range 2 {
		b.reconfigure(host, func(p *config.InPlace) { p.Interfaces = append(p.Interfaces, "late0") })
		b.awaitReadiness(host, `there is no interface "late0"`)
	}
	early := b.connect(0, 1)
	b.expectTakenUp(early)
	early.close()
	b.expectNothingLeft()

	for host, address := range []string{"192.0.2.1/24", "192.0.2.2/24"} {
		b.run(host, "ip", "link", "add", "late0", "up", "type", "vxlan", "id", "1", "dstport", "8472", "remote", b.network.Addr(1-host).String())
		b.run(host, "ip", "address", "add", address, "dev", "late0")
		b.awaitReadiness(host, "")
	}
	b.expectTakenUp(b.dial(0, 1, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.2"), serverPort), b.servers[1]))
}

func TestAListedPortIsScheduledAtAHostsOtherAddress(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.expectTakenUp(b.dial(0, 1, b.addOtherAddress(1), b.servers[1]))
}

// A SYN-ACK that is repeated for the second time takes the same way (GC2).
func TestAHostsOtherAddressIsScheduledUnderSYNCookies(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.run(1, "sysctl", "net.ipv4.tcp_syncookies=2")
	b.expectTakenUp(b.dial(0, 1, b.addOtherAddress(1), b.servers[1]))
}

func (b *testbed) addOtherAddress(host int) (server netip.AddrPort) {
	other := b.network.Addr(20)
	b.run(host, "ip", "address", "add", other.String(), "dev", netns.Interface)
	return netip.AddrPortFrom(other, serverPort)
}

func TestAPathThatDropsAHostsNameStillConnects(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.run(0, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp option 253 exists counter drop")
	for _, server := range []netip.AddrPort{netip.AddrPortFrom(b.network.Addr(1), serverPort), b.addOtherAddress(1)} {
		p := b.dial(0, 1, server, b.servers[1])
		b.transfer(p.client, p.server, 100*coflow.KB)
		if named := !strings.Contains(b.run(0, "nft", "list ruleset"), "packets 0 "); named != (server.Addr() != b.network.Addr(1)) {
			t.Errorf("the host was named at %v: %v", server, named)
		}
	}
}

// GC7
func TestAPathThatDropsAHostsNameConnectsUnderSYNCookies(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.run(0, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp option 253 exists drop")
	b.run(1, "sysctl", "net.ipv4.tcp_syncookies=2")
	p := b.dial(0, 1, b.addOtherAddress(1), b.servers[1])
	b.transfer(p.client, p.server, 100*coflow.KB)
}

// The agents cannot tell pins that have moved from those that a second mount of the BPF file system hides.
func TestProgramsWhosePinsAreHiddenHoldNothingBack(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	old := b.connect(0, 1)
	b.expectTakenUp(old)
	hidden := b.pins(0) + "-hidden"
	b.Cleanup(func() { os.RemoveAll(hidden) })
	restart := b.inject(fault.KillAgent, 0)
	b.check(os.Rename(b.pins(0), hidden))
	restart()
	b.eventually("the old connection counts as an escape", func() bool { return strings.Contains(b.log(0), "their pins are hidden") })
	if f := b.examine(0); !strings.Contains(f.Detail, "their pins are hidden") {
		t.Errorf("the doctor says %+v", f)
	}
	b.transfer(old.client, old.server, coflow.MB)
	b.expectScheduled(b.connect(0, 1))
	slots := must(ebpf.LoadPinnedMap(filepath.Join(hidden, "slot_numbers"), nil))
	defer slots.Close()
	if must(slots.NextKeyBytes(must(slots.NextKeyBytes(nil)))) != nil {
		t.Error("the hidden programs have intercepted a new connection, and hold it at the floor")
	}

	restart = b.inject(fault.KillAgent, 0)
	b.check(errors.Join(os.RemoveAll(b.pins(0)), os.Rename(hidden, b.pins(0))))
	restart()
	b.check(b.AwaitLeases(b.ctx))
	b.expectScheduled(b.claim(b.connect(0, 1), b.register()))
}

// openPins takes over the programs that no agent has open.
func (b *testbed) openPins(host int, pins string) (k *clamp.Kernel) {
	b.check(b.network.On(host, func() (err error) {
		k, err = clamp.Open(pins, []string{netns.Interface}, "")
		return err
	}))
	b.Cleanup(k.Close)
	return k
}

// The firewall keeps the named one from TCP, so both meet a socket that is still connecting (RF3).
func TestANamedSynAckAndItsPlainTwinTakeOneSlot(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.run(0, "nft", "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp option 253 exists drop")
	b.run(1, "sysctl", "net.ipv4.tcp_syncookies=2")
	b.inject(fault.KillAgent, 0)
	b.dial(0, 1, b.addOtherAddress(1), b.servers[1])
	time.Sleep(time.Second) // An abandoned slot is not found sooner.
	if slots := len(b.openPins(0, b.pins(0)).FindAll()); slots != 1 {
		t.Errorf("the connection has taken %d slots", slots)
	}
}

// The SYN-ACK shows whether the kernel holds a connection, whose window is then 4 KB. It would wait for TCP's probe.
func TestAReleasedHostWithNoAgentHoldsNoNewConnection(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	b.drain(1, true)
	b.inject(fault.KillAgent, 1)
	time.Sleep(300 * time.Millisecond) // Its heartbeat runs out.
	for range 5 {
		p := b.connect(1, 0)
		_, window, _ := strings.Cut(b.run(1, "ss", "--tcp", "--info", "src", p.client.LocalAddr().String()), "snd_wnd:")
		if n := must(strconv.Atoi(strings.Fields(window)[0])); n < 32<<10 {
			t.Fatalf("a new connection has a window of %d bytes", n)
		}
		b.transfer(p.client, p.server, 100*coflow.KB)
		b.transfer(p.server, p.client, 100*coflow.KB)
	}
}

// RF1 and RF2
func TestOnlyItsClientsHostTakesUpAnOlderConnection(t *testing.T) {
	o := intercepting(2)
	intercept := o.Edit
	o.Edit = func(c *config.Cluster) {
		intercept(c)
		c.InPlace.UnclaimedPorts = config.Ports{{First: 1, Last: 65535}}
	}
	b := newTestbed(t, o)
	restart := b.inject(fault.KillAgent, 0)
	b.forgetKernel(0)
	b.awaitDetachment(0)
	accepted, halfClosed := b.connect(1, 0), b.connect(0, 1)
	b.check(errors.Join(b.servers[0].Close(), halfClosed.server.CloseWrite()))
	restart()
	b.eventually("the agent takes them up", func() bool { return strings.Contains(b.log(0), "are scheduled from now on") })
	if !strings.Contains(b.log(0), `connections=1 reason="they were opened before`) {
		t.Error("it has not taken up just one")
	}
	b.transfer(halfClosed.client, halfClosed.server, 100*coflow.KB)
	b.check(b.AwaitLeases(b.ctx))
	b.claim(accepted, b.register())
}

// awaitDetachment follows forgetKernel, since the kernel lets go of unpinned links a little later.
func (b *testbed) awaitDetachment(host int) {
	b.eventually("the programs are detached", func() (gone bool) {
		b.check(b.network.On(host, func() error {
			attached, err := link.QueryPrograms(link.QueryOptions{Target: must(net.InterfaceByName(netns.Interface)).Index, Attach: ebpf.AttachTCXIngress})
			gone = err == nil && len(attached.Programs) == 0
			return err
		}))
		return gone
	})
}

// T352
func TestAConnectionThatIsOlderThanTheFirstAgentIsTakenUp(t *testing.T) {
	b := newTestbed(t, intercepting(2))
	restart := b.inject(fault.KillAgent, 0)
	b.forgetKernel(0)
	b.awaitDetachment(0)
	p := b.connect(0, 1)
	restart()
	b.eventually("the agent takes it up", func() bool { return strings.Contains(b.log(0), "are scheduled from now on") })
	b.check(b.AwaitLeases(b.ctx))
	b.expectTakenUp(p)
}

func TestAnOlderConnectionToAHostsOtherAddressIsTakenUp(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T352", Symptom: neverTakenUp, Parallel: true}) {
		return
	}
	b := newTestbed(t, intercepting(2))
	restart := b.inject(fault.KillAgent, 0)
	b.forgetKernel(0)
	b.awaitDetachment(0)
	b.connect(0, 1)
	b.dial(0, 1, b.addOtherAddress(1), b.servers[1])
	restart()
	b.eventually("the agent has looked", func() bool { return strings.Contains(b.log(0), "are scheduled from now on") })
	if b.escapes(0) < 2 {
		t.Error(neverTakenUp)
	}
}
