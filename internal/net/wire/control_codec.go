package wire

import (
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Append appends the report's encoding.
func (r *Report) Append(dst []byte) []byte { return encode(dst, r, (*Report).walk) }

// Decode overwrites the report, reusing its slices. If it succeeds, no number is negative, infinite or NaN.
func (r *Report) Decode(src []byte) error {
	r.MoreAcks, r.Uncounted, r.Bursts = nil, nil, nil // Each report may keep its own, which are nearly always empty.
	r.LastRows, r.Waits, r.FarEnds = nil, nil, nil
	r.Statement, r.Delays, r.UnsavedAcks = Statement{}, nil, nil
	return decode(src, r, (*Report).walk)
}

func (r *Report) walk(f *fields) {
	integer(f, 1, &r.Host)
	integer(f, 2, &r.Incarnation)
	integer(f, 3, &r.Seq)
	integer(f, 4, &r.SentAt)
	nested(f, 5, &r.Lease, (*Fence).walk)
	boolean(f, 6, &r.Full)
	boolean(f, 7, &r.Floor)
	double(f, 8, &r.Capacity)
	rows(f, 9, &r.Coflows, (*HostCoflow).pack, (*HostCoflow).unpack)
	list(f, 10, &r.Acks, (*Acked).walk)
	nested(f, 11, &r.Ports[coflow.Egress], (*PortTotals).walk)
	nested(f, 12, &r.Ports[coflow.Ingress], (*PortTotals).walk)
	list(f, 13, &r.Shares, (*Share).walk)
	rows(f, 15, &r.Marks, (*Watermark).pack, (*Watermark).unpack) // Number 14 is reserved as an example of a field that is not known.
	list(f, 16, &r.Tallies, (*CoflowTally).walk)
	integer(f, 18, &r.Uptime)
	integer(f, 24, &r.Busy)
	boolean(f, 25, &r.Draining)
	boolean(f, 50, &r.Prompt)
	list(f, 52, &r.MoreAcks, func(t *coflow.Tenant, f *fields) { integer(f, 1, t) })
	list(f, 58, &r.Crossings, (*Crossing).walk)
	boolean(f, 60, &r.Crowded)
	list(f, 61, &r.Uncounted, walkID)
	integer(f, 65, &r.LeaseAge)
	boolean(f, 66, &r.LacksGrowth)
	list(f, 81, &r.UnsavedAcks, walkKey)
	nested(f, 85, &r.Statement, (*Statement).walk)
	rows(f, 89, &r.LastRows, (*HostCoflow).pack, (*HostCoflow).unpack)
	list(f, 90, &r.Bursts, (*Burst).walk)
	list(f, 95, &r.Delays, (*PathDelay).walk)
	boolean(f, 97, &r.InPlaceFault)
	boolean(f, 98, &r.OwesFirstAccount)
	rows(f, 99, &r.Waits, (*Wait).pack, (*Wait).unpack)
	boolean(f, 110, &r.EmptyDisk)
	list(f, 111, &r.FarEnds, (*FarEnd).walk)
	boolean(f, 120, &r.Behind)
}

func (e *FarEnd) walk(f *fields) {
	integer(f, 1, &e.Coflow)
	integer(f, 2, &e.Host)
}

func (t *CoflowTally) walk(f *fields) {
	integer(f, 1, &t.Coflow)
	text(f, 9, &t.Cause)
	integer(f, 13, &t.Outcome)
	boolean(f, 14, &t.Open)
	integer(f, 30, &t.Bytes)
}

func (m *Watermark) pack(r *row) int {
	r[0] = uint64(m.Coflow)
	r[1] = uint64(m.Flow)
	r[2] = uint64(m.Bytes)
	r[3] = uint64(m.Attempt)
	r[4] = protowire.EncodeBool(m.Final)
	r[5] = uint64(m.Sink)
	r[6] = protowire.EncodeBool(m.Sum)
	r[7] = m.Subtotal
	return 8
}

func (m *Watermark) unpack(r *row) bool {
	*m = Watermark{Coflow: coflow.ID(r[0]), Flow: coflow.FlowID(r[1]), Bytes: coflow.Bytes(r[2]), Attempt: uint32(r[3]), Final: r[4] != 0}
	m.Sink, m.Sum, m.Subtotal = Sink(r[5]), r[6] != 0, r[7]
	return r[2] <= maxSigned && r[3] <= math.MaxUint32
}

func (u *HostCoflow) pack(r *row) int {
	r[0] = uint64(u.Coflow)
	r[1] = protowire.EncodeBool(u.Held)
	u.Ports[coflow.Egress].pack((*portColumns)(r[2:]))
	u.Ports[coflow.Ingress].pack((*portColumns)(r[9:]))
	r[16] = protowire.EncodeBool(u.Ports[coflow.Egress].Waiting)
	r[17] = protowire.EncodeBool(u.Ports[coflow.Ingress].Waiting)
	r[18] = uint64(u.StillFor)
	r[19] = protowire.EncodeBool(u.Stirred)
	r[20] = uint64(u.Ports[coflow.Egress].Busy)
	r[21] = uint64(u.Ports[coflow.Ingress].Busy)
	r[22] = uint64(u.Ports[coflow.Egress].Buffered)
	r[23] = uint64(u.Ports[coflow.Ingress].Buffered)
	r[24] = uint64(u.Ports[coflow.Egress].Crossed)
	r[25] = uint64(u.Ports[coflow.Ingress].Crossed)
	r[26] = uint64(u.Rest)
	return 27
}

func (u *HostCoflow) unpack(r *row) bool {
	u.Coflow = coflow.ID(r[0])
	u.Held = r[1] != 0
	u.Ports[coflow.Egress].Waiting = r[16] != 0
	u.Ports[coflow.Ingress].Waiting = r[17] != 0
	u.StillFor = time.Duration(r[18])
	u.Stirred, u.Rest = r[19] != 0, Rest(r[26])
	u.Ports[coflow.Egress].Busy, u.Ports[coflow.Ingress].Busy = time.Duration(r[20]), time.Duration(r[21])
	u.Ports[coflow.Egress].Buffered = coflow.Bytes(r[22])
	u.Ports[coflow.Ingress].Buffered = coflow.Bytes(r[23])
	u.Ports[coflow.Egress].Crossed, u.Ports[coflow.Ingress].Crossed = coflow.Bytes(r[24]), coflow.Bytes(r[25])
	return max(r[18], r[20], r[21], r[22], r[23], r[24], r[25]) <= maxSigned && u.Ports[coflow.Egress].unpack((*portColumns)(r[2:])) && u.Ports[coflow.Ingress].unpack((*portColumns)(r[9:]))
}

// portColumns are one port's part of a row. They can never grow, since that would move the other port's columns. A new
// field of PortCoflow takes two new columns at the end of the row.
type portColumns [7]uint64

func (u *PortCoflow) pack(c *portColumns) {
	*c = portColumns{
		uint64(u.Bytes), uint64(u.Largest), uint64(u.Open), uint64(u.Backlogged), uint64(u.Stalled), uint64(u.Finished),
		uint64(u.YieldsTo)<<16 | uint64(u.Behind)<<8 | uint64(u.ThrottledTo),
	}
	if u.AtCap {
		c[6] |= 1 << 24
	}
}

func (u *PortCoflow) unpack(c *portColumns) bool {
	u.Bytes = coflow.Bytes(c[0])
	u.Largest = coflow.Bytes(c[1])
	u.ThrottledTo, u.Behind, u.YieldsTo, u.AtCap = uint8(c[6]), uint8(c[6]>>8), uint8(c[6]>>16), c[6]>>24 != 0
	u.Open = uint32(c[2])
	u.Backlogged = uint32(c[3])
	u.Stalled = uint32(c[4])
	u.Finished = uint32(c[5])
	return max(c[0], c[1]) <= maxSigned && c[2]|c[3]|c[4]|c[5] <= math.MaxUint32 && c[6] < 1<<25
}

func (a *Acked) walk(f *fields) {
	integer(f, 1, &a.Coflow)
	integer(f, 2, &a.Flow)
	integer(f, 3, &a.Receiver)
	integer(f, 4, &a.Bytes)
	integer(f, 5, &a.Attempt)
	integer(f, 6, &a.Stage)
	boolean(f, 7, &a.Unproved)
}

func (t *PortTotals) walk(f *fields) {
	integer(f, 1, &t.Granted)
	integer(f, 2, &t.Moved)
	double(f, 3, &t.Outside)
	integer(f, 4, &t.Crossed)
}

func (s *Share) walk(f *fields) {
	integer(f, 1, &s.Tenant)
	integer(f, 2, &s.Entitled)
	integer(f, 3, &s.Received)
	integer(f, 4, &s.AtCap)
}

func (fence *Fence) walk(f *fields) {
	integer(f, 1, &fence.Epoch)
	integer(f, 2, &fence.Term)
	integer(f, 3, &fence.Seq)
}

// Append appends the lease's encoding.
func (l *Lease) Append(dst []byte) []byte { return encode(dst, l, (*Lease).walk) }

// Decode overwrites the lease, reusing its slices. If it succeeds, no number is negative, infinite or NaN, and the
// settings and the seals are valid. A renewal has no settings.
func (l *Lease) Decode(src []byte) error {
	if err := decode(src, l, (*Lease).walk); err != nil {
		return err
	}
	if err := l.Settings.Validate(); err != nil && !l.IsRenewal() {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	for _, s := range l.Sealed {
		if !s.Seal.Flows.Valid() {
			return fmt.Errorf("%w: the seal of coflow %d is not a set of flows", ErrMalformed, s.Coflow)
		}
	}
	return nil
}

// Set makes l a copy of from, reusing l's slices. Only the seals' sets of flows, which never change, are shared.
func (l *Lease) Set(from *Lease) {
	old := *l
	*l = *from
	l.Tenants = append(old.Tenants[:0], from.Tenants...)
	l.Coflows = append(old.Coflows[:0], from.Coflows...)
	l.Sealed = append(old.Sealed[:0], from.Sealed...)
	l.Ended = append(old.Ended[:0], from.Ended...)
	l.Closed = append(old.Closed[:0], from.Closed...)
	l.AckRates = slices.Clone(from.AckRates)
	l.SavedAcks = slices.Clone(from.SavedAcks)
	l.Missing = slices.Clone(from.Missing)
	l.Uplink = slices.Clone(from.Uplink)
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
	rows(f, 9, &l.Tenants, (*TenantTerms).pack, (*TenantTerms).unpack)
	rows(f, 10, &l.Coflows, (*CoflowTerms).pack, (*CoflowTerms).unpack)
	list(f, 11, &l.Sealed, (*Sealed).walk)
	list(f, 12, &l.Ended, (*Ended).walk)
	integer(f, 13, &l.Renews)
	integer(f, 14, &l.Revision)
	integer(f, 16, &l.Backoff)
	list(f, 50, &l.Closed, (*Closed).walk)
	integer(f, 51, &l.ClosedUpTo)
	integer(f, 52, &l.WallClock)
	integer(f, 53, &l.AckRate)
	list(f, 54, &l.AckRates, (*AckRate).walk)
	integer(f, 55, &l.TicketLag)
	list(f, 58, &l.Uplink, (*UplinkShare).walk)
	integer(f, 60, &l.MarkBudget)
	integer(f, 61, &l.Start)
	list(f, 62, &l.Missing, walkHost)
	boolean(f, 70, &l.KeepMarks)
	integer(f, 74, &l.SavedUpTo)
	list(f, 81, &l.SavedAcks, walkKey)
	nested(f, 85, &l.Balance, (*Balance).walk)
}

func walkID(id *coflow.ID, f *fields) { integer(f, 1, id) }

func walkKey(k *coflow.FlowKey, f *fields) {
	integer(f, 1, &k.Coflow)
	integer(f, 2, &k.Flow)
	integer(f, 3, &k.Attempt)
}

func walkSettings(s *coflow.Settings, f *fields) {
	integer(f, 1, &s.Policy)
	double(f, 3, &s.Slice)
	double(f, 4, &s.Scale)
	integer(f, 5, &s.Lease)
	integer(f, 6, &s.Mode)
	integer(f, 7, &s.ShareLag)
}

func (t *TenantTerms) pack(r *row) int {
	r[0] = uint64(t.Tenant)
	r[1] = fromFloat(t.Weight)
	return 2
}

func (t *TenantTerms) unpack(r *row) bool {
	t.Tenant = coflow.Tenant(r[0])
	t.Weight = toFloat(r[1])
	return r[0] <= math.MaxUint32 && within(t.Weight, math.MaxFloat64)
}

func (t *CoflowTerms) pack(r *row) int {
	r[0] = uint64(t.Coflow)
	r[1] = uint64(t.Urgency)<<8 | uint64(t.Queue)
	r[2] = fromFloat(t.Factor)
	r[3] = fromFloat(t.Rates[coflow.Egress])
	r[4] = fromFloat(t.Rates[coflow.Ingress])
	return 5
}

func (t *CoflowTerms) unpack(r *row) bool {
	factor := toFloat(r[2])
	egress := toFloat(r[3])
	ingress := toFloat(r[4])
	t.Coflow = coflow.ID(r[0])
	t.Queue, t.Urgency = uint8(r[1]), coflow.Urgency(r[1]>>8)
	t.Factor = float32(factor)
	t.Rates[coflow.Egress] = coflow.Rate(egress)
	t.Rates[coflow.Ingress] = coflow.Rate(ingress)
	return r[1] <= math.MaxUint16 && within(factor, math.MaxFloat32) && within(egress, math.MaxFloat64) && within(ingress, math.MaxFloat64)
}

func (s *Sealed) walk(f *fields) {
	integer(f, 1, &s.Coflow)
	list(f, 2, &s.Seal.Flows, walkFlowRange)
	boolean(f, 3, &s.Seal.Tunnels)
	boolean(f, 5, &s.Seal.AcceptBroken)
	boolean(f, 7, &s.Seal.Received)
	boolean(f, 8, &s.Seal.Partial)
	list(f, 9, &s.Seal.Attempts, walkAttempt)
	boolean(f, 10, &s.Seal.Witnessed)
}

func walkAttempt(a *coflow.Attempt, f *fields) {
	integer(f, 1, &a.Flow)
	integer(f, 2, &a.Number)
}

func walkHost(h *coflow.Host, f *fields) { integer(f, 1, h) }

func walkFlowRange(r *coflow.FlowRange, f *fields) {
	integer(f, 1, &r.First)
	integer(f, 2, &r.End)
}

func (e *Ended) walk(f *fields) {
	integer(f, 1, &e.Coflow)
	integer(f, 2, &e.State)
	integer(f, 3, &e.Counting)
}

func (r *AckRate) walk(f *fields) {
	integer(f, 1, &r.Tenant)
	integer(f, 2, &r.Rate)
}

func (c *Closed) walk(f *fields) {
	integer(f, 1, &c.Tenant)
	integer(f, 2, &c.UpTo)
}
