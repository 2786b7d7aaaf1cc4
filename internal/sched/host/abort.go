package host

import (
	"errors"
	"slices"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// causes numbers the errors on the wire, so that both ends of a flow fail alike, whichever learns first. Only append.
var causes = []error{ErrAborted, ErrDuplicateFlow, ErrNotSealed, ErrCoflowEnded, ErrTooManyFlows, ErrPeerLost, ErrProtocol}

// A peerError is a failure as the flow's other end has told it.
type peerError struct {
	cause error
	text  string
}

func (e peerError) Error() string { return e.text }
func (e peerError) Unwrap() error { return e.cause }

func (h *Host) sendAbort(now coflow.Time, to coflow.Host, kind wire.Kind, key coflow.FlowKey, err error) {
	cause := max(0, slices.IndexFunc(causes, func(cause error) bool { return errors.Is(err, cause) }))
	h.message = wire.Message{Key: key, Kind: kind, Bytes: coflow.Bytes(cause), Text: err.Error()}
	h.transmit(now, to, h.peer(to), &h.message, nil)
}

func abortError(m *wire.Message) error {
	if m.Bytes < 0 || m.Bytes >= coflow.Bytes(len(causes)) {
		return peerError{ErrAborted, m.Text}
	}
	return peerError{causes[m.Bytes], m.Text}
}
