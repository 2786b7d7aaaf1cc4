package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/note"
)

// A cluster that has lost history numbers new hosts and tenants from the clock's seconds, since the numbers have too few bits
// for a faster clock. The next restore may have nothing but the clock to go by, so a leader does not let them outrun it.
//
// They may be ahead all the same, if the clock was wrong or an earlier build gave them out. Each member then notes how far
// they have come, apart from its log. A leader whose registry is behind its note skips the numbers in between.
//
// A wrong clock on a machine with no note can still repeat a number. That gives nobody another's identity: see coflow.Branch.

const (
	numbersName = "numbers"

	// numberPatience is how long a join may have queued and still wait for a number. After that it is told why it is slow.
	numberPatience = time.Second
)

var errNumbersScarce = unavailable(errors.New("since the cluster was restored, recovered or formed anew, it admits one new host a second, " +
	"and others are waiting: try again, or give a longer --timeout"))

// outrunsClock reports whether a change gives out a number that a restore in this era would give out again.
func outrunsClock(before *registry.Setup, change *registry.Configure, era uint64) bool {
	host := func(h registry.Host) bool { return h.ID >= before.NextHost() && uint64(h.ID) >= era }
	tenant := func(t registry.Tenant) bool { return t.ID >= before.NextTenant() && uint64(t.ID) >= era }
	return before.Era != 0 && (slices.ContainsFunc(change.Hosts, host) || slices.ContainsFunc(change.Tenants, tenant))
}

// awaitNumbers holds such a change back until the next second. It waits no longer for a number that is further ahead,
// or a clock that was set back would keep all new hosts out.
func awaitNumbers(ctx context.Context, before *registry.Setup, change *registry.Configure) error {
	for era := replica.Era(); outrunsClock(before, change, era) && replica.Era() == era; {
		if !clock.Pause(ctx, retryPause) {
			return ctx.Err()
		}
	}
	return nil
}

// restoration is the first command after a restore, by a clock that shows some era.
func restoration(s *registry.Setup, era uint64) registry.Configure {
	return registry.Configure{
		Revision: s.Revision, Epoch: max(newEpoch(), s.Epoch+1), Era: eraAfterLoss(s, era), Branch: newBranch(), Protocol: compat.Newest,
	}
}

func newBranch() coflow.Branch { return coflow.Branch(max(rand.Uint64(), 1)) }

// eraAfterLoss returns the era for a restore. If the registry's numbers show that the clock is behind, the lost ones are just
// above them, and only a long and random step avoids those.
func eraAfterLoss(s *registry.Setup, era uint64) uint64 {
	const step = 1 << 23
	if next := max(uint64(s.NextHost()), uint64(s.NextTenant())); next > era {
		return next + step + rand.Uint64N(step)
	}
	return era
}

// A numbersNote is the file with those numbers.
type numbersNote struct {
	paths []string // where it may be, the best place first

	mu     sync.Mutex
	host   coflow.Host
	tenant coflow.Tenant
}

func (n *numbersNote) find(dirs ...string) {
	n.paths = notePaths(numbersName, dirs)
	for _, path := range n.paths {
		text, _ := os.ReadFile(path) // Without a note, the clock is the only bound.
		facts := decodeNumbers(text)
		n.host, n.tenant = max(n.host, facts.NextHost), max(n.tenant, facts.NextTenant)
	}
}

// noteNumbers returns once the note or the clock covers all numbers that the setup has given out.
func (c *Coordinator) noteNumbers() {
	n := &c.numbers
	n.mu.Lock()
	defer n.mu.Unlock()
	setup, era := c.Setup(), replica.Era()
	host, tenant := max(n.host, setup.NextHost()), max(n.tenant, setup.NextTenant())
	if uint64(host) <= max(uint64(n.host), era) && uint64(tenant) <= max(uint64(n.tenant), era) {
		return
	}
	if err := writeNote(n.paths, note.Encode(numbersFacts{NextHost: host, NextTenant: tenant})); err != nil {
		c.log.Warn("cannot note the numbers of hosts and tenants, so a restore on this member might repeat them", "error", err)
		return
	}
	n.host, n.tenant = host, tenant
}

// skipLostNumbers has the registry count the hosts and tenants that it has lost as removed.
func (t *term) skipLostNumbers() error {
	setup := t.Setup()
	change := registry.Configure{Revision: setup.Revision}
	t.numbers.mu.Lock()
	if t.numbers.host > setup.NextHost() {
		change.RemoveHosts = []coflow.Host{t.numbers.host - 1}
	}
	if t.numbers.tenant > setup.NextTenant() {
		change.RemoveTenants = []coflow.Tenant{t.numbers.tenant - 1}
	}
	t.numbers.mu.Unlock()
	if change.RemoveHosts == nil && change.RemoveTenants == nil {
		return nil
	}
	_, err := t.propose(t.ctx, change)
	return err
}
