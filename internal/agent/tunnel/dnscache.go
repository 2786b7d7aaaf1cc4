package tunnel

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shufflefair/shufflefair/internal/net/machine"
)

const (
	answerLifetime  = time.Minute
	absenceLifetime = 5 * time.Second // A new host's name may be about to appear.
	maxAnswers      = 16384
)

// A nameService is the part of net.Resolver that a dnsCache uses.
type nameService interface {
	LookupHost(ctx context.Context, name string) ([]string, error)
	LookupAddr(ctx context.Context, address string) ([]string, error)
}

// A dnsCache spares each connection a look-up.
type dnsCache struct {
	service nameService // nil for the system's
	asking  singleflight.Group

	mu      sync.Mutex
	answers map[string]dnsAnswer
}

type dnsAnswer struct {
	aliases []string
	until   time.Time
}

// lookUp returns the addresses of a name, or the names of an address, in their canonical spelling.
func (c *dnsCache) lookUp(ctx context.Context, given string) []string {
	c.mu.Lock()
	known := c.answers[given]
	c.mu.Unlock()
	if time.Now().Before(known.until) {
		return known.aliases
	}
	if ctx.Err() != nil {
		return nil
	}
	select {
	case answer := <-c.asking.DoChan(given, func() (any, error) { return c.ask(context.WithoutCancel(ctx), given), nil }):
		return answer.Val.([]string)
	case <-ctx.Done():
		return nil
	}
}

func (c *dnsCache) ask(ctx context.Context, given string) (aliases []string) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	service := c.service
	if service == nil {
		service = net.DefaultResolver
	}
	var err error
	if ip, isIP := machine.IP(given); isIP {
		aliases, err = service.LookupAddr(ctx, ip.String())
	} else {
		aliases, err = service.LookupHost(ctx, given)
	}
	aliases = canonical(aliases)
	if err == nil {
		c.keep(given, aliases, answerLifetime)
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		c.keep(given, nil, absenceLifetime)
	}
	return aliases
}

func (c *dnsCache) keep(given string, aliases []string, lifetime time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers == nil || len(c.answers) >= maxAnswers {
		c.answers = map[string]dnsAnswer{}
	}
	c.answers[given] = dnsAnswer{aliases, time.Now().Add(lifetime)}
}

func canonical(hosts []string) (spelt []string) {
	for _, host := range hosts {
		spelt = append(spelt, machine.Canonical(host))
	}
	return spelt
}
