package coordinator

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/consensus/replica"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// codes lists the errors after which nothing has changed, and repeating the call will not help.
var codes = map[error]connect.Code{
	registry.ErrInvalid:  connect.CodeInvalidArgument,
	registry.ErrNotFound: connect.CodeNotFound,
	registry.ErrConflict: connect.CodeFailedPrecondition,
	replica.ErrRefused:   connect.CodeFailedPrecondition,
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w %s", registry.ErrInvalid, fmt.Sprintf(format, args...))
}

func unavailable(err error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w; the call is safe to repeat", err))
}

// transient reports whether err comes from the log and not from the registry, so that a retry may succeed.
func transient(err error) bool {
	return errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrLeadershipLost) || errors.Is(err, replica.ErrDisk) ||
		errors.Is(err, replica.ErrBusy) || errors.Is(err, context.Canceled)
}

func (a *apiServer) translating(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		call, _ := ctx.Value(callKey{}).(call)
		var answer connect.AnyResponse
		err := call.checkToken()
		if err == nil {
			answer, err = next(identifyCall(ctx, request), request)
		}
		if err != nil {
			return nil, a.translate(err, call.from)
		}
		return answer, nil
	}
}

// translate gives an error its code for the API. It also logs errors that deny a caller access.
func (a *apiServer) translate(err error, from string) error {
	if refusal, is := errors.AsType[*registry.Refusal](err); is {
		answer := detailed(connect.CodeResourceExhausted, err, &apiv1.Refusal{Reason: refusal.Reason, RetryAfter: durationpb.New(refusal.RetryAfter)})
		answer.Meta().Set("Retry-After", fmt.Sprint(int(refusal.RetryAfter.Seconds())+1))
		return answer
	}
	if stale, is := errors.AsType[*registry.Stale](err); is {
		return detailed(connect.CodeAborted, err, &apiv1.Stale{Generation: uint64(stale.Current)})
	}
	if code := connect.CodeOf(err); code != connect.CodeUnknown {
		if code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied {
			a.limiter.Refuse("refused a call", from, err)
		}
		return err
	}
	if errors.Is(err, registry.ErrForeign) {
		a.limiter.Refuse("refused a call about another tenant's coflow", from, err)
	}
	for kind, code := range codes {
		if errors.Is(err, kind) {
			return connect.NewError(code, err)
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return unavailable(err)
}

func detailed(code connect.Code, err error, detail proto.Message) *connect.Error {
	answer := connect.NewError(code, err)
	if encoded, err := connect.NewErrorDetail(detail); err == nil {
		answer.AddDetail(encoded)
	}
	return answer
}
