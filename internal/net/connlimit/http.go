package connlimit

import (
	"context"
	"net"
	"net/http"
	"sync"
)

type slotKey struct{}

// Guard applies the limiter to every connection of an HTTP server.
func (l *Limiter) Guard(s *http.Server) {
	GuardWith(s, func(conn net.Conn) *Slot { return l.Admit(conn) })
}

// GuardWith is like Guard, for a server that knows its callers by more than their addresses.
func GuardWith(s *http.Server, admit func(net.Conn) *Slot) {
	var slots sync.Map // net.Conn to *Slot
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		slot := admit(conn)
		slots.Store(conn, slot)
		return context.WithValue(ctx, slotKey{}, slot)
	}
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateClosed:
			slot, _ := slots.LoadAndDelete(conn)
			slot.(*Slot).Release()
		case http.StateHijacked: // Whoever took the connection must call Release.
			slots.Delete(conn)
		}
	}
}

// SlotOf returns the slot of the connection that brought a request to a guarded server.
func SlotOf(r *http.Request) *Slot { return r.Context().Value(slotKey{}).(*Slot) }
