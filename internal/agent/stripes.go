package agent

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/handshake"
	"github.com/shufflefair/shufflefair/internal/agent/outbox"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// One connection is written by one thread and read by one, which cannot fill a fast port, least of all through TLS. So a
// busy link gets stripes: further connections, which take its large frames in turn. Each such frame leaves a wire.Detour
// in its place on the link's own connection, so the link is still one ordered stream, and it breaks as a whole.
const (
	stripeCount     = 4
	largeFrame      = 64 << 10 // the least payload that goes on a stripe
	stripeAfter     = 32 << 20 // bytes in large frames, after which a link dials its stripes
	maxStripedLinks = 64
	stripedLinkLife = 10 * time.Second // after its last large frame, if it falls idle
)

// stripes are a link's further connections.
type stripes struct {
	outlets []*outbox.Outlet

	// These fields are the sender's.
	striped     bool // the stripes have been dialled
	largeBytes  int  // sent in large frames
	lastLargeAt coflow.Time
	turn        int // the stripe that took the last large frame

	// This field is the receiver's. Each stripe's next frame waits here for its Detour.
	arrived [stripeCount]chan peerFrame
}

// route returns where the frame with p.payload goes. If that is a stripe, it says so on the link.
func (p *peerLinks) route(l *link) *outbox.Outlet {
	if p.payload.Len() < largeFrame {
		return &l.outlet
	}
	l.largeBytes += p.payload.Len()
	l.lastLargeAt = p.now
	if l.largeBytes >= stripeAfter && p.tryStripe(l) {
		p.running.Go(func() { p.dialStripes(l) })
	}
	if len(l.outlets) == 0 {
		return &l.outlet
	}
	l.turn = (l.turn + 1) % len(l.outlets)
	p.frame = (&wire.Message{Kind: wire.Detour, Protocol: l.protocol, Offset: coflow.Bytes(l.turn)}).AppendFrame(p.frame[:0], nil)
	p.queue(&l.outlet, nil)
	return l.outlets[l.turn]
}

// dialStripes dials a link's stripes. The link does without those that fail.
func (p *peerLinks) dialStripes(l *link) {
	for stripe := range stripeCount {
		conn, err := p.dialStripe(l.peer, handshake.Header{Link: l.id, Stripe: uint8(1 + stripe)})
		if err != nil {
			return
		}
		p.lock()
		p.addStripe(l, conn, nil)
		p.unlock()
	}
}

// addStripe takes over conn. On the sender's side arrived is nil, and conn is read only to notice when it closes.
func (p *peerLinks) addStripe(l *link, conn *sock.Conn, arrived chan peerFrame) {
	l.outlets = append(l.outlets, &outbox.Outlet{Conn: conn})
	p.running.Go(func() {
		f := &frameReader{Conn: conn, owner: p.owner, peer: l.peer}
		p.serve(l, conn, func() error {
			for {
				if err := f.read(); err != nil {
					return err
				}
				select {
				case arrived <- f.peerFrame:
					f.peerFrame = peerFrame{}
				case <-l.ctx.Done():
					return l.ctx.Err()
				}
			}
		})
		f.payload.Reset() // A block of a client's shared memory is reused only once it has been released.
		select {
		case left := <-arrived:
			left.payload.Reset()
		default:
		}
	})
}

// followDetour replaces a Detour with the frame that it stands for.
func (l *link) followDetour(f *peerFrame) error {
	if f.Offset >= stripeCount {
		return fmt.Errorf("%w: there is no stripe %d", wire.ErrMalformed, f.Offset)
	}
	l.conn.BeforeRead() // since this may block, as a read would
	select {
	case *f = <-l.arrived[f.Offset]:
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	if f.Kind != wire.Data {
		return fmt.Errorf("%w: a stripe carried more than data", wire.ErrMalformed)
	}
	return nil
}
