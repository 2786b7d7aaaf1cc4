package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/budget"
	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/registry"
	"github.com/shufflefair/shufflefair/internal/shuttle"
	"github.com/shufflefair/shufflefair/internal/trust"
	"github.com/shufflefair/shufflefair/internal/web"
	"github.com/shufflefair/shufflefair/internal/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	maxHeaders  = 16 << 10
	maxStreams  = 8192 // on one connection; most are waits
	readTimeout = 10 * time.Second
	// electionPatience is how long a call is held while there is no leader, which covers an ordinary failover.
	electionPatience = time.Second
	// maxHeld bounds those calls. They all go on at the moment when a new leader can least afford it.
	maxHeld = 2048
	// forwardedFor names the client of a call that another member has passed on.
	forwardedFor = "Shufflefair-Forwarded-For"
)

// A front is the HTTP server of the API. It finds out who calls, and whether this member or the leader should answer.
type front struct {
	*Coordinator
	mux      *http.ServeMux
	door     *door.Door
	errors   *connect.ErrorWriter
	callers  callers
	requests *budget.Pool // that handlers are answering
	bodies   *budget.Pool // bytes of those, and of express calls
	frames   *budget.Pool // bytes of long frames in the Go client's framing
	passes   sync.Map     // net.Conn to *door.Pass
}

// A call is what the front has found out about a request.
type call struct {
	by          registry.Caller
	from        string
	term        *term           // nil if a member that does not lead answers
	token       trust.TokenHash // only where the handler has to check it
	provisional bool            // a registration may be answered before it is durable
}

type (
	callKey struct{}
	passKey struct{}
)

func callOf(ctx context.Context) call { return ctx.Value(callKey{}).(call) }

func newFront(c *Coordinator) *front {
	f := &front{Coordinator: c, mux: http.NewServeMux(), door: door.New(c.log), errors: connect.NewErrorWriter()}
	f.requests = budget.NewPool(0, 0)
	f.bodies = budget.NewPool(maxBodies, 2*apiv1.MaxRequest)
	f.frames = budget.NewPool(maxBodies, 2*apiv1.MaxRequest)
	f.resize(len(c.node.Hosts))
	options := []connect.HandlerOption{
		connect.WithReadMaxBytes(apiv1.MaxRequest),
		connect.WithCompressMinBytes(16 << 10),
		connect.WithCodec(strictJSON("json")),
		connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(f.translating), connect.UnaryInterceptorFunc(charging)),
	}
	noLeader := http.HandlerFunc(f.noLeader)
	path, coflows := apiv1.NewCoflowServiceHandler(coflowService{c}, options...)
	f.mux.Handle(path, f.atLeader(coflows, noLeader))
	// It tells nothing secret, and a member that is behind may not know the token.
	f.mux.Handle(apiv1.CoflowServiceWatchLeaderProcedure, coflows)
	path, admin := apiv1.NewAdminServiceHandler(adminService{c}, options...)
	f.mux.Handle(path, f.atLeader(f.adminsOnly(admin), noLeader))
	f.mux.Handle(apiv1.AdminServiceGetStatusProcedure, f.atLeader(admin, f.here(admin)))
	f.mux.HandleFunc(apiv1.AdminServiceGetMemberProcedure, func(w http.ResponseWriter, r *http.Request) {
		if forwarded(r) { // this call never is, so it is a member's own
			admin.ServeHTTP(w, r)
		} else {
			f.here(admin).ServeHTTP(w, r)
		}
	})
	path, membership := apiv1.NewMembershipServiceHandler(membershipService{adminService{c}}, options...)
	f.mux.Handle(path, f.atLeader(f.adminsOnly(membership), noLeader))
	path, enrolment := apiv1.NewEnrolmentServiceHandler(enrolmentService{adminService{c}}, options...)
	unchecked := func(w http.ResponseWriter, r *http.Request, t *term) {
		c := call{from: origin(r), term: t, token: trust.HashToken(tokenOf(r))}
		enrolment.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, c)))
	}
	f.mux.Handle(path, f.atLeader(f.adminsOnly(enrolment), noLeader))
	f.mux.Handle(apiv1.EnrolmentServiceJoinProcedure, f.route(unchecked, noLeader))
	f.mux.Handle(apiv1.EnrolmentServiceRenewProcedure, f.route(unchecked, noLeader))
	path, insight := apiv1.NewInsightServiceHandler(insightService{c}, options...)
	f.mux.Handle(path, f.atLeader(insight, noLeader))
	f.mux.Handle(apiv1.InsightServiceGetOverviewProcedure, f.atLeader(insight, f.here(insight)))
	f.mux.Handle("/debug/pprof/", f.here(f.adminsOnly(web.Profiles())))
	web.Mount(f.mux)
	return f
}

