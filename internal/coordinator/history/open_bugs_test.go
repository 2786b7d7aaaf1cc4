package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// ended returns the record of a coflow of the tenant etl that ends now.
func (w *world) ended(name string, bytes coflow.Bytes) *Record {
	w.lastID++
	return &Record{
		Id: w.lastID, Tenant: "etl", Name: name, State: uint32(coflow.Complete),
		BeganAt: int64(w.time() - time.Second), EndedAt: int64(w.time()), Bytes: int64(bytes),
	}
}

// write lets a second pass, and stores records with no sum left open.
func (w *world) write(s *Store, records ...*Record) {
	w.now.Add(int64(time.Second))
	s.Offer(w.scribe.Write(w.time(), records, true))
	w.awaitDrained(s)
}

func (w *world) amend(s *Store, was, is *Record) {
	records, _, _, err := s.Amend(w.Context(), []Amendment{{was, is}}, w.scribe.Unwritten())
	if err != nil {
		w.Fatal(err)
	}
	w.write(s, records...)
}

// found reads the store's files with no limit of time, so that a busy machine cannot change the answer.
func (w *world) found(s *Store, q Query) []*Record {
	all := search{Query: q, below: Place{int64(coflow.Never), 0}, limit: maxAmended}
	for _, seg := range s.view().segments {
		if err := s.use(w.Context(), seg.of, func(f *file, sealed bool) error { return all.file(w.Context(), f, sealed, 0, coflow.Never) }); err != nil {
			w.Fatal(err)
		}
	}
	return slices.DeleteFunc(inOrder(all.records), isEmptied)
}

func (w *world) expectGapAt(s *Store, at coflow.Time) {
	gaps := gapsOf(s.view().spans(), w.scribe.last, dawn, w.time())
	if !slices.ContainsFunc(gaps, func(g Gap) bool { return g.Since <= at && at <= g.Until }) {
		w.Errorf("a lost coflow is in no gap: it ended at %v, and the gaps are %v", at, gaps)
	}
}

func TestALeaderThatWakesFromAPauseLeavesItsOwnGap(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZC6", Symptom: "a lost coflow is in no gap"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s)
	paused, lostAt := w.scribe, w.time() // The leader never takes the endings of its last second.
	w.now.Add(int64(2 * time.Second))
	w.scribe = NewScribe(2, w.time())
	w.write(s)
	w.now.Add(int64(time.Minute))
	s.Offer(paused.Write(w.time(), nil, true))
	w.write(s)
	w.expectGapAt(s, lostAt)
}

func TestALeaderThatWakesFromAPauseLeavesItsSuccessorsGap(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZO22", Symptom: "a lost coflow is in no gap"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s)
	paused := w.scribe
	w.scribe = NewScribe(2, w.time())
	w.write(s)
	lostAt := w.time()
	w.scribe.Write(lostAt, []*Record{w.ended("tiny", 1)}, false) // The successor dies with this sum open.
	w.now.Add(int64(2 * time.Second))
	w.scribe = NewScribe(3, w.time())
	w.write(s)
	w.now.Add(int64(time.Minute))
	s.Offer(paused.Write(w.time(), nil, true))
	w.write(s)
	w.expectGapAt(s, lostAt)
}

func TestASearchForOneOfManyRunsFindsItsSumOrNamesAGap(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZC7", Symptom: "runs have neither a sum nor a gap"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	var runs []string
	var records []*Record
	for i := range maxSums + 8 {
		runs = append(runs, fmt.Sprint("run-", i))
		r := w.ended("etl/nightly/"+runs[i]+"/stage-0", 1)
		r.Application = "etl/nightly"
		records = append(records, r)
	}
	w.write(s, records...)
	silent := slices.DeleteFunc(runs, func(run string) bool {
		page := w.list(s, Query{Application: run}, 100)
		return len(page.Records)+len(page.Gaps) > 0
	})
	if len(silent) > 0 {
		t.Errorf("%d runs have neither a sum nor a gap", len(silent))
	}
}

