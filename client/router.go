package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	placeholderURL = "https://coordinator" // A routedClient puts in the real address.

	minBackoff = 5 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// keepAlive is how long a connection may be silent before it is pinged, and a ping or a dial may go unanswered.
	// It matters only when the way to a healthy leader breaks: a leader that stops is replaced much sooner.
	keepAlive = 2 * time.Second
	// failoverNotice is how long the followers of a lost leader may take to notice the loss.
	failoverNotice = 500 * time.Millisecond
)

// ErrClosed is the error of calls on a closed client.
var ErrClosed = errors.New("the client is closed")

// A router finds the leader and retries calls. A leader that is paused or cut off fails no call but merely never
// answers, so a timeout would have to choose between slow failovers and false alarms. Instead the router keeps a
// WatchLeader call open to every member. When any of them reports a later term, the router cancels the calls that wait
// on the old leader and sends them again.
type router struct {
	config    Config
	tlsConfig *tls.Config
	streams   *http.Transport // for the few calls that package rpc cannot carry
	members   []*member
	ctx       context.Context
	stop      context.CancelFunc
	start     sync.Once
	watchers  sync.WaitGroup

	generations     *generations
	adminGeneration atomic.Uint64 // the last that a leader has named; see apiv1.GenerationHeader
	pendingCommits  sync.Map      // from the ID and the name of each provisional coflow to its *pendingCommit

	mu         sync.Mutex
	changed    chan struct{} // closed and replaced whenever a member's view changes
	lostLeader struct {      // the last leader that could not be reached any more, or stepped down
		term uint64
		at   time.Time
	}
}

// A member is one coordinator. All but its address is under the router's lock.
type member struct {
	address     string
	conn        *rpc.Client
	view        *apiv1.Leadership  // nil while it cannot be reached
	err         error              // why not
	calls       context.Context    // ends when the calls sent to it should go elsewhere
	cancelCalls context.CancelFunc // ends calls
}

func newRouter(config Config) (*router, error) {
	if config.CurrentCA == nil {
		config.CurrentCA = func() []byte { return config.CA }
	}
	tlsConfig := new(tls.Config)
	if len(config.Coordinators) > 0 {
		var err error
		if tlsConfig, err = trust.ChangingClientTLS(config.CurrentCA); err != nil {
			return nil, err
		}
	}
	if config.Dial == nil {
		config.Dial = (&net.Dialer{Timeout: keepAlive}).DialContext
	}
	r := &router{config: config, tlsConfig: tlsConfig, changed: make(chan struct{}), generations: newGenerations()}
	r.streams = &http.Transport{DialContext: config.Dial, TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true}
	r.tlsConfig.NextProtos = []string{rpc.Protocol}
	r.ctx, r.stop = context.WithCancel(context.Background())
	for _, address := range config.Coordinators {
		m := &member{address: address}
		m.calls, m.cancelCalls = context.WithCancel(r.ctx)
		r.members = append(r.members, m)
	}
	return r, nil
}

func (r *router) close() {
	r.stop()
	r.start.Do(func() {})
	r.watchers.Wait()
	r.streams.CloseIdleConnections()
}

// watch keeps a connection to a member, and the member's view, up to date.
func (r *router) watch(m *member) {
	to := route{address: m.address}
	api := apiv1.NewCoflowServiceClient(routedClient{r, r.config.CurrentToken}, placeholderURL)
	var known *apiv1.Leadership
	for failures := 0; r.ctx.Err() == nil; {
		var answer *apiv1.WatchLeaderResponse
		var err error
		if to.conn == nil || to.conn.Broken() {
			to.conn, err = r.connect(m.address)
		}
		if err == nil {
			answer, err = api.WatchLeader(context.WithValue(r.ctx, routeKey{}, to), &apiv1.WatchLeaderRequest{Known: known, Protocols: compat.Supported().String()})
		}
		known = nil
		if err == nil {
			_, err = compat.Agree("this client", "the coordinator", compat.ParseRange(answer.Protocols))
		}
		if err == nil {
			known = answer.Leadership
		}
		r.updateView(m, to.conn, known, err)
		if err == nil {
			failures = 0
		} else {
			r.backOff(r.ctx, failures, nil)
			failures++
		}
	}
}

