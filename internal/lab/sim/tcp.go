package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
)

// A flow in place has a warm TCP connection of its own, which carries bytes one way. It loses none, and has no congestion window.

const (
	mss        = 1448
	windowUnit = 128
	segment    = (mss + windowUnit - 1) / windowUnit * windowUnit

	// A kernel takes so much for ready: leastReach, and what the port carries in reachTime and a round trip.
	leastReach = 16<<10 + 2*mss
	reachTime  = 2 * time.Millisecond
	// One event stands for the segments of so much of a port's time.
	trainTime   = 250 * time.Microsecond
	leastWindow = 256 << 10
	// Linux rounds a timer of 200 ms up by at most timerSlack.
	timerSlack = 12 * time.Millisecond
)

// By default, Linux tunes a send buffer to between these two sizes.
const leastSendBuffer, largestSendBuffer = 64 << 10, 4 << 20

// A socket is one end of a connection, with its program, and with what the kernel and the agent keep of it.
type socket struct {
	key        coflow.FlowKey // by which the programs and the audit know the flow
	side       coflow.Side
	peer       coflow.Host
	other      *socket // Only the peer's machine may look into it.
	size       coflow.Bytes
	sendBuffer coflow.Bytes
	signalLoss float64

	moved                coflow.Bytes // sent, or received
	written, acked, edge coflow.Bytes // a sender's
	taken                coflow.Bytes // a receiver's
	sentTill, gotTill    coflow.Time  // Its packets keep their order.
	persistAt            coflow.Time  // when a sender's persist timer runs out, or 0
	gone                 bool

	writer  *source
	resting bool // its reader
	program programState

	slot
	claim
}

type programState uint8

const (
	awaitingClaim programState = iota
	transferring
	succeeded
	gaveUp
)

// A slot is the kernel's state of one end of a lane.
type slot struct {
	limits                [lane.Stages]coflow.Bytes
	ready, segment        coflow.Bytes
	spent, returned       coflow.Bytes
	busiest, theirBusiest coflow.Bytes
	terms                 lane.Terms
	epoch                 int64

	told             signal
	toldAt, pingedAt coflow.Time
	paired, inBand   bool
	changed          bool

	grants []lane.Dated // of what it has spent

	floorFrom, aloneUntil coflow.Time
	floor                 floorLane

	stand
	triedAt coflow.Time
}

type packetKind uint8

const (
	synPacket packetKind = iota
	dataPacket
	ackPacket
	signalPacket
	closePacket // It is a reset to a program that has not finished.
)

type tcpPacket struct {
	to                 *socket
	kind               packetKind
	flags              signalFlags
	bytes              coflow.Bytes
	acked, taken, edge coflow.Bytes
	signal             signal
}

// emit sends a packet. One without payload waits only for those of its own connection, as a stream's message does.
func (m *machine) emit(s *socket, p tcpPacket) {
	s.sentTill = max(s.sentTill, m.processor.pass(m.now, s.peer, p.bytes))
	if p.bytes > 0 {
		s.sentTill = max(s.sentTill, m.crossEgress(p.bytes))
	}
	p.to = s.other
	e := m.post(s.peer, s.sentTill, tcpSegment, 0)
	e.body = &p
	if p.bytes > 0 {
		e.dscp = s.terms.DSCP
	}
}

// dial opens a source's connection. Its program writes once both agents hold that.
func (m *machine) dial(writer *source) {
	s := &socket{key: writer.key, side: coflow.Egress, peer: writer.spec.Dst, size: writer.spec.Bytes, writer: writer}
	s.segment, s.signalLoss = segment, m.drawSignalLoss(s.peer)
	s.other = &socket{key: s.key, side: coflow.Ingress, peer: m.id, other: s, size: s.size, signalLoss: s.signalLoss}
	s.edge, s.sendBuffer = m.receiveWindow(), max(coflow.Bytes(largestSendBuffer/m.Workload.Scale), leastSendBuffer)
	m.emit(s, tcpPacket{kind: synPacket})
	m.kernel.sockets = append(m.kernel.sockets, s)
	m.markChanged(s)
}

func (m *machine) receiveWindow() coflow.Bytes { return max(m.buffer(), leastWindow) }

// buffered is how far a program has really written, since its socket takes no more than a buffer.
func (s *socket) buffered() coflow.Bytes { return min(s.written, s.acked+s.sendBuffer) }

// writeSocket takes a program's bytes. The kernel sees them only if TCP tries to send.
func (m *machine) writeSocket(s *socket, upTo coflow.Bytes) {
	wasIdle := s.moved == s.written
	s.written = upTo
	if s.size == 0 {
		m.emit(s, tcpPacket{kind: dataPacket})
	} else if wasIdle {
		m.pump(s, 0)
		m.transmit(s)
	}
}

// transmit sends what the limit allows: whole segments, or all that has been written.
func (m *machine) transmit(s *socket) {
	for s.side == coflow.Egress {
		n := s.written - s.moved
		if edge := min(s.limits[lane.Send], s.edge); edge < s.written {
			n = (edge - (edge-s.acked)%windowUnit - s.moved) / mss * mss
		}
		if n <= 0 {
			m.persist(s)
			return
		}
		m.sendBytes(s, min(n, max(m.Workload.Link.Over(trainTime)/mss, 2)*mss))
	}
}

func (m *machine) sendBytes(s *socket, n coflow.Bytes) {
	m.traceLane(s, trace.Sent, n)
	s.moved, s.persistAt = s.moved+n, 0
	m.countPassed(s, lane.Ask, n)
	m.pump(s, 0)
	m.emit(s, tcpPacket{kind: dataPacket, bytes: n})
}

