package homes

import (
	"context"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// An account releases its quotas with its token. Where that token or its agent is gone, the home does so under its own pass.
// Their slots would otherwise count against their tenant until the fence. See journal/decisions/quotas-go-back-at-once.md.

// leavingPatience bounds how long an agent's stop waits for a leader.
const leavingPatience = 500 * time.Millisecond

func (s *Service) release(ctx context.Context, quotas []coflow.ID) (committed bool) {
	if !await(ctx, s.endingsUnder(quotas)...) {
		return false
	}
	spent := new(apiv1.SpentQuotas)
	for _, first := range quotas {
		spent.FirstIds = append(spent.FirstIds, uint64(first))
	}
	err := s.persist(ctx, func(agent *client.Client) error {
		return agent.Call(ctx, apiv1.CoflowServiceHandOverProcedure, &apiv1.HandOverRequest{Spent: spent}, new(apiv1.HandOverResponse))
	})
	if err != nil && ctx.Err() != nil {
		return false
	} else if err != nil {
		s.log.Info("the leader does not take quotas back, so their slots stay in use for some minutes", "error", err)
	}
	s.forgetQuotas(quotas)
	return err == nil
}

func (s *Service) forgetQuotas(released []coflow.ID) {
	for _, first := range released {
		s.store.remove(heldName(first))
	}
}

// settlements is called with the lock held. It returns the events by which the chosen coflows are settled.
func (s *Service) settlements(chosen func(*Coflow) bool) (events []<-chan struct{}) {
	for _, c := range s.unsettled {
		if chosen(c) {
			events = append(events, c.settled.channel())
		}
	}
	return events
}

// releaseRefused is called with the lock held, for an account that has ended. It has quotas left if its token was refused.
func (s *Service) releaseRefused(a *account) {
	settled := s.settlements(func(c *Coflow) bool { return c.account == a })
	s.spawn(func() {
		if !await(s.ctx, settled...) {
			return
		}
		s.mu.Lock()
		spent := a.core.Spent()
		s.mu.Unlock()
		if len(spent) > 0 {
			s.release(s.ctx, spent)
		}
	})
}

// Leave releases the quotas of an agent that is about to stop, since its host may not come back. If no leader can commit
// that, they stay in the store, so that the next agent admits from them. That agent also releases those for which
// the time runs out later.
func (s *Service) Leave() {
	ctx, cancel := context.WithTimeout(s.ctx, leavingPatience)
	defer cancel()
	s.mu.Lock()
	unused := len(s.accounts) == 0
	s.mu.Unlock()
	if unused || !s.agent.HasLease() || !s.release(ctx, nil) {
		return
	}
	patience, cancel := context.WithTimeout(ctx, leavingPatience/2)
	defer cancel()
	await(patience, s.stopAdmitting()...)
	var spent []coflow.ID
	s.mu.Lock()
	for _, a := range s.accounts {
		s.abandonIfLeased(a)
		a.core.Retire()
		s.storeQuota(a)
		spent = append(spent, a.core.Spent()...)
	}
	s.mu.Unlock()
	s.release(ctx, spent)
}

// stopAdmitting returns the events after which no ticket and no quota is on its way.
func (s *Service) stopAdmitting() []<-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leaving = true
	events := s.settlements(func(*Coflow) bool { return true })
	for _, a := range s.accounts {
		if a.leased != nil {
			events = append(events, a.leased.channel())
		}
	}
	return events
}
