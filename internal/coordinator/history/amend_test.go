package history

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

var amendedStories = flag.Uint64("stories", 6, "how many seeded stories of amendments to play")

// ZC5 and ZC11. Counts rise and names change at random, under several leaders.
func TestEveryEndingIsInOneRecordOrSumWithItsFinalCountAndName(t *testing.T) {
	for seed := range *amendedStories {
		w := newWorld(t)
		w.draw = rand.New(rand.NewPCG(seed, 70))
		s := w.open(Config{})
		write := func(records []*Record, final bool) {
			w.now.Add(int64(time.Second))
			if p := w.scribe.Write(w.time(), records, final); p != nil {
				s.Offer(p)
			}
		}
		var coflows []*Record
		for term := uint64(2); len(coflows) < 60; {
			switch roll := w.draw.IntN(20); {
			case roll < 9 || len(coflows) == 0:
				r := &Record{
					Id: uint64(len(coflows) + 1), Tenant: "t", Name: fmt.Sprint("ticket-", len(coflows)), State: uint32(coflow.Complete),
					BeganAt: int64(w.time() - coflow.Time(w.draw.IntN(5))*time.Second), EndedAt: int64(w.time()), Bytes: w.draw.Int64N(1000), BytesAreLowerBound: true,
				}
				coflows = append(coflows, r)
				write([]*Record{proto.CloneOf(r)}, false)
			case roll < 19:
				r := coflows[w.draw.IntN(len(coflows))]
				was := proto.CloneOf(r)
				r.Bytes += w.draw.Int64N(2 * int64(tinyBytes))
				if w.draw.IntN(2) == 0 {
					r.Name, r.Application = fmt.Sprint("etl/nightly/run-1/", r.Id), "etl/nightly"
				}
				for left := []Amendment{{was, proto.CloneOf(r)}}; len(left) > 0; {
					records, again, _, err := s.Amend(t.Context(), left, w.scribe.Unwritten())
					if err != nil {
						t.Fatal(err)
					}
					left = again
					write(records, len(left) > 0)
				}
			default:
				write(nil, true)
				w.scribe, term = NewScribe(term, w.time()), term+1
				write(nil, true)
			}
		}
		write(nil, true)
		w.awaitDrained(s)

		var got, want Sum
		byID := map[uint64]*Record{}
		for below := (Place{}); ; {
			page := s.Search(t.Context(), Query{}, below, 3, w.scribe.Unwritten())
			for _, r := range page.Records {
				got.Add(r)
				byID[r.Id] = r
			}
			below = page.Next
			if below == (Place{}) {
				break
			}
		}
		for _, r := range coflows {
			want.Add(r)
			if own := byID[r.Id]; Matters(r) && (own.GetName() != r.Name || own.GetBytes() != r.Bytes) {
				t.Errorf("seed %d: %v has the record %v", seed, r, own)
			}
		}
		s.Close()
		if got.Coflows != want.Coflows || got.Bytes != want.Bytes {
			t.Errorf("seed %d: the history has %d coflows and %d bytes, of %d and %d", seed, got.Coflows, got.Bytes, want.Coflows, want.Bytes)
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
	for _, want := range []int{2, 0} {
		is := proto.CloneOf(r)
		records, _, _, err := s.Amend(t.Context(), []Amendment{{is, is}}, w.scribe.Unwritten())
		if err != nil || len(records) != want {
			t.Fatalf("a recheck gives %v, %v", records, err)
		}
		s.Offer(w.scribe.Write(w.time(), records, true))
	}
	if page := s.All(t.Context(), Query{}, 10, w.scribe.Unwritten()); len(page.Records) != 1 || page.Records[0].Bytes != r.Bytes {
		t.Errorf("the history has %v", page.Records)
	}
}
