package replica

import (
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/consensus"
)

var someRecord = consensus.CrashRecord{Term: 3, Last: Position{Term: 3, Index: 9}, Witnesses: []consensus.Witness{{Name: "c1", Incarnation: 1<<63 + 1}}}

func configInMemory(t testing.TB) Config {
	dir, err := os.MkdirTemp("/dev/shm", "replica")
	t.Cleanup(func() { os.RemoveAll(dir) })
	if err != nil || !isInMemory(dir) {
		t.Skip("this needs a tmpfs at /dev/shm")
	}
	return Config{Cluster: "test", Name: "c0", Dir: "data", MemoryDir: dir}
}

func openAndRecord(t testing.TB, cfg Config) (_ *crashFile, last consensus.CrashRecord) {
	f, record, err := cfg.openCrashFile()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { f.file.Close() })
	f.replace(&consensus.CrashRecord{Witnesses: make([]consensus.Witness, 3)}) // Its end stays in the file.
	f.replace(&someRecord)
	return f, *record
}

func TestOnlyAWholeAndPrivateCrashRecordIsBelieved(t *testing.T) {
	for name, spoil := range map[string]func(f *crashFile) error{
		"whole":     func(*crashFile) error { return nil },
		"removed":   (*crashFile).remove,
		"cut short": func(f *crashFile) error { return f.file.Truncate(2) },
		"torn":      func(f *crashFile) error { _, err := f.file.WriteAt([]byte(`{"Origin":7`), 4); return err },
		"shared":    func(f *crashFile) error { return f.file.Chmod(0o666) },
	} {
		cfg := configInMemory(t)
		f, _ := openAndRecord(t, cfg)
		if err := spoil(f); err != nil {
			t.Fatal(err)
		}
		want := map[string]consensus.CrashRecord{"whole": someRecord}[name]
		if _, got := openAndRecord(t, cfg); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the next run got %+v", name, got)
		}
	}
}

func TestOnlyTheCrashFilesOfMembersThatAreLongGoneAreRemoved(t *testing.T) {
	cfg := configInMemory(t)
	files := map[string]*os.File{}
	for _, cfg.Name = range []string{"paused", "just crashed", "gone"} {
		f, _ := openAndRecord(t, cfg)
		files[cfg.Name] = f.file
	}
	files["just crashed"].Close()
	files["gone"].Close()
	for _, name := range []string{"paused", "gone"} {
		if err := os.Chtimes(files[name].Name(), time.Time{}, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	removeExpiredCrashFiles(cfg.MemoryDir)
	for name, file := range files {
		if _, err := os.Stat(file.Name()); (err != nil) != (name == "gone") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkReplacingACrashRecord(b *testing.B) {
	f, _ := openAndRecord(b, configInMemory(b))
	for b.Loop() {
		f.replace(&someRecord)
	}
}
