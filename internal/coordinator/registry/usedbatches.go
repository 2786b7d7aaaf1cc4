package registry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A UsedBatch names what one agent has reported as used, and repeats until the log has it.
type UsedBatch struct {
	Host                coflow.Host
	Incarnation, Number uint64
}

// A BatchedUse is a Use that names at least one batch, so that the next leader can tell a repeat. It may itself be proposed
// again, until the next one is.
type BatchedUse struct {
	Use     Use
	Batches []UsedBatch
}

func (u BatchedUse) apply(r *Registry, now coflow.Time) (Coflow, error) {
	last := r.UsedBatches()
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

// UsedBatches returns each host's last, in a new map.
func (r *Registry) UsedBatches() map[coflow.Host]UsedBatch {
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
