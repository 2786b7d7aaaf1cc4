package wal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

type fataler interface {
	Helper()
	Fatal(...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func at(term, index uint64) consensus.Position { return consensus.Position{Term: term, Index: index} }

// A tested log is a Log, and what it should hold.
type tested struct {
	*Log
	consensus.Disk
}

func open(t fataler, dir string, opts Options) *tested {
	t.Helper()
	log, disk, err := Open(dir, opts)
	must(t, err)
	l := &tested{log, disk}
	if disk.Snapshot.Index == 0 {
		l.write(t, &consensus.Write{Snapshot: &consensus.Snapshot{Position: at(1, 1)}})
	}
	return l
}

func (l *tested) write(t fataler, w *consensus.Write) {
	t.Helper()
	must(t, errors.Join(l.Write(w), l.Apply(w)))
}

// grow gives each entry a frame of its own.
func (l *tested) grow(t fataler, count int) {
	t.Helper()
	for range count {
		entry := consensus.Entry{Position: at(1, l.Last().Index+1), Data: bytes.Repeat([]byte{'x'}, 50)}
		l.write(t, &consensus.Write{State: l.State, Entries: []consensus.Entry{entry}})
	}
}

func segments(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, LogDir, "*"+suffix))
	return paths
}

// The model is a map, which shares no code with consensus.Disk.
func TestLogMatchesAModel(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		opts := Options{SegmentBytes: 256, Keep: 2}
		l := open(t, dir, opts).Log
		defer func() { must(t, l.Close()) }()
		members := []consensus.Member{{Name: "c0", Address: "a:1"}}
		entries := map[uint64]consensus.Entry{}
		state := consensus.HardState{}
		snapshot := consensus.Snapshot{Position: at(1, 1)}
		next := uint64(2)
		term := uint64(1)
		newSnapshot := func(position consensus.Position) *consensus.Snapshot {
			roster := consensus.Roster{Index: position.Index, Voters: members, Learners: members}
			snapshot = consensus.Snapshot{Position: position, Roster: roster, State: []byte(fmt.Sprint(position))}
			return new(snapshot)
		}
		appendFrom := func(t *rapid.T, index uint64) {
			w := &consensus.Write{State: state}
			next = index
			for _, data := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 300), 1, 5).Draw(t, "data") {
				e := consensus.Entry{Position: at(term, next), Data: data}
				if len(data) == 0 {
					e.Change = &consensus.Change{Member: members[0], Suffrage: consensus.Suffrage(next % 3)}
				}
				entries[next] = e
				w.Entries = append(w.Entries, e)
				next++
			}
			must(t, l.Write(w))
		}
		reopen := func(t *rapid.T) {
			must(t, l.Close())
			var disk consensus.Disk
			l, disk, err = Open(dir, opts)
			must(t, err)
			if fmt.Sprint(disk.Snapshot, disk.State) != fmt.Sprint(snapshot, state) || disk.Last().Index != next-1 || uint64(len(disk.Entries)) != next-1-snapshot.Index {
				t.Fatalf("it holds %v, want %v, %v and entries up to %d", disk, snapshot, state, next-1)
			}
			for _, got := range disk.Entries {
				want := entries[got.Index]
				if got.Position != want.Position || !bytes.Equal(got.Data, want.Data) || fmt.Sprint(got.Change) != fmt.Sprint(want.Change) {
					t.Fatalf("entry %d is %v, want %v", got.Index, got, want)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) { appendFrom(t, next) },
			"replace a suffix": func(t *rapid.T) {
				term++
				appendFrom(t, rapid.Uint64Range(snapshot.Index+1, next).Draw(t, "from"))
			},
			"install a snapshot": func(t *rapid.T) {
				term++
				next = rapid.Uint64Range(snapshot.Index+2, next+10).Draw(t, "next")
				must(t, l.Write(&consensus.Write{State: state, Snapshot: newSnapshot(at(term, next-1))}))
			},
			"crash with a snapshot that is ahead of the log": func(t *rapid.T) {
				term++
				next = rapid.Uint64Range(snapshot.Index+2, next+10).Draw(t, "next")
				must(t, l.SaveSnapshot(newSnapshot(at(term, next-1))))
				reopen(t)
			},
			"compact": func(t *rapid.T) {
				if next < snapshot.Index+2 {
					t.Skip()
				}
				must(t, l.SaveSnapshot(newSnapshot(entries[rapid.Uint64Range(snapshot.Index+1, next-1).Draw(t, "to")].Position)))
			},
			"vote": func(t *rapid.T) {
				state = consensus.HardState{Term: term, Vote: state.Vote + 1, Commit: snapshot.Index}
				if rapid.Bool().Draw(t, "notice") {
					state.Witnesses = members
					state.Left = time.UnixMilli(int64(next))
				}
				must(t, l.Write(&consensus.Write{State: state}))
			},
			"reopen": reopen,
		})
		reopen(t)
	})
}