func TestAFinalRecordKeepsItsTimesWhenTheOldLeaderReturns(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZR8", Symptom: "a final record has changed"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	original := w.ended("q", coflow.GB)
	remade := proto.CloneOf(original)
	original.Waited, remade.Recovered = int64(time.Second/2), true
	withheld := w.scribe.Write(w.time(), []*Record{original}, true)
	w.scribe = NewScribe(2, w.time())
	w.write(s, remade)
	before := w.found(s, Query{})[0]
	s.Offer(withheld)
	w.awaitDrained(s)
	if after := w.found(s, Query{})[0]; !IsProvisional(before) && after.Waited != before.Waited {
		t.Errorf("a final record has changed from %v to %v", before, after)
	}
}

func TestACoflowThatTurnsOutLargeLeavesAFullSum(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "LG2", Symptom: "the history has 1026 coflows"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	var records []*Record
	for range maxInDoubt + 1 {
		r := w.ended("q", 1)
		r.BytesAreLowerBound = true
		records = append(records, r)
	}
	w.write(s, records...) // That leaves them in the order in which they were summed.
	was := records[maxInDoubt]
	is := proto.CloneOf(was)
	is.Bytes = int64(coflow.GB)
	w.amend(s, was, is)
	var sum Sum
	for _, r := range w.found(s, Query{}) {
		sum.Add(r)
	}
	if sum.Coflows != len(records) {
		t.Errorf("the history has %d coflows, of %d", sum.Coflows, len(records))
	}
}

func TestARenamedCoflowIsNotFoundByItsOldName(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "LG3", Symptom: "the old name finds"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	was := w.ended("ticket-1", coflow.GB)
	w.write(s, was)
	is := proto.CloneOf(was)
	is.Name = "nightly"
	w.amend(s, was, is)
	if got := w.found(s, Query{Name: is.Name}); len(got) != 1 {
		t.Fatalf("the new name gives %v", got)
	}
	if got := w.found(s, Query{Name: was.Name}); len(got) > 0 {
		t.Errorf("the old name finds %v", got)
	}
}

func TestASparkApplicationIsFoundByANameWithASpace(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZW10", Symptom: "its own name finds 0 records"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s, w.ended("spark/Nightly-ETL/app-7-9f3a/alice/query-1/stage-0.0", coflow.GB)) // The plugin spells it so.
	if got := w.found(s, Query{Application: "Nightly ETL"}); len(got) != 1 {
		t.Errorf("its own name finds %d records", len(got))
	}
}

// flood stores so many hundreds of records of the tenant ads.
func (w *world) flood(s *Store, hundreds int) {
	for range hundreds {
		var records []*Record
		for range 100 {
			r := w.ended(fmt.Sprintf("spark/clicks/%0200d", w.lastID), coflow.GB)
			r.Tenant, r.TenantNumber = "ads", 1
			records = append(records, r)
		}
		w.write(s, records...)
	}
}

func TestOneTenantsRecordsDoNotPushOutAnothers(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZG11", Symptom: "the quiet tenant has 0 records"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{MaxBytes: coflow.MB})
	w.write(s, w.ended("nightly", coflow.GB))
	w.flood(s, 50)
	w.await("the store to keep to its size", func() bool { return s.Stats().Bytes <= s.MaxBytes })
	if got := w.found(s, Query{Tenant: "etl"}); len(got) != 1 {
		t.Errorf("the quiet tenant has %d records", len(got))
	}
}

func TestASearchByApplicationDoesNotReadOtherTenantsRecords(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZG6", Symptom: "pages with the application"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s, w.ended("spark/nightly/run-1", coflow.GB))
	w.flood(s, 20)
	w.now.Add(int64(24 * time.Hour)) // The next parcel has the file sealed.
	w.write(s)
	pagesRead := func(q Query) (pages int64) {
		one := search{Query: q, below: Place{int64(coflow.Never), 0}, limit: 100}
		err := s.use(t.Context(), s.view().segments[0].of, func(f *file, sealed bool) (err error) {
			if err = one.file(t.Context(), f, sealed, 0, coflow.Never); err == nil {
				pages, _, err = f.Status(sqlite3.DBSTATUS_CACHE_MISS, false)
			}
			return err
		})
		if err != nil || len(one.records) != 1 {
			t.Fatalf("%+v finds %d records: %v", q, len(one.records), err)
		}
		return pages
	}
	if with, without := pagesRead(Query{Tenant: "etl", Application: "spark"}), pagesRead(Query{Tenant: "etl"}); with > 5*without {
		t.Errorf("the search reads %d pages with the application, and %d without", with, without)
	}
}
