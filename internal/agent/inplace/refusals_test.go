package inplace

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

// acrossBusyLink returns the refusal that the other host finds in an abort which the core has cut to 150 bytes.
func acrossBusyLink(why error) error {
	text := fmt.Sprintf("%v by its receiver: %s", host.ErrAborted, encodeRefusal(why))
	return refusalIn(errors.New(text[:min(len(text), 150)]))
}

func TestARefusalKeepsItsCausesBehindTheLongestHostName(t *testing.T) {
	name := strings.Repeat("h", 253)
	for _, causes := range refusalCodes {
		refused := acrossBusyLink(fmt.Errorf("on %s, %w; %w", name, causes[0], errSocketUnseen))
		passedOn := acrossBusyLink(refused)
		for _, other := range slices.Concat(refusalCodes...) {
			want := slices.Contains(causes, other) || errors.Is(causes[0], other) || other == errSocketUnseen
			if errors.Is(refused, other) != want || errors.Is(passedOn, other) != want {
				t.Errorf("in a refusal for %q, finding %q should be %v", causes[0], other, want)
			}
		}
	}
}

func TestARefusalsWordsDecideNothing(t *testing.T) {
	refused := acrossBusyLink(errors.New(errEncrypts.Error()))
	if errors.Is(refused, errEncrypts) || refused.Error() != errEncrypts.Error() {
		t.Errorf("the refusal is %#v, want the words and no code", refused)
	}
	if lost := acrossBusyLink(fmt.Errorf("%w: %w", errLoss, ErrUnread)); errors.Is(lost, ErrUnread) || !errors.Is(lost, ErrBroken) {
		t.Errorf("the other host's loss is %#v, want it broken, and not taken for this host's", lost)
	}
	if other := refusalIn(host.ErrPeerLost); other != nil {
		t.Errorf("an abort with no mark is the refusal %q", other)
	}
}

func TestRefusalsCodesArePinned(t *testing.T) {
	for bit, cause := range []error{
		ErrUnavailable, ErrPort, ErrFull, ErrNotOwner, ErrBroken, errLoss, ErrCutShort, ErrNotAccepted, ErrNoServerSocket, errForgotten,
		errEncrypts, errSocketLost, errSocketUnseen, clamp.Bypassed, host.ErrPeerLost, wire.Overloaded, wire.CoflowEnded, wire.NotSealed, wire.Denied,
	} {
		if !errors.Is(refusalIn(fmt.Errorf("the claim is void (%x): why", 1<<bit)), cause) {
			t.Errorf("bit %d no longer means %q", bit, cause)
		}
	}
}
