package sim

import (
	"iter"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
)

// This file follows floor.h in package clamp, and its functions have the same names. Change both together.

const (
	laneTicks    = 16
	portTicks    = 64
	portPace     = 105 * time.Millisecond
	floorPace    = 109 * time.Millisecond
	floorStep    = 5 * time.Millisecond
	floorAhead   = 25 * time.Millisecond
	floorDepth   = 250 * time.Millisecond
	hungerPeriod = 1 << 28
	unheardWait  = 4 * time.Second
	aloneLinger  = 500 * time.Millisecond
	noCap        = 1 << 40
)

type floorTally []struct {
	tick  coflow.Time
	bytes coflow.Bytes
}

func (t floorTally) tickAt(now coflow.Time) coflow.Time {
	return now / (lane.FloorWindow/coflow.Time(len(t)-1) + 1)
}

func (t floorTally) paidLately(now coflow.Time) (sum coflow.Bytes) {
	tick := t.tickAt(now)
	for _, word := range t {
		if tick-word.tick < coflow.Time(len(t)) {
			sum += word.bytes
		}
	}
	return sum
}

func (t floorTally) add(n coflow.Bytes, now coflow.Time) {
	tick := t.tickAt(now)
	word := &t[int(tick)%len(t)]
	if word.tick != tick {
		word.tick, word.bytes = tick, 0
	}
	word.bytes += n
}

type floorLane struct {
	tally                                   floorTally // It is nil until the lane meets the floor.
	paidTo, lastPaidAt, hungryIn, expiredAt coflow.Time
	noted                                   coflow.Bytes // It had moved so much at the last sweep.
	tenant                                  coflow.Tenant
	hasTenant, capBinds                     bool
}

type floorPort struct {
	tally              floorTally
	paid, funds        coflow.Bytes // since the agent last collected them
	period, paidTo     coflow.Time
	hungry, wereHungry coflow.Bytes
}

func (k *kernel) CollectFloor(side coflow.Side) (paid coflow.Bytes) {
	port := &k.floorPorts[side]
	paid, port.paid, port.funds = port.paid, 0, 0
	return paid
}

func (k *kernel) FundFloor(side coflow.Side, n coflow.Bytes) { k.floorPorts[side].funds = n }

func (m *machine) fundFloor() {
	m.core.Kernel.FundFloor(m.local, &m.kernel, m.kernel.use)
	m.kernel.use.Moved = [2]coflow.Bytes{}
}

// noteFloorUse is the agent's, in each sweep.
func (m *machine) noteFloorUse(s *socket) {
	k, moved := &m.kernel, s.moved-s.floor.noted
	s.floor.noted = s.moved
	if s.floorFrom == 0 {
		return
	}
	k.use.Connections++
	if m.running() {
		m.core.Kernel.MovedAtFloor(m.local, m.ticketOf(s), s.side, moved)
	}
	if m.now < s.busyUntil {
		k.busy++
	}
	if s.flow == nil {
		k.use.Moved[s.side] += moved
	}
	if credit := s.limits[lane.Credit] - s.moved; s.side == coflow.Ingress && (s.flow == nil || max(credit, k.floor.Flow) < segment) {
		k.use.Credit += max(credit, 0)
	}
}

func (p *floorPort) hungryLanes(now coflow.Time) coflow.Bytes {
	if period := now / hungerPeriod; period > p.period {
		p.wereHungry = 0
		if period == p.period+1 {
			p.wereHungry = p.hungry
		}
		p.period, p.hungry = period, 0
	}
	return max(p.hungry, p.wereHungry)
}

func (m *machine) floorBegins(s *socket) coflow.Time {
	if s.floorFrom != 0 {
		return s.floorFrom
	}
	return m.kernel.expires
}

func (m *machine) isAtFloor(s *socket) bool { return m.local > m.floorBegins(s) }

func (m *machine) isAlone(s *socket) bool {
	return !s.inBand && (m.isAtFloor(s) || m.local < s.aloneUntil)
}

func (m *machine) needsNoCredit(s *socket) bool {
	return s.pingedAt != 0 && m.local > max(s.pingedAt, m.floorBegins(s))+unheardWait
}

