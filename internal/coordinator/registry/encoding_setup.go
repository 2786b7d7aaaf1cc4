package registry

import (
	"cmp"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

func encodeConfigure(c Configure) *storev1.Configure {
	out := &storev1.Configure{
		Revision: c.Revision, Epoch: c.Epoch, Protocol: uint32(c.Protocol), Admins: each(c.Admins, encodeToken),
		Generation: c.Generation, Life: uint64(c.Life), Era: c.Era, Tenants: each(c.Tenants, encodeTenant), Hosts: each(c.Hosts, encodeHost),
		RemoveTenants: convert[uint32](c.RemoveTenants), RemoveHosts: convert[uint32](c.RemoveHosts), Branch: uint64(c.Branch),
		Statements: each(c.Statements, encodeStatement),
	}
	if s := c.Settings; s != nil {
		out.Settings = &storev1.Settings{Policy: uint32(s.Policy), Slice: s.Slice, Scale: s.Scale, Lease: int64(s.Lease), ShareLag: int64(s.ShareLag), Mode: uint32(s.Mode)}
	}
	if l := c.Limits; l != nil {
		out.Limits = &storev1.Limits{
			Active: int64(l.Active), TenantActive: int64(l.TenantActive), TenantQueued: int64(l.TenantQueued), Retained: int64(l.Retained),
			QueueFor: int64(l.QueueFor), IdleFor: int64(l.IdleFor), RetainFor: int64(l.RetainFor),
			ExpireHosts: int64(l.ExpireHosts), RemoveHosts: int64(l.RemoveHosts),
		}
	}
	if c.Invited != nil {
		out.Invited = &storev1.Invitations{All: each(*c.Invited, func(i Invitation) *storev1.Invitation {
			return &storev1.Invitation{Token: encodeToken(i.Token), Host: i.Host, Expires: i.Expires}
		})}
	}
	if c.Added != nil {
		out.Added = &storev1.AddedMembers{All: each(*c.Added, func(m Member) *storev1.AddedMember {
			return &storev1.AddedMember{Name: m.Name, Agents: m.Agents}
		})}
	}
	out.Calls = each(c.Calls, func(a AdminCall) *storev1.AdminCall { return &storev1.AdminCall{Id: a.ID, Token: a.Token} })
	out.Expiries = encodeExpiries(c.Expiries)
	out.Revoked = encodeExpiries(c.Revoked)
	if c.Uplinks != nil {
		out.Uplinks = &storev1.Uplinks{All: each(*c.Uplinks, func(u Uplink) *storev1.Uplink {
			return &storev1.Uplink{Rack: u.Rack, Capacity: float64(u.Capacity)}
		})}
	}
	if c.Owners != nil {
		out.Owners = &storev1.OwnerRules{All: each(*c.Owners, func(r coflow.OwnerRule) *storev1.OwnerRule {
			return &storev1.OwnerRule{Kind: r.Kind, Name: r.Name, Owner: r.Owner}
		})}
	}
	if c.Issuers != nil {
		out.Issuers = &storev1.Issuers{All: each(*c.Issuers, encodeIssuer)}
	}
	if c.ShutOut != nil {
		out.ShutOut = &storev1.Tokens{All: each(*c.ShutOut, encodeToken)}
	}
	return out
}

func (d *decoder) configure(in *storev1.Configure) Configure {
	c := Configure{
		Revision: in.Revision, Epoch: in.Epoch, Protocol: narrow[compat.Protocol](d, in.Protocol), Admins: each(in.Admins, d.token),
		Generation: in.Generation, Life: coflow.Life(in.Life), Era: in.Era, Tenants: each(in.Tenants, d.tenant), Hosts: each(in.Hosts, d.host),
		RemoveTenants: convert[coflow.Tenant](in.RemoveTenants), RemoveHosts: convert[coflow.Host](in.RemoveHosts), Branch: coflow.Branch(in.Branch),
		Statements: each(in.Statements, decodeStatement),
	}
	if in.Owners != nil {
		c.Owners = new(each(in.Owners.All, func(r *storev1.OwnerRule) coflow.OwnerRule {
			return coflow.OwnerRule{Kind: r.Kind, Name: r.Name, Owner: r.Owner}
		}))
	}
	if s := in.Settings; s != nil {
		c.Settings = &coflow.Settings{
			Policy: narrow[coflow.Policy](d, s.Policy), Slice: s.Slice, Scale: s.Scale, Lease: time.Duration(s.Lease), ShareLag: time.Duration(s.ShareLag),
			Mode: narrow[coflow.Mode](d, s.Mode),
		}
	}
	if l := in.Limits; l != nil {
		c.Limits = &Limits{
			Active: int(l.Active), TenantActive: int(l.TenantActive), TenantQueued: int(l.TenantQueued), Retained: int(l.Retained),
			QueueFor: time.Duration(l.QueueFor), IdleFor: time.Duration(l.IdleFor), RetainFor: time.Duration(l.RetainFor),
			ExpireHosts: time.Duration(l.ExpireHosts), RemoveHosts: time.Duration(l.RemoveHosts),
		}
	}
	if in.Invited != nil {
		c.Invited = new(each(in.Invited.All, func(i *storev1.Invitation) Invitation {
			return Invitation{Token: d.token(i.Token), Host: i.Host, Expires: i.Expires}
		}))
	}
	if in.Added != nil {
		c.Added = new(each(in.Added.All, func(m *storev1.AddedMember) Member { return Member{Name: m.Name, Agents: m.Agents} }))
	}
	c.Calls = each(in.Calls, func(a *storev1.AdminCall) AdminCall { return AdminCall{ID: a.Id, Token: a.Token} })
	c.Expiries = d.expiries(in.Expiries)
	c.Revoked = d.expiries(in.Revoked)
	if in.Uplinks != nil {
		c.Uplinks = new(each(in.Uplinks.All, func(u *storev1.Uplink) Uplink { return Uplink{u.Rack, coflow.Rate(u.Capacity)} }))
	}
	if in.Issuers != nil {
		c.Issuers = new(each(in.Issuers.All, decodeIssuer))
	}
	if in.ShutOut != nil {
		c.ShutOut = new(each(in.ShutOut.All, d.token))
	}
	return c
}

func encodeSetup(s *Setup) *storev1.Configure {
	out := encodeConfigure(Configure{
		Revision: s.Revision, Epoch: s.Epoch, Settings: &s.Settings, Limits: &s.Limits, Admins: s.Admins, Invited: &s.Invited, Added: &s.Added,
		Tenants: s.Tenants, Hosts: s.Hosts, RemoveTenants: s.FormerTenants, RemoveHosts: s.FormerHosts,
		Expiries: &s.Expiries, Issuers: &s.Issuers, Protocol: s.protocol, Life: s.life, Era: s.Era,
		Generation: s.Generation, Revoked: &s.Revoked, Calls: s.Calls, Uplinks: &s.Uplinks, Owners: &s.Owners,
	})
	out.Forks = each(s.Forks, func(f coflow.Fork) *storev1.Fork {
		return &storev1.Fork{Branch: uint64(f.Branch), FirstHost: uint32(f.FirstHost), FirstTenant: uint32(f.FirstTenant)}
	})
	return out
}

func (d *decoder) setup(in *storev1.Configure) *Setup {
	if !d.require(in.GetSettings() != nil && in.Limits != nil && in.Invited != nil && in.Added != nil) {
		return nil
	}
	c := d.configure(in)
	return &Setup{
		Revision: c.Revision, Epoch: c.Epoch, Settings: *c.Settings, Limits: *c.Limits, Admins: c.Admins, Invited: *c.Invited, Added: *c.Added,
		Tenants: c.Tenants, Hosts: c.Hosts, FormerTenants: c.RemoveTenants, FormerHosts: c.RemoveHosts,
		Expiries: *cmp.Or(c.Expiries, new([]Expiry)), Issuers: *cmp.Or(c.Issuers, new([]Issuer)), protocol: c.Protocol,
		life: c.Life, Era: c.Era, Generation: c.Generation, Revoked: *cmp.Or(c.Revoked, new([]Expiry)), Calls: c.Calls,
		Uplinks: *cmp.Or(c.Uplinks, new([]Uplink)), Owners: *cmp.Or(c.Owners, new([]coflow.OwnerRule)),
		Forks: each(in.Forks, func(f *storev1.Fork) coflow.Fork {
			return coflow.Fork{Branch: coflow.Branch(f.Branch), FirstHost: coflow.Host(f.FirstHost), FirstTenant: coflow.Tenant(f.FirstTenant)}
		}),
	}
}

func encodeExpiries(all *[]Expiry) *storev1.Expiries {
	if all == nil {
		return nil
	}
	return &storev1.Expiries{All: each(*all, func(e Expiry) *storev1.Expiry { return &storev1.Expiry{Token: encodeToken(e.Token), At: e.At} })}
}

func (d *decoder) expiries(in *storev1.Expiries) *[]Expiry {
	if in == nil {
		return nil
	}
	return new(each(in.All, func(e *storev1.Expiry) Expiry { return Expiry{Token: d.token(e.Token), At: e.At} }))
}

func encodeToken(t TokenHash) []byte { return t[:] }

func (d *decoder) token(text []byte) (t TokenHash) {
	d.require(len(text) == len(t))
	copy(t[:], text)
	return t
}

func encodeTenant(t Tenant) *storev1.Tenant {
	return &storev1.Tenant{
		Id: uint32(t.ID), Name: t.Name, Weight: t.Weight,
		MaxActive: int64(t.MaxActive), MaxQueued: int64(t.MaxQueued), Tokens: each(t.Tokens, encodeToken),
		MinRate: float64(t.Min.Rate), MinPart: t.Min.Part, CapRate: float64(t.Cap.Rate), CapPart: t.Cap.Part,
	}
}

func (d *decoder) tenant(t *storev1.Tenant) Tenant {
	return Tenant{
		ID: coflow.Tenant(t.Id), Name: t.Name, Weight: t.Weight,
		MaxActive: int(t.MaxActive), MaxQueued: int(t.MaxQueued), Tokens: each(t.Tokens, d.token),
		Bounds: coflow.Bounds{
			Min: coflow.PortRate{Rate: coflow.Rate(t.MinRate), Part: t.MinPart},
			Cap: coflow.PortRate{Rate: coflow.Rate(t.CapRate), Part: t.CapPart},
		},
	}
}

func encodeHost(h Host) *storev1.Host {
	return &storev1.Host{
		Id: uint32(h.ID), Name: h.Name, Address: h.Address, Aliases: h.Aliases, Capacity: float64(h.Capacity), Draining: h.Draining, JoinKey: encodeToken(h.JoinKey),
		ExpiredAt: int64(h.ExpiredAt), Mode: uint32(h.Mode), Displaced: h.Displaced, NameInDns: h.NameInDNS, Rack: h.Rack, Released: h.Released,
		Arrived: h.Arrived,
	}
}

func (d *decoder) host(h *storev1.Host) Host {
	return Host{
		ID: coflow.Host(h.Id), Name: h.Name, Address: h.Address, Aliases: h.Aliases, Capacity: coflow.Rate(h.Capacity), Draining: h.Draining, JoinKey: d.token(h.JoinKey),
		ExpiredAt: coflow.Time(h.ExpiredAt), Mode: narrow[coflow.Mode](d, h.Mode), Displaced: h.Displaced, NameInDNS: h.NameInDns, Rack: h.Rack,
		Released: h.Released, Arrived: h.Arrived,
	}
}

func encodeIssuer(i Issuer) *storev1.Issuer {
	return &storev1.Issuer{Name: i.Name, Url: i.URL, Audience: i.Audience, Ca: i.CA, Keys: i.Keys, Rules: each(i.Rules, func(r Rule) *storev1.Rule {
		return &storev1.Rule{Claim: r.Claim, Value: r.Value, Tenant: uint32(r.As.Tenant), Admin: r.As.Admin}
	})}
}

func decodeIssuer(i *storev1.Issuer) Issuer {
	return Issuer{Name: i.Name, URL: i.Url, Audience: i.Audience, CA: i.Ca, Keys: i.Keys, Rules: each(i.Rules, func(r *storev1.Rule) Rule {
		return Rule{Claim: r.Claim, Value: r.Value, As: Caller{Tenant: coflow.Tenant(r.Tenant), Admin: r.Admin}}
	})}
}
