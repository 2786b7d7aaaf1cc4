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
	p := w.scribe.Write(w.time(), records, true)
	w.all = append(w.all, p.Records...)
	s.Offer(p)
	w.awaitDrained(s)
}

func (w *world) amend(s *Store, all ...*Record) {
	records, err := s.Amend(w.Context(), all, w.scribe.Unwritten())
	if err != nil {
		w.Fatal(err)
	}
	w.write(s, records...)
}

func (w *world) found(s *Store, q Query) []*Record { return w.list(s, q, maxAmended).Records }

func (w *world) expectGapAt(s *Store, at coflow.Time) {
	gaps := gapsOf(s.view().spans(), w.scribe.last, dawn, w.time())
	if !slices.ContainsFunc(gaps, func(g Gap) bool { return g.Since <= at && at <= g.Until }) {
		w.Errorf("a lost coflow is in no gap: it ended at %v, and the gaps are %v", at, gaps)
	}
}

// ZC6. The leader's clock for the scribe stands still from its pause on, which the coordinator's tests check.
func TestALeaderThatWakesFromAPauseLeavesItsOwnGap(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s)
	paused, lostAt := w.scribe, w.time() // The leader never takes the endings of its last second.
	w.now.Add(int64(2 * time.Second))
	w.scribe = NewScribe(2, lostAt-time.Minute) // The next one's clock is behind.
	w.write(s)
	w.now.Add(int64(time.Minute))
	s.Offer(paused.Write(lostAt+ToldWithin, nil, true))
	w.write(s)
	w.expectGapAt(s, lostAt)
}

// ZO22
func TestALeaderThatWakesFromAPauseLeavesItsSuccessorsGap(t *testing.T) {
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

// ZC7
func TestASearchForOneOfManyRunsFindsItsSumOrNamesAGap(t *testing.T) {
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

// ZC7
func TestASearchForARunInAMixedSumNamesAGap(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	var records []*Record
	for range tenantBurst { // They leave the tenant no record for further sums.
		records = append(records, w.ended("etl/large/run/stage", coflow.GB))
		records[len(records)-1].Waited = 1
	}
	const runs = 3 * maxSums
	for i := range runs {
		r := w.ended(fmt.Sprintf("etl/app-%d/run-%d/stage-0", i, i), 1)
		r.Application = fmt.Sprint("etl/app-", i)
		records = append(records, r)
	}
	w.write(s, records...)
	w.now.Add(int64(24 * time.Hour)) // The next parcel has the file sealed.
	w.write(s)
	var found int
	for i := range runs {
		page := w.list(s, Query{Tenant: "etl", Application: fmt.Sprint("run-", i)}, 100)
		found += len(page.Records)
		if len(page.Records) == 0 && !page.IsMixed || len(page.Gaps) == 0 && page.IsMixed {
			t.Errorf("run %d has neither a sum nor a gap", i)
		}
	}
	if other := w.list(s, Query{Tenant: "ads", Application: "run-1"}, 100); found != maxSums || len(other.Gaps) > 0 {
		t.Errorf("%d runs have sums, and another tenant has the gaps %v", found, other.Gaps)
	}
}

// ZR8
func TestAFinalRecordKeepsItsTimesWhenTheOldLeaderReturns(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	original := w.ended("q", coflow.GB)
	remade := proto.CloneOf(original)
	original.Waited, remade.Recovered, remade.Late = int64(time.Second/2), true, true
	withheld := w.scribe.Write(w.time(), []*Record{original}, true)
	w.scribe = NewScribe(2, w.time())
	w.write(s, remade)
	before := w.found(s, Query{})[0]
	copied := w.scribe.Unwritten()
	copied.CopiedAt = w.time() + time.Second
	if got := s.Search(t.Context(), Query{}, Place{}, 1, copied).Records[0]; IsProvisional(got) {
		t.Errorf("no member has a better record, and %v is still provisional", got)
	}
	s.Offer(withheld)
	w.awaitDrained(s)
	if after := w.found(s, Query{})[0]; !IsProvisional(before) && after.Waited != before.Waited {
		t.Errorf("a final record has changed from %v to %v", before, after)
	}
}

func TestAFinalRecordKeepsItsTimesWhenTheOldLeaderReturnsLate(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "ZR8", Symptom: "a final record has changed"}) {
		return
	}
	w := newWorld(t)
	s := w.open(Config{})
	original := w.ended("q", coflow.GB)
	remade := proto.CloneOf(original)
	original.Waited, remade.Recovered, remade.Late = int64(time.Second/2), true, true
	withheld := w.scribe.Write(w.time(), []*Record{original}, true)
	w.scribe = NewScribe(2, w.time())
	w.write(s, remade)
	w.now.Add(int64(awaitedFor))
	w.write(s)
	before := w.found(s, Query{})[0]
	s.Offer(withheld)
	w.awaitDrained(s)
	if after := w.found(s, Query{})[0]; !IsProvisional(before) && after.Waited != before.Waited {
		t.Errorf("a final record has changed from %v to %v", before, after)
	}
}

