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
// So a silent peer gets one dial at a time. If most peers are silent, the fault may be this host's, and only so many of them
// are dialled at once. The others wait until a dial ends, or until they have dialled this host themselves.

// mostRedials covers a rack that is cut off.
const mostRedials = 48

// noteSilence takes the reason for which a link or its dial has ended, or nil for a link that is up.
func (t *linkTable) noteSilence(peer coflow.Host, why error) {
	failure, isNetworks := errors.AsType[net.Error](why)
	switch heard, isSilent := t.silent[peer], isNetworks && failure.Timeout(); {
	case isSilent && heard == nil:
		t.silent[peer] = make(chan struct{})
	case !isSilent && heard != nil:
		close(heard)
		delete(t.silent, peer)
	}
}

// awaitRedial returns when a peer may be dialled, or ctx has ended. The lock must not be held.
func (p *peerLinks) awaitRedial(ctx context.Context, peer coflow.Host) (isSilent bool, dialled func()) {
	p.mu.Lock()
	heard, linksUp := p.silent[peer], p.counts.LinksOpened-p.counts.LinksClosed
	mostAreSilent := 2*uint64(len(p.silent)) > linksUp // A peer has a link each way.
	p.mu.Unlock()
	if heard != nil && mostAreSilent {
		select {
		case p.redials <- struct{}{}:
			return true, func() { <-p.redials }
		case <-heard:
			return false, func() {}
		case <-ctx.Done():
		}
	}
	return heard != nil, func() {}
}
