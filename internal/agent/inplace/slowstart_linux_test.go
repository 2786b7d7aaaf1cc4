package inplace_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

func TestWindowsDoNotRestartForAsLongAsAHostHasThePrograms(t *testing.T) {
	const setting = "/proc/sys/net/ipv4/tcp_slow_start_after_idle"
	movesLittle(t)
	b := newTestbed(t, cluster.Options{Hosts: 1})
	expect := func(when, want string) {
		t.Helper()
		if got := b.run(0, "cat", setting); got != want+"\n" {
			t.Errorf("%s the setting is %q, and not %s", when, got, want)
		}
	}
	restart := func(meanwhile func()) {
		start := b.inject(fault.KillAgent, 0)
		meanwhile()
		start()
		must(b.caller(0).InPlace(b.ctx))
	}
	remove := func() {
		b.check(b.network.On(0, func() error {
			_, err := clamp.Remove(b.Config.InPlace.PinsOf(cluster.HostName(0)))
			return err
		}))
	}
	expect("under an agent", "0")
	restart(func() {})
	restart(func() {
		remove()
		expect("after a restart and a removal", "1")
		b.run(0, "sh", "-c", "echo 0 >"+setting)
	})
	b.inject(fault.KillAgent, 0)
	remove()
	expect("where the operator had turned it off, after a removal", "0")
}
