package homes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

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
//
// Callers that share a name and a token each have a seal of their own. A coflow's calls go to the leader in the order in which they came.

const (
	// maxEndings holds for each token that has had a quota here, and for all other tokens together, since any user can show those.
	maxEndings = 1024
	// maxUnprovenEnding bounds the bytes that are stored for each ending of those other tokens.
	maxUnprovenEnding = 8 << 10

	endingPrefix = "ending-"
)

type endings struct {
	pursued  map[endingKey][]*ending // oldest first
	counts   map[*account]int
	securing map[trust.TokenHash]int // calls of SecureSeal
}

func newEndings() endings {
	return endings{map[endingKey][]*ending{}, map[*account]int{}, map[trust.TokenHash]int{}}
}

type endingKey struct {
	Token  trust.TokenHash
	Coflow coflow.ID
}

type ending struct {
	name    string                 // of its record
	number  uint64                 // rises among those of one key
	request *apiv1.HandOverRequest // with a seal or a cancel
	stored  bool                   // The next agent would find it.
	stop    context.CancelFunc
	synced  signal
	over    signal
}

type storedEnding struct {
	Key     endingKey
	Number  uint64
	Request []byte
}

// covers reports whether the leader needs no further call once it has had this one.
func (e *ending) covers(later *apiv1.HandOverRequest) bool {
	return e.request.Seal == nil || later.Seal != nil && saysAllOf(e.request.Seal, later.Seal)
}

// givesWayTo reports whether a later call takes this one's place. Sent first, a seal could end the coflow before a cancel
// arrived, or end it unverified before its own caller's word did.
func (e *ending) givesWayTo(later *apiv1.HandOverRequest) bool {
	return e.request.Seal != nil && (later.Seal == nil || saysAllOf(later.Seal, e.request.Seal))
}

// saysAllOf reports whether a seal is another, or that with Received or AcceptBroken added.
func saysAllOf(seal, other *apiv1.SealRequest) bool {
	both := proto.CloneOf(other)
	both.Received, both.AcceptBroken = both.Received || seal.Received, both.AcceptBroken || seal.AcceptBroken
	return proto.Equal(both, seal)
}

// PursueSeal repeats a seal until a leader answers, unless the coflow's cancel is being pursued already. It reports
// whether this seal would outlast the agent. Only then does Received free the coflow's slot, since the coflow could otherwise
// stay active above its tenant's limit.
func (s *Service) PursueSeal(token string, r *apiv1.SealRequest) (stored bool) {
	id := coflow.ID(r.Id)
	r = proto.CloneOf(r)
	r.Wait = nil
	e := s.pursue(token, id, &apiv1.HandOverRequest{Seal: r})
	stored = e != nil && e.stored && e.request.Seal != nil
	if stored && r.Received {
		s.freeSlot(token, id)
	}
	return stored
}

// PursueCancel repeats a cancel until a leader answers, in place of any seal.
func (s *Service) PursueCancel(token string, r *apiv1.CancelRequest) {
	s.pursue(token, coflow.ID(r.Id), &apiv1.HandOverRequest{Cancel: r})
}

// pursue returns the ending that stands for a call, or nil if there is no room for one.
func (s *Service) pursue(token string, id coflow.ID, request *apiv1.HandOverRequest) *ending {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, payer := endingKey{trust.HashToken(token), id}, s.latestAccountOf(token)
	e, replaced := &ending{request: request}, 0
	for _, earlier := range s.endings.pursued[key] {
		if earlier.covers(request) {
			return earlier
		} else if earlier.givesWayTo(request) {
			replaced++
		}
		e.number = earlier.number + 1
	}
	if replaced == 0 && s.endings.counts[payer] >= maxEndings {
		return nil
	}
	e.name = fmt.Sprintf("%s%d-%x-%d", endingPrefix, id, key.Token[:], e.number)
	request.UnderQuota, request.EncryptedToken = uint64(s.quotaBehind(token, id, payer)), s.trust.EncryptToken(token)
	if encoded, err := proto.Marshal(request); err == nil && (request.UnderQuota != 0 || len(encoded) <= maxUnprovenEnding) {
		record := storedEnding{key, e.number, encoded}
		e.stored = s.store.put(e.name, record)
		s.keepOnDisk(e.name, record, &e.synced)
	}
	s.startEnding(key, e, func(ctx context.Context) {
		if err := s.end(ctx, token, request); errors.Is(err, client.ErrDenied) && request.UnderQuota != 0 {
			s.handOver(ctx, id, request)
		}
	})
	s.charge(payer, e)
	return e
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

// startEnding is called with the lock held. It has send called once the coflow's registration and its earlier endings have been answered.
func (s *Service) startEnding(key endingKey, e *ending, send func(context.Context)) {
	var due []<-chan struct{}
	if c := s.unsettled[key.Coflow]; c != nil && c.owner.Token == key.Token {
		due = append(due, c.settled.channel())
	}
	for _, earlier := range slices.Clone(s.endings.pursued[key]) {
		if earlier.givesWayTo(e.request) {
			s.dropEnding(key, earlier)
		} else {
			due = append(due, earlier.over.channel())
		}
	}
	var ctx context.Context
	ctx, e.stop = context.WithCancel(s.ctx)
	s.endings.pursued[key] = append(s.endings.pursued[key], e)
	s.spawn(func() {
		if await(ctx, due...) {
			send(ctx)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() == nil { // Otherwise it has been dropped already, or the call has ended with the agent.
			s.dropEnding(key, e)
		}
	})
}

func (s *Service) dropEnding(key endingKey, e *ending) {
	e.stop()
	s.store.remove(e.name)
	s.endings.pursued[key] = slices.DeleteFunc(s.endings.pursued[key], func(other *ending) bool { return other == e })
	if len(s.endings.pursued[key]) == 0 {
		delete(s.endings.pursued, key)
	}
	e.over.raise()
}

// inheritEndings is called with the lock held.
func (s *Service) inheritEndings() {
	all := loadCalls[storedEnding](&s.store, endingPrefix)
	byAge := func(x, y string) int { return cmp.Compare(all[x].Number, all[y].Number) }
	for _, name := range slices.SortedFunc(maps.Keys(all), byAge) {
		found := all[name]
		e := &ending{name: name, number: found.Number, request: new(apiv1.HandOverRequest), stored: true}
		_ = proto.Unmarshal(found.Request, e.request) // The leader refuses what lacks a token and a quota.
		s.keepOnDisk(name, found, &e.synced)
		s.startEnding(found.Key, e, func(ctx context.Context) { s.handOver(ctx, found.Key.Coflow, e.request) })
		if e.request.UnderQuota == 0 {
			s.charge(nil, e)
		}
	}
}

// endingsUnder returns the events by which the endings that need some quotas are over.
func (s *Service) endingsUnder(quotas []coflow.ID) (events []<-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, all := range s.endings.pursued {
		for _, e := range all {
			if slices.Contains(quotas, coflow.ID(e.request.UnderQuota)) {
				events = append(events, e.over.channel())
			}
		}
	}
	return events
}
