package history

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A coflow's count may rise, and an adopted one may get its name, at any time after its record was made. Parcels never change, so a
// later one then has a revision, which takes the place of the earlier record in every answer. The store is asked what that was, so
// any leader can revise what any other has written.

const (
	// maxAmended bounds the records that are read for some amendments. It is several times a tenant's burst.
	maxAmended = 5 * tenantBurst
	// A sum lists up to so many of its coflows that may still change. A further one that turns out large stays in it, beside its record.
	maxInDoubt = 1024
)

var errTooMany = errors.New("too many records to read at once")

// An Amendment is a coflow as the history was last told of it, and as it is now. In a recheck both are one record.
type Amendment struct{ Was, Is *Record }

// Amend takes amendments of one tenant's coflows, which should have ended within some seconds. It returns the records for Scribe.Write.
// The amendments that are left are of open sums, and waitsForSums says that they should not wait for those to close by themselves.
func (s *Store) Amend(ctx context.Context, all []Amendment, own Unwritten) (records []*Record, left []Amendment, waitsForSums bool, err error) {
	q := Query{Owner: new(ownerOf(all[0].Is)), Since: coflow.Never}
	for _, a := range all {
		q.Since, q.Until = min(q.Since, coflow.Time(a.Is.EndedAt)), max(q.Until, coflow.Time(a.Is.BeganAt))
	}
	page := s.All(ctx, q, maxAmended, own)
	if page.Problem != nil || page.IsCut {
		return nil, nil, false, cmp.Or(page.Problem, errTooMany)
	}
	byID, sumOf := map[uint64]*Record{}, map[uint64]*Record{}
	var sums []*Record
	for _, r := range page.Records {
		if r.Id != 0 && !r.Inferred {
			byID[r.Id] = r
		} else if len(r.InDoubt) > 0 {
			sums = append(sums, proto.CloneOf(r))
			for _, id := range inDoubt(r) {
				sumOf[id] = sums[len(sums)-1]
			}
		}
	}
	revised := map[*Record]bool{}
	for _, a := range all {
		switch r, sum := byID[a.Is.Id], sumOf[a.Is.Id]; {
		case r != nil:
			records = appendRevision(records, r, a.Is)
		case sum == nil && a.isRecheck():
		case sum == nil:
			a.Is.Recovered = true
			records = append(records, a.Is)
		case IsProvisional(sum):
			left, waitsForSums = append(left, a), waitsForSums || !a.staysIn(sum)
		case a.staysIn(sum):
			sum.Bytes += a.Is.Bytes - a.Was.Bytes
			revised[sum] = revised[sum] || a.Is.Bytes != a.Was.Bytes
		default:
			takeOut(sum, a.Was)
			records, revised[sum] = append(records, a.Is), true
		}
	}
	for _, sum := range sums {
		if revised[sum] {
			sum.Revises = cmp.Or(sum.Revises, sum.Stamp)
			records = append(records, sum)
		}
	}
	return records, left, waitsForSums, nil
}

func (a Amendment) isRecheck() bool { return a.Was == a.Is }

func (a Amendment) staysIn(sum *Record) bool {
	isOfRun := sum.Application == a.Is.Application || sum.Name == Others
	return isOfRun && (!Matters(a.Is) || sum.Crowded && Matters(a.Was))
}

// appendRevision keeps the times of the old record, which only its leader knew. A count falls only if a restore has lost its bytes.
func appendRevision(records []*Record, old, is *Record) []*Record {
	if old.Bytes > is.Bytes || old.Name == is.Name && old.Bytes == is.Bytes && old.BytesAreLowerBound == is.BytesAreLowerBound {
		return records
	}
	r := proto.CloneOf(old)
	r.Name, r.Application, r.Job, r.Bytes, r.BytesAreLowerBound = is.Name, is.Application, is.Job, is.Bytes, is.BytesAreLowerBound
	r.Revises = cmp.Or(r.Revises, r.Stamp)
	return append(records, r)
}

// mayChange reports whether a coflow's count may rise, or it has yet to get its own name.
func mayChange(r *Record) bool {
	return !r.Inferred && (r.BytesAreLowerBound || r.Application == "" && strings.Contains(r.Name, "ticket-"))
}

// inDoubt returns the IDs that a sum lists.
func inDoubt(sum *Record) (ids []uint64) {
	var id uint64
	for _, step := range sum.InDoubt {
		id += uint64(step)
		ids = append(ids, id)
	}
	return ids
}

// idSteps is a list of IDs in the form of Record.InDoubt.
type idSteps struct {
	steps []int64
	last  uint64
}

func (l *idSteps) add(id uint64) { l.steps, l.last = append(l.steps, int64(id-l.last)), id }

// After a recheck, takeOut may take too many bytes out of a lower bound, which leaves it true. The coflow's wait stays, since it is under tinyWait.
func takeOut(sum, r *Record) {
	var others idSteps
	for _, id := range inDoubt(sum) {
		if id != r.Id {
			others.add(id)
		}
	}
	sum.Summed, sum.InDoubt = sum.Summed-1, others.steps
	bytes := r.Bytes
	if !sum.Crowded {
		bytes = min(bytes, int64(tinyBytes))
	}
	sum.Bytes = max(sum.Bytes-bytes, 0)
	sum.Queued = max(sum.Queued-r.Queued, 0)
	sum.SummedTime = max(sum.SummedTime-int64(Took(r)), sum.Queued+sum.Alone+sum.Waited)
}

// isEmptied reports whether a record only revises a sum of which no coflow is left.
func isEmptied(r *Record) bool { return r.Revises != 0 && r.Id == 0 && r.Summed == 0 }
