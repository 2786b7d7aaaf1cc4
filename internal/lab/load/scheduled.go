package load

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Scheduled is the Carrier that uses a cluster, and notes every call to the coordinators with its answer.
type Scheduled struct {
	Workload *workload.Workload
	Names    []string         // of the hosts
	Tenants  []*client.Client // beside the workload's, each with the agent on its driver's host
	Agents   []*client.Client // by host; only the player's own are needed
	History  *record.History
	Idle     time.Duration // the cluster's idle time-out, if it is not the default
	Fetching bool          // as in a TCPPool

	once   sync.Once
	prefix string // keeps this run's names apart from those of others on the same cluster
	mu     sync.Mutex
	active map[coflow.ID]int // each one's tenant
	served atomic.Int64
	tries  atomic.Int64

	awaited sync.WaitGroup // calls that are not yet durable
}

// AwaitRecord returns once every call is in the History. Their contexts must have ended.
func (s *Scheduled) AwaitRecord() { s.awaited.Wait() }

// Connect opens the connections that a running job would have. Opened together in mid-run, they make the kernel enlarge
// the process's table of descriptors, which stops each of them for 10 ms or more.
func (s *Scheduled) Connect(ctx context.Context) error {
	for _, agent := range s.Agents {
		if agent != nil {
			if err := agent.ConnectAgent(); err != nil {
				return err
			}
		}
	}
	for _, driver := range s.Tenants {
		if err := driver.ConnectAgent(); err != nil && !errors.Is(err, client.ErrNoAgent) { // Another player may have its host.
			return err
		}
	}
	_, err := s.Tenants[0].List(ctx, client.Filter{Limit: 1})
	return err
}

// call makes one call and notes it. The client may repeat it inside, which no job would see either.
func (s *Scheduled) call(ctx context.Context, note record.Call, ask func() (client.Coflow, error)) (client.Coflow, error) {
	note.Start = clock.Now()
	cf, err := ask()
	if cf.Provisional { // The call goes on the record once it is durable, since it acknowledges nothing before.
		s.awaited.Go(func() {
			durable, err := cf.Durable(ctx)
			s.record(ctx, note, durable, err)
		})
	} else {
		s.record(ctx, note, cf, err)
	}
	return cf, err
}

func (s *Scheduled) record(ctx context.Context, note record.Call, cf client.Coflow, err error) {
	note.End = clock.Now()
	refusal, refused := errors.AsType[*client.Refusal](err)
	switch {
	case err == nil || errors.As(err, new(*client.EndedError)):
		note.Result = record.Answered
		note.Coflow = cf.ID
		note.State = cf.State
		note.Reason = cf.Reason
		note.Sealed = cf.Sealed
		note.Withheld = cf.Service < 0
		note.Service, note.Exact = coflow.Bytes(max(0, cf.Service)), cf.State.Ended() && !cf.ServiceIsLowerBound
	case errors.Is(err, client.ErrNotFound):
		note.Result = record.Answered
	case refused:
		note.Result = record.Refused
		note.Reason = refusal.Reason
		note.RetryAfter = refusal.RetryAfter
	case ctx.Err() != nil:
		note.Result = record.Unanswered
	default:
		note.Result = record.Errored
		note.Reason = err.Error()
	}
	s.History.AddCall(note)
}

func (s *Scheduled) registration(tenant int, name string) client.Registration {
	s.once.Do(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.prefix = rand.Text()[:6] + "-"
		s.active = map[coflow.ID]int{}
	})
	return client.Registration{Name: s.prefix + name, Tenant: s.Workload.Tenants[tenant].Name}
}

func (s *Scheduled) register(ctx context.Context, r client.Registration, ask func(context.Context, client.Registration) (client.Coflow, error)) (client.Coflow, error) {
	note := record.Call{Op: record.Register, Tenant: r.Tenant, Name: r.Name, Entrances: len(r.Entrances) > 0}
	return s.call(ctx, note, func() (client.Coflow, error) { return ask(ctx, r) })
}

// Admit does what Register does, step by step, so that refusals and queueing are on the record.
func (s *Scheduled) Admit(ctx context.Context, c *workload.Coflow) (Admission, error) {
	return s.admit(ctx, c, nil)
}

// admitConnections registers as a connector does, so that any host may open connections with no leader.
func (s *Scheduled) admitConnections(ctx context.Context, c *workload.Coflow) (Admission, error) {
	return s.admit(ctx, c, []string{s.Names[s.Workload.DriverOf(c)]})
}

