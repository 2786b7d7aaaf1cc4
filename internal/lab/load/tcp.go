package load

import (
	"context"
	"sync/atomic"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// PlainTCP is the Carrier that has no scheduler: each flow gets a TCP connection to itself, and the network sorts them
// out. It is given every advantage. There is nothing to register, connections are kept warm and reused, and a job
// knows that it is done the moment that its last receiver is.
type PlainTCP struct {
	*tcpPool
	lastID atomic.Uint64
}

// NewPlainTCP makes a carrier for a Player of all hosts, with a first connection between each pair that the workload uses.
func NewPlainTCP(w *workload.Workload, connect Connect) (*PlainTCP, error) {
	pool, err := newTCPPool(w, connect)
	return &PlainTCP{tcpPool: pool}, err
}

// Admit asks nobody.
func (t *PlainTCP) Admit(_ context.Context, c *workload.Coflow) (Admission, error) {
	id := coflow.ID(t.lastID.Add(1))
	t.expect(id, c)
	return Admission{ID: id}, nil
}

// Finish waits for every flow's receiver.
func (t *PlainTCP) Finish(ctx context.Context, c *workload.Coflow, admission Admission) error {
	return t.awaitReceivers(ctx, admission.ID, c)
}

// Abandon makes Finish fail.
func (t *PlainTCP) Abandon(_ context.Context, _ *workload.Coflow, admission Admission) {
	t.fail(admission.ID)
}

// Send takes a connection, and hands its far end to the receiver.
func (t *PlainTCP) Send(_ context.Context, s Stream) (Sender, error) {
	pair, err := t.borrow(s.Src, s.Dst)
	if err != nil {
		return nil, err
	}
	t.meet(s.Key) <- pair
	return plainSender{pair, t.tcpPool}, nil
}

type plainSender struct {
	*tcpPair
	pool *tcpPool
}

func (s plainSender) Close() error { return s.end(markEnd) }
func (s plainSender) Abort(string) { _ = s.end(markAbort) }

func (s plainSender) end(mark int32) error {
	err := s.exchange(mark)
	if err == nil {
		s.pool.giveBack(s.tcpPair)
	}
	return err
}
