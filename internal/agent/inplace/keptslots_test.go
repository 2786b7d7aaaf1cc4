package inplace_test

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// After a restart only one of the two hosts still has the connection's slot.
func TestAReleasedConnectionIsHeldAndCountedAnew(t *testing.T) {
	const size = 500 * coflow.KB
	b := newTestbed(t, cluster.Options{Hosts: 2})
	p := b.connect(0, 1)
	for _, restarted := range []int{-1, -1, 0, 1} {
		cf := b.register()
		if restarted >= 0 {
			b.inject(fault.KillAgent, restarted)()
		}
		b.eventually("the claim is taken", func() bool { return b.caller(0).Claim(b.ctx, p.claimFor(cf)) == nil })
		for _, took := range []coflow.Time{b.transfer(p.client, p.server, size), b.transfer(p.server, p.client, size)} {
			if least := capacity.Time(size / 2); took < least {
				t.Errorf("%d bytes took %v, so the connection was not held", size, took)
			}
		}
		b.check(b.caller(0).Release(b.ctx, p.claimFor(cf)))
		if got := b.complete(cf); got != 2*size {
			t.Errorf("the coflow counts %d bytes, want %d", got, 2*size)
		}
		b.expectNothingLeft()
		b.transfer(p.client, p.server, size) // These belong to no coflow.
		b.transfer(p.server, p.client, size)
	}
}
