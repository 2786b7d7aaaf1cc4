package blackbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/shufflefair/shufflefair/client"
)

func (c call) refusal() (*client.Refusal, bool) { return errors.AsType[*client.Refusal](c.err) }

// inDoubt reports whether the call may or may not have taken effect, now or later.
func (c call) inDoubt() bool {
	_, refused := c.refusal()
	return c.err != nil && !refused && !errors.Is(c.err, client.ErrNotFound) && !errors.Is(c.err, client.ErrConflict)
}

// An entry is the least that is known of one name. Admission, completion and failure happen without a call, so the
// model accepts them from the first answer that shows them.
type entry struct {
	exists, sealed bool
	id             client.ID // zero until an answer shows it
	state          client.State
	flows          uint64
}

// step applies a call as the table of calls in docs/api.md says, and reports whether the call's answer is possible.
func (e entry) step(c call) (bool, entry) {
	if _, refused := c.refusal(); refused || errors.Is(c.err, client.ErrNotFound) {
		return !e.exists, e
	}
	open := e.exists && !e.state.Ended()
	if errors.Is(c.err, client.ErrConflict) {
		if open && !e.sealed {
			e.state = client.Failed
		}
		return e.exists && c.verb == seal && (!e.sealed || e.flows != c.flows), e
	}
	switch {
	case c.verb == register && !e.exists:
		e = entry{exists: true, state: client.Queued}
	case c.verb == seal && open && !e.sealed:
		e.sealed = true
		e.flows = c.flows
	case c.verb == cancel && open && (c.inDoubt() || c.answer.State == client.Cancelled):
		e.state = client.Cancelled
	}
	if c.inDoubt() {
		return true, e
	}
	a := c.answer
	agrees := e.exists && (e.id == 0 || e.id == a.ID) && e.sealed == a.Sealed && e.flows == a.Flows && e.leadsTo(a.State)
	done := (c.verb != seal || a.Sealed && a.Flows == c.flows) && (c.verb != cancel || a.State.Ended())
	e.id = a.ID
	e.state = a.State
	return agrees && done, e
}

func (e entry) leadsTo(s client.State) bool {
	return s == e.state || !e.state.Ended() && (s == client.Active || s == client.Failed || (s == client.Complete || s == client.Unverified) && e.sealed)
}

var registry = porcupine.Model{
	Init: func() any { return entry{} },
	Step: func(state, input, _ any) (bool, any) { return state.(entry).step(input.(call)) },
}

func registrationDurable(r *record) (v verdict) {
	owners := map[client.ID]key{}
	doubts := 0
	for k, h := range r.histories() {
		var operations []porcupine.Operation
		for _, c := range h.calls {
			op := porcupine.Operation{Input: c, Call: int64(c.from), Return: int64(c.to)}
			if c.inDoubt() {
				if c.verb == lookUp {
					continue
				}
				op.Return = int64(never)
				doubts++
			} else if c.err == nil {
				owner, taken := owners[c.answer.ID]
				v.require(!taken || owner == k, "%v and %v are both coflow %v", k, owner, c.answer.ID)
				owners[c.answer.ID] = k
				if c.verb == register || c.verb == seal { // The client may have repeated the call, and then the answer is the repeat's.
					attempt := c
					attempt.err = errors.New("an earlier attempt")
					operations = append(operations, porcupine.Operation{Input: attempt, Call: op.Call, Return: op.Return})
				}
			}
			operations = append(operations, op)
		}
		v.checked += len(h.calls)
		if result := porcupine.CheckOperationsTimeout(registry, operations, 10*time.Second); result != porcupine.Ok {
			v.require(false, "no order explains the calls on %v (%s):%s", k, result, describe(h.calls))
		}
	}
	v.margin = fmt.Sprintf("%d coflows, %d changes in doubt", len(owners), doubts)
	return v
}

func describe(calls []call) string {
	var b strings.Builder
	for _, c := range calls[:min(20, len(calls))] {
		a := c.answer
		fmt.Fprintf(&b, "\n%v to %v: %s %d: coflow %v, %v, sealed %t with %d; %v", c.from, c.to, c.verb, c.flows, a.ID, a.State, a.Sealed, a.Flows, c.err)
	}
	return b.String()
}

func noSilentDrop(r *record) (v verdict) {
	outcomes := map[string]int{}
	for k, h := range r.histories() {
		for _, c := range h.calls {
			if c.verb != register {
				continue
			}
			v.checked++
			switch refusal, refused := c.refusal(); {
			case refused:
				outcomes["refused"]++
				v.require(refusal.Reason != "" && refusal.RetryAfter > 0, "%v was refused with %+v", k, *refusal)
				v.require(k.tenant == flooder, "%v was refused at %v, within its limits: %v", k, c.to, refusal)
			case c.err != nil:
				outcomes["failed visibly"]++
				v.require(!errors.Is(c.err, context.Canceled), "%v had no answer from %v to the end", k, c.from)
			case c.answer.State == client.Queued:
				outcomes["queued"]++
				left := slices.ContainsFunc(h.answers(), func(c call) bool { return !c.answer.AdmittedAt.IsZero() || c.answer.Reason != "" })
				v.require(left, "%v was queued at %v, and neither admitted nor ended with a reason", k, c.to)
			default:
				outcomes["admitted"]++
				v.require(c.answer.State != client.Active || c.answer.Ticket != "", "%v was admitted without a ticket", k)
			}
		}
	}
	v.margin = fmt.Sprint(outcomes)
	return v
}
