//go:build linux

package members

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
)

const registrations = 300

func registerMany(s *site) {
	c := s.connect("ads")
	for i := range registrations {
		s.register(c, fmt.Sprint("acknowledged-", i))
	}
}

// spoilSector zeroes 512 aligned bytes in the middle of what a stopped member's log holds.
func spoilSector(s *site, name string) {
	segments, _ := filepath.Glob(filepath.Join(s.disk(name), "log", "*.wal"))
	last := segments[len(segments)-1]
	text := s.read(last)
	used := len(bytes.TrimRight(text, "\x00"))
	at := used / 2 &^ 511
	clear(text[at : at+512])
	s.must(os.WriteFile(last, text, 0o600))
	s.Logf("zeroed bytes %d to %d of the %d in use", at, at+512, used)
}

func checkNothingLost(s *site) {
	kept, err := s.connect("ads", "c0").List(s.within(5*time.Second), client.Filter{})
	s.must(err)
	if len(kept) != registrations {
		s.Errorf("the member serves %d of %d acknowledged registrations, and its log does not mention any damage:\n%s", len(kept), registrations, s.log("c0"))
	}
}

// The runbook: "A write torn by a crash is dropped; other damage stops the member from starting".
func TestASpoiltSectorIsNotTakenForATornWrite(t *testing.T) {
	t.Run("the only member", func(t *testing.T) {
		s := newSite(t, 1, 0)
		s.start("c0")
		registerMany(s)
		s.stop("c0")
		spoilSector(s, "c0")
		s.must(os.Remove(filepath.Join(s.dir, "c0.log")))
		s.start("c0")
		_, err := s.connect("ads").Find(s.within(3*time.Second), "", "acknowledged-0")
		if err != nil && !errors.Is(err, client.ErrNotFound) && strings.Contains(s.log("c0"), "damaged") {
			return
		}
		checkNothingLost(s)
	})
	t.Run("the survivor that is recovered", func(t *testing.T) {
		s := newSite(t, 3, 0)
		s.start("c0", "c1", "c2")
		s.awaitHealth(3)
		s.run("member", "lead", "c0")
		registerMany(s)
		s.stop("c1", "c2")
		s.stop("c0")
		spoilSector(s, "c0")
		s.must(os.Remove(filepath.Join(s.dir, "c0.log")))
		out, err := s.try("recover", "--yes", "--config", s.config("c0"))
		if err != nil && strings.Contains(out, "damaged") {
			return
		}
		t.Log(out)
		s.start("c0")
		checkNothingLost(s)
	})
}
