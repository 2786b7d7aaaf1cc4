// Package trace defines the events by which a host's core tells an observer what its gates did. They are all that the
// audit knows of the core.
package trace

import "github.com/shufflefair/shufflefair/internal/coflow"

// A Kind says what happened.
type Kind uint8

// The kinds.
const (
	// Started is an incarnation's first event. The host has no lease yet, and starts with Rate and Slice.
	Started Kind = iota + 1
	// Leased says that the host took a lease that ends at Until, with ports of Rate and a slice of Slice.
	Leased
	// Granted says that the gate on Side let a flow have Bytes.
	Granted
	// Returned says that the ingress gate got Bytes of credit back unused.
	Returned
	// Sent says that Bytes from Offset were released to Peer.
	Sent
	// Received says that Bytes from Offset arrived from Peer.
	Received
	// Changed says that something changed on which the leader's order depends.
	Changed
	// Answered says that a lease came which reflects every change up to Until.
	Answered
	// Observing says that the gates hold nothing back from now on, until Enforcing or the next Started.
	Observing
	// Enforcing says that the gates hold traffic back again.
	Enforcing
	// SentEarlier is like Sent, for bytes that left at unknown times up to At.
	SentEarlier
)

// An Event is one fact about one host. Fields that its Kind does not mention mean nothing.
type Event struct {
	At     coflow.Time
	Kind   Kind
	Side   coflow.Side
	Peer   coflow.Host
	Flow   coflow.FlowKey
	Offset coflow.Bytes
	Bytes  coflow.Bytes
	Until  coflow.Time
	Rate   coflow.Rate
	Slice  float64
}

// A Sink takes one host's events in order of time. It must not block, nor keep the pointer.
type Sink interface {
	Trace(*Event)
}
