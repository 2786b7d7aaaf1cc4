package plan

import (
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// No seal can name a tunnel's flows, and a tunnel opens without a coordinator. So the evidence that a coflow's tunnels
// are over is the word of each host that could have one: a report, made after the seal, with nothing of the coflow open.
// Silence is never evidence. It keeps the coflow active until the host speaks or the coflow is abandoned.

// A witness is a host whose word a coflow with tunnels still needs.
type witness struct {
	host  coflow.Host
	since coflow.Time // only a report that was made after this counts
	// presumed says that nothing shows the host to have taken part, except that the seal names no hosts.
	presumed bool
}

// summon makes witnesses of the hosts that the seal names, or else of all. The named are asked to report at once.
// Asking all would take two messages for each host, so those only have their next heartbeat answered.
func (e *entry) summon(now coflow.Time, named []coflow.Host) {
	p := e.book.planner
	for _, id := range named {
		e.witnesses = append(e.witnesses, witness{host: id, since: now})
		if h := p.hosts[id]; h != nil {
			h.summonedAt = now + 1
			p.deskOf(id).owe(h.summonedAt, h, atOnce)
		}
	}
	if len(named) == 0 {
		p.summonedAt = now + 1
		for _, h := range p.roll {
			e.witnesses = append(e.witnesses, witness{host: h.id, since: now, presumed: true})
		}
	}
}

// excused reports whether a witness has spoken. Whatever it had open then is among its coflow's uses. An operator who
// removes a host vouches that it is gone, but not that the tunnels which it is known to have had were delivered.
func (p *Planner) excused(w witness) bool {
	h := p.hosts[w.host]
	if h == nil {
		return w.presumed
	}
	return h.freshAt > w.since
}

// finishSealing completes the coflows with tunnels whose witnesses have all spoken.
func (p *Planner) finishSealing(now coflow.Time) {
	p.sealing = slices.DeleteFunc(p.sealing, func(e *entry) bool {
		if e.ended.Ended() {
			return true
		}
		for len(e.witnesses) > 0 && p.excused(e.witnesses[0]) {
			e.witnesses = e.witnesses[1:]
		}
		if len(e.witnesses) == 0 && e.open == 0 && e.allAcked(now) {
			e.flowBytes = max(e.flowBytes, e.sent())
			e.end(coflow.Complete, "")
		}
		return e.ending != nil
	})
}

// sent is what the coflow's senders have reported. Tunnels have no acknowledgements with sizes, so it is the only count
// of those whose exit is unheard. It includes the few bytes that were in flight when a tunnel broke.
func (e *entry) sent() (total coflow.Bytes) {
	for u := range e.uses.all {
		total += u.ports[coflow.Egress].Bytes
	}
	return total
}

// lacks says which evidence an abandoned coflow was waiting for, as the end of a sentence.
func (e *entry) lacks() string {
	p := e.book.planner
	known := slices.IndexFunc(e.witnesses, func(w witness) bool { return !w.presumed })
	switch {
	case known >= 0 && p.hosts[e.witnesses[known].host] == nil:
		return fmt.Sprintf("; %s took part, and was removed from the cluster", p.name(e.witnesses[known].host))
	case known >= 0:
		return fmt.Sprintf("; %s took part, and has been silent", p.name(e.witnesses[known].host))
	case len(e.witnesses) > 0:
		return fmt.Sprintf("; %s has been silent, and might have a tunnel: name the hosts of the tunnels in the seal", p.name(e.witnesses[0].host))
	case e.seal == nil:
		return "; it was never sealed"
	case e.awaited > 0:
		return fmt.Sprintf("; %d of the flows in its seal did not arrive", e.awaited)
	case e.retries.running > 0:
		return fmt.Sprintf("; readers still wait for %d retries", e.retries.running)
	}
	return ""
}

func (p *Planner) name(id coflow.Host) string {
	if name, known := p.names[id]; known {
		return "host " + name
	}
	return fmt.Sprint("host ", id)
}
