package host

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
	"github.com/shufflefair/shufflefair/internal/sched/host/pace"
)

// Unproved stands for the size of a delivered flow that no receipt proves.
const Unproved coflow.Bytes = -1

// Acks are a host's acknowledgements, which say that flows have been delivered or are being retried. They go to the
// leader (package acklog) and to this host's next agent (saved.go).
type Acks struct {
	self    coflow.Host
	logs    *acklog.Keeper
	version uint64        // grows whenever Save has more to save
	withNew []*hostCoflow // those that have entries for TakeNew
	former  formerRetries

	counts  *Counts
	coflows *Coflows
	timer   *pace.Timer
}

// acknowledge notes that a flow of that size, which may be Unproved, has been delivered.
func (a *Acks) acknowledge(now coflow.Time, c *hostCoflow, key coflow.FlowKey, receiver coflow.Host, size coflow.Bytes, writer coflow.Writer) {
	a.log(now, c, acklog.Entry{Acked: Delivery(key, receiver, size), Writer: writer})
}

// Delivery returns the acknowledgement of a flow of that size, which may be Unproved.
func Delivery(key coflow.FlowKey, receiver coflow.Host, size coflow.Bytes) wire.Acked {
	return wire.Acked{Coflow: key.Coflow, Flow: key.Flow, Attempt: key.Attempt, Receiver: receiver, Bytes: max(size, 0), Unproved: size == Unproved}
}

// noteRetry tells the leader that a later attempt has begun or failed, since its coflow waits for it meanwhile.
func (a *Acks) noteRetry(now coflow.Time, f *flow, stage wire.Stage, unproved bool) {
	if f.Key.Attempt == 0 || !f.coflow.ticketed {
		return
	}
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: stage, Receiver: f.Peer, Unproved: unproved}
	if f.side == coflow.Ingress {
		ack.Receiver = a.self
		a.timer.ReportUrgently(now)
	}
	a.log(now, f.coflow, acklog.Entry{Acked: ack})
}

func (a *Acks) noteGivenUp(now coflow.Time, f *flow, receiver coflow.Host) {
	ack := wire.Acked{Coflow: f.Key.Coflow, Flow: f.Key.Flow, Attempt: f.Key.Attempt, Stage: acklog.GivenUp, Receiver: receiver}
	a.log(now, f.coflow, acklog.Entry{Acked: ack})
}

// log keeps an acknowledgement, and schedules its report. It ignores a tunnel's flow, which no seal names.
func (a *Acks) log(now coflow.Time, c *hostCoflow, ack acklog.Entry) {
	if ack.Flow >= coflow.FirstTunnelFlow || c.state.Ended() {
		return
	}
	if ack.Stage == wire.Delivered {
		a.counts.keeper.Supersede(&c.counts, ack.Acked)
	}
	a.version++
	if !c.acks.HasNew() {
		a.withNew = append(a.withNew, c)
	}
	a.logs.Add(&c.acks, c.ticket.Tenant, ack)
	if ack.Receiver == a.self {
		a.coflows.noteRankChanged(now, c)
	}
}

// tooMany reports whether a coflow's tenant may have no more flows remembered.
func (a *Acks) tooMany(c *hostCoflow) bool {
	return c.ticketed && !a.logs.HasRoom(c.ticket.Tenant)
}

// Hurry has a report made soon, since a task waits for the log to have its acknowledgement.
func (a *Acks) Hurry(now coflow.Time) { a.timer.ReportBy(a.timer.Success(now)) }
