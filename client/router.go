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
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/shuttle"
	"github.com/shufflefair/shufflefair/internal/trust"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	anywhere = "https://coordinator" // a bearer puts in the address

	firstPause = 5 * time.Millisecond
	lastPause  = 250 * time.Millisecond
	// patience is how long a connection may be silent before it is pinged, and a ping or a dial may go unanswered.
	// It matters only when the way to a healthy leader breaks: a leader that stops is replaced much sooner.
	patience = 2 * time.Second
	// mourning is how long the followers of a leader that has gone quiet may take to say so.
	mourning = 500 * time.Millisecond
)

// ErrClosed is the error of calls on a closed client.
var ErrClosed = errors.New("the client is closed")

// A router finds the leader. A paused or cut-off leader fails no call, it only never answers, so waiting for a timeout
// would have to choose between slow failovers and false alarms. Instead the router keeps a WatchLeader call open to
// every member, and when any of them tells of a later term it takes back the calls that are waiting on the old one.
type router struct {
	config   Config
	security *tls.Config
	streams  *http.Transport // for the few calls that package shuttle cannot carry
	members  []*member
	ctx      context.Context
	stop     context.CancelFunc
	start    sync.Once
	watchers sync.WaitGroup

	generations *generations
	redemptions sync.Map // from the ID of each provisional coflow to its *redemption

	mu      sync.Mutex
	changed chan struct{}
	lost    struct { // the last leader that could not be reached any more, or stepped down
		term uint64
		at   time.Time
	}
}

// A member is one coordinator. All but its address is under the router's lock.
type member struct {
	address string
	link    *shuttle.Client
	view    *apiv1.Leadership // nil while it cannot be reached
	err     error             // why not
	calls   context.Context   // ends when the calls sent to it should go elsewhere
	recall  context.CancelFunc
}

