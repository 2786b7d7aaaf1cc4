package tunnel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
)

// A Request asks for an entrance. It lasts as long as the HTTP request that carries it.
type Request struct {
	Ticket string `json:"ticket"`
	Host   string `json:"host"` // the target's: a host's name, its address or its DNS name
	Port   uint16 `json:"port"`
	Listen uint16 `json:"listen,omitempty"` // the local port; 0 for any
	// With Once, a thief who shares the owner's Unix user breaks the owner's connection, and so shows; that was not measured.
	// It is off because most programs connect many times. Turn it on for a port that is opened for one connection. See
	// journal/decisions/tunnels.md.
	Once bool `json:"once,omitempty"` // take one connection and no more
	// AnyUser lets a program of another Unix user connect; that was not measured. It is off because every user of the host can
	// then send at the tenant's expense. Turn it on if the program runs as another user, on a host whose users are all trusted.
	// See journal/decisions/tunnels.md.
	AnyUser bool `json:"any_user,omitempty"` // and not only the user who asks
}

// A Kind is a kind of Event.
type Kind string

// The kinds. Listening comes first. Each Accepted is followed by Finished or Broken, which may come after Closed.
const (
	Listening Kind = "listening"
	Refused   Kind = "refused"
	Accepted  Kind = "accepted"
	Finished  Kind = "finished"
	Broken    Kind = "broken"
	Closed    Kind = "closed"
	Claimed   Kind = "claimed" // only in a pool
)

// An Event is one line of the answer to a Request.
type Event struct {
	Kind Kind   `json:"event"`
	ID   uint64 `json:"id,omitempty"`   // in a pool, the connection's
	Host string `json:"host,omitempty"` // with Listening
	Port int    `json:"port,omitempty"` // with Listening
	// Entrance comes with Listening, and is the cluster's name for this host, which the coflow's seal should name.
	Entrance string `json:"entrance,omitempty"`
	From     string `json:"from,omitempty"`   // the connection's address
	Missed   int64  `json:"missed,omitempty"` // how many of this entrance's events have been dropped so far, since its owner fell behind
	Error
}

const (
	maxRequest   = 16 << 10
	relayTimeout = 3 * time.Second // well over a failover
	// shutGrace is how long events go on after the owner has closed the port by half-closing its request.
	shutGrace = time.Second
)

func (s *Service) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/tunnel", s.serveTunnel)
	mux.HandleFunc("POST /v1/pool", s.servePool)
	mux.Handle("POST /v1/hello", relay(s, s.hello))
	mux.Handle("POST /v1/register", relay(s, s.register))
	mux.Handle("POST /v1/seal", relay(s, s.seal))
	mux.Handle("POST /v1/wait", relay(s, awaitCoflow))
	mux.Handle("POST /v1/cancel", relay(s, cancelCoflow))
	mux.Handle("POST /v1/claim", s.onOwnSocket(s.claim))
	mux.Handle("POST /v1/release", s.onOwnSocket(s.release))
	return negotiating(mux)
}

// ProtocolHeader is compat.Header. A request without it is served in the agent's oldest protocol.
const ProtocolHeader = compat.Header

// negotiating refuses a caller that has no protocol in common with the agent.
func negotiating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		offer := cmp.Or(r.Header.Get(ProtocolHeader), fmt.Sprint(compat.Oldest))
		agreed, err := compat.Agree("the agent", "the caller", compat.ParseRange(offer))
		if err != nil {
			w.Header().Set(ProtocolHeader, compat.Supported().String())
			refuse(w, &Error{BadRequest, err.Error()})
			return
		}
		w.Header().Set(ProtocolHeader, fmt.Sprint(agreed))
		next.ServeHTTP(w, r)
	})
}

func (s *Service) serveTunnel(w http.ResponseWriter, r *http.Request) {
	var request Request
	if err := decode(w, r, &request); err != nil {
		refuse(w, err)
		return
	}
	// From here on the connection is either refused and closed, or counted against its tenant.
	w.Header().Set("Connection", "close")
	connlimit.SlotOf(r).Release()
	caller, _ := netip.ParseAddrPort(r.RemoteAddr)
	owner, err := userOf(caller, s.address.AddrPort())
	if err != nil && !request.AnyUser {
		refuse(w, &Error{BadRequest, err.Error()})
		return
	}
	e, err := s.openEntrance(r.Context(), request, owner)
	if err != nil {
		refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	local := e.port.address()
	graceOver := make(chan struct{})
	defer context.AfterFunc(r.Context(), func() { time.AfterFunc(shutGrace, func() { close(graceOver) }) })()
	for event, more := (Event{Kind: Listening, Host: local.IP.String(), Port: local.Port, Entrance: s.node.Self.Name}), true; more; {
		event.Missed = e.missed.Load()
		if event.Kind == Closed && errors.Is(context.Cause(e.open), context.Canceled) {
			event.Error = Error{} // The owner has asked for it.
		}
		if json.NewEncoder(w).Encode(event) != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case event, more = <-e.events:
		case <-graceOver:
			return
		}
	}
}

func decode(w http.ResponseWriter, r *http.Request, into any) error {
	// The server watches for a caller that hangs up only once the body has been read to its end.
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		return malformed(err)
	} else if len(body) == 0 {
		return nil
	}
	return decodeStrictly(body, into)
}

func decodeStrictly(text []byte, into any) error {
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields() // a misspelt "once" would leave a port open
	if err := strict.Decode(into); err != nil {
		return malformed(err)
	}
	return nil
}

