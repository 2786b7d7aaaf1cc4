package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

const (
	// buffered is how much of the port a stream's buffers hold. The core sees no further ahead, and so never a size.
	buffered = 8 * time.Millisecond
	// A pipelined flow is produced in at least this many pieces, of at most pieceTime of the port.
	pieces    = 16
	pieceTime = time.Millisecond
)

// apps are the jobs' tasks on one machine, and the client library that keeps their streams across an agent's restart.
type apps struct {
	app        *record.App
	sources    []*source
	sinks      []*sink
	confirmed  map[coflow.ID][]*sink // kept only if the agent can die
	finished   []coflow.FlowKey      // likewise, but also after their coflows have ended
	deferred   []func()              // the core may not be called from its own callbacks
	needSupply []*source
	delivered  coflow.Bytes

	deadReaders               map[coflow.FlowKey]bool // nobody accepts these flows again
	retryHere, retryElsewhere int                     // faults in force
}

// A source is a sending task.
type source struct {
	spec   *workload.Flow
	ticket coflow.Ticket
	key    coflow.FlowKey
	out    *host.Outbound // nil while there is no agent
	index  int
	model  *appModel     // or nil
	burst  time.Duration // if not 0, its producer works for so long on each piece

	size, written, supplied, sent, acked coflow.Bytes
	met                                  bool // it has been told that the flow has a reader
	doomed                               bool // it is the attempt that is aborted
	begun                                bool // with some agent
	over                                 bool

	connection *host.Connection // only for a tunnel
	inPlace    bool
	socket     *socket // only in place
}

// Met implements host.MeetListener.
func (s *source) Met() { s.met = true }

// A sink is a receiving task.
type sink struct {
	key     coflow.FlowKey
	in      *host.Inbound // nil while there is no agent
	index   int
	taken   coflow.Bytes
	held    coflow.Bytes // more than taken while it rests
	stuck   coflow.Bytes // in the agent, and lost if that dies
	resting bool
	asked   bool // whether it is reading
	clogged bool // it rests without even reading its socket
	whole   bool

	sender coflow.Host // of what it holds

	model    *appModel    // or nil
	nextRead coflow.Bytes // the most that its appModel lets it read at once, or 0
	fate     fate
}

// runDeferred does what the core's callbacks have left to do, and reports whether the core must step again.
func (m *machine) runDeferred() bool {
	for _, s := range m.needSupply {
		m.supply(s)
	}
	again := len(m.deferred) > 0
	m.needSupply = m.needSupply[:0]
	for i := 0; i < len(m.deferred); i++ {
		m.deferred[i]()
	}
	m.deferred = m.deferred[:0]
	return again
}

// buffer is how much a stream's buffers hold. Like an agent's, they grow on a long path.
func (m *machine) buffer() coflow.Bytes {
	return m.Workload.Link.Over(max(buffered, buffered/2+m.RoundTrip))
}

// later defers a call to the core until the core's callback has returned.
func (m *machine) later(do func()) { m.deferred = append(m.deferred, do) }

// doomed reports whether the workload has this attempt aborted, and the next opened on the same host.
func doomed(spec *workload.Flow, key coflow.FlowKey) bool {
	return key.Attempt == 0 && spec.RetryAt > 0 && !isTunnel(key)
}

// open starts a sending task.
func (m *machine) open(s *source) {
	if s.inPlace {
		m.dial(s)
		return
	}
	if isTunnel(s.key) && !m.openTunnel(s) {
		return
	}
	s.size = s.spec.Bytes
	s.doomed = doomed(s.spec, s.key)
	if s.doomed {
		s.size = s.spec.RetryAt
	}
	s.index = len(m.sources)
	m.sources = append(m.sources, s)
	m.app.Opened(s.key, s.spec.Dst)
	m.connect(s)
	m.startWriter(s)
}

func (m *machine) startWriter(s *source) {
	switch {
	case s.model != nil:
		m.writeByModel(s)
	case s.spec.Produce == 0:
		m.write(s, s.size)
	default:
		m.produce(s)
	}
}

// connect opens a source's flow with the agent, if one runs.
func (m *machine) connect(s *source) {
	if m.core == nil {
		return
	}
	open := m.core.Sender.Open
	if s.begun {
		open = m.core.Sender.TakeOver
	}
	out, err := open(m.local, s.ticket, s.key, s.spec.Dst, s.acked, "")
	if err != nil {
		m.endSource(s, err)
		return
	}
	s.out = out
	out.Owner = s
	s.sent = s.acked
	s.begun = true
	if s.met {
		out.HadReader()
	}
	m.supply(s)
}

