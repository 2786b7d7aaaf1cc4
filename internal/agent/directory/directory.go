// Package directory answers an agent's questions about the cluster's hosts and tenants: where they are, and which are drained or revoked.
package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A View is one version of the directory. It never changes, so a copy may be read without a lock.
type View struct {
	wire.Directory
	hosts    []wire.HostEntry
	byName   map[string]wire.HostEntry
	byNumber map[coflow.Host]wire.HostEntry
	tenants  map[coflow.Tenant]bool
	members  []coflow.Host // the hosts that take flows, sorted
}

// New indexes what the coordinators have sent. The configured hosts stand in until they have sent anything.
func New(received wire.Directory, configured []config.Host) View {
	d := View{Directory: received, byName: map[string]wire.HostEntry{}, byNumber: map[coflow.Host]wire.HostEntry{}}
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

// All lists the hosts. The slice is shared.
func (d *View) All() []wire.HostEntry { return d.hosts }

// Host returns a host's entry, which is zero if the host is not listed.
func (d *View) Host(h coflow.Host) wire.HostEntry { return d.byNumber[h] }

// Named finds a host by its name.
func (d *View) Named(name string) (_ wire.HostEntry, known bool) {
	e, known := d.byName[name]
	return e, known
}

// HasMoved reports whether an older view listed the host at another address.
func (d *View) HasMoved(h coflow.Host, old *View) bool {
	was, knew := old.byNumber[h]
	return knew && !machine.SameAddress(d.byNumber[h].Address, was.Address)
}

// Neighbours returns up to n other hosts. Each host starts from its own place, so that none is dialled by all at once.
func (d *View) Neighbours(self coflow.Host, n int) (hosts []coflow.Host) {
	start, _ := slices.BinarySearch(d.members, self)
	for i := 0; i < len(d.members) && len(hosts) < n; i++ {
		if h := d.members[(start+i)%len(d.members)]; h != self {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// CheckDrained fails if one of the hosts takes no new flows.
func (d *View) CheckDrained(hosts ...coflow.Host) error {
	for _, h := range hosts {
		if e := d.byNumber[h]; e.Drained {
			return fmt.Errorf("%w: %s takes no new flows; use another host", wire.Draining, e.Name)
		}
	}
	return nil
}

// IsRevoked reports whether a host has been removed, or undone by a restore.
func (d *View) IsRevoked(h coflow.Host) bool {
	_, listed := d.byNumber[h]
	return !listed && h < d.NextHost
}

// CheckRevoked refuses the certificate of a revoked host, and one whose number now belongs to another.
func (d *View) CheckRevoked(peer trust.Identity) error {
	switch e, known := d.byNumber[peer.Host]; {
	case d.IsRevoked(peer.Host) || d.NextHost != 0 && peer.Branch != d.Forks.OfHost(peer.Host):
		return fmt.Errorf("%w: the certificate of %v has been revoked", trust.ErrImpostor, peer)
	case known && e.Name != peer.Name:
		return fmt.Errorf("%w: number %d belongs to host %s, and not to %s", trust.ErrImpostor, peer.Host, e.Name, peer.Name)
	}
	return nil
}

// CheckAccess refuses the tickets of a tenant that was removed or undone, and the standing tickets of a revoked token.
func (d *View) CheckAccess(t coflow.Ticket) error {
	switch {
	case !d.tenants[t.Tenant] && t.Tenant < d.NextTenant || d.NextTenant != 0 && t.Life != 0 && t.Branch != d.Forks.OfTenant(t.Tenant):
		return fmt.Errorf("%w: its tenant has been revoked", wire.Denied)
	case t.Token != 0 && (slices.Contains(d.RevokedTokens, t.Token) || slices.Contains(d.RevokedTokens, trust.ShortFingerprint(t.Token))):
		return fmt.Errorf("%w: the token that asked for it has been revoked; get another standing ticket", wire.Denied)
	case d.ListsStandIns && t.Token != 0 && t.Epoch < d.Version.Epoch && !slices.Contains(d.StandIns, t.Token):
		return fmt.Errorf("%w: it has been revoked by a restore; get another standing ticket", wire.Denied)
	}
	return nil
}

// SameAccess reports whether CheckAccess is sure to answer as that of an older view did.
func (d *View) SameAccess(old *View) bool {
	return d.NextTenant == old.NextTenant && maps.Equal(d.tenants, old.tenants) && slices.Equal(d.RevokedTokens, old.RevokedTokens) &&
		slices.Equal(d.Forks, old.Forks) && d.Version.Epoch == old.Version.Epoch && d.ListsStandIns == old.ListsStandIns && slices.Equal(d.StandIns, old.StandIns)
}
