package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
)

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/tunnel", s.serveTunnel)
	mux.HandleFunc("POST /v1/pool", s.servePool)
	mux.Handle("POST /v1/hello", relay(s, s.hello))
	mux.Handle("POST /v1/register", relay(s, s.register))
	mux.Handle("POST /v1/seal", relay(s, s.seal))
	mux.Handle("POST /v1/wait", relay(s, s.awaitCoflow))
	mux.Handle("POST /v1/cancel", relay(s, s.cancelCoflow))
	mux.Handle("POST /v1/claim", s.onOwnSocket(s.Tunnels.Claim))
	mux.Handle("POST /v1/release", s.onOwnSocket(s.Tunnels.Release))
	return forThisNetwork(negotiating(mux))
}

// negotiating refuses a caller that has no protocol in common with the agent.
func negotiating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		offer := cmp.Or(r.Header.Get(tunnel.ProtocolHeader), fmt.Sprint(compat.OldestCaller))
		agreed, err := compat.Callers().Agree("the agent", "the caller", compat.ParseRange(offer))
		if err != nil {
			w.Header().Set(tunnel.ProtocolHeader, compat.Callers().String())
			refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: err.Error()})
			return
		}
		w.Header().Set(tunnel.ProtocolHeader, fmt.Sprint(agreed))
		next.ServeHTTP(w, r)
	})
}

// errOldBlock refuses blocks that would give the receivers' word for any server's end. Connectors never ask for Direct.
var errOldBlock = &tunnel.Error{Code: tunnel.BadRequest, Message: "this block is of an earlier release, which trusts a server's end: upgrade the shufflefair package"}

func (s *Server) serveTunnel(w http.ResponseWriter, r *http.Request) {
	var request tunnel.Request
	if err := decode(w, r, &request); err != nil {
		refuse(w, err)
		return
	}
	if offer := r.Header.Get(tunnel.ProtocolHeader); request.Direct && offer != "" && compat.ParseRange(offer).Newest < compat.Newest {
		refuse(w, errOldBlock)
		return
	}
	request.DespiteDrain = r.URL.Query().Get(tunnel.DespiteDrainQuery) == "true"
	// From here on the connection is either refused and closed, or counted against its tenant.
	w.Header().Set("Connection", "close")
	connlimit.SlotOf(r).Release()
	owner, err := s.claimantOf(r)
	if err != nil && !request.AnyUser {
		refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: err.Error()})
		return
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	tell := func(event tunnel.Event) bool {
		return json.NewEncoder(w).Encode(event) == nil && http.NewResponseController(w).Flush() == nil
	}
	switch {
	case s.Tunnels.ServeDirect(r.Context(), request, owner, tell):
		return
	case owner.Pod != nil:
		err = tunnel.ErrInPod
	default:
		err = s.Tunnels.ServeEntrance(r.Context(), request, owner.User, tell)
	}
	if err != nil {
		refuse(w, err)
	}
}

func (s *Server) servePool(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") != tunnel.PoolProtocol {
		refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: "send the header 'Upgrade: " + tunnel.PoolProtocol + "', as docs/reference/agent-api.md describes"})
		return
	}
	if _, bySocket := socketCallerOf(r.Context()); bySocket { // Only TCP tells how many orders are still on their way.
		refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: "a pool needs TCP: check whose the port is, and open it at " + s.address.String()})
		return
	}
	owner, err := s.claimantOf(r)
	if err != nil {
		refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: err.Error()})
		return
	}
	control, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	control.SetDeadline(time.Time{})
	io.WriteString(control, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+tunnel.PoolProtocol+"\r\n\r\n")
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	s.Tunnels.ServePool(tcpOf(control), early, owner, connlimit.SlotOf(r))
}

// onOwnSocket serves a call that needs to know which user makes it.
func (s *Server) onOwnSocket(call func(context.Context, tunnel.Claim, tunnel.Claimant) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var c tunnel.Claim
		err := decode(w, r, &c)
		if err == nil && (!c.Local.IsValid() || !c.Remote.IsValid()) {
			err = &tunnel.Error{Code: tunnel.BadRequest, Message: `name the connection by "local" and "remote", such as "10.0.1.1:50712"`}
		}
		if err != nil {
			refuse(w, err)
			return
		}
		who, err := s.claimantOf(r)
		if err != nil {
			refuse(w, &tunnel.Error{Code: tunnel.BadRequest, Message: err.Error()})
			return
		}
		err = call(r.Context(), c, who)
		if err != nil {
			refuse(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(object{})
	})
}

func decode(w http.ResponseWriter, r *http.Request, into any) error {
	// The server watches for a caller that hangs up only once the body has been read to its end.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, tunnel.MaxRequest))
	if err != nil {
		return &tunnel.Error{Code: tunnel.BadRequest, Message: "cannot read the request: " + err.Error()}
	} else if len(body) == 0 {
		return nil
	}
	return tunnel.Decode(body, into)
}

func refuse(w http.ResponseWriter, err error) { refuseWithName(w, err, "") }

func refuseWithName(w http.ResponseWriter, err error, name string) {
	e := tunnel.WithCode(err)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusOf(e.Code))
	json.NewEncoder(w).Encode(struct {
		*tunnel.Error
		Name string `json:"name,omitempty"`
	}{e, name})
}

func statusOf(c tunnel.Code) int {
	switch c {
	case tunnel.BadToken, tunnel.WrongUser:
		return http.StatusForbidden
	case tunnel.CoflowClosed, tunnel.Cancelled:
		return http.StatusConflict
	case tunnel.NoCoordinator, tunnel.NotAdmitted, tunnel.AgentFull:
		return http.StatusServiceUnavailable
	}
	return http.StatusBadRequest
}