func malformed(err error) error {
	return &Error{BadRequest, "this is not the JSON that docs/tunnels.md describes: " + err.Error()}
}

func refuse(w http.ResponseWriter, err error) {
	e := withCode(err)
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(e.Code.status())
	json.NewEncoder(w).Encode(e)
}

// relay serves a call that goes on to the coordinators with the caller's token, if it gave one. It spares a program
// the cluster's addresses, its certificate and the search for its leader.
func relay[In any](s *Service, call func(context.Context, *client.Client, In) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in In
		if err := decode(w, r, &in); err != nil {
			refuse(w, err)
			return
		}
		var caller *client.Client
		token, given := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer")
		if given {
			caller = s.coordinators.Load().As(strings.TrimSpace(token))
			defer caller.Close()
		} else if r.URL.Path != "/v1/hello" {
			refuse(w, &Error{BadToken, "no token: send the header 'Authorization: Bearer TOKEN'"})
			return
		}
		ctx := context.WithValue(r.Context(), tokenKey{}, strings.TrimSpace(token))
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		out, err := call(ctx, caller, in)
		if err != nil {
			refuse(w, relayed(err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(out)
	})
}

func relayed(err error) error {
	switch {
	case errors.As(err, new(*Error)):
		return err
	case errors.As(err, new(*client.Refusal)):
		return &Error{NotAdmitted, err.Error()}
	case errors.Is(err, client.ErrDenied):
		return &Error{BadToken, "the coordinators refuse the token: " + err.Error()}
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrConflict):
		return &Error{CoflowClosed, err.Error()}
	case errors.Is(err, client.ErrInvalid):
		return &Error{BadRequest, err.Error()}
	}
	return &Error{NoCoordinator, "no leader answers among the coordinators: " + err.Error()}
}

type object = map[string]any

type registration struct {
	Name      string `json:"name"`
	Continues string `json:"continues"`
	IdleMs    uint32 `json:"idle_ms"`
	Caller    uint64 `json:"caller"`
}

// register states this host, since the caller may share its name with programs on others.
func (s *Service) register(ctx context.Context, caller *client.Client, r registration) (any, error) {
	cf, err := caller.TryRegister(ctx, client.Registration{
		Name: r.Name, Continues: r.Continues, IdleTimeout: time.Duration(r.IdleMs) * time.Millisecond,
		Entrances: []string{s.node.Self.Name}, Caller: r.Caller,
	})
	switch {
	case err != nil:
		return nil, err
	case cf.State == client.Cancelled:
		return nil, &Error{Cancelled, fmt.Sprintf("coflow %d was cancelled: %s", cf.ID, cf.Reason)}
	case cf.State.Ended() || cf.Sealed:
		return nil, &Error{CoflowClosed, fmt.Sprintf("coflow %d takes no more tunnels: register under a new name", cf.ID)}
	case cf.State == client.Queued:
		return nil, &Error{NotAdmitted, fmt.Sprintf("coflow %d is queued for admission", cf.ID)}
	}
	return object{"id": cf.ID, "ticket": cf.Ticket}, nil
}

type sealing struct {
	ID    client.ID `json:"id"`
	Hosts []string  `json:"hosts"`
	// AcceptBroken and Received are off by default: client.Seal says why, and when to turn them on.
	AcceptBroken bool   `json:"accept_broken"`
	Received     bool   `json:"received"`
	Caller       uint64 `json:"caller"`
}

// seal adds this host to a list of hosts, so that an empty list does not read as no list, which stands for all hosts.
func (s *Service) seal(ctx context.Context, caller *client.Client, r sealing) (any, error) {
	if r.Hosts != nil {
		r.Hosts = append(r.Hosts, s.node.Self.Name)
	}
	_, err := caller.Seal(ctx, r.ID, client.Seal{Tunnels: true, Hosts: r.Hosts, AcceptBroken: r.AcceptBroken, Received: r.Received, Caller: r.Caller})
	return object{}, err
}

type waiting struct {
	ID client.ID `json:"id"`
}

// awaitCoflow answers when the coflow has ended, or else with its present state in time for relayTimeout.
func awaitCoflow(ctx context.Context, caller *client.Client, r waiting) (any, error) {
	brief, stop := context.WithTimeout(ctx, relayTimeout*2/3)
	defer stop()
	cf, err := caller.Wait(brief, r.ID)
	if cf.State.Ended() {
		return showOutcome(cf), nil
	}
	if brief.Err() != nil {
		cf, err = caller.Get(ctx, r.ID)
	}
	return showOutcome(cf), err
}

type cancellation struct {
	ID     client.ID `json:"id"`
	Name   string    `json:"name"` // for a caller that was never admitted, and so has no ID
	Reason string    `json:"reason"`
}

func cancelCoflow(ctx context.Context, caller *client.Client, r cancellation) (any, error) {
	if r.ID == 0 && r.Name != "" {
		found, err := caller.Find(ctx, "", r.Name)
		if err != nil {
			return nil, err
		}
		r.ID = found.ID
	}
	cf, err := caller.Cancel(ctx, r.ID, r.Reason)
	return showOutcome(cf), err
}

func showOutcome(cf client.Coflow) object {
	return object{
		"state": cf.State, "reason": cf.Reason, "accept_broken": cf.AcceptBroken,
		"service_bytes": cf.Service, "service_is_lower_bound": cf.ServiceIsLowerBound,
	}
}
