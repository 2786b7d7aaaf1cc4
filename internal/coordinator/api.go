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
	"runtime"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/web"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/home"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	maxHeaders  = 16 << 10
	maxStreams  = 8192 // Most streams of a connection are waits.
	readTimeout = 10 * time.Second
	// electionTimeout is how long a call is held while there is no leader, which covers an ordinary failover.
	electionTimeout = time.Second
	// maxHeld bounds the calls that are held while there is no leader. All of them reach the new leader at once, when
	// it is busiest.
	maxHeld = 2048
	// heldReserve is how many more each tenant may have held, so that a flood gets no other's call turned away.
	heldReserve = 64
	// handshakesPerThread, in a second on each of the API's and the members' ports, take about a quarter of its time.
	handshakesPerThread = 500

	// forwardedFor names the client of a call that another member has passed on.
	forwardedFor = "Shufflefair-Forwarded-For"
)

// An apiServer is the HTTP server of the API. It authenticates each caller, and answers or forwards to the leader.
type apiServer struct {
	*Coordinator
	mux      *http.ServeMux
	limiter  *connlimit.Limiter
	errors   *connect.ErrorWriter
	callers  callers
	requests *budget.Pool // requests that handlers are answering
	refusals *budget.Pool // requests beyond those, until their refusals have left
	bodies   *budget.Pool // bytes of those requests, and of calls on the fast path
	frames   *budget.Pool // bytes of long frames of package rpc
	slots    sync.Map     // net.Conn to *connlimit.Slot
	readers  sync.Map     // from a caller to its rpc.Turns
	logged   loggedSetup

	strangersBodies *budget.Pool // instead of bodies, for callers with no known token
	renewals        *budget.Pool // renewals in progress, by address

	pacing        chan struct{} // held by the stranger whose call is next
	strangersPace clock.Pacer
}

// A call is what the server has found out about a request.
type call struct {
	by         registry.Caller
	from       string
	term       *term           // nil if a member that does not lead answers
	token      trust.TokenHash // the caller's. Join checks it itself.
	secret     string          // the token itself, if it has been accepted
	pass       string          // in an agent's own call, what stands in the token's place
	generation *uint64         // of an administrator's call, if it carries one
	id         uint64          // shared by all copies of an administrator's call, or 0
	news       *home.News      // if set, takes what the commit of a registration says to its home
	witnesses  []coflow.Host   // in a seal that a home has handed over, as in registry.Seal
}

type (
	callKey struct{}
	slotKey struct{}
)

func callOf(ctx context.Context) call { return ctx.Value(callKey{}).(call) }

func newAPIServer(c *Coordinator) *apiServer {
	a := &apiServer{Coordinator: c, mux: http.NewServeMux(), limiter: connlimit.New(c.log), errors: connect.NewErrorWriter()}
	a.requests = budget.NewPool(0, 0)
	a.refusals = budget.NewPool(8192, 256)
	a.bodies = budget.NewPool(maxBodies, 2*apiv1.MaxRequest)
	a.strangersBodies = budget.NewPool(maxStrangersBodies, 2*apiv1.MaxRequest)
	a.frames = budget.NewPool(maxBodies, 2*apiv1.MaxRequest)
	a.renewals = budget.NewPool(0, maxRenewals)
	a.pacing = make(chan struct{}, 1)
	a.strangersPace = clock.Pacer{Gap: strangersGap / time.Duration(runtime.GOMAXPROCS(0)), Burst: strangersBurst}
	a.resize(len(c.node.Hosts))
	options := []connect.HandlerOption{
		connect.WithReadMaxBytes(apiv1.MaxRequest),
		connect.WithCompressMinBytes(16 << 10),
		connect.WithCodec(strictJSON("json")),
		connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(a.translating), connect.UnaryInterceptorFunc(charging)),
	}
	noLeader := http.HandlerFunc(a.noLeader)
	path, coflows := apiv1.NewCoflowServiceHandler(coflowService{c}, options...)
	a.mux.Handle(path, a.atLeader(coflows, noLeader))
	// WatchLeader needs no token. It tells nothing secret, and a member that is behind may not know the caller's token.
	a.mux.Handle(apiv1.CoflowServiceWatchLeaderProcedure, coflows)
	withPass := a.route(func(w http.ResponseWriter, r *http.Request, t *term) {
		coflows.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, call{from: origin(r), term: t, pass: tokenOf(r)})))
	}, noLeader)
	a.mux.Handle(apiv1.CoflowServiceHandOverProcedure, withPass)
	path, admin := apiv1.NewAdminServiceHandler(adminService{c}, options...)
	a.mux.Handle(path, a.atLeader(a.adminsOnly(admin), noLeader))
	a.mux.Handle(apiv1.AdminServiceGetStatusProcedure, a.atLeader(admin, a.here(admin)))
	a.mux.HandleFunc(apiv1.AdminServiceGetMemberProcedure, func(w http.ResponseWriter, r *http.Request) {
		if forwarded(r) { // GetMember is never forwarded, so this call is another member's own.
			admin.ServeHTTP(w, r)
		} else {
			a.here(admin).ServeHTTP(w, r)
		}
	})
	path, membership := apiv1.NewMembershipServiceHandler(membershipService{adminService{c}}, options...)
	a.mux.Handle(path, a.atLeader(a.adminsOnly(membership), noLeader))
	path, enrolment := apiv1.NewEnrolmentServiceHandler(enrolmentService{adminService{c}}, options...)
	unchecked := func(w http.ResponseWriter, r *http.Request, t *term) {
		c := call{from: origin(r), term: t, token: trust.HashToken(tokenOf(r))}
		enrolment.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, c)))
	}
	a.mux.Handle(path, a.atLeader(a.adminsOnly(enrolment), noLeader))
	a.mux.Handle(apiv1.EnrolmentServiceJoinProcedure, a.route(unchecked, noLeader))
	a.mux.Handle(apiv1.EnrolmentServiceRenewProcedure, a.route(unchecked, noLeader))
	path, insight := apiv1.NewInsightServiceHandler(insightService{c}, options...)
	a.mux.Handle(path, a.atLeader(insight, noLeader))
	a.mux.Handle(apiv1.InsightServiceGetOverviewProcedure, a.atLeader(insight, a.here(insight)))
	a.mux.Handle("/debug/pprof/", a.here(a.adminsOnly(web.Profiles())))
	a.mux.HandleFunc("POST "+pullPath, a.servePull)
	web.Mount(a.mux)
	return a
}

