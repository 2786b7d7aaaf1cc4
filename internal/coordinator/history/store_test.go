package history

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

const dawn = 1_800_000_000 * time.Second

// A world is a clock, and a leader that makes up records by it.
type world struct {
	testing.TB
	now    atomic.Int64
	scribe *Scribe
	draw   *rand.Rand
	lastID uint64
	all    []*Record
}

func newWorld(tb testing.TB) *world {
	w := &world{TB: tb, scribe: NewScribe(1, 0), draw: rand.New(rand.NewPCG(1, 2))}
	w.now.Store(int64(dawn))
	return w
}

func (w *world) time() coflow.Time { return coflow.Time(w.now.Load()) }

func (w *world) open(c Config) *Store {
	if c.Dir == "" {
		c.Dir = w.TempDir()
	}
	c.Log, c.Now = slog.New(slog.DiscardHandler), w.time
	s := Open(c)
	w.Cleanup(func() { s.stop(); <-s.done })
	<-s.loaded
	return s
}

// record has a name like Spark's, or else one of the other kinds. A few tenants and applications are far busier than the rest.
func (w *world) record() *Record {
	w.lastID++
	tenant, app := w.draw.IntN(1+w.draw.IntN(40)), w.draw.IntN(1+w.draw.IntN(30))
	took := time.Duration(w.draw.ExpFloat64() * float64(20*time.Second))
	if w.draw.IntN(5000) == 0 {
		took *= 500
	}
	r := &Record{
		Id: w.lastID, Tenant: fmt.Sprint("team-", tenant), TenantNumber: uint32(tenant), State: uint32(coflow.Complete),
		BeganAt: int64((w.time() - took).Truncate(100 * time.Millisecond)), EndedAt: int64(w.time()), Bytes: 1e9, Alone: int64(took / 4), Waited: int64(took / 4),
		WorstHost: "rack12-h1234", Ahead: []*storev1.HistoryWait{{Tenant: "team-3", Time: int64(took / 8)}, {Tenant: "team-17", Time: int64(took / 16)}},
		Application: fmt.Sprintf("spark/app-%d-%d", tenant, app),
	}
	r.Name = fmt.Sprintf("%s/application_17360_%d%02d%02d-9f3a11c2/alice/query-%d/stage-%d.0", r.Application, w.time()/time.Hour%1000, tenant, app, w.lastID/1000, w.lastID)
	switch w.draw.IntN(200) {
	case 0:
		r.State = uint32(coflow.Failed)
	case 1:
		r.Name, r.Application = fmt.Sprint("plain-", w.lastID%50), ""
	case 2:
		r.Name, r.Application, r.Inferred, r.State = "alice on 7337", "alice", true, uint32(coflow.Unverified)
	}
	return r
}

// play offers so many parcels of so many records, a step apart. It waits for each, if the store is sound.
func (w *world) play(s *Store, parcels, each int, step time.Duration, sound bool) {
	for range parcels {
		w.now.Add(int64(step))
		var ended []*Record
		for range each {
			ended = append(ended, w.record())
		}
		p := w.scribe.Write(w.time(), ended, true)
		w.all = append(w.all, p.Records...)
		s.Offer(p)
		if sound {
			w.awaitDrained(s)
		}
	}
}

