// Package declared turns a policy file into the one change that makes a setup agree with it, and a setup back into such a file.
//
// A tenant or a rack that the file lists gets exactly what it says. What the file leaves out stays as it is, unless the caller
// prunes. The policy then depends on the file alone, so an export leads back from any later state. A file is refused only for
// what it changes, and a dry run differs only in that nobody commits its change.
package declared

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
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
		Settings: config.SettingsOf(s.Settings.On(cmp.Or(s.Settings.Mode, coflow.Enforce))),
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
	// Fit says why some tenants' minimums would fit the cluster's ports less than they do, if they would.
	Fit func(coflow.Settings, []coflow.TenantEntry) error
	// Unfinished counts a tenant's coflows that keep it from being removed.
	Unfinished func(coflow.Tenant) int
}

// An Outcome is what a Request comes to.
type Outcome struct {
	Changes     []string // a line for each value that it alters
	AbsentHosts []string // They may have left since the file was exported.
}

// An edit is a Request at work.
type edit struct {
	Request
	Outcome
	file   config.PolicyFile
	old    *registry.Setup
	change *registry.Configure
}

// Apply fills in a change. An error names the file's line.
func (r Request) Apply(old *registry.Setup, change *registry.Configure) (Outcome, error) {
	before := Export(old)
	e := edit{Request: r, file: config.PolicyFile{Settings: before.Settings, Limits: before.Limits}, old: old, change: change}
	if r.Prune {
		if config.SaysNothing(r.Text) { // A command that failed in a pipe must not prune everything.
			return Outcome{}, errors.New("the file is empty, or has only comments: 'shufflefair export' prints a file to start from")
		}
		e.file = config.PolicyFile{Settings: config.SettingsOf(coflow.DefaultSettings())}
	}
	if err := e.file.Decode(r.Text); err != nil {
		return Outcome{}, err
	}
	for _, step := range []func() error{e.setSettings, e.setTenants, e.checkFit, e.setHosts, e.setOwners, e.setExternal, e.checkRemovals} {
		if err := step(); err != nil {
			return Outcome{}, err
		}
	}
	next, err := old.After(*change)
	if err != nil {
		return Outcome{}, err
	}
	after := Export(next)
	changes, err := before.ChangesTo(after)
	e.Changes = append(e.Changes, changes...)
	return e.Outcome, cmp.Or(err, checkLength(before, after))
}

// checkLength keeps a policy's export short enough to be applied.
func checkLength(before, after config.PolicyFile) error {
	old, oldErr := before.Text()
	text, err := after.Text()
	if len(text) > max(config.MaxPolicyFile, len(old)) {
		return fmt.Errorf("the whole policy would have %d bytes, and may have %d: use patterns of cgroups, or the pods' labels", len(text), config.MaxPolicyFile)
	}
	return cmp.Or(oldErr, err)
}

func (e *edit) errorAt(err error, key ...string) error { return config.ErrorAt(e.Text, err, key...) }

func (e *edit) setSettings() error {
	e.change.Settings, e.change.Limits = new(e.file.Settings.Core()), limitsOf(e.file.Limits)
	return cmp.Or(
		checkEach(e, "settings", e.file.Settings, config.SettingsOf(coflow.DefaultSettings()), func(s config.Settings) error { return s.Core().Validate() }),
		checkEach(e, "limits", e.file.Limits, config.PolicyLimits{}, checkLimits))
}

func checkLimits(l config.PolicyLimits) error {
	return cmp.Or(checkCounts(l.Active, l.TenantActive, l.TenantQueued, l.Retained), limitsOf(l).Validate())
}

// checkCounts refuses what the other commands could neither set nor show.
func checkCounts(counts ...int) error {
	if most := slices.Max(counts); int64(most) > math.MaxUint32 {
		return fmt.Errorf("a limit is %d: give at most %d", most, uint32(math.MaxUint32))
	}
	return nil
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
	for _, name := range slices.Sorted(maps.Keys(e.file.Tenants)) {
		if err := trust.CheckTenantName(name); err != nil {
			return e.errorAt(err, "tenants", name)
		}
		department, _ := coflow.DepartmentOf(name)
		if _, known := e.old.TenantNamed(department); !known || e.Prune {
			wanted[department] = e.file.Tenants[department]
		}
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
		if err := cmp.Or(t.Validate(), checkCounts(t.MaxActive, t.MaxQueued)); err != nil {
			return e.errorAt(err, "tenants", name)
		}
		e.change.Tenants = append(e.change.Tenants, t)
	}
	for _, t := range e.old.Tenants {
		if _, listed := wanted[t.Name]; e.Prune && !listed {
			e.change.RemoveTenants = append(e.change.RemoveTenants, t.ID)
		}
	}
	return nil
}

func (e *edit) checkRemovals() error {
	for _, id := range e.change.RemoveTenants {
		if n := e.Unfinished(id); n > 0 {
			t, _ := e.old.Tenant(id)
			return fmt.Errorf("%w: the file leaves out tenant %s, which has %d unfinished coflows: cancel them first", registry.ErrConflict, t.Name, n)
		}
	}
	return nil
}

// checkFit blames the first of the file's tenants whose bounds, with those before it, do not fit.
func (e *edit) checkFit() error {
	fitWith := func(listed int) error {
		return e.Fit(*e.change.Settings, e.old.TenantsAfter(registry.Configure{Tenants: e.change.Tenants[:listed], RemoveTenants: e.change.RemoveTenants}))
	}
	err := fitWith(len(e.change.Tenants))
	if err == nil {
		return nil
	}
	blamed := sort.Search(len(e.change.Tenants), func(listed int) bool { return fitWith(listed) != nil })
	if blamed == 0 {
		return e.errorAt(err, "settings", "slice")
	}
	return e.errorAt(err, "tenants", e.change.Tenants[blamed-1].Name, "min")
}

// setHosts gives hosts their racks. If the cluster's mode changes, they also lose their own, as with the command settings.
func (e *edit) setHosts() error {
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
		next := h
		if leaves := own.Hosts != nil || e.Prune && !listed; placed || leaves {
			next.Rack = rack
		}
		if h.Mode != 0 && (e.change.Settings.Mode == coflow.Observe) != (e.old.Settings.Mode == coflow.Observe) {
			next.Mode = 0
			e.Changes = append(e.Changes, config.Removal(h.Mode.String(), "hosts", h.Name, "mode"))
		}
		if next != h {
			e.change.Hosts = append(e.change.Hosts, next)
		}
	}
	return nil
}

// placeHosts puts one host into a rack, or those that match a pattern. A name that finds none is most likely misspelt, unless
// the file is a whole policy, which may be older than that host's removal.
func (e *edit) placeHosts(rackOf map[coflow.Host]string, rack, pattern string) error {
	hosts := e.old.Hosts
	if h, known := e.old.HostNamed(pattern); known {
		hosts = []registry.Host{h}
	} else if isName := !strings.ContainsAny(pattern, "*?["); isName && e.Prune {
		e.AbsentHosts, hosts = append(e.AbsentHosts, coflow.Printable(pattern)), nil
	} else if isName {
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
