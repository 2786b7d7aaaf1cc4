package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
	"github.com/shufflefair/shufflefair/internal/sched/health"
	"github.com/shufflefair/shufflefair/internal/sched/host/lease"
	"github.com/shufflefair/shufflefair/internal/sched/host/paths"
)

// A sender's window bounds what it asks for (ask.go), and a receiver's bounds the credit that it has out (credit.go).
// This file fits both to the network: a window grows with its paths' RTT, and shrinks when the host causes a queue.

// A window is that of one port.
type window struct {
	queue   health.QueueDelay // that the host itself causes
	gate    *gate.Gate
	terms   *lease.Terms
	outside *paths.Outside
}

// allowed returns how much of a window a class may use. A host that is slower than its ports would fill queues in which
// nothing has priority, so the window shrinks by the queue that it causes, down to one frame. Small coflows tolerate a far
// longer queue than large ones do, and overdue bytes a longer one still. Those keep most of their window, since the queue
// may be one of probes, and all of it if their peer answers promptly. On a shared link the queue is not ours to drain.
func (w *window) allowed(class gate.Class, window time.Duration) time.Duration {
	if w.terms.Observing() || class == gate.OverdueClass || w.outside.Shared() {
		return window
	}
	queue := w.queue.Median
	if class < gate.TopClass {
		return window - min(max(queue-overdueQueue, 0), window*3/8)
	}
	tolerated := urgentQueue
	if class == gate.BulkClass {
		tolerated = bulkQueue
	}
	excess := queue - tolerated - w.gate.Stretch()
	return window - min(max(excess, 0), window)
}

// isUnbraked reports whether the port's queue says nothing of a flow. A lane's bytes do not pass through the agents, and the
// queue of congested paths is not that of the others.
func (w *window) isUnbraked(f *flow) bool {
	if f.lane != nil {
		return true
	}
	isPrompt := f.peer.RTT.Smoothed > 0 && f.peer.RTT.Smoothed-f.peer.RTT.Base() < w.queue.Median/2 // No peer is, if this host is slow.
	return w.gate.CongestedFlows() > 0 && !f.gated.OnCongestedPath() && isPrompt
}

// allowedFor is allowed, unless that is for a flow that isUnbraked.
func (w *window) allowedFor(class gate.Class, unbraked bool, window time.Duration) time.Duration {
	if unbraked {
		return window
	}
	return w.allowed(class, window)
}

// RTT is the round trip that the flow's windows must cover. It normally leaves out queues, or a window would grow with
// the queue that it causes. There are two exceptions. The slice is promised through queues too, and takes too little of
// a port to fill them. And beside an outside TCP stream a flow keeps as much in the queue as that stream does, as a TCP
// flow would.
func (f *flow) RTT() time.Duration {
	rtt := f.peer.RTT.Base()
	if f.gated.OnCongestedPath() { // Its queue may have stood for so long that it passes for the path's length.
		rtt = min(rtt, health.PromisedRTT)
	}
	if f.gated.InSlice() {
		rtt = max(rtt, min(f.peer.RTT.Smoothed, health.PromisedRTT)/3)
	}
	// Credit may wait in the queue that estimates keep in the opposite direction.
	if f.peer.Shared || f.gated.InSlice() && f.peer.MayMeetLongQueue() && !f.gated.IsBottlenecked() {
		rtt = max(rtt, f.peer.RTT.Smoothed/2)
	}
	return min(rtt, maxRTT)
}

// expectedRTT is how long a flow's round trip may take before its port turns to other flows. A port does not wait long
// for a slow peer, but it does for its own queue, which other flows would only lengthen.
func (w *window) expectedRTT(f *flow) time.Duration {
	if f.lane != nil {
		return f.RTT()
	}
	return max(min(f.peer.RTT.Smoothed, maxRTT), f.RTT()+w.queue.Median)
}

// charge is how much n bytes of a flow count against a port's window of some length. The rest of them is in
// flight, or waits at a slow peer. So a port's window is in effect longer by the RTT of its paths. A host that has
// lately been flooded has its own queue in all those RTTs, and does not let them fill it again.
func (w *window) charge(f *flow, n coflow.Bytes, window time.Duration) coflow.Bytes {
	elsewhere := f.peer.RTT.Smoothed - w.queue.Median - sendWindow
	if f.lane != nil || f.gated.OnCongestedPath() || f.crossesUplink() { // More bytes would only lengthen that path's queue.
		elsewhere = 0
	}
	longest := maxRTT
	if w.queue.Flooded && !w.outside.Shared() {
		if n <= gate.ProbeSize { // Thousands of probes must not take the place of the slice.
			return min(n, 1)
		}
		longest = health.PromisedRTT
		if f.gated.InSlice() { // A wide slice must still fit.
			longest = max(longest, time.Duration(w.terms.Rules().Slice*float64(2*overdueQueue)))
		}
	}
	return coflow.Bytes(float64(n) * float64(window) / float64(window+min(max(f.RTT(), elsewhere), longest)))
}

// A windowUse is how much is taken of a port's windows, of which each path has one.
type windowUse [gate.Paths]coflow.Bytes
