package tunnel

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A resolver finds the host that a program means. Programs know machines by address or by DNS name.
type resolver struct {
	dns    dnsCache
	latest atomic.Pointer[hostList]
}

const (
	maxHostName   = 254 // as in DNS, with a final dot
	lookUpsAtOnce = 32
)

var errLongHostName = &Error{UnknownHost, "no host has so long a name: see 'shufflefair host list'"}

func (r *resolver) resolve(ctx context.Context, given string, entries []wire.HostEntry) (string, error) {
	if len(given) > maxHostName {
		return "", errLongHostName
	}
	hosts := r.listOf(entries)
	// A host chooses its own name when it joins, so a name that looks like an address counts only after every real one.
	_, isIP := machine.IP(given)
	found := hosts.matching([]string{given}, !isIP)
	// Nor does a chosen name count before the hosts on the machine that it stands for.
	if slices.ContainsFunc(entries, func(h wire.HostEntry) bool { return h.NameInDNS && h.Name == given && !isIP }) {
		there := hosts.matchingAmong(false, append([]string{given}, r.dns.lookUp(ctx, given)...), false)
		if len(there) == 0 {
			there = hosts.matchingAmong(false, r.synonyms(ctx, given, entries), false)
		}
		if len(there) > 0 {
			found = there
		}
	}
	if len(found) == 0 {
		found = hosts.matching(r.dns.lookUp(ctx, given), false)
	}
	if len(found) == 0 {
		found = hosts.matching(r.synonyms(ctx, given, entries), false)
	}
	if len(found) == 0 && isIP {
		found = hosts.named(r.dns.lookUp(ctx, given)...)
	}
	if len(found) == 0 {
		found = hosts.named(given)
	}
	switch len(found) {
	case 0:
		return "", &Error{UnknownHost, fmt.Sprintf("no agent is known on %q: see 'shufflefair host list'", given)}
	case 1:
		return found[0], nil
	}
	return "", &Error{UnknownHost, fmt.Sprintf("%d agents share %q: use a host's name, such as %s or %s", len(found), given, found[len(found)-1], found[0])}
}

// synonyms returns the DNS names under which hosts are listed that share an IP address with the given machine. A name's
// short and full forms begin alike, so it tries those first, and seldom has to look every host up.
func (r *resolver) synonyms(ctx context.Context, given string, hosts []wire.HostEntry) []string {
	addresses, names := r.dns.lookUp(ctx, given), []string{machine.Canonical(given)}
	if _, isIP := machine.IP(given); isIP {
		addresses, names = names, addresses
	}
	if len(addresses) == 0 {
		return nil
	}
	var alike, others []string
	for _, h := range hosts {
		listed, _, _ := net.SplitHostPort(h.Address)
		if _, isIP := machine.IP(listed); isIP || listed == "" {
			continue
		}
		if slices.ContainsFunc(names, func(name string) bool { return firstLabel(name) == firstLabel(listed) }) && !h.Expired {
			alike = append(alike, listed)
		} else {
			others = append(others, listed)
		}
	}
	if found := r.namesAt(ctx, addresses, alike); len(found) > 0 {
		return found
	}
	return r.namesAt(ctx, addresses, others)
}

func firstLabel(name string) string {
	label, _, _ := strings.Cut(name, ".")
	return strings.ToLower(label)
}

// namesAt returns those of the names that have one of the addresses.
func (r *resolver) namesAt(ctx context.Context, addresses, names []string) []string {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	found := make([]string, len(names))
	var lookUps errgroup.Group
	lookUps.SetLimit(lookUpsAtOnce)
	for i, name := range names {
		lookUps.Go(func() error {
			if slices.ContainsFunc(r.dns.lookUp(ctx, name), func(a string) bool { return slices.Contains(addresses, a) }) {
				found[i] = name
			}
			return nil
		})
	}
	_ = lookUps.Wait() // None returns an error.
	return slices.DeleteFunc(found, func(name string) bool { return name == "" })
}

// A hostList is the directory's hosts, each with the canonical spelling of its machine.
type hostList struct {
	entries  []wire.HostEntry
	machines []string
}

// listOf works the spellings out once for each directory, whose slice of hosts never changes.
func (r *resolver) listOf(entries []wire.HostEntry) *hostList {
	if l := r.latest.Load(); l != nil && len(entries) > 0 && len(l.entries) == len(entries) && &l.entries[0] == &entries[0] {
		return l
	}
	l := &hostList{entries: entries}
	for _, h := range entries {
		l.machines = append(l.machines, machine.Of(h.Address))
	}
	r.latest.Store(l)
	return l
}

// matching returns the hosts at one of the aliases, or else the one that has an alias for its name, if byName is set.
// If both exist, the host that joined first wins, so that a newcomer cannot take over another's tunnels.
// An expired host counts only if no other matches, since its address may have been given to another.
func (l *hostList) matching(aliases []string, byName bool) []string {
	if present := l.matchingAmong(false, aliases, byName); len(present) > 0 {
		return present
	}
	return l.matchingAmong(true, aliases, byName)
}

func (l *hostList) matchingAmong(expired bool, aliases []string, byName bool) (names []string) {
	machines := canonical(aliases)
	var named *wire.HostEntry
	var owners []string
	oldest := coflow.Host(math.MaxUint32)
	for i, h := range l.entries {
		if h.Expired != expired {
			continue
		}
		if h.Address != "" && slices.Contains(machines, l.machines[i]) {
			names = append(names, h.Name)
			oldest = min(oldest, h.Host)
			if !h.Latecomer {
				owners = append(owners, h.Name)
			}
		}
		if byName && slices.Contains(aliases, h.Name) && (named == nil || h.Host < named.Host) {
			named = &l.entries[i]
		}
	}
	if named != nil && (named.Host <= oldest || slices.Contains(names, named.Name) && !named.NameInDNS) {
		return []string{named.Name}
	}
	if len(owners) > 0 {
		return owners
	}
	return names
}

// named returns the host that joined first among those whose names are some spelling of an alias. Again an expired host
// counts only if there is no other.
func (l *hostList) named(aliases ...string) (found []string) {
	wanted := canonical(aliases)
	for _, h := range l.entries {
		switch {
		case !slices.Contains(wanted, strings.ToLower(h.Name)):
		case !h.Expired:
			return []string{h.Name}
		case found == nil:
			found = []string{h.Name}
		}
	}
	return found
}
