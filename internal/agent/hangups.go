package agent

import (
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A parked connection has no flow, so only a Hangup tells one end that the other has gone. That message has no answer,
// and may be lost with its link. So it is said again on each new link, until one has outlived it for long enough.

// ParkedFor is how long a pooled connection may stay parked. It also frees those whose other end has gone in silence.
const ParkedFor = 5 * time.Minute

const (
	// hangupHeardAfter is well beyond handshake.UserTimeout, after which a link that delivers nothing has broken.
	hangupHeardAfter = 10 * time.Second
	// maxHangups bounds those that are kept. Any further one is said only once.
	maxHangups = 1 << 15
)

// A hangup is one that its peer may not have heard.
type hangup struct {
	peer          coflow.Host
	key           coflow.FlowKey
	link          *link // on which it was last said
	since, saidAt coflow.Time
}

// HangUp tells a host that the connection to which a flow belonged is gone, even if that flow and its coflow have ended.
// The host may be told more than once.
func (a *Agent) HangUp(key coflow.FlowKey, to string) {
	a.lock()
	defer a.stepAndUnlock()
	if peer, known := a.directory.Named(to); known && a.ctx.Err() == nil {
		a.links.hangUp(peer.Host, key)
	}
}

func (p *peerLinks) hangUp(peer coflow.Host, key coflow.FlowKey) {
	h := &hangup{peer: peer, key: key, since: p.now}
	p.say(h)
	if len(p.hangups) < maxHangups {
		p.hangups = append(p.hangups, h)
	}
}

func (p *peerLinks) say(h *hangup) {
	p.send(h.peer, &wire.Message{Kind: wire.Hangup, Key: h.key})
	h.link, h.saidAt = p.get(coflow.Egress, h.peer), p.now
}

// repeatHangups says again those whose links have been replaced. It returns the peers to which any is still owed.
func (p *peerLinks) repeatHangups() map[coflow.Host]bool {
	owed := map[coflow.Host]bool{}
	p.hangups = slices.DeleteFunc(p.hangups, func(h *hangup) bool {
		switch l := p.get(coflow.Egress, h.peer); {
		case p.now-h.since > ParkedFor || p.directory.IsRevoked(h.peer):
			return true
		case !l.isUp():
			h.saidAt = p.now
		case l != h.link:
			p.say(h)
		case p.now-h.saidAt > hangupHeardAfter:
			return true
		}
		owed[h.peer] = true
		return false
	})
	return owed
}

func (a *Agent) hearHangup(peer coflow.Host, key coflow.FlowKey) {
	if a.observer != nil {
		a.observer.HungUp(key, a.directory.Host(peer).Name)
	}
}

func (a *Agent) tellLinked(l *link) {
	a.invite(l)
	if a.observer != nil && l.conn != nil {
		a.observer.Linked(a.directory.Host(l.peer).Name, l.incarnation)
	}
}
