//go:build linux

package disks

import (
	"io"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A flow within one host loses both of its ends and its reader at once. Its last marks were appended, but not synced.
func TestACountSurvivesAPowerCut(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "N32", Symptom: "the new leader shows", Sometimes: true, Parallel: true}) {
		return
	}
	const size = 100_000
	s := newSite(t, 1, 2)
	s.onDrive("h1", 32<<20)
	s.start("c0", "h1")
	s.awaitReady("c0", "h1")
	c := s.connect("ads")
	cf := s.register(c, "cut")
	var delivered int64
	for attempt := range uint32(3) {
		task, flow := c.OnHost(s.socket("h1")), client.Flow{Attempt: attempt}
		r, err := task.Receive(s.within(time.Minute), cf.Ticket, flow)
		s.must(err)
		w, err := task.Send(s.within(time.Minute), cf.Ticket, flow, "h1")
		s.must(err)
		_, err = w.Write(make([]byte, size))
		s.must(err)
		n, err := io.CopyN(io.Discard, r, size)
		s.must(err)
		delivered += n
		s.powerCut("h1")
		_ = task.Close()
		s.start("h1")
		s.awaitReady("h1")
	}
	time.Sleep(2 * time.Second)
	s.kill("c0")
	s.start("c0")
	s.awaitReady("c0")
	shown, err := c.Get(s.within(time.Minute), cf.ID)
	s.must(err)
	if int64(shown.Service) < delivered {
		t.Errorf("the new leader shows %d bytes, and %d were read", shown.Service, delivered)
	}
}
