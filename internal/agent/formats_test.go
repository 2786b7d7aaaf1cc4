package agent

import (
	"testing"

	"github.com/shufflefair/shufflefair/internal/net/compat/compattest"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

func TestSavedFilesArePinned(t *testing.T) {
	compattest.PinJSON(t, "state", compattest.Filled[state]())
	compattest.PinGob(t, "acks", compattest.Filled[[]host.SavedAcks]())
	compattest.Pin(t, "marks", compattest.Filled[[]host.SavedMark](), func(marks []host.SavedMark) []byte { return appendMarks(nil, marks) },
		func(text []byte) ([]host.SavedMark, error) { return parseMarks(nil, text), nil })
}
