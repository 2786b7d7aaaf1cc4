package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// ZG7
func TestOnlyTheCoordinatorsUserCanReadItsRecords(t *testing.T) {
	w, dir := newWorld(t), filepath.Join(t.TempDir(), "50% of a disk?")
	if err := os.CopyFS(dir, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	w.play(w.open(Config{Dir: dir, KeepFor: 100_000 * time.Hour}), 2, 10, 10_000*time.Hour, true)
	files, _ := os.ReadDir(dir)
	if len(files) < 5 {
		t.Fatalf("the store must have old files, new ones and a journal, but has %v", files)
	}
	for _, f := range files {
		if info, err := f.Info(); err != nil || info.Mode() != privateMode {
			t.Errorf("%s: %v, %v", f.Name(), info, err)
		}
	}
}
