package inplace_test

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A short message leaves by a standing grant, and its agent hears of it only milliseconds after it has been read.
func TestTheRecordSaysWhenBytesLeftAndNotWhenTheirAgentLooked(t *testing.T) {
	dir := t.TempDir()
	b := newTestbed(t, cluster.Options{Hosts: 2, Record: dir})
	p := b.claim(b.connect(0, 1), b.register())
	message := make([]byte, 100)
	for sent := coflow.Bytes(100); sent <= 1000; sent += 100 {
		written := clock.Now()
		must(p.client.Write(message))
		must(io.ReadFull(p.server, message))
		read := clock.Now()
		if left := b.awaitDeparture(dir, sent); left < written-2*time.Microsecond || left > read {
			t.Errorf("a message that took %v is said to have left after %v", read-written, left-written)
		}
	}
}

// awaitDeparture returns when, by the record in dir, the bytes up to an offset had left.
func (b *testbed) awaitDeparture(dir string, offset coflow.Bytes) (at coflow.Time) {
	for ; at == 0; time.Sleep(20 * time.Millisecond) {
		b.check(b.ctx.Err())
		b.check(record.Replay(dir, func(_ coflow.Host, e *trace.Event) error {
			if e.Kind == trace.Sent && e.Offset+e.Bytes == offset {
				at = e.At
			}
			return nil
		}))
	}
	return at
}
