package door

import (
	"context"
	"net"
	"net/http"
	"sync"
)

type passKey struct{}

// Guard has every connection to s come and go by this door.
func (d *Door) Guard(s *http.Server) {
	var passes sync.Map // net.Conn to *Pass
	s.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		pass := d.Enter(conn)
		passes.Store(conn, pass)
		return context.WithValue(ctx, passKey{}, pass)
	}
	s.ConnState = func(conn net.Conn, state http.ConnState) {
		switch state {
		case http.StateClosed:
			pass, _ := passes.LoadAndDelete(conn)
			pass.(*Pass).Leave()
		case http.StateHijacked: // Whoever took the connection must call Leave.
			passes.Delete(conn)
		}
	}
}

// PassOf is the place of the connection that brought a request to a guarded server.
func PassOf(r *http.Request) *Pass { return r.Context().Value(passKey{}).(*Pass) }
