package client

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"github.com/shufflefair/shufflefair/internal/shuttle"
	"github.com/shufflefair/shufflefair/internal/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// call makes a call that only the leader can answer. It sends what a generated client would, in far fewer steps, since
// a small shuffle waits for each of them.
func (c *Client) call(ctx context.Context, procedure string, request, response proto.Message) error {
	return translate(c.callNoting(ctx, procedure, request, response, func() {}))
}

// callNoting is call that leaves the error as the coordinator gave it. It calls lost for each copy of the request that
// may yet take effect.
func (c *Client) callNoting(ctx context.Context, procedure string, request, response proto.Message, lost func()) error {
	body, err := encode(request)
	if err != nil {
		return err
	}
	return c.router.persist(ctx, func(to route) error {
		if to.futile != nil {
			return to.futile
		}
		headers := []wire.CallHeader{shuttle.Protobuf, {Name: "Authorization", Value: "Bearer " + c.token()}}
		answer, err := to.link.Call(ctx, to.recalled.Done(), wire.Call{Path: procedure, Headers: headers, Body: body})
		switch {
		case err != nil:
		case answer.Status != http.StatusOK:
			err = errorIn(answer)
		default:
			err = proto.Unmarshal(answer.Body, response)
		}
		if !answered(err) {
			lost()
		}
		return err
	})
}

// encode finds the requests that cannot be sent, which would look like a broken connection and be repeated for ever.
func encode(request proto.Message) ([]byte, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if len(body) > apiv1.MaxRequest {
		return nil, fmt.Errorf("%w: it is too long, with %d bytes of the %d allowed", ErrInvalid, len(body), apiv1.MaxRequest)
	}
	return body, nil
}

// errorIn reads an error in Connect's protocol. Anything else counts as no answer.
func errorIn(answer *wire.Call) error {
	var sent struct {
		Code    connect.Code
		Message string
		Details []struct{ Type, Value string }
	}
	if json.Unmarshal(answer.Body, &sent) != nil || sent.Code == 0 {
		return fmt.Errorf("the coordinator answered with status %d", answer.Status)
	}
	failure := connect.NewWireError(sent.Code, errors.New(sent.Message))
	for _, d := range sent.Details {
		if value, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(d.Value, "=")); err == nil {
			detail, _ := connect.NewErrorDetail(&anypb.Any{TypeUrl: "type.googleapis.com/" + d.Type, Value: value}) // it only wraps an Any
			failure.AddDetail(detail)
		}
	}
	return failure
}