func (f *front) serve(clients, members net.Listener) {
	forClients, forMembers := f.newServer(), f.newServer()
	// These bound what a connection holds before any handler sees it. The members' few connections carry many clients' calls.
	forClients.HTTP2.MaxReadFrameSize = 16 << 10
	forClients.HTTP2.MaxReceiveBufferPerConnection = 128 << 10
	forClients.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		pass := f.door.Enter(conn.(*tls.Conn).NetConn())
		f.passes.Store(conn, pass)
		return context.WithValue(ctx, passKey{}, pass)
	}
	forClients.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			if p, found := f.passes.LoadAndDelete(conn); found {
				pass := p.(*door.Pass)
				if pass.Leave(); pass.Loitered(readTimeout) && f.ctx.Err() == nil {
					f.door.Refuse("dropped a connection that never showed a token", conn.RemoteAddr().String(), nil)
				}
			}
		}
	}
	security := f.node.Trust.APITLS()
	security.NextProtos = append(security.NextProtos, shuttle.Protocol)
	forClients.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){shuttle.Protocol: f.serveShuttle}
	run := func(s *http.Server, l net.Listener) {
		if err := s.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			f.stop(fmt.Errorf("serving the API: %w", err))
		}
	}
	f.running.Go(func() { run(forClients, tls.NewListener(clients, security)) })
	f.running.Go(func() { run(forMembers, members) })
	<-f.ctx.Done()
	_, _ = forClients.Close(), forMembers.Close()
}

func (f *front) serveShuttle(s *http.Server, conn *tls.Conn, h http.Handler) {
	ctx := h.(interface{ BaseContext() context.Context }).BaseContext() // the one from ConnContext, as HTTP/2 gets it
	pass := ctx.Value(passKey{}).(*door.Pass)
	limits := shuttle.Limits{MaxFrame: apiv1.MaxRequest + maxHeaders, Claim: func() budget.Claim { return f.frames.Claim(pass.Caller()) }}
	if err := shuttle.Serve(ctx, conn, f.express(pass, conn.RemoteAddr().String()), s.Handler, limits); errors.Is(err, wire.ErrMalformed) {
		f.door.Refuse("dropped a connection to the API", conn.RemoteAddr().String(), err)
	}
}

func (f *front) newServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	return &http.Server{
		Protocols:      &protocols,
		Handler:        http.HandlerFunc(f.bound),
		ReadTimeout:    readTimeout,
		WriteTimeout:   maxWait + time.Minute,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: maxHeaders,
		HTTP2:          &http.HTTP2Config{MaxConcurrentStreams: maxStreams, SendPingTimeout: time.Minute, WriteByteTimeout: readTimeout},
		ErrorLog:       log.New(serverLog{f.door}, "", 0),
	}
}

// A serverLog takes package http's complaints, which are about clients: failed handshakes and broken frames.
type serverLog struct{ door *door.Door }

func (l serverLog) Write(line []byte) (int, error) {
	l.door.Refuse("dropped a connection to the API", "", errors.New(strings.TrimSpace(string(line))))
	return len(line), nil
}

// forwarded reports whether the request came in on the members' port.
func forwarded(r *http.Request) bool { return r.Context().Value(passKey{}) == nil }

func origin(r *http.Request) string {
	if forwarded(r) {
		return r.Header.Get(forwardedFor)
	}
	return r.RemoteAddr
}

var (
	errNoToken  = errors.New(`no token: send the header "Authorization: Bearer TOKEN", or give the CLI --token-file`)
	errBadToken = errors.New("the token is unknown or has been revoked: ask an administrator for a new one")
)

