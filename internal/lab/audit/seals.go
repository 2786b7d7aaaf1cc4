package audit

import (
	"iter"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// This file says what a coflow's seal asks for, and when the record shows that to have happened.

// seal returns the first seal that may have taken effect. If there is none, its Start is coflow.Never.
func (s *coflowRecord) seal() record.Call {
	return s.firstSeal(func(record.Call) bool { return true })
}

// word is like seal, but for the first that passed on the receivers' word. A repeat of a seal may add that.
func (s *coflowRecord) word() record.Call {
	return s.firstSeal(func(c record.Call) bool { return c.Received })
}

// tookSeal reports whether such a seal certainly took effect before the coflow ended.
func (s *coflowRecord) tookSeal(such func(record.Call) bool) bool {
	return s.firstSeal(func(c record.Call) bool { return c.Result == record.Answered && !c.State.Ended() && such(c) }).Start != coflow.Never
}

func (s *coflowRecord) firstSeal(such func(record.Call) bool) record.Call {
	i := slices.IndexFunc(s.calls, func(c record.Call) bool {
		notFound := c.Result == record.Answered && c.State == coflow.Unknown
		return c.Op == record.Seal && c.Result != record.Refused && !notFound && such(c)
	})
	if i < 0 {
		return record.Call{Start: coflow.Never}
	}
	return s.calls[i]
}

// arrivals yields each flow that a seal names, with when it first arrived whole in an attempt that will do, or coflow.Never.
func (s *coflowRecord) arrivals(seal record.Call) iter.Seq2[coflow.FlowID, coflow.Time] {
	return func(yield func(coflow.FlowID, coflow.Time) bool) {
		flows := s.flows
		for id := range coflow.FlowID(seal.Flows) {
			whole := coflow.Never
			for ; len(flows) > 0 && flows[0].key.Flow == id; flows = flows[1:] {
				if flows[0].key.Attempt >= seal.Attempts[id] {
					whole = min(whole, flows[0].wholeAt())
				}
			}
			if !yield(id, whole) {
				return
			}
		}
	}
}

// arrivedAt is when the last of a seal's flows arrived, or coflow.Never.
func (s *coflowRecord) arrivedAt(seal record.Call) coflow.Time {
	last := always
	for _, whole := range s.arrivals(seal) {
		last = max(last, whole)
		if last == coflow.Never {
			break
		}
	}
	return last
}

// completableAt is when a coflow had been sealed and the seal's flows had arrived, or coflow.Never.
func (s *coflowRecord) completableAt() coflow.Time {
	seal := s.seal()
	return max(seal.Start, s.arrivedAt(seal))
}
