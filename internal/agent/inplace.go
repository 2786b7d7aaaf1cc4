package agent

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/lane"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
)

// A flow in place stands for one direction of a program's own connection. Its bytes never pass through an agent.

// InPlaceHeader starts the header of every flow in place.
const InPlaceHeader = "in-place "

// InPlace keeps the flows in place. Its methods, a Valve's and a Meter's may use Locked, except for Prepare and Run.
type InPlace interface {
	// Restore comes before the agent's first report, so that this can hold the coflows that an earlier agent held.
	Restore(*Agent, *Locked)
	// Prepare follows Restore, and comes before the agent is said to have started.
	Prepare(context.Context)
	// Run starts once the agent has caught up, and returns when the context ends.
	Run(context.Context)
	// Offered tells of a flow in place that has no reader. It should be accepted or refused.
	Offered(key coflow.FlowKey, from coflow.Host, header string)
	Ended(id coflow.ID, state coflow.State)
	// Sweep begins each step, and does whatever periodic work is due.
	Sweep()
	// NextStep returns when the next step is needed, if one is planned for some time already.
	NextStep(planned coflow.Time) coflow.Time
	// Invitation returns what to tell a host whose link has these addresses, or nothing. Invited takes what a host has told.
	Invitation(local, remote netip.Addr) string
	Invited(by coflow.Host, dialled netip.Addr, invitation string)
	// Collect tells the core what the kernel has done. It comes before each step, and before all else if HasSlept.
	Collect()
	HasSlept() bool
	// Stepped returns what must be done once the lock is released, or nil.
	Stepped() (afterUnlock func())
	// UpdateCounts comes before a stopping agent saves its watermarks, since a reboot may follow.
	UpdateCounts()
	// Fault says why connections that the host is set to schedule would run free now. It is empty if none would.
	Fault() string
}

// A Valve is the Owner of an outbound flow in place.
type Valve interface {
	SendEnded(error)
}

// A Meter is the Owner of an inbound flow in place.
type Meter interface {
	lane.Lane
	// Announced follows each message, which may have raised the flow's Announced.
	Announced()
	// Asked wants a call of the core's Answered, once the program is seen to read.
	Asked()
	Finished()
	Ended(error)
}

// Locked is the agent as the holder of its lock may use it.
type Locked Agent

// WithLock calls f, which may then use Locked, and has the core stepped. It reports false if the agent has stopped.
func (a *Agent) WithLock(f func()) bool {
	a.lock()
	defer a.stepAndUnlock()
	if a.ctx.Err() != nil {
		return false
	}
	f()
	return true
}

// Core is the agent's core.
func (l *Locked) Core() *host.Host { return l.core }

// Now is when the lock was taken.
func (l *Locked) Now() coflow.Time { return l.now }

// LinkedAt returns when the link to a peer came up, or false if it is not up.
func (l *Locked) LinkedAt(peer coflow.Host) (coflow.Time, bool) {
	out := l.links.get(coflow.Egress, peer)
	if !out.isUp() {
		return 0, false
	}
	return out.upAt, true
}

// Linked reports whether a link to or from a peer is up.
func (l *Locked) Linked(peer coflow.Host) bool {
	return l.links.get(coflow.Egress, peer).isUp() || l.links.get(coflow.Ingress, peer).isUp()
}

// InviteAll must follow a change of the Invitation. Each new link gets that unasked.
func (l *Locked) InviteAll() {
	for link := range l.links.all() {
		(*Agent)(l).invite(link)
	}
}

func (a *Agent) invite(l *link) {
	if a.inPlace == nil || l.side != coflow.Ingress || !l.isUp() {
		return
	}
	if text := a.inPlace.Invitation(ipOf(l.socket.LocalAddr()), ipOf(l.socket.RemoteAddr())); text != "" {
		a.links.send(l.peer, &wire.Message{Kind: wire.Invite, Text: text})
	}
}

func ipOf(address net.Addr) netip.Addr {
	tcp, _ := address.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap().WithZone("")
}

// HasSavedCounts reports whether the next agent would have the watermarks that have risen up to some time.
func (l *Locked) HasSavedCounts(upTo coflow.Time) bool {
	return upTo < l.acks.savedUpTo || !l.acks.writing && !l.acks.hasUnsaved()
}

// Tenant finds a tenant by its name.
func (l *Locked) Tenant(name string) (wire.TenantEntry, bool) {
	i := slices.IndexFunc(l.directory.Tenants, func(t wire.TenantEntry) bool { return t.Name == name })
	if i < 0 {
		return wire.TenantEntry{}, false
	}
	return l.directory.Tenants[i], true
}

// KnowsTenants reports false until an agent with an empty disk has heard from the cluster.
func (l *Locked) KnowsTenants() bool { return len(l.directory.Tenants) > 0 }

// OwnerRules is Agent.OwnerRules.
func (l *Locked) OwnerRules() []coflow.OwnerRule { return l.directory.Owners }

// IsReleased reports whether the operator has released a host's unclaimed connections, or has removed the host.
func (l *Locked) IsReleased(h coflow.Host) bool {
	return l.directory.Host(h).Released || l.directory.IsRevoked(h)
}

// Entry returns what the directory says of a host.
func (l *Locked) Entry(h coflow.Host) wire.HostEntry { return l.directory.Host(h) }