func (a *apiServer) serve(clients, members net.Listener) {
	forClients := a.newServer()
	forMembers := a.newServer()
	forClients.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		ctx, cancel := context.WithCancel(ctx)
		slot := a.limiter.Admit(evictable{conn.(*tls.Conn).NetConn(), cancel})
		a.slots.Store(conn, slot)
		return context.WithValue(context.WithValue(ctx, passKey{}, new(passCheck)), slotKey{}, slot)
	}
	forClients.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			if p, found := a.slots.LoadAndDelete(conn); found {
				slot := p.(*connlimit.Slot)
				slot.Release()
				if slot.AnonymousFor(readTimeout) && a.ctx.Err() == nil {
					a.limiter.Refuse("dropped a connection that never showed a token", conn.RemoteAddr().String(), nil)
				}
			}
		}
	}
	handshakes := connlimit.NewHandshakes(handshakesPerThread)
	security := a.node.Trust.APITLS()
	security.NextProtos = append(security.NextProtos, rpc.Protocol)
	inTheClear := newProtocolListener(clients)
	forHTTP2, serveHTTP2 := a.newHTTP2Server(inTheClear)
	forClients.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){rpc.Protocol: a.serveRPC, protocolHTTP: serveHTTP2}
	run := func(s *http.Server, l net.Listener) {
		if err := s.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			a.stop(fmt.Errorf("serving the API: %w", err))
		}
	}
	a.running.Go(func() { run(forClients, tls.NewListener(handshakes.Listener(clients), handshakes.Pace(security, nil))) })
	a.running.Go(func() { run(forMembers, members) })
	a.running.Go(func() { run(forHTTP2, inTheClear) })
	<-a.ctx.Done()
	_ = forHTTP2.Close()
	_ = forClients.Close()
	_ = forMembers.Close()
}

// An evictable connection ends its calls when the limiter closes it. Its reader may be waiting for one, and would not notice.
type evictable struct {
	net.Conn
	endCalls context.CancelFunc
}

func (c evictable) Close() error {
	defer c.endCalls()
	return c.Conn.Close()
}

func (a *apiServer) serveRPC(s *http.Server, conn *tls.Conn, h http.Handler) {
	ctx := connContext(h)
	slot := ctx.Value(slotKey{}).(*connlimit.Slot)
	var turns rpc.Turns // once the connection has a caller, which it then keeps
	turnsNow := func() rpc.Turns {
		if turns != nil {
			return turns
		}
		caller := slot.Caller()
		if caller != nil {
			turns = a.turnsOf(caller)
		}
		return a.turnsOf(caller)
	}
	limits := rpc.Limits{
		MaxFrame: apiv1.MaxRequest + maxHeaders, Claim: func() budget.Claim { return a.frames.Claim(slot.Caller()) }, HandlerAdmits: true,
		Turns: turnsNow,
	}
	if err := rpc.Serve(ctx, conn, a.fastPath(slot, conn.RemoteAddr().String()), s.Handler, limits); errors.Is(err, wire.ErrMalformed) {
		a.limiter.Refuse("dropped a connection to the API", conn.RemoteAddr().String(), err)
	}
}

func (a *apiServer) newServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	return &http.Server{
		Protocols:      &protocols,
		Handler:        http.HandlerFunc(a.bound),
		ReadTimeout:    readTimeout,
		WriteTimeout:   maxWait + time.Minute,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: maxHeaders,
		HTTP2:          &http.HTTP2Config{MaxConcurrentStreams: maxStreams, SendPingTimeout: time.Minute, WriteByteTimeout: readTimeout},
		ErrorLog:       log.New(serverLog{a.limiter}, "", 0),
	}
}

