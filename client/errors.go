package client

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The kinds of error that a coordinator answers with, for errors.Is. After any of them the call has changed nothing.
// After a context's error it may have, and is safe to repeat.
var (
	ErrInvalid  = errors.New("invalid request")
	ErrNotFound = errors.New("no such coflow") // or it is another tenant's, or ended too long ago
	ErrConflict = errors.New("the coflow's state does not allow it")
	ErrDenied   = errors.New("the token does not allow it")
)

var errorKinds = map[connect.Code]error{
	connect.CodeInvalidArgument:    ErrInvalid,
	connect.CodeNotFound:           ErrNotFound,
	connect.CodeFailedPrecondition: ErrConflict,
	connect.CodeUnauthenticated:    ErrDenied,
	connect.CodePermissionDenied:   ErrDenied,
}

// A Refusal turns a registration away for now.
type Refusal struct {
	Reason     string
	RetryAfter time.Duration
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("registration refused: %s; retry in %v", r.Reason, r.RetryAfter)
}

// An EndedError says that a coflow has ended, and not in the way that the caller needed.
type EndedError struct{ Coflow Coflow }

func (e *EndedError) Error() string {
	if e.Coflow.State == Complete {
		return fmt.Sprintf("coflow %d is already complete: register under a new name", e.Coflow.ID)
	}
	return fmt.Sprintf("coflow %d %v: %s", e.Coflow.ID, e.Coflow.State, e.Coflow.Reason)
}

// An answerError has a coordinator's message as its text, and matches one of the kinds above.
type answerError struct{ answer *connect.Error }

func (e answerError) Error() string        { return e.answer.Message() }
func (e answerError) Unwrap() error        { return e.answer }
func (e answerError) Is(target error) bool { return target == errorKinds[e.answer.Code()] }

// publicError turns a coordinator's answer into one of this package's errors.
func publicError(err error) error {
	answer, is := errors.AsType[*connect.Error](err)
	if !is || !connect.IsWireError(err) {
		return err
	}
	if refusal, is := detailOf[*apiv1.Refusal](err); is {
		return &Refusal{refusal.Reason, max(refusal.RetryAfter.AsDuration(), minBackoff)}
	}
	return answerError{answer}
}
