package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A coflow's count may rise, and an adopted one may get its name, at any time after its record was made. Parcels never change, so
// the leader then writes a late record. It asks the store only to spare it what it has already. No answer depends on the store
// being whole at that moment; see late.go.

// maxAmended bounds the records that are read for some amendments. It is several times a tenant's burst.
const maxAmended = 5 * tenantBurst

var errTooMany = errors.New("too many records to read at once")

// Amend takes coflows of one tenant as the log has them now, which should have ended within some seconds. Those that are Late
// have had another name. It returns the late records that the history needs, for Scribe.Write.
func (s *Store) Amend(ctx context.Context, all []*Record, own Unwritten) (late []*Record, err error) {
	owner := ownerOf(all[0])
	q := Query{Owner: &owner, Since: coflow.Never}
	for _, is := range all {
		q.Since, q.Until = min(q.Since, coflow.Time(is.EndedAt)), max(q.Until, coflow.Time(is.BeganAt))
	}
	page := s.All(ctx, q, maxAmended, own)
	if page.Problem != nil || page.IsCut {
		return nil, cmp.Or(page.Problem, errTooMany)
	}
	has := holdingsOf(page.Records)
	var risen []member
	for _, is := range all {
		was, isHeld := has.byID[is.Id]
		switch {
		case coflow.Time(is.EndedAt) < s.Now()-s.KeepFor:
		case isHeld && was.in.Id != 0:
			late = appendIfNew(late, was.in, is)
		case isHeld && leavesSum(was, is), !isHeld && (is.Late || Matters(is)) && !has.mayHaveUnlisted(coflow.Tenant(is.TenantNumber), coflow.Time(is.EndedAt)):
			is.Late, is.Recovered = true, true
			late = append(late, is)
		case is.Bytes > was.bytes: // A sum that is not held may still come.
			risen = append(risen, member{is.Id, is.Bytes})
		}
	}
	for members := range slices.Chunk(risen, maxMembers) {
		r := &Record{Late: true, BeganAt: int64(q.Since), EndedAt: int64(q.Since)}
		owner.sign(r)
		setMembers(r, members)
		late = append(late, r)
	}
	return late, nil
}

// Rename is Amend for an adopted coflow that the log has forgotten. Only its ID, its tenant and its names are known.
func (s *Store) Rename(ctx context.Context, is *Record, own Unwritten) (late []*Record, err error) {
	page := s.All(ctx, Query{Owner: new(ownerOf(is)), ID: coflow.ID(is.Id)}, 1, own)
	if len(page.Records) == 0 || !isAdopted(page.Records[0]) {
		return nil, page.Problem
	}
	is.BytesAreLowerBound = page.Records[0].BytesAreLowerBound
	return appendIfNew(nil, page.Records[0], is), nil
}

// leavesSum reports whether a summed coflow has turned out large, or of another application.
func leavesSum(was holding, is *Record) bool {
	isOfSum := was.in.Application == is.Application || was.in.Name == Others
	return !isOfSum || IsLarge(coflow.Bytes(is.Bytes)) && !IsLarge(coflow.Bytes(was.bytes))
}

// appendIfNew keeps the times of the old record, which only its leader knew. A count falls only if a restore has lost its bytes.
func appendIfNew(late []*Record, old, is *Record) []*Record {
	r := proto.CloneOf(old)
	if !isAdopted(is) {
		r.Name, r.Application, r.Job = is.Name, is.Application, is.Job
	}
	if is.Bytes >= old.Bytes {
		r.Bytes, r.BytesAreLowerBound = is.Bytes, is.BytesAreLowerBound
	}
	if proto.Equal(r, old) {
		return late
	}
	r.Late = true
	return append(late, r)
}

// A holding is the record or the sum that has a coflow, and the bytes that it has of it.
type holding struct {
	in    *Record
	bytes int64
}

// holdings say which coflows some records have.
type holdings struct {
	byID     map[uint64]holding
	unlisted []*Record
}

func holdingsOf(records []*Record) holdings {
	h := holdings{byID: map[uint64]holding{}}
	for _, r := range records {
		for m := range coflowsOf(r) {
			h.byID[m.id] = holding{r, m.bytes}
		}
		if isUnlisted(r) && (r.Crowded || r.BytesAreLowerBound || r.Application == "") { // The last may have adopted ones.
			h.unlisted = append(h.unlisted, r)
		}
	}
	return h
}

// mayHaveUnlisted reports whether a coflow that matters may be in an earlier release's sum. A record would then count it twice.
func (h holdings) mayHaveUnlisted(tenant coflow.Tenant, endedAt coflow.Time) bool {
	return slices.ContainsFunc(h.unlisted, func(sum *Record) bool {
		return coflow.Tenant(sum.TenantNumber) == tenant && sum.BeganAt <= int64(endedAt) && int64(endedAt) <= sum.EndedAt
	})
}
