package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// The leader has heard the receiver's watermarks, and the lease that said so was lost. The next one comes before any full report.
func TestACountThatIsCutShortAfterALostLeaseBillsNoByteTwice(t *testing.T) {
	s := newTestNet(t, 2)
	receiver := s.hosts[1]
	s.run(time.Second)
	s.flow(first, 0, 1, coflow.MB, coflow.GB)
	s.run(time.Second)
	receiver.leases++
	receiver.lease(func(l *wire.Lease) {
		l.Settings.Lease = time.Minute
		l.Ended = []wire.Ended{{Coflow: first.Coflow, State: coflow.Complete, Counting: wire.CutShort}}
	})
	s.run(3 * time.Second)
	if receiver.got != coflow.MB || receiver.billedLate() != 0 {
		t.Errorf("%d bytes have arrived, and %d are billed again", receiver.got, receiver.billedLate())
	}
}