func (r *router) connect(address string) (*rpc.Client, error) {
	ctx, cancel := context.WithTimeout(r.ctx, 5*keepAlive)
	defer cancel()
	raw, err := r.config.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	sock.GoFirst(raw)
	// When the connection is given up, the kernel must drop the requests that it still holds, and not deliver them late.
	if tcp, is := raw.(*net.TCPConn); is {
		_ = tcp.SetLinger(0)
	}
	conn := tls.Client(sock.Direct(raw), r.tlsConfig)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return rpc.NewClient(r.ctx, conn, keepAlive), nil
}

// term is that of the leader whom the member knows, or 0.
func (m *member) term() uint64 {
	if m.view.GetLeader() == "" {
		return 0
	}
	return m.view.GetTerm()
}

// updateView takes a member's view of the leadership, and cancels the calls that wait on members with older terms.
func (r *router) updateView(from *member, conn *rpc.Client, view *apiv1.Leadership, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if from.view.GetLeading() && !view.GetLeading() {
		r.lostLeader.term = from.view.Term
		r.lostLeader.at = time.Now()
	}
	from.conn = conn
	from.view = view
	from.err = err
	for _, m := range r.members {
		if m.term() < from.term() {
			m.cancelCalls()
			m.calls, m.cancelCalls = context.WithCancel(r.ctx)
		}
	}
	close(r.changed)
	r.changed = make(chan struct{})
}

// A route is where to send one attempt.
type route struct {
	address string
	conn    *rpc.Client
	valid   context.Context // ends when the attempt should be given up for a better route
	changed <-chan struct{} // closed when there may be a better route
	hold    error           // why a call for the leader should wait for a better route
}

