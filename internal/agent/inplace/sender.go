package inplace

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// reopenPeriod is the least time between two flows of one sender.
const reopenPeriod = 100 * time.Millisecond

// A stage says how far a sender has come.
type stage uint8

const (
	open     stage = iota // Whatever the program writes is this sender's.
	draining              // The sender's last byte is known, and has yet to be requested or acknowledged by the peer's TCP.
	finished              // The flow has been told where it ends.
)

// A sender is the direction of a claim that leaves this host. If its flow fails, the sender opens another for the bytes
// that have not been granted. So no offset has to survive a restart of either agent.
type sender struct {
	claim  *claim
	awaits bool // The sender does not answer a flow of the other host, and so expects one in return.
	stage  stage
	until  clamp.Seq // A sender that is draining ends here.

	flow           *outflow // The flow is nil after a failure, until reopenAt.
	reopenAt       coflow.Time
	ready, granted coflow.Bytes // These are offsets in the present flow, or in the next.
}

// An outflow is the agent.Valve of one of a sender's flows. It may be called after the sender has given it up.
type outflow struct {
	*sender
	out *host.Outbound
}

func (s *sender) drain(st clamp.State) {
	if s.stage == open {
		s.stage = draining
		s.until = st.Written
	}
}

func (s *sender) isGranted() bool { return s.stage == finished && s.granted == s.ready }

// request takes this sender's part of the bytes up to reach. The flow ends only when the peer's TCP has all of them, and
// any FIN, so that the other agent can find in its own socket where the flow ends, and why.
func (s *sender) request(st clamp.State, reach clamp.Seq) {
	c := s.claim.conn
	ready := s.ready
	stage := s.stage
	if st.Has(clamp.FinSent) {
		s.drain(st)
	}
	if s.stage == draining {
		reach = clamp.Earlier(reach, s.until)
	} else if s.claim.isUnclaimed() {
		reach = reach.Plus(c.RequestWindow())
	}
	if s.stage != finished && reach.Since(c.requested) > 0 {
		s.ready += coflow.Bytes(reach.Since(c.requested))
		c.requested = reach
	}
	finUnacked := st.Has(clamp.FinSent) && st.Acked != st.Sent
	delivered := c.requested.Since(s.until) >= 0 && st.Acked.Since(s.until) >= 0 && !finUnacked
	if s.stage == draining && (delivered || st.Has(clamp.Gone)) {
		s.stage = finished
	}
	switch {
	case s.flow == nil:
		s.open()
	case s.ready != ready || s.stage != stage:
		s.flow.supply()
	}
}

func (s *sender) open() {
	cl := s.claim
	locked := cl.conn.service.locked
	if locked.Now() < s.reopenAt {
		return
	}
	s.reopenAt = locked.Now() + reopenPeriod
	h := header{membership: cl.membership, Serial: cl.Serial, Tuple: cl.conn.Tuple, Ours: cl.Ours, Closed: cl.closed, Awaits: s.awaits}
	text, _ := json.Marshal(h) // Strings and numbers cannot fail.
	out, err := locked.Core().Open(locked.Now(), cl.ticket, newKey(cl.ticket), cl.Peer, 0, agent.InPlaceHeader+string(text))
	if err != nil {
		s.failed(err)
		return
	}
	s.flow = &outflow{sender: s, out: out}
	out.Owner = s.flow
	s.flow.supply()
}

// newKey draws from the IDs of tunnels, so that a coflow counts a claim as it does a tunnel.
func newKey(t coflow.Ticket) coflow.FlowKey {
	return coflow.FlowKey{Coflow: t.Coflow, Flow: coflow.FirstTunnelFlow | coflow.FlowID(rand.Uint64())}
}

func (f *outflow) supply() {
	locked := f.claim.conn.service.locked
	locked.Core().Supply(locked.Now(), f.out, f.ready, f.stage == finished)
}

func (f *outflow) Granted(upTo coflow.Bytes) {
	if f.flow != f || upTo <= f.granted {
		return
	}
	c := f.claim.conn
	c.countGrant(coflow.Egress, upTo-f.granted)
	c.grant(int(upTo - f.granted))
	f.granted = upTo
	if c.requested == c.State().Written { // No packet shows what was written behind a full window.
		c.Refresh()
	}
	c.update()
	c.askForOverdue()
}

func (f *outflow) Rewound() {
	if f.flow == f {
		f.supply()
	}
}

func (f *outflow) Ended(err error) {
	if f.flow != f {
		return
	}
	f.flow = nil
	f.ready -= f.granted
	f.granted = 0
	if err == nil {
		f.leave()
	} else {
		f.failed(err)
	}
	f.claim.conn.update()
}

// failed decides whether another flow is worth trying.
func (s *sender) failed(err error) {
	cl := s.claim
	switch refused := refusalIn(err); {
	case cl.isUnclaimed() && cl.Ours && !cl.closed:
		cl.failedUnclaimed(err)
	case errors.Is(refused, ErrBroken) && cl.mayPrecedeHandshake():
		cl.conn.inject(advertiseReceiveWindow) // The ACK that this causes completes the handshake, if the first was lost.
	case refused != nil:
		cl.abort(refused)
	case errors.Is(err, host.ErrCoflowEnded) && cl.isAnswered() && !cl.closed:
		// The claim stays until this host hears how the coflow ended, which decides whether the connection is reset.
	case !cl.isAnswered(), errors.Is(err, host.ErrNotSealed), errors.Is(err, host.ErrCoflowEnded):
		cl.abort(err)
	case cl.closed && errors.Is(err, host.ErrPeerLost):
		cl.abort(err)
	}
}

// mayPrecedeHandshake reports whether the server's host may lack the socket only because the handshake's last ACK has yet
// to arrive there.
func (cl *claim) mayPrecedeHandshake() bool {
	return cl.Ours && !cl.closed && !cl.isAnswered() && cl.conn.service.locked.Now() < cl.beganAt+handshakeTimeout
}

func (s *sender) abort(why error) {
	if f := s.flow; f != nil {
		s.flow = nil
		locked := s.claim.conn.service.locked
		locked.Core().AbortSend(locked.Now(), f.out, refusalMark+why.Error())
	}
	s.leave()
}

// leave passes what is not yet granted on to the connection's next claim.
func (s *sender) leave() {
	c := s.claim.conn
	c.requested = c.requested.Plus(int(s.granted - s.ready))
	s.claim.sender = nil
}
