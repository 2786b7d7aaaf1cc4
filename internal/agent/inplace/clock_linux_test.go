package inplace_test

import (
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

var (
	clockInterface = regexp.MustCompile(`sft[io]ck[0-9a-f]+`)
	clockBucket    = regexp.MustCompile(`tbf 1: dev sft[io]ck`)
	clockLaps      = regexp.MustCompile(`tbf 1: dev sft[io]ck.*\n Sent \d+ bytes (\d+) pkt`)
)

// laps counts the packets that have passed the buckets of a host's clock. Only a tick sends one there.
func (b *testbed) laps(host int) (sum int) {
	for _, bucket := range clockLaps.FindAllStringSubmatch(b.run(host, "tc", "-stats", "qdisc"), -1) {
		sum += must(strconv.Atoi(bucket[1]))
	}
	return sum
}

// visitFloor stops an agent for long enough that its kernel takes over, and then lets it run for as long.
func (b *testbed) visitFloor(host int) {
	b.Helper()
	b.check(b.ctx.Err())
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		b.check(syscall.Kill(b.AgentPID(host), signal))
		time.Sleep(time.Second / 2)
	}
}

func TestAClockThatWasTakenApartIsMended(t *testing.T) {
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.claim(b.connect(0, 1), b.register())
	s := flood(p.client, p.server)
	b.await(100*coflow.KB, s)
	b.run(0, "ip", "link", "delete", clockInterface.FindString(b.run(0, "ip", "link")))
	for _, line := range strings.Split(b.run(1, "ip", "-brief", "link"), "\n") {
		if name := clockInterface.FindString(line); name != "" {
			b.run(1, "tc", "qdisc", "delete", "dev", name, "root")
		}
	}
	isWhole := func(host int) bool { return len(clockBucket.FindAllString(b.run(host, "tc", "qdisc"), -1)) == 2 }
	for !isWhole(0) || !isWhole(1) { // A bucket is missed only once the clock has run, which it does at the floor.
		b.visitFloor(1)
	}
	for host := range 2 {
		for goal := b.laps(host) + 50; b.laps(host) < goal; {
			b.visitFloor(host)
		}
	}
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
