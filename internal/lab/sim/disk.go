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
	departurePeriod = 250 * time.Millisecond // a writer learns within so long that its first bytes have left
)

// A disk is what an agent finds when it starts.
type disk struct {
	directory *registry.Setup
	acks      []host.SavedAcks
}

// keepAcks writes the acknowledgements to disk again and again, while no leader answers the agent.
func (m *machine) keepAcks() {
	if m.running() && m.now-m.leasedAt > unansweredAfter {
		m.saveAcks()
	}
	m.after(acksPeriod, m.keepAcks)
}

func (m *machine) saveAcks() { m.disk.acks, _ = m.core.SaveAcks() }

// knowsOfReader reports whether an agent that stopped at a time had told the writer that its first bytes had left.
func (s *source) knowsOfReader(stoppedAt coflow.Time) bool {
	return s.firstSentAt != 0 && s.firstSentAt+departurePeriod <= stoppedAt
}
