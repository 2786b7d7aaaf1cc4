package agent

import (
	"errors"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// No seal asks a host that had left the cluster before its coflow was registered. A host that is cut off may not know that it has
// left. So a ticket says how many hosts are gone, and an agent that knows of fewer takes no connection with it.

// directoryPatience is how long a directory may lag behind a ticket while a coordinator is in reach.
const directoryPatience = 2 * time.Second

// ErrMayHaveLeft refuses a connection until the agent has heard a coordinator.
var ErrMayHaveLeft = errors.New("a host has left the cluster since this one last heard a coordinator, and it may be this one")

// confirmMembership waits for a directory that is as new as a ticket. All tickets share one wait.
func (a *Agent) confirmMembership(t coflow.Ticket) error {
	for {
		if err := a.CheckMembership(); err != nil || t.HostsGone == 0 {
			return err
		}
		lag, lags := a.directoryLag(t)
		if !lags {
			return nil
		}
		if lag > directoryPatience || !a.pause(directoryPatience/400) {
			return ErrMayHaveLeft
		}
	}
}

// directoryLag says whether the directory fails to show this host as a member that is as recent as a ticket, and since when.
func (a *Agent) directoryLag(t coflow.Ticket) (_ time.Duration, lags bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := &a.directory
	if t.Life.Differs(d.Life) || t.HostsGone <= coflow.HostsGone(d.NextHost, len(d.Hosts)) && !d.IsRevoked(a.Host()) {
		return 0, false
	}
	if d.outdatedAt == 0 {
		d.outdatedAt = clock.Now()
	}
	return clock.Now() - d.outdatedAt, true
}
