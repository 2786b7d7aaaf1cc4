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

	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Call makes any call of package apiv1 that the leader answers. It sends what a generated Connect client would, with far less
// work, since a small shuffle waits for every call.
func (c *Client) Call(ctx context.Context, procedure string, request, response proto.Message) error {
	return publicError(c.callRaw(ctx, procedure, request, response, func() {}))
}

// callRaw is like Call, but returns the error as the coordinator gave it. It calls lost for each copy of the request
// that got no answer, and so may yet take effect.
func (c *Client) callRaw(ctx context.Context, procedure string, request, response proto.Message, lost func()) error {
	body, err := encode(request)
	if err != nil {
		return err
	}
	return c.router.retry(ctx, func(to route) error {
		if to.hold != nil {
			return to.hold
		}
		answer, err := to.conn.Call(ctx, to.valid.Done(), c.callOf(procedure, body))
		switch {
		case err != nil:
		case answer.Status != http.StatusOK:
			err = decodeError(answer)
		default:
			err = proto.Unmarshal(answer.Body, response)
		}
		if !answered(err) {
			lost()
		}
		return err
	})
}

func (c *Client) callOf(procedure string, body []byte) wire.Call {
	return wire.Call{Path: procedure, Headers: []wire.CallHeader{rpc.Protobuf, {Name: "Authorization", Value: "Bearer " + c.token()}}, Body: body}
}

// encode rejects a request that cannot be sent. Sending it would look like a broken connection, and be retried for
// ever.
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

// decodeError decodes an error in Connect's protocol. Any other body counts as no answer.
func decodeError(answer *wire.Call) error {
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
