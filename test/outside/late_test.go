package outside

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A receiving agent dies with bytes in its client's buffer. Its successor has been in contact with the leader for seconds
// when the application reads them, and the leader falls seconds after that.
func TestBytesThatAreReadAfterARestartSurviveAFailover(t *testing.T) {
	const flows, size = 8, 20_000
	x := newLongTrial(t)
	c, h1 := x.register("late"), x.hosts[1]
	var readers []io.Reader
	for id := range client.FlowID(flows) {
		r, err := x.on["h1"].Receive(x.ctx, c.Ticket, client.Flow{ID: id})
		h1.must(err)
		w, err := x.on["h0"].Send(x.ctx, c.Ticket, client.Flow{ID: id}, "h1")
		h1.must(err)
		_, err = w.Write(make([]byte, size))
		h1.must(err)
		readers = append(readers, r)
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
	if c, err := x.Get(x.ctx, c.ID); err != nil || c.Service != flows*size {
		t.Errorf("the new leader shows %d bytes, of %d that were read %v before the old one fell: %v", c.Service, flows*size, 2*calm, err)
	}
}
