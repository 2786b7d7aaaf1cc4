package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A segment is one file of records, with the spans that they make up. Only the newest is written to. It has a single index, in
// nearly the order of arrival, so a second's records dirty few pages. Sealing builds the others, and the file then never changes.
//
// SQLite maps no file into memory here. A fault on such a page would hold up the garbage collector, and so every goroutine, for as
// long as the disk takes. Each page has a checksum.
//
// This is the stored format. Any change that an older release could misread needs a new version, which is also in the files' names.
const (
	formatVersion = 1
	segmentName   = "v1-%012d.db"

	// A record's body is a HistoryRecord. The other columns repeat parts of it, with texts as keyOf has them: its tenant, and the first
	// three parts of its path. The third of a mixed sum is Others. A failure is the state of a coflow that has not finished, and otherwise 0.
	schema = `
		CREATE TABLE records (stamp INTEGER PRIMARY KEY, began INTEGER, ended INTEGER, id INTEGER, tenant INTEGER,
			part1 INTEGER, part2 INTEGER, part3 INTEGER, failure INTEGER, body BLOB);
		CREATE INDEX by_began ON records (began);
		CREATE TABLE spans (stream INTEGER, since INTEGER, until INTEGER, PRIMARY KEY (stream, since)) WITHOUT ROWID;
		CREATE TABLE extent (first_began INTEGER, last_began INTEGER, last_ended INTEGER, longest INTEGER, sealed INTEGER);`
	sealing = `
		CREATE INDEX by_id ON records (id);
		CREATE INDEX by_tenant ON records (tenant, began);
		CREATE INDEX by_part1 ON records (part1, began);
		CREATE INDEX by_part2 ON records (part2, began);
		CREATE INDEX by_part3 ON records (part3, began);
		CREATE INDEX by_failure ON records (began) WHERE failure != 0;
		UPDATE extent SET sealed = 1;`

	// A file has this table once it has a record that isLookedUp accepts, with a row for each of that record's coflows.
	lateSchema = `CREATE TABLE IF NOT EXISTS late (id INTEGER, stamp INTEGER, tenant INTEGER, PRIMARY KEY (id, stamp)) WITHOUT ROWID`

	// The log of a file is synced and emptied at 256 KB, so that Raft's syncs never find much of it in their way. A crash may lose
	// the newest parcels, whole and with their spans.
	forWriting = `PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
		PRAGMA wal_autocheckpoint = 64; PRAGMA temp_store = MEMORY;`
)

var errDamaged = errors.New("the file is damaged")

// isDamage reports whether an error shows that a file will never be read again.
func isDamage(err error) bool {
	return slices.ContainsFunc([]error{errDamaged, fs.ErrNotExist, sqlite3.CORRUPT, sqlite3.NOTADB, sqlite3.IOERR_DATA, sqlite3.IOERR_SHORT_READ},
		func(kind error) bool { return errors.Is(err, kind) })
}

// contents is what memory keeps of a segment. Its spans are replaced, and never changed.
type contents struct {
	shares
	spans                                     []span
	firstBegan, lastBegan, lastEnded, longest coflow.Time
	late                                      idRange // of the table late, or zero if there is none
	sealed                                    bool
	size                                      int64
}

func (c *contents) lastStamp() (last coflow.Time) {
	for _, s := range c.spans {
		last = max(last, s.until)
	}
	return last
}

// A file is a connection to a segment.
type file struct {
	*sqlite3.Conn
	path string
}

// guard turns a panic into an error. The library's code panics where C would touch memory that is not its own.
func guard(do func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return do()
}

