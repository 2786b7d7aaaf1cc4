package wire

import (
	"fmt"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Append appends the report's encoding.
func (r *Report) Append(dst []byte) []byte { return encode(dst, r, (*Report).walk) }

// Decode overwrites the report, reusing its slices. If it succeeds, no number is negative, infinite or NaN.
func (r *Report) Decode(src []byte) error { return decode(src, r, (*Report).walk) }

func (r *Report) walk(f *fields) {
	integer(f, 1, &r.Host)
	integer(f, 2, &r.Incarnation)
	integer(f, 3, &r.Seq)
	integer(f, 4, &r.SentAt)
	nested(f, 5, &r.Lease, (*Fence).walk)
	boolean(f, 6, &r.Full)
	boolean(f, 7, &r.Floor)
	double(f, 8, &r.Capacity)
	list(f, 9, &r.Uses, (*Use).walk)
	list(f, 10, &r.Acks, (*Acked).walk)
	nested(f, 11, &r.Ports[coflow.Egress], (*PortTotals).walk)
	nested(f, 12, &r.Ports[coflow.Ingress], (*PortTotals).walk)
	list(f, 13, &r.Shares, (*Share).walk)
}

func (u *Use) walk(f *fields) {
	integer(f, 1, &u.Coflow)
	boolean(f, 2, &u.Held)
	nested(f, 3, &u.Ports[coflow.Egress], (*PortUse).walk)
	nested(f, 4, &u.Ports[coflow.Ingress], (*PortUse).walk)
}

func (u *PortUse) walk(f *fields) {
	integer(f, 1, &u.Bytes)
	integer(f, 2, &u.Largest)
	integer(f, 3, &u.Open)
	integer(f, 4, &u.Backlogged)
	integer(f, 5, &u.Stalled)
	integer(f, 6, &u.Finished)
	boolean(f, 7, &u.Throttled)
}

func (a *Acked) walk(f *fields) {
	integer(f, 1, &a.Coflow)
	integer(f, 2, &a.Flow)
	integer(f, 3, &a.Receiver)
}

func (t *PortTotals) walk(f *fields) {
	integer(f, 1, &t.Granted)
	integer(f, 2, &t.Moved)
}

func (s *Share) walk(f *fields) {
	integer(f, 1, &s.Tenant)
	integer(f, 2, &s.Entitled)
	integer(f, 3, &s.Received)
}

func (fence *Fence) walk(f *fields) {
	integer(f, 1, &fence.Epoch)
	integer(f, 2, &fence.Term)
	integer(f, 3, &fence.Seq)
}

// Append appends the lease's encoding.
func (l *Lease) Append(dst []byte) []byte { return encode(dst, l, (*Lease).walk) }

// Decode overwrites the lease, reusing its slices. If it succeeds, no number is negative, infinite or NaN, and the
// settings and the seals are valid.
func (l *Lease) Decode(src []byte) error {
	if err := decode(src, l, (*Lease).walk); err != nil {
		return err
	}
	if err := l.Settings.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	for _, s := range l.Sealed {
		if !s.Seal.Flows.Valid() {
			return fmt.Errorf("%w: the seal of coflow %d is not a set of flows", ErrMalformed, s.Coflow)
		}
	}
	return nil
}

func (l *Lease) walk(f *fields) {
	integer(f, 1, &l.Host)
	integer(f, 2, &l.Incarnation)
	nested(f, 3, &l.Fence, (*Fence).walk)
	integer(f, 4, &l.Answers)
	boolean(f, 5, &l.Resync)
	integer(f, 6, &l.ReportGap)
	nested(f, 7, &l.Settings, walkSettings)
	double(f, 8, &l.Capacity)
	list(f, 9, &l.Tenants, (*TenantTerms).walk)
	list(f, 10, &l.Coflows, (*CoflowTerms).walk)
	list(f, 11, &l.Sealed, (*Sealed).walk)
	list(f, 12, &l.Ended, (*Ended).walk)
}

func walkSettings(s *coflow.Settings, f *fields) {
	integer(f, 1, &s.Policy)
	integer(f, 2, &s.Variant)
	double(f, 3, &s.Slice)
	double(f, 4, &s.Scale)
	integer(f, 5, &s.Lease)
}

func (t *TenantTerms) walk(f *fields) {
	integer(f, 1, &t.Tenant)
	double(f, 2, &t.Weight)
}

func (t *CoflowTerms) walk(f *fields) {
	integer(f, 1, &t.Coflow)
	integer(f, 2, &t.Queue)
	single(f, 3, &t.Factor)
	double(f, 4, &t.Rates[coflow.Egress])
	double(f, 5, &t.Rates[coflow.Ingress])
}

func (s *Sealed) walk(f *fields) {
	integer(f, 1, &s.Coflow)
	list(f, 2, &s.Seal.Flows, walkFlowRange)
	boolean(f, 3, &s.Seal.Tunnels)
}

func walkFlowRange(r *coflow.FlowRange, f *fields) {
	integer(f, 1, &r.First)
	integer(f, 2, &r.End)
}

func (e *Ended) walk(f *fields) {
	integer(f, 1, &e.Coflow)
	integer(f, 2, &e.State)
}
