package wal

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
	"pgregory.net/rapid"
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

func open(t fataler, dir string, opts Options) *Log {
	t.Helper()
	l, err := Open(dir, opts)
	must(t, err)
	return l
}

// write gives each entry a frame of its own.
func write(t fataler, l *Log, count int) {
	t.Helper()
	for range count {
		_, last := l.Last()
		must(t, l.StoreLog(&raft.Log{Index: last + 1, Term: 1, Data: bytes.Repeat([]byte{'x'}, 50)}))
		must(t, l.Sync(context.Background()))
	}
}

func segments(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+suffix))
	return paths
}

func TestLogMatchesAModel(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		must(t, err)
		opts := Options{SegmentBytes: 256, Keep: 2}
		l := open(t, dir, opts)
		defer func() { must(t, l.Close()) }()
		entries, values := map[uint64]raft.Log{}, map[string]uint64{}
		first, next, term := uint64(1), uint64(1), uint64(1) // entries from first on must be there
		drop := func(from uint64) {
			must(t, l.DeleteRange(from, math.MaxUint64))
			maps.DeleteFunc(entries, func(index uint64, _ raft.Log) bool { return index >= from })
			next, term = from, term+1
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for _, data := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 300), 1, 5).Draw(t, "data") {
					entries[next] = raft.Log{Index: next, Term: term, Type: raft.LogType(next % 3), Data: data}
					must(t, l.StoreLog(new(entries[next])))
					next++
				}
			},
			"truncate": func(t *rapid.T) { drop(rapid.Uint64Range(first, next).Draw(t, "from")) },
			"install a snapshot": func(t *rapid.T) {
				from, _ := l.FirstIndex()
				first = next + 10
				drop(from)
				clear(entries)
				next = first
			},
			"compact": func(t *rapid.T) {
				if next < first+2 {
					t.Skip()
				}
				to := rapid.Uint64Range(first, next-2).Draw(t, "to")
				from, _ := l.FirstIndex()
				must(t, l.DeleteRange(from, to))
				first = max(first, max(to+1, opts.Keep)-opts.Keep)
			},
			"set": func(t *rapid.T) {
				key := rapid.SampledFrom([]string{"term", "vote"}).Draw(t, "key")
				values[key]++
				must(t, l.SetUint64([]byte(key), values[key]))
			},
			"sync": func(t *rapid.T) { must(t, l.Sync(t.Context())) },
			"reopen": func(t *rapid.T) {
				must(t, errors.Join(l.Sync(t.Context()), l.Close()))
				l = open(t, dir, opts)
			},
			"": func(t *rapid.T) {
				from, _ := l.FirstIndex()
				_, last := l.Last()
				if durable, _ := l.Durable(); durable >= next || last >= next || next > first && (from > first || last != next-1) {
					t.Fatalf("it holds %d to %d, durable to %d; want %d to %d", from, last, durable, first, next-1)
				}
				for index := max(from, 1); index <= last; index++ {
					var got raft.Log
					must(t, l.GetLog(index, &got))
					if want := entries[index]; got.Term != want.Term || got.Type != want.Type || !bytes.Equal(got.Data, want.Data) {
						t.Fatalf("entry %d is %v, want %v", index, got, want)
					}
				}
				for key, want := range values {
					if got, _ := l.GetUint64([]byte(key)); got != want {
						t.Fatalf("%s is %d, want %d", key, got, want)
					}
				}
			},
		})
	})
}

func TestDamageIsATornWriteOnlyInTheLastFrame(t *testing.T) {
	dir, opts := t.TempDir(), Options{SegmentBytes: 1024}
	l := open(t, dir, opts)
	write(t, l, 2)
	lastFrame := l.files.offset
	write(t, l, 1)
	end := l.files.offset
	must(t, l.Close())
	path := segments(dir)[0]
	whole, err := os.ReadFile(path)
	must(t, err)

	for at := range end {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x10
		must(t, os.WriteFile(path, damaged, 0o600))
		l, err := Open(dir, opts)
		if at < lastFrame {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("with byte %d rotten: %v", at, err)
			}
			continue
		}
		must(t, err)
		if _, last := l.Last(); last != 2 {
			t.Fatalf("with byte %d torn, the log ends at %d", at, last)
		}
		write(t, l, 2)
		must(t, l.Close())
		l = open(t, dir, opts)
		if _, last := l.Last(); last != 4 {
			t.Fatalf("after mending byte %d, the log ends at %d", at, last)
		}
		must(t, l.Close())
	}
}

func TestCompactionFreesSegmentsAndKeepsTheVote(t *testing.T) { synctest.Test(t, testCompaction) }

func testCompaction(t *testing.T) {
	dir, opts := t.TempDir(), Options{SegmentBytes: 256}
	l := open(t, dir, opts)
	must(t, l.Set([]byte("vote"), []byte("c1")))
	grow := func(entries int) {
		for range entries {
			write(t, l, 1)
			synctest.Wait() // for the chores
		}
	}
	grow(40)
	oldest := segments(dir)[:5]
	must(t, l.DeleteRange(1, 39))
	grow(40)
	must(t, l.Close())
	left := segments(dir)
	if slices.ContainsFunc(oldest, func(path string) bool { return slices.Contains(left, path) }) {
		t.Fatalf("of %v, some remain in %v", oldest, left)
	}
	l = open(t, dir, opts)
	if vote, _ := l.Get([]byte("vote")); string(vote) != "c1" || l.GetLog(40, new(raft.Log)) != nil {
		t.Fatalf("the vote is %q, or entry 40 is gone", vote)
	}
	must(t, l.Close())

	must(t, os.Remove(left[1]))
	if _, err := Open(dir, opts); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("with a segment missing: %v", err)
	}
}

func TestNothingIsDurableWhileWritesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		l := open(t, t.TempDir(), Options{BeforeWrite: func() error {
			if full.Load() {
				return syscall.ENOSPC
			}
			return nil
		}})
		defer l.Close()
		full.Store(true)
		must(t, l.StoreLog(&raft.Log{Index: 1, Term: 1}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := l.Sync(ctx)
		if durable, _ := l.Durable(); err == nil || durable != 0 || !errors.Is(l.Trouble(), syscall.ENOSPC) {
			t.Fatalf("Sync says %v, Durable %d and Trouble %v", err, durable, l.Trouble())
		}
		full.Store(false)
		must(t, errors.Join(l.Sync(t.Context()), l.Trouble()))
	})
}

// FuzzOpen reads its input both as a raw segment and, so as to get past the checksum, as the body of a frame.
func FuzzOpen(f *testing.F) {
	f.Add(appendValue(appendTruncation(appendEntry(nil, 7, entry{1, raft.LogCommand, []byte("data")}), 8), "key", []byte("value")))
	f.Fuzz(func(t *testing.T, input []byte) {
		frame := append(order.AppendUint64(order.AppendUint32(nil, uint32(len(input))), 1), input...)
		for _, content := range [][]byte{input, append(order.AppendUint32(nil, crc32.Checksum(frame, castagnoli)), frame...)} {
			dir := t.TempDir()
			must(t, os.WriteFile(filepath.Join(dir, "1"+suffix), content, 0o600))
			l, err := Open(dir, Options{})
			if err != nil {
				if !errors.Is(err, ErrCorrupt) {
					t.Fatal(err)
				}
				continue
			}
			if _, last := l.Last(); last != 0 {
				must(t, l.GetLog(last, new(raft.Log)))
			}
			must(t, l.Close())
		}
	})
}
