package homes

import (
	"context"
	"net"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The Go client makes seven calls here, in package rpc's framing and with the coordinators' messages:
//
//	LeaseQuota                         is answered at once, and only says that registrations will follow
//	Register                           is answered at once, with a provisional ticket
//	HandOver                           says that the ticket has arrived, and is answered at once under a leader, and else after a sync
//	HandOver, with a seal              is answered once the job may take its coflow for delivered with no leader
//	Register, with provisional_ticket  is answered once the registration is durable
//	Seal                               is answered once the seal is stored, and confirms nothing
//	Cancel                             is answered at once, and confirms nothing
//
// Every failure is a bare status 503. The client then asks the leader, which explains whatever is wrong.

// deliveryPatience bounds one search for a custodian. The client then asks again.
const deliveryPatience = 3 * time.Second

func (s *Service) listen() {
	limiter := connlimit.New(s.log)
	unread := budget.NewPool(16<<20, 1<<20) // bytes of answers that clients leave waiting
	err := s.agent.ServeHome(func(conn *net.UnixConn) {
		user := sock.PeerUser(conn)
		slot := limiter.AdmitFrom(conn, user)
		defer slot.Release()
		limits := rpc.Limits{MaxFrame: wire.MaxHomeCall, Claim: func() budget.Claim { return unread.Claim(user) }}
		_ = rpc.Serve(s.ctx, conn, s.serve, nil, limits) // The client learns of any failure.
	})
	if err != nil {
		s.log.Warn("cannot admit the coflows of Go programs and commands here, so they will wait for the leader", "error", err)
	}
}

func (s *Service) serve(call *wire.Call, answer rpc.Answer) (abandon func(), taken bool) {
	reply := func(ok bool, response proto.Message) {
		answer(func() wire.Call {
			body, err := proto.Marshal(response)
			if !ok || err != nil {
				return wire.Call{Status: http.StatusServiceUnavailable}
			}
			return wire.Call{Status: http.StatusOK, Body: body}
		})
	}
	var token string
	for _, h := range call.Headers {
		switch h.Name {
		case "Authorization":
			token = strings.TrimPrefix(h.Value, "Bearer ")
		}
	}
	registration, arrived, seal, cancel := new(apiv1.RegisterRequest), new(apiv1.HandOverRequest), new(apiv1.SealRequest), new(apiv1.CancelRequest)
	switch {
	case call.Path == apiv1.CoflowServiceLeaseQuotaProcedure:
		s.Expect(Credential{Token: token})
		reply(true, new(apiv1.LeaseQuotaResponse))
	case call.Path == apiv1.CoflowServiceHandOverProcedure && proto.Unmarshal(call.Body, arrived) == nil && arrived.Seal != nil:
		return s.serveDelivery(strings.Clone(token), arrived.Seal, reply), true
	case call.Path == apiv1.CoflowServiceHandOverProcedure:
		s.serveArrival(token, arrived.Registration.GetProvisionalTicket(), reply)
	case call.Path == apiv1.CoflowServiceSealProcedure && proto.Unmarshal(call.Body, seal) == nil:
		reply(s.PursueSeal(strings.Clone(token), seal), new(apiv1.SealResponse))
	case call.Path == apiv1.CoflowServiceCancelProcedure && proto.Unmarshal(call.Body, cancel) == nil:
		s.PursueCancel(strings.Clone(token), cancel)
		reply(true, new(apiv1.CancelResponse))
	case call.Path != apiv1.CoflowServiceRegisterProcedure || proto.Unmarshal(call.Body, registration) != nil:
		reply(false, nil)
	case registration.ProvisionalTicket != "":
		s.serveRedemption(token, registration.ProvisionalTicket, reply)
	default:
		s.serveAdmission(token, registration, reply)
	}
	return nil, true
}

func (s *Service) serveAdmission(token string, r *apiv1.RegisterRequest, reply func(bool, proto.Message)) {
	c := s.Admit(Credential{token, r.Tenant}, r)
	if c == nil {
		reply(false, nil)
		return
	}
	claims, _ := c.core.Ticket()
	reply(true, &apiv1.RegisterResponse{Coflow: &apiv1.Coflow{
		Id: uint64(c.ID), Tenant: c.tenant, Name: c.Name, State: apiv1.State_STATE_ACTIVE, Ticket: c.Ticket, Width: claims.Width, Provisional: true,
	}})
}

func (s *Service) serveRedemption(token, ticket string, reply func(bool, proto.Message)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.holderOf(token, ticket)
	if c == nil {
		reply(false, nil)
		return
	}
	c.settled.after(func() { reply(c.durable != nil, &apiv1.RegisterResponse{Coflow: c.durable}) })
	s.startRedeeming(c)
}

func (s *Service) serveArrival(token, ticket string, reply func(bool, proto.Message)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.holderOf(token, ticket)
	if c != nil {
		s.startRedeeming(c)
	}
	if c == nil || !c.stored {
		reply(false, nil)
		return
	}
	c.kept.after(func() { reply(c.isKept(), new(apiv1.HandOverResponse)) })
}

func (s *Service) serveDelivery(token string, seal *apiv1.SealRequest, reply func(bool, proto.Message)) (abandon func()) {
	ctx, abandon := context.WithTimeout(s.ctx, deliveryPatience)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spawn(func() {
		defer abandon()
		reply(s.SecureSeal(ctx, token, seal), new(apiv1.HandOverResponse))
	})
	return abandon
}

func (s *Service) holderOf(token, ticket string) *Coflow {
	claims, _ := trust.ReadTicket(ticket) // A bad one names no coflow.
	return s.find(token, claims.Coflow)
}
