package tunnel

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// A resolver finds the host that a program means. Programs know machines by address or by DNS name.
type resolver struct {
	mu      sync.Mutex
	aliases map[string][]string
	since   time.Time
}

const (
	aliasLifetime = time.Minute
	maxAliases    = 16384
	maxHostName   = 254 // as in DNS, with a final dot
)

var errLongHostName = &Error{UnknownHost, "no host has so long a name: see 'shufflefair host list'"}

func (r *resolver) resolve(ctx context.Context, given string, hosts []wire.HostEntry) (string, error) {
	if len(given) > maxHostName {
		return "", errLongHostName
	}
	// A host chooses its own name when it joins, so a name that looks like an address counts only after every real one.
	isIP := net.ParseIP(given) != nil
	found := matching(hosts, []string{given}, !isIP)
	// Nor does a chosen name count before the hosts on the machine that it stands for.
	if slices.ContainsFunc(hosts, func(h wire.HostEntry) bool { return h.NameInDNS && h.Name == given && !isIP }) {
		if there := matchingAmong(hosts, false, append([]string{given}, r.lookUp(ctx, given)...), false); len(there) > 0 {
			found = there
		}
	}
	if len(found) == 0 {
		found = matching(hosts, r.lookUp(ctx, given), isIP)
	}
	if len(found) == 0 {
		found = matching(hosts, []string{given}, true)
	}
	switch len(found) {
	case 0:
		return "", &Error{UnknownHost, fmt.Sprintf("no agent is known on %q: see 'shufflefair host list'", given)}
	case 1:
		return found[0], nil
	}
	return "", &Error{UnknownHost, fmt.Sprintf("%d agents share %q: use a host's name, such as %s or %s", len(found), given, found[len(found)-1], found[0])}
}

// matching returns the hosts at one of the aliases, or else the one that has an alias for its name, if byName is set.
// If both exist, the host that joined first wins, so that a newcomer cannot take over another's tunnels.
// An expired host counts only if no other matches, since its address may have been given to another.
func matching(hosts []wire.HostEntry, aliases []string, byName bool) []string {
	if present := matchingAmong(hosts, false, aliases, byName); len(present) > 0 {
		return present
	}
	return matchingAmong(hosts, true, aliases, byName)
}

func matchingAmong(hosts []wire.HostEntry, expired bool, aliases []string, byName bool) (names []string) {
	var named *wire.HostEntry
	oldest := coflow.Host(math.MaxUint32)
	for i, h := range hosts {
		if h.Revoked || h.Expired != expired {
			continue
		}
		if machine, _, _ := net.SplitHostPort(h.Address); slices.Contains(aliases, machine) {
			names = append(names, h.Name)
			oldest = min(oldest, h.Host)
		}
		if byName && slices.Contains(aliases, h.Name) && (named == nil || h.Host < named.Host) {
			named = &hosts[i]
		}
	}
	if named != nil && (named.Host <= oldest || slices.Contains(names, named.Name) && !named.NameInDNS) {
		return []string{named.Name}
	}
	return names
}

// lookUp returns the addresses of a name, or the names of an address.
func (r *resolver) lookUp(ctx context.Context, given string) []string {
	r.mu.Lock()
	if time.Since(r.since) > aliasLifetime || len(r.aliases) >= maxAliases {
		r.aliases = map[string][]string{}
		r.since = time.Now()
	}
	aliases, known := r.aliases[given]
	r.mu.Unlock()
	if known {
		return aliases
	}

	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ask := net.DefaultResolver.LookupHost
	if net.ParseIP(given) != nil {
		ask = net.DefaultResolver.LookupAddr
	}
	aliases, err := ask(ctx, given)
	if err != nil {
		return nil
	}
	for i := range aliases {
		aliases[i] = strings.TrimSuffix(aliases[i], ".")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.aliases[given] = aliases
	return aliases
}
