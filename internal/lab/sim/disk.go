package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/host/counts"
)

// acksPeriod is the longest that the real agent rests between two syncs of its acknowledgements and watermarks.
const acksPeriod = 250 * time.Millisecond

// A disk is what an agent finds when it starts.
type disk struct {
	directory *registry.Setup
	synced    savedAcks
	appended  savedAcks // since then. The page cache keeps them through a kill, but not through a loss of power.
}

// savedAcks are a part of the agent's file of acknowledgements and watermarks. Its copy in memory needs no model: after a kill the
// file has all that it has, and a loss of power takes it. So does a lost disk here, which is worse than a real one.
type savedAcks struct {
	acks  []host.SavedAcks
	marks []counts.Saved
}

// keepAcks syncs the acknowledgements and watermarks again and again, also those that a killed agent had only appended.
func (m *machine) keepAcks() {
	if m.running() && (m.core.Acks.HasNew() || m.core.Counts.HasUnsaved() || len(m.disk.appended.acks)+len(m.disk.appended.marks) > 0) {
		m.saveAcks()
		m.core.Acks.TakeNew() // diskAfterKill makes up for these.
		m.core.Counts.AppendUnsaved(nil)
	}
	m.after(acksPeriod, m.keepAcks)
}

func (m *machine) saveAcks() {
	m.disk.synced, m.disk.appended = m.diskAfterKill().appended, savedAcks{}
}

// diskAfterKill is what the agent would leave if it were killed now: every acknowledgement and every watermark.
func (m *machine) diskAfterKill() disk {
	d := m.disk
	if m.core == nil {
		return d
	}
	d.appended.acks, _ = m.core.Acks.Save()
	d.appended.marks = m.core.Counts.All()
	return d
}
