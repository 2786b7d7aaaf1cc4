package tunnel_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// No leader hears of the tunnel while it runs. Then its entrance loses its disk, and its exit stays down.
func TestAFinalCountHasATunnelThatOnlyItsEntrancesLedgerKnows(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const up, down, framing = 30_000, 50_000, 64
	b := newTestbed(t)
	entrance := b.openOnce()
	target := b.listen(allowedPort)
	b.suffer(mishap{near: fault.WipeAgent, outage: true}, func() {
		near, far := b.connect(entrance, target)
		must(near.Write(noise(up)))
		must(io.CopyN(io.Discard, far, up))
		must(far.Write(noise(down)))
		must(io.CopyN(io.Discard, near, down))
		b.finishWell(entrance, near, far)
		must(b.Inject(b.ctx, fault.KillAgent, 1))
		for _, link := range must(filepath.Glob("/dev/shm/shufflefair-*/*.owner")) { // The copy of its marks would know too.
			if owner, _ := os.Readlink(link); strings.HasPrefix(owner+"/", b.Layout.Host("h0")+"/") {
				b.check(os.RemoveAll(strings.TrimSuffix(link, ".owner") + ".acks"))
			}
		}
	})
	b.sealEntrance()
	if count := must(b.job.Wait(b.ctx, b.coflow.ID)).Service; count < up+down || count > up+down+framing {
		t.Errorf("it is complete with a count of %d, and its tunnel had %d bytes", count, up+down)
	}
}
