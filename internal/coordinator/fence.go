package coordinator

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A copy of an administrator's call may arrive long after its repeat was answered, and must not undo what was set since.
// So each call may carry a generation, in apiv1.GenerationHeader. A client repeats a call in a higher generation than its
// unanswered copies had. The leader makes that the cluster's before it acts, and refuses calls of a lower one.
//
// An earlier copy may also have taken effect, and only its answer have been lost. So the copies share apiv1.CallHeader, and
// the setup remembers the latest calls by that.

// identifyCall gives a call its id, if it has the header. Another request with the same header is another call.
func identifyCall(ctx context.Context, request connect.AnyRequest) context.Context {
	header := request.Header().Get(apiv1.CallHeader)
	c, known := ctx.Value(callKey{}).(call)
	if header == "" || !known || !c.by.Admin {
		return ctx
	}
	text := fmt.Appendf(nil, "%q %q", header, request.Spec().Procedure)
	text, _ = proto.MarshalOptions{Deterministic: true}.MarshalAppend(text, request.Any().(proto.Message)) // It has just been decoded.
	sum := sha256.Sum256(text)
	c.id = binary.BigEndian.Uint64(sum[:]) | 1
	return context.WithValue(ctx, callKey{}, c)
}

// raiseGeneration voids the earlier copies of a call, and fails if the call is itself void.
func (c call) raiseGeneration(ctx context.Context) error {
	if c.generation == nil || *c.generation == c.term.Setup().Generation {
		return nil
	}
	_, err := c.term.reconfigure(ctx, func(old *registry.Setup, change *registry.Configure) error {
		change.Generation = *c.generation
		return c.checkGeneration(old)
	})
	return err
}

func (c call) checkGeneration(s *registry.Setup) error {
	if c.generation == nil || *c.generation >= s.Generation {
		return nil
	}
	stale := connect.NewError(connect.CodeAborted, errors.New("administrators' calls are in a later generation: repeat the call in that"))
	stale.Meta().Set(apiv1.GenerationHeader, fmt.Sprint(s.Generation))
	return stale
}

// parseGeneration returns nil for a call that carries none.
func parseGeneration(header string) *uint64 {
	generation, err := strconv.ParseUint(header, 10, 63)
	if err != nil {
		return nil
	}
	return &generation
}