// produce writes a pipelined flow in pieces, at its producer's rate.
func (m *machine) produce(s *source) {
	piece := min(max(s.size/pieces, 1), m.Workload.Link.Over(pieceTime), s.size-s.written)
	if s.burst > 0 {
		piece = min(max(s.spec.Produce.Over(s.burst), 1), s.size-s.written)
	}
	m.after(s.spec.Produce.Time(piece), func() {
		if !s.over {
			m.write(s, s.written+piece)
			if s.written < s.size {
				m.produce(s)
			}
		}
	})
}

// write has a source's application write its bytes up to an offset.
func (m *machine) write(s *source, upTo coflow.Bytes) {
	if s.over {
		return
	}
	s.written = upTo
	m.app.Ready(s.key, upTo)
	if upTo == s.size && !s.doomed {
		m.app.Closed(s.key, upTo)
	}
	if s.inPlace {
		m.writeSocket(s.socket, upTo)
	} else {
		m.needSupply = append(m.needSupply, s)
	}
}

// supply gives the core as many of a source's written bytes as its buffers hold.
func (m *machine) supply(s *source) {
	if s.out != nil && !s.over {
		s.supplied = min(s.written, s.sent+m.buffer())
		s.out.HasMore(s.supplied < s.written)
		m.core.Sender.Supply(m.local, s.out, s.supplied, s.supplied == s.size && !s.doomed)
	}
}

// sent notes how far the agent has sent a source, and refills its buffers when they run low.
func (m *machine) sent(s *source, upTo coflow.Bytes) {
	s.sent = upTo
	if out := s.out; s.doomed && upTo == s.size {
		m.app.Quit(s.key, coflow.Egress)
		m.later(func() { m.core.Sender.Abort(m.local, out, "the task failed") })
	} else if s.supplied < s.written && s.supplied-upTo < m.buffer()*3/4 {
		m.needSupply = append(m.needSupply, s)
	}
}

// endSource ends a sending task, and tells whoever may retry it.
func (m *machine) endSource(s *source, err error) {
	s.over = true
	m.app.SendEnded(s.key, err == nil)
	last := len(m.sources) - 1
	m.sources[last].index = s.index
	m.sources[s.index] = m.sources[last]
	m.sources = m.sources[:last]
	if s.model != nil {
		m.tellControl(m.hop, writerEnded{s.model, err})
	}
	switch {
	case isTunnel(s.key):
		m.later(func() { m.closeTunnel(s, err) })
		if err != nil {
			m.tellDriver(s.key, senderFailed)
		}
	case s.model != nil: // its job decides whether to try again
	case s.doomed && m.core != nil:
		retry := &source{spec: s.spec, ticket: s.ticket, key: s.key}
		retry.key.Attempt++
		m.later(func() { m.open(retry) })
	case err != nil && !errors.Is(err, host.ErrCoflowEnded):
		m.tellDriver(s.key, senderFailed)
	}
}

// Seek implements host.Shell.
func (m *machine) Seek(out *host.Outbound, offset coflow.Bytes) {
	s := out.Owner.(*source)
	m.later(func() {
		m.sent(s, offset)
		m.supply(s)
	})
}

// Acked implements host.Shell.
func (m *machine) Acked(out *host.Outbound, offset coflow.Bytes) { out.Owner.(*source).acked = offset }

// SendEnded implements host.Shell.
func (m *machine) SendEnded(out *host.Outbound, err error) { m.endSource(out.Owner.(*source), err) }

// Offered implements host.Shell. The job's tasks accept whatever flows of their coflow arrive.
func (m *machine) Offered(in *host.Inbound) {
	if in.Owner != nil {
		return
	}
	if m.deadReaders[in.Key] {
		if isTunnel(in.Key) {
			m.later(func() { m.core.Receiver.Abort(m.local, in, "the agent has restarted") })
		}
		return
	}
	s := &sink{key: in.Key, in: in, index: len(m.sinks), fate: m.drawFate(in.Key)}
	m.sinks = append(m.sinks, s)
	in.Owner = s
	m.app.Reading(s.key, true)
	s.model = m.appModels[s.key]
	if s.model != nil {
		m.planNextRead(s)
	}
	m.later(func() {
		if s.in != nil {
			m.attach(s)
		}
	})
	if m.Chaos && m.dice.IntN(50) == 0 {
		m.after(time.Duration(m.dice.Int64N(int64(50*time.Millisecond))), func() { m.rest(s) })
	}
}

// attach makes a sink the reader of its flow.
func (m *machine) attach(s *sink) {
	in, err := m.core.Receiver.Attach(m.local, m.tickets.of(s.key.Coflow), s.key, s.held, m.readLimit(s))
	if err != nil {
		m.endSink(s, err)
		return
	}
	m.core.Counts.Proven(in)
	if s.held > 0 {
		m.core.Receiver.ExpectSender(in, s.sender)
	}
	s.in = in
	in.Owner = s
}

