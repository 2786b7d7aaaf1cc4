package coordinator

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// The leader only carries hosts' statements to the log, and the log's balances back. The registry decides what each adds, and a host
// repeats whatever is lost on the way.

const (
	// usagePeriod is how often the leader saves what hosts have told it.
	usagePeriod = 2 * time.Second
	// awaitedUsagePeriod takes its place for a new account and for a draining host, since a count or the drain may wait for those.
	awaitedUsagePeriod = 100 * time.Millisecond
	// freshFor is several times the time between a host's statements.
	freshFor = 5 * time.Second
	// lastStatementPatience is several heartbeats.
	lastStatementPatience = 2 * time.Second

	// maxTotals is more than an agent has in all its accounts.
	maxTotals = 1 << 15
	// statementsPerEntry have a few hundred kilobytes at most, unless their hosts have restarted many times in an outage.
	statementsPerEntry = 256
)

// A usageMeter has each host's latest statement.
type usageMeter struct {
	balances atomic.Pointer[map[coflow.Host]wire.Balance]

	mu     sync.Mutex
	latest map[coflow.Host]toldStatement
	unseen map[coflow.Host]bool // These have told one since takeUnseen.
}

type toldStatement struct {
	registry.Statement
	at             coflow.Time
	leased, atRest bool
}

// noteBalances follows each change of them, and forgets the hosts that have been removed.
func (m *usageMeter) noteBalances(r *registry.Registry) {
	balances := make(map[coflow.Host]wire.Balance, len(r.Setup().Hosts))
	for _, h := range r.Setup().Hosts {
		balances[h.ID] = r.Balance(h.ID)
	}
	m.balances.Store(&balances)
	m.mu.Lock()
	defer m.mu.Unlock()
	for h := range m.latest {
		if _, member := balances[h]; !member {
			delete(m.latest, h)
			delete(m.unseen, h)
		}
	}
}

func (m *usageMeter) balance(h coflow.Host) wire.Balance {
	balance := (*m.balances.Load())[h]
	balance.Known = true
	return balance
}

func (m *usageMeter) record(now coflow.Time, reports []*wire.Report) {
	for _, r := range reports {
		if r.Statement.IsZero() || !makeFit(r.Statement) {
			continue
		}
		m.mu.Lock()
		if m.latest == nil {
			m.latest, m.unseen = map[coflow.Host]toldStatement{}, map[coflow.Host]bool{}
		}
		m.latest[r.Host] = toldStatement{registry.Statement{Host: r.Host, Statement: r.Statement}, now, !r.Floor, r.Draining && r.Busy == 0}
		m.unseen[r.Host] = true
		m.mu.Unlock()
	}
}

// makeFit cuts a statement's names to what the ledger takes, and reports whether its size is within bounds.
func makeFit(s wire.Statement) bool {
	size := len(s.Accounts)
	for _, a := range s.Accounts {
		size += len(a.Used)
		for i, u := range a.Used {
			a.Used[i].Application = strings.ToValidUTF8(u.Application[:min(len(u.Application), coflow.MaxApplication)], "")
		}
	}
	return size <= maxTotals
}

func (m *usageMeter) told(h coflow.Host) (toldStatement, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	told, known := m.latest[h]
	return told, known
}

// isFresh leaves out a host that hears no leader, since it cannot learn which of its bytes to bill.
func (m *usageMeter) isFresh(now coflow.Time, h coflow.Host) bool {
	told, _ := m.told(h)
	return told.leased && now-told.at < freshFor
}

func (m *usageMeter) takeUnseen(into map[coflow.Host]registry.Statement) (hosts []coflow.Host) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for h := range m.unseen {
		into[h], hosts = m.latest[h].Statement, append(hosts, h)
	}
	clear(m.unseen)
	return hosts
}

// saveUsage runs until the term ends.
func (t *term) saveUsage() {
	unsaved := map[coflow.Host]registry.Statement{}
	for last := time.Now(); clock.Pause(t.ctx, awaitedUsagePeriod); {
		hosts, isAwaited := t.usage.takeUnseen(unsaved), false
		t.state.read(func(r *registry.Registry) {
			now := wallTime()
			for _, id := range hosts {
				h, _ := r.Setup().Host(id)
				isNews, opens := r.IsNews(now, unsaved[id])
				unsaved[id] = r.Trim(unsaved[id])
				if !isNews {
					delete(unsaved, id)
				}
				isAwaited = isAwaited || opens || isNews && h.Draining
			}
		})
		if len(unsaved) == 0 || !isAwaited && time.Since(last) < usagePeriod {
			continue
		}
		last = time.Now()
		for some := range slices.Chunk(slices.Collect(maps.Values(unsaved)), statementsPerEntry) {
			if !t.insist(registry.Encode(t.Setup().Protocol(), wallTime(), registry.Statements(some))) {
				return
			}
		}
		clear(unsaved)
		t.state.read(t.usage.noteBalances)
	}
}

// lastStatements returns the latest of some hosts that are about to be removed. A drain that was confirmed earlier proves nothing of
// the time since, so it waits for a further one of each host that is at rest.
func (t *term) lastStatements(ctx context.Context, setup *registry.Setup, hosts []coflow.Host) (all []registry.Statement) {
	began := clock.Now()
	for _, id := range hosts {
		h, _ := setup.Host(id)
		told, known := t.usage.told(id)
		for told.atRest && told.at < began && !t.isSilent(h) && clock.Now()-began < lastStatementPatience && clock.Pause(ctx, retryPause) {
			told, _ = t.usage.told(id)
		}
		if known {
			told.IsLast = told.atRest && told.at >= began
			all = append(all, told.Statement)
		}
	}
	return all
}