func (w *world) await(what string, holds func() bool) {
	w.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(deadline) {
			w.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (w *world) awaitDrained(s *Store) {
	w.Helper()
	w.await("the queue to be written", func() bool { return s.Stats().Queued == 0 })
}

// list goes through all pages.
func (w *world) list(s *Store, q Query, limit int) (all Page) {
	for {
		page := s.Search(w.Context(), q, all.Next, limit, w.scribe.Unwritten())
		page.Records = append(all.Records, page.Records...)
		for _, g := range all.Gaps { // Only the page that reads a segment learns that it cannot.
			if !slices.Contains(page.Gaps, g) {
				page.Gaps = append(page.Gaps, g)
			}
		}
		all = page
		if page.Next == (Place{}) {
			return all
		}
	}
}

func (w *world) expect(got Page, q Query) {
	w.Helper()
	want := inOrder(slices.DeleteFunc(slices.Clone(w.all), func(r *Record) bool { return !q.Matches(r) }))
	if !slices.EqualFunc(got.Records, want, func(a, b *Record) bool { return proto.Equal(a, b) }) || len(got.Gaps) > 0 || got.Problem != nil {
		w.Errorf("%+v gives %d records, the gaps %v and the problem %v; want %d records", q, len(got.Records), got.Gaps, got.Problem, len(want))
	}
}

// expectHonesty wants each record that an answer lacks to lie in one of its gaps. It returns how many do.
func (w *world) expectHonesty(got Page) (lacking int) {
	w.Helper()
	has := map[uint64]bool{}
	for _, r := range got.Records {
		has[r.Id] = true
	}
	for _, r := range w.all {
		if has[r.Id] {
			continue
		}
		lacking++
		if !slices.ContainsFunc(got.Gaps, func(g Gap) bool { return int64(g.Since) <= r.EndedAt && r.EndedAt <= int64(g.Until) }) {
			w.Fatalf("the answer lacks a coflow that ended at %v, and has the gaps %v", coflow.Time(r.EndedAt), got.Gaps)
		}
	}
	return lacking
}

// copyAll does what a member does with another.
func (w *world) copyAll(to, from *Store) (copied int) {
	for {
		w.awaitDrained(to)
		p, err := from.Give(w.Context(), to.Wanted())
		if err != nil {
			w.Fatal(err)
		} else if p.Span == nil {
			return copied
		}
		copied += len(p.Records)
		to.Offer(p)
	}
}

const smallSegments = 16 * coflow.MB

func TestSearchesFindWhatTheRuleMatches(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(Config{MaxBytes: smallSegments})
	w.play(s, 30, 100, time.Minute, true)
	s.Close()
	<-s.done
	s = w.open(s.Config)
	w.play(s, 2, 100, time.Minute, true)
	if segments := s.view().segments; len(segments) < 3 || !segments[1].sealed {
		t.Fatalf("the store has only %d segments", len(segments))
	}
	r := w.all[1500]
	parts := partsOf(r.Name)
	queries := []Query{
		{}, {ID: coflow.ID(r.Id)}, {Name: r.Name}, {Name: "plain-7"}, {Tenant: r.Tenant}, {Owner: new(ownerOf(r))}, {Text: "stage-15"},
		{Since: dawn + 10*time.Minute, Until: dawn + 11*time.Minute}, {Until: dawn + 3*time.Minute}, {Since: dawn + 31*time.Minute},
		{States: []coflow.State{coflow.Failed}}, {States: []coflow.State{coflow.Failed, coflow.Unverified}},
		{Application: parts[1], Tenant: r.Tenant, Since: dawn + 5*time.Minute},
	}
	for _, application := range []string{"spark", "alice", parts[1], parts[2], runOf(parts), r.Application + "/", strings.Join(parts[:], "/"), QueryOf(r)} {
		queries = append(queries, Query{Application: application})
	}
	for _, q := range queries {
		got := w.list(s, q, 400)
		w.expect(got, q)
		if len(got.Records) == 0 && q.Name != "plain-7" {
			t.Errorf("%+v finds nothing", q)
		}
	}
	w.expect(w.list(s, Query{Tenant: "team-20"}, 1), Query{Tenant: "team-20"})
	for _, q := range []Query{{Application: "spar"}, {Application: "query-1"}, {Owner: &Owner{Name: r.Tenant, Number: 99}}, {Owner: &Owner{r.Tenant, coflow.Tenant(r.TenantNumber), 5}}} {
		if got := w.list(s, q, 10); len(got.Records) > 0 {
			t.Errorf("%+v finds %v", q, got.Records[0])
		}
	}
}

func TestAStoreKeepsToItsSizeAndSaysWhatItHasDropped(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(Config{MaxBytes: 2 * coflow.MB})
	w.play(s, 40, 200, time.Minute, true)
	w.await("the store to keep to its size", func() bool { return s.Stats().Bytes <= s.MaxBytes })
	var onDisk int64
	files, _ := os.ReadDir(s.Dir)
	for _, f := range files {
		if info, err := f.Info(); err == nil {
			onDisk += info.Size()
		}
	}
	got := w.list(s, Query{}, 1000)
	if lacking := w.expectHonesty(got); lacking == 0 || len(got.Records) < 2000 || onDisk > int64(s.MaxBytes+leastSegment) {
		t.Errorf("it has %d records in %d bytes, and lacks %d", len(got.Records), onDisk, lacking)
	}

	larger := w.open(Config{MaxBytes: smallSegments})
	w.all = nil
	w.play(larger, 40, 200, time.Minute, true)
	if first, again := w.copyAll(s, larger), w.copyAll(s, larger); first == 0 || again > 0 {
		t.Errorf("it copied %d records, and then %d which it has no room for", first, again)
	}
}

func TestAStoreKeepsToItsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(Config{KeepFor: 24 * time.Hour})
	w.play(s, 40, 2, time.Hour, true)
	w.expect(w.list(s, Query{}, 1000), Query{Since: w.time() - s.KeepFor})
	if got := w.list(s, Query{Since: dawn}, 1000); w.expectHonesty(got) == 0 || !got.Expired {
		t.Errorf("asked about more than it keeps, it says %+v", got.Gaps)
	}
	w.await("old files to go", func() bool { files, _ := filepath.Glob(filepath.Join(s.Dir, "*.db")); return len(files) <= 26 })
}

func TestMembersCopyEachOthersStreams(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first, second, late := w.open(Config{}), w.open(Config{}), w.open(Config{})
	w.play(first, 3, 1000, time.Minute, true)
	w.copyAll(second, first)
	w.play(first, 1, 10, time.Minute, true) // It dies with these.

	w.now.Add(int64(time.Second))
	w.scribe = NewScribe(2, w.time())
	w.play(second, 3, 10, time.Minute, true)
	if lacking := w.expectHonesty(w.list(second, Query{}, 1000)); lacking != 10 {
		t.Errorf("the new leader lacks %d records", lacking)
	}
	if copied := w.copyAll(second, first); copied != 10 {
		t.Errorf("it copied %d records from the member that came back", copied)
	}
	w.copyAll(late, second)
	got := w.list(late, Query{}, 1000)
	if len(got.Records) != len(w.all) || len(got.Gaps) != 1 || got.Gaps[0].Until-got.Gaps[0].Since > recordedWithin+time.Second {
		t.Errorf("a new member has %d of %d records, and the gaps %v", len(got.Records), len(w.all), got.Gaps)
	}
	after := Query{Since: w.time() - time.Minute}
	w.expect(w.list(late, after, 1000), after)
}

func TestADamagedFileIsAGapUntilItIsCopiedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	sound := w.open(Config{MaxBytes: smallSegments})
	w.play(sound, 20, 100, time.Minute, true)
	sound.Close()
	<-sound.done
	whole := w.TempDir()
	if err := os.CopyFS(whole, os.DirFS(sound.Dir)); err != nil {
		t.Fatal(err)
	}
	sound = w.open(sound.Config)
	for name, harm := range map[string]func([]byte) []byte{
		"a flipped bit": func(file []byte) []byte { file[bytes.LastIndex(file, []byte("query-"))] ^= 1; return file },
		"a lost end":    func(file []byte) []byte { return file[:len(file)/3] },
		"an empty file": func([]byte) []byte { return nil },
		"another file":  func(file []byte) []byte { return bytes.Repeat([]byte("text"), len(file)/4) },
	} {
		for i, which := range []string{"a sealed", "the newest"} {
			dir := w.TempDir()
			err := os.CopyFS(dir, os.DirFS(whole))
			files, _ := filepath.Glob(filepath.Join(dir, "*.db"))
			path := files[i*(len(files)-1)]
			file, _ := os.ReadFile(path)
			if err := errors.Join(err, os.WriteFile(path, harm(file), 0o600)); err != nil {
				t.Fatal(err)
			}
			s := w.open(Config{Dir: dir, MaxBytes: smallSegments})
			if lacking := w.expectHonesty(w.list(s, Query{}, 10_000)); lacking == 0 || lacking == len(w.all) {
				t.Errorf("with %s in %s file, it lacks %d of %d records", name, which, lacking, len(w.all))
			}
			w.copyAll(s, sound)
			w.expect(w.list(s, Query{}, 10_000), Query{})
		}
	}
}

func TestADeadDiskHoldsUpNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var dead atomic.Bool
	revived := make(chan struct{})
	s, other := w.open(Config{BeforeDisk: func() error {
		if dead.Load() {
			<-revived
		}
		return nil
	}}), w.open(Config{})
	defer close(revived)
	w.play(s, 1, 10, time.Minute, true)
	w.copyAll(other, s)
	dead.Store(true)
	w.play(s, 2, 10, time.Minute, false)
	if copied := w.copyAll(other, s); copied != 20 {
		t.Errorf("another member got %d of the records that wait for the disk", copied)
	}
	for range maxSearches + 1 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		got := s.Search(ctx, Query{}, Place{}, 100, w.scribe.Unwritten())
		cancel()
		if lacking := w.expectHonesty(got); lacking != 10 || got.Problem == nil {
			t.Errorf("it lacks %d records, and says %v", lacking, got.Problem)
		}
	}
	w.play(s, maxQueued/1000+5, 1000, time.Hour, false)
	if queued := s.Stats().Queued; queued > maxQueued {
		t.Errorf("%d wait for the disk", queued)
	}
	s.Close()
}

func TestAStoreLeavesItsDiskRoomForTheLog(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		t.Skip("it takes root to mount a small disk: ", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	free := func() uint64 {
		var stat unix.Statfs_t
		_ = unix.Statfs(disk, &stat)
		return stat.Bavail * uint64(stat.Bsize)
	}
	w := newWorld(t)
	s := w.open(Config{Dir: filepath.Join(disk, "history"), MaxBytes: smallSegments})
	for range 150 {
		w.play(s, 1, 100, time.Minute, true)
		if free() < size/20 {
			t.Fatalf("it has left %d bytes", free())
		}
	}
	got := w.list(s, Query{}, 10_000)
	if lacking := w.expectHonesty(got); lacking == 0 || got.Records[0].EndedAt != int64(w.time()) {
		t.Errorf("it lacks %d records, or the newest", lacking)
	}

	filler := filepath.Join(disk, "filler")
	w.await("a full disk to be noticed", func() bool {
		_ = os.WriteFile(filler, make([]byte, size), 0o600)
		w.play(s, 1, 1, time.Second, false)
		return s.Stats().Problem != nil
	})
	w.expectHonesty(w.list(s, Query{}, 10_000))
	_ = os.Remove(filler)
	w.await("the store to go on", func() bool { return s.Stats().Problem == nil && s.Stats().Queued == 0 })
}

// This spares writing the sample by hand. It is off because it writes to the source tree. Turn it on for a new version of the
// format, and keep the old samples. No gain was measured. See journal/decisions/yesterdays-records.md.
var writeSample = flag.Bool("write-sample", false, "write a store of this version to testdata")

// The sample has a sealed file, and one that its writer left with its journal, as a crash does.
func TestAPinnedStoreOfVersion1Opens(t *testing.T) {
	const sample = "testdata/v1"
	named := func(id uint64, at coflow.Time) *Record {
		return &Record{
			Id: id, Tenant: "ads", TenantNumber: 3, Name: fmt.Sprintf("spark/nightly/app-7-9f3a/alice/query-%d/stage-0.0", id), Application: "spark/nightly",
			State: uint32(coflow.Failed), BeganAt: int64(at - time.Minute), EndedAt: int64(at), Waited: 5e9, Ahead: []*storev1.HistoryWait{{Tenant: "etl", Time: 4e9}},
			TenantBranch: 6, Job: "job", Reason: "reason", Bytes: 7, BytesAreLowerBound: true, Queued: 8, Alone: 9, WorstHost: "h1", WorstIsEgress: true, Recovered: true,
		}
	}
	tiny := func() *Record {
		return &Record{Id: 9, Tenant: "etl", Application: "alice", Inferred: true, State: uint32(coflow.Unverified), BeganAt: int64(dawn), EndedAt: int64(dawn + 5), Bytes: 1}
	}
	w := newWorld(t)
	if *writeSample {
		s := w.open(Config{})
		for id := range uint64(2) {
			w.now.Add(int64(24 * time.Hour))
			s.Offer(w.scribe.Write(w.time(), []*Record{named(1+id, w.time()), tiny(), tiny()}, true))
			w.awaitDrained(s)
		}
		if err := os.CopyFS(sample, os.DirFS(s.Dir)); err != nil {
			t.Fatal(err)
		}
	}
	w.now.Store(int64(dawn + 48*time.Hour))
	dir := t.TempDir()
	foreign := filepath.Join(dir, "v2-000000000001.db")
	if err := errors.Join(os.CopyFS(dir, os.DirFS(sample)), os.WriteFile(foreign, []byte("later"), 0o600)); err != nil {
		t.Fatal(err)
	}
	s := w.open(Config{Dir: dir})
	for id := range uint64(2) {
		want := named(1+id, dawn+coflow.Time(1+id)*24*time.Hour)
		for _, q := range []Query{{ID: coflow.ID(want.Id)}, {Name: want.Name}, {Application: "app-7"}, {Application: "nightly"}, {Application: "spark"}, {Owner: &Owner{"ads", 3, 6}}, {States: []coflow.State{coflow.Failed}}} {
			q.Since, q.Until = coflow.Time(want.EndedAt), coflow.Time(want.EndedAt)
			got := s.Search(t.Context(), q, Place{}, 10, Unwritten{}).Records
			if len(got) == 1 {
				got[0].Stamp = 0
			}
			if len(got) != 1 || !proto.Equal(got[0], want) {
				t.Errorf("%+v finds %v", q, got)
			}
		}
	}
	sums := s.Search(t.Context(), Query{Application: "alice"}, Place{}, 10, Unwritten{}).Records
	if len(sums) != 2 || sums[0].Summed != 2 || sums[0].SummedTime != 10 || !sums[0].Inferred {
		t.Errorf("its sums are %v", sums)
	}
	if spans := s.view().spans(); len(spans) != 1 || spans[0].since != 0 || spans[0].until < w.time() {
		t.Errorf("its spans are %v", spans)
	}
	if _, err := os.Stat(foreign); err != nil {
		t.Errorf("a later version's file was not left alone: %v", err)
	}
}

// This sets the size of BenchmarkSearch's store. The default takes 4 GB of $TMPDIR, and some minutes to write.
var benchRecords = flag.Int("records", 10_000_000, "how many records BenchmarkSearch writes, over a week")

func BenchmarkSearch(b *testing.B) {
	w := newWorld(b)
	s := w.open(Config{})
	const each = 1000
	parcels, began := *benchRecords/each, time.Now()
	var middle *Record
	for i := range parcels {
		w.play(s, 1, each, s.KeepFor/time.Duration(parcels+1), true)
		if i == parcels/3 {
			middle = w.all[slices.IndexFunc(w.all, func(r *Record) bool { return strings.HasPrefix(r.Name, "spark/") && r.TenantNumber > 10 })]
		}
		w.all = nil
	}
	b.Logf("%d records take %v in %d files, and %v to make and write", *benchRecords, s.Stats().Bytes.Rounded(), len(s.view().segments), time.Since(began))
	s.Close()
	began = time.Now()
	s = w.open(s.Config)
	b.Logf("it opens in %v", time.Since(began))
	at := coflow.Time(middle.EndedAt)
	for _, c := range []struct {
		name  string
		limit int
		q     Query
	}{
		{"newest", 100, Query{}},
		{"ten minutes", 100, Query{Since: at, Until: at + 10*time.Minute}},
		{"until", 100, Query{Until: at}},
		{"a tenant's ten minutes", 100, Query{Owner: new(ownerOf(middle)), Since: at, Until: at + 10*time.Minute}},
		{"an ID", 1, Query{ID: coflow.ID(middle.Id)}},
		{"a name", 1, Query{Name: middle.Name}},
		{"one run", 100, Query{Application: runOf(partsOf(middle.Name))}},
		{"no such application", 100, Query{Application: "nothing"}},
		{"failures", 100, Query{States: []coflow.State{coflow.Failed}}},
		{"no such state", 100, Query{States: []coflow.State{coflow.Cancelled}}},
		{"another tenant's application", 100, Query{Owner: &Owner{Name: "team-0"}, Application: middle.Application}},
		{"no such text", 100, Query{Text: "nothing"}},
		{"a sum of an application's week", 20_000, Query{Application: middle.Application}},
		{"a sum of all", 20_000, Query{}},
	} {
		b.Run(c.name, func(b *testing.B) {
			var page Page
			for b.Loop() {
				page = s.Search(b.Context(), c.q, Place{}, c.limit, w.scribe.Unwritten())
				if page.Problem != nil {
					b.Fatal(page.Problem)
				}
			}
			b.ReportMetric(float64(len(page.Records)), "records")
			if page.Next != (Place{}) && len(page.Records) < c.limit {
				b.ReportMetric(1, "cut-short")
			}
		})
	}
}

func TestANewLeaderRecoversOnlyWhatNoRecordOrSumHas(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(Config{})
	w.play(s, 2, 1, time.Minute, true)
	flood := []*Record{}
	for range tenantBurst + 1 {
		flood = append(flood, &Record{Id: 5, Tenant: "flooding", TenantNumber: 99, State: uint32(coflow.Failed), EndedAt: int64(w.time())})
	}
	p := w.scribe.Write(w.time(), flood, true)
	p.Records = p.Records[tenantBurst:]
	s.Offer(p)
	last := w.time()
	w.now.Add(int64(time.Minute))
	w.scribe = NewScribe(2, w.time())
	s.Offer(w.scribe.Write(w.time(), nil, true))
	endings := []Ending{{2, 0, last}, {3, 0, dawn}, {4, 0, last}, {5, 99, last}, {6, 99, last + time.Second}}
	if got := s.Lacks(t.Context(), slices.Values(endings), w.scribe.Unwritten()); !slices.Equal(got, []coflow.ID{4, 6}) {
		t.Errorf("it recovers %v", got)
	}
}

// YO5
func TestAStoreWhoseDiskHangsSaysThatItIsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, thawed := newWorld(t), make(chan struct{})
		var isFrozen atomic.Bool
		s := w.open(Config{BeforeDisk: func() error {
			if isFrozen.Load() {
				<-thawed
			}
			return nil
		}})
		isFrozen.Store(true)
		w.play(s, 1, 1, time.Second, false)
		time.Sleep(time.Minute)
		if s.Stats().Problem == nil {
			t.Error("nothing has been stored for a minute, and it has no problem")
		}
		close(thawed)
		synctest.Wait()
		if stats := s.Stats(); stats.Problem != nil || stats.Queued > 0 {
			t.Errorf("the disk answers again, and the store has %+v", stats)
		}
	})
}

