package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// An entry is what the registry must hold for one name. The registry also admits, ends and forgets coflows with no call
// from a client, so the model takes such a step when an answer first shows it.
type entry struct {
	id     coflow.ID
	state  coflow.State
	sealed bool
}

// search looks for an order that explains some calls, and gives up after so many steps. A limit in seconds would make the
// verdict depend on the machine's other work.
func search(operations []porcupine.Operation, steps int) porcupine.CheckResult {
	found := porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return entry{} },
		Step: func(state, input, _ any) (bool, any) {
			steps--
			if steps < 0 { // The search then soon runs out of orders to try.
				return false, state
			}
			return state.(entry).step(input.(*record.Call))
		},
	}, operations)
	switch {
	case found:
		return porcupine.Ok
	case steps < 0:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}

// step applies a call to the entry, and reports whether the call's answer is possible.
func (e entry) step(c *record.Call) (bool, entry) {
	answered := c.Result == record.Answered
	live := e.state != coflow.Unknown && !e.state.Ended()
	switch {
	case c.Op == record.Register && e.state == coflow.Unknown:
		e.state = coflow.Queued
	case c.Op == record.Seal && live:
		e.sealed = true
	case c.Op == record.Cancel && live && (!answered || c.State <= coflow.Active || c.State == coflow.Cancelled):
		e.state = coflow.Cancelled
	}
	if !answered {
		return true, e
	}
	if c.Op == record.Register && e.id == 0 {
		e.id = c.Coflow
	}
	legal := e.mayBecome(c.State) && (e.id == 0 || e.id == c.Coflow)
	if c.Op == record.Get && !c.State.Ended() {
		legal = legal && c.Sealed == e.sealed
	}
	e.state = c.State
	return legal, e
}

// mayBecome reports whether the registry can take e to a state by itself.
func (e entry) mayBecome(state coflow.State) bool {
	switch {
	case state == e.state:
		return true
	case state < e.state || e.state == coflow.Unknown:
		return false
	case e.state.Ended():
		return state == coflow.Forgotten
	}
	return state != coflow.Cancelled && (!state.Finished() || e.sealed)
}

// After so many histories have proved too tangled, the rest get a hundredth of the steps. The promise is void by then, and
// a run that has collapsed can leave thousands of them.
const fewTangled = 8

// checkHistory checks registration_durable for one name: its calls must be linearizable.
func (m *merge) checkHistory(r *registration, e *evidence) {
	operations := m.operations(r.calls)
	limit := m.searchLimit
	if m.tangled.Load() >= fewTangled {
		limit /= 100
	}
	switch search(operations, limit) {
	case porcupine.Unknown:
		m.tangled.Add(1)
		e.durable.undecided++
		return
	case porcupine.Illegal:
		m.reportCulprit(r, operations, &e.durable)
	}
	for _, c := range r.calls {
		if c.Result == record.Answered {
			e.durable.checked++
		}
	}
}

// operations turns one name's calls into a history for the linearizability checker.
func (m *merge) operations(calls []record.Call) (operations []porcupine.Operation) {
	var doubt time.Duration
	if slices.ContainsFunc(calls, func(c record.Call) bool { return c.Source != calls[0].Source }) {
		doubt = m.clockError
	}
	var unsure []record.Op
	for i := range calls {
		c := &calls[i]
		op := porcupine.Operation{Input: c, Call: int64(c.Start), Return: int64(c.End + doubt)}
		if c.Result != record.Answered {
			// A write that failed may take effect at any later time. Each is idempotent, so the first stands for all.
			if c.Result == record.Refused || c.Op == record.Get || c.Op == record.Wait || slices.Contains(unsure, c.Op) {
				continue
			}
			op.Return = math.MaxInt64
			unsure = append(unsure, c.Op)
		} else if (c.Op == record.Register || c.Op == record.Seal) && m.run.Kind != record.Simulated {
			// A client repeats a write whose answer was lost, and the repeat shows the coflow as it is by then. The first
			// attempt is on no record, but it too lies within the call. Only the simulator records every attempt.
			attempt := *c
			attempt.Result = record.Errored
			operations = append(operations, porcupine.Operation{Input: &attempt, Call: op.Call, Return: op.Return})
		}
		operations = append(operations, op)
	}
	return operations
}

// reportCulprit names the first answer that no order of the calls explains, and those just before it.
func (m *merge) reportCulprit(r *registration, operations []porcupine.Operation, t *tally) {
	var answers []*record.Call
	for _, op := range operations {
		if c := op.Input.(*record.Call); c.Result == record.Answered {
			answers = append(answers, c)
		}
	}
	slices.SortStableFunc(answers, func(a, b *record.Call) int { return int(a.End - b.End) })
	culprit, _ := slices.BinarySearchFunc(answers, 0, func(last *record.Call, _ int) int {
		var begun []porcupine.Operation
		for _, op := range operations {
			c := *op.Input.(*record.Call)
			if c.End > last.End {
				c.Result = record.Unanswered
				op.Input = &c
				op.Return = math.MaxInt64
			}
			if c.Start <= last.End {
				begun = append(begun, op)
			}
		}
		if search(begun, m.searchLimit) == porcupine.Illegal {
			return 1
		}
		return -1
	})
	culprit = min(culprit, len(answers)-1)
	var told []string
	for _, c := range answers[max(0, culprit-3) : culprit+1] {
		state := c.State.String()
		if c.Sealed {
			state += " and sealed"
		}
		told = append(told, fmt.Sprintf("%s from %.4f to %.4f s: coflow %d %s", c.Op, c.Start.Seconds(), c.End.Seconds(), c.Coflow, state))
	}
	t.breach(answers[culprit].End, "no order of the calls about %v explains the last of these: %s", r, strings.Join(told, "; "))
}
