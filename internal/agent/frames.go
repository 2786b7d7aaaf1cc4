package agent

import (
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

// minDirectPayload is the least payload that is worth a block of a client's shared memory.
const minDirectPayload = 32 << 10

// A peerFrame is a frame from another agent that has been read and checked.
type peerFrame struct {
	wire.Message
	payload bufchain.Chain
	damaged bool // its payload failed the checksum
}

// A frameReader reads one of a link's connections. It puts large payloads straight into their readers' memory.
type frameReader struct {
	*sock.Conn
	owner linkOwner
	peer  coflow.Host
	peerFrame
}

func (r *frameReader) read() error {
	err := r.ReadFrame(r, &r.payload)
	r.damaged = err == wire.ErrDamaged
	if r.damaged {
		return nil
	}
	return err
}

// NextChain reads the payload of the frame whose header ReadFrame has just decoded.
func (r *frameReader) NextChain(dst *bufchain.Chain, n int) error {
	var arena *bufchain.Arena
	if n >= minDirectPayload {
		arena = r.owner.arenaOf(r.peer, r.Key)
	}
	return r.NextChainIn(arena, dst, n)
}

// arenaOf returns the memory that a flow's reader shares with the agent, or nil.
func (a *Agent) arenaOf(peer coflow.Host, key coflow.FlowKey) *bufchain.Arena {
	a.mu.Lock()
	defer a.mu.Unlock()
	if in := a.core.Receiver.Reading(peer, key); in != nil {
		if k, hasPayload := in.Owner.(*sink); hasPayload {
			return k.session.conn.Arena()
		}
	}
	return nil
}
