package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	// CheckpointPeriod is how often Checkpoint must be called.
	CheckpointPeriod = 50 * time.Millisecond
	// A checkpoint covers one in so many coflows, so that no large log entry holds up a registration.
	checkpointParts = 8
	// auditPeriod is how often the planner looks for lost hosts and abandoned coflows, and repeats its endings.
	auditPeriod = time.Second
	// A coflow that needs a lost host fails once no other host has seen it change for this long.
	stillFor = 5 * time.Second
	// rumourWait is long enough for a living receiver to have reported, and gathering for it to have found a new leader.
	rumourWait = 500 * time.Millisecond
	gathering  = 3 * time.Second
)

// A life is what decides when a coflow ends, and what a later leader must know of it.
type life struct {
	activeAt       coflow.Time
	unsaved, ended bool
	seal           *coflow.Seal
	sealedAt       coflow.Time
	idle           time.Duration

	past      Progress       // what checkpoints hold, and the counts of retired incarnations
	retired   []Count        // since the last checkpoint
	newAcks   coflow.FlowSet // likewise
	acked     uint64         // flows, in past and newAcks together
	receivers receivers

	backloggedAt coflow.Time
	missing      []absence
	ending       *Ending // found, and not yet durable
}

// receivers remembers who acknowledged each flow. Jobs number their flows densely, so neighbours share an entry.
type receivers map[coflow.FlowID]*neighbours

type neighbours struct {
	known uint16 // a bit for each
	hosts [16]coflow.Host
}

// note returns the first host that was noted for the flow, and whether that was before this call.
func (r *receivers) note(flow coflow.FlowID, host coflow.Host) (first coflow.Host, known bool) {
	if *r == nil {
		*r = receivers{}
	}
	n, i := (*r)[flow/16], flow%16
	if n == nil {
		n = new(neighbours)
		(*r)[flow/16] = n
	}
	if known = n.known&(1<<i) != 0; !known {
		n.known, n.hosts[i] = n.known|1<<i, host
	}
	return n.hosts[i], known
}

// An absence is a lost host on which a coflow had unfinished flows.
type absence struct {
	host *host
	how  string
}

// Seal tells the planner which flows complete a coflow.
func (p *Planner) Seal(now coflow.Time, id coflow.ID, s coflow.Seal) {
	e := p.entries[id]
	if e == nil || e.seal != nil {
		return
	}
	e.seal, e.sealedAt, e.activeAt = &s, now, now
	for _, u := range e.uses {
		u.host.sealed = append(u.host.sealed, wire.Sealed{Coflow: id, Seal: s})
		if u.held {
			p.owe(u.host)
		}
	}
	if s.Tunnels {
		p.sealing = append(p.sealing, e)
	} else if e.allAcked() {
		p.end(e, coflow.Complete, "")
	}
}

// Endings returns the endings found since the last call.
func (p *Planner) Endings() []Ending {
	found := p.endings
	p.endings = nil
	return found
}

// A rumour is an acknowledgement as a flow's sender has reported it.
type rumour struct {
	at  coflow.Time
	ack wire.Acked
}

// hearAck takes a receiver's word at once. A sender's word stands in for it only after a wait, in case the receiver has
// died: otherwise the coflow could complete before its last bytes had been counted.
// By then most coflows have ended, and there is nothing to look up.
func (p *Planner) hearAck(now coflow.Time, from coflow.Host, ack wire.Acked) {
	if from == ack.Receiver {
		p.acknowledge(now, ack)
	} else {
		p.rumours = append(p.rumours, rumour{max(now, p.since+gathering), ack})
	}
}

func (p *Planner) believeRumours(now coflow.Time) {
	for ; len(p.rumours) > 0 && now-p.rumours[0].at >= rumourWait; p.rumours = p.rumours[1:] {
		p.acknowledge(now, p.rumours[0].ack)
	}
}

func (p *Planner) acknowledge(now coflow.Time, ack wire.Acked) {
	e := p.entries[ack.Coflow]
	if e == nil {
		return
	}
	first, known := e.receivers.note(ack.Flow, ack.Receiver)
	if known {
		// Two flows with one ID would stand for one another, and the coflow could complete with either missing.
		if first != ack.Receiver {
			p.end(e, coflow.Failed, fmt.Sprintf("flow %d was received by both host %d and host %d: give each flow its own ID",
				ack.Flow, first, ack.Receiver))
		}
		return
	}
	e.activeAt = now
	if !e.past.Acked.Has(ack.Flow) {
		e.newAcks.Add(ack.Flow)
		e.acked, e.unsaved = e.acked+1, true
	}
	if e.seal != nil && !e.seal.Tunnels && e.allAcked() {
		p.end(e, coflow.Complete, "")
	}
}

