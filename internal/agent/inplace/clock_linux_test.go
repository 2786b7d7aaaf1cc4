package inplace_test

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/netns"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// awaitMovingWhileStopped stops all agents again and again, too briefly for the floor to begin. It returns once all streams have
// moved 10 ms of a port in the middle of one stop, when what their agents had granted was long used up.
func (b *testbed) awaitMovingWhileStopped(streams ...*stream) {
	b.Helper()
	signalAll := func(s syscall.Signal) {
		for host := range b.servers {
			b.check(syscall.Kill(b.AgentPID(host), s))
		}
	}
	for b.ctx.Err() == nil {
		began := time.Now()
		signalAll(syscall.SIGSTOP)
		moved := make([]coflow.Bytes, len(streams))
		for _, look := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond} {
			time.Sleep(look)
			for i, s := range streams {
				moved[i] = coflow.Bytes(s.received.Load()) - moved[i]
			}
		}
		wasBrief := time.Since(began) < 75*time.Millisecond
		signalAll(syscall.SIGCONT)
		b.Logf("%v moved in 40 ms of a stop", moved)
		time.Sleep(time.Second / 4)
		if wasBrief && slices.Min(moved) >= capacity.Over(10*time.Millisecond) {
			return
		}
	}
	b.Fatal("a connection stood still whenever its agents did")
}

func newClockedTestbed(t *testing.T) *testbed {
	return newTestbed(t, cluster.Options{Hosts: 2, Edit: func(c *config.Cluster) { c.InPlace.ClockedFlows = 32 }})
}

// The links are faster than the ports, so every byte is acknowledged before its port opens again, and no packet passes then.
// The two connections are of one coflow and take turns, so the clock's packet must change its version of IP.
func TestConnectionsGoOnWhileTheirAgentsStandStill(t *testing.T) {
	b := newClockedTestbed(t)
	for host := range 2 {
		b.run(host, "ip", "address", "add", fmt.Sprintf("fd00::%d/64", host+1), "dev", netns.Interface, "nodad")
	}
	cf := b.register()
	var streams []*stream
	for _, server := range []netip.Addr{b.network.Addr(1), netip.MustParseAddr("fd00::2")} {
		p := b.claim(b.dial(0, 1, netip.AddrPortFrom(server, serverPort), b.servers[1]), cf)
		streams = append(streams, flood(p.client, p.server))
	}
	b.awaitMovingWhileStopped(streams...)
	b.finish(streams...)
}

var clockInterface = regexp.MustCompile(`sft[io]ck[0-9a-f]+`)

func TestAClockThatWasTakenApartIsMended(t *testing.T) {
	b := newClockedTestbed(t)
	p := b.claim(b.connect(0, 1), b.register())
	s := flood(p.client, p.server)
	b.await(100*coflow.KB, s)
	b.run(0, "ip", "link", "delete", clockInterface.FindString(b.run(0, "ip", "link")))
	for _, line := range strings.Split(b.run(1, "ip", "-brief", "link"), "\n") {
		if name := clockInterface.FindString(line); name != "" {
			b.run(1, "tc", "qdisc", "delete", "dev", name, "root")
		}
	}
	b.awaitMovingWhileStopped(s)
	b.finish(s)

	b.inject(fault.KillAgent, 0)
	b.check(b.network.On(0, func() error {
		_, err := clamp.Remove(b.Config.InPlace.PinsOf(cluster.HostName(0)))
		return err
	}))
	if left := clockInterface.FindString(b.run(0, "ip", "link")); left != "" {
		t.Errorf("the interface %s outlives the programs", left)
	}
}