// A serverLog takes package http's complaints, which are about clients: failed handshakes and broken frames.
type serverLog struct{ limiter *connlimit.Limiter }

func (l serverLog) Write(line []byte) (int, error) {
	l.limiter.Refuse("dropped a connection to the API", "", errors.New(strings.TrimSpace(string(line))))
	return len(line), nil
}

// forwarded reports whether the request came in on the members' port.
func forwarded(r *http.Request) bool { return r.Context().Value(slotKey{}) == nil }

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

// atLeader returns a handler that runs h at the leader, for callers with a valid token.
func (a *apiServer) atLeader(h, otherwise http.Handler) http.Handler {
	return a.route(func(w http.ResponseWriter, r *http.Request, t *term) { a.answer(w, r, h, t) }, otherwise)
}

// route returns a handler that calls leading if this member leads, and else forwards the request to the leader. If no
// leader appears in time, the handler calls otherwise.
func (a *apiServer) route(leading func(http.ResponseWriter, *http.Request, *term), otherwise http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch t, leader, changed := a.awaitLeader(r); {
		case t != nil && !(t.alone && forwarded(r)):
			leading(w, r, t)
		case leader != "":
			a.forward(w, r, leader, changed)
		default:
			otherwise.ServeHTTP(w, r)
		}
	})
}

// awaitLeader returns this member's term if it leads. Otherwise it returns the leader's address, with a channel that
// closes when the leader changes. It returns neither if no leader appears in time.
func (a *apiServer) awaitLeader(r *http.Request) (*term, string, <-chan struct{}) {
	var timeout <-chan time.Time
	for {
		current := a.current.Load()
		if current.term != nil {
			return current.term, "", nil
		}
		leader, changed := a.replica.Leader()
		if leader.Name != "" && leader.Name != a.node.Self.Name && !forwarded(r) {
			return nil, leader.Address, changed
		}
		if timeout == nil {
			leave, entered := a.callers.enter(activity{kind: held}, maxHeld)
			if by, known := r.Context().Value(callerKey{}).(registry.Caller); known && !entered {
				leave, entered = a.callers.enter(activity{heldInReserve, by}, heldReserve)
			}
			if !entered {
				return nil, "", nil
			}
			defer leave()
			timeout = time.After(electionTimeout)
		}
		select {
		case <-current.replaced:
		case <-changed:
		case <-timeout:
			return nil, "", nil
		case <-r.Context().Done():
			return nil, "", nil
		}
	}
}

func (a *apiServer) answer(w http.ResponseWriter, r *http.Request, h http.Handler, t *term) {
	by, err := a.authenticate(tokenOf(r))
	if err != nil {
		by, err = a.reauthenticate(r.Context(), tokenOf(r), err)
	}
	if err != nil {
		a.fail(w, r, err)
		return
	}
	c := call{by: by, from: origin(r), term: t, token: trust.HashToken(tokenOf(r)), secret: tokenOf(r), generation: parseGeneration(r.Header.Get(apiv1.GenerationHeader))}
	h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, c)))
}

// here returns a handler that runs h at this member, whoever leads.
func (a *apiServer) here(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		by, err := a.authenticateByLog(tokenOf(r))
		if err == errTokensUnknown {
			a.noLeader(w, r)
			return
		}
		if err != nil {
			a.fail(w, r, err)
			return
		}
		h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callKey{}, call{by: by, from: origin(r)})))
	})
}

func (a *apiServer) adminsOnly(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !callOf(r.Context()).by.Admin {
			a.fail(w, r, connect.NewError(connect.CodePermissionDenied, errors.New("this takes an administrator's token")))
			return
		}
		h.ServeHTTP(w, r)
	})
}

// forward passes a request on as it is, whatever its protocol, and gives up when the leader changes.
func (a *apiServer) forward(w http.ResponseWriter, r *http.Request, leader string, changed <-chan struct{}) {
	a.counts.forwarded.Add(1)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	// The leader is slow to read a request whose token it doubts, which would use up the window of others' calls.
	transport := a.strangers
	body := r.Context().Value(bodyKey{}).(*bodyClaim)
	if body.vouched {
		transport = a.members
	}
	proxy := httputil.ReverseProxy{
		Transport: transport,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme = "https"
			p.Out.URL.Host = leader
			p.Out.Header.Set(forwardedFor, r.RemoteAddr)
		},
		ModifyResponse: body.bufferAnswer,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if errors.Is(err, errTooLong) {
				a.fail(w, r, errTooLong)
			} else if err == errTooMany {
				a.fail(w, r, err)
			} else {
				a.fail(w, r, unavailable(fmt.Errorf("lost the leader (%v)", err)))
			}
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
}

func (a *apiServer) noLeader(w http.ResponseWriter, r *http.Request) {
	a.fail(w, r, unavailable(fmt.Errorf("coordinator %s knows of no leader, which takes a majority of the members", a.node.Self.Name)))
}

func (a *apiServer) fail(w http.ResponseWriter, r *http.Request, err error) {
	_ = a.errors.Write(w, r, a.translate(err, origin(r))) // The client may be gone.
}
