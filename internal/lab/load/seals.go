package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Finish seals streams at once, since their receivers tell their agents. It seals connections as a connector does: once
// it has its receivers' word, which makes up for whatever broke.
func (s *Scheduled) Finish(ctx context.Context, c *workload.Coflow, admission Admission) error {
	if !admission.Connections {
		return s.sealAndWait(ctx, c, admission, streamsSeal(c, func(flow int) bool { return c.Flows[flow].RetryAt > 0 }))
	}
	if err := s.awaitReceivers(ctx, c, admission); err != nil {
		s.forget(admission.ID)
		return err
	}
	seal := s.connectionsSeal(c)
	seal.Received, seal.AcceptBroken = true, true
	return s.sealAndWait(ctx, c, admission, seal)
}

// streamsSeal names every flow, and the second attempt of each that is retried.
func streamsSeal(c *workload.Coflow, retried func(flow int) bool) client.Seal {
	seal := client.FirstFlows(len(c.Flows))
	seal.Attempts = map[client.FlowID]uint32{}
	for flow := range c.Flows {
		if retried(flow) {
			seal.Attempts[client.FlowID(flow)] = 1
		}
	}
	return seal
}

// connectionsSeal names the hosts that have dialled, and not the flows.
func (s *Scheduled) connectionsSeal(c *workload.Coflow) client.Seal {
	seal := client.Seal{Tunnels: true}
	for _, f := range c.Flows {
		dialler, _ := Ends(f, s.Fetching)
		seal.Hosts = append(seal.Hosts, s.Names[dialler])
	}
	slices.Sort(seal.Hosts)
	seal.Hosts = slices.Compact(seal.Hosts)
	return seal
}

// watchAfter is how long a job waits for its receivers before it also watches for an ending that it has not asked for.
const watchAfter = 2 * time.Second

// awaitReceivers returns nil once the job has their word. That never comes if another host has abandoned the coflow.
func (s *Scheduled) awaitReceivers(ctx context.Context, c *workload.Coflow, admission Admission) error {
	ended := make(chan error, 1)
	watching, stop := context.WithCancel(ctx)
	defer stop()
	for late := time.After(watchAfter); ; {
		select {
		case <-admission.received:
			admission.hear()
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-ended:
			return cmp.Or(err, errors.New("it was complete before its seal"))
		case <-late:
			s.awaited.Go(func() {
				wait := func() (client.Coflow, error) { return s.Tenants[c.Tenant].Wait(watching, admission.ID) }
				_, err := s.call(watching, record.Call{Op: record.Wait, Coflow: admission.ID}, wait)
				ended <- err
			})
		}
	}
}

func (s *Scheduled) forget(id coflow.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.active, id)
}

// sealAndWait does both in one call for a small coflow, and notes when it is delivered. The others seal first, or the
// audit would never see an acknowledged seal that a failover could lose.
func (s *Scheduled) sealAndWait(ctx context.Context, c *workload.Coflow, admission Admission, flows client.Seal) error {
	defer s.forget(admission.ID)
	jobs := s.Tenants[c.Tenant]
	seal := record.Call{Op: record.Seal, Coflow: admission.ID, Flows: int(flows.Flows.Len()), Received: flows.Received, AcceptBroken: flows.AcceptBroken}
	seal.Attempts = map[coflow.FlowID]uint32{}
	for flow, attempt := range flows.Attempts {
		seal.Attempts[coflow.FlowID(flow)] = attempt
	}
	wait := record.Call{Op: record.Wait, Coflow: admission.ID}
	if float64(c.Bytes())*s.Workload.Scale <= float64(coflow.GB) {
		waiting, giveUp := context.WithCancel(ctx)
		defer giveUp()
		var delivery errgroup.Group
		delivery.Go(func() error {
			err := s.awaitDelivery(ctx, jobs, admission, flows, seal)
			if err != nil && !errors.Is(err, client.ErrConflict) && !errors.As(err, new(*client.EndedError)) { // The coflow will not end.
				giveUp()
				return fmt.Errorf("sealing: %w", err)
			}
			return nil
		})
		_, err := s.call(ctx, wait, func() (client.Coflow, error) { return jobs.Wait(waiting, admission.ID) })
		return errors.Join(delivery.Wait(), err)
	}
	if _, err := s.call(ctx, seal, func() (client.Coflow, error) { return jobs.Seal(ctx, admission.ID, flows) }); err != nil {
		return fmt.Errorf("sealing: %w", err)
	}
	_, err := s.call(ctx, wait, func() (client.Coflow, error) { return jobs.Wait(ctx, admission.ID) })
	return err
}

func (s *Scheduled) awaitDelivery(ctx context.Context, jobs *client.Client, admission Admission, flows client.Seal, seal record.Call) error {
	seal.Start, seal.Result, seal.Reason = clock.Now(), record.Errored, "provisional" // The call does not tell when the seal was committed.
	err := jobs.SealAndWaitDelivered(ctx, admission.ID, flows)
	seal.End, seal.Delivered = clock.Now(), err == nil
	s.History.AddCall(seal)
	if err == nil && admission.delivered != nil {
		*admission.delivered = seal.End
	}
	return err
}
