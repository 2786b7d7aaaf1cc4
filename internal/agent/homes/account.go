package homes

import (
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Any user of the host can show tokens. Beyond these bounds on all accounts, and on those that no leader has answered,
// a registration goes to the leader, unless the last agent has left a quota for its token.
const maxAccounts, maxUnproven = 1024, 128

// An account is what the home has for one credential. Its token is written nowhere in clear.
type account struct {
	Credential
	owner    owner
	core     home.Account
	stored   home.Revision // as the store has it
	resumed  bool          // Its quota is the last agent's.
	template coflow.Ticket // of its latest quota, with the token's fingerprint
	name     string        // its tenant's
	goodTill coflow.Time   // when its latest quota lapses, which is no later than its token does
	leased   *signal       // nil, or raised by the answer to its latest request for a quota
}

// An owner stands for a Credential where the token may not go.
type owner struct {
	Token  trust.TokenHash
	Tenant string
}

func (by Credential) owner() owner { return owner{trust.HashToken(by.Token), by.Tenant} }

func (a *account) useTemplate(t coflow.Ticket, tenantName string) {
	a.template, a.name = t, tenantName
	a.template.Token = a.owner.Token.Fingerprint()
}

// Expect leases a quota for a job that is about to register, unless the home has one.
func (s *Service) Expect(by Credential) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.accountOf(by); a != nil {
		a.core.Use(clock.Now())
	}
}

// accountOf finds or opens an account. It returns nil if there is no room for one.
func (s *Service) accountOf(by Credential) *account {
	if own := s.accounts[Credential{Token: by.Token}]; own != nil && own.name == by.Tenant { // A tenant may name itself.
		return own
	}
	a := s.accounts[by]
	if a == nil && (len(s.accounts) < maxAccounts && s.unproven < maxUnproven || s.inherited[by.owner().quotaName()] != nil) {
		a = &account{Credential: Credential{strings.Clone(by.Token), strings.Clone(by.Tenant)}}
		a.owner = a.Credential.owner()
		a.core.Use(clock.Now())
		s.resume(a)
		s.accounts[a.Credential] = a
		s.unproven++
		s.spawn(func() { s.keep(a) })
	}
	return a
}

// keep asks the leader an account's questions until the account is closed, or its token is refused.
func (s *Service) keep(a *account) {
	if !await(s.ctx, s.agent.Leased()) { // A quota must come behind this agent's start in the log, or its coflows' counts could not be exact.
		return
	}
	issuer := s.trust.Issuer()
	pacer := clock.Pacer{Gap: 100 * time.Millisecond, Burst: 16} // It spares the leader while agents start one after the other.
	err := s.ask(a)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unproven--
	for open := true; open && s.ctx.Err() == nil; {
		period := max(a.core.Pause(clock.Now()), pacer.Take(clock.Now()))
		open = err == nil && (a.template.Origin.Quota != 0 || a.core.Awaits(clock.Now())) && !a.core.Closed(clock.Now())
		s.mu.Unlock()
		if clock.Pause(s.ctx, period) && open { // An account that has got nothing stays for a period, so that it is not asked for again at once.
			err = s.ask(a)
		}
		renewed := s.trust.Issuer()
		s.mu.Lock()
		if renewed != issuer { // The authority behind the quota's key is about to be retired.
			issuer = renewed
			a.core.Retire()
			s.storeQuota(a)
		}
	}
	delete(s.accounts, a.Credential)
	s.releaseRefused(a)
}

func (s *Service) ask(a *account) error {
	s.mu.Lock()
	s.abandonIfLeased(a)
	s.storeQuota(a)
	askedAt := clock.Now()
	question := a.core.Question(askedAt)
	if s.leaving {
		question.Slots = 0
	}
	answered := new(signal)
	if question.Slots > 0 {
		a.leased = answered
	}
	s.mu.Unlock()
	call := NewQuotaCall(s.trust, question)
	call.Request.Tenant = a.Tenant
	err := s.call(s.ctx, a.Token, apiv1.CoflowServiceLeaseQuotaProcedure, call.Request, call.Answer)
	s.mu.Lock()
	defer s.mu.Unlock()
	answered.raise()
	if err != nil {
		if s.ctx.Err() == nil {
			a.core.Retire()
			s.storeQuota(a)
		}
		return err
	}
	s.forgetQuotas(question.Release)
	given := call.Given(s.agent.Host())
	if given != nil {
		first := given.Template.Origin.Quota
		s.store.put(heldName(first), first) // If that fails, the leader's fence is left.
		a.useTemplate(given.Template, call.Answer.Quota.TenantName)
		a.goodTill = askedAt + given.Lifetime
	}
	a.core.Answer(clock.Now(), question, given, NewsOf(call.Answer.News))
	s.storeQuota(a)
	return nil
}
