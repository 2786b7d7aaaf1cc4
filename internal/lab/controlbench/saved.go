package controlbench

import (
	"context"
	"sort"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

const (
	maxSamples   = 64
	samplePeriod = 20 * time.Millisecond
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

// age is how much sending a failover now would roll back, if it left the coflow with that count.
func (s *sample) age(now coflow.Time, count coflow.Bytes) time.Duration {
	return time.Millisecond * time.Duration(sort.Search(int(time.Minute/time.Millisecond), func(ms int) bool {
		var delivered coflow.Bytes
		for _, f := range s.flows {
			delivered += f.at(now - time.Duration(ms)*time.Millisecond)
		}
		return delivered <= count
	}))
}

// watchCounts looks up the samples throughout the measured window. A count is dated by its answer, which can only add
// to its age.
func (c *worker) watchCounts(ctx context.Context, origin coflow.Time) {
	time.Sleep(origin - clock.Now())
	for i := 0; len(c.samples) > 0 && clock.Now() < origin+c.Duration; i++ {
		s := &c.samples[i%len(c.samples)]
		if found, err := c.client(s.tenant).Get(ctx, s.id); err == nil {
			c.result.Unsaved.Add(s.age(clock.Now(), coflow.Bytes(found.Service)))
			c.note(func(r *workerResult) { r.Calls++ })
		}
		time.Sleep(samplePeriod)
	}
}
