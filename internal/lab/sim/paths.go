package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An impairment is something wrong, for a time, with the paths between one host and all its peers.
type impairment struct {
	host     coflow.Host
	from, to coflow.Time

	delay       time.Duration // each way
	severed     bool          // what is sent arrives only once the path is mended
	damageEvery coflow.Bytes  // if not 0, one in so many bytes of payload is changed
}

func (p *impairment) between(a, b coflow.Host) bool { return a == p.host || b == p.host }

// heldUntil is when a message that leaves at some time gets past the impairments of its path. Those that leave later
// never pass it, since they share its connection.
func (w *world) heldUntil(leaves coflow.Time, a, b coflow.Host) coflow.Time {
	until := leaves
	for i := range w.impairments {
		p := &w.impairments[i]
		switch {
		case leaves < p.from || !p.between(a, b):
		case p.severed:
			until = max(until, p.to)
		default:
			until = max(until, min(leaves, p.to)+p.delay)
		}
	}
	return until
}

// damages reports whether a message that arrives now has payload that fails its checksum.
func (m *machine) damages(peer coflow.Host, message *wire.Message) bool {
	if message.Kind != wire.Data {
		return false
	}
	for i := range m.impairments {
		p := &m.impairments[i]
		if p.damageEvery > 0 && p.from <= m.now && m.now < p.to && p.between(m.id, peer) {
			return m.dice.Int64N(int64(p.damageEvery)) < int64(message.Bytes)
		}
	}
	return false
}