func TestDamageIsATornWriteOnlyInTheLastFrame(t *testing.T) {
	dir := t.TempDir()
	opts := Options{SegmentBytes: 1024}
	l := open(t, dir, opts)
	l.grow(t, 2)
	lastFrame := l.files.offset
	markPath := l.files.mark.path
	oldMark, err := os.ReadFile(markPath)
	must(t, err)
	l.grow(t, 1)
	newMark, err := os.ReadFile(markPath)
	must(t, err)
	end := l.files.offset
	must(t, l.Close())
	path := segments(dir)[0]
	whole, err := os.ReadFile(path)
	must(t, err)

	for at := range end {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x10
		must(t, os.WriteFile(path, damaged, 0o600))
		must(t, os.WriteFile(markPath, newMark, 0o600))
		if _, _, err := Open(dir, opts); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with byte %d rotten after its sync: %v", at, err)
		}
		must(t, os.WriteFile(markPath, oldMark, 0o600)) // The last frame's sync never ended.
		if at < lastFrame {
			if _, _, err := Open(dir, opts); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("with byte %d rotten: %v", at, err)
			}
			continue
		}
		l = open(t, dir, opts)
		if len(l.Entries) != 2 {
			t.Fatalf("with byte %d torn, the log has %d entries", at, len(l.Entries))
		}
		l.grow(t, 2)
		must(t, l.Close())
		l = open(t, dir, opts)
		if len(l.Entries) != 4 {
			t.Fatalf("after mending byte %d, the log has %d entries", at, len(l.Entries))
		}
		must(t, l.Close())
	}
}

func TestNoSpoiltSectorIsTakenForATornWrite(t *testing.T) {
	dir := t.TempDir()
	opts := Options{SegmentBytes: 8192}
	l := open(t, dir, opts)
	l.grow(t, 50)
	must(t, l.Close())
	lastFrame := int(l.files.offset) - len(l.files.frame)
	path := segments(dir)[0]
	whole, err := os.ReadFile(path)
	must(t, err)
	refused := func(how string, at int, damaged []byte) {
		must(t, os.WriteFile(path, damaged, 0o600))
		if _, _, err := Open(dir, opts); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s at byte %d: %v", how, at, err)
		}
		if after, _ := os.ReadFile(path); !bytes.Equal(after, damaged) {
			t.Errorf("%s at byte %d: the segment was changed", how, at)
		}
	}
	zeroed := func(at int) []byte { return slices.Concat(whole[:at], make([]byte, 512), whole[at+512:]) }
	for at := 0; at < int(l.files.offset); at += 512 {
		refused("a zeroed sector", at, zeroed(at))
		refused("the file cut short", at, whole[:at])
	}
	must(t, os.Truncate(l.files.mark.path, 0))
	for at := 0; at+512 <= lastFrame; at += 512 {
		refused("a zeroed sector, and no mark", at, zeroed(at))
	}
	must(t, os.Remove(path))
	if _, _, err := Open(dir, opts); !errors.Is(err, ErrCorrupt) {
		t.Errorf("with no segment: %v", err)
	}
}

func TestAnEntryCannotMakeATornWriteLookLikeDamage(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{SegmentBytes: 8192})
	forged := order.AppendUint64(make([]byte, 8), l.files.next+1)
	order.PutUint32(forged, crc32.Checksum(forged[4:], castagnoli))
	start := l.files.offset
	l.write(t, &consensus.Write{Entries: []consensus.Entry{{Position: at(1, 2), Data: slices.Concat(make([]byte, 600), forged, []byte("end"))}}})
	_, err := l.files.tail.WriteAt(make([]byte, 512-start), start) // The first sector did not reach the disk.
	must(t, errors.Join(err, l.Close(), os.Remove(l.files.mark.path)))
	must(t, open(t, dir, Options{}).Close())
}