func (s *socket) hasOneUnit() bool {
	limit := s.limits[lane.Send]
	return limit == s.acked+windowUnit && s.moved == s.acked && limit <= s.edge && limit < s.written && !s.gone
}

// persist starts the timer by which TCP sends through a window of one unit. Each ACK starts that anew.
func (m *machine) persist(s *socket) {
	if !s.hasOneUnit() {
		s.persistAt = 0
		return
	}
	if s.persistAt >= m.now {
		return
	}
	wait := lane.PersistTime + 2*m.distance(m.id, s.peer) + timerSlack - m.local%timerSlack
	at := m.now + wait
	s.persistAt = at
	m.after(wait, func() {
		if s.persistAt == at && s.hasOneUnit() {
			m.sendBytes(s, windowUnit)
		}
	})
}

// takePacket needs no agent.
func (m *machine) takePacket(p *tcpPacket) {
	s := p.to
	if s.gone {
		return
	}
	var answer signalFlags
	switch p.kind {
	case synPacket:
		m.accept(s)
		return
	case closePacket:
		m.endSocket(s)
		return
	case dataPacket:
		m.traceLane(s, trace.Granted, s.moved+p.bytes-max(s.limits[lane.Credit], s.moved)) // Its sender has not heard of the narrower window yet.
		m.traceLane(s, trace.Received, p.bytes)
		s.moved += p.bytes
		m.delivered += p.bytes
		m.countPassed(s, lane.Credit, p.bytes)
		m.readSocket(s)
		return
	case ackPacket:
		s.acked, s.edge, s.persistAt = p.acked, p.edge, 0
		if p.taken == s.size {
			m.endProgram(s, succeeded)
		}
	case signalPacket:
		m.hearSignal(s, p.signal)
		if p.flags&pong != 0 {
			s.pingedAt, s.inBand = 0, true
		}
		if p.flags&starved != 0 && m.creditMinimum(s) || p.flags&ping != 0 {
			answer = pong
		}
	}
	m.pump(s, answer)
	if p.flags&pong != 0 {
		m.keepProbing(s)
	}
	m.transmit(s)
}

func (m *machine) accept(s *socket) {
	if m.off > 0 {
		m.loseSocket(s)
		return
	}
	m.kernel.sockets = append(m.kernel.sockets, s)
	m.kernel.accepted[s.key] = s
}

// startReader starts a receiving program. Under chaos a few of them rest for a while.
func (m *machine) startReader(s *socket) {
	s.program = transferring
	m.app.Reading(s.key, true)
	if !m.Chaos || m.dice.IntN(50) != 0 {
		return
	}
	toggle := func() {
		if s.program == transferring {
			s.resting = !s.resting
			m.app.Reading(s.key, !s.resting)
			m.readSocket(s)
		}
	}
	from := time.Duration(m.dice.Int64N(int64(50 * time.Millisecond)))
	m.after(from, toggle)
	m.after(from+time.Duration(m.dice.Int64N(int64(2*time.Second))), toggle)
}

// readSocket has the program read all that has come, unless it rests, and TCP acknowledge that.
func (m *machine) readSocket(s *socket) {
	if !s.resting && s.moved > s.taken {
		m.app.Took(s.key, s.taken, s.moved-s.taken, true)
		s.taken = s.moved
	}
	if s.taken == s.size {
		m.endProgram(s, succeeded)
	}
	m.pump(s, 0)
	edge := s.taken + m.receiveWindow()
	if m.isAlone(s) {
		edge = min(edge, s.limits[lane.Credit])
	}
	m.emit(s, tcpPacket{kind: ackPacket, acked: s.moved, taken: s.taken, edge: edge})
}

// probeWindow has the receiver repeat its window, if that is shut.
func (m *machine) probeWindow(s *socket) {
	if !s.gone && s.edge < min(s.written, s.moved+segment) {
		m.emit(s, tcpPacket{kind: dataPacket})
	}
}

func (m *machine) endProgram(s *socket, how programState) {
	switch {
	case s.program >= succeeded:
		return
	case s.side == coflow.Ingress && s.program == transferring:
		m.app.ReceiveEnded(s.key, how == succeeded)
		if how == succeeded {
			m.tellDriver(s.key, readerFinished)
		}
	case s.side == coflow.Ingress:
	case s.program == awaitingClaim:
		m.tellDriver(s.key, neverStarted)
	default:
		s.writer.over = true
		m.app.SendEnded(s.key, how == succeeded)
		if how != succeeded {
			m.tellDriver(s.key, senderFailed)
		}
	}
	s.program = how
	m.wakeAgent(s)
}

func (m *machine) endSocket(s *socket) {
	s.gone = true
	m.endProgram(s, gaveUp)
	m.wakeAgent(s)
}

func (m *machine) closeSocket(s *socket) {
	if !s.gone {
		m.endSocket(s)
		m.emit(s, tcpPacket{kind: closePacket})
	}
}

// loseSocket ends a socket with its host. The peer learns of that only when TCP gives up.
func (m *machine) loseSocket(s *socket) {
	s.sentTill = m.now + linkTimeout
	m.closeSocket(s)
}

// bootKernel gives the machine a kernel with no sockets.
func (m *machine) bootKernel() {
	for _, s := range m.kernel.sockets {
		m.loseSocket(s)
	}
	m.kernel = kernel{accepted: map[coflow.FlowKey]*socket{}}
}

func (m *machine) programsInPlace() (n int) {
	for _, s := range m.kernel.sockets {
		if s.program == transferring {
			n++
		}
	}
	return n
}
