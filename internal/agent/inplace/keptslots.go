package inplace

import (
	"container/list"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/inplace/clamp"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Programs pool their connections, so one that has been released is often claimed again soon. It keeps its slot for a while,
// and runs free meanwhile. The next claim then finds the two kernels paired, and needs no packets to introduce them.

const (
	slotKeptFor  = 5 * time.Second
	maxKeptSlots = 1024
)

// mayKeepSlot wants a good end of each claim. After any other, the other host may still hold the connection, and would wait for
// credit for as long as this kernel answered its signals.
func (c *connection) mayKeepSlot() bool {
	return c.serial != 0 && !c.hadAbort && c.InBand() && !c.State().Has(clamp.Gone|clamp.Intercepted|clamp.FinSent|clamp.FinSeen)
}

// keptSlots are those of released connections. The zero value has none.
type keptSlots struct {
	byTuple map[clamp.Tuple]*list.Element
	byAge   list.List // of keptSlot, the oldest first
}

type keptSlot struct {
	*clamp.Conn
	until coflow.Time
}

func (k *keptSlots) isEmpty() bool { return k.byAge.Len() == 0 }

func (k *keptSlots) keep(now coflow.Time, conn *clamp.Conn) {
	if k.byTuple == nil {
		k.byTuple = map[clamp.Tuple]*list.Element{}
	}
	if older := k.remove(conn.Tuple); older != nil {
		older.Free()
	}
	k.byTuple[conn.Tuple] = k.byAge.PushBack(keptSlot{conn, now + slotKeptFor})
	k.expire(now)
}

func (k *keptSlots) remove(t clamp.Tuple) *clamp.Conn {
	e := k.byTuple[t]
	if e == nil {
		return nil
	}
	delete(k.byTuple, t)
	return k.byAge.Remove(e).(keptSlot).Conn
}

// take returns the connection with those addresses if it can still be held, or else nil.
func (k *keptSlots) take(t clamp.Tuple) *clamp.Conn {
	conn := k.remove(t)
	if conn == nil {
		return nil
	}
	if _, found := conn.Expected(); !found || conn.Obstacle() != nil {
		conn.Free()
		return nil
	}
	conn.Account(coflow.Egress) // That is no later flow's.
	conn.Account(coflow.Ingress)
	return conn
}

func (k *keptSlots) expire(now coflow.Time) {
	for !k.isEmpty() {
		oldest := k.byAge.Front().Value.(keptSlot)
		if now < oldest.until && k.byAge.Len() <= maxKeptSlots {
			return
		}
		k.remove(oldest.Tuple).Free()
	}
}
