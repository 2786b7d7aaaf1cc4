package homes

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// While no leader is in reach, a home leaves copies of its calls with a custodian: another host's agent, which syncs them and
// takes them to the leader too. The home signs each, so a custodian can make that one call in its name, and no other.
// See journal/decisions/saved-means-the-log-or-two-disks.md.

const (
	custodyPrefix = "custody-"
	// maxInCustody bounds the calls that are kept for other hosts. They then turn to another custodian.
	maxInCustody = 8192
	// homesTurn is how long a custodian leaves a registration to its home. Nothing waits for the copy while that lives.
	homesTurn = 10 * time.Second
	// closingPause is how often a seal looks whether its coflow's last connections have ended.
	closingPause = 20 * time.Millisecond
)

// SecureSeal reports whether a job may take its coflow for delivered, although no leader has answered its seal with Received.
// That is so once no leader is in reach, and the seal is on this host's disk and on a custodian's. Otherwise it returns when ctx
// ends, or sooner. The token must have a quota here, since nothing else shows it to be good, or outlasts its expiry.
//
// The seal stays as the job gave it. With AcceptBroken added it would wait for no silent host, but overrule those that know of a break.
// So the custodian's copy only says that this host was a witness, in case it never returns.
func (s *Service) SecureSeal(ctx context.Context, token string, r *apiv1.SealRequest) bool {
	key := endingKey{trust.HashToken(token), coflow.ID(r.Id)}
	if !r.Received || !r.Tunnels || !s.beginSecuring(token, key) {
		return false
	}
	defer s.endSecuring(key)
	hasSigned := s.hasSigned(token, key.Coflow)
	s.agent.AwaitOutage(ctx)
	for ctx.Err() == nil && !s.agent.MayBeDelivered(key.Coflow, r.AcceptBroken, hasSigned) {
		clock.Pause(ctx, closingPause)
	}
	if ctx.Err() != nil || !s.PursueSeal(token, r) {
		return false
	}
	s.mu.Lock()
	all := s.endings.pursued[key]
	if len(all) != 1 || all[0].request.Seal == nil || all[0].request.UnderQuota == 0 { // Another call may decide otherwise.
		s.mu.Unlock()
		return false
	}
	// The custodian gets no encrypted token, with which it could end any of that tenant's coflows.
	request := &apiv1.HandOverRequest{UnderQuota: all[0].request.UnderQuota, Seal: all[0].request.Seal}
	synced := all[0].synced.channel()
	if c := s.find(token, key.Coflow); c != nil {
		request = &apiv1.HandOverRequest{Registration: c.owed.Registration, Seal: request.Seal}
	}
	s.mu.Unlock()
	request.Witnessed = !r.AcceptBroken
	return s.deposit(ctx, request) && await(ctx, synced)
}

// hasSigned reports whether a coflow's ticket is this very agent's, and has yet to be redeemed.
func (s *Service) hasSigned(token string, id coflow.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.find(token, id)
	return c != nil && c.core != nil
}

func (s *Service) beginSecuring(token string, key endingKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.quotaBehind(token, key.Coflow, s.latestAccountOf(token)) == 0 || s.endings.securing[key.Token] == maxEndings {
		return false
	}
	s.endings.securing[key.Token]++
	return true
}

func (s *Service) endSecuring(key endingKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endings.securing[key.Token]--
	if s.endings.securing[key.Token] == 0 {
		delete(s.endings.securing, key.Token)
	}
}

// secureRegistration lets a registration outlast this host's disk, unless ctx ends first. They take turns, since a host that
// reaches nobody would otherwise look for a custodian for each.
func (s *Service) secureRegistration(ctx context.Context, c *Coflow) {
	if !s.agent.AwaitOutage(ctx) {
		return
	}
	select {
	case s.depositing <- struct{}{}:
		s.deposit(ctx, c.owed)
		<-s.depositing
	case <-ctx.Done():
	}
}

func (s *Service) deposit(ctx context.Context, request *apiv1.HandOverRequest) (kept bool) {
	call, _ := proto.Marshal(request) // Its parts have been decoded, or checked.
	signed, _ := proto.Marshal(&apiv1.HandOverRequest{Relayed: call, HomesPass: s.trust.PassFor(call)})
	return s.agent.DepositCall(ctx, signed)
}

// takeCustody keeps other homes' calls until the service stops.
func (s *Service) takeCustody() {
	for {
		select {
		case d := <-s.agent.DepositedCalls():
			s.keepForPeer(d)
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Service) keepForPeer(d agent.Deposit) {
	request := new(apiv1.HandOverRequest)
	if proto.Unmarshal(d.Body, request) != nil || len(request.Relayed) == 0 { // Any other call would be made in this host's own name.
		return
	}
	name := fmt.Sprintf("%s%x", custodyPrefix, sha256.Sum256(request.Relayed))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inCustody[name] == nil && len(s.inCustody) < maxInCustody {
		s.relay(name, d.Body, request)
	}
	if call := s.inCustody[name]; call != nil {
		call.answer = d.Kept
		call.answerIfSynced()
	}
}

// A peersCall is another home's. The service's lock guards it.
type peersCall struct {
	synced signal
	answer func() // for the home's latest request, or nil
}

func (c *peersCall) answerIfSynced() {
	if c.synced.raised && c.answer != nil {
		c.answer()
	}
}

// relay is called with the lock held. It keeps a call until a leader has answered it.
func (s *Service) relay(name string, signed []byte, request *apiv1.HandOverRequest) {
	kept := new(peersCall)
	s.inCustody[name] = kept
	kept.synced.after(kept.answerIfSynced)
	s.keepOnDisk(name, signed, &kept.synced)
	synced, call := kept.synced.channel(), new(apiv1.HandOverRequest)
	_ = proto.Unmarshal(request.Relayed, call) // The leader refuses what cannot be read.
	ticket, _ := trust.ReadTicket(call.Registration.GetProvisionalTicket())
	s.spawn(func() {
		if !await(s.ctx, synced) || call.Seal == nil && !clock.Pause(s.ctx, homesTurn) {
			return
		}
		s.handOver(s.ctx, max(ticket.Coflow, coflow.ID(call.Seal.GetId())), request)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ctx.Err() == nil {
			delete(s.inCustody, name)
			s.store.remove(name)
		}
	})
}

// inheritCustody is called with the lock held.
func (s *Service) inheritCustody() {
	for name, signed := range loadCalls[[]byte](&s.store, custodyPrefix) {
		request := new(apiv1.HandOverRequest)
		_ = proto.Unmarshal(signed, request) // It was checked before it was kept.
		s.relay(name, signed, request)
	}
}
