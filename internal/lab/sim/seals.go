package sim

import (
	"errors"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// A seal cannot change, so a job must choose its moment. It says only what its tasks have told it, and their news takes a trip.
//
//   - A job that seals first does so once it has launched its last flow, or opened its last connection. Any attempt at a
//     stream will do for it. It cannot vouch for connections yet. Half of such jobs repeat the seal with the word once they
//     have that, which races with the ending. The others never give it.
//   - Any other job of streams waits until each flow's reader has finished or has been replaced. It names the
//     replacements, which have mostly yet to begin. If none is left to wait for, it may pass on its readers' word.
//   - Any other job of connections replaces those that a fault breaks, and seals with its receivers' word.

// sealing is what a run knows that bears on its seal.
type sealing struct {
	sealsFirst bool
	addsWord   bool         // It repeats its seal of connections with the word.
	connecting int          // how many connections have been asked for, and are neither open nor refused yet
	finished   map[int]bool // the flows whose newest attempt's reader has said that it has everything
	broke      bool         // A connection has broken.
	gaveUp     bool         // No fault explains that, so the job does not make up for it.

	seal          *coflow.Seal // nil until the job has made it
	sealedTooSoon bool         // A leader that did not know the run has turned its seal down.
}

// losesOutput reports whether a reader may die after it has confirmed its flow.
func (c Config) losesOutput() bool {
	return fault.Has(c.Faults, fault.RetryHere) || fault.Has(c.Faults, fault.RetryElsewhere)
}

// planSeal chooses the usual way for a run's transport. Where faults make the other ways differ, jobs take them in turn.
func (c *control) planSeal(r *run) {
	turn := r.job.index / 2 // Transports alternate too.
	if r.tunnels {
		r.sealsFirst = c.harsh && r.job.runs == 1 && turn%3 == 0
		r.addsWord = r.sealsFirst && turn%2 == 0
	} else {
		r.sealsFirst = !c.readersReport || turn%2 == 0
	}
	r.finished = map[int]bool{}
}

func (r *run) hasEveryWord() bool { return len(r.finished) == len(r.spec.Flows) }

// knowsLastAttempts reports whether no reader is left that could lose a flow which has been delivered. Only first attempts do that.
func (r *run) knowsLastAttempts() bool {
	known := len(r.finished)
	if known+len(r.retries) < len(r.spec.Flows) {
		return false
	}
	for index := range r.retries {
		if !r.finished[index] {
			known++
		}
	}
	return known == len(r.spec.Flows)
}

// sealIfReady seals a run if its moment has come.
func (c *control) sealIfReady(r *run) {
	switch {
	case r.seal != nil && r.addsWord && !r.seal.Received && r.hasEveryWord():
		r.seal.Received = true
	case r.seal != nil || r.launched < len(r.spec.Flows) || r.connecting > 0: // A sealed coflow takes no more connections.
		return
	case r.tunnels && (r.sealsFirst || r.gaveUp):
		r.seal = &coflow.Seal{Tunnels: true}
	case r.tunnels && r.hasEveryWord():
		r.seal = &coflow.Seal{Tunnels: true, Received: true, AcceptBroken: r.broke}
	case r.tunnels:
		return
	case r.sealsFirst:
		r.seal = &coflow.Seal{Flows: coflow.FirstFlows(len(r.spec.Flows))}
	case r.knowsLastAttempts():
		r.seal = &coflow.Seal{Flows: coflow.FirstFlows(len(r.spec.Flows)), Attempts: r.lastAttempts()}
		r.seal.Received = r.hasEveryWord() && r.job.index%2 == 1
	default:
		return
	}
	c.sendSeal(r)
}

func (r *run) lastAttempts() coflow.NamedAttempts {
	last := map[coflow.FlowID]uint32{}
	for index, again := range r.retries {
		last[coflow.FlowID(index)] = again.attempt
	}
	return coflow.AttemptsOf(last)
}

func (c *control) sendSeal(r *run) {
	provisional := r.provisional
	c.sealCoflow(r.id, *r.seal, func(_ registry.Coflow, err error) {
		switch {
		case !provisional || !errors.Is(err, registry.ErrNotFound):
		case r.provisional: // Its registration was lost with a leader, and the client repeats the seal after that.
			r.sealedTooSoon = true
		default:
			c.sendSeal(r)
		}
	})
}

// sealCoflow makes and records the call. The seal's flows are numbered from 0.
func (c *control) sealCoflow(id coflow.ID, s coflow.Seal, done func(registry.Coflow, error)) {
	call := record.Call{Op: record.Seal, Coflow: id, Flows: int(s.Flows.Len()), Received: s.Received, AcceptBroken: s.AcceptBroken}
	if len(s.Attempts) > 0 {
		call.Attempts = map[coflow.FlowID]uint32{}
	}
	for _, named := range s.Attempts {
		call.Attempts[named.Flow] = named.Number
	}
	c.call(call, func(l *leader, answer func(registry.Coflow, error)) {
		settled := s.Received && !s.AcceptBroken && len(s.Flows) == 0 && l.planner.IsSettled(c.now, id)
		l.propose(registry.Seal{By: registry.Caller{Admin: true}, Coflow: id, Seal: s, Settled: settled}, answer)
	}, done)
}
