package history

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

var amendedStories = flag.Uint64("stories", 6, "how many seeded stories of amendments to play")

// A story has leaders that die or are cut off with parcels that nobody has yet, and whose parcels come at any later time.
type story struct {
	*world
	store    *Store
	log      []*Record // as the registry has them
	withheld []*Parcel
	isCutOff bool
}

func (s *story) write(final bool, records ...*Record) {
	s.now.Add(int64(time.Second))
	if p := s.scribe.Write(s.time(), records, final); p != nil && s.isCutOff {
		s.withheld = append(s.withheld, p)
	} else if p != nil {
		s.store.Offer(p)
	}
}

func (s *story) amend(r *Record, isRenamed bool) {
	is := proto.CloneOf(r)
	is.Late = isRenamed
	late, err := s.store.Amend(s.Context(), []*Record{is}, s.scribe.Unwritten())
	if err != nil {
		s.Fatal(err)
	}
	s.write(false, late...)
}

func (s *story) failOver(term uint64) {
	s.write(true)
	s.scribe, s.isCutOff = NewScribe(term, s.time()), false
	s.write(true)
	for _, r := range s.log {
		s.amend(r, false)
	}
}

func (s *story) list() (sum Sum, byID map[uint64]holding) {
	page := s.world.list(s.store, Query{}, 1+s.draw.IntN(20))
	for _, r := range page.Records {
		sum.Add(r)
	}
	byID = holdingsOf(page.Records).byID
	if sum.Coflows != len(byID) {
		s.Fatalf("%d coflows count as %d", len(byID), sum.Coflows)
	}
	return sum, byID
}

// ZC5, ZC11, XJ1, XJ2, XJ4 and XJ5. Counts rise and names change at random, and a leader may die before it has followed a count.
func TestEveryEndingIsInOneRecordOrSumWithItsFinalCountAndName(t *testing.T) {
	for seed := range *amendedStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &story{world: newWorld(t)}
			s.draw, s.store = rand.New(rand.NewPCG(seed, 70)), s.open(Config{KeepFor: 4 * time.Hour}) // So it seals some files.
			term := uint64(1)
			for len(s.log) < 40 {
				switch roll := s.draw.IntN(24); {
				case roll < 9 || len(s.log) == 0:
					r := s.ended("etl/nightly/run-1/stage", coflow.Bytes(s.draw.IntN(1000)))
					r.BeganAt, r.BytesAreLowerBound = r.BeganAt-s.draw.Int64N(5)*int64(time.Second), true
					if s.draw.IntN(4) == 0 {
						r.Name = fmt.Sprint("ticket-", r.Id)
					}
					s.log = append(s.log, r)
					s.write(false, proto.CloneOf(r))
				case roll < 19:
					r := s.log[s.draw.IntN(len(s.log))]
					r.Bytes += s.draw.Int64N(int64(tinyBytes) * 3 / 2)
					if roll > 9 {
						isRenamed := isAdopted(r) && s.draw.IntN(2) == 0
						if isRenamed {
							r.Name = "etl/nightly/run-1/stage"
						}
						s.amend(r, isRenamed)
						break
					}
					fallthrough
				case roll < 20:
					term++
					s.failOver(term)
				case roll < 22:
					s.isCutOff = true
				case len(s.withheld) > 0:
					i := s.draw.IntN(len(s.withheld))
					s.store.Offer(s.withheld[i])
					s.withheld = slices.Delete(s.withheld, i, i+1)
					s.list()
				}
			}
			s.failOver(term + 1)
			for _, p := range s.withheld {
				s.store.Offer(p)
			}
			s.write(true)
			s.awaitDrained(s.store)

			var want Sum
			got, byID := s.list()
			for _, r := range s.log {
				want.Add(r)
				if has := byID[r.Id]; has.bytes != r.Bytes || (Matters(r) || has.in.GetId() != 0) && has.in.GetName() != r.Name {
					t.Errorf("%v is in %v", r, has.in)
				}
			}
			if got.Coflows != want.Coflows || got.Bytes != want.Bytes {
				t.Errorf("the history has %d coflows and %d bytes, of %d and %d", got.Coflows, got.Bytes, want.Coflows, want.Bytes)
			}
		})
	}
}

// XJ3
func TestAForgottenCoflowStillGetsItsName(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s, w.ended("ticket-1", 5))
	for _, name := range []string{"etl/nightly/run-1/stage", "etl/other/run-1/stage"} { // Only the first name counts.
		late, err := s.Rename(t.Context(), &Record{Id: 1, Tenant: "etl", Name: name}, w.scribe.Unwritten())
		if err != nil {
			t.Fatal(err)
		}
		w.write(s, late...)
		if got := w.found(s, Query{Application: "nightly"}); len(got) != 1 || got[0].Bytes != 5 {
			t.Errorf("its application has %v", got)
		}
	}
}

// The last leader has died between a count's rise and its amendment.
func TestARecheckGivesARecordToALargeCoflowThatWasSummed(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	r := &Record{Id: 1, Tenant: "t", Name: "q", State: uint32(coflow.Complete), BeganAt: int64(dawn), EndedAt: int64(dawn), BytesAreLowerBound: true}
	s.Offer(w.scribe.Write(w.time(), []*Record{proto.CloneOf(r)}, true))
	w.now.Add(int64(time.Minute))
	r.Bytes = int64(coflow.GB)
	for _, want := range []int{1, 0} {
		is := proto.CloneOf(r)
		records, err := s.Amend(t.Context(), []*Record{is}, w.scribe.Unwritten())
		if err != nil || len(records) != want {
			t.Fatalf("a recheck gives %v, %v", records, err)
		}
		s.Offer(w.scribe.Write(w.time(), records, true))
	}
	if page := s.All(t.Context(), Query{}, 10, w.scribe.Unwritten()); len(page.Records) != 1 || page.Records[0].Bytes != r.Bytes {
		t.Errorf("the history has %v", page.Records)
	}
}
