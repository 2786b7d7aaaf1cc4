package inplace

import (
	"container/list"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Programs pool their connections, so one that has been released is often claimed again. It keeps its slot for as long as its
// socket lives, and runs free meanwhile. The next claim then finds the two kernels paired, and needs no packets to introduce them.
// A kept slot is in no sweep and has no part of the floor. The agent's lock guards them all.

// roomForKeptSlots is the part of the kernel's table that may be taken while any slot is kept.
const roomForKeptSlots = 24576

// mayKeepSlot wants a good end of each claim. After any other, the other host may still hold the connection, and would wait for
// credit for as long as this kernel answered its signals.
func (c *connection) mayKeepSlot() bool {
	return (c.serial != 0 || c.wasKept) && !c.hadAbort && c.InBand() && !c.State().Has(endsKeeping)
}

const endsKeeping = clamp.Gone | clamp.Intercepted | clamp.FinSent | clamp.FinSeen

// keptSlots are those of released connections. The zero value has none.
type keptSlots struct {
	byTuple  map[clamp.Tuple]*list.Element
	byNumber map[uint32]*clamp.Conn
	byAge    list.List // of *clamp.Conn, the oldest first
}

func (k *keptSlots) isEmpty() bool { return k.byAge.Len() == 0 }

func (k *keptSlots) keep(conn *clamp.Conn) {
	if k.byTuple == nil {
		k.byTuple, k.byNumber = map[clamp.Tuple]*list.Element{}, map[uint32]*clamp.Conn{}
	}
	if older := k.remove(conn.Tuple); older != nil {
		older.Free()
	}
	k.byTuple[conn.Tuple], k.byNumber[conn.Number] = k.byAge.PushBack(conn), conn
}

// makeRoom frees the oldest, so that none costs a claim its slot.
func (k *keptSlots) makeRoom(otherSlots int) {
	for !k.isEmpty() && k.byAge.Len()+otherSlots > roomForKeptSlots {
		k.remove(k.byAge.Front().Value.(*clamp.Conn).Tuple).Free()
	}
}

func (k *keptSlots) remove(t clamp.Tuple) *clamp.Conn {
	e := k.byTuple[t]
	if e == nil {
		return nil
	}
	conn := k.byAge.Remove(e).(*clamp.Conn)
	delete(k.byTuple, t)
	delete(k.byNumber, conn.Number)
	conn.Account(coflow.Egress) // That is no later flow's.
	conn.Account(coflow.Ingress)
	return conn
}

// take returns the connection with those addresses if it can still be held, or else nil.
func (k *keptSlots) take(t clamp.Tuple) *clamp.Conn {
	conn := k.remove(t)
	if conn == nil {
		return nil
	}
	if _, found := conn.Expected(); !found || conn.Obstacle() != nil || conn.State().Has(clamp.Gone) {
		conn.Free()
		return nil
	}
	return conn
}

// revive watches a kept slot again.
func (s *Service) revive(conn *clamp.Conn) { s.watch(s.kept.remove(conn.Tuple)).wasKept = true }

// noticeKept follows a change to a slot, which may be a kept one.
func (s *Service) noticeKept(number uint32) {
	conn := s.kept.byNumber[number]
	if conn == nil {
		return
	}
	if _, _, isLabelled := conn.NewLabel(); isLabelled {
		s.revive(conn)
	} else if conn.State().Has(endsKeeping) {
		s.kept.remove(conn.Tuple).Free()
	}
}