// ZO13
func TestASearchThatEndsBeforeWhatIsKeptNamesAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(Config{KeepFor: time.Hour})
	w.play(s, 1, 1, time.Minute, true)
	until := w.time()
	w.now.Add(int64(2 * time.Hour))
	if got := w.list(s, Query{Until: until}, 10); w.expectHonesty(got) != 1 || !got.Expired {
		t.Errorf("asked about a time that it no longer keeps, it says %+v", got)
	}
	if got := w.list(s, Query{Until: w.time()}, 10); got.Expired {
		t.Errorf("asked about a time that it keeps, it says %+v", got)
	}
	if got := s.Lacks(t.Context(), slices.Values([]Ending{{ID: 1, At: until}}), w.scribe.Unwritten()); len(got) > 0 {
		t.Errorf("it would make the expired records of %v again", got)
	}
}

// ZO17
func TestAFileThatIsEmptiedWhileItsStoreRunsIsCopiedAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	sound, s := w.open(Config{}), w.open(Config{})
	for range 2 {
		w.play(sound, 1, 10, 24*time.Hour, true)
		w.copyAll(s, sound)
	}
	sealed := s.view().segments[0].of
	if err := os.Truncate(sealed.path, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Give(t.Context(), &Pull{Has: []*storev1.HistorySpan{w.scribe.last.stored()}}); err == nil {
		t.Fatal("it has read the empty file")
	}
	if copied := w.copyAll(s, sound); copied != 10 {
		t.Errorf("it has copied %d of the file's 10 records again", copied)
	}
}
