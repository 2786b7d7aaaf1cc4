package host

import (
	"math"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/gate"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// A flow is what the two ends of a stream have in common.
type flow struct {
	Key    coflow.FlowKey
	Peer   coflow.Host
	Owner  any           // the shell's
	Writer coflow.Writer // a sender's shell sets it before the next Step

	use   *use
	side  coflow.Side
	index int // in its flows
	ended bool

	offset     coflow.Bytes // of the next byte to send or receive
	ready      coflow.Bytes // the sender has bytes up to here
	want       coflow.Bytes // and asks for credit up to here
	credit     coflow.Bytes // given, and neither used nor returned
	more       bool         // the application has bytes beyond ready, which the sender had no room for
	fin        bool         // ready is the end
	stalled    bool         // the reader is absent or not reading
	resting    bool         // the reader has room, and is not reading
	silent     bool         // the other end would have spoken by now, if it were running
	linked     bool         // it is open on the present link
	backlogged bool
	stirred    bool // it has been backlogged since the last review
	moving     bool // what the leader is told of that

	creditAt     coflow.Time // since when its credit has lain unused
	backloggedAt coflow.Time // since when it has been, without a break
	lostAt       coflow.Time // since when its other end has not been heard, or Never

	heardAt coflow.Time // when its other end last spoke of it
	movedAt coflow.Time // when its bytes last passed, or it became backlogged
	awaited
	watchedAt coflow.Time // when bytes passed whose reading will be reported, or 0

	siblings, theirSiblings uint8 // the coflow's backlogged flows on each end's port, as that last said
	strained                bool  // the other end has asked to be spared messages
	handover                int8  // reviews for which this end minds it in any case

	skew    wire.Stamp // from our clock to the other end's last reading
	echoing bool       // that reading has yet to go back
	slow    bool       // its last round trip was over slowTrip

	lane gate.Lane
}

// awaited is the answer that a flow's other end owes, if any.
type awaited struct {
	awaitedAt coflow.Time // since when, or 0
	pleading  bool        // it is to a rescue, and not only to credit for the slice
}

// sign adds what both ends say in every message.
func (h *Host) sign(now coflow.Time, f *flow, m *wire.Message) {
	f.siblings = uint8(min(f.use.ports[f.side].member.Backlogged(), math.MaxUint8))
	w := h.gates[f.side].Tell(now, &f.lane)
	m.Due, m.Untold, m.Owed, m.Siblings = w.Due, w.Untold, w.OwedTo, f.siblings
	if h.strain.severe(now) {
		m.Flags |= wire.Strained
	}
	f.stamp(now, m)
}

// heed takes that in from the other end, and returns the round trip that the message ends, if it ends one.
func (h *Host) heed(now coflow.Time, f *flow, m *wire.Message) (trip time.Duration, timed bool) {
	if f.silent {
		f.silent, f.awaited = false, awaited{}
	}
	f.heardAt, f.theirSiblings, f.strained = now, m.Siblings, m.Flags&wire.Strained != 0
	h.gates[f.side].Hear(now, &f.lane, gate.Word{Due: m.Due, Untold: m.Untold, OwedTo: m.Owed})
	if trip, timed = f.timing(now, m); timed {
		f.slow = trip > slowTrip
		h.timed(now, f.Peer, trip)
	}
	return trip, timed
}

// stamp lets both ends time the path.
func (f *flow) stamp(now coflow.Time, m *wire.Message) {
	if m.Clock = wire.StampAt(now); f.echoing {
		m.Echo, f.echoing = m.Clock+f.skew, false
	}
}

func (f *flow) timing(now coflow.Time, m *wire.Message) (trip time.Duration, ok bool) {
	clock := wire.StampAt(now)
	if m.Clock != 0 {
		f.skew, f.echoing = m.Clock-clock, true
	}
	trip = clock.Since(m.Echo)
	return trip, m.Echo != 0 && trip > 0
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
