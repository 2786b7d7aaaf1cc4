package tunnel_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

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
