package outside

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A receiving agent dies with bytes in its client's buffer. Its successor has been in contact with the leader for seconds
// when the application reads them, and the leader falls seconds after that. The bytes of an aborted flow must not hide them.
func TestBytesThatAreReadAfterARestartSurviveAFailover(t *testing.T) {
	t.Run("alone", func(t *testing.T) { readLate(newLongTrial(t), 0) })
	t.Run("hidden", func(t *testing.T) { readLate(newLongTrial(t), 200_000) })
}

func readLate(x trial, aborted int64) {
	const flows, size = 8, 20_000
	c, h1 := x.register("late"), x.hosts[1]
	open := func(id client.FlowID, size int64) *client.Reader {
		r, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{ID: id})
		h1.must(err)
		w, err := x.on["h0"].Send(x.ctx, c.Ticket, client.Flow{ID: id}, "h1")
		h1.must(err)
		_, err = w.Write(make([]byte, size))
		h1.must(err)
		return r
	}
	if aborted > 0 {
		r := open(flows, aborted)
		_, err := io.CopyN(io.Discard, r, aborted)
		h1.must(err)
		r.Abort(errOnPurpose.Error())
		time.Sleep(calm)
	}
	var readers []io.Reader
	for id := range client.FlowID(flows) {
		readers = append(readers, open(id, size))
	}
	time.Sleep(100 * time.Millisecond) // they take 128 ms
	harmsToHosts["kill-agent"].inflict(target{cluster: x.cluster, host: h1})()
	time.Sleep(2 * calm)
	for _, r := range readers {
		_, err := io.CopyN(io.Discard, r, size)
		h1.must(err)
	}
	time.Sleep(2 * calm)
	x.settle()[0].kill()
	if c, err := x.Get(x.ctx, c.ID); err != nil || c.Service != aborted+flows*size {
		x.t.Errorf("the new leader shows %d bytes, of %d that were read %v before the old one fell: %v", c.Service, aborted+flows*size, 2*calm, err)
	}
}
