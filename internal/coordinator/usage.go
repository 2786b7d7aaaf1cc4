package coordinator

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// usagePeriod is how often the leader saves what hosts have told it.
	usagePeriod = 2 * time.Second
	// drainingUsagePeriod takes its place once a draining host has told some, since the drain waits for that.
	drainingUsagePeriod = 100 * time.Millisecond
	// Beyond maxUnsaved applications in one period, only tenants are told apart.
	maxUnsaved       = 4096
	usageRowsPerPage = 10_000
)

// A usageMeter adds up the bytes of the coflows that are not registered.
type usageMeter struct {
	mu      sync.Mutex
	unsaved map[registry.Used]coflow.Bytes                     // The keys have no Bytes.
	taken   map[coflow.Host]registry.UsedBatch                 // each host's last
	saved   atomic.Pointer[map[coflow.Host]registry.UsedBatch] // the same, as the log has them
	tellers []coflow.Host                                      // those whose batches have been taken since takeTellers
	awaited atomic.Bool                                        // One of those was empty. A count may wait for it.
}

// begin comes before the term's first report.
func (m *usageMeter) begin(saved map[coflow.Host]registry.UsedBatch) {
	m.taken = maps.Clone(saved)
	m.saved.Store(&saved)
}

// confirm has a lease name its host's last batch in the log.
func (m *usageMeter) confirm(l *wire.Lease) {
	last := (*m.saved.Load())[l.Host]
	l.UsedBy, l.NextUsed = last.Incarnation, last.Number+1
}

// record leaves out the bytes of tenants that a restore has undone.
func (m *usageMeter) record(reports []*wire.Report, forks coflow.Forks) {
	for _, r := range reports {
		if len(r.Used) > 0 || r.UsedNumber != 0 {
			m.add(r.Used, forks, registry.UsedBatch{Host: r.Host, Incarnation: r.UsedBy, Number: r.UsedNumber})
		}
	}
}

func (m *usageMeter) add(all []wire.Used, forks coflow.Forks, batch registry.UsedBatch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if batch.Number != 0 {
		if last := m.taken[batch.Host]; last.Incarnation == batch.Incarnation && last.Number >= batch.Number {
			return
		}
		m.taken[batch.Host] = batch
		m.tellers = append(m.tellers, batch.Host)
		if len(all) == 0 {
			m.awaited.Store(true)
		}
	}
	if m.unsaved == nil {
		m.unsaved = map[registry.Used]coflow.Bytes{}
	}
	for _, u := range all {
		key := registry.Used{Tenant: u.Tenant, Application: strings.ToValidUTF8(u.Application[:min(len(u.Application), coflow.MaxApplication)], "")}
		if u.Branch != forks.OfTenant(u.Tenant) {
			u.Bytes = 0 // Its batch must still reach the log, or the host would repeat it for ever.
		}
		if _, known := m.unsaved[key]; !known && len(m.unsaved) >= maxUnsaved && u.Application != coflow.LostRecords {
			key.Application = registry.OtherApplications
		}
		m.unsaved[key] += u.Bytes
	}
}

// noteRemovals has the ledger say that it may lack the last bytes of hosts that have gone without a drain.
func (m *usageMeter) noteRemovals(before, after *registry.Setup, hosts []coflow.Host) {
	for _, id := range hosts {
		h, was := before.Host(id)
		if _, is := after.Host(id); was && !is && (!h.Draining || h.Expired()) {
			loss := wire.Used{Tenant: coflow.NoTenant, Application: coflow.LostRecords, Branch: after.Forks.OfTenant(coflow.NoTenant), Bytes: 1}
			m.add([]wire.Used{loss}, after.Forks, registry.UsedBatch{})
			m.awaited.Store(true)
		}
	}
}

func (m *usageMeter) take() (news registry.BatchedUse) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for used, n := range m.unsaved {
		used.Bytes = n
		news.Use = append(news.Use, used)
	}
	m.unsaved = nil
	saved := *m.saved.Load()
	for host, batch := range m.taken {
		if saved[host] != batch {
			news.Batches = append(news.Batches, batch)
		}
	}
	return news
}

