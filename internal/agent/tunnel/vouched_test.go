package tunnel_test

import (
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
	b.await("the count and usage have every byte", func() bool {
		var used int64
		for _, row := range must(b.job.Insight().GetUsage(b.ctx, new(apiv1.GetUsageRequest))).Rows {
			used += row.Bytes
		}
		cf := must(b.job.Get(b.ctx, b.coflow.ID))
		return cf.Service == size+greetings && used == size+greetings && !cf.ServiceIsLowerBound // Every host has then heard of the end.
	})
	passByte(near, far)
	passByte(far, near)
	b.check(near.CloseWrite())
	must(io.ReadAll(far))
}
