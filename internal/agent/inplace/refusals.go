package inplace

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// A host that will not take a claim, or gives one up, aborts the claim's flow with a refusal. The other host must then decide
// whether to try again, to let the connection run unscheduled, or to reset it.
//
// An abort carries only a text, which the core may cut short, and a host's name alone can be longer than what is left. So the
// text begins with a set of codes, in hexadecimal, and only those decide. The rest is for people:
//
//	the claim is void (401): cannot schedule in place on h1, which has encrypt_payload

// refusalMark starts the reason of an abort after which the other host must not open its flow again.
const refusalMark = "the claim is void ("

// errForgotten is the refusal of a judge that cannot know how its claim has ended.
var errForgotten = errors.New("has lost track of its claim, as after a reboot")

// errSocketLost is part of a refusal after which the other host must not let the connection run free.
var errSocketLost = errors.New("its socket is gone")

// errSocketUnseen is part of one after which it may do so only if the socket shows that it can still be reached.
var errSocketUnseen = errors.New("its pod went unseen")

// refusalCodes has the errors that errors.Is can find in the other host's refusal. Each row is one bit of the codes, and its
// errors mean the same. The order is part of the protocol, so only append.
var refusalCodes = [][]error{
	{ErrUnavailable},
	{ErrPort},
	{ErrFull},
	{ErrNotOwner},
	{ErrBroken},
	{errLoss},
	{ErrCutShort},
	{ErrNotAccepted},
	{ErrNoServerSocket},
	{errForgotten},
	{errEncrypts},
	{errSocketLost},
	{errSocketUnseen},
	{clamp.Bypassed},
	{host.ErrPeerLost},
	{host.ErrTooManyFlows, wire.Overloaded},
	{host.ErrCoflowEnded, wire.CoflowEnded},
	{wire.NotSealed},
	{wire.Denied},
}

// refusalFor is the reason with which this host aborts the claim's flows.
func (cl *claim) refusalFor(why error) string {
	if c := cl.conn; cl.Established && c.isLost(c.State()) {
		why = fmt.Errorf("%w; %w", why, errSocketLost)
	} else if fate := c.service.cutOff[cl.name()]; fate != nil {
		why = fmt.Errorf("%w; %w", why, fate)
	}
	return encodeRefusal(why)
}

func encodeRefusal(why error) string {
	var codes uint64
	for bit, causes := range refusalCodes {
		if slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(why, cause) }) {
			codes |= 1 << bit
		}
	}
	return fmt.Sprintf("%s%x): %v", refusalMark, codes, why)
}

// A refusal is the other host's reason.
type refusal struct {
	codes  uint64
	detail string
}

func (r refusal) Error() string { return r.detail }

func (r refusal) Is(cause error) bool {
	bit := slices.IndexFunc(refusalCodes, func(causes []error) bool { return slices.Contains(causes, cause) })
	return bit >= 0 && r.codes&(1<<bit) != 0
}

// refusalIn returns the other host's refusal, or nil if that is not why a flow ended.
func refusalIn(err error) error {
	_, rest, found := strings.Cut(err.Error(), refusalMark)
	if !found {
		return nil
	}
	digits, detail, _ := strings.Cut(rest, "): ")
	codes, malformed := strconv.ParseUint(digits, 16, 64)
	if malformed != nil {
		return refusal{detail: rest}
	}
	return refusal{codes, detail}
}
