package host

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
)

// A flow is what the two ends of a stream have in common.
// Invariant: offset + credit <= ready, as far as this end knows ready.
type flow struct {
	Key    coflow.FlowKey
	Peer   coflow.Host
	Owner  any           // the shell's
	Writer coflow.Writer // a sender's shell sets it before the next Step

	use   *use
	peer  *peer // nil on the receiving side until a sender has opened the flow
	gated gate.Flow
	side  coflow.Side
	index int // in its flows
	ended bool

	offset coflow.Bytes // of the next byte to send or receive
	ready  coflow.Bytes // the sender has bytes up to here
	want   coflow.Bytes // and asks for credit up to here
	credit coflow.Bytes // given, and neither used nor returned
	more   bool         // the application has bytes beyond ready, which the sender had no room for
	fin    bool         // ready is the end

	linked     bool // it is open on the present link
	stalled    bool // the reader is absent or has no room
	backlogged bool
	stirred    bool // it has been backlogged since the last review
	moving     bool // what the leader is told of that

	readerState readerState

	creditAt     coflow.Time // since when its credit has lain unused
	backloggedAt coflow.Time // since when it has been, without a break
	movedAt      coflow.Time // when its bytes last passed
	lostAt       coflow.Time // since when its other end has not been heard, or Never
}

// A readerState is what both ends know of a flow's receiving application.
type readerState uint8

const (
	// A reader is untried until it has been seen to read. Meanwhile its flow dilutes no other's share of the slice.
	untried readerState = iota
	reading
	// A resting reader has room, and is not reading. Its flow has no share of the slice.
	resting
)

// RTT is the round trip that the flow's windows must cover. That leaves out queues, or a window would feed its own.
// But the slice is promised through queues too, and takes too little of a port to fill them. And beside an outside TCP
// stream a flow keeps as much in the queue as the stream does, which is what a TCP flow would do.
func (f *flow) RTT() time.Duration {
	rtt := f.peer.rtt.base()
	if f.gated.InSlice() {
		rtt = max(rtt, min(f.peer.rtt.smoothed, promisedRTT)/3)
	}
	if f.peer.shared {
		rtt = max(rtt, f.peer.rtt.smoothed/2)
	}
	return min(rtt, maxRTT)
}

// expectedRTT is how long a flow's round trip may take before its port turns to other flows. A port does not wait long
// for a slow peer, but it does for its own queue, which other flows would only lengthen.
func (h *Host) expectedRTT(f *flow) time.Duration {
	return max(min(f.peer.rtt.smoothed, maxRTT), f.RTT()+h.queues[f.side].median)
}

// discount is how much n bytes of a flow count against a port's window of some length. The rest of them is in flight,
// or waits at a slow peer. So a port's window is in effect longer by the RTT of its paths.
func (h *Host) discount(f *flow, n coflow.Bytes, window time.Duration) coflow.Bytes {
	elsewhere := f.peer.rtt.smoothed - h.queues[f.side].median - sendWindow
	return coflow.Bytes(float64(n) * float64(window) / float64(window+min(max(f.RTT(), elsewhere), maxRTT)))
}

// An end is an Outbound or an Inbound.
type end interface{ common() *flow }

func (f *flow) common() *flow { return f }

// flows holds one side's flows. Walking them goes by a slice, since a map's order would make runs differ.
type flows[F end] struct {
	all   []F
	byKey map[coflow.FlowKey]F
}

func newFlows[F end]() flows[F] {
	return flows[F]{byKey: map[coflow.FlowKey]F{}}
}

func (s *flows[F]) add(f F) {
	f.common().index, s.all = len(s.all), append(s.all, f)
	s.byKey[f.common().Key] = f
}

func (s *flows[F]) remove(f F) {
	var none F
	i, last := f.common().index, len(s.all)-1
	s.all[i] = s.all[last]
	s.all[i].common().index = i
	s.all[last], s.all = none, s.all[:last]
	delete(s.byKey, f.common().Key)
}

// each visits every flow, and lets the visitor remove the one that it is given.
func (s *flows[F]) each(visit func(F)) {
	for i := len(s.all) - 1; i >= 0; i-- {
		visit(s.all[i])
	}
}
