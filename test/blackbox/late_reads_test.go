package blackbox

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

// A receiving agent dies with bytes in its client's buffer. Its successor has been in contact with the leader for seconds
// when the application reads them, and the leader falls seconds after that. Bytes without a receipt must not hide them.
func TestBytesThatAreReadAfterARestartSurviveAFailover(t *testing.T) {
	const id, size = 8, 200_000
	t.Run("alone", func(t *testing.T) { readLate(newLongTrial(t), 0, nil) })
	t.Run("hidden", func(t *testing.T) {
		x := newLongTrial(t)
		readLate(x, size, func(ticket string) {
			r, _ := x.begin(x.on["h1"], ticket, id, size)
			x.discard(r, size)
			r.Abort(errOnPurpose.Error())
		})
	})
	t.Run("exited", func(t *testing.T) {
		x := newLongTrial(t)
		readLate(x, size, func(ticket string) {
			task := x.connect("etl").on["h1"]
			defer task.Close()
			r, w := x.begin(task, ticket, id, size)
			closed := make(chan error)
			go func() { closed <- w.Close() }()
			_, err := io.Copy(io.Discard, r)
			x.hosts[1].must(errors.Join(err, <-closed))
		})
	})
	t.Run("tunnelled", func(t *testing.T) {
		x := newLongTrial(t)
		readLate(x, size, func(ticket string) {
			way := openTunnel(x.hosts[1], x.hosts[0], ticket)
			defer way.server.Close()
			in, out := way.connect()
			t.Cleanup(func() { in.Abort(""); out.Abort(""); way.events.Close() })
			_, err := out.Write(make([]byte, size))
			x.hosts[0].must(err)
			x.discard(in, size)
		})
	})
}

// begin writes so many bytes of a flow from h0, to a client on h1.
func (x trial) begin(to *client.Client, ticket string, id client.FlowID, size int64) (*client.Reader, *client.Writer) {
	r, err := to.Receive(x.ctx, ticket, client.Flow{ID: id})
	x.hosts[1].must(err)
	w, err := x.on["h0"].Send(x.ctx, ticket, client.Flow{ID: id}, "h1")
	x.hosts[0].must(err)
	_, err = w.Write(make([]byte, size))
	x.hosts[0].must(err)
	return r, w
}

func (x trial) discard(r io.Reader, size int64) {
	_, err := io.CopyN(io.Discard, r, size)
	x.hosts[1].must(err)
}

// readLate runs the test's steps. If earlier is not 0, deliver first moves that many bytes of the coflow.
func readLate(x trial, earlier int64, deliver func(ticket string)) {
	const flows, size = 8, 20_000
	c := x.registerFor(0, "late", 0) // The earlier bytes may come through a tunnel.
	if earlier > 0 {
		deliver(c.Ticket)
		time.Sleep(settleTime)
	}
	var readers []io.Reader
	for id := range client.FlowID(flows) {
		r, _ := x.begin(x.on["h1"], c.Ticket, id, size)
		readers = append(readers, r)
	}
	time.Sleep(100 * time.Millisecond) // The flows take 128 ms, so the kill finds some unfinished.
	x.injectOn("kill-agent", 1)()
	time.Sleep(2 * settleTime)
	for _, r := range readers {
		x.discard(r, size)
	}
	time.Sleep(2 * settleTime)
	x.settle()[0].kill()
	if count := x.count(c.ID); count != earlier+flows*size {
		x.t.Errorf("the new leader shows %d bytes, of %d that were read %v before the old one fell", count, earlier+flows*size, 2*settleTime)
	}
}
