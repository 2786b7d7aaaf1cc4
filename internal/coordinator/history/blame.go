package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// maxAhead is how many tenants a record names. The rest share one part with no name.
const maxAhead = 8

// A PortWait is for how long one tenant's bytes went before a coflow's on one port.
type PortWait struct {
	Host   coflow.Host
	Egress bool
	Tenant coflow.Tenant
	Time   time.Duration
	Own    time.Duration // what the port takes for the coflow's bytes
}

func (w PortWait) comparePorts(other PortWait) int {
	if w.Host == other.Host && w.Egress != other.Egress {
		if w.Egress {
			return -1
		}
		return 1
	}
	return cmp.Compare(w.Host, other.Host)
}

// Blame divides a coflow's wait among tenants, and finds its worst port. A wait may have been reported twice.
//
// Ports work side by side, so their waits do not add up, and a port with few of the coflow's bytes can wait without delaying it.
// So each tenant first gets the most by which it has held any one port beyond the time that the busiest takes alone. If that
// leaves some of the wait, the ports must have waited in turn, and the rest goes by all that the tenants have held them.
func Blame(waits []PortWait, alone, waited time.Duration) (ahead map[coflow.Tenant]time.Duration, worst PortWait) {
	waits = slices.Clone(waits)
	slices.SortFunc(waits, func(a, b PortWait) int {
		return cmp.Or(a.comparePorts(b), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(b.Time, a.Time))
	})
	waits = slices.CompactFunc(waits, func(a, b PortWait) bool { return a.comparePorts(b) == 0 && a.Tenant == b.Tenant })

	delayed, held := map[coflow.Tenant]float64{}, map[coflow.Tenant]float64{}
	var longest float64
	for len(waits) > 0 {
		var total float64
		n := 0
		for ; n < len(waits) && waits[n].comparePorts(waits[0]) == 0; n++ {
			total += float64(waits[n].Time)
		}
		took := float64(waits[0].Own) + total
		if took > longest {
			longest, worst = took, waits[0]
		}
		beyond := min(max(took-float64(alone), 0), total) / max(total, 1)
		for _, w := range waits[:n] {
			delayed[w.Tenant] = max(delayed[w.Tenant], float64(w.Time)*beyond)
			held[w.Tenant] += float64(w.Time)
		}
		waits = waits[n:]
	}

	var allDelayed, allHeld float64
	for tenant := range held {
		allDelayed, allHeld = allDelayed+delayed[tenant], allHeld+held[tenant]
	}
	first := min(float64(waited)/max(allDelayed, 1), 1)
	second := min(max(float64(waited)-allDelayed, 0)/max(allHeld-allDelayed, 1), 1)
	ahead = map[coflow.Tenant]time.Duration{}
	for tenant := range held {
		if part := time.Duration(first*delayed[tenant] + second*(held[tenant]-delayed[tenant])); part > 0 {
			ahead[tenant] = part
		}
	}
	return ahead, worst
}

// Ahead turns waits by tenants' names into a record's list.
func Ahead(byName map[string]time.Duration) (ahead []*storev1.HistoryWait) {
	names := slices.SortedFunc(maps.Keys(byName), func(a, b string) int { return cmp.Or(cmp.Compare(byName[b], byName[a]), cmp.Compare(a, b)) })
	var nameless time.Duration
	for _, name := range names {
		if name == "" || len(ahead) == maxAhead {
			nameless += byName[name]
		} else {
			ahead = append(ahead, &storev1.HistoryWait{Tenant: name, Time: int64(byName[name])})
		}
	}
	if nameless > 0 {
		ahead = append(ahead, &storev1.HistoryWait{Time: int64(nameless)})
	}
	return ahead
}
