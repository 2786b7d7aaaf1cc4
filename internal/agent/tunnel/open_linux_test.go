package tunnel_test

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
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

// T131. The reset is a doubt, which the word covers, and no loss.
func TestACutThatResetsAnIdleUnparkedConnectionKeepsNoCoflowFromCompleting(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	b.dial(1, b.coflow)
	mend := b.prepareCut()()
	b.next(tunnel.Broken, 1, tunnel.PeerUnreachable)
	b.check(mend())
	b.sealWithWord(b.coflow)
}
