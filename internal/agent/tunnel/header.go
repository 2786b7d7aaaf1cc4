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
	dial   verb = agent.DialHeader   // "dial PORT TICKET TALLY": the forward flow of a new connection
	keep   verb = agent.KeepHeader   // "keep PORT TICKET TALLY": the same, for a pooled one
	follow verb = agent.FollowHeader // "follow FLOW TICKET TALLY": the forward flow of the binding after the one whose forward flow was FLOW
	back   verb = host.Back          // "back FLOW": the reverse flow that answers FLOW
	ask    verb = "ask"              // "ask FLOW TICKET DIGEST": an empty flow, which the exit confirms if it has that account of FLOW
)

// A header opens one of a connection's two flows.
type header struct {
	verb   verb
	port   uint16
	after  coflow.FlowID
	ticket string
	tally  coflow.Tally // the entrance's, as the exit must be shown it
	digest uint64       // of the entrance's account
}

// tallyFormat has a tally's Incarnation, Opened, Begun and Unused.
const tallyFormat = "%x,%d,%d,%d"

func (h header) String() string {
	tally := fmt.Sprintf(tallyFormat, h.tally.Incarnation, h.tally.Opened, h.tally.Begun, h.tally.Unused)
	switch h.verb {
	case back:
		return fmt.Sprintf("%s %d", h.verb, h.after)
	case ask:
		return fmt.Sprintf("%s %d %s %d", h.verb, h.after, h.ticket, h.digest)
	case follow:
		return fmt.Sprintf("%s %d %s %s", h.verb, h.after, h.ticket, tally)
	}
	return fmt.Sprintf("%s %d %s %s", h.verb, h.port, h.ticket, tally)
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
	var tally coflow.Tally
	var digest uint64
	if err == nil && len(words) == 4 && v == ask {
		digest, err = strconv.ParseUint(words[3], 10, 64)
	} else if err == nil && len(words) == 4 {
		_, err = fmt.Sscanf(words[3], tallyFormat, &tally.Incarnation, &tally.Opened, &tally.Begun, &tally.Unused)
	}
	switch {
	case err != nil:
	case len(words) == 4 && (v == dial || v == keep) && number <= math.MaxUint16:
		return header{verb: v, port: uint16(number), ticket: words[2], tally: tally}, nil
	case len(words) == 4 && v == follow && isFlow:
		return header{verb: v, after: coflow.FlowID(number), ticket: words[2], tally: tally}, nil
	case len(words) == 4 && v == ask && isFlow:
		return header{verb: v, after: coflow.FlowID(number), ticket: words[2], digest: digest}, nil
	case len(words) == 2 && v == back && isFlow:
		return header{verb: v, after: coflow.FlowID(number)}, nil
	}
	return header{}, errBadHeader
}

// newFlowID draws 63 bits, so hosts and their restarts need not agree on anything. Among a million flows of one
// coflow, two collide once in 20 million times, and then a tunnel is reset.
func newFlowID() coflow.FlowID { return coflow.FirstTunnelFlow | coflow.FlowID(rand.Uint64()) }
