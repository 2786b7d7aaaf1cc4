package homes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A job that ends during an outage cannot seal or cancel its coflow, which would hold its tenant's place until it was
// abandoned. So the home goes on with the call. The job has been told only that it may yet take effect.
//
// The call is stored for the next agent, with a copy of the token that only a coordinator can read. The token may expire
// first. So if it has a quota here, the call can also be handed over under that quota, which is kept until then.

const (
	// maxEndings holds for each token that has had a quota here, and for all other tokens together, since any user can show those.
	maxEndings = 1024
	// maxUnprovenEnding bounds the bytes that are stored for each ending of those other tokens.
	maxUnprovenEnding = 8 << 10
	// endingPatience is the longest idle time-out.
	endingPatience = 24 * time.Hour

	endingPrefix = "ending-"
)

type endings struct {
	pursued map[endingKey]*ending
	counts  map[*account]int
}

func newEndings() endings { return endings{map[endingKey]*ending{}, map[*account]int{}} }

type endingKey struct {
	Token  trust.TokenHash
	Coflow coflow.ID
}

func (k endingKey) name() string { return fmt.Sprintf("%s%d-%x", endingPrefix, k.Coflow, k.Token[:]) }

type ending struct {
	request *apiv1.HandOverRequest // with a seal or a cancel
	stored  bool                   // The next agent would find it.
	stop    context.CancelFunc
	over    signal
}

type storedEnding struct {
	Key     endingKey
	Request []byte
}

// PursueSeal repeats a seal until a leader answers, unless the coflow's seal or cancel is being pursued already. It reports
// whether this seal would outlast the agent. Only then does Received free the coflow's slot, since the coflow could otherwise
// stay active above its tenant's limit.
func (s *Service) PursueSeal(token string, r *apiv1.SealRequest) (stored bool) {
	id := coflow.ID(r.Id)
	r = proto.CloneOf(r)
	r.Wait = nil
	stored = s.pursue(token, id, &apiv1.HandOverRequest{Seal: r})
	if stored && r.Received {
		s.freeSlot(token, id)
	}
	return stored
}

// PursueCancel repeats a cancel until a leader answers, in place of any seal.
func (s *Service) PursueCancel(token string, r *apiv1.CancelRequest) {
	s.pursue(token, coflow.ID(r.Id), &apiv1.HandOverRequest{Cancel: r})
}

func (s *Service) pursue(token string, id coflow.ID, request *apiv1.HandOverRequest) (stored bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, payer := endingKey{trust.HashToken(token), id}, s.latestAccountOf(token)
	switch earlier := s.endings.pursued[key]; {
	case earlier != nil && earlier.request.Seal != nil && request.Seal == nil:
		earlier.stop()
	case earlier != nil:
		return earlier.stored && request.Seal != nil && proto.Equal(earlier.request.Seal, request.Seal)
	case s.endings.counts[payer] >= maxEndings:
		return false
	}
	request.UnderQuota, request.EncryptedToken = uint64(s.quotaBehind(token, id, payer)), s.trust.EncryptToken(token)
	if encoded, err := proto.Marshal(request); err == nil && (request.UnderQuota != 0 || len(encoded) <= maxUnprovenEnding) {
		stored = s.store.put(key.name(), storedEnding{key, encoded})
	}
	e := s.startEnding(key, request, func(ctx context.Context) {
		if err := s.end(ctx, token, request); errors.Is(err, client.ErrDenied) && request.UnderQuota != 0 {
			s.handOver(ctx, id, request)
		}
	})
	e.stored = stored
	s.charge(payer, e)
	return stored
}

// charge counts an ending against maxEndings until it is over.
func (s *Service) charge(payer *account, e *ending) {
	s.endings.counts[payer]++
	e.over.after(func() {
		s.endings.counts[payer]--
		if s.endings.counts[payer] == 0 {
			delete(s.endings.counts, payer)
		}
	})
}

// latestAccountOf returns the account whose quota lasts longest, whichever tenant it names, or nil if the token has had none.
func (s *Service) latestAccountOf(token string) (latest *account) {
	hash := trust.HashToken(token)
	for _, a := range s.accounts {
		if a.owner.Token == hash && a.template.Origin.Quota != 0 && (latest == nil || a.goodTill > latest.goodTill) {
			latest = a
		}
	}
	return latest
}

// quotaBehind returns the quota of a coflow's unsettled ticket, or else the token's latest if that has not lapsed, or 0.
func (s *Service) quotaBehind(token string, id coflow.ID, a *account) coflow.ID {
	by := Credential{Token: token}
	if c := s.find(token, id); c != nil {
		ticket, _ := trust.ReadTicket(c.Ticket) // This home has signed it.
		return ticket.Origin.Quota
	} else if q := s.inherited[by.owner().quotaName()]; q != nil && clock.Now() < q.AskedAt+q.Lifetime {
		return q.Used.First
	} else if a != nil && clock.Now() < a.goodTill {
		return a.template.Origin.Quota
	}
	return 0
}

func (s *Service) end(ctx context.Context, token string, r *apiv1.HandOverRequest) error {
	if r.Seal != nil {
		return s.call(ctx, token, apiv1.CoflowServiceSealProcedure, r.Seal, new(apiv1.SealResponse))
	}
	return s.call(ctx, token, apiv1.CoflowServiceCancelProcedure, r.Cancel, new(apiv1.CancelResponse))
}

// startEnding is called with the lock held. It has send called once the coflow's registration has been answered.
func (s *Service) startEnding(key endingKey, request *apiv1.HandOverRequest, send func(context.Context)) *ending {
	ctx, stop := context.WithTimeout(s.ctx, endingPatience)
	e := &ending{request: request, stop: stop}
	s.endings.pursued[key] = e
	registered := &signal{raised: true}
	if c := s.unsettled[key.Coflow]; c != nil && c.owner.Token == key.Token {
		registered = &c.settled
	}
	due := registered.channel()
	s.spawn(func() {
		defer stop()
		if await(ctx, due) {
			send(ctx)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.endings.pursued[key] == e && s.ctx.Err() == nil {
			delete(s.endings.pursued, key)
			s.store.remove(key.name())
		}
		e.over.raise()
	})
	return e
}

// inheritEndings is called with the lock held.
func (s *Service) inheritEndings() {
	for _, found := range load[storedEnding](&s.store, endingPrefix) {
		request := new(apiv1.HandOverRequest)
		_ = proto.Unmarshal(found.Request, request) // The leader refuses what lacks a token and a quota.
		e := s.startEnding(found.Key, request, func(ctx context.Context) { s.handOver(ctx, found.Key.Coflow, request) })
		e.stored = true
		if request.UnderQuota == 0 {
			s.charge(nil, e)
		}
	}
}

// endingsUnder returns the events by which the endings that need some quotas are over.
func (s *Service) endingsUnder(quotas []coflow.ID) (events []<-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.endings.pursued {
		if slices.Contains(quotas, coflow.ID(e.request.UnderQuota)) {
			events = append(events, e.over.channel())
		}
	}
	return events
}
