package tunnel

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/wire"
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
)

func (r *resolver) resolve(ctx context.Context, given string, hosts []wire.HostEntry) (string, error) {
	if slices.ContainsFunc(hosts, func(h wire.HostEntry) bool { return h.Name == given }) {
		return given, nil
	}
	found := matching(hosts, []string{given})
	if len(found) == 0 {
		found = matching(hosts, r.lookUp(ctx, given))
	}
	switch len(found) {
	case 0:
		return "", &Error{UnknownHost, fmt.Sprintf("no agent is known on %q: see 'shufflefair host list'", given)}
	case 1:
		return found[0], nil
	}
	return "", &Error{UnknownHost, fmt.Sprintf("%d agents share %q: use a host's name, such as %s", len(found), given, found[0])}
}

func matching(hosts []wire.HostEntry, aliases []string) (names []string) {
	for _, h := range hosts {
		machine, _, _ := net.SplitHostPort(h.Address)
		if slices.Contains(aliases, h.Name) || slices.Contains(aliases, machine) {
			names = append(names, h.Name)
		}
	}
	return names
}

// lookUp returns the addresses of a name, or the names of an address.
func (r *resolver) lookUp(ctx context.Context, given string) []string {
	r.mu.Lock()
	if time.Since(r.since) > aliasLifetime || len(r.aliases) >= maxAliases {
		r.aliases, r.since = map[string][]string{}, time.Now()
	}
	aliases, known := r.aliases[given]
	r.mu.Unlock()
	if known {
		return aliases
	}

	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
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
