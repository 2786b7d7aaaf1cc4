package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

const (
	// A cramped tenant tries to register so often, and keeps what it gets for so long that most tries are refused.
	tryPeriod = 300 * time.Millisecond
	tryHeld   = 1500 * time.Millisecond
	// lateBy is how long a request that was held up may take to have its effect, once it is let go.
	lateBy = 2 * time.Second
)

// TryWhile registers coflows for a tenant with little room, for as long as during lasts, so that some are refused while
// copies of them are held up. Then it looks each refused one up by name, for the audit to see that none came to exist.
func (s *Scheduled) TryWhile(ctx, during context.Context, tenant string, jobs *client.Client) {
	var tries sync.WaitGroup
	defer tries.Wait()
	for sleep(during, tryPeriod) {
		r := s.registration(0, fmt.Sprint("try-", s.tries.Add(1)))
		r.Tenant = tenant
		tries.Go(func() {
			if cf, err := s.register(ctx, r, jobs.TryRegister); err == nil {
				sleep(during, tryHeld)
				_, _ = s.call(ctx, record.Call{Op: record.Cancel, Coflow: cf.ID}, func() (client.Coflow, error) { return jobs.Cancel(ctx, cf.ID, "it was only a probe") })
				return
			}
			<-during.Done()
			if sleep(ctx, lateBy) {
				_, _ = s.call(ctx, record.Call{Op: record.Get, Tenant: tenant, Name: r.Name}, func() (client.Coflow, error) { return jobs.Find(ctx, "", r.Name) })
			}
		})
	}
}