// rest makes a slow reader of a sink, for a while.
func (m *machine) rest(s *sink) {
	if s.index < 0 {
		return
	}
	s.resting = true
	s.clogged = s.key.Flow%2 == 0
	m.app.Reading(s.key, false)
	m.after(time.Duration(m.dice.Int64N(int64(2*time.Second))), func() {
		s.resting = false
		s.clogged = false
		if s.index >= 0 {
			m.app.Reading(s.key, true)
			m.take(s, true)
			m.later(func() { m.hand(s, true) })
		}
	})
}

// read takes a frame that has arrived for a sink.
func (m *machine) read(in *host.Inbound, data *wire.Message) {
	s := in.Owner.(*sink)
	inOrder := data.Offset == s.held+s.stuck // there is no payload, so this is the check of every byte
	s.stuck += data.Bytes
	s.sender = in.Peer
	m.delivered += data.Bytes
	if !s.clogged || !inOrder {
		m.hand(s, inOrder)
	}
}

// hand gives a sink what its agent has for it.
func (m *machine) hand(s *sink, right bool) {
	if s.in != nil {
		s.held = s.held + s.stuck
		s.stuck = 0
		m.take(s, right)
		m.catchUp(s)
	}
}

// take has a sink's application read what it holds, unless it rests. Right says that the bytes were in order.
func (m *machine) take(s *sink, right bool) {
	if s.model != nil && right {
		m.readByModel(s)
	} else if (!s.resting || !right) && s.held > s.taken {
		m.app.Took(s.key, s.taken, s.held-s.taken, right)
		s.taken = s.held
	}
}

// catchUp tells the core how far a sink has come.
func (m *machine) catchUp(s *sink) {
	if s.in == nil {
		return
	}
	m.core.Receiver.Taken(m.local, s.in, s.held, m.readLimit(s))
	if s.asked && !s.resting {
		s.asked = false
		m.core.Receiver.Answered(m.local, s.in, s.taken)
	}
	finished := s.whole && !s.resting && s.stuck == 0
	if s.fate.dies(s.taken, finished) {
		m.killReader(s)
	} else if finished {
		m.core.Receiver.Confirm(m.local, s.in)
	}
}

// Ask implements host.Shell.
func (m *machine) Ask(in *host.Inbound) {
	s := in.Owner.(*sink)
	s.asked = true
	m.later(func() { m.catchUp(s) })
}

// Finished implements host.Shell.
func (m *machine) Finished(in *host.Inbound, _ coflow.Bytes) {
	s := in.Owner.(*sink)
	s.whole = true
	m.later(func() { m.catchUp(s) })
}

// ReceiveEnded implements host.Shell.
func (m *machine) ReceiveEnded(in *host.Inbound, err error) {
	if s, ok := in.Owner.(*sink); ok {
		m.endSink(s, err)
		if isTunnel(in.Key) {
			m.later(func() { m.leaveTunnel(in, err) })
		}
	}
}

// endSink ends a receiving task.
func (m *machine) endSink(s *sink, err error) {
	m.app.ReceiveEnded(s.key, err == nil)
	last := len(m.sinks) - 1
	m.sinks[last].index = s.index
	m.sinks[s.index] = m.sinks[last]
	m.sinks = m.sinks[:last]
	s.index = -1
	s.in = nil
	if err == nil && s.fate.when == survives && (m.readersReport || isTunnel(s.key)) {
		m.tellDriver(s.key, readerFinished)
	}
	if err == nil && m.confirmed != nil && !isTunnel(s.key) {
		m.confirmed[s.key.Coflow] = append(m.confirmed[s.key.Coflow], s)
		m.finished = append(m.finished, s.key)
	}
}

// Sealed implements host.Shell.
func (m *machine) Sealed(coflow.ID) {}

// Ended implements host.Shell. The job's listener ends too, so it accepts none of those flows from a later agent.
func (m *machine) Ended(id coflow.ID, _ coflow.State) {
	for _, s := range m.confirmed[id] {
		m.deadReaders[s.key] = true
	}
	delete(m.confirmed, id)
}

// detach cuts all streams from an agent that has died. The bytes inside that agent are lost.
func (m *machine) detach() {
	for _, s := range m.sources {
		s.out = nil
	}
	for _, s := range m.sinks {
		s.in = nil
		s.whole = s.whole && s.stuck == 0
		s.stuck = 0
	}
}

// reattach brings all streams to a new agent, as the client library does.
func (m *machine) reattach() {
	for _, s := range slices.Clone(m.sources) {
		m.connect(s)
	}
	for _, s := range slices.Clone(m.sinks) {
		m.attach(s)
	}
	for _, id := range sortedKeys(m.confirmed) {
		for _, s := range m.confirmed[id] {
			m.core.Receiver.Reconfirm(m.local, m.tickets.of(id), s.key, s.held, 0)
		}
	}
}
