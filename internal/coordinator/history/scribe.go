package history

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

const (
	// A coflow is tiny if it has neither failed, nor carried so much, nor waited so long.
	tinyBytes = coflow.MB
	tinyWait  = 10 * time.Millisecond

	// A tenant gets so many records a second, after a burst. So its flood cannot push the others' week out of the store.
	// Beyond that, the coflows that have waited least are summed as tiny ones are.
	tenantRate, tenantBurst = 50, 10_000

	// Sums get their stamps once in sumPeriod. In that time a tenant has one for each run of an application, beyond maxSums one
	// for each application, and beyond twice as many one for all the rest.
	sumPeriod = 10 * time.Second
	maxSums   = 32
	// Others is the name of that last sum.
	Others = "(others)"

	// Each stream's stamps have their own remainder by stampStep, so that no two leaders use the same.
	stampStep = 1024
	// An open sum has a stamp from the first seconds of 1970.
	maxOpenStamp = 1 << 31
)

// A Parcel has all the records of one span.
type Parcel = storev1.HistoryParcel

// A Scribe turns one leader's ended coflows into a stream of parcels. It is not safe for concurrent use.
type Scribe struct {
	last     span
	term     uint64
	summedAt coflow.Time
	tenants  map[Owner]*account
}

type account struct {
	spent   float64 // records, less what its rate has made up for
	spentAt coflow.Time
	sums    map[sumKey]*openSum
	crowded bool // They have coflows that matter.
}

type openSum struct {
	Sum
	inDoubt idSteps
}

func (s *openSum) add(r *Record) {
	s.Add(r)
	if mayChange(r) && len(s.inDoubt.steps) < maxInDoubt {
		s.inDoubt.add(r.Id)
	}
}

type sumKey struct {
	name, application string
	inferred          bool
}

// NewScribe begins a stream that will have all the coflows which end from some time on.
func NewScribe(term uint64, since coflow.Time) *Scribe {
	s := &Scribe{term: term, tenants: map[Owner]*account{}}
	s.begin(since)
	return s
}

func (s *Scribe) begin(since coflow.Time) {
	s.last, s.summedAt = span{rand.Uint64()>>12*stampStep + s.term%stampStep, since, since}, 0
}

// Matters reports whether a coflow deserves a record of its own.
func Matters(r *Record) bool {
	return IsLarge(coflow.Bytes(r.Bytes)) || r.Queued+r.Waited >= int64(tinyWait) || hasFailed(r)
}

// IsLarge reports whether a coflow matters by its bytes alone.
func IsLarge(n coflow.Bytes) bool { return n >= tinyBytes }

func hasFailed(r *Record) bool { return !coflow.State(r.State).Finished() }

// Write takes over the records of the coflows that have ended since its last call. It returns the next parcel, or nil if that
// can wait. The final parcel leaves no sum open.
func (s *Scribe) Write(now coflow.Time, ended []*Record, final bool) *Parcel {
	if now < s.last.until-time.Minute { // The clock has been set back.
		s.begin(now)
	}
	slices.SortFunc(ended, func(a, b *Record) int { return cmp.Compare(claim(b), claim(a)) })
	var own []*Record
	for _, r := range ended {
		a := s.tenants[ownerOf(r)]
		if a == nil {
			a = &account{sums: map[sumKey]*openSum{}}
			s.tenants[ownerOf(r)] = a
		}
		a.refill(now)
		if r.Revises != 0 || Matters(r) && a.spent+1 <= tenantBurst {
			a.spent = min(a.spent+1, tenantBurst)
			own = append(own, r)
		} else if !r.Recovered { // The last leader may have summed it.
			a.sumFor(r).add(r)
			a.crowded = a.crowded || Matters(r)
		}
	}
	if final || now-s.summedAt >= sumPeriod {
		own, s.summedAt = append(own, s.OpenSums()...), now
		maps.DeleteFunc(s.tenants, func(_ Owner, a *account) bool {
			clear(a.sums)
			a.crowded = false
			a.refill(now)
			return a.spent == 0
		})
	} else if len(own) == 0 {
		return nil
	}
	stamp := (max(now, s.last.until)/stampStep+1)*stampStep + coflow.Time(s.last.stream%stampStep)
	for _, r := range own {
		r.Stamp, stamp = int64(stamp), stamp+stampStep
	}
	s.last.since, s.last.until = s.last.until, stamp
	return &Parcel{Span: s.last.stored(), Records: own}
}

// CloseSums has the next call of Write leave no sum open.
func (s *Scribe) CloseSums() { s.summedAt = 0 }

// claim is the higher, the more a coflow needs a record of its own.
func claim(r *Record) int64 {
	if hasFailed(r) {
		return r.Queued + r.Waited + int64(time.Hour)
	}
	return r.Queued + r.Waited
}

func (a *account) refill(now coflow.Time) {
	a.spent, a.spentAt = max(a.spent-tenantRate*max(now-a.spentAt, 0).Seconds(), 0), now
}

func (a *account) sumFor(r *Record) *openSum {
	key := sumKey{r.Application, r.Application, r.Inferred}
	if run := runPathOf(r); run != "" && (len(a.sums) < maxSums || a.sums[sumKey{run, r.Application, false}] != nil) {
		key.name = run
	}
	if a.sums[key] == nil && len(a.sums) >= 2*maxSums {
		key = sumKey{name: Others}
	}
	if a.sums[key] == nil {
		a.sums[key] = new(openSum)
	}
	return a.sums[key]
}

// runPathOf returns the first three parts of a registered coflow's name, if it has more.
func runPathOf(r *Record) string {
	parts := partsOf(r.Name)
	if length := len(parts[0]) + len(parts[1]) + len(parts[2]) + 2; !r.Inferred && strings.Count(r.Name, "/") >= 3 {
		return r.Name[:length]
	}
	return ""
}

// OpenSums returns the sums that have yet to go into a parcel. Their stamps only tell them apart.
func (s *Scribe) OpenSums() (records []*Record) {
	for owner, a := range s.tenants {
		for key, sum := range a.sums {
			records = append(records, &Record{
				Stamp:  1 + keyOf(fmt.Sprint(owner, key))&(maxOpenStamp-1),
				Tenant: owner.Name, TenantNumber: uint32(owner.Number), TenantBranch: uint64(owner.Branch),
				Name: key.name, Application: key.application, Inferred: key.inferred, BeganAt: sum.BeganAt, EndedAt: sum.EndedAt,
				Bytes: sum.Bytes, BytesAreLowerBound: sum.BytesAreLowerBound, Summed: uint32(sum.Coflows), SummedTime: int64(sum.Took),
				Queued: int64(sum.Queued), Alone: int64(sum.Alone), Waited: int64(sum.Waited), Ahead: Ahead(sum.Ahead), Crowded: a.crowded,
				InDoubt: slices.Clip(sum.inDoubt.steps),
			})
		}
	}
	return records
}

// IsProvisional reports whether a record has yet to go into a parcel.
func IsProvisional(r *Record) bool { return r.Stamp <= maxOpenStamp }

// Unwritten is what a leader knows beyond its store.
type Unwritten struct {
	last    span
	Records []*Record
}

// Unwritten returns the open sums, to which the caller adds the coflows that it has yet to write.
func (s *Scribe) Unwritten() Unwritten { return Unwritten{s.last, s.OpenSums()} }
