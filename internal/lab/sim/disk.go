package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// These are as in the real agent.
const (
	acksPeriod      = 250 * time.Millisecond // it saves its acknowledgements so often
	unansweredAfter = 500 * time.Millisecond // once it has had no lease for so long
)

// A disk is what an agent finds when it starts.
type disk struct {
	directory *registry.Setup
	acks      []host.SavedAcks // synced
	appended  []host.SavedAcks // since then. The page cache keeps them through a kill, but not through a loss of power.
	tallies   []host.SavedTally
	since     coflow.Time // The tallies are all that have been made since then, on the world's clock.
}

// keepAcks writes the acknowledgements to disk again and again, while no leader answers the agent.
func (m *machine) keepAcks() {
	if m.running() && m.now-m.leasedAt > unansweredAfter {
		m.saveAcks()
	}
	if m.core != nil {
		m.core.TakeNewAcks() // diskAfterKill makes up for these.
	}
	m.after(acksPeriod, m.keepAcks)
}

func (m *machine) saveAcks() {
	m.disk.acks, _ = m.core.SaveAcks()
	m.disk.appended = nil
}

// diskAfterKill is what the agent would leave if it were killed now: every acknowledgement, but no count that it has not synced.
func (m *machine) diskAfterKill() disk {
	d := m.disk
	if m.core == nil {
		return d
	}
	d.appended, _ = m.core.SaveAcks()
	for i := range d.appended {
		d.appended[i].Counts = nil
	}
	d.tallies = m.core.AllTallies() // The real agent writes each change as it happens.
	d.since = m.now - (m.local - m.core.RecordsBegin())
	return d
}
