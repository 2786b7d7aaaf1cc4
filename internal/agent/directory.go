package agent

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

var errMoved = errors.New("the host has moved or left the cluster")

// A directory lists the cluster's hosts and tenants. It comes from the coordinators, or from the configuration until
// they have sent one.
type directory struct {
	wire.Directory
	hosts    []wire.HostEntry
	byName   map[string]wire.HostEntry
	byNumber map[coflow.Host]wire.HostEntry
	tenants  map[coflow.Tenant]bool
	members  []coflow.Host // the hosts that take flows, sorted

	outdatedAt coflow.Time // when a ticket first showed that there is a newer one, or 0
}

func newDirectory(received wire.Directory, configured []config.Host) directory {
	d := directory{Directory: received, byName: map[string]wire.HostEntry{}, byNumber: map[coflow.Host]wire.HostEntry{}}
	d.tenants = make(map[coflow.Tenant]bool, len(received.Tenants))
	for _, t := range received.Tenants {
		d.tenants[t.Tenant] = true
	}
	entries := received.Hosts
	addresses := map[coflow.Host]string{}
	for _, h := range configured {
		addresses[h.Number] = h.Address
		if len(received.Hosts) == 0 && received.NextHost == 0 {
			entries = append(entries, wire.HostEntry{Host: h.Number, Name: h.Name})
		}
	}
	for _, e := range entries {
		e.Address = cmp.Or(e.Address, addresses[e.Host])
		d.hosts = append(d.hosts, e)
		d.byName[e.Name] = e
		d.byNumber[e.Host] = e
		if !e.Drained && !e.Expired {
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

// rack returns the sorted hosts of the named rack. The empty name has none.
func (d *directory) rack(name string) (hosts []coflow.Host) {
	for _, e := range d.hosts {
		if e.Rack == name && name != "" {
			hosts = append(hosts, e.Host)
		}
	}
	slices.Sort(hosts)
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

// isRevoked reports whether a host has been removed, or undone by a restore.
func (d *directory) isRevoked(h coflow.Host) bool {
	_, listed := d.byNumber[h]
	return !listed && h < d.NextHost
}

func (d *directory) checkRevoked(peer trust.Identity) error {
	switch e, known := d.byNumber[peer.Host]; {
	case d.isRevoked(peer.Host):
		return fmt.Errorf("%w: the certificate of %v has been revoked", trust.ErrImpostor, peer)
	case known && e.Name != peer.Name:
		return fmt.Errorf("%w: number %d belongs to host %s, and not to %s", trust.ErrImpostor, peer.Host, e.Name, peer.Name)
	}
	return nil
}

// checkAccess refuses the tickets of a tenant that was removed or undone, and the standing tickets of a revoked token.
func (d *directory) checkAccess(t coflow.Ticket) error {
	switch {
	case !d.tenants[t.Tenant] && t.Tenant < d.NextTenant:
		return fmt.Errorf("%w: its tenant has been revoked", wire.Denied)
	case t.Token != 0 && (slices.Contains(d.RevokedTokens, t.Token) || slices.Contains(d.RevokedTokens, trust.ShortMark(t.Token))):
		return fmt.Errorf("%w: the token that asked for it has been revoked; get another standing ticket", wire.Denied)
	}
	return nil
}

// Hosts lists the cluster's hosts. The slice is shared, and never changes.
func (a *Agent) Hosts() []wire.HostEntry {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.directory.hosts
}

// takeDirectory adopts a new directory. It ends the flows of revoked tickets, and drops the links to hosts that have moved
// or been revoked.
func (a *Agent) takeDirectory(received wire.Directory) {
	d := newDirectory(received, a.node.Hosts)
	a.lock()
	defer a.stepAndUnlock()
	old := a.directory
	a.directory = d
	a.enterLife(d.Life, d.Version.Epoch)
	a.learnSetup(a.now)
	sameTenants := d.NextTenant == old.NextTenant && maps.Equal(d.tenants, old.tenants)
	if !sameTenants || !slices.Equal(d.RevokedTokens, old.RevokedTokens) {
		a.core.Revoke(a.now, func(t coflow.Ticket) bool { return d.checkAccess(t) != nil })
	}
	for _, links := range a.links {
		for peer, l := range links {
			was, knew := old.byNumber[peer]
			impostor := l.conn != nil && d.checkRevoked(l.certified) != nil
			if d.isRevoked(peer) || impostor || knew && !machine.SameAddress(d.byNumber[peer].Address, was.Address) {
				a.dropLink(l, errMoved)
			}
		}
	}
}
