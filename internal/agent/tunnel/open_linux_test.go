package tunnel_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// These tests show open bugs.

func TestAnEscapeInAPoolsOrdersHoldsUpNoOtherTenantsSeal(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U24", Symptom: "until the pool was closed", Parallel: true}) {
		return
	}
	b := newNarrowPoolbed(t)
	b.dial(1, b.coflow)
	b.job = b.Client(otherTenant, 0)
	theirs := b.register()
	b.stall()
	b.check(b.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: 2, Host: `\`}))
	b.expectAllRead(theirs)
	if strings.Contains(b.log("h0"), "closed a pool") {
		t.Error("the seal has waited until the pool was closed")
	}
}

func TestAnIdleUnparkedConnectionOutlastsAShortCut(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "T131", Symptom: "connection reset|broken pipe", Parallel: true}) {
		return
	}
	b := newPoolbed(t, 0)
	near, far := b.dial(1, b.coflow)
	mend := b.prepareCut()()
	time.Sleep(8 * time.Second)
	b.check(mend())
	b.exchange(near, far, 1)
}
