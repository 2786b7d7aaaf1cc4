package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	// endless is the size of a flow that is closed only when its appModel says so.
	endless coflow.Bytes = 1 << 50
	// dripRest is how long a dripping writer rests after each write.
	dripRest = 250 * time.Millisecond
)

// An appModel is how the two applications of one attempt at a flow behave, where a workload file cannot say it. Both of
// their machines read it, so a run with models has one thread.
type appModel struct {
	closesAt coflow.Time   // when the writer of an endless flow closes it
	drip     coflow.Bytes  // if not 0, the writer has only so much at a time, and then rests
	lifetime time.Duration // if not 0, the writer aborts after so long

	// pace says, before each read, how long the reader rests first, and the most that it then reads, or 0 for no limit.
	pace    func(now coflow.Time, taken coflow.Bytes) (rest time.Duration, most coflow.Bytes)
	quitsAt coflow.Bytes // if not 0, the reader aborts once it has read so much

	ended func(err error) // runs among the jobs, once the writer has had its last word
}

// writerEnded tells a job how the writer of one of its flows has ended.
type writerEnded struct {
	model *appModel
	err   error
}

// writeByModel is the writer of a flow that has just been opened.
func (m *machine) writeByModel(s *source) {
	h := s.model
	if h.lifetime > 0 {
		m.after(h.lifetime, func() {
			m.later(func() {
				if !s.over && s.out != nil {
					m.app.Quit(s.key, coflow.Egress)
					m.core.Sender.Abort(m.local, s.out, "the task gave up")
				}
			})
		})
	}
	if h.drip > 0 {
		m.drip(s)
		return
	}
	m.write(s, s.size)
	if s.size == endless {
		m.after(max(h.closesAt-m.now, 0), func() {
			s.size = max(s.supplied, 1)
			m.write(s, s.size)
		})
	}
}

func (m *machine) drip(s *source) {
	if m.now >= s.model.closesAt {
		s.size = s.written + 1
	}
	m.write(s, min(s.written+s.model.drip, s.size))
	if !s.over && s.written < s.size {
		m.after(dripRest, func() { m.drip(s) })
	}
}

// readByModel has a reader take what it holds, up to its next rest.
func (m *machine) readByModel(s *sink) {
	for !s.resting && s.held > s.taken {
		n := s.held - s.taken
		if s.nextRead > 0 {
			n = min(n, s.nextRead)
		}
		m.app.Took(s.key, s.taken, n, true)
		s.taken += n
		m.planNextRead(s)
	}
}

// planNextRead decides what a reader does before its next read.
func (m *machine) planNextRead(s *sink) {
	if s.model.quitsAt > 0 && s.taken >= s.model.quitsAt {
		s.resting = true
		m.app.Reading(s.key, false)
		m.app.Quit(s.key, coflow.Ingress)
		m.quit(s)
		return
	}
	if s.model.pace == nil {
		return
	}
	var rest time.Duration
	rest, s.nextRead = s.model.pace(m.now, s.taken)
	if rest > 0 {
		s.resting = true
		m.app.Reading(s.key, false)
		m.after(rest, func() { m.wakeReader(s) })
	}
}

// quit has a reader abort its flow, and try again if its agent dies before it hears of that.
func (m *machine) quit(s *sink) {
	if s.index < 0 {
		return
	}
	m.later(func() {
		if s.in != nil {
			m.core.Receiver.Abort(m.local, s.in, "the task gave up")
		}
	})
	m.after(100*time.Millisecond, func() { m.quit(s) })
}

func (m *machine) wakeReader(s *sink) {
	if s.index < 0 {
		return
	}
	s.resting = false
	m.app.Reading(s.key, true)
	m.readByModel(s)
	m.later(func() { m.catchUp(s) })
}

// readLimit is the offset up to which a reader has room. One with a model has what the real client gives on a slow port,
// which lasts a resting reader for seconds, and so hides its rest from an agent that only watches the room.
func (m *machine) readLimit(s *sink) coflow.Bytes {
	room := m.buffer()
	if s.model != nil {
		room = max(room, min(1<<20, 256<<10+2*s.taken))
	}
	return s.taken + room
}
