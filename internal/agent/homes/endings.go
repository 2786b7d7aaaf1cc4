package homes

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A job that ends during an outage cannot seal or cancel its coflow, which would hold its tenant's place until it was
// abandoned. So the home goes on with the call. The job has been told that it failed, and may or may not take effect.
// That is why memory will do, and why a call may be left out.

const (
	// maxEndings holds for each token that has had a quota here, and for all other tokens together, since any user can show those.
	maxEndings = 1024
	// endingPatience is the longest idle time-out.
	endingPatience = 24 * time.Hour
)

type endings struct {
	pursued map[endingKey]*ending
	counts  map[*account]int
}

func newEndings() endings { return endings{map[endingKey]*ending{}, map[*account]int{}} }

type endingKey struct {
	token  trust.TokenHash
	coflow coflow.ID
}

type ending struct {
	procedure         string
	request, response proto.Message
	stop              context.CancelFunc
}

// PursueSeal repeats a seal until a leader answers, unless the coflow's seal or cancel is being pursued already.
// With Received it frees the coflow's slot, but only if it is repeated: the coflow would otherwise stay active above the limit.
func (s *Service) PursueSeal(token string, r *apiv1.SealRequest) {
	id := coflow.ID(r.Id)
	taken := s.pursue(token, id, &ending{procedure: apiv1.CoflowServiceSealProcedure, request: r, response: new(apiv1.SealResponse)})
	if taken && r.Received {
		s.freeSlot(token, id)
	}
}

// PursueCancel repeats a cancel until a leader answers, in place of any seal.
func (s *Service) PursueCancel(token string, r *apiv1.CancelRequest) {
	s.pursue(token, coflow.ID(r.Id), &ending{procedure: apiv1.CoflowServiceCancelProcedure, request: r, response: new(apiv1.CancelResponse)})
}

func (e *ending) isSeal() bool { return e.procedure == apiv1.CoflowServiceSealProcedure }

func (s *Service) pursue(token string, id coflow.ID, e *ending) (taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	by, key := Credential{Token: token}, endingKey{trust.HashToken(token), id}
	payer := s.accounts[by]
	if payer != nil && payer.template.Origin.Quota == 0 {
		payer = nil
	}
	switch earlier := s.endings.pursued[key]; {
	case earlier != nil && earlier.isSeal() && !e.isSeal():
		earlier.stop()
	case earlier != nil || s.endings.counts[payer] >= maxEndings:
		return false
	}
	ctx, stop := context.WithTimeout(s.ctx, endingPatience)
	e.stop, s.endings.pursued[key] = stop, e
	s.endings.counts[payer]++
	s.spawn(func() {
		defer stop()
		if s.AwaitSaved(ctx, by, "", id) == nil {
			_ = s.call(ctx, token, e.procedure, e.request, e.response) // Nobody waits for the answer.
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.endings.pursued[key] == e {
			delete(s.endings.pursued, key)
		}
		s.endings.counts[payer]--
		if s.endings.counts[payer] == 0 {
			delete(s.endings.counts, payer)
		}
	})
	return true
}
