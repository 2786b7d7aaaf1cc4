package tunnel_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The seal is an engine's, whose connection stays open for its next stage.
func TestASealThatEndsItsCoflowLosesNoByteAndCutsNoConnection(t *testing.T) {
	t.Parallel()
	const size, greetings = 100_000, 2 // The harness passes a byte each way.
	b := newTestbed(t)
	near, far := b.connect(b.openOnce(), b.listen(allowedPort))
	go near.Write(make([]byte, size))
	must(io.ReadFull(far, make([]byte, size)))
	ended := must(b.job.Seal(b.ctx, b.coflow.ID, client.Seal{Tunnels: true, Received: true, AcceptBroken: true}))
	if ended.State != client.Complete {
		t.Fatalf("the seal has left its coflow %v", ended.State)
	}
	awaitBytes := func(want int64, exact bool) {
		b.await(fmt.Sprint("the count and usage have ", want, " bytes"), func() bool {
			var used int64
			for _, row := range must(b.job.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))).Rows {
				used += row.Bytes
			}
			cf := must(b.job.Get(b.ctx, b.coflow.ID))
			return cf.Service == want && used == want && cf.ServiceIsLowerBound != exact
		})
	}
	awaitBytes(size+greetings, false)
	later := b.sealWithWord(b.register())
	b.await("every host has had a later lease", func() bool { return !must(b.job.Get(b.ctx, later.ID)).ServiceIsLowerBound })
	passByte(near, far)
	passByte(far, near)
	b.check(near.CloseWrite())
	must(io.ReadAll(far))
	b.check(far.Close())
	must(io.ReadAll(near))
	awaitBytes(size+greetings+2, true)
}
