package config

// A policy file says who matters, and is kept in version control: the settings, the tenants, the racks, and whose unclaimed
// connections are. The leader reads it, so that one commit holds all of it. This file has its form, and finds the line of a key.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// MaxPolicyFile leaves a request room for its other fields.
const MaxPolicyFile = 1<<20 - 1<<10

// A PolicyFile is a cluster's policy in the file's form.
type PolicyFile struct {
	External Destinations            `toml:"external,omitempty"` // These add to each agent's InPlace.External.
	Settings Settings                `toml:"settings"`
	Limits   PolicyLimits            `toml:"limits" comment:"A zero stands for the default."`
	Tenants  map[string]PolicyTenant `toml:"tenants,omitempty"`
	Racks    map[string]PolicyRack   `toml:"racks,omitempty"`
	Owners   PolicyOwners            `toml:"owners,omitempty"`
}

// PolicyLimits are those of admission, named as the command settings has them. A zero stands for the default.
type PolicyLimits struct {
	Active       int      `toml:"active"`
	TenantActive int      `toml:"tenant_active"`
	TenantQueued int      `toml:"tenant_queued"`
	Retained     int      `toml:"retained"`
	QueueFor     Duration `toml:"queue_for"`
	IdleFor      Duration `toml:"idle_for"`
	RetainFor    Duration `toml:"retain_for"`
	ExpireHosts  Duration `toml:"expire_hosts"`
	RemoveHosts  Duration `toml:"remove_hosts"`
}

// A PolicyTenant is all of a tenant's terms. One that is left out has its default.
type PolicyTenant struct {
	Weight    *float64 `toml:"weight"`
	Min       PortRate `toml:"min,omitempty"`
	Cap       PortRate `toml:"cap,omitempty"`
	MaxActive int      `toml:"max_active,omitempty"`
	MaxQueued int      `toml:"max_queued,omitempty"`
}

// A PolicyRack may name its hosts, also by patterns. If it does not, hosts say for themselves where they are.
type PolicyRack struct {
	Uplink Rate     `toml:"uplink,omitempty"`
	Hosts  []string `toml:"hosts"`
}

// PolicyOwners go before the maps of the same kinds in each agent's InPlace.
type PolicyOwners struct {
	Users   map[string]string `toml:"users,omitempty"`
	Cgroups map[string]string `toml:"cgroups,omitempty"`
	Pods    map[string]string `toml:"pods,omitempty"`
}

// Maps returns the three by their keys in the file, and makes any that is nil.
func (o *PolicyOwners) Maps() map[string]map[string]string {
	for _, m := range []*map[string]string{&o.Users, &o.Cgroups, &o.Pods} {
		if *m == nil {
			*m = map[string]string{}
		}
	}
	return map[string]map[string]string{"users": o.Users, "cgroups": o.Cgroups, "pods": o.Pods}
}

// PolicyOwnersOf puts rules into the file's form.
func PolicyOwnersOf(rules []coflow.OwnerRule) (o PolicyOwners) {
	byKind := o.Maps()
	for _, r := range rules {
		if m := byKind[r.Kind]; m != nil {
			m[r.Name] = r.Owner
		}
	}
	return o
}

// Rules is the inverse of PolicyOwnersOf. They are sorted.
func (o PolicyOwners) Rules() (rules []coflow.OwnerRule) {
	byKind := o.Maps()
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		for _, name := range slices.Sorted(maps.Keys(byKind[kind])) {
			rules = append(rules, coflow.OwnerRule{Kind: kind, Name: name, Owner: byKind[kind][name]})
		}
	}
	return rules
}

// externalKind is that of the rules which carry a policy's External to the agents. Their names are destinations, and they have no owner.
const externalKind = "external"

// Rules returns the set as a policy keeps it.
func (all Destinations) Rules() (rules []coflow.OwnerRule) {
	for _, d := range all {
		rules = append(rules, coflow.OwnerRule{Kind: externalKind, Name: d.String()})
	}
	return rules
}

// DestinationsOf is the inverse of Destinations.Rules.
func DestinationsOf(rules []coflow.OwnerRule) (all Destinations) {
	for _, r := range rules {
		var d Destination
		if r.Kind == externalKind && d.UnmarshalText([]byte(r.Name)) == nil {
			all = append(all, d)
		}
	}
	return all
}

