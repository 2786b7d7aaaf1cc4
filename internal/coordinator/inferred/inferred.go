// Package inferred joins the bursts that hosts report into coflows, for people to look at. No rank depends on it. Only
// the leader's memory has them, until package history has their records.
//
// The reasons are in journal/decisions/inferred-coflows.md.
package inferred

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/plan"
)

const (
	// Two bursts of a source are one coflow unless there is this much time between them.
	gap = 50 * time.Millisecond
	// A coflow ends once all its bursts are over, and its other hosts have had time to report.
	settleAfter = 2 * wire.MaxReportGap
	// A burst that is not reported for this long is over, as when its agent has died.
	silence = 3 * time.Second
	// Two clocks differ by at most one part in drift.
	drift = 1000

	// maxActive bounds the coflows that have not ended, and maxKept the hosts of those that have.
	maxActive = 1 << 14
	maxKept   = 1 << 17
	// idPeriod is less than the mean time between new coflows that maxActive and settleAfter allow.
	idPeriod = 10 * time.Microsecond
)

// A Coflow is the bursts of one source that overlap in time. Its times are on the leader's clock.
type Coflow struct {
	ID coflow.ID
	coflow.Source
	BeganAt, MovedAt coflow.Time
	Ended            bool
	Parts            []Part // in order of host
}

// A Part is a coflow on one host.
type Part struct {
	Host             coflow.Host
	Capacity         coflow.Rate
	BeganAt, HeardAt coflow.Time
	Queue            uint8
	Score            coflow.Bytes
	Ports            [2]wire.PortCoflow // by side, for all the host's bursts together
	Waits            []wire.Wait        // likewise, of those that are over

	running bool
	latest  wire.Burst
}

// Delivered is how many bytes have arrived. An external server has no port to say so, and has what its clients' ports have sent.
func (c *Coflow) Delivered() (n coflow.Bytes) {
	for _, p := range c.Parts {
		n += p.Ports[coflow.Ingress].Bytes
		if c.Ports == coflow.ExternalPorts {
			n += p.Ports[coflow.Egress].Bytes
		}
	}
	return n
}

// Lowest returns the part whose host ranks the coflow lowest.
func (c *Coflow) Lowest() Part {
	return slices.MaxFunc(c.Parts, func(a, b Part) int { return cmp.Or(cmp.Compare(a.Queue, b.Queue), cmp.Compare(a.Score, b.Score)) })
}

// Width is how many of its ports have bytes to move.
func (c *Coflow) Width() (ports int) {
	for _, p := range c.Parts {
		ports += int(min(p.Ports[coflow.Egress].Backlogged, 1) + min(p.Ports[coflow.Ingress].Backlogged, 1))
	}
	return ports
}

// NetworkTime is the network's part of the coflow's time.
func (c *Coflow) NetworkTime() (t plan.NetworkTime) {
	for _, p := range c.Parts {
		t.Add(p.Host, &p.Ports, p.Capacity)
	}
	return t
}

// Name is what people are shown in place of a registration's.
func (c *Coflow) Name() string { return c.Application + " on " + c.Ports }

// An activeCoflow has its parts in a map, and none in Parts.
type activeCoflow struct {
	Coflow
	parts   map[coflow.Host]*Part
	running int // how many parts
	heardAt coflow.Time
}

func (a *activeCoflow) snapshot() Coflow {
	c := a.Coflow
	for _, h := range slices.Sorted(maps.Keys(a.parts)) {
		c.Parts = append(c.Parts, *a.parts[h])
	}
	return c
}

// A Book is one leader's inferred coflows. Its methods are not safe for concurrent use.
type Book struct {
	lastID  coflow.ID
	active  map[coflow.Source][]*activeCoflow
	actives int
	ended   []Coflow // the oldest first
	kept    int      // their parts
	clocks  map[coflow.Host]hostClock
	// silenced has the last report of each burst that was not over when its coflow ended, for as long as that coflow is kept.
	// A report has a burst's totals, so if the burst is heard of again, only the rest belongs to the next coflow.
	silenced map[burstKey]wire.Burst
}

type burstKey struct {
	host    coflow.Host
	source  coflow.Source
	beganAt coflow.Time
}

func keyOf(host coflow.Host, burst wire.Burst) burstKey {
	return burstKey{host, burst.Source, burst.BeganAt}
}

// A hostClock says how far the leader's clock is ahead of an agent's, by the report that was least delayed.
type hostClock struct {
	incarnation uint64
	ahead       time.Duration
	at          coflow.Time
}

// NewBook takes the wall clock, so that its IDs are above those of earlier leaders.
func NewBook(wall coflow.Time) *Book {
	return &Book{
		lastID: coflow.FirstListed + coflow.ID(wall/idPeriod), active: map[coflow.Source][]*activeCoflow{},
		clocks: map[coflow.Host]hostClock{}, silenced: map[burstKey]wire.Burst{},
	}
}

// Add takes in a report's bursts.
func (b *Book) Add(now coflow.Time, r *wire.Report) {
	ahead := now - r.SentAt
	if was, known := b.clocks[r.Host]; known && was.incarnation == r.Incarnation {
		ahead = min(ahead, was.ahead+(now-was.at)/drift)
	}
	b.clocks[r.Host] = hostClock{r.Incarnation, ahead, now}
	for _, burst := range r.Bursts[:min(len(r.Bursts), wire.MaxBursts)] {
		began, moved := min(burst.BeganAt+ahead, now), min(burst.MovedAt+ahead, now)
		recorded, resumes := b.silenced[keyOf(r.Host, burst)]
		if resumes {
			began = min(recorded.MovedAt+ahead, moved)
		}
		if c := b.coflowOf(r.Host, burst, began, moved); c != nil {
			c.BeganAt, c.MovedAt, c.heardAt = min(c.BeganAt, began), max(c.MovedAt, moved), now
			if c.parts[r.Host] == nil {
				c.parts[r.Host] = &Part{Host: r.Host, BeganAt: began}
			}
			p := c.parts[r.Host]
			p.HeardAt, p.Capacity = now, r.Capacity
			if resumes && p.latest.BeganAt != burst.BeganAt {
				p.latest = recorded
			}
			p.add(burst)
			c.setRunning(p, !burst.Over)
		}
	}
}

