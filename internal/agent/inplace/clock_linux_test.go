package inplace_test

import (
	"regexp"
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
)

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
		b.check(b.ctx.Err())
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			b.check(syscall.Kill(b.AgentPID(1), signal))
			time.Sleep(time.Second / 2)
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