func (s *socket) floorUntil() coflow.Time {
	switch {
	case s.floorFrom != 0:
		return coflow.Never
	case s.floor.lastPaidAt != 0:
		return s.floor.lastPaidAt + lane.FloorWindow
	}
	return 0
}

func shareOver(share coflow.Bytes, span time.Duration) coflow.Bytes {
	return share * coflow.Bytes(max(span, 0)) / coflow.Bytes(floorPace)
}

func shareTime(share, n coflow.Bytes) time.Duration {
	return time.Duration((n*coflow.Bytes(floorPace) + share - 1) / share)
}

func (m *machine) wholeFloor(side coflow.Side) coflow.Bytes {
	if m.local > m.kernel.expires {
		return m.kernel.floor.Port
	}
	return m.kernel.floor.Beside[side]
}

type capKey struct {
	of   coflow.Tenant
	side coflow.Side
}

// capsOf yields each of a lane's buckets, with the whole of its cap.
func (m *machine) capsOf(s *socket) iter.Seq2[*floorPort, coflow.Bytes] {
	return func(yield func(*floorPort, coflow.Bytes) bool) {
		k := &m.kernel
		if k.floor.Caps == nil {
			return
		}
		caps := k.floor.Caps.Lowest
		if s.floor.hasTenant {
			caps = k.floor.Caps.ByTenant[s.floor.tenant]
		}
		for _, c := range caps {
			key := capKey{c.Of, s.side}
			if k.capBuckets == nil {
				k.capBuckets = map[capKey]*floorPort{}
			}
			if k.capBuckets[key] == nil {
				k.capBuckets[key] = &floorPort{tally: make(floorTally, portTicks)}
			}
			if m.local <= k.expires && k.floor.SharesCaps[s.side] {
				c.Most /= 2
			}
			if !yield(k.capBuckets[key], max(c.Most, 1)) {
				return
			}
		}
	}
}

func paced(n coflow.Bytes) coflow.Bytes { return n * coflow.Bytes(floorPace) / coflow.Bytes(portPace) }

func (m *machine) leastOfCaps(s *socket) (whole, share, room coflow.Bytes) {
	whole, share, room = noCap, noCap, noCap
	for bucket, n := range m.capsOf(s) {
		whole, share = min(whole, n), min(share, paced(n)/max(bucket.hungryLanes(m.local), 1))
		room = min(room, n-bucket.tally.paidLately(m.local))
	}
	return whole, share, room
}

func (m *machine) shareOfFloor(s *socket, shareOfCaps coflow.Bytes) coflow.Bytes {
	k := &m.kernel
	capped := &k.cappedPorts[s.side]
	if capped.tally == nil {
		capped.tally = make(floorTally, portTicks)
	}
	others, held, whole := k.floorPorts[s.side].hungryLanes(m.local), capped.hungryLanes(m.local), paced(m.wholeFloor(s.side))
	share := whole / max(others+held, 1)
	if held > 0 {
		share = max(share, (whole-capped.tally.paidLately(m.local))/max(others, 1))
	}
	s.floor.capBinds = shareOfCaps < share
	return max(min(k.floor.Flow, share, shareOfCaps), 1)
}

func (m *machine) noteTurn(s *socket, paid coflow.Bytes, isHungry bool) {
	port, newlyHungry := &m.kernel.floorPorts[s.side], coflow.Bytes(0)
	if isHungry && s.floor.hungryIn != port.period {
		s.floor.hungryIn, newlyHungry = port.period, 1
	}
	countIn := func(group *floorPort) {
		group.tally.add(paid, m.local)
		group.hungry += newlyHungry
	}
	if s.floor.capBinds {
		countIn(&m.kernel.cappedPorts[s.side])
	} else {
		port.hungry += newlyHungry
	}
	for bucket := range m.capsOf(s) {
		countIn(bucket)
	}
}

func (m *machine) portRoom(side coflow.Side, smallest coflow.Bytes) coflow.Bytes {
	port, whole, depth := &m.kernel.floorPorts[side], m.wholeFloor(side), portPace
	if port.tally == nil {
		port.tally = make(floorTally, portTicks)
	}
	room := whole - port.tally.paidLately(m.local)
	if m.local <= m.kernel.expires {
		return min(room, port.funds-port.paid)
	}
	if room < smallest {
		depth = floorStep
	}
	port.paidTo = max(port.paidTo, m.kernel.expires, m.local-depth)
	return min(room, whole*coflow.Bytes(max(m.local-port.paidTo, 0))/coflow.Bytes(portPace))
}

