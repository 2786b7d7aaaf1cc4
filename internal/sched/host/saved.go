package host

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/outcome"
)

// SavedAcks are one coflow's acknowledgements, in a form that can outlive the agent. Once a flow's tasks
// have exited, its two agents hold the only evidence that it arrived, until a leader has saved that.
type SavedAcks struct {
	Ticket coflow.Ticket
	Logs   [2][]byte
	// Complete says that a retry or a connection has outlived the coflow. The leader may forget the coflow before that
	// ends, and then cannot tell the next agent whether it was complete or cancelled.
	Complete bool
}

// Save returns the acknowledgements of the coflows that have not ended, are outlived or have a final count, and a number that grows
// whenever they or the watermarks do. The bytes are never changed afterwards, so they may be read while the host goes on.
func (a *Acks) Save() (saved []SavedAcks, version uint64) {
	for c := range a.coflows.kept {
		if logs := c.acks.Saved(); len(logs[0])+len(logs[1]) > 0 || c.outlived {
			saved = append(saved, SavedAcks{c.ticket, logs, c.outlived})
		}
	}
	return saved, a.version + a.counts.keeper.Version()
}

// HasNew reports whether TakeNew may have any to return.
func (a *Acks) HasNew() bool { return len(a.withNew) > 0 }

// TakeNew returns the acknowledgements that have been made since its last call, in the form of Save.
func (a *Acks) TakeNew() (news []SavedAcks) {
	for _, c := range a.withNew {
		if !c.acks.HasNew() && !c.outlived { // The coflow has ended.
			continue
		}
		news = append(news, SavedAcks{c.ticket, c.acks.TakeNew(), c.outlived})
	}
	clear(a.withNew)
	a.withNew = a.withNew[:0]
	return news
}

// noteOutlived has it saved that a retry or a connection goes on in a coflow that has finished.
func (a *Acks) noteOutlived(c *hostCoflow) {
	if c.ticketed && !c.outlived {
		c.outlived = true
		a.version++
		a.withNew = append(a.withNew, c)
	}
}

var errGivenUp = fmt.Errorf("%w by its other end, before the agent there restarted", ErrAborted)

// RestoreAcks takes over what an earlier agent has saved, and reports it to the leader. Stale acknowledgements are
// still true, and do no harm.
func (h *Host) RestoreAcks(now coflow.Time, saved []SavedAcks) {
	h.Acks.restore(now, saved, h.Sender.aborts.restore)
}

// A givenUpFunc is told of each flow that an earlier agent's writer gave up.
type givenUpFunc func(c *hostCoflow, key coflow.FlowKey, receiver coflow.Host)

func (a *Acks) restore(now coflow.Time, saved []SavedAcks, givenUp givenUpFunc) {
	var coflows []*hostCoflow
	logs := map[*hostCoflow][][]byte{}
	for _, s := range saved {
		if s.Ticket.Life.Differs(a.coflows.life) {
			continue
		}
		c := a.coflows.forTicket(now, s.Ticket)
		c.counts.BeganElsewhere()
		c.outlived = c.outlived || s.Complete
		if logs[c] == nil {
			coflows = append(coflows, c)
		}
		logs[c] = append(logs[c], s.Logs[:]...)
	}
	for _, c := range coflows { // Readers confirm their flows again at each restart, and the copies must not pile up.
		a.restoreCoflow(now, c, acklog.Distinct(c.id, logs[c]), givenUp)
	}
	a.TakeNew() // These are saved already.
}

func (a *Acks) restoreCoflow(now coflow.Time, c *hostCoflow, acks []acklog.Entry, givenUp givenUpFunc) {
	isReceived := func(ack acklog.Entry) bool { return ack.Stage == wire.Delivered && ack.Receiver == a.self }
	toCome := 0
	for _, ack := range acks {
		if isReceived(ack) {
			toCome++
		}
	}
	received := map[uint32][]coflow.FlowID{} // by attempt
	var failed []coflow.FlowKey
	for _, ack := range acks {
		a.log(now, c, ack)
		c.late.retried = c.late.retried || ack.Attempt > 0 && ack.Receiver == a.self
		key := coflow.FlowKey{Coflow: c.id, Flow: ack.Flow, Attempt: ack.Attempt}
		switch {
		case isReceived(ack): // Its writer may come back, and must not deliver it again.
			toCome--
			if toCome < outcome.MaxDeliveries { // The others would be displaced at once.
				a.coflows.oldDeliveries.Add(c.ticket.Tenant, key, outcome.Flow{AnyPeer: true, Writer: ack.Writer, Size: ack.Bytes})
			}
			if !ack.Unproved {
				received[ack.Attempt] = append(received[ack.Attempt], ack.Flow)
			}
		case ack.Stage == wire.Begun:
			a.former.begun = append(a.former.begun, ack.Acked)
		case ack.Stage == wire.Failed && ack.Receiver == a.self:
			failed = append(failed, key)
		case ack.Stage == acklog.GivenUp && ack.Receiver == a.self:
			c.ports[coflow.Ingress].outcomes.Add(key, outcome.Flow{Err: errGivenUp})
		case ack.Stage == acklog.GivenUp:
			givenUp(c, key, ack.Receiver)
		}
	}
	for attempt, flows := range received {
		if c.restored == nil {
			c.restored = map[uint32]coflow.FlowSet{}
		}
		c.restored[attempt] = c.restored[attempt].Union(coflow.SetOf(flows))
	}
	for _, key := range failed { // Their coflow no longer waits for them.
		if !a.wasDelivered(c, key) {
			c.ports[coflow.Ingress].outcomes.Add(key, outcome.Flow{Err: errWrittenOff})
		}
	}
}

// wasDelivered reports whether an earlier agent has received an attempt whole.
func (a *Acks) wasDelivered(c *hostCoflow, key coflow.FlowKey) bool {
	_, delivered := a.coflows.oldDeliveries.Find(key)
	return delivered || c.restored[key.Attempt].Has(key.Flow)
}

// formerRetries are the retries that readers have asked earlier agents for. Their coflows wait for them, and a reader
// that has left meanwhile has told nobody.
type formerRetries struct {
	begun []wire.Acked
	// waited is counted in reviews, so that a pause of the agent is not held against the readers.
	waited time.Duration
}

// reviewFormerRetries tells the leader of the retries whose readers have not come back in time.
func (a *Acks) reviewFormerRetries(now coflow.Time, writeOff func(coflow.Time, *hostCoflow, coflow.FlowKey) bool) {
	if len(a.former.begun) == 0 {
		return
	}
	a.former.waited += gate.ReviewPeriod
	if a.former.waited <= readerTimeout {
		return
	}
	for _, ack := range a.former.begun {
		key := coflow.FlowKey{Coflow: ack.Coflow, Flow: ack.Flow, Attempt: ack.Attempt}
		c := a.coflows.byID[key.Coflow]
		if c != nil && !a.wasDelivered(c, key) && writeOff(now, c, key) { // If it has ended otherwise, saying so twice does no harm.
			ack.Stage = wire.Failed
			a.log(now, c, acklog.Entry{Acked: ack})
		}
	}
	a.former = formerRetries{}
}

func (a *Acks) forgetLife() {
	a.former = formerRetries{}
	a.version++
}