func tokenOf(r *http.Request) string { return bearerToken(r.Header.Get("Authorization")) }

func bearerToken(authorization string) string {
	return strings.TrimSpace(strings.TrimPrefix(authorization, "Bearer"))
}

// atLeader has the leader answer callers with a token.
func (f *front) atLeader(h, otherwise http.Handler) http.Handler {
	return f.route(func(w http.ResponseWriter, r *http.Request, t *term) { f.answer(w, r, h, t) }, otherwise)
}

// route takes a request to the leader. If none appears in time, it leaves the request to otherwise.
func (f *front) route(leading func(http.ResponseWriter, *http.Request, *term), otherwise http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch t, leader, changed := f.awaitLeader(r); {
		case t != nil:
			leading(w, r, t)
		case leader != "":
			f.forward(w, r, leader, changed)
		default:
			otherwise.ServeHTTP(w, r)
		}
	})
}

// awaitLeader returns this member's term, or else the address to forward to and a channel that ends its use, or neither.
func (f *front) awaitLeader(r *http.Request) (*term, string, <-chan struct{}) {
	var patience <-chan time.Time
	for {
		office := f.office.Load()
		if office.term != nil {
			return office.term, "", nil
		}
		leader, changed := f.replica.Leader()
		if leader.Name != "" && leader.Name != f.node.Self.Name && !forwarded(r) {
			return nil, leader.Address, changed
		}
		if patience == nil {
			leave, entered := f.callers.enter(activity{kind: held}, maxHeld)
			if !entered {
				return nil, "", nil
			}
			defer leave()
			patience = time.After(electionPatience)
		}
		select {
		case <-office.replaced:
		case <-changed:
		case <-patience:
			return nil, "", nil
		case <-r.Context().Done():
			return nil, "", nil
		}
	}
}

func (f *front) answer(w http.ResponseWriter, r *http.Request, h http.Handler, t *term) {
	by, err := f.authenticate(tokenOf(r))
	if err != nil {
		by, err = f.authenticateAfresh(r.Context(), tokenOf(r), err)
	}
	if err != nil {
		f.fail(w, r, err)
		return
	}
	h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, call{by: by, from: origin(r), term: t})))
}

// here has this member answer. Until it has applied any of the log it has nothing to show but its own health, and
// an administrator's token from the configuration file will do.
func (f *front) here(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		by, err := f.authenticate(tokenOf(r))
		if err != nil && f.Setup().Revision == 0 {
			if !slices.Contains(f.node.AdminTokens, trust.HashToken(tokenOf(r))) {
				f.noLeader(w, r)
				return
			}
			by, err = registry.Caller{Admin: true}, nil
		}
		if err != nil {
			f.fail(w, r, err)
			return
		}
		h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, call{by: by, from: origin(r)})))
	})
}

func (f *front) adminsOnly(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !callOf(r.Context()).by.Admin {
			f.fail(w, r, connect.NewError(connect.CodePermissionDenied, errors.New("this takes an administrator's token")))
			return
		}
		h.ServeHTTP(w, r)
	})
}

// forward passes a request on as it is, whatever its protocol, and gives up when the leader changes.
func (f *front) forward(w http.ResponseWriter, r *http.Request, leader string, changed <-chan struct{}) {
	f.counts.forwarded.Add(1)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	proxy := httputil.ReverseProxy{
		Transport: f.members,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "https", leader
			p.Out.Header.Set(forwardedFor, r.RemoteAddr)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if errors.As(err, new(*http.MaxBytesError)) {
				f.fail(w, r, errTooLong)
			} else {
				f.fail(w, r, unavailable(fmt.Errorf("lost the leader (%v)", err)))
			}
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

func (f *front) noLeader(w http.ResponseWriter, r *http.Request) {
	f.fail(w, r, unavailable(fmt.Errorf("coordinator %s knows of no leader, which takes a majority of the members", f.node.Self.Name)))
}

func (f *front) fail(w http.ResponseWriter, r *http.Request, err error) {
	_ = f.errors.Write(w, r, f.translate(err, origin(r))) // the client may be gone
}
