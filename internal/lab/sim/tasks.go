package sim

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

func (m *machine) tellDriver(key coflow.FlowKey, what taskEvent) {
	m.tellControl(m.hop, taskNews{key, what})
}

func isTunnel(key coflow.FlowKey) bool { return key.Flow >= coflow.FirstTunnelFlow }

// openTunnel does what an entrance does before it carries a connection, and reports whether the agent took it. Only the
// way out is simulated, since to the cores the way back is one more flow of the same kind.
func (m *machine) openTunnel(s *source) bool {
	if m.core == nil || m.core.Connections.Hold(m.local, s.ticket) != nil {
		m.tellDriver(s.key, neverStarted)
		return false
	}
	s.connection = m.core.Connections.Open(m.local, s.ticket)
	m.core.Connections.BeginAloud(m.local, s.connection)
	m.tellDriver(s.key, tunnelOpened)
	return true
}

// closeTunnel does what an entrance does once a connection is over.
func (m *machine) closeTunnel(s *source, err error) {
	if err != nil {
		m.core.Connections.Lose(m.local, s.ticket, err.Error())
	}
	m.core.Connections.End(m.local, s.connection)
	m.core.Connections.Release(m.local, s.key.Coflow)
}

// leaveTunnel does what an exit does once a connection is over.
func (m *machine) leaveTunnel(in *host.Inbound, err error) {
	if err != nil && in.Arrived() > 0 {
		m.core.Connections.Lose(m.local, m.tickets.of(in.Key.Coflow), err.Error())
	}
}

// A fate says when a reader dies, and where it is retried.
type fate struct {
	when  death
	retry taskEvent
}

type death uint8

const (
	survives death = iota
	afterFirstBytes
	afterLastByte     // before it has confirmed the flow
	afterConfirmation // for example while it writes its output
)

// drawFate lets half of the readers die that start under a fault of tasks. Retries are spared, so that every job can end.
func (m *machine) drawFate(key coflow.FlowKey) fate {
	if m.retryHere+m.retryElsewhere == 0 || key.Attempt > 0 || isTunnel(key) || m.dice.IntN(2) == 0 {
		return fate{}
	}
	f := fate{when: pick(m.dice, afterFirstBytes, afterLastByte, afterConfirmation), retry: readerDied}
	if m.retryElsewhere > 0 {
		f.retry = readerMoved
	}
	return f
}

func (f fate) dies(taken coflow.Bytes, finished bool) bool {
	return f.when == afterFirstBytes && taken > 0 || f.when != survives && finished
}

// killReader ends a reader as its fate says. Its agent sees the socket close, and its driver hears of it.
func (m *machine) killReader(s *sink) {
	m.tellDriver(s.key, s.fate.retry)
	m.deadReaders[s.key] = true
	m.app.Quit(s.key, coflow.Ingress)
	if s.fate.when == afterConfirmation {
		m.core.Receiver.Confirm(m.local, s.in)
	} else {
		m.core.Receiver.Abort(m.local, s.in, "its process died")
	}
}
