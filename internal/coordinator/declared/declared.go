// Package declared turns a policy file into the one change that makes a setup agree with it, and a setup back into such a file.
//
// A tenant or a rack that the file lists gets exactly what it says. A setting that it leaves out stays as it is. So does a tenant, a
// rack, an owner or an external server that it leaves out, unless the caller prunes those. Invariant: a setup's own Export changes nothing in it.
package declared

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"reflect"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// Export returns a setup's policy.
func Export(s *registry.Setup) config.PolicyFile {
	l := s.Limits
	p := config.PolicyFile{
		External: config.DestinationsOf(s.Owners),
		Settings: config.SettingsOf(s.Settings),
		Limits: config.PolicyLimits{
			Active: l.Active, TenantActive: l.TenantActive, TenantQueued: l.TenantQueued, Retained: l.Retained,
			QueueFor: config.Duration(l.QueueFor), IdleFor: config.Duration(l.IdleFor), RetainFor: config.Duration(l.RetainFor),
			ExpireHosts: config.Duration(l.ExpireHosts), RemoveHosts: config.Duration(l.RemoveHosts),
		},
		Tenants: map[string]config.PolicyTenant{}, Racks: map[string]config.PolicyRack{}, Owners: config.PolicyOwnersOf(s.Owners),
	}
	for _, t := range s.Tenants {
		p.Tenants[t.Name] = config.PolicyTenant{
			Weight: &t.Weight, Min: config.PortRate(t.Min), Cap: config.PortRate(t.Cap), MaxActive: t.MaxActive, MaxQueued: t.MaxQueued,
		}
	}
	for _, r := range s.Racks() {
		rack := config.PolicyRack{Uplink: config.Rate(r.Uplink)}
		for _, id := range r.Hosts {
			h, _ := s.Host(id)
			rack.Hosts = append(rack.Hosts, h.Name)
		}
		p.Racks[r.Name] = rack
	}
	return p
}

func limitsOf(l config.PolicyLimits) *registry.Limits {
	return &registry.Limits{
		Active: l.Active, TenantActive: l.TenantActive, TenantQueued: l.TenantQueued, Retained: l.Retained,
		QueueFor: time.Duration(l.QueueFor), IdleFor: time.Duration(l.IdleFor), RetainFor: time.Duration(l.RetainFor),
		ExpireHosts: time.Duration(l.ExpireHosts), RemoveHosts: time.Duration(l.RemoveHosts),
	}
}

// A Request is a file, and how to apply it.
type Request struct {
	Text  []byte
	Prune bool
	// Fit says why some tenants' minimums would not fit the cluster's ports, if they would not.
	Fit func(coflow.Settings, []coflow.TenantEntry) error
}

// An edit is a Request at work.
type edit struct {
	Request
	file   config.PolicyFile
	old    *registry.Setup
	change *registry.Configure
}

// Apply fills in a change, and returns a line for each value that this alters. An error names the file's line.
func (r Request) Apply(old *registry.Setup, change *registry.Configure) ([]string, error) {
	before := Export(old)
	e := edit{Request: r, file: config.PolicyFile{Settings: before.Settings, Limits: before.Limits}, old: old, change: change}
	if err := e.file.Decode(r.Text); err != nil {
		return nil, err
	}
	for _, step := range []func() error{e.setSettings, e.setTenants, e.checkFit, e.setRacks, e.setOwners, e.setExternal} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	next, err := old.After(*change)
	if err != nil {
		return nil, err
	}
	return before.ChangesTo(Export(next))
}

func (e *edit) errorAt(err error, key ...string) error { return config.ErrorAt(e.Text, err, key...) }

func (e *edit) setSettings() error {
	e.change.Settings, e.change.Limits = new(e.file.Settings.Core()), limitsOf(e.file.Limits)
	return cmp.Or(
		checkEach(e, "settings", e.file.Settings, config.SettingsOf(coflow.DefaultSettings()), func(s config.Settings) error { return s.Core().Validate() }),
		checkEach(e, "limits", e.file.Limits, config.PolicyLimits{}, func(l config.PolicyLimits) error { return limitsOf(l).Validate() }))
}

// checkEach puts one key of a table after another into valid defaults, and so finds the one that is at fault.
func checkEach[Table any](e *edit, name string, table, defaults Table, check func(Table) error) error {
	given, tried := reflect.ValueOf(table), reflect.ValueOf(&defaults).Elem()
	for i := range given.NumField() {
		tried.Field(i).Set(given.Field(i))
		if err := check(defaults); err != nil {
			key, _, _ := strings.Cut(given.Type().Field(i).Tag.Get("toml"), ",")
			return e.errorAt(err, name, key)
		}
	}
	return nil
}

