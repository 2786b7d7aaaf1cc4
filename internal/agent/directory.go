package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/config"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/wire"
)

var errMoved = errors.New("the host has moved or left the cluster")

// A directory is the coordinators' last word on the cluster, or until there is one, the configuration's.
type directory struct {
	wire.Directory
	hosts    []wire.HostEntry
	byName   map[string]wire.HostEntry
	byNumber map[coflow.Host]wire.HostEntry
	members  []coflow.Host // in order, of those that take flows
}

func newDirectory(told wire.Directory, configured []config.Host) directory {
	d := directory{Directory: told, byName: map[string]wire.HostEntry{}, byNumber: map[coflow.Host]wire.HostEntry{}}
	entries, addresses := told.Hosts, map[coflow.Host]string{}
	for _, h := range configured {
		addresses[h.Number] = h.Address
		if len(told.Hosts) == 0 {
			entries = append(entries, wire.HostEntry{Host: h.Number, Name: h.Name})
		}
	}
	for _, e := range entries {
		e.Address = cmp.Or(e.Address, addresses[e.Host])
		d.hosts, d.byName[e.Name], d.byNumber[e.Host] = append(d.hosts, e), e, e
		if !e.Drained && !e.Expired && !e.Revoked {
			d.members = append(d.members, e.Host)
		}
	}
	slices.Sort(d.members)
	return d
}

// neighbours returns up to n other hosts. Each host starts from its own place, so that none is dialled by all at once.
func (d *directory) neighbours(self coflow.Host, n int) (hosts []coflow.Host) {
	start, _ := slices.BinarySearch(d.members, self)
	for i := 0; i < len(d.members) && len(hosts) < n; i++ {
		if h := d.members[(start+i)%len(d.members)]; h != self {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func (d *directory) checkDrained(hosts ...coflow.Host) error {
	for _, h := range hosts {
		if e := d.byNumber[h]; e.Drained {
			return fmt.Errorf("%w: %s takes no new flows; use another host", wire.Draining, e.Name)
		}
	}
	return nil
}

func (d *directory) checkRevoked(peer trust.Identity) error {
	if d.byNumber[peer.Host].Revoked {
		return fmt.Errorf("%w: the certificate of %v has been revoked", trust.ErrImpostor, peer)
	}
	return nil
}

// Hosts lists the cluster's hosts. The slice is shared, and never changes.
func (a *Agent) Hosts() []wire.HostEntry {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.directory.hosts
}

func (a *Agent) takeDirectory(told wire.Directory) {
	d := newDirectory(told, a.node.Hosts)
	a.enter()
	defer a.settle()
	old := a.directory
	a.directory = d
	a.learnSetup(a.now)
	for _, links := range a.links {
		for peer, l := range links {
			was, knew := old.byNumber[peer]
			if is := d.byNumber[peer]; is.Revoked || knew && is.Address != was.Address {
				a.drop(l, errMoved)
			}
		}
	}
}
