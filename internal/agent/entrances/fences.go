package entrances

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

const (
	// DraftSuffix follows a FenceFile's name while it is written anew.
	DraftSuffix = ".draft"
	// maxAppended is how many fences are added to the file before that.
	maxAppended = 1 << 14
	// rewritePause is how long an agent does without the file before it tries again.
	rewritePause = 5 * time.Second
)

// A FenceFile hands a host's fences to its next agent. It lies in the machine's memory, since a disk may come back old without
// a sign of that. It has every fence, or else is removed. It is not safe for concurrent use.
type FenceFile struct {
	Path   string        // empty if the machine has no place in memory
	Header func() []byte // tells this cluster from an earlier one with the same names
	Fences *host.Fences
	Log    *slog.Logger
	// Noted is what the disk's FenceNote had at the agent's start.
	Noted coflow.Arrival

	file     *os.File // nil if it must be written anew
	appended int
	retryAt  coflow.Time // 0 unless the last try has failed
}

// Open restores the fences that earlier agents have left, if the last agent has kept those. Otherwise it begins anew.
func (f *FenceFile) Open(now coflow.Time, wall time.Time, wereKept func(began coflow.Arrival) bool) {
	saved := f.read()
	if saved.Began == 0 || !wereKept(saved.Began) {
		saved = host.SavedFences{Began: max(coflow.Arrival(wall.UnixMicro()), f.Noted)}
	}
	f.Fences.Restore(saved)
	f.Save(now)
}

// read leaves out a last record that is cut short, since no report has followed that.
func (f *FenceFile) read() (all host.SavedFences) {
	text, _ := os.ReadFile(f.Path) // With none, the leader is asked.
	records, ours := bytes.CutPrefix(text, f.Header())
	for decoder := json.NewDecoder(bytes.NewReader(records)); ours; {
		var next host.SavedFences
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			f.Log.Warn("ignoring the saved fences, so connections with older tickets need a leader", "file", f.Path, "error", err)
			return host.SavedFences{}
		}
		next.Coflows = append(all.Coflows, next.Coflows...)
		next.Former = append(all.Former, next.Former...)
		all = next
	}
	return all
}

// Save must come between each lease and the next report.
func (f *FenceFile) Save(now coflow.Time) {
	news, suffices := f.Fences.TakeNew()
	var err error
	switch {
	case f.Path == "" || now < f.retryAt:
		return
	case !suffices || f.file == nil || f.appended >= maxAppended:
		err = f.rewrite()
	case len(news.Coflows) > 0:
		f.appended += len(news.Coflows)
		err = json.NewEncoder(f.file).Encode(news)
	}
	if err == nil {
		f.retryAt = 0
		return
	}
	if f.retryAt == 0 {
		f.Log.Warn("cannot save the fences, so after a restart connections with older tickets would need a leader", "error", err)
	}
	f.retryAt = now + rewritePause
	f.Close()
	_ = os.Remove(f.Path + DraftSuffix) // Either may not be there.
	_ = os.Remove(f.Path)
}

func (f *FenceFile) rewrite() (err error) {
	f.Close()
	f.appended = 0
	f.file, err = os.OpenFile(f.Path+DraftSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err := f.file.Write(f.Header()); err != nil {
		return err
	}
	if err := json.NewEncoder(f.file).Encode(f.Fences.Save()); err != nil {
		return err
	}
	return os.Rename(f.Path+DraftSuffix, f.Path)
}

// Close leaves the file as it is.
func (f *FenceFile) Close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}
