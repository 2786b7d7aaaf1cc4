package agent

import (
	"context"
	"net"
	"path/filepath"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// These methods are what package homes needs of the agent.

// ServeHome calls serve for each connection to the home's socket, until the agent stops.
func (a *Agent) ServeHome(serve func(*net.UnixConn)) error {
	listener, err := a.ListenLocal(wire.HomeSocket(a.node.Paths.Socket))
	if err == nil {
		a.Serve(listener, func(c net.Conn) { serve(c.(*net.UnixConn)) })
	}
	return err
}

// HomeMemory returns a private directory that outlives this agent and its disk, but not the machine's boot.
func (a *Agent) HomeMemory() (string, error) {
	path, err := memoryPath(a.node)
	if err != nil {
		return "", err
	}
	return path + homeSuffix, makePrivate(path + homeSuffix)
}

// HomeFile returns where the home keeps what must outlast a reboot.
func (a *Agent) HomeFile() string { return filepath.Join(a.node.Paths.Data, "calls") }

// AwaitOutage is for whoever has just begun to wait for the log. It returns true once no leader is in reach, and false if ctx ends first.
func (a *Agent) AwaitOutage(ctx context.Context) bool {
	for since := clock.Now(); ; {
		a.mu.Lock()
		wait := a.acks.outOfReachAt(since) - clock.Now()
		a.mu.Unlock()
		if wait <= 0 || !clock.Pause(ctx, wait) {
			return ctx.Err() == nil
		}
	}
}

// MayBeDelivered is [host.Counts.MayBeDelivered].
func (a *Agent) MayBeDelivered(id coflow.ID, acceptBroken, hasSigned bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.core.Counts.MayBeDelivered(id, acceptBroken, hasSigned)
}

// DepositCall reports whether another host's home has synced a call before ctx has ended. None takes more than wire.MaxText.
func (a *Agent) DepositCall(ctx context.Context, call []byte) bool {
	return a.deposit(ctx, depositOfCall, call)
}

// DepositedCalls gives those of other hosts.
func (a *Agent) DepositedCalls() <-chan Deposit { return a.depositedCalls }

// HasLease reports whether the agent hears a leader.
func (a *Agent) HasLease() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.core.Leased()
}

// ReachesLeader reports whether the host holds a lease, and a sound connection to a leader. A cut may not have shown yet.
func (a *Agent) ReachesLeader() bool { return a.control.ReachesLeader() && a.HasLease() }

// Admits reports whether the directory allows a new coflow with such a ticket, which states these hosts.
func (a *Agent) Admits(t coflow.Ticket, hosts, entrances []string) bool {
	a.mu.Lock()
	d, life := a.directory, a.core.Life()
	a.mu.Unlock()
	unusable := func(name string) bool {
		e, known := d.Named(name)
		return !known || e.Drained
	}
	return a.CheckMembership() == nil && !t.Life.Differs(life) && d.CheckAccess(t) == nil && !slices.ContainsFunc(slices.Concat(hosts, entrances), unusable)
}