func newRouter(config Config) (*router, error) {
	if config.CurrentCA == nil {
		config.CurrentCA = func() []byte { return config.CA }
	}
	security := new(tls.Config)
	if len(config.Coordinators) > 0 {
		var err error
		if security, err = trust.ChangingClientTLS(config.CurrentCA); err != nil {
			return nil, err
		}
	}
	if config.Dial == nil {
		config.Dial = (&net.Dialer{Timeout: patience}).DialContext
	}
	r := &router{config: config, security: security, changed: make(chan struct{}), generations: newGenerations()}
	r.streams = &http.Transport{DialContext: config.Dial, TLSClientConfig: security.Clone(), ForceAttemptHTTP2: true}
	r.security.NextProtos = []string{shuttle.Protocol}
	r.ctx, r.stop = context.WithCancel(context.Background())
	for _, address := range config.Coordinators {
		m := &member{address: address}
		m.calls, m.recall = context.WithCancel(r.ctx)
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
	api := apiv1.NewCoflowServiceClient(bearer{r, r.config.CurrentToken}, anywhere)
	var known *apiv1.Leadership
	for failures := 0; r.ctx.Err() == nil; {
		var answer *apiv1.WatchLeaderResponse
		var err error
		if to.link == nil || to.link.Broken() {
			to.link, err = r.connect(m.address)
		}
		if err == nil {
			answer, err = api.WatchLeader(context.WithValue(r.ctx, routeKey{}, to), &apiv1.WatchLeaderRequest{Known: known})
		}
		known = answer.GetLeadership()
		if r.learn(m, to.link, known, err); err == nil {
			failures = 0
		} else {
			r.pause(r.ctx, failures, nil)
			failures++
		}
	}
}

func (r *router) connect(address string) (*shuttle.Client, error) {
	ctx, cancel := context.WithTimeout(r.ctx, 5*patience)
	defer cancel()
	raw, err := r.config.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// When the connection is given up, the kernel must drop the requests that it still holds, and not deliver them late.
	if tcp, is := raw.(*net.TCPConn); is {
		_ = tcp.SetLinger(0)
	}
	conn := tls.Client(raw, r.security)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return shuttle.NewClient(r.ctx, conn, patience), nil
}

// term is that of the leader whom the member knows, or 0.
func (m *member) term() uint64 {
	if m.view.GetLeader() == "" {
		return 0
	}
	return m.view.GetTerm()
}

func (r *router) learn(from *member, link *shuttle.Client, view *apiv1.Leadership, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if from.view.GetLeading() && !view.GetLeading() {
		r.lost.term, r.lost.at = from.view.Term, time.Now()
	}
	from.link, from.view, from.err = link, view, err
	for _, m := range r.members {
		if m.term() < from.term() {
			m.recall()
			m.calls, m.recall = context.WithCancel(r.ctx)
		}
	}
	close(r.changed)
	r.changed = make(chan struct{})
}

// A route is where to send one attempt.
type route struct {
	address  string
	link     *shuttle.Client
	recalled context.Context
	changed  <-chan struct{}
	futile   error // why a call for the leader should wait for a better route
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
	return route{best.address, best.link, best.calls, r.changed, r.objection(best)}, nil
}

var (
	errNoLeader = errors.New("no coordinator knows of a leader, which takes a majority of the members")
	errFailover = errors.New("the leader is being replaced")
)

// objection keeps calls at home during a failover. Every wait in the cluster is repeated then, and to hold or forward
// them all would swamp the very members that must elect a leader. Only one that is out of reach is worth forwarding to.
func (r *router) objection(to *member) error {
	isLeader := func(m *member) bool { return m.view.GetMember() == to.view.Leader }
	switch {
	case to.view.Leading:
		return nil
	case to.view.Leader == "":
		return errNoLeader
	case slices.ContainsFunc(r.members, isLeader), to.view.Term == r.lost.term && time.Since(r.lost.at) < mourning:
		return errFailover
	}
	return nil
}

// unreachable explains why no member answers. It is worth waiting unless all of them belong to another cluster.
func (r *router) unreachable() error {
	if len(r.members) == 0 {
		return ErrNoCoordinators
	}
	code, problem := connect.CodeFailedPrecondition, errors.New("no coordinator answers")
	for _, m := range r.members {
		problem = fmt.Errorf("%w; %s: %v", problem, m.address, cmp.Or(m.err, errors.New("no answer yet")))
		if !errors.As(m.err, new(*tls.CertificateVerificationError)) {
			code = connect.CodeUnavailable
		}
	}
	return connect.NewError(code, problem)
}

// pause backs off after some failures, or until there is news.
func (r *router) pause(ctx context.Context, failures int, news <-chan struct{}) {
	d := min(firstPause<<min(failures, 10), lastPause)
	select {
	case <-time.After(d/2 + rand.N(d/2)):
	case <-news:
	case <-ctx.Done():
	case <-r.ctx.Done():
	}
}

// persist calls try with the best route until a leader has answered, or ctx ends.
func (r *router) persist(ctx context.Context, try func(route) error) error {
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
		r.pause(ctx, attempt, to.changed)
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

// expired also covers the moment in which the server has seen the deadline pass and the context's timer has not.
func expired(ctx context.Context) bool {
	deadline, bounded := ctx.Deadline()
	return ctx.Err() != nil || bounded && !time.Now().Before(deadline)
}

type routeKey struct{}

func (r *router) retrying(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (answer connect.AnyResponse, err error) {
		if _, err := encode(request.Any().(proto.Message)); err != nil {
			return nil, err
		}
		err = r.persist(ctx, func(to route) error {
			ctx, cancel := context.WithCancel(context.WithValue(ctx, routeKey{}, to))
			defer cancel()
			defer context.AfterFunc(to.recalled, cancel)()
			answer, err = call(ctx, request)
			return err
		})
		return answer, err
	}
}

// A bearer sends requests with one token to the member that the router chose.
type bearer struct {
	router *router
	token  func() string
}

func (b bearer) Do(request *http.Request) (*http.Response, error) {
	request.Header = request.Header.Clone() // a retry writes to the original while the last attempt may still be reading it
	request.Header.Set("Authorization", "Bearer "+b.token())
	if to, chosen := request.Context().Value(routeKey{}).(route); chosen {
		return to.link.RoundTrip(request)
	}
	// This is a stream, which cannot be repeated.
	if err := b.router.persist(request.Context(), func(to route) error { request.URL.Host = to.address; return nil }); err != nil {
		return nil, err
	}
	return b.router.streams.RoundTrip(request)
}