// ModeOf returns the mode that a host's kernel is to have while its agent is absent. It is 0 if this host's directory may be out of date.
func (l *Locked) ModeOf(h coflow.Host) coflow.Mode {
	switch {
	case !l.core.HasLease():
		return 0
	case l.IsReleased(h):
		return coflow.Observe
	}
	return cmp.Or(l.directory.Settings.On(l.directory.Host(h).Mode).Mode, coflow.Enforce)
}

// IsRemoved reports whether a host has left the cluster.
func (l *Locked) IsRemoved(h coflow.Host) bool { return l.directory.IsRevoked(h) }

// IsRevoked reports whether a ticket's tenant or token has been revoked, or its life of the cluster is over.
func (l *Locked) IsRevoked(t coflow.Ticket) bool { return (*Agent)(l).checkTenant(t) != nil }

// Accept gives an offered flow a reader, which has room up to limit.
func (l *Locked) Accept(t coflow.Ticket, key coflow.FlowKey, limit coflow.Bytes, m Meter) (*host.Inbound, error) {
	if !l.IsOffered(key) {
		return nil, fmt.Errorf("%v is no longer offered", key)
	}
	err := (*Agent)(l).checkTenant(t)
	if err != nil {
		return nil, err
	}
	in, err := l.core.Receiver.Attach(l.now, t, key, 0, limit)
	if err != nil {
		return nil, err
	}
	in.Owner = m
	l.core.Receiver.ReceiveOn(l.now, in, m)
	(*Agent)(l).releaseInboundClaim(in) // It is no longer an offer, and flows in place have a bound of their own.
	l.offers.remove(key)
	return in, nil
}

// IsOffered reports whether a flow waits for a reader.
func (l *Locked) IsOffered(key coflow.FlowKey) bool { return l.offers.has(key) }

// Refuse aborts a flow that waits for a reader.
func (l *Locked) Refuse(key coflow.FlowKey, reason string) { (*Agent)(l).refuse(key, reason) }

func (a *Agent) startInPlace() {
	p := a.options.InPlace
	if p == nil {
		return
	}
	a.lock()
	p.Restore(a, (*Locked)(a))
	a.inPlace = p
	a.unlock()
	p.Prepare(a.ctx)
	a.running.Go(func() {
		<-a.caughtUp
		p.Run(a.ctx)
	})
}

// An inPlaceShell is the shell, with the flows in place turned aside to their owners.
type inPlaceShell struct{ *shell }

func (s inPlaceShell) later(f func()) { (*Agent)(s.shell).later(f) }

func (s inPlaceShell) SendEnded(out *host.Outbound, err error) {
	if valve, inPlace := out.Owner.(Valve); inPlace {
		s.later(func() { valve.SendEnded(err) })
		return
	}
	if err != nil {
		(*Agent)(s.shell).loseUnsent(out.Owner.(*source), err)
	}
	s.shell.SendEnded(out, err)
}

func (s inPlaceShell) Offered(in *host.Inbound) {
	header, inPlace := strings.CutPrefix(in.Header, InPlaceHeader)
	if !inPlace || s.options.InPlace == nil {
		s.shell.Offered(in)
		return
	}
	s.offers.add(in)
	if (*Agent)(s.shell).admitOffer(in) {
		s.later(func() { s.options.InPlace.Offered(in.Key, in.Peer, header) })
	}
}

func (s inPlaceShell) Ask(in *host.Inbound) {
	if meter, inPlace := in.Owner.(Meter); inPlace {
		s.later(meter.Asked)
	} else {
		s.shell.Ask(in)
	}
}

func (s inPlaceShell) Finished(in *host.Inbound, size coflow.Bytes) {
	if meter, inPlace := in.Owner.(Meter); inPlace {
		s.later(meter.Finished)
	} else {
		s.shell.Finished(in, size)
	}
}

func (s inPlaceShell) ReceiveEnded(in *host.Inbound, err error) {
	if meter, inPlace := in.Owner.(Meter); inPlace {
		s.later(func() { meter.Ended(err) })
		return
	}
	s.shell.ReceiveEnded(in, err)
}

func (s inPlaceShell) Ended(id coflow.ID, state coflow.State) {
	s.shell.Ended(id, state)
	if s.options.InPlace != nil {
		s.later(func() { s.options.InPlace.Ended(id, state) })
	}
}

// receive gives the core a peer's message, and the flow's reader what comes of it.
func (a *Agent) receive(peer coflow.Host, f *peerFrame) error {
	if f.Kind == wire.Invite {
		if a.inPlace != nil {
			a.inPlace.Invited(peer, ipOf(a.links.get(coflow.Egress, peer).socket.RemoteAddr()), f.Text)
		}
		return nil
	}
	in := a.core.Receive(a.now, peer, &f.Message)
	if in == nil {
		return nil
	}
	if meter, inPlace := in.Owner.(Meter); inPlace {
		meter.Announced()
	} else {
		priority.WantThreads()
		in.Owner.(*sink).deliver(&f.payload, f.Ready > f.Offset+f.Bytes)
	}
	return nil
}

func (a *Agent) inPlaceFault() string {
	if a.inPlace == nil {
		return ""
	}
	return a.inPlace.Fault()
}
