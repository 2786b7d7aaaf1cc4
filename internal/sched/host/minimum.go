package host

// The kernels pay each coflow a minimum, even while both agents wait for a core. A sender chooses the lane for that: the one that
// moved last, since its TCP is the next to probe its window. The probes of progress.go cover all other cases.
//
// See journal/decisions/the-kernel-pays-a-minimum.md.

func (s *sendScheduler) reviewMinimum(out *Outbound) {
	fits := s.terms.Rules().Promises() && out.backlogged() && out.readerState != resting && !out.isStuck() && !s.gate.IsCrowded(&out.gated)
	switch chosen := out.coflow.minimumOn; {
	case !fits || chosen == nil:
		out.setMinimum(fits)
	case out.movedAt > chosen.movedAt:
		chosen.setMinimum(false)
		out.setMinimum(true)
	}
}

func (out *Outbound) setMinimum(gets bool) {
	terms := out.lane.terms
	if gets {
		out.coflow.minimumOn = out
	} else if terms.Minimum {
		out.coflow.minimumOn = nil
	}
	terms.Minimum = gets
	out.lane.setTerms(terms)
}
