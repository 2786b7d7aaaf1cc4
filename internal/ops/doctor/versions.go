package doctor

import (
	"math"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// versions fails if any two nodes cannot talk to each other, and warns of an upgrade that is under way.
func (e *examination) versions() {
	const check = "versions"
	if e.status == nil {
		return
	}
	builds := census{}
	protocols := census{}
	for _, m := range e.status.Members {
		builds.add(m.Version, m.Name)
		protocols.add(m.Protocols, m.Name)
	}
	for _, h := range e.status.Hosts {
		// An agent that cannot talk to the leader is not live, so every host that ought to be live counts. So does one
		// that has expired or been drained meanwhile, if its agent is still running.
		if h.Live || h.Incompatible || !h.Expired && !h.Draining {
			builds.add(h.Version, h.Name)
			protocols.add(h.Protocols, h.Name)
		}
	}
	shared := compat.Range{Newest: math.MaxUint8}
	for text := range protocols {
		r := compat.ParseRange(text)
		shared = compat.Range{Oldest: max(shared.Oldest, r.Oldest), Newest: min(shared.Newest, r.Newest)}
	}
	switch {
	case shared.Oldest > shared.Newest:
		e.addFinding(check, Failed, "some nodes cannot talk to each other, since they speak the protocols %v: run one release on all", protocols)
	case len(builds) > 1:
		e.addFinding(check, Warning, "mixed, as during an upgrade: %v", builds)
	default:
		e.addFinding(check, OK, "every node runs %v", builds)
	}
}
