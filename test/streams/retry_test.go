package streams_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
)

// A task dies after its last byte, and its coflow completes before the retry has reached the host.
func TestAListenerTakesARetryOfACompleteCoflow(t *testing.T) {
	t.Parallel()
	for name, sameListener := range map[string]bool{"it has listened all along": true, "it comes after the completion": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			c, from, to := s.register("ann"), s.on(0), s.on(1)
			l, err := to.Listen(s.ctx, c.Ticket)
			s.check(err)
			deliver := func(attempt uint32) {
				w, err := from.Send(s.ctx, c.Ticket, client.Flow{Attempt: attempt}, "h1")
				s.check(err)
				_, err = w.Write([]byte("hello"))
				s.check(err)
				closed := start(w.Close)
				r, err := l.Accept()
				s.check(err)
				s.check(errors.Join(<-drain(r), <-closed))
			}
			deliver(0)
			if !sameListener {
				l.Close()
			}
			_, err = s.Client("ann", 0).SealAndWait(s.ctx, c.ID, client.FirstFlows(1))
			s.check(err)
			settle()
			if !sameListener {
				l, err = to.Listen(s.ctx, c.Ticket)
				s.check(err)
			}
			deliver(1)
			if _, err := l.Accept(); !errors.Is(err, client.ErrCoflowEnded) {
				t.Errorf("after the retry Accept returned %v", err)
			}
		})
	}
}

// A job runs both tasks again, and forgets to raise the attempt. Meanwhile both agents have been killed.
func TestADeliveredAttemptIsNotDeliveredAgain(t *testing.T) {
	s := newSite(t)
	ticket := s.register("ann").Ticket
	runTasks := func() error {
		from, to := s.on(0), s.on(1)
		defer from.Close()
		defer to.Close()
		w, err := from.Send(s.ctx, ticket, client.Flow{}, "h1")
		s.check(err)
		read := drain(s.receive(to, ticket, 0))
		_, _ = w.Write([]byte("pay 100")) // Close repeats any error.
		return errors.Join(w.Close(), <-read)
	}
	s.check(runTasks())
	settle()
	s.inject(fault.KillAgent, 0)()
	s.inject(fault.KillAgent, 1)()
	if err := runTasks(); !errors.Is(err, client.ErrDuplicateFlow) {
		t.Errorf("the attempt was delivered again: %v", err)
	}
}

// The job seals before its retry has opened, and the retry then runs with no coordinator alive.
func TestANamedAttemptMovesInAnOutageAndIsAwaited(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	c, job := s.register("ann"), s.Client("ann", 0)
	deliver := func(attempt uint32) {
		flow := client.Flow{Attempt: attempt}
		w, err := s.on(0).Send(s.ctx, c.Ticket, flow, "h1")
		s.check(err)
		r, err := s.on(1).Receive(s.ctx, c.Ticket, flow)
		s.check(err)
		read := drain(r)
		_, err = w.Write([]byte("hello"))
		s.check(errors.Join(err, w.Close(), <-read))
	}
	deliver(0)
	deliver(1)
	seal := client.FirstFlows(1)
	seal.Attempts = map[client.FlowID]uint32{1: 2}
	if _, err := job.Seal(s.ctx, c.ID, seal); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a seal of an attempt without its flow gave %v", err)
	}
	seal.Attempts = map[client.FlowID]uint32{0: 2}
	ended := start(func() error { return job.SealAndWaitDelivered(s.ctx, c.ID, seal) })
	_, err := job.Seal(s.ctx, c.ID, seal)
	s.check(err)
	if _, err := job.Seal(s.ctx, c.ID, client.FirstFlows(1)); !errors.Is(err, client.ErrConflict) {
		t.Errorf("a repeat without the attempt gave %v", err)
	}
	if early, err := within(time.Second, ended); early {
		t.Fatalf("the coflow has ended without attempt 2: %v", err)
	}
	revive := s.inject(fault.KillCoordinators, 0)
	deliver(2)
	revive()
	s.check(<-ended)
}