func (m *usageMeter) takeTellers() (hosts []coflow.Host) {
	m.mu.Lock()
	defer m.mu.Unlock()
	hosts, m.tellers = m.tellers, nil
	return hosts
}

// saveUsage runs until the term ends.
func (t *term) saveUsage() {
	drains := func(id coflow.Host) bool {
		h, _ := t.Setup().Host(id)
		return h.Draining
	}
	for last := time.Now(); clock.Pause(t.ctx, drainingUsagePeriod); {
		if awaited := t.usage.awaited.Swap(false); !slices.ContainsFunc(t.usage.takeTellers(), drains) && !awaited && time.Since(last) < usagePeriod {
			continue
		}
		last = time.Now()
		switch news := t.usage.take(); {
		case len(news.Use)+len(news.Batches) == 0:
		case len(news.Batches) == 0:
			if _, err := t.propose(t.ctx, news.Use); err != nil && t.ctx.Err() == nil {
				t.log.Warn("cannot save the usage of unregistered traffic", "error", err)
			}
		case t.insist(registry.Encode(t.Setup().Protocol(), wallTime(), news)):
			t.state.read(func(r *registry.Registry) { t.usage.saved.Store(new(r.UsedBatches())) })
		}
	}
}

func (s insightService) GetUsage(ctx context.Context, request *apiv1.GetUsageRequest) (*apiv1.GetUsageResponse, error) {
	if err := s.confirm(ctx); err != nil {
		return nil, err
	}
	call := callOf(ctx)
	end, err := s.beginInspection(call.by)
	if err != nil {
		return nil, err
	}
	defer end()
	days := [2]registry.Day{0, math.MaxUint32}
	for i, text := range []string{request.FirstDay, request.LastDay} {
		day, err := time.Parse(time.DateOnly, text)
		if err != nil && text != "" {
			return nil, invalid("usage: %q is no date like 2027-01-31", text)
		}
		if err == nil {
			days[i] = registry.Day(max(day.Unix(), 0) / secondsPerDay)
		}
	}
	if days[1] < days[0] {
		return nil, invalid("usage: the last day, %s, is before the first, %s", request.LastDay, request.FirstDay)
	}
	inDoubt, err := call.term.withheldCoflows(call.by)
	if err != nil {
		return nil, err
	}
	var rows []registry.Usage
	var next registry.Day
	answer := new(apiv1.GetUsageResponse)
	call.term.state.read(func(r *registry.Registry) {
		rows, next = r.Usage(call.by, days[0], days[1], usageRowsPerPage)
		today, last := registry.DayOf(wallTime()), min(days[1], next-1) // With no next page, that wraps around to the highest.
		hasToday := days[0] <= today && today <= last
		answer.LowerBound = whyLowerBound(r.DaysWithLosses(days[0], last), hasToday && slices.ContainsFunc(r.Setup().Hosts, call.term.isSilent))
		if len(inDoubt) > 0 && hasToday {
			rows, answer.InDoubt = r.WithholdRows(rows, today, inDoubt), s.whyInDoubt()
		}
		answer.Withheld = r.WithholdsUsage(call.by, days[0], days[1])
	})
	registry.SortUsage(rows)
	for _, u := range rows {
		answer.Rows = append(answer.Rows, &apiv1.UsageRow{Day: showDay(u.Day), Tenant: u.Tenant, Application: u.Application, Bytes: int64(u.Bytes)})
	}
	if next != 0 {
		answer.NextDay = showDay(next)
	}
	return answer, nil
}

func whyLowerBound(losses []registry.Day, hasSilentHost bool) string {
	var reasons []string
	if n := len(losses); n == 1 {
		reasons = append(reasons, "on "+showDay(losses[0])+" a host may have lost its last records")
	} else if n > 1 {
		reasons = append(reasons, fmt.Sprintf("on %d days from %s to %s a host may have lost its last records", n, showDay(losses[0]), showDay(losses[n-1])))
	}
	if hasSilentHost {
		reasons = append(reasons, "a host is out of contact, and may have more to tell")
	}
	return strings.Join(reasons, "; ")
}

const secondsPerDay = 24 * 60 * 60

func showDay(day registry.Day) string {
	return time.Unix(int64(day)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}
