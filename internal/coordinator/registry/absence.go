package registry

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
)

// A host that falls silent may be dead or merely cut off, and nobody can tell which. So it leaves in two steps:
//
//	present -> expired -> removed
//
// An expired host gives up its name and address to a newcomer, and no longer counts as missing. It keeps its certificate
// and capacity, its flows go on, and it is present again as soon as it reports. Removal revokes it, and comes much later.
//
// A host whose address another reports expires after seconds. But any holder of a join token can report any address, so
// such a displaced host keeps its name and its tunnels until it has been silent for as long as any other must be.

// These are the defaults and bounds of Limits.ExpireHosts and Limits.RemoveHosts.
const (
	defaultExpireHosts = 10 * time.Minute
	defaultRemoveHosts = 7 * 24 * time.Hour
	maxAbsence         = 10 * 366 * 24 * time.Hour

	// displaceAfter is how long a host must be silent before one that reports from its address displaces it.
	displaceAfter = 2 * time.Second
)

// Joined reports whether the host came with a join token. A host that the configuration lists never expires by silence.
func (h Host) Joined() bool { return h.JoinKey != TokenHash{} }

// Expired reports whether the host has been silent for so long that it counts as gone.
func (h Host) Expired() bool { return h.ExpiredAt != 0 }

// Vacated reports whether the host has given up its name and its address.
func (h Host) Vacated() bool { return h.Expired() && !h.Displaced }

// Absences is one leader's record of how long each host has been silent. The zero value is ready.
type Absences struct {
	since map[coflow.Host]coflow.Time
}

// Changes returns the change that the hosts' silence calls for, and whether there is any. The time now is on a monotonic
// clock, and wall is on the registry's. Every silence is timed by this leader itself, so neither a failover nor a leap of
// the wall clock can expire a host.
func (a *Absences) Changes(s *Setup, now, wall coflow.Time, live func(coflow.Host) bool) (change Configure, due bool) {
	since := map[coflow.Host]coflow.Time{}
	heard := make([]string, 0, len(s.Hosts)) // addresses
	for _, h := range s.Hosts {
		began, wasSilent := a.since[h.ID]
		switch {
		case live(h.ID):
			heard = append(heard, h.Address)
		case wasSilent:
			since[h.ID] = began
		default:
			since[h.ID] = now
		}
	}
	a.since = since
	if len(heard) == 0 { // A leader that hears nobody is itself the one that is cut off.
		a.since = nil
		return Configure{}, false
	}
	occupied := map[string]bool{}
	if len(since) > 0 {
		for _, address := range heard {
			occupied[machine.WithPort(address)] = true
		}
	}
	limits := s.Enforced()
	change.Revision = s.Revision
	for _, h := range s.Hosts {
		began, silent := since[h.ID]
		gone := silent && now-began >= limits.ExpireHosts
		overdue := gone && h.Joined()
		displaced := silent && h.Address != "" && occupied[machine.WithPort(h.Address)] && now-began >= displaceAfter
		switch {
		case h.Expired() && !silent:
			h.ExpiredAt = 0
			h.Displaced = false
			change.Hosts = append(change.Hosts, h)
		case !h.Expired() && (overdue || displaced):
			h.ExpiredAt = cmp.Or(wall, 1)
			h.Displaced = !gone
			change.Hosts = append(change.Hosts, h)
		case h.Displaced && gone:
			h.Displaced = false
			change.Hosts = append(change.Hosts, h)
		case h.Expired() && overdue && wall-h.ExpiredAt >= limits.RemoveHosts:
			change.RemoveHosts = append(change.RemoveHosts, h.ID)
		}
	}
	return change, len(change.Hosts)+len(change.RemoveHosts) > 0
}