func (s *Scheduled) admit(ctx context.Context, c *workload.Coflow, entrances []string) (Admission, error) {
	jobs := s.Tenants[c.Tenant]
	r := s.registration(c.Tenant, c.ID)
	r.Entrances, r.AnyEntrance = entrances, entrances != nil
	r.Job, r.Urgency, r.Provisional = c.Job, client.Urgency(c.Urgency.Name()), true
	senders, receivers := c.FirstWave()
	for _, h := range slices.Compact(slices.Sorted(slices.Values(append(senders, receivers...)))) {
		r.Hosts = append(r.Hosts, s.Names[h])
	}
	if pause := c.Flows[len(c.Flows)-1].After; pause > 10*time.Second {
		r.IdleTimeout = max(2*pause+time.Minute, s.Idle) // a job knows that its waves are far apart
	}
	cf, err := s.register(ctx, r, jobs.TryRegister)
	for refusal := new(client.Refusal); errors.As(err, &refusal) && sleep(ctx, refusal.RetryAfter); {
		cf, err = s.register(ctx, r, jobs.TryRegister)
	}
	if err == nil && cf.State != client.Active {
		cf, err = s.register(ctx, r, jobs.Register)
	}
	if err != nil {
		return Admission{}, fmt.Errorf("registering: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active[cf.ID] = c.Tenant
	return Admission{ID: cf.ID, Ticket: cf.Ticket, Connections: entrances != nil}, nil
}

// Abandon cancels.
func (s *Scheduled) Abandon(ctx context.Context, c *workload.Coflow, admission Admission) {
	if ctx.Err() == nil {
		s.cancel(ctx, c.Tenant, admission.ID, "one of its flows failed")
	}
}

func (s *Scheduled) cancel(ctx context.Context, tenant int, id coflow.ID, reason string) {
	_, _ = s.call(ctx, record.Call{Op: record.Cancel, Coflow: id}, func() (client.Coflow, error) { return s.Tenants[tenant].Cancel(ctx, id, reason) })
}

func (s *Scheduled) get(ctx context.Context, tenant int, id coflow.ID) (service int64) {
	cf, _ := s.call(ctx, record.Call{Op: record.Get, Coflow: id}, func() (client.Coflow, error) { return s.Tenants[tenant].Get(ctx, id) })
	return max(0, cf.Service) // A count that is withheld is no sign of progress.
}

func flowOf(stream Stream) client.Flow {
	return client.Flow{ID: uint64(stream.Key.Flow), Attempt: stream.Key.Attempt}
}

func (s *Scheduled) agent(h coflow.Host) *client.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Agents[h]
}

// replaceAgent closes a host's client, and with it all of its streams.
func (s *Scheduled) replaceAgent(h coflow.Host, fresh *client.Client) {
	s.mu.Lock()
	old := s.Agents[h]
	s.Agents[h] = fresh
	s.mu.Unlock()
	old.Close()
}

// Send opens a stream at the sender's agent.
func (s *Scheduled) Send(ctx context.Context, stream Stream) (Sender, error) {
	return s.agent(stream.Src).Send(ctx, stream.Ticket, flowOf(stream), s.Names[stream.Dst])
}

// Receive reads a stream from the receiver's agent.
func (s *Scheduled) Receive(ctx context.Context, stream Stream, to io.Writer) error {
	r, err := s.agent(stream.Dst).Receive(ctx, stream.Ticket, flowOf(stream))
	if err != nil {
		return err
	}
	defer r.Close()
	_, err = io.Copy(to, r)
	return err
}

// Watch looks up the oldest few active coflows in each period until ctx ends, which gives the audit the service counts
// from before and after a failover.
func (s *Scheduled) Watch(ctx context.Context, period time.Duration) {
	const few = 5
	for wait := mathrand.N(period); sleep(ctx, wait); wait = period { // many players must not all ask at once
		var lookups sync.WaitGroup
		var served atomic.Int64
		s.mu.Lock()
		for _, id := range slices.Sorted(maps.Keys(s.active))[:min(few, len(s.active))] {
			tenant := s.active[id]
			lookups.Go(func() { served.Add(s.get(ctx, tenant, id)) })
		}
		s.mu.Unlock()
		lookups.Wait()
		s.served.Store(served.Load())
	}
}

// Served is the service that Watch last saw. While it changes, bytes are moving somewhere.
func (s *Scheduled) Served() coflow.Bytes { return coflow.Bytes(s.served.Load()) }

// ExerciseRegistry makes the calls that no workload does, until ctx ends: it registers a coflow twice at once, and cancels it
// while looking it up.
func (s *Scheduled) ExerciseRegistry(ctx context.Context) {
	for n := 0; sleep(ctx, 500*time.Millisecond); n++ {
		tenant := n % len(s.Tenants)
		r := s.registration(tenant, fmt.Sprint("probe-", n))
		var calls sync.WaitGroup
		calls.Go(func() { _, _ = s.register(ctx, r, s.Tenants[tenant].TryRegister) })
		if cf, err := s.register(ctx, r, s.Tenants[tenant].TryRegister); err == nil {
			calls.Go(func() { s.get(ctx, tenant, cf.ID) })
			s.cancel(ctx, tenant, cf.ID, "it was only a probe")
			s.get(ctx, tenant, cf.ID)
		}
		calls.Wait()
	}
}

// sleep reports whether it lasted.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
