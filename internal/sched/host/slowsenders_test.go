package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// All of that credit is honoured, and an agent hangs up on a stopped client at 96 MB.
func TestSlowSendersHoldNoMoreCreditThanAClientMayQueue(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "U18", Symptom: "the senders hold"}) {
		return
	}
	const senders = 16
	s := newTestNet(t, 1+senders)
	for _, a := range s.hosts {
		a.lease(func(l *wire.Lease) { l.Settings.Lease, l.Capacity = time.Minute, 25*port })
	}
	for h := range coflow.Host(senders) {
		for id := range coflow.FlowID(8) {
			s.flow(numbered(8*coflow.FlowID(h)+id), 1+h, 0, coflow.GB, coflow.GB)
		}
		s.run(time.Millisecond)
		s.hosts[1+h].paused = true
		s.run(60 * time.Millisecond)
	}
	var held coflow.Bytes
	for _, in := range s.hosts[0].Receiver.flows.all {
		held += in.credit
	}
	if held > 96*coflow.MB {
		t.Errorf("the senders hold %d bytes of credit", held)
	}
}
