package inplace

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/host"
)

// reopenPeriod is the least time between two flows of one sender.
const reopenPeriod = 100 * time.Millisecond

type stage uint8

const (
	open     stage = iota // Whatever the program writes is this sender's.
	draining              // Its last byte is known, and has yet to be billed or acknowledged by the peer's TCP.
	finished
)

// A sender is the direction of a claim that leaves this host. If its flow fails, it opens another for what is unpaid.
// So no offset has to survive a restart of either agent.
type sender struct {
	claim  *claim
	awaits bool // It is no answer to a flow of the other host, and so expects one.
	stage  stage
	until  clamp.Seq // A sender that is draining ends here.

	flow           *outflow // It is nil between two flows.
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

func (s *sender) isPaid() bool { return s.stage == finished && s.granted == s.ready }

// bill takes this sender's part of the bytes up to reach. The flow ends only when the peer's TCP has all of them, and
// any FIN, so that the other agent can find in its own socket where the flow ends, and why.
func (s *sender) bill(st clamp.State, reach clamp.Seq) {
	c := s.claim.conn
	ready, stage := s.ready, s.stage
	if st.Has(clamp.FinSent) {
		s.drain(st)
	}
	if s.stage == draining {
		reach = clamp.Earlier(reach, s.until)
	} else if s.claim.isUnclaimed() {
		reach = reach.Plus(c.Standing())
	}
	if s.stage != finished && reach.Since(c.billed) > 0 {
		s.ready += coflow.Bytes(reach.Since(c.billed))
		c.billed = reach
	}
	finIsOut := st.Has(clamp.FinSent) && st.Acked != st.Sent
	delivered := c.billed.Since(s.until) >= 0 && st.Acked.Since(s.until) >= 0 && !finIsOut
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
	text, _ := json.Marshal(header{warrant: cl.warrant, Serial: cl.Serial, Tuple: cl.conn.Tuple, Ours: cl.Ours, Closed: cl.closed, Awaits: s.awaits})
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
	if f.flow == f && upTo > f.granted {
		f.claim.conn.pay(int(upTo - f.granted))
		f.granted = upTo
		f.claim.conn.tend()
	}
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
	f.claim.conn.tend()
}

// failed decides whether another flow is worth trying.
func (s *sender) failed(err error) {
	cl := s.claim
	switch refused := refusalIn(err); {
	case cl.isUnclaimed() && cl.Ours && !cl.closed:
		cl.failedUnclaimed(err)
	case refused != nil:
		cl.dissolve(refused)
	case errors.Is(err, host.ErrCoflowEnded) && cl.isAnswered() && !cl.closed:
		// The claim stays until this host hears how the coflow ended, which decides whether the connection is reset.
	case !cl.isAnswered(), errors.Is(err, host.ErrNotSealed), errors.Is(err, host.ErrCoflowEnded):
		cl.dissolve(err)
	case cl.closed && errors.Is(err, host.ErrPeerLost):
		cl.dissolve(err)
	}
}

func (s *sender) abort(why error) {
	if f := s.flow; f != nil {
		s.flow = nil
		locked := s.claim.conn.service.locked
		locked.Core().AbortSend(locked.Now(), f.out, refusalMark+why.Error())
	}
	s.leave()
}

// leave passes what is unpaid on to the connection's next claim.
func (s *sender) leave() {
	c := s.claim.conn
	c.billed = c.billed.Plus(int(s.granted - s.ready))
	s.claim.sender = nil
}
