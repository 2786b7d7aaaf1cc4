package homes

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A home outlasts a restart of its agent, and its calls outlast a reboot too. The next agent hands the registrations that no leader has answered over
// under its own pass, and admits from the stored quotas until it hears a leader. Then it releases them.
// See journal/decisions/homes.md and journal/decisions/quotas-go-back-at-once.md.

const (
	quotaPrefix, owedPrefix = "quota-", "owed-"
	// heldPrefix is for the first ID of each quota, in use or not, until its release is committed.
	heldPrefix = "held-"
	// handOversAtOnce lets several share a commit.
	handOversAtOnce = 32
)

// A storedQuota is found again by whoever shows the same credential.
type storedQuota struct {
	home.SavedQuota
	Key        trust.QuotaKey
	TenantName string
}

// An inheritedQuota is one that the last agent has stored.
type inheritedQuota struct {
	storedQuota
	running int      // the last agent's tickets that hold its slots
	user    *account // the one that has resumed it, or nil
}

func (q *inheritedQuota) freeSlot() {
	q.running--
	if q.user != nil {
		q.user.core.FreeResumedSlot(q.Used.First)
	}
}

func (o owner) quotaName() string {
	return fmt.Sprintf("%s%x", quotaPrefix, sha256.Sum256(append(o.Token[:], o.Tenant...)))
}

// An owedCoflow is one whose registration has yet to be committed. An agent of protocol 12 may have stored a seal with it.
type owedCoflow struct {
	Owner     owner
	Request   []byte // a HandOverRequest
	HoldsSlot bool
	// IsFromDisk says that other tickets of its quota may be unknown here, so that quota must be left to its fence.
	IsFromDisk bool
}

// storeQuota follows every change of an account.
func (s *Service) storeQuota(a *account) {
	q := storedQuota{SavedQuota: a.core.Save(clock.Now()), TenantName: a.name}
	switch {
	case q.Revision() == a.stored:
	case q.Used.First == 0:
		s.store.remove(a.owner.quotaName())
	default:
		q.Key, q.Quota.Key = q.Quota.Key.(trust.QuotaKey), nil
		if !s.store.put(a.owner.quotaName(), q) { // From the older record, the next agent would give IDs out again.
			s.store.remove(a.owner.quotaName())
		}
	}
	a.stored = q.Revision()
}

// resume gives a new account the quota that the last agent had for it.
func (s *Service) resume(a *account) {
	name := a.owner.quotaName()
	if q := s.inherited[name]; q != nil {
		delete(s.inherited, name)
		q.Quota.Key, q.user = q.Key, a
		a.core.Resume(q.SavedQuota, q.running)
		a.useTemplate(q.Template, q.TenantName)
		a.stored, a.resumed, a.goodTill = q.Revision(), true, q.AskedAt+q.Lifetime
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

// releaseInherited releases the last agent's quotas, once no agent can admit from them and the leader has all their tickets.
// The store had each one in use, since a job gets none before that.
func (s *Service) releaseInherited(quotas []coflow.ID) {
	if len(quotas) == 0 || !await(s.ctx, s.agent.Leased()) {
		return
	}
	s.mu.Lock()
	for _, a := range s.accounts {
		s.abandonIfLeased(a)
	}
	for name := range s.inherited {
		delete(s.inherited, name)
		s.store.remove(name)
	}
	settled := s.settlements(func(*Coflow) bool { return true })
	s.mu.Unlock()
	if await(s.ctx, settled...) {
		s.release(s.ctx, quotas)
	}
}

// await reports whether all the events have happened before ctx has ended.
func await(ctx context.Context, events ...<-chan struct{}) bool {
	for _, event := range events {
		select {
		case <-event:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func heldName(first coflow.ID) string { return fmt.Sprint(heldPrefix, first) }

func owedName(id coflow.ID) string { return fmt.Sprint(owedPrefix, id) }

func (s *Service) storeOwed(c *Coflow) (stored bool) {
	request, _ := proto.Marshal(c.owed) // Its parts have been decoded, or checked.
	return s.store.put(owedName(c.ID), owedCoflow{Owner: c.owner, Request: request, HoldsSlot: c.holdsSlot()})
}

// syncOwed leaves the slot out, since no quota outlasts a reboot, and the disk may be older than the memory.
func (s *Service) syncOwed(c *Coflow) {
	request, _ := proto.Marshal(c.owed)
	s.keepOnDisk(owedName(c.ID), owedCoflow{Owner: c.owner, Request: request, IsFromDisk: true}, &c.kept)
}

// inherit takes over what the last agent has stored.
func (s *Service) inherit() {
	s.mu.Lock()
	defer s.mu.Unlock()
	byFirst := map[coflow.ID]*inheritedQuota{}
	quotas := map[coflow.ID]bool{}
	for _, first := range load[coflow.ID](&s.store, heldPrefix) {
		quotas[first] = true
	}
	for name, q := range load[storedQuota](&s.store, quotaPrefix) {
		quotas[q.Used.First] = true
		if clock.Now()-q.AskedAt >= q.Lifetime {
			s.store.remove(name)
		} else {
			s.inherited[name] = &inheritedQuota{storedQuota: q}
			byFirst[q.Used.First] = s.inherited[name]
		}
	}
	var handOvers []func() error
	for name, owed := range loadCalls[owedCoflow](&s.store, owedPrefix) {
		request := new(apiv1.HandOverRequest)
		_ = proto.Unmarshal(owed.Request, request) // The leader refuses what lacks a ticket.
		r := request.GetRegistration()
		ticket, _ := trust.ReadTicket(r.GetProvisionalTicket())
		key := s.hash(owed.Owner, r.GetName())
		c := &Coflow{ID: ticket.Coflow, Name: r.GetName(), Ticket: r.GetProvisionalTicket(), Caller: r.GetCaller(), owner: owed.Owner, owed: request, stored: true}
		if !owed.IsFromDisk {
			quotas[ticket.Origin.Quota] = true
		}
		s.syncOwed(c)
		if q := byFirst[ticket.Origin.Quota]; q != nil && owed.HoldsSlot {
			q.running++
			c.slotIn = q
		}
		s.noteName(key)
		s.unsaved[key], s.unsettled[c.ID] = c, c
		handOvers = append(handOvers, func() error {
			s.handOver(s.ctx, c.ID, request)
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.ctx.Err() == nil {
				s.store.remove(name)
			}
			s.forget(c)
			return nil
		})
	}
	s.inheritEndings()
	s.inheritCustody()
	s.store.onDisk = nil
	s.running.Go(func() {
		var all errgroup.Group
		all.SetLimit(handOversAtOnce)
		for _, handOver := range handOvers {
			all.Go(handOver)
		}
		_ = all.Wait() // None returns an error.
	})
	s.running.Go(func() { s.releaseInherited(slices.Collect(maps.Keys(quotas))) })
}

// errPassRefused is no answer, since the pass is good again once the agent has renewed its certificate.
var errPassRefused = errors.New("the leader refuses this agent's pass")

func (s *Service) handOver(ctx context.Context, id coflow.ID, request *apiv1.HandOverRequest) {
	err := s.persist(ctx, func(agent *client.Client) error {
		err := agent.Call(ctx, apiv1.CoflowServiceHandOverProcedure, request, new(apiv1.HandOverResponse))
		if connect.CodeOf(err) == connect.CodeUnauthenticated && s.agent.CheckMembership() == nil {
			return errPassRefused
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		s.log.Warn("the leader has turned down what this agent held for a job", "coflow", id, "error", err)
	}
}
