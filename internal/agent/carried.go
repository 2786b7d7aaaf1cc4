package agent

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/rope"
	"github.com/shufflefair/shufflefair/internal/sock"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Less payload than this is not worth a block of a client's memory.
const worthPlacing = 32 << 10

// A carried frame has been read and checked.
type carried struct {
	wire.Message
	payload rope.Rope
	damaged bool // its payload is of no use
}

// A frameReader reads one of a link's connections. It puts large payloads straight into their readers' memory.
type frameReader struct {
	*sock.Conn
	agent *Agent
	peer  coflow.Host
	carried
}

func (r *frameReader) read() error {
	err := r.ReadFrame(r, &r.payload)
	if r.damaged = err == wire.ErrDamaged; r.damaged {
		return nil
	}
	return err
}

// NextRope is called by ReadFrame, once that has the header.
func (r *frameReader) NextRope(dst *rope.Rope, n int) error {
	var arena *rope.Arena
	if a := r.agent; n >= worthPlacing {
		a.mu.Lock()
		if in := a.core.Reading(r.peer, r.Key); in != nil {
			if k, hasPayload := in.Owner.(*sink); hasPayload {
				arena = k.session.conn.Arena()
			}
		}
		a.mu.Unlock()
	}
	return r.NextRopeIn(arena, dst, n)
}
