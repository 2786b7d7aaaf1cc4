// Package directory answers an agent's questions about the cluster's hosts and tenants: where they are, and which are drained or revoked.
package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A View is one version of the directory. It never changes, so a copy may be read without a lock.
type View struct {
	wire.Directory
	hosts   []wire.HostEntry // sorted by number
	byName  map[string]int   // into hosts
	tenants map[coflow.Tenant]bool
	members []coflow.Host // the hosts that take flows, sorted
}

// New indexes what the coordinators have sent. The configured hosts stand in until they have sent anything.
func New(received wire.Directory, configured []config.Host) View {
	return new(View).Next(received, configured)
}

// Next is New for a later version. Most changes rename no host, and the two then share the index of names.
func (d *View) Next(received wire.Directory, configured []config.Host) View {
	next := View{Directory: received, hosts: slices.Clone(received.Hosts), byName: d.byName}
	next.tenants = make(map[coflow.Tenant]bool, len(received.Tenants))
	for _, t := range received.Tenants {
		next.tenants[t.Tenant] = true
	}
	if len(received.Hosts) == 0 && received.NextHost == 0 {
		for _, h := range configured {
			next.hosts = append(next.hosts, wire.HostEntry{Host: h.Number, Name: h.Name})
		}
	}
	if !slices.IsSortedFunc(next.hosts, byNumber) {
		slices.SortFunc(next.hosts, byNumber)
	}
	for _, h := range configured {
		if e := next.find(h.Number); e != nil {
			e.Address = cmp.Or(e.Address, h.Address)
		}
	}
	if !slices.EqualFunc(d.hosts, next.hosts, func(a, b wire.HostEntry) bool { return a.Name == b.Name }) {
		next.byName = make(map[string]int, len(next.hosts))
		for i := range next.hosts {
			next.byName[next.hosts[i].Name] = i
		}
	}
	next.members = make([]coflow.Host, 0, len(next.hosts))
	for i := range next.hosts {
		if e := &next.hosts[i]; !e.Drained && !e.Expired {
			next.members = append(next.members, e.Host)
		}
	}
	return next
}

func byNumber(a, b wire.HostEntry) int { return cmp.Compare(a.Host, b.Host) }

// find returns nil if the host is not listed.
func (d *View) find(h coflow.Host) *wire.HostEntry {
	if int(h) < len(d.hosts) && d.hosts[h].Host == h { // No earlier host has left.
		return &d.hosts[h]
	}
	if i, listed := sort.Find(len(d.hosts), func(i int) int { return cmp.Compare(h, d.hosts[i].Host) }); listed {
		return &d.hosts[i]
	}
	return nil
}

// All lists the hosts. The slice is shared.
func (d *View) All() []wire.HostEntry { return d.hosts }

// Host returns a host's entry, which is zero if the host is not listed.
func (d *View) Host(h coflow.Host) (entry wire.HostEntry) {
	if e := d.find(h); e != nil {
		entry = *e
	}
	return entry
}

// Named finds a host by its name.
func (d *View) Named(name string) (_ wire.HostEntry, known bool) {
	i, known := d.byName[name]
	if !known {
		return wire.HostEntry{}, false
	}
	return d.hosts[i], true
}

// HasMoved reports whether an older view listed the host at another address.
func (d *View) HasMoved(h coflow.Host, old *View) bool {
	was := old.find(h)
	return was != nil && !machine.SameAddress(d.Host(h).Address, was.Address)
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
		if e := d.Host(h); e.Drained {
			return fmt.Errorf("%w: %s takes no new flows; use another host", wire.Draining, e.Name)
		}
	}
	return nil
}

// IsRevoked reports whether a host has been removed, or undone by a restore.
func (d *View) IsRevoked(h coflow.Host) bool {
	return d.find(h) == nil && h < d.NextHost
}

// CheckRevoked refuses the certificate of a revoked host, and one whose number now belongs to another.
func (d *View) CheckRevoked(peer trust.Identity) error {
	switch e := d.find(peer.Host); {
	case d.IsRevoked(peer.Host) || d.NextHost != 0 && peer.Branch != d.Forks.OfHost(peer.Host):
		return fmt.Errorf("%w: the certificate of %v has been revoked", trust.ErrImpostor, peer)
	case e != nil && e.Name != peer.Name:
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
