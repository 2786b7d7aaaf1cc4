package agent

import (
	"fmt"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// One connection is written by one thread and read by one, which cannot fill a fast port, least of all through TLS. So a
// link that carries much gets lanes: more connections, which take its large frames in turn. Each such frame leaves a
// Detour in its place, so the link is still one ordered stream, and it breaks as a whole.
const (
	laneCount    = 4
	largeFrame   = 64 << 10
	widenAfter   = 32 << 20 // in large frames
	maxWideLinks = 64
	wideLinkLife = 10 * time.Second // after its last large frame, if it falls idle
)

type lanes struct {
	outlets []*outlet

	// The sender's.
	wide    bool // it has dialled them
	bulk    int  // bytes in large frames
	bulkyAt coflow.Time
	turn    int

	// The receiver's.
	arrived [laneCount]chan carried
}

// route returns where the frame with a.payload goes. If that is a lane, it says so on the link.
func (a *Agent) route(l *link) *outlet {
	if a.payload.Len() < largeFrame {
		return &l.outlet
	}
	l.bulk, l.bulkyAt = l.bulk+a.payload.Len(), a.now
	if !l.wide && l.bulk >= widenAfter && a.wideLinks < maxWideLinks {
		l.wide = true
		a.wideLinks++
		a.running.Go(func() { a.widen(l) })
	}
	if len(l.outlets) == 0 {
		return &l.outlet
	}
	l.turn = (l.turn + 1) % len(l.outlets)
	a.frame = (&wire.Message{Kind: wire.Detour, Offset: coflow.Bytes(l.turn)}).AppendFrame(a.frame[:0], nil)
	a.queue(&l.outlet, nil)
	return l.outlets[l.turn]
}

// widen dials a link's lanes. The link does without those that fail.
func (a *Agent) widen(l *link) {
	for lane := range laneCount {
		conn, err := a.call(l.peer, purpose{Link: l.id, Lane: uint8(1 + lane)})
		if err != nil {
			return
		}
		a.enter()
		a.addLane(l, conn, nil)
		a.leave()
	}
}

// addLane takes over conn. On the sender's side arrived is nil, and it is read only to learn of its end.
func (a *Agent) addLane(l *link, conn *sock.Conn, arrived chan carried) {
	l.outlets = append(l.outlets, &outlet{conn: conn})
	a.running.Go(func() {
		f := &frameReader{Conn: conn, agent: a, peer: l.peer}
		a.serve(l, conn, func() error {
			for {
				if err := f.read(); err != nil {
					return err
				}
				select {
				case arrived <- f.carried:
					f.carried = carried{}
				case <-l.ctx.Done():
					return l.ctx.Err()
				}
			}
		})
		f.payload.Reset() // a client's blocks come back only if they are dropped
		select {
		case left := <-arrived:
			left.payload.Reset()
		default:
		}
	})
}

// follow replaces a Detour with the frame that it stands for.
func (l *link) follow(f *carried) error {
	if f.Offset >= laneCount {
		return fmt.Errorf("%w: there is no lane %d", wire.ErrMalformed, f.Offset)
	}
	l.conn.BeforeRead() // since this may block, as a read would
	select {
	case *f = <-l.arrived[f.Offset]:
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	if f.Kind != wire.Data {
		return fmt.Errorf("%w: a lane carried more than data", wire.ErrMalformed)
	}
	return nil
}
