package agent

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/durable"
)

// A leader saves acknowledgements within half a second of hearing them. An agent therefore writes them, and its
// counts, to its own disk only when it stops, and while no leader answers it.
const (
	acksName = "acks"
	// acksPurpose keys the file's checksum, so that it counts only on this host and in this format.
	acksPurpose = "shufflefair acknowledgements 3"
	acksPeriod  = 250 * time.Millisecond
	// unansweredAfter is more than two heartbeats, and than most failovers.
	unansweredAfter = 500 * time.Millisecond
	// removeAcksAfter is how long a leader must have answered before the file is removed.
	removeAcksAfter = 30 * time.Second
)

func (a *Agent) acksPath() string { return filepath.Join(a.node.Paths.Data, acksName) }

func (a *Agent) signAcks(text []byte) []byte {
	mac := macOf(a.node.Trust.Secret(acksPurpose))
	mac.Write(text)
	return mac.Sum(nil)
}

func (a *Agent) readAcks() (saved []host.SavedAcks, err error) {
	file, err := os.ReadFile(a.acksPath())
	if err != nil {
		return nil, err
	}
	sum := file[:min(sha256.Size, len(file))]
	text := file[min(sha256.Size, len(file)):]
	if !hmac.Equal(sum, a.signAcks(text)) {
		return nil, errors.New("it is damaged, or was written under another key")
	}
	err = gob.NewDecoder(bytes.NewReader(text)).Decode(&saved)
	return saved, err
}

// restoreAcks gives the core what the last agent has saved.
func (a *Agent) restoreAcks() {
	saved, err := a.readAcks()
	if err == nil {
		a.core.RestoreAcks(clock.Now(), saved)
	} else if !errors.Is(err, fs.ErrNotExist) {
		a.log.Warn("ignoring the saved acknowledgements; a coflow that lacks them fails as abandoned", "file", a.acksPath(), "error", err)
	}
}

func (a *Agent) writeAcks(saved []host.SavedAcks) error {
	if len(saved) == 0 {
		_ = os.Remove(a.acksPath()) // A file that stays behind does no harm.
		return nil
	}
	var text bytes.Buffer
	if err := gob.NewEncoder(&text).Encode(saved); err != nil {
		return err
	}
	return durable.WriteFile(a.acksPath(), append(a.signAcks(text.Bytes()), text.Bytes()...), 0o600)
}

// persistAcks runs until the agent stops, off the data path.
func (a *Agent) persistAcks() {
	var written uint64
	var failure error
	removeAt := clock.Now() + removeAcksAfter
	for rest := acksPeriod; a.pause(rest); {
		rest = acksPeriod
		now := clock.Now()
		a.mu.Lock()
		unanswered := now-a.leasedAt > unansweredAfter
		a.mu.Unlock()
		if unanswered {
			removeAt = now + removeAcksAfter
			written, failure = a.saveAcks(written, failure)
			rest += 4 * (clock.Now() - now) // Millions of them must not keep the disk busy.
		} else if removeAt != 0 && now >= removeAt {
			_ = a.writeAcks(nil) // That cannot fail.
			removeAt = 0
			written = 0
		}
	}
}

// saveAcks writes the file unless it has that version, and returns the one that it has. Only a first failure is logged.
func (a *Agent) saveAcks(written uint64, lastFailure error) (uint64, error) {
	a.mu.Lock()
	saved, version := a.core.SaveAcks()
	a.mu.Unlock()
	if version == written {
		return written, lastFailure
	}
	err := a.writeAcks(saved)
	if err == nil {
		return version, nil
	}
	if lastFailure == nil {
		a.log.Warn("cannot save acknowledgements; a restart before a leader has heard them would lose them", "error", err)
	}
	return written, err
}
