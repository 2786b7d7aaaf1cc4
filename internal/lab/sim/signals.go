package sim

import (
	"encoding/binary"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// This file follows signal.h, and the part of lane.h that sends signals.

const (
	pingPeriod   = 100 * time.Millisecond
	surelyAbsent = 500 * time.Millisecond
	lateEpochs   = 8
)

type signalFlags uint8

const (
	ping signalFlags = 1 << iota
	pong
	starved
)

// A signal is what one end of a lane tells the other. Its limit is a sender's ask, or a receiver's credit.
type signal struct {
	ready, limit, busiest coflow.Bytes
	epoch                 int64
}

func (g signal) encode() string {
	text, _ := binary.Append(nil, binary.BigEndian, []int64{int64(g.ready), int64(g.limit), int64(g.busiest), g.epoch}) // Integers cannot fail.
	return string(text)
}

func decodeSignal(text string) signal {
	var n [4]int64
	_, _ = binary.Decode([]byte(text), binary.BigEndian, n[:]) // Only encode makes these.
	return signal{coflow.Bytes(n[0]), coflow.Bytes(n[1]), coflow.Bytes(n[2]), n[3]}
}

func (s *socket) compose() signal {
	if s.side == coflow.Ingress {
		return signal{0, s.limits[lane.Credit], s.busiest, s.epoch}
	}
	return signal{s.ready, s.limits[lane.Ask], s.busiest, s.epoch}
}

func isWorthASignal(more, unused coflow.Bytes) bool {
	return more > 0 && (4*more >= unused || unused < segment)
}

func (s *socket) hasNews() bool {
	now := s.compose()
	if now.limit > s.told.limit || now.epoch != s.told.epoch && (s.side == coflow.Egress || now.limit > s.moved) {
		return true
	}
	if s.side == coflow.Egress && s.acked > s.told.ready && !s.terms.RenewsOften {
		return true
	}
	credit := max(s.limits[lane.Credit], s.moved)
	return s.side == coflow.Egress && s.told.ready-credit < segment && s.ready > credit && isWorthASignal(s.ready-s.told.ready, credit-s.moved)
}

// tell sends a signal if one is due, and wakes the agent if that must see to it instead.
func (m *machine) tell(s *socket, flags signalFlags) {
	isQuiet := m.local >= s.toldAt+pingPeriod
	if s.pingedAt != 0 && m.local > s.pingedAt+pingPeriod {
		s.inBand = false
	}
	if credit := s.limits[lane.Credit]; isQuiet && s.side == coflow.Egress && s.ready > credit && credit-s.moved < segment && m.local > m.floorBegins(s)+surelyAbsent {
		flags |= ping
	}
	if flags == 0 && !s.hasNews() {
		return
	}
	if !s.inBand {
		m.wakeAgent(s)
		if flags == 0 && !isQuiet {
			return
		}
		flags |= ping
	}
	if flags&ping != 0 && s.pingedAt == 0 {
		s.pingedAt = m.local
	}
	s.toldAt, s.told = m.local, s.compose()
	if s.signalLoss == 0 || m.dice.Float64() >= s.signalLoss {
		m.emit(s, tcpPacket{kind: signalPacket, signal: s.told, flags: flags})
	}
}

// hearSignal reports whether the signal was news.
func (m *machine) hearSignal(s *socket, g signal) bool {
	s.segment, s.theirBusiest = segment, g.busiest
	stage := lane.Credit
	if s.side == coflow.Ingress {
		stage = lane.Ask
		s.ready = max(s.ready, g.ready)
		if uint16(s.epoch-g.epoch) >= lateEpochs {
			returned := max(s.limits[lane.Credit]-g.limit, 0)
			m.traceLane(s, trace.Returned, returned)
			s.returned += returned
			s.limits[lane.Credit] -= returned
			s.epoch, s.limits[lane.Ask] = g.epoch, g.limit
			return true
		}
	}
	news := g.epoch == s.epoch && g.limit > s.limits[stage]
	if news {
		s.limits[stage] = g.limit
	}
	return news
}

// drawSignalLoss returns the part of its signals that a new connection loses. Under chaos a firewall between some pairs of
// hosts removes them all.
func (m *machine) drawSignalLoss(peer coflow.Host) float64 {
	switch {
	case !m.Chaos:
		return 0
	case (uint64(m.id+peer)+m.Seed)%8 == 0:
		return 1
	case m.dice.IntN(8) == 0:
		return 0.05
	}
	return 0.001
}
