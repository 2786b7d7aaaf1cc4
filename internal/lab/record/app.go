package record

import (
	"math"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// The kinds of event that a record has beyond the gates' own. App's methods say what most of them mean.
const (
	Opened trace.Kind = iota + 32
	Ready             // up to Offset
	Closed            // at Offset
	SendDone
	SendFailed
	Reading
	Resting
	Took
	Corrupt
	ReceiveDone
	ReceiveFailed

	// GateLost says that the gates' events are missing from At until the next of them.
	GateLost
	// AppLost says that the applications' process died at At or later, and that its last events may be missing.
	AppLost

	// CapacitySet says that the operator has asked for ports of Bytes a second on this host.
	CapacitySet
	// SliceSet says that the operator has asked for a slice of Bytes parts in a billion.
	SliceSet

	_ // Records of release 0.3.0 use this number.
	SenderQuit
	ReceiverQuit
)

// An App records what the applications on one host do and see. Its methods may be called concurrently.
//
// A sender calls Opened, Ready once or more, Closed unless it aborts, and SendEnded.
// A receiver calls Reading, Took for every read, and ReceiveEnded.
type App struct {
	mu    sync.Mutex
	sink  trace.Sink
	now   func() coflow.Time
	event trace.Event // kept here so that no call allocates
}

// NewApp returns an App that stamps its events by now, the host's clock, and passes them to sink.
// A nil *App records nothing.
func NewApp(sink trace.Sink, now func() coflow.Time) *App { return &App{sink: sink, now: now} }

// Opened says that the sender is about to open a flow, of a coflow that has been admitted.
func (a *App) Opened(flow coflow.FlowKey, to coflow.Host) { a.emit(Opened, flow, to, 0, 0) }

// Ready says that the sender could write all bytes below upTo without waiting. It comes before they are written.
func (a *App) Ready(flow coflow.FlowKey, upTo coflow.Bytes) { a.emit(Ready, flow, 0, upTo, 0) }

// Closed says that the flow is whole at size. It comes before the stream is closed, as early as the size is certain.
func (a *App) Closed(flow coflow.FlowKey, size coflow.Bytes) { a.emit(Closed, flow, 0, size, 0) }

// SendEnded says that the sender was told of success, or that it saw an error or aborted.
func (a *App) SendEnded(flow coflow.FlowKey, ok bool) {
	a.emit(pick(ok, SendDone, SendFailed), flow, 0, 0, 0)
}

// Reading says that the receiver starts to take whatever comes, or that it rests.
func (a *App) Reading(flow coflow.FlowKey, on bool) {
	a.emit(pick(on, Reading, Resting), flow, 0, 0, 0)
}

// Quit says that the sender or the receiver is about to abort the flow of its own accord, so that an error is no surprise.
func (a *App) Quit(flow coflow.FlowKey, side coflow.Side) {
	a.emit(pick(side == coflow.Egress, SenderQuit, ReceiverQuit), flow, 0, 0, 0)
}

// Took says that the receiver got n bytes from offset, and whether they were the ones that belong there.
func (a *App) Took(flow coflow.FlowKey, offset, n coflow.Bytes, right bool) {
	a.emit(pick(right, Took, Corrupt), flow, 0, offset, n)
}

// ReceiveEnded says that the receiver met a clean end of stream, or that it saw an error or gave up.
func (a *App) ReceiveEnded(flow coflow.FlowKey, clean bool) {
	a.emit(pick(clean, ReceiveDone, ReceiveFailed), flow, 0, 0, 0)
}

// CapacitySet says that the operator is about to change the capacity of the host's ports.
func (a *App) CapacitySet(to coflow.Rate) {
	a.emit(CapacitySet, coflow.FlowKey{}, 0, 0, to.Over(time.Second))
}

// SliceSet says that the operator is about to change the slice.
func (a *App) SliceSet(to float64) {
	a.emit(SliceSet, coflow.FlowKey{}, 0, 0, coflow.Bytes(math.Round(to*1e9)))
}

func (a *App) emit(kind trace.Kind, flow coflow.FlowKey, peer coflow.Host, offset, n coflow.Bytes) {
	if a == nil {
		return
	}
	a.mu.Lock()
	a.event = trace.Event{At: a.now(), Kind: kind, Flow: flow, Peer: peer, Offset: offset, Bytes: n}
	a.sink.Trace(&a.event)
	a.mu.Unlock()
}

func pick(first bool, a, b trace.Kind) trace.Kind {
	if first {
		return a
	}
	return b
}
