package homes

import (
	"crypto/sha256"
	"fmt"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A home outlasts a restart of its agent. The next one hands the registrations and seals that no leader has answered over
// under its own pass, and admits from the stored quotas until it hears a leader. See journal/decisions/homes.md.

const (
	quotaPrefix, owedPrefix = "quota-", "owed-"
	// handOversAtOnce lets several share a commit.
	handOversAtOnce = 32
)

// A storedQuota is found again by whoever shows the same credential.
type storedQuota struct {
	home.SavedQuota
	Key        trust.QuotaKey
	TenantName string

	running int // tickets that hold its slots
}

func (o owner) quotaName() string {
	return fmt.Sprintf("%s%x", quotaPrefix, sha256.Sum256(append(o.Token[:], o.Tenant...)))
}

// An owedCoflow is one whose registration or seal has yet to be committed.
type owedCoflow struct {
	Owner     owner
	Request   []byte // a HandOverRequest
	HoldsSlot bool
}

// storeQuota follows every change of an account.
func (s *Service) storeQuota(a *account) {
	saved := a.core.Save(clock.Now())
	switch {
	case saved.Revision() == a.stored:
	case saved.Used.First == 0:
		s.store.remove(a.owner.quotaName())
	default:
		key := saved.Key.(trust.QuotaKey)
		saved.Key = nil
		s.store.put(a.owner.quotaName(), storedQuota{SavedQuota: saved, Key: key, TenantName: a.name})
	}
	a.stored = saved.Revision()
}

// resume gives a new account the quota that the last agent had for it.
func (s *Service) resume(a *account) {
	name := a.owner.quotaName()
	if q := s.inherited[name]; q != nil {
		delete(s.inherited, name)
		q.Quota.Key = q.Key
		a.core.Resume(q.SavedQuota, q.running)
		a.useTemplate(q.Template, q.TenantName)
		a.stored, a.resumed = q.Revision(), true
	}
}

// abandonIfLeased ends the use of a resumed quota, whose tickets know nothing of this agent's start.
func (s *Service) abandonIfLeased(a *account) {
	select {
	case <-s.agent.Leased():
		if a.resumed {
			a.resumed = false
			a.core.Abandon()
			s.storeQuota(a)
		}
	default:
	}
}

// storeOwed follows every change of what a coflow's job is owed.
func (s *Service) storeOwed(c *Coflow) {
	name := fmt.Sprint(owedPrefix, c.ID)
	if c.settled.raised && c.owed.Seal == nil {
		s.store.remove(name)
		return
	}
	request, _ := proto.Marshal(c.owed) // Its parts have been decoded, or checked.
	s.store.put(name, owedCoflow{c.account.owner, request, c.core.HoldsSlot()})
}

// inherit takes over what the last agent has stored.
func (s *Service) inherit() {
	byFirst := map[coflow.ID]*storedQuota{}
	for name, q := range load[storedQuota](&s.store, quotaPrefix) {
		if clock.Now()-q.AskedAt >= q.Lifetime {
			s.store.remove(name)
		} else {
			s.inherited[name], byFirst[q.Used.First] = &q, &q
		}
	}
	var handOvers []func() error
	for name, owed := range load[owedCoflow](&s.store, owedPrefix) {
		request := new(apiv1.HandOverRequest)
		_ = proto.Unmarshal(owed.Request, request) // The leader refuses what lacks a ticket.
		r := request.GetRegistration()
		ticket, _ := trust.ReadTicket(r.GetProvisionalTicket())
		if q := byFirst[ticket.Origin.Quota]; q != nil && owed.HoldsSlot {
			q.running++
		}
		key := s.hash(owed.Owner, r.GetName())
		c := &Coflow{ID: ticket.Coflow, Name: r.GetName(), Ticket: r.GetProvisionalTicket(), Caller: r.GetCaller()}
		s.noteName(key)
		s.unsaved[key] = c
		handOvers = append(handOvers, func() error {
			s.handOver(c.ID, request)
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.ctx.Err() == nil {
				s.store.remove(name)
			}
			delete(s.unsaved, key)
			c.settled.raise()
			return nil
		})
	}
	s.running.Go(func() {
		var all errgroup.Group
		all.SetLimit(handOversAtOnce)
		for _, handOver := range handOvers {
			all.Go(handOver)
		}
		_ = all.Wait() // None returns an error.
	})
}

func (s *Service) handOver(id coflow.ID, request *apiv1.HandOverRequest) {
	err := s.persist(func(agent *client.Client) error {
		return agent.Call(s.ctx, apiv1.CoflowServiceHandOverProcedure, request, new(apiv1.HandOverResponse))
	})
	if err != nil && s.ctx.Err() == nil {
		s.log.Warn("the leader has turned down what this agent held for a job", "coflow", id, "error", err)
	}
}