// WithOwners returns the agent's own keys, with a policy's rules in their maps and lists.
func (p InPlace) WithOwners(rules []coflow.OwnerRule) InPlace {
	own := PolicyOwners{Users: p.Users, Cgroups: p.Cgroups, Pods: p.PodTenants}
	all := PolicyOwnersOf(append(own.Rules(), rules...))
	p.Users, p.Cgroups, p.PodTenants = all.Users, all.Cgroups, all.Pods
	p.External = p.External.With(DestinationsOf(rules))
	return p
}

// Decode reads a file's text over the policy, so that what the text leaves out stays as it is.
func (p *PolicyFile) Decode(text []byte) error {
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().EnableUnmarshalerInterface().Decode(p); err != nil {
		return locate(err)
	}
	return nil
}

// SaysNothing reports whether a text has only white space and comments.
func SaysNothing(text []byte) bool {
	var parser unstable.Parser
	parser.Reset(text)
	return !parser.NextExpression() && parser.Error() == nil
}

// Text is the inverse of Decode.
func (p PolicyFile) Text() ([]byte, error) { return toml.Marshal(p) }

// ErrorAt adds the line on which a file's text has a key, or else the nearest table around that.
func ErrorAt(text []byte, err error, key ...string) error {
	var parser unstable.Parser
	var table []string
	line, longest := 0, 0
	for parser.Reset(text); parser.NextExpression(); {
		e, path, at := parser.Expression(), slices.Clip(table), 0
		if e.Kind != unstable.KeyValue {
			path = nil
		}
		for parts := e.Key(); parts.Next(); {
			path, at = append(path, string(parts.Node().Data)), parser.Shape(parts.Node().Raw).Start.Line
		}
		if e.Kind != unstable.KeyValue {
			table = path
		}
		shared := 0
		for shared < min(len(path), len(key)) && path[shared] == key[shared] {
			shared++
		}
		if shared > longest {
			line, longest = at, shared
		}
	}
	if line == 0 {
		return fmt.Errorf("%s: %w", dotted(key), err)
	}
	return fmt.Errorf("line %d: %s: %w", line, dotted(key), err)
}

var bareKey = regexp.MustCompile(`^[A-Za-z0-9_-]+$`)

func dotted(key []string) string {
	parts := slices.Clone(key)
	for i, part := range parts {
		if !bareKey.MatchString(part) {
			parts[i] = strconv.Quote(part)
		}
	}
	return strings.Join(parts, ".")
}

// ChangesTo returns a line for each value that another policy adds (+), changes (~) or lacks (-), in order of key.
func (p PolicyFile) ChangesTo(next PolicyFile) (lines []string, err error) {
	before, after := map[string]string{}, map[string]string{}
	if err := cmp.Or(p.flatten(before), next.flatten(after)); err != nil {
		return nil, err
	}
	keys := maps.Clone(before)
	maps.Copy(keys, after)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		switch was, now := before[key], after[key]; {
		case was == now:
		case was == "":
			lines = append(lines, fmt.Sprintf("+ %s = %s", key, now))
		case now == "":
			lines = append(lines, removal(key, was))
		default:
			lines = append(lines, fmt.Sprintf("~ %s = %s, was %s", key, now, was))
		}
	}
	return lines, nil
}

// Removal is a line like those of ChangesTo, for a value that goes and that no file holds.
func Removal(was string, key ...string) string { return removal(dotted(key), was) }

func removal(key, was string) string { return fmt.Sprintf("- %s = %s", key, was) }

// flatten gives each item of a list a key of its own, so that a rack's new host is one short line. It leaves out the zeros,
// which stand for defaults.
func (p PolicyFile) flatten(values map[string]string) error {
	var document map[string]any
	text, err := p.Text()
	if err == nil {
		err = toml.Unmarshal(text, &document)
	}
	var visit func(key []string, value any)
	visit = func(key []string, value any) {
		switch value := value.(type) {
		case map[string]any:
			for name, inner := range value {
				visit(append(slices.Clip(key), name), inner)
			}
		case []any:
			for _, item := range value {
				visit(append(slices.Clip(key), fmt.Sprint(item)), true)
			}
		default:
			if value != int64(0) && (value != "0s" || key[0] == "owners") { // An owner's tenant may have that name.
				values[dotted(key)] = fmt.Sprint(value)
			}
		}
	}
	visit(nil, document)
	return err
}