func (m *machine) takeFloor(side coflow.Side, n, smallest coflow.Bytes) coflow.Bytes {
	k, port := &m.kernel, &m.kernel.floorPorts[side]
	n = min(n, m.portRoom(side, smallest))
	if n < smallest {
		return 0
	}
	if m.local > k.expires {
		port.paidTo += coflow.Time(n) * portPace / coflow.Time(max(k.floor.Port, 1))
	}
	port.tally.add(n, m.local)
	port.paid += n
	return n
}

// floorGoal is the offset towards which the floor raises a limit.
func (m *machine) floorGoal(s *socket, stage lane.Stage) coflow.Bytes {
	if stage == lane.Credit && s.moved-s.limits[stage] > segment {
		s.inBand = false
	}
	switch {
	case stage == lane.Credit && !s.inBand:
		s.aloneUntil = m.local + aloneLinger
		return s.moved + mostReach
	case stage == lane.Send && m.needsNoCredit(s):
		return min(s.ready, max(s.edge, s.moved+segment))
	case stage != lane.Ask:
		return min(s.ready, s.limits[stage-1])
	}
	return s.ready
}

func (m *machine) payFloor(s *socket, stage lane.Stage) {
	k, f, now := &m.kernel, &s.floor, m.local
	to, from := m.floorGoal(s, stage), max(s.limits[stage], s.moved)
	if to <= from {
		return
	}
	if f.tally == nil {
		f.tally = make(floorTally, laneTicks)
	}
	wholeCap, shareOfCaps, roomInCaps := m.leastOfCaps(s)
	lately, whole, share := f.tally.paidLately(now), m.wholeFloor(s.side), m.shareOfFloor(s, shareOfCaps)

	ahead := min(shareOver(share, floorAhead), mostReach)
	if stage == lane.Credit && !s.inBand {
		ahead = min(ahead, whole/coflow.Bytes(max(k.connections, 1))/8+min(lately, 2*segment), segment+s.moved/2)
	}
	if stage == lane.Ask && now+floorAhead-max(f.paidTo, m.floorBegins(s)) < shareTime(share, min(to-from, segment)) {
		m.noteTurn(s, 0, true)
		return
	}
	wanted, inHand := min(to, s.moved+segment+ahead)-from, from-s.moved
	if wanted <= 0 || inHand >= segment && 4*wanted < inHand && to > from+wanted {
		return
	}
	if stage == lane.Ask {
		f.lastPaidAt = now
		m.raise(s, stage, from+wanted)
		return
	}

	atOnce, room := min(wanted, wholeCap), min(k.floor.Flow-lately, roomInCaps)
	smallest := max(min(atOnce, segment, k.floor.Flow, whole), 1)
	f.paidTo = max(f.paidTo, m.floorBegins(s), now-max(floorDepth, shareTime(share, smallest)))
	due, n := min(atOnce, shareOver(share, now-f.paidTo)), coflow.Bytes(0)
	if due == atOnce || due >= smallest && now-f.paidTo >= floorStep {
		n = m.takeFloor(s.side, min(due, room), smallest)
		f.paidTo += shareTime(share, n)
		if n < due {
			f.paidTo = max(f.paidTo, now-max(2*floorStep, shareTime(share, smallest)))
		}
	}
	m.noteTurn(s, n, n < wanted)
	if n > 0 {
		f.tally.add(n, now)
		f.lastPaidAt = now
		m.raise(s, stage, from+n)
	}
}

func (m *machine) expireGrants(s *socket) {
	if !m.isAtFloor(s) || s.floor.expiredAt >= m.floorBegins(s) {
		return
	}
	s.floor.expiredAt, s.floor.lastPaidAt = m.floorBegins(s), max(s.floor.lastPaidAt, 1)
	kept := s.moved + segment*3/2
	s.limits[lane.Send] = min(s.limits[lane.Send], kept)
	if max(s.limits[lane.Ask], s.limits[lane.Credit]) > kept {
		s.epoch++
		s.limits[lane.Ask], s.limits[lane.Credit] = kept, min(s.limits[lane.Credit], kept)
	}
}