// coflowOf finds or adds a burst's coflow. It returns nil if there are too many.
func (b *Book) coflowOf(host coflow.Host, burst wire.Burst, began, moved coflow.Time) *activeCoflow {
	all := b.active[burst.Source]
	for _, c := range all {
		if p := c.parts[host]; p != nil && p.latest.BeganAt == burst.BeganAt {
			return c
		}
	}
	for _, c := range all {
		// What runs on this host would have been reported with the burst, if the two overlapped.
		p := c.parts[host]
		mayRun := c.running > 0 && p == nil
		if moved >= c.BeganAt-gap && (began <= c.MovedAt+gap || mayRun && began <= c.MovedAt+wire.MaxReportGap) {
			return c
		}
	}
	if b.actives == maxActive {
		return nil
	}
	b.lastID++
	b.actives++
	c := &activeCoflow{Coflow: Coflow{ID: b.lastID, Source: burst.Source, BeganAt: began}, parts: map[coflow.Host]*Part{}}
	b.active[burst.Source] = append(all, c)
	return c
}

func (p *Part) add(burst wire.Burst) {
	var before [2]wire.PortCoflow
	if p.latest.BeganAt == burst.BeganAt {
		before = p.latest.Ports
	}
	for side, now := range burst.Ports {
		sum := p.Ports[side]
		now.Bytes += sum.Bytes - before[side].Bytes
		now.Crossed += sum.Crossed - before[side].Crossed
		now.Busy += sum.Busy - before[side].Busy
		now.Open = max(now.Open, sum.Open)
		p.Ports[side] = now
	}
	if len(burst.Waits) > 0 {
		p.addWaits(burst.Waits)
	}
	p.Queue, p.Score, p.latest = burst.Queue, burst.Score, burst
}

func (p *Part) addWaits(waits []wire.Wait) {
	p.Waits = slices.Clone(p.Waits) // A snapshot may share the old list.
	for _, w := range waits {
		if i := slices.IndexFunc(p.Waits, func(had wire.Wait) bool { return had.Egress == w.Egress && had.Tenant == w.Tenant }); i >= 0 {
			p.Waits[i].Time += w.Time
		} else {
			p.Waits = append(p.Waits, w)
		}
	}
}

func (a *activeCoflow) setRunning(p *Part, running bool) {
	if running && !p.running {
		a.running++
	} else if p.running && !running {
		a.running--
	}
	p.running = running
	if !running {
		p.Ports[coflow.Egress].Backlogged, p.Ports[coflow.Ingress].Backlogged = 0, 0
	}
}

// Review ends the coflows that are over, and returns them.
func (b *Book) Review(now coflow.Time) (ended []Coflow) {
	for source, all := range b.active {
		b.active[source] = slices.DeleteFunc(all, func(c *activeCoflow) bool {
			for _, p := range c.parts {
				c.setRunning(p, p.running && now-p.HeardAt < silence)
			}
			c.Ended = c.running == 0 && now-c.heardAt >= settleAfter
			if c.Ended {
				ended = append(ended, c.snapshot())
			}
			return c.Ended
		})
		if len(b.active[source]) == 0 {
			delete(b.active, source)
		}
	}
	maps.DeleteFunc(b.clocks, func(_ coflow.Host, k hostClock) bool { return now-k.at > time.Minute })
	slices.SortFunc(ended, byID)
	b.actives -= len(ended)
	for _, c := range ended {
		b.ended = append(b.ended, c)
		b.kept += len(c.Parts)
		for _, p := range c.Parts {
			if key := keyOf(p.Host, p.latest); p.latest.Over {
				delete(b.silenced, key)
			} else {
				b.silenced[key] = p.latest
			}
		}
	}
	for b.kept > maxKept {
		b.kept -= len(b.ended[0].Parts)
		for _, p := range b.ended[0].Parts {
			if key := keyOf(p.Host, p.latest); b.silenced[key].MovedAt == p.latest.MovedAt {
				delete(b.silenced, key)
			}
		}
		b.ended[0] = Coflow{}
		b.ended = b.ended[1:]
	}
	return ended
}

func byID(a, b Coflow) int { return cmp.Compare(a.ID, b.ID) }

// Find returns up to so many coflows that are wanted: first the active ones, and of each kind the newest first. The
// coflows that it asks about may lack their parts.
func (b *Book) Find(most int, wanted func(*Coflow) bool) (found []Coflow) {
	var active []*activeCoflow
	for _, all := range b.active {
		for _, c := range all {
			if wanted(&c.Coflow) {
				active = append(active, c)
			}
		}
	}
	slices.SortFunc(active, func(a, b *activeCoflow) int { return byID(b.Coflow, a.Coflow) })
	for _, c := range active[:min(len(active), most)] {
		found = append(found, c.snapshot())
	}
	for i := len(b.ended) - 1; i >= 0 && len(found) < most; i-- {
		if wanted(&b.ended[i]) {
			found = append(found, b.ended[i])
		}
	}
	return found
}