// LG2
func TestACoflowThatTurnsOutLargeLeavesAFullSum(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	var records []*Record
	for range maxMembers + 1 {
		r := w.ended("q", 1)
		r.BytesAreLowerBound = true
		records = append(records, r)
	}
	w.write(s, records...) // That leaves them in the order in which they were summed.
	was := records[maxMembers]
	is := proto.CloneOf(was)
	is.Bytes = int64(coflow.GB)
	w.amend(s, is)
	var sum Sum
	for _, r := range w.found(s, Query{}) {
		sum.Add(r)
	}
	if sum.Coflows != len(records) {
		t.Errorf("the history has %d coflows, of %d", sum.Coflows, len(records))
	}
}

// LG3
func TestARenamedCoflowIsNotFoundByItsOldName(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	was := w.ended("ticket-1", coflow.GB)
	w.write(s, was)
	is := proto.CloneOf(was)
	is.Name = "nightly"
	w.amend(s, is)
	if got := w.found(s, Query{Name: is.Name}); len(got) != 1 {
		t.Fatalf("the new name gives %v", got)
	}
	if got := w.found(s, Query{Name: was.Name}); len(got) > 0 {
		t.Errorf("the old name finds %v", got)
	}
}

// ZW10
func TestASparkApplicationIsFoundByANameWithASpace(t *testing.T) {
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

// ZG11
func TestOneTenantsRecordsDoNotPushOutAnothers(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{MaxBytes: coflow.MB})
	w.write(s, w.ended("nightly", coflow.GB))
	w.flood(s, 50)
	w.await("the store to keep to its size", func() bool { return s.Stats().Bytes <= s.MaxBytes })
	if got := w.found(s, Query{Tenant: "etl"}); len(got) != 1 {
		t.Errorf("the quiet tenant has %d records", len(got))
	}
	s.Close()
	<-s.done
	s = w.open(s.Config)
	w.expect(w.list(s, Query{Tenant: "etl"}, 100), Query{Tenant: "etl"})
	got := w.list(s, Query{}, 1000)
	if lacking := w.expectHonesty(got); lacking == 0 || !got.IsFull || len(s.view().segments) > 4 {
		t.Errorf("it lacks %d records, says %+v, and has %d files", lacking, got.Gaps, len(s.view().segments))
	}
	other := w.open(Config{})
	w.copyAll(other, s)
	w.expectHonesty(w.list(other, Query{}, 1000))
}

// ZG6
func TestASearchByApplicationDoesNotReadOtherTenantsRecords(t *testing.T) {
	w := newWorld(t)
	s := w.open(Config{})
	w.write(s, w.ended("spark/nightly/run-1", coflow.GB))
	w.flood(s, 20)
	w.now.Add(int64(24 * time.Hour)) // The next parcel has the file sealed.
	w.write(s)
	pagesRead := func(q Query) (pages int64) {
		one := search{Query: q, below: Place{int64(coflow.Never), 0}, limit: 100}
		err := s.use(t.Context(), s.view().segments[0].of, func(f *file, _ bool) (err error) {
			if err = one.file(t.Context(), f, s.view().segments[0], 0, coflow.Never); err == nil {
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
