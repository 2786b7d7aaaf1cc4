package tunnel

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A verb says what a flow is for.
type verb string

const (
	dial   verb = agent.DialHeader   // "dial PORT TICKET": the forward flow of a new connection
	keep   verb = agent.KeepHeader   // "keep PORT TICKET": the same, for a pooled one
	follow verb = agent.FollowHeader // "follow FLOW TICKET": the forward flow of the binding after the one whose forward flow was FLOW
	back   verb = host.Back          // "back FLOW": the reverse flow that answers FLOW
)

// A header opens one of a connection's two flows.
type header struct {
	verb   verb
	port   uint16
	after  coflow.FlowID
	ticket string
	// insists adds insistWord to a dial that a draining exit has refused.
	insists bool
}

const insistWord = "despite-drain"

func (h header) String() string {
	switch h.verb {
	case back:
		return fmt.Sprintf("%s %d", h.verb, h.after)
	case follow:
		return fmt.Sprintf("%s %d %s", h.verb, h.after, h.ticket)
	}
	if h.insists {
		return fmt.Sprintf("%s %d %s %s", h.verb, h.port, h.ticket, insistWord)
	}
	return fmt.Sprintf("%s %d %s", h.verb, h.port, h.ticket)
}

var errBadHeader = errors.New("malformed tunnel header: are both agents of the same release?")

func parseHeader(text string) (header, error) {
	words := strings.Split(text, " ")
	if len(words) < 2 {
		return header{}, errBadHeader
	}
	v := verb(words[0])
	number, err := strconv.ParseUint(words[1], 10, 64)
	isFlow := coflow.FlowID(number) >= coflow.FirstTunnelFlow
	insists := len(words) == 4 && v == dial && words[3] == insistWord
	switch {
	case err != nil:
	case (insists || len(words) == 3 && (v == dial || v == keep)) && number <= math.MaxUint16:
		return header{verb: v, port: uint16(number), ticket: words[2], insists: insists}, nil
	case len(words) == 3 && v == follow && isFlow:
		return header{verb: v, after: coflow.FlowID(number), ticket: words[2]}, nil
	case len(words) == 2 && v == back && isFlow:
		return header{verb: v, after: coflow.FlowID(number)}, nil
	}
	return header{}, errBadHeader
}

// newFlowID draws 63 bits, so hosts and their restarts need not agree on anything. Among a million flows of one
// coflow, two collide once in 20 million times, and then a tunnel is reset.
func newFlowID() coflow.FlowID { return coflow.FirstTunnelFlow | coflow.FlowID(rand.Uint64()) }
