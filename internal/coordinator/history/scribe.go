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

	// A tenant gets so many records a second, after a burst. Beyond that, the coflows that have waited least are summed as tiny ones are.
	tenantRate, tenantBurst = 50, 10_000

	// Sums get their stamps once in sumPeriod. In that time a tenant has one for each run of an application. Beyond maxSums each
	// takes one of its records. With none left it has one for each application, and after maxSums of those one for all the rest.
	sumPeriod = 10 * time.Second
	maxSums   = 32
	// Others is the name of that last sum, and the last part of the names of the applications' sums.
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
	mixed   int  // how many of those have several runs
	crowded bool // They have coflows that matter.
}

type openSum struct {
	Sum
	members []member
}

func (s *openSum) add(r *Record) {
	s.Add(r)
	if !r.Inferred {
		s.members = append(s.members, member{r.Id, r.Bytes})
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

// Matters reports whether a coflow deserves a record of its own. One that has yet to get its name belongs in no sum.
func Matters(r *Record) bool {
	return IsLarge(coflow.Bytes(r.Bytes)) || r.Queued+r.Waited >= int64(tinyWait) || hasFailed(r) || isAdopted(r)
}

// IsLarge reports whether a coflow matters by its bytes alone.
func IsLarge(n coflow.Bytes) bool { return n >= tinyBytes }

func hasFailed(r *Record) bool { return !coflow.State(r.State).Finished() }

// Write takes over the records of the coflows that have ended since its last call. It returns the next parcel, or nil if that
// can wait. The final parcel leaves no sum open. The parcel's span vouches for the time before now, so the caller must still have
// led at that time, and must keep to ToldWithin.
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
		if r.Late || Matters(r) && a.canSpend() {
			a.spent = min(a.spent+1, tenantBurst)
			own = append(own, r)
			continue
		}
		key := a.sumFor(r)
		a.sums[key].add(r)
		a.crowded = a.crowded || Matters(r)
		if len(a.sums[key].members) == maxMembers {
			own, a.sums[key] = append(own, a.recordOf(ownerOf(r), key)), new(openSum)
		}
	}
	if final || now-s.summedAt >= sumPeriod {
		own, s.summedAt = append(own, s.OpenSums()...), now
		maps.DeleteFunc(s.tenants, func(_ Owner, a *account) bool {
			clear(a.sums)
			a.mixed, a.crowded = 0, false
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

func (a *account) canSpend() bool { return a.spent+1 <= tenantBurst }

// sumFor opens a coflow's sum if need be.
func (a *account) sumFor(r *Record) sumKey {
	key := sumKey{cmp.Or(runPathOf(r), r.Application), r.Application, r.Inferred}
	switch {
	case a.sums[key] != nil || len(a.sums) < maxSums:
	case a.canSpend():
		a.spent++
	default:
		if key.name != r.Application {
			key.name = r.Application + "/" + Others
		}
		if a.sums[key] == nil && a.mixed >= maxSums {
			key = sumKey{name: Others, inferred: r.Inferred}
		} else if a.sums[key] == nil {
			a.mixed++
		}
	}
	if a.sums[key] == nil {
		a.sums[key] = new(openSum)
	}
	return key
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
			if sum.Coflows > 0 {
				records = append(records, a.recordOf(owner, key))
			}
		}
	}
	return records
}

func (a *account) recordOf(owner Owner, key sumKey) *Record {
	sum := a.sums[key]
	r := &Record{
		Stamp: 1 + keyOf(fmt.Sprint(owner, key))&(maxOpenStamp-1),
		Name:  key.name, Application: key.application, Inferred: key.inferred, BeganAt: sum.BeganAt, EndedAt: sum.EndedAt,
		Bytes: sum.Bytes, BytesAreLowerBound: sum.BytesAreLowerBound, Summed: uint32(sum.Coflows), SummedTime: int64(sum.Took),
		Queued: int64(sum.Queued), Alone: int64(sum.Alone), Waited: int64(sum.Waited), Ahead: Ahead(sum.Ahead), Crowded: a.crowded,
	}
	owner.sign(r)
	setMembers(r, sum.members)
	return r
}

// IsProvisional reports whether a record has yet to go into a parcel, or a better one may still come from another member.
func IsProvisional(r *Record) bool { return r.Stamp <= maxOpenStamp }

// Unwritten is what a leader knows beyond its store.
type Unwritten struct {
	last    span
	Records []*Record
	// FormedAt is when the cluster was formed, if it is known to have had no coflow before.
	FormedAt coflow.Time
	// CopiedAt is the last time at which every other member had nothing more to give.
	CopiedAt coflow.Time
}

// Unwritten returns the open sums, to which the caller adds the coflows that it has yet to write.
func (s *Scribe) Unwritten() Unwritten { return Unwritten{last: s.last, Records: s.OpenSums()} }
