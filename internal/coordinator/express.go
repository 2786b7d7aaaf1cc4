package coordinator

import (
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/shuttle"
	"github.com/shufflefair/shufflefair/internal/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// express takes the three calls that every coflow makes, when nothing is out of the ordinary: this member leads, the
// token is known, and the request is plain protobuf. It leaves all else to the handlers, which explain what is wrong.
func (f *front) express(pass *door.Pass, from string) shuttle.Express {
	return func(request *wire.Call, answer shuttle.Answer) (abandon func(), taken bool) {
		c, h := call{from: from, term: f.leading()}, request.Headers
		plain := len(h) == 2 && h[0] == shuttle.Protobuf && h[1].Name == "Authorization"
		if !plain || c.term == nil || len(request.Body) > apiv1.MaxRequest {
			return nil, false
		}
		var err error
		if c.by, err = f.authenticate(bearerToken(h[1].Value)); err != nil {
			return nil, false
		}
		pass.Recognise(c.by)
		switch request.Path {
		case apiv1.CoflowServiceRegisterProcedure:
			return expressly(c, request, answer, call.register, f.registered)
		case apiv1.CoflowServiceSealProcedure:
			return expressly(c, request, answer, call.seal, f.sealed)
		case apiv1.CoflowServiceWaitProcedure:
			return expressly(c, request, answer, call.wait, f.waited)
		}
		return nil, false
	}
}

// expressly starts a call. Its response is made by the connection's writer, so the log never waits for a signature.
func expressly[Request any, Response proto.Message](
	c call, request *wire.Call, answer shuttle.Answer, start method[Request], show func(registry.Coflow, error) (Response, error),
) (abandon func(), taken bool) {
	f, decoded := c.term.front, new(Request)
	body := f.bodies.Claim(c.by)
	if !body.Try(max(len(request.Body)-freeBody, 0)) || proto.Unmarshal(request.Body, any(decoded).(proto.Message)) != nil {
		body.Release()
		return nil, false
	}
	leave, entered := f.callers.enter(activity{calling, c.by}, maxExpress)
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
				return shuttle.Record(func(w http.ResponseWriter) { _ = f.errors.Write(w, plainRequest, f.translate(err, c.from)) })
			}
			return wire.Call{Status: http.StatusOK, Headers: plainHeaders, Body: body}
		})
	}), true
}

var (
	plainHeaders = []wire.CallHeader{shuttle.Protobuf}
	plainRequest = &http.Request{Method: http.MethodPost, Header: http.Header{shuttle.Protobuf.Name: {shuttle.Protobuf.Value}}}
)
