package controlbench

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	maxSamples   = 64
	samplePeriod = 20 * time.Millisecond
	maxRollback  = time.Second
)

// A sample is a long-lived coflow whose durable count is looked up. Its flows' rates are known, so the count tells its
// own age.
type sample struct {
	id     coflow.ID
	tenant int
	flows  []flow
}

func (c *worker) keepSample(id coflow.ID, tenant int, onHosts map[coflow.Host]*hostCoflow) {
	s := sample{id: id, tenant: tenant}
	for _, u := range onHosts {
		s.flows = append(s.flows, u.ports[coflow.Ingress].flows...)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.samples) < maxSamples {
		c.samples = append(c.samples, s)
	}
}

func (s *sample) delivered(by coflow.Time) (total coflow.Bytes) {
	for _, f := range s.flows {
		total += f.at(by)
	}
	return total
}

// age is how much sending a failover now would roll back, if it left the coflow with that count.
func (s *sample) age(now coflow.Time, count coflow.Bytes) time.Duration {
	return time.Millisecond * time.Duration(sort.Search(int(time.Minute/time.Millisecond), func(ms int) bool {
		return s.delivered(now-time.Duration(ms)*time.Millisecond) <= count
	}))
}

// A lookUp is one answer about a sample.
type lookUp struct {
	Asked, At time.Duration // when its call began and ended, since the window opened
	Age       time.Duration // of its count
	TooHigh   bool          `json:",omitempty"` // The count was more than had been sent.
	OneTerm   bool          `json:",omitempty"` // None of the worker's agents heard a new leader during the call.
}

// watchCounts looks up the samples for as long as the load lasts. A count is dated by its answer, which can only add
// to its age.
func (c *worker) watchCounts(ctx context.Context, origin coflow.Time) {
	time.Sleep(origin - clock.Now())
	for i := 0; len(c.samples) > 0 && clock.Now() < origin+c.length(); i++ {
		s := &c.samples[i%len(c.samples)]
		asked, terms := clock.Now(), c.newTerms.Load()
		if found, err := c.client(s.tenant).Get(ctx, s.id); err == nil && found.Service == client.Withheld {
			c.note(func(r *workerResult) { r.Withheld++ })
		} else if err == nil {
			now, count := clock.Now(), coflow.Bytes(found.Service)
			seen := lookUp{asked - origin, now - origin, s.age(now, count), count > s.delivered(now), c.newTerms.Load() == terms}
			c.note(func(r *workerResult) {
				r.LookUps = append(r.LookUps, seen)
				if c.measuring(now) {
					r.Unsaved.Add(seen.Age)
					r.Calls++
				}
			})
		}
		time.Sleep(samplePeriod)
	}
}

// A Rollback is the check of service_rollback, on every answer of a leader that followed a killed one.
type Rollback struct {
	Checked int     `json:"checked"`
	Broken  int     `json:"broken"`
	WorstMS float64 `json:"worst_ms"` // of the sending before a kill, that a later count lacked
}

func (r *Rollback) check(seen lookUp, kills []time.Duration) {
	earlier, _ := slices.BinarySearch(kills, seen.At)
	if earlier > 0 && seen.Asked < kills[earlier-1] && seen.OneTerm { // A new leader answers hosts before it shows a count.
		earlier-- // So this is the old one's answer, read late.
	}
	if earlier == 0 {
		return
	}
	lost := kills[earlier-1] - (seen.At - seen.Age)
	r.Checked++
	r.WorstMS = max(r.WorstMS, report.MS(lost))
	if lost > maxRollback || seen.TooHigh {
		r.Broken++
	}
}