// pick prefers the leader of the latest term, then a member that can forward to it, then any that answers.
// Attempts take turns among equals.
func (r *router) pick(attempt int) (route, error) {
	r.start.Do(func() {
		for _, m := range r.members {
			r.watchers.Go(func() { r.watch(m) })
		}
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	var best *member
	for i := range r.members {
		m := r.members[(attempt+i)%len(r.members)]
		if m.view != nil && (best == nil || m.term() > best.term() || m.term() == best.term() && m.view.Leading) {
			best = m
		}
	}
	if best == nil {
		return route{changed: r.changed}, r.unreachable()
	}
	return route{best.address, best.conn, best.calls, r.changed, r.reasonToWait(best)}, nil
}

var (
	errNoLeader = errors.New("no coordinator knows of a leader, which takes a majority of the members")
	errFailover = errors.New("the leader is being replaced")
)

// reasonToWait says why a call for the leader should not be sent to a member, or returns nil. Every long poll in the
// cluster is repeated during a failover, and holding or forwarding them all would swamp the very members that must
// elect a leader. So a call is forwarded only to a leader that this client cannot reach itself.
func (r *router) reasonToWait(to *member) error {
	isLeader := func(m *member) bool { return m.view.GetMember() == to.view.Leader }
	switch {
	case to.view.Leading:
		return nil
	case to.view.Leader == "":
		return errNoLeader
	case slices.ContainsFunc(r.members, isLeader), to.view.Term == r.lostLeader.term && time.Since(r.lostLeader.at) < failoverNotice:
		return errFailover
	}
	return nil
}

// unreachable explains why no member answers. It is worth waiting unless all of them belong to another cluster,
// or run a release that this client cannot talk to.
func (r *router) unreachable() error {
	if len(r.members) == 0 {
		return ErrNoCoordinators
	}
	code := connect.CodeFailedPrecondition
	problem := errors.New("no coordinator answers")
	for _, m := range r.members {
		problem = fmt.Errorf("%w; %s: %v", problem, m.address, cmp.Or(m.err, errors.New("no answer yet")))
		if !errors.As(m.err, new(*tls.CertificateVerificationError)) && !errors.Is(m.err, compat.ErrIncompatible) {
			code = connect.CodeUnavailable
		}
	}
	return connect.NewError(code, problem)
}

// backOff sleeps for longer the more failures there have been, or until there is news.
func (r *router) backOff(ctx context.Context, failures int, news <-chan struct{}) {
	d := min(minBackoff<<min(failures, 10), maxBackoff)
	select {
	case <-time.After(d/2 + rand.N(d/2)):
	case <-news:
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
}

// retry calls try with the best route until a leader has answered, or ctx ends.
func (r *router) retry(ctx context.Context, try func(route) error) error {
	var last error
	for attempt := 0; ; attempt++ {
		to, err := r.pick(attempt)
		if err == nil {
			err = try(to)
			if err == nil || answered(err) && !expired(ctx) {
				return err
			}
		} else if connect.CodeOf(err) != connect.CodeUnavailable {
			return err
		}
		if !expired(ctx) {
			last = err
		}
		r.backOff(ctx, attempt, to.changed)
		switch {
		case r.ctx.Err() != nil:
			return ErrClosed
		case ctx.Err() != nil && last != nil:
			return fmt.Errorf("%w, after: %v", ctx.Err(), last)
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// answered reports whether a leader has dealt with an attempt that ended with err.
func answered(err error) bool {
	return err == nil || connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable
}

// expired reports whether ctx has ended. That includes the moment in which the server has seen the deadline pass and
// the context's timer has not.
func expired(ctx context.Context) bool {
	deadline, bounded := ctx.Deadline()
	return ctx.Err() != nil || bounded && !time.Now().Before(deadline)
}

type routeKey struct{}

// retryInterceptor gives generated clients the router's retries.
func (r *router) retryInterceptor(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (answer connect.AnyResponse, err error) {
		if _, err := encode(request.Any().(proto.Message)); err != nil {
			return nil, err
		}
		if !strings.HasPrefix(request.Spec().Procedure, "/"+apiv1.CoflowServiceName+"/") {
			request.Header().Set(apiv1.CallHeader, fmt.Sprintf("%x-%x", rand.Uint64(), rand.Uint64()))
		}
		generation := r.adminGeneration.Load()
		err = r.retry(ctx, func(to route) error {
			ctx, cancel := context.WithCancel(context.WithValue(ctx, routeKey{}, to))
			defer cancel()
			defer context.AfterFunc(to.valid, cancel)()
			for {
				request.Header().Set(apiv1.GenerationHeader, strconv.FormatUint(generation, 10))
				answer, err = call(ctx, request)
				current := generationIn(err)
				if current <= generation {
					break
				}
				generation = current
				r.adminGeneration.Store(current)
			}
			if !answered(err) { // This copy may yet arrive, and the next one voids it.
				generation++
			}
			return err
		})
		return answer, err
	}
}

// generationIn returns the generation in which a coordinator's refusal asks for the call again, or 0.
func generationIn(err error) (generation uint64) {
	if refusal, is := errors.AsType[*connect.Error](err); is {
		generation, _ = strconv.ParseUint(refusal.Meta().Get(apiv1.GenerationHeader), 10, 64)
	}
	return generation
}

// A routedClient sends requests with one token to the member that the router chose.
type routedClient struct {
	router *router
	token  func() string
}

func (b routedClient) Do(request *http.Request) (*http.Response, error) {
	request.Header = request.Header.Clone() // A retry writes to the original while the last attempt may still be reading it.
	request.Header.Set("Authorization", "Bearer "+b.token())
	if to, chosen := request.Context().Value(routeKey{}).(route); chosen {
		return to.conn.RoundTrip(request)
	}
	// This is a stream, which cannot be repeated.
	err := b.router.retry(request.Context(), func(to route) error {
		request.URL.Host = to.address
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b.router.streams.RoundTrip(request)
}