func (e *entry) allAcked() bool {
	return e.acked >= e.seal.Flows.Len() && e.past.Acked.Union(e.newAcks).Covers(e.seal.Flows)
}

// finishSealing completes coflows with tunnels. No seal can name those, and a host may have one that it has not yet
// reported, so every host that is not lost must first have reported since the seal.
func (p *Planner) finishSealing(now coflow.Time) {
	if len(p.sealing) == 0 {
		return
	}
	fresh := coflow.Never
	for _, h := range p.roll {
		if !p.lost(now, h) {
			fresh = min(fresh, h.freshAt)
		}
	}
	p.sealing = slices.DeleteFunc(p.sealing, func(e *entry) bool {
		if !e.ended && e.sealedAt < fresh && e.open == 0 && len(e.missing) == 0 && e.allAcked() {
			p.end(e, coflow.Complete, "")
		}
		return e.ended || e.ending != nil
	})
}

func (p *Planner) end(e *entry, state coflow.State, reason string) {
	if e.ending == nil {
		e.ending = &Ending{Coflow: e.ticket.Coflow, State: state, Reason: reason, Service: e.service, Busiest: e.busiest}
		p.endings = append(p.endings, *e.ending)
	}
}

func (p *Planner) lost(now coflow.Time, h *host) bool { return now-h.heardAt >= p.config.HostTimeout }

// lose gives a host up. Its coflows do not fail at once: it may be cut off only from us, and still be moving their bytes.
func (p *Planner) lose(h *host, how string) {
	for _, at := range h.places {
		if at.open {
			at.entry.missing = append(at.entry.missing, absence{h, how})
		}
	}
	p.retire(h)
	h.contact = false
}

func (p *Planner) audit(now coflow.Time) {
	p.nextAudit = now + auditPeriod
	for _, e := range p.active {
		if e.ending != nil {
			p.endings = append(p.endings, *e.ending)
		}
	}
	silence := fmt.Sprintf("has been silent for %v", p.config.HostTimeout)
	for _, h := range p.roll {
		if h.contact && p.lost(now, h) {
			p.lose(h, silence)
		}
	}
	for _, e := range p.active {
		e.missing = slices.DeleteFunc(e.missing, func(a absence) bool { return a.host.contact })
		if len(e.missing) > 0 && now-e.activeAt >= stillFor {
			p.end(e, coflow.Failed, fmt.Sprintf("host %d %s", e.missing[0].host.id, e.missing[0].how))
		}
		if e.moving != [2]int{} {
			e.backloggedAt = now
		}
		quiet := now - max(e.activeAt, e.backloggedAt)
		if quiet >= p.config.HostTimeout { // its host may have died before this leader could hear from it
			for _, id := range e.stated {
				if h := p.hosts[id]; h != nil && p.lost(now, h) {
					p.end(e, coflow.Failed, fmt.Sprintf("host %d %s", id, silence))
				}
			}
		}
		if e.idle > 0 && quiet >= e.idle {
			p.end(e, coflow.Failed, fmt.Sprintf("abandoned: no flow has opened, moved or finished for %v", e.idle))
		}
	}
}

// Checkpoint returns what has changed in the next part of the coflows.
func (p *Planner) Checkpoint() []Progress {
	p.checkpoints++
	var part []Progress
	for _, e := range p.active {
		if !e.unsaved || uint64(e.ticket.Coflow)%checkpointParts != p.checkpoints%checkpointParts {
			continue
		}
		changed := Progress{Coflow: e.ticket.Coflow, Counts: e.retired, Acked: e.newAcks}
		for _, u := range e.uses {
			if u.counted.Bytes > u.saved {
				changed.Counts, u.saved = append(changed.Counts, u.counted), u.counted.Bytes
			}
		}
		slices.SortFunc(changed.Counts, Count.compare)
		e.past.Acked = e.past.Acked.Union(e.newAcks)
		part, e.retired, e.newAcks, e.unsaved = append(part, changed), nil, nil, false
	}
	return part
}

func (p *Progress) count(host coflow.Host, incarnation uint64) coflow.Bytes {
	if i, found := slices.BinarySearchFunc(p.Counts, Count{Host: host, Incarnation: incarnation}, Count.compare); found {
		return p.Counts[i].Bytes
	}
	return 0
}
