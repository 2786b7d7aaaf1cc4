package agent

import (
	"context"
	"errors"
	"net"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// A peer is silent once a link with it, or a dial of it, has timed out. It may be cut off, or its packets may stand in a full
// queue, at its host or at this one. Dials lengthen that queue, and end the links of further peers, so they once kept a
// cluster down for minutes after its load had gone. See journal/bugs/in-place/signals-kept-the-network-full.md.
//
// So a silent peer gets one dial at a time, and only so many of them are dialled at once. A dial that is answered makes
// room within a round trip, and so all links are back soon after a cut has healed.

// mostRedials covers a rack that is cut off.
const mostRedials = 48

// noteSilence takes the reason for which a link or its dial has ended, or nil for a link that is up.
func (t *linkTable) noteSilence(peer coflow.Host, why error) {
	if failure, is := errors.AsType[net.Error](why); is && failure.Timeout() {
		t.silent[peer] = true
	} else {
		delete(t.silent, peer)
	}
}

// awaitRedial returns when a peer may be dialled, or ctx has ended. The lock must not be held.
func (t *linkTable) awaitRedial(ctx context.Context, isSilent bool) (dialled func()) {
	if isSilent {
		select {
		case t.redials <- struct{}{}:
			return func() { <-t.redials }
		case <-ctx.Done():
		}
	}
	return func() {}
}
