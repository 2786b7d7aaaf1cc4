package inplace

import (
	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A reader always has room, as far as its agent is concerned. Its own window tells the sender how much it has.
const unlimited coflow.Bytes = 1 << 59

// A receiver is the agent.Meter of a flow that comes to this host. It confirms the flow once the program has read the
// last byte from its socket, since a TCP ACK says only that the kernel has it.
type receiver struct {
	claim      *claim
	in         *host.Inbound
	limit      coflow.Bytes
	announced  coflow.Bytes
	finishedAt coflow.Time // This is 0 until the sender has said that all has arrived.
	until      clamp.Seq   // The flow's bytes end here or before.
}

// receive replaces the claim's inbound flow, which its sender must have given up.
func (cl *claim) receive(key coflow.FlowKey) (err error) {
	s := cl.conn.service
	r := &receiver{claim: cl, limit: unlimited}
	if !cl.Ours && cl.conn.Local.Port() == s.node.InPlace.Probe() {
		r.limit = ProbeCredit
	}
	r.in, err = s.locked.Accept(cl.ticket, key, r.limit, r)
	if err != nil {
		cl.abort(err)
		return err
	}
	if old := cl.receiver; old != nil {
		s.locked.Core().AbortReceive(s.locked.Now(), old.in, "a newer flow has replaced it")
	}
	cl.receiver = r
	cl.answer(nil)
	if cl.conn.interception == awaitingPeer {
		cl.conn.interception = intercepted
	}
	return nil
}

func (r *receiver) Announced(n coflow.Bytes) {
	c := r.claim.conn
	core := c.service.locked.Core()
	now := c.service.locked.Now()
	r.announced += n
	c.countGrant(coflow.Ingress, n)
	core.Handed(now, r.in, n)
	core.Taken(now, r.in, r.announced, r.limit)
	c.arrivals.expect(now, c.State())
	if c.floorFlow != nil {
		c.stopFloorFlow()
		c.setMode()
	}
}

// Finished without a FIN means that the other host has closed the claim.
func (r *receiver) Finished() {
	cl := r.claim
	if cl.receiver != r || r.finishedAt != 0 {
		return
	}
	cl.conn.Refresh()
	st := cl.conn.State()
	r.finishedAt = cl.conn.service.locked.Now()
	r.until = st.Received
	if !st.Has(clamp.FinSeen) {
		cl.close()
	}
	cl.conn.update()
}

// confirm needs evidence that the program has read the last byte. The kernel keeps the socket visible until then. If the
// socket has vanished all the same, only the program's release can stand in for that evidence.
func (r *receiver) confirm(st clamp.State) {
	locked := r.claim.conn.service.locked
	switch gone := st.Has(clamp.Gone); {
	case r.finishedAt == 0:
	case st.Read.Since(r.until) >= 0, gone && r.claim.excused:
		r.claim.awaitsInbound = false
		r.claim.receiver = nil
		locked.Core().Confirm(locked.Now(), r.in)
	}
}

func (r *receiver) abort(why error) {
	r.claim.receiver = nil
	locked := r.claim.conn.service.locked
	locked.Core().AbortReceive(locked.Now(), r.in, refusalMark+why.Error())
}

func (r *receiver) Ended(err error) {
	cl := r.claim
	if cl.receiver != r {
		return
	}
	cl.receiver = nil
	if refused := refusalIn(err); refused != nil {
		cl.abort(refused)
	}
	cl.conn.update()
}
