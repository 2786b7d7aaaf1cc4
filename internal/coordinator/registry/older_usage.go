package registry

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// Before protocol 15, hosts told their bytes in numbered batches. This file replays such logs, and carries their state over.

const firstWithAccounts compat.Protocol = 15

func (r *Registry) hasAccounts() bool { return r.setup.Protocol() >= firstWithAccounts }

// openAccounts follows the entry that raises the protocol from an older one. Each host's chain goes on from its last batch.
//
// Up to protocol 13 a connection's receiver billed it. Its opener now does, and may be upgraded first, so what such agents have yet
// to tell could be billed twice. Their chains get a name that no agent has, and so a gap in place of those bytes.
func (r *Registry) openAccounts(now coflow.Time, from compat.Protocol) {
	batches := r.lastBatches()
	for _, h := range r.setup.Hosts {
		b, hasBatch := batches[h.ID]
		start, hasStarted := r.starts[h.ID]
		last := hostAccount{AccountName: wire.AccountName{Agent: b.Incarnation, Number: b.Number}, host: h.ID, closed: true, covered: DayOf(now)}
		switch {
		case !hasBatch && !hasStarted:
			continue
		case from < firstWithAccounts-1:
			last.AccountName = wire.AccountName{Agent: math.MaxUint64, Number: 1}
		case !hasBatch:
			last.Agent = start.Incarnation
		}
		r.accounts[h.ID] = last
	}
	r.usedBatches = nil
}

// Use adds bytes that belong to no registered coflow.
type Use []Used

// Used is what one application has had delivered since the last Use.
type Used struct {
	Tenant      coflow.Tenant
	Application string
	Bytes       coflow.Bytes
}

func (all Use) apply(r *Registry, now coflow.Time) (Coflow, error) {
	for _, u := range all {
		r.charge(now, u.Tenant, u.Application, u.Bytes)
	}
	return Coflow{}, nil
}

func encodeUsed(u Used) *storev1.Used {
	return &storev1.Used{Tenant: uint32(u.Tenant), Application: u.Application, Bytes: int64(u.Bytes)}
}

func decodeUsed(u *storev1.Used) Used {
	return Used{coflow.Tenant(u.Tenant), u.Application, coflow.Bytes(u.Bytes)}
}

// A UsedBatch names what one agent has reported as used.
type UsedBatch struct {
	Host                coflow.Host
	Incarnation, Number uint64
}

// A BatchedUse is a Use that names at least one batch, so that the next leader can tell a repeat.
type BatchedUse struct {
	Use     Use
	Batches []UsedBatch
}

func (u BatchedUse) apply(r *Registry, now coflow.Time) (Coflow, error) {
	last := r.lastBatches()
	if last[u.Batches[0].Host] == u.Batches[0] {
		return Coflow{}, nil
	}
	for _, b := range u.Batches {
		last[b.Host] = b
	}
	maps.DeleteFunc(last, func(h coflow.Host, b UsedBatch) bool {
		_, present := r.setup.Host(h)
		return !present && b != u.Batches[0]
	})
	r.usedBatches = slices.SortedFunc(maps.Values(last), func(a, b UsedBatch) int { return cmp.Compare(a.Host, b.Host) })
	return u.Use.apply(r, now)
}

// lastBatches returns a new map.
func (r *Registry) lastBatches() map[coflow.Host]UsedBatch {
	last := make(map[coflow.Host]UsedBatch, len(r.usedBatches))
	for _, b := range r.usedBatches {
		last[b.Host] = b
	}
	return last
}

func decodeUse(in *storev1.Use) Command {
	use := Use(each(in.GetAll(), decodeUsed))
	if len(in.GetBatches()) == 0 {
		return use
	}
	return BatchedUse{use, each(in.Batches, decodeUsedBatch)}
}

func encodeUsedBatch(b UsedBatch) *storev1.UsedBatch {
	return &storev1.UsedBatch{Host: uint32(b.Host), Incarnation: b.Incarnation, Number: b.Number}
}

func decodeUsedBatch(b *storev1.UsedBatch) UsedBatch {
	return UsedBatch{coflow.Host(b.Host), b.Incarnation, b.Number}
}