// openFile opens a segment, and makes it if it is to be written and is not there.
func openFile(path string, flags sqlite3.OpenFlag) (f *file, err error) {
	if flags&sqlite3.OPEN_CREATE == 0 {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.Size() == 0 { // SQLite would take it for a sound database with no tables.
			return nil, fmt.Errorf("%w: it is empty", errDamaged)
		}
	}
	f = &file{path: path}
	err = guard(func() (err error) {
		f.Conn, err = openPrivately(path, flags)
		if err != nil || flags&sqlite3.OPEN_READONLY != 0 {
			return err
		}
		if flags&sqlite3.OPEN_CREATE == 0 {
			return f.Exec(forWriting)
		}
		if _, err := f.FileControl("main", sqlite3.FCNTL_RESERVE_BYTES, 8); err != nil { // That turns the checksums on.
			return err
		}
		return f.Exec(fmt.Sprintf("PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF; PRAGMA user_version = %d; %s BEGIN; %s INSERT INTO extent VALUES (%d, 0, 0, 0, 0); COMMIT",
			formatVersion, forWriting, schema, math.MaxInt64))
	})
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// close undoes any transaction. Its errors matter to nobody, since the next to open the file finds what is left.
func (f *file) close() { _ = guard(f.Close) }

// each runs a statement, and visits its rows until that returns false.
func (f *file) each(statement string, visit func(*sqlite3.Stmt) bool, arguments ...int64) error {
	s, _, err := f.Prepare(statement)
	if err != nil {
		return err
	}
	defer s.Close()
	return eachRow(s, visit, arguments...)
}

// eachRow leaves the statement ready for another run.
func eachRow(s *sqlite3.Stmt, visit func(*sqlite3.Stmt) bool, arguments ...int64) error {
	if err := bind(s, arguments...); err != nil {
		return err
	}
	for s.Step() && visit(s) {
	}
	return cmp.Or(s.Err(), s.Reset())
}

func bind(s *sqlite3.Stmt, arguments ...int64) error {
	for i, n := range arguments {
		if err := s.BindInt64(i+1, n); err != nil {
			return err
		}
	}
	return nil
}

// eachRecord is each for a statement that selects bodies.
func (f *file) eachRecord(ctx context.Context, statement string, visit func(*Record) bool, arguments ...int64) error {
	defer f.SetInterrupt(f.SetInterrupt(ctx))
	s, _, err := f.Prepare(statement)
	if err != nil {
		return err
	}
	defer s.Close()
	return eachBody(s, visit, arguments...)
}

func eachBody(s *sqlite3.Stmt, visit func(*Record) bool, arguments ...int64) (err error) {
	failure := eachRow(s, func(s *sqlite3.Stmt) bool {
		r := new(Record)
		if proto.Unmarshal(s.ColumnRawBlob(0), r) != nil {
			err = errDamaged
		}
		return err == nil && visit(r)
	}, arguments...)
	return errors.Join(failure, err)
}

func (f *file) contents() (c contents, err error) {
	at := func(s *sqlite3.Stmt, column int) coflow.Time { return coflow.Time(s.ColumnInt64(column)) }
	version := 0
	err = f.each("SELECT extent.*, user_version FROM extent, pragma_user_version", func(s *sqlite3.Stmt) bool {
		c.firstBegan, c.lastBegan, c.lastEnded, c.longest, c.sealed, version = at(s, 0), at(s, 1), at(s, 2), at(s, 3), s.ColumnBool(4), s.ColumnInt(5)
		return false
	})
	if err == nil && version != formatVersion {
		err = fmt.Errorf("%w: its version is %d", errDamaged, version)
	}
	if err != nil {
		return c, err
	}
	c.size = f.size()
	err = f.each("SELECT stream, since, until FROM spans", func(s *sqlite3.Stmt) bool {
		c.spans = append(c.spans, span{uint64(s.ColumnInt64(0)), at(s, 1), at(s, 2)})
		return true
	})
	var tables []string
	err = errors.Join(err, f.each("SELECT name FROM sqlite_schema", func(s *sqlite3.Stmt) bool {
		tables = append(tables, s.ColumnText(0))
		return true
	}))
	if err == nil {
		c.shares, err = f.shares(tables)
	}
	if err != nil || !slices.Contains(tables, "late") {
		return c, err
	}
	err = f.each("SELECT (SELECT min(id) FROM late), (SELECT max(id) FROM late)", func(s *sqlite3.Stmt) bool {
		c.late = idRange{uint64(s.ColumnInt64(0)), uint64(s.ColumnInt64(1))}
		return false
	})
	return c, err
}

func (f *file) size() (size int64) {
	for _, name := range []string{f.path, f.path + "-wal"} {
		if info, err := os.Stat(name); err == nil {
			size += info.Size()
		}
	}
	return size
}

// add writes the records of some spans in one transaction, and returns the new contents. After an error the file must be closed.
func (f *file) add(c contents, spans []span, records []*Record) (contents, error) {
	if err := f.Exec("BEGIN"); err != nil {
		return c, err
	}
	insert, _, err := f.Prepare("INSERT OR IGNORE INTO records VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")
	if err != nil {
		return c, err
	}
	defer insert.Close()
	var body []byte
	for _, r := range records {
		if body, err = (proto.MarshalOptions{}).MarshalAppend(body[:0], r); err != nil {
			return c, err
		}
		parts, failure := partsOf(pathOf(r)), int64(0)
		if r.Summed == 0 && hasFailed(r) {
			failure = int64(r.State)
		} else if isMixed(r) {
			parts[2] = Others
		}
		err = bind(insert, r.Stamp, r.BeganAt, r.EndedAt, int64(r.Id), keyOf(r.Tenant), keyOf(parts[0]), keyOf(parts[1]), keyOf(runOf(parts)), failure)
		if err = errors.Join(err, insert.BindBlob(10, body), insert.Exec()); err != nil {
			return c, err
		}
		began, ended := coflow.Time(r.BeganAt), coflow.Time(r.EndedAt)
		c.firstBegan, c.lastBegan = min(c.firstBegan, began), max(c.lastBegan, began)
		c.lastEnded, c.longest = max(c.lastEnded, ended), max(c.longest, ended-began)
	}
	c.late, err = f.addLookedUp(c.late, records)
	if err != nil {
		return c, err
	}
	was := c.spans
	c.spans = joined(was, spans)
	for _, s := range c.spans {
		if !slices.Contains(was, s) {
			err = errors.Join(err, f.each("DELETE FROM spans WHERE stream = ? AND since BETWEEN ? AND ?", nil, int64(s.stream), int64(s.since), int64(s.until)),
				f.each("INSERT INTO spans VALUES (?, ?, ?)", nil, int64(s.stream), int64(s.since), int64(s.until)))
		}
	}
	if len(records) > 0 {
		err = errors.Join(err, f.each("UPDATE extent SET first_began = ?, last_began = ?, last_ended = ?, longest = ?", nil,
			int64(c.firstBegan), int64(c.lastBegan), int64(c.lastEnded), int64(c.longest)))
	}
	if err == nil {
		err = f.Exec("COMMIT")
	}
	c.size = f.size()
	return c, err
}

// addLookedUp fills the table late, and returns its new range.
func (f *file) addLookedUp(all idRange, records []*Record) (idRange, error) {
	if !slices.ContainsFunc(records, isLookedUp) {
		return all, nil
	}
	if err := f.Exec(lateSchema); err != nil {
		return all, err
	}
	insert, _, err := f.Prepare("INSERT OR IGNORE INTO late VALUES (?, ?, ?)")
	if err != nil {
		return all, err
	}
	defer insert.Close()
	for _, r := range records {
		if !isLookedUp(r) {
			continue
		}
		for m := range coflowsOf(r) {
			if err := errors.Join(bind(insert, int64(m.id), r.Stamp, keyOf(r.Tenant)), insert.Exec()); err != nil {
				return all, err
			}
			all = all.with(m.id)
		}
	}
	return all, nil
}

// seal must be followed by close.
func (f *file) seal() error {
	return f.Exec("PRAGMA journal_mode = DELETE; BEGIN;" + sealing + sharesSchema + "COMMIT")
}