func TestASegmentWithNoSaltIsRead(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{SegmentBytes: 8192})
	l.files.segments[0].salt = 0
	l.files.next = 1
	l.files.offset = 0
	l.grow(t, 3)
	must(t, errors.Join(l.Close(), os.Rename(segments(dir)[0], filepath.Join(dir, LogDir, "0000000000000001.wal"))))
	for want := 3; want < 5; want++ {
		l = open(t, dir, Options{})
		if len(l.Entries) != want {
			t.Fatalf("it holds %d entries, want %d", len(l.Entries), want)
		}
		l.grow(t, 1)
		must(t, l.Close())
	}
}

func TestADamagedSnapshotIsNotTakenForNone(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{})
	must(t, l.Close())
	whole, err := os.ReadFile(l.snapshotPath)
	must(t, err)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 0x10
		for _, damaged := range [][]byte{flipped, whole[:at]} {
			must(t, os.WriteFile(l.snapshotPath, damaged, 0o600))
			if _, _, err := Open(dir, Options{}); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("with damage at byte %d: %v", at, err)
			}
		}
	}
}

func TestCompactionFreesSegmentsAndKeepsTheVote(t *testing.T) { synctest.Test(t, testCompaction) }

func testCompaction(t *testing.T) {
	dir := t.TempDir()
	opts := Options{SegmentBytes: 256}
	l := open(t, dir, opts)
	l.write(t, &consensus.Write{State: consensus.HardState{Vote: 7}})
	grow := func(entries int) {
		for range entries {
			l.grow(t, 1)
			synctest.Wait() // for the chores
		}
	}
	grow(40)
	oldest := segments(dir)[:5]
	must(t, l.SaveSnapshot(&consensus.Snapshot{Position: at(1, 39)}))
	grow(40)
	must(t, l.Close())
	left := segments(dir)
	if slices.ContainsFunc(oldest, func(path string) bool { return slices.Contains(left, path) }) {
		t.Fatalf("of %v, some remain in %v", oldest, left)
	}
	l = open(t, dir, opts)
	if l.State.Vote != 7 || l.Entries[0].Index != 40 {
		t.Fatalf("the vote is %d, or entry 40 is gone", l.State.Vote)
	}
	must(t, l.Close())

	must(t, os.Remove(left[1]))
	if _, _, err := Open(dir, opts); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("with a segment missing: %v", err)
	}
}

func TestAWriteThatFailsCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	l := open(t, dir, Options{})
	w := &consensus.Write{Entries: []consensus.Entry{{Position: at(1, 2)}}}
	writable := l.files.tail
	readOnly, err := os.Open(writable.Name())
	must(t, err)
	l.files.tail = readOnly
	if l.Write(w) == nil {
		t.Fatal("a write that failed was called durable")
	}
	l.files.tail = writable
	must(t, errors.Join(readOnly.Close(), l.Write(w), l.Close()))
	l = open(t, dir, Options{})
	defer l.Close()
	if len(l.Entries) != 1 {
		t.Fatalf("it holds %v", l.Entries)
	}
}

// FuzzOpen reads its input both as a raw segment and, so as to get past the checksum, as the body of a frame.
func FuzzOpen(f *testing.F) {
	seed, err := appendFrame(nil, &consensus.Write{Entries: []consensus.Entry{{Position: at(1, 2), Data: []byte("data")}}}, true)
	must(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		frame := append(order.AppendUint64(order.AppendUint32(nil, uint32(len(input))), 1), input...)
		for _, content := range [][]byte{input, append(order.AppendUint32(nil, crc32.Checksum(frame, castagnoli)), frame...)} {
			dir := t.TempDir()
			must(t, open(t, dir, Options{SegmentBytes: 256}).Close())
			must(t, os.Remove(segments(dir)[0]))
			must(t, os.WriteFile(filepath.Join(dir, LogDir, "1-0"+suffix), content, 0o600)) // with no salt
			l, disk, err := Open(dir, Options{})
			if err != nil {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatal(err)
				}
				continue
			}
			if disk.Last().Index != uint64(1+len(disk.Entries)) {
				t.Errorf("it holds %v", disk)
			}
			must(t, l.Close())
		}
	})
}
