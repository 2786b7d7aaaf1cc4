package tunnel

import (
	"errors"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A Code tells a program what went wrong, and so who is to blame.
type Code string

// The codes.
const (
	BadRequest      Code = "bad_request"
	BadToken        Code = "bad_token" // or ticket
	NoCoordinator   Code = "no_coordinator"
	NotAdmitted     Code = "not_admitted"  // yet: the coflow is queued, or was refused for now
	CoflowClosed    Code = "coflow_closed" // it is sealed or has ended, or its own ticket has expired
	Cancelled       Code = "cancelled"
	UnknownHost     Code = "unknown_host"
	AgentFull       Code = "agent_full"
	PortNotAllowed  Code = "port_not_allowed"
	PeerUnreachable Code = "peer_unreachable" // the far agent, or the way to it
	TargetFailed    Code = "target_failed"    // the far program refused or reset the connection
	ClientFailed    Code = "client_failed"    // the near program did
	Unconfirmed     Code = "unconfirmed"      // all bytes have arrived, and no agent can see whether they were read
	WrongUser       Code = "wrong_user"
	Draining        Code = "draining"
	PeerDown        Code = "peer_down"    // a claim was not tried, so the connection's earlier claim, if any, stands
	Stale           Code = "stale"        // a parked connection is no longer there, and a new one would do
	NotInPlace      Code = "not_in_place" // one of the two hosts cannot schedule the connection in place
	SameHost        Code = "same_host"    // the connection passes no port, and needs no claim
)

// An Error is a refusal, or the reason why a connection or an entrance ended.
type Error struct {
	Code    Code   `json:"error,omitempty"`
	Message string `json:"message,omitempty"`
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// WithCode gives a code to any error from a stream. The far end's own Error arrives as the text of an abort.
func WithCode(err error) *Error {
	if e, is := errors.AsType[*Error](err); is {
		return e
	}
	for _, code := range []Code{TargetFailed, ClientFailed, PortNotAllowed, AgentFull, CoflowClosed, Stale, Unconfirmed, Draining} {
		if _, message, found := strings.Cut(err.Error(), string(code)+": "); found {
			return &Error{code, message}
		}
	}
	switch {
	case errors.Is(err, wire.CoflowEnded), errors.Is(err, wire.NotSealed), strings.Contains(err.Error(), host.ErrCoflowEnded.Error()):
		return &Error{CoflowClosed, err.Error()}
	case errors.Is(err, wire.Denied):
		return &Error{BadToken, err.Error()}
	case agent.IsForStreams(err):
		return &Error{BadRequest, err.Error()}
	case errors.Is(err, wire.Overloaded):
		return &Error{AgentFull, err.Error()}
	}
	return &Error{PeerUnreachable, err.Error()}
}
