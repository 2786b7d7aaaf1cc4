package acks

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func TestTheCopyIsBounded(t *testing.T) {
	marks := make([]counts.Saved, maxCopy/markRoom+1)
	for i := range marks {
		marks[i].Watermark = wire.Watermark{Coflow: 1, Flow: coflow.FlowID(i), Bytes: 1}
	}
	all := Contents{Marks: marks[:1000]}
	source := Source{Owner: owner, All: func() Contents { return all }, Log: slog.New(slog.DiscardHandler)}
	c, _ := OpenCopy(filepath.Join(t.TempDir(), "copy"), func() []byte { return nil }, source)
	defer c.Close()
	records := owner.Encode(nil, all)
	for range 10 * slack / len(records) {
		c.Append(records)
		if info, err := os.Stat(c.path); err != nil || info.Size() > int64(3*len(records)+slack) {
			t.Fatalf("the copy of %d bytes has grown to %+v: %v", len(records), info, err)
		}
	}
	all.Marks = marks
	c.Append(owner.Encode(nil, all))
	if _, err := os.Stat(c.path); err == nil {
		t.Errorf("there is a copy of %d marks", len(marks))
	}
	all.Marks, c.retryAt = nil, 0
	c.Append(records)
	if _, err := os.Stat(c.path); err != nil {
		t.Error(err)
	}
}

func TestASmallFileSystemInMemoryHasNoRoom(t *testing.T) {
	dir := t.TempDir()
	if err := unix.Mount("none", dir, "tmpfs", 0, "size=1m"); err != nil {
		testenv.Missing(t, "the right to mount a tmpfs")
	}
	defer func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }()
	if !hasRoom(dir, 1<<19) || hasRoom(dir, 2<<20) {
		t.Error("1 MiB has room for half of that, and not for twice")
	}
}