func (e *edit) setTenants() error {
	wanted := map[string]config.PolicyTenant{}
	maps.Copy(wanted, e.file.Tenants)
	departments := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(e.file.Tenants)) {
		if err := trust.CheckTenantName(name); err != nil {
			return e.errorAt(err, "tenants", name)
		}
		department, _ := coflow.DepartmentOf(name)
		if _, known := e.old.TenantNamed(department); !known {
			wanted[department] = e.file.Tenants[department]
		}
		departments[department] = true
	}
	next := e.old.NextTenant()
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		t, known := e.old.TenantNamed(name)
		if !known {
			t, next = registry.Tenant{ID: next, Name: name}, next+1
		}
		terms := wanted[name]
		t.Weight, t.MaxActive, t.MaxQueued = 1, terms.MaxActive, terms.MaxQueued
		t.Bounds = coflow.Bounds{Min: coflow.PortRate(terms.Min), Cap: coflow.PortRate(terms.Cap)}
		if terms.Weight != nil {
			t.Weight = *terms.Weight
		}
		if err := t.Validate(); err != nil {
			return e.errorAt(err, "tenants", name)
		}
		e.change.Tenants = append(e.change.Tenants, t)
	}
	for _, t := range e.old.Tenants {
		if _, listed := wanted[t.Name]; e.Prune && !listed && !departments[t.Name] {
			e.change.RemoveTenants = append(e.change.RemoveTenants, t.ID)
		}
	}
	return nil
}

// checkFit blames the first tenant whose bounds, with those before it, do not fit.
func (e *edit) checkFit() error {
	tenants, settings := e.old.TenantsAfter(*e.change), *e.change.Settings
	err := e.Fit(settings, tenants)
	if err == nil {
		return nil
	}
	blamed := sort.Search(len(tenants), func(i int) bool { return e.Fit(settings, tenants[:i+1]) != nil })
	return e.errorAt(err, "tenants", tenants[min(blamed, len(tenants)-1)].Name, "min")
}

func (e *edit) setRacks() error {
	uplinks, rackOf := e.old.UplinksByRack(), map[coflow.Host]string{}
	if e.Prune {
		clear(uplinks)
	}
	for _, name := range slices.Sorted(maps.Keys(e.file.Racks)) {
		rack := e.file.Racks[name]
		if err := registry.CheckRackName(name); err != nil {
			return e.errorAt(err, "racks", name)
		}
		uplinks[name] = coflow.Rate(rack.Uplink)
		for _, pattern := range rack.Hosts {
			if err := e.placeHosts(rackOf, name, pattern); err != nil {
				return e.errorAt(err, "racks", name, "hosts")
			}
		}
	}
	e.change.Uplinks = new([]registry.Uplink)
	for _, name := range slices.Sorted(maps.Keys(uplinks)) {
		if uplinks[name] != 0 {
			*e.change.Uplinks = append(*e.change.Uplinks, registry.Uplink{Rack: name, Capacity: uplinks[name]})
		}
	}
	for _, h := range e.old.Hosts {
		rack, placed := rackOf[h.ID]
		own, listed := e.file.Racks[h.Rack]
		if leaves := e.Prune && (!listed || own.Hosts != nil); rack != h.Rack && (placed || leaves) {
			h.Rack = rack
			e.change.Hosts = append(e.change.Hosts, h)
		}
	}
	return nil
}

// placeHosts puts one host into a rack, or those that match a pattern. Only a pattern may find none.
func (e *edit) placeHosts(rackOf map[coflow.Host]string, rack, pattern string) error {
	hosts := e.old.Hosts
	if h, known := e.old.HostNamed(pattern); known {
		hosts = []registry.Host{h}
	} else if !strings.ContainsAny(pattern, "*?[") {
		return fmt.Errorf("there is no host %.64q; `shufflefair host list` shows them", pattern)
	}
	for _, h := range hosts {
		matches, err := path.Match(pattern, h.Name)
		other, placed := rackOf[h.ID]
		switch {
		case err != nil:
			return fmt.Errorf("%.64q is no pattern: %w", pattern, err)
		case matches && placed && other != rack:
			return fmt.Errorf("host %s is in rack %s too", h.Name, other)
		case matches:
			rackOf[h.ID] = rack
		}
	}
	return nil
}

// maxOwners keeps the rules a small part of the directory, which every agent holds.
const maxOwners = 10_000

func (e *edit) setOwners() error {
	tenants := map[string]bool{}
	for _, t := range e.old.TenantsAfter(*e.change) {
		tenants[t.Name] = true
	}
	rules := e.file.Owners.Rules()
	for _, r := range rules {
		if err := checkRule(r, tenants); err != nil {
			return e.errorAt(err, "owners", r.Kind, r.Name)
		}
	}
	if !e.Prune {
		rules = config.PolicyOwnersOf(slices.Concat(e.old.Owners, rules)).Rules()
	}
	if len(rules) > maxOwners {
		return e.errorAt(fmt.Errorf("there would be %d, and may be %d: use patterns of cgroups, or the pods' labels", len(rules), maxOwners), "owners")
	}
	e.change.Owners = &rules
	return nil
}

// setExternal follows setOwners, since both are kept as rules.
func (e *edit) setExternal() error {
	all := e.file.External.With(nil)
	if !e.Prune {
		all = all.With(config.DestinationsOf(e.old.Owners))
	}
	if err := all.Check(); err != nil {
		return e.errorAt(err, "external")
	}
	*e.change.Owners = append(*e.change.Owners, all.Rules()...)
	return nil
}

func checkRule(r coflow.OwnerRule, tenants map[string]bool) error {
	tenant, _, err := config.CutUrgency(r.Owner)
	switch {
	case err != nil:
		return err
	case !tenants[tenant]:
		return fmt.Errorf("there would be no tenant %.64q: list it under [tenants]", tenant)
	case !coflow.ValidName(r.Name):
		return errors.New("give a name of printable text that is not too long")
	case r.Kind == "cgroups":
		return config.CheckCgroup(r.Name)
	}
	return nil
}
