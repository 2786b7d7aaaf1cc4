package tunnel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A header opens one of a connection's two flows.
type header struct {
	port    uint16        // on the way out
	ticket  string        // on the way out
	answers coflow.FlowID // on the way back: the way out
}

func (h header) String() string {
	if h.answers != 0 {
		return fmt.Sprintf("back %d", h.answers)
	}
	return fmt.Sprintf("dial %d %s", h.port, h.ticket)
}

func parseHeader(text string) (header, error) {
	switch words := strings.Split(text, " "); {
	case len(words) == 3 && words[0] == "dial":
		if port, err := strconv.ParseUint(words[1], 10, 16); err == nil {
			return header{port: uint16(port), ticket: words[2]}, nil
		}
	case len(words) == 2 && words[0] == "back":
		if id, err := strconv.ParseUint(words[1], 10, 64); err == nil && coflow.FlowID(id) >= coflow.FirstTunnelFlow {
			return header{answers: coflow.FlowID(id)}, nil
		}
	}
	return header{}, errors.New("malformed tunnel header: are both agents of the same release?")
}

// newFlowID draws 63 bits, so hosts and their restarts need not agree on anything. Among a million flows of one
// coflow, two collide once in 20 million times, and then a tunnel is reset.
func newFlowID() coflow.FlowID { return coflow.FirstTunnelFlow | coflow.FlowID(rand.Uint64()) }
