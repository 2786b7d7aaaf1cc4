package agent

import (
	"net"
	"os"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/stream"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// An Observer learns what tunnels need to know. It is called with the agent's lock held, so it must neither block nor
// call the agent or its streams.
type Observer interface {
	// Offered tells of a tunnel's flow that has no reader. It should be received or refused.
	// If hadReader is true, an earlier agent on this host may have dialled a server for the flow, or delivered some of its bytes.
	Offered(key coflow.FlowKey, from, header string, hadReader bool)
	Sealed(id coflow.ID)
	Ended(id coflow.ID, state coflow.State)
	// Unreachable tells of a host whose agent has refused a connection, or has not accepted one in time.
	Unreachable(host string, why error)
	// HungUp tells of another agent's call of HangUp.
	HungUp(key coflow.FlowKey, from string)
	// Revoked says that this host has left the cluster, so that Hold now fails.
	Revoked(why error)
	// Linked tells of each link that comes up. A host's incarnation changes when its agent restarts.
	Linked(host string, incarnation uint64)
}

// Observe sets the one observer. Without one, tunnels are refused.
func (a *Agent) Observe(o Observer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.observer = o
	for l := range a.links.all() {
		a.tellLinked(l)
	}
}

// Session gives code in this process the streams that a job has, and besides them headers and the flow IDs of tunnels.
// Close it before the agent.
func (a *Agent) Session() *stream.Session {
	s := stream.NewSessionOn(func() (*sock.Conn, error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.ctx.Err() != nil {
			return nil, net.ErrClosed
		}
		near, far := sock.Pipe()
		a.running.Go(func() { a.serveSession(far, os.Getuid()) })
		return near, nil
	})
	s.Bound(a.limits.tunnels)
	return s
}

// These begin the headers of forward flows: a tunnel's, a pooled connection's first, and its later ones.
const DialHeader, KeepHeader, FollowHeader = "dial", "keep", "follow"

// preventSecondDial marks an Open that an earlier agent of the exit may have had, so that this one refuses it. An exit
// dials the server before it answers, so the server may have written to a connection that the entrance never heard of.
func (a *Agent) preventSecondDial(l *link, open *wire.Message) {
	verb, _, _ := strings.Cut(open.Text, " ")
	if verb != DialHeader && verb != KeepHeader {
		return
	}
	out := a.core.Sender.Sending(open.Key)
	if out == nil {
		return
	}
	s := out.Owner.(*source)
	switch {
	case s.offeredTo == 0 && !sock.HungUp(l.socket): // An agent that has hung up will never read it.
		s.offeredTo = l.incarnation
	case s.offeredTo != 0 && s.offeredTo != l.incarnation:
		open.Flags |= wire.HadReader
	}
}

// Refuse aborts a flow that has been offered and has no reader.
func (a *Agent) Refuse(key coflow.FlowKey, reason string) {
	a.lock()
	defer a.stepAndUnlock()
	a.refuse(key, reason)
}

func (a *Agent) refuse(key coflow.FlowKey, reason string) {
	if in := a.offers[key.Coflow][key]; in != nil {
		a.core.Receiver.Abort(a.now, in, reason)
	}
}

// tellUnreachable tells the observer of a failed dial, unless a link to that host is up all the same.
func (a *Agent) tellUnreachable(peer wire.HostEntry, why error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.observer != nil && !a.isLinkedTo(peer.Host) {
		a.observer.Unreachable(peer.Name, why)
	}
}

// IsLinkedTo reports whether a link to a host's agent is up.
func (a *Agent) IsLinkedTo(name string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	peer, known := a.directory.Named(name)
	return known && a.isLinkedTo(peer.Host)
}

func (a *Agent) isLinkedTo(peer coflow.Host) bool {
	l := a.links.get(coflow.Egress, peer)
	return l != nil && l.conn != nil
}
