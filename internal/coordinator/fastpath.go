package coordinator

import (
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// fastPath serves the three calls that every coflow makes, and the homes' polls, without a goroutine for each. It takes a
// call only if this member leads, the token is known, and the request is plain protobuf. The handlers take all other calls,
// and explain what is wrong.
func (a *apiServer) fastPath(slot *connlimit.Slot, from string) rpc.FastPath {
	return func(request *wire.Call, answer rpc.Answer) (abandon func(), taken bool) {
		c := call{from: from, term: a.leading()}
		h := request.Headers
		plain := len(h) == 2 && h[0] == rpc.Protobuf && h[1].Name == "Authorization"
		if !plain || c.term == nil || len(request.Body) > apiv1.MaxRequest {
			return nil, false
		}
		var err error
		c.secret = bearerToken(h[1].Value)
		c.by, err = a.authenticate(c.secret)
		if err != nil {
			return nil, false
		}
		slot.Identify(c.by)
		switch request.Path {
		case apiv1.CoflowServiceRegisterProcedure:
			return c.startRegistration(request, answer)
		case apiv1.CoflowServiceLeaseQuotaProcedure:
			return c.startPoll(request, answer)
		case apiv1.CoflowServiceSealProcedure:
			return startFastCall(c, request, answer, call.seal, a.sealed)
		case apiv1.CoflowServiceWaitProcedure:
			return startFastCall(c, request, answer, redeemed(call.wait), a.waited)
		}
		return nil, false
	}
}

func (c call) startRegistration(request *wire.Call, answer rpc.Answer) (abandon func(), taken bool) {
	var homesTicket string
	c.news = new(home.News)
	start := func(c call, r *apiv1.RegisterRequest, done reply) func() {
		if len(r.KeyProof) > 0 && len(r.ProvisionalTicket) <= trust.MaxTicket {
			homesTicket = r.ProvisionalTicket
		}
		return c.register(r, done)
	}
	return startFastCall(c, request, answer, start, func(found registry.Coflow, err error) (*apiv1.RegisterResponse, error) {
		return c.redeemedByHome(homesTicket, found, err)
	})
}

// startPoll takes a call of LeaseQuota that asks only for news.
func (c call) startPoll(request *wire.Call, answer rpc.Answer) (abandon func(), taken bool) {
	var poll apiv1.LeaseQuotaRequest
	if len(request.Body) > freeBody || proto.Unmarshal(request.Body, &poll) != nil || changesQuotas(&poll) {
		return nil, false
	}
	return startFastCall(c, request, answer, call.awaitNews, c.term.polled)
}

// startFastCall decodes and starts a call. The connection's writer makes the response, so the log never waits while a
// ticket is signed.
func startFastCall[Request any, Response proto.Message](
	c call, request *wire.Call, answer rpc.Answer, start method[Request], show func(registry.Coflow, error) (Response, error),
) (abandon func(), taken bool) {
	a := c.term.api
	decoded := new(Request)
	body := a.bodies.Claim(c.by)
	decoding := a.bodies.Claim(c.by) // A method has made its lists compact by the time it returns.
	defer decoding.Release()
	fits := body.Try(max(len(request.Body)-freeBody, 0)) && decoding.Try(max(decodedSize(request.Body, false)-len(request.Body)-freeBody, 0))
	if !fits || proto.Unmarshal(request.Body, any(decoded).(proto.Message)) != nil {
		body.Release()
		return nil, false
	}
	leave, entered := a.callers.enter(activity{calling, c.by}, maxFastCalls)
	if !entered {
		body.Release()
		return nil, false
	}
	return start(c, decoded, func(found registry.Coflow, err error) {
		leave()
		body.Release()
		answer(func() wire.Call {
			var body []byte
			response, err := show(found, err)
			if err == nil {
				body, err = proto.Marshal(response)
			}
			if err != nil {
				return rpc.Record(func(w http.ResponseWriter) { _ = a.errors.Write(w, plainRequest, a.translate(err, c.from)) })
			}
			return wire.Call{Status: http.StatusOK, Headers: plainHeaders, Body: body}
		})
	}), true
}

var (
	plainHeaders = []wire.CallHeader{rpc.Protobuf}
	plainRequest = &http.Request{Method: http.MethodPost, Header: http.Header{rpc.Protobuf.Name: {rpc.Protobuf.Value}}}
)
