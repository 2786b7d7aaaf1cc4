package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/shufflefair/shufflefair/internal/auth/issuer"
	"github.com/shufflefair/shufflefair/internal/auth/trust"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	"github.com/shufflefair/shufflefair/internal/net/machine"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// maxFastCalls bounds one caller's calls in progress on the fast path. Such calls have no goroutine and take little
	// memory.
	maxFastCalls = 65_536
	// The bodies of all requests and responses share maxBodies bytes. The first freeBody bytes of each body are not counted.
	maxBodies, freeBody = 48 << 20, 2 << 10
	// elementSize is what the largest element of a request's list takes when decoded, with its place in the list.
	elementSize = 80
	// maxWrites bounds one caller's proposals in flight, and so how far it can push the others back in the log.
	maxWrites = 1024

	maxAnonymousBody = 32 << 10 // enough to join, or to renew a certificate
	// maxStrangersBodies is to callers with no known token what maxBodies is to the others, whose room they must not take.
	maxStrangersBodies = 16 << 20
	// maxRenewals bounds the renewals in progress from one address. Anyone may ask for one, and must not keep hosts from theirs.
	maxRenewals = 32
	// maxAwaitingKeys bounds the calls that wait for an issuer's keys. When those come, all their JWTs are checked at once.
	maxAwaitingKeys = 256

	// Connections that have shown no token share one call in the Go client's framing for each strangersGap and thread, after a burst.
	strangersGap   = 500 * time.Microsecond
	strangersBurst = 5000
	forgedJWTCost  = 8 // in such calls, since its signature is checked up to three times
)

var errTooLong = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the request is too long: send at most %d bytes", apiv1.MaxRequest))

var errCompressed = connect.NewError(connect.CodeUnimplemented, errors.New("the request is compressed: send it as it is"))

var errTooMany = unavailable(errors.New("too many of your requests, or too large ones, are in progress"))

// anonymous stands for all callers with no known token, who share one set of bounds.
type anonymous struct{}

// Three kinds of them have bounds of their own: so no stranger keeps a host from joining, and long polls keep nobody out.
type (
	joining  struct{ token trust.TokenHash }
	renewing struct{}
	watching struct{}
)

// agents stands for all agents that show their passes. An agent's connection carries the calls of all its host's users, so
// it must not count against whichever of them comes first. Each of those calls still counts against its own token.
type agents struct{}

type (
	bodyKey   struct{}
	passKey   struct{} // under which a client's connection has its passCheck
	callerKey struct{} // under which a request's context has what callerOf returned
)

// resize fits the bounds on requests to the cluster, since a tenant may be watching for the leader from every host.
func (a *apiServer) resize(hosts int) {
	a.requests.Resize(8192+16*max(hosts-256, 0), 256+2*hosts)
	a.limiter.Expect(hosts)
}

// callerOf returns whose bounds a request counts against, and whether its token is known.
func (a *apiServer) callerOf(r *http.Request) (caller any, known bool) {
	by, err := a.authenticate(tokenOf(r))
	if err == nil {
		return by, true
	}
	if i, err := invitationOf(a.Setup(), trust.HashToken(tokenOf(r))); err == nil {
		return joining{i.Token}, false
	}
	switch {
	case a.isAgentsOwn(r):
		return agents{}, false
	case r.URL.Path == apiv1.EnrolmentServiceRenewProcedure:
		return renewing{}, false
	case r.URL.Path == apiv1.CoflowServiceWatchLeaderProcedure && r.ContentLength != 0: // An empty one is answered at once.
		return watching{}, false
	}
	return anonymous{}, false
}

// A passCheck is the verdict on the first pass that a connection has shown. Checking more would let a stranger keep the
// member busy with signatures, and all agents repeat their watches at each step of an election.
type passCheck struct {
	once sync.Once
	id   trust.Identity // zero unless the pass is genuine
}

// isAgentsOwn reports whether a request is one of those that an agent makes for itself, and comes straight from a host
// of the cluster.
func (a *apiServer) isAgentsOwn(r *http.Request) bool {
	check, direct := r.Context().Value(passKey{}).(*passCheck)
	own := [...]string{
		apiv1.CoflowServiceWatchLeaderProcedure, apiv1.CoflowServiceHandOverProcedure,
		apiv1.EnrolmentServiceRenewProcedure,
	}
	if !direct || !slices.Contains(own[:], r.URL.Path) {
		return false
	}
	check.once.Do(func() { check.id = a.node.Trust.CheckPass(tokenOf(r)) })
	return a.isMember(check.id)
}

// bound comes before every handler. It limits what each caller, and all of them together, can make a member hold. A request
// is charged before it is decoded, and until its answer has left.
func (a *apiServer) bound(w http.ResponseWriter, r *http.Request) {
	caller, known := a.callerOf(r)
	_, invited := caller.(joining)
	vouched := known || invited || caller == agents{}
	size := int64(apiv1.MaxRequest)
	if !forwarded(r) { // The member that forwarded a request has bounded its size.
		slot := r.Context().Value(slotKey{}).(*connlimit.Slot)
		if !known {
			size = maxAnonymousBody
		}
		if vouched {
			slot.Identify(caller)
		} else if rpc.Carries(r) && slot.Caller() == nil {
			a.paceStranger(r)
		}
	}
	_, isRenewal := caller.(renewing)
	if isRenewal {
		turn := a.renewals.Claim(machine.Of(origin(r)))
		defer turn.Release()
		if !turn.Try(1) {
			a.refuse(w, r, caller)
			return
		}
	}
	place := a.requests.Claim(caller)
	defer place.Release()
	if !place.Try(1) {
		a.refuse(w, r, caller)
		return
	}
	rpc.Admitted(r)
	body := &bodyClaim{claim: a.bodies.Claim(caller), vouched: vouched}
	if !body.vouched {
		body.claim = a.strangersBodies.Claim(caller)
	}
	defer body.close()
	defer awaitWindow(w, r)
	if !body.fit(int(min(r.ContentLength, size))) {
		a.limiter.Refuse("refused one of too many requests", origin(r), nil)
		a.fail(w, r, errTooMany)
		return
	}
	if compressed(r) {
		a.fail(w, r, errCompressed)
		return
	}
	if r.ContentLength > apiv1.MaxRequest {
		a.limiter.Refuse("refused an oversized request", origin(r), nil)
		a.fail(w, r, errTooLong)
		return
	}
	if r.ContentLength > size && a.leading() == nil { // The token may be newer than this member's log.
		a.fail(w, r, unavailable(errBadToken))
		return
	}
	r = r.WithContext(context.WithValue(context.WithValue(r.Context(), callerKey{}, caller), bodyKey{}, body)) // The server reads the original request's Body.
	if r.ContentLength != 0 {
		inJSON := strings.Contains(r.Header.Get("Content-Type"), "json") && !strings.Contains(r.Header.Get("Content-Type"), "proto")
		r.Body = &watchedBody{ReadCloser: http.MaxBytesReader(w, r.Body, size), claim: body, limiter: a.limiter, from: origin(r), inJSON: inJSON, listless: isRenewal}
	}
	a.mux.ServeHTTP(w, r)
}

// turnsOf returns the turns that a caller's connections share. Those that have yet to show a token count as one caller.
func (a *apiServer) turnsOf(caller any) rpc.Turns {
	found, known := a.readers.Load(caller)
	if !known {
		found, _ = a.readers.LoadOrStore(caller, rpc.NewTurns())
	}
	return found.(rpc.Turns)
}

// paceStranger holds up a call, and so all that follow it on its connection. A refusal costs the member more than a
// stranger's next call costs the stranger. A call is charged only when it is next, so closed connections leave no debt.
func (a *apiServer) paceStranger(r *http.Request) {
	rpc.EndTurn(r)
	cost := 1
	if issuer.IsJWT(tokenOf(r)) {
		cost = forgedJWTCost
	}
	select {
	case a.pacing <- struct{}{}:
		defer func() { <-a.pacing }()
	case <-r.Context().Done():
		return
	}
	var wait time.Duration
	for range cost {
		wait = a.strangersPace.Take(clock.Now())
	}
	time.Sleep(wait) // That is a few milliseconds, which are due even if the caller has gone.
}

// refuse answers a request for which its caller has no place. Refusals that the caller leaves unread have a bound of their
// own, beyond which it loses the connection.
func (a *apiServer) refuse(w http.ResponseWriter, r *http.Request, caller any) {
	a.limiter.Refuse("refused one of too many requests", origin(r), nil)
	refusal := a.refusals.Claim(caller)
	defer refusal.Release()
	if r.ProtoMajor == 2 && !refusal.Try(1) {
		if !forwarded(r) {
			r.Context().Value(slotKey{}).(*connlimit.Slot).Close()
		}
		panic(http.ErrAbortHandler) // Unlike an answer, a reset waits for no window.
	}
	a.fail(w, r, errTooMany)
	awaitWindow(w, r)
}

// awaitWindow returns once an HTTP/2 client has made room for its answer, or has had readTimeout for that. Left to the
// server, this wait would come after the request has given up its place, and nothing would bound it.
func awaitWindow(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 2 {
		stream := http.NewResponseController(w)
		_ = stream.SetWriteDeadline(time.Now().Add(readTimeout)) // The client may be gone.
		_ = stream.Flush()
	}
}

// compressed reports whether a request is, in any of the protocols. Its size would then say nothing of its cost.
func compressed(r *http.Request) bool {
	return slices.ContainsFunc([]string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"}, func(name string) bool {
		return cmp.Or(r.Header.Get(name), "identity") != "identity"
	})
}

// decodedSize bounds the memory that part of a request takes once it is decoded. An element of a list takes far more
// than its two bytes on the wire. In JSON a comma follows it. In protobuf it starts with a byte that announces a length.
func decodedSize(part []byte, inJSON bool) int {
	elements := 0
	for _, b := range part {
		if inJSON && b == ',' || !inJSON && protowire.Type(b&7) == protowire.BytesType {
			elements++
		}
	}
	return len(part) + elements*elementSize
}

// elementsIn counts the elements of a request's lists. No request has lists within lists.
func elementsIn(m protoreflect.Message) (elements int) {
	for field, value := range m.Range {
		if field.IsList() {
			elements += value.List().Len()
		} else if field.Kind() == protoreflect.MessageKind && !field.IsMap() {
			elements += elementsIn(value.Message())
		}
	}
	return elements
}

// A bodyClaim covers the largest that a call holds: its request as sent, that request decoded, or its response.
type bodyClaim struct {
	mu      sync.Mutex // A forwarded request's body is read by another goroutine, even after the handler returns.
	claim   budget.Claim
	size    int
	closed  bool
	vouched bool // The caller has shown a token or a pass that this member knows.
}

func (b *bodyClaim) fit(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if size <= b.size {
		return true
	}
	if b.closed || !b.claim.Try(max(size-freeBody, 0)) {
		return false
	}
	b.size = size
	return true
}

// shrink gives back what an estimate has charged beyond size.
func (b *bodyClaim) shrink(size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed && size < b.size {
		b.claim.Set(max(size-freeBody, 0))
		b.size = size
	}
}

func (b *bodyClaim) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	b.claim.Release()
}

// bufferAnswer reads the leader's answer to a forwarded call, and charges it to the caller. An answer that was passed on only
// as fast as the caller reads it would wait in the connection between the members, where nothing counts it.
func (b *bodyClaim) bufferAnswer(answer *http.Response) error {
	defer answer.Body.Close()
	var whole bytes.Buffer
	for {
		_, err := io.CopyN(&whole, answer.Body, 32<<10)
		switch {
		case !b.fit(whole.Len()):
			return errTooMany
		case err == io.EOF:
			answer.Body = io.NopCloser(&whole)
			return nil
		case err != nil:
			return err
		}
	}
}

// charging counts a call's request at its true size, since the call may wait for minutes, and then its response.
func charging(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		body := ctx.Value(bodyKey{}).(*bodyClaim)
		decoded := request.Any().(proto.Message)
		body.shrink(proto.Size(decoded) + elementsIn(decoded.ProtoReflect())*elementSize)
		response, err := next(ctx, request)
		if err == nil && !body.fit(proto.Size(response.Any().(proto.Message))) {
			return nil, errTooMany
		}
		return response, err
	}
}

// A watchedBody charges a request's bytes as they arrive, at their decoded size. It logs requests that are too long or too slow, because those
// fail before any method of a service is called.
type watchedBody struct {
	io.ReadCloser
	claim    *bodyClaim
	inJSON   bool
	listless bool // The request has no lists, and so does not swell.
	decoded  int
	limiter  *connlimit.Limiter
	from     string
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.listless {
		b.decoded += n
	} else {
		b.decoded += decodedSize(p[:n], b.inJSON)
	}
	if !b.claim.fit(b.decoded) {
		b.limiter.Refuse("refused one of too many requests", b.from, nil)
		return 0, errTooMany
	}
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		b.limiter.Refuse("refused an oversized request", b.from, nil)
		return n, errTooLong
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		b.limiter.Refuse("dropped a slow request", b.from, err)
	}
	return n, err
}

// An activity is a kind of work for one caller. Each activity has its own bound, so a flood blocks only its own kind.
type activity struct {
	kind uint8
	by   registry.Caller
}

// These are the kinds of activity.
const (
	calling uint8 = iota
	writing
	waiting
	inspecting
	held // waiting for a leader to be elected
	heldInReserve
	awaitingKeys
)

// writeOf returns the activity that a command counts against. A registration counts against its tenant, because an
// administrator may register for many tenants, and one tenant's flood must not get another refused.
func writeOf(by registry.Caller, command registry.Command) activity {
	switch r := command.(type) {
	case registry.Register:
		by = registry.Caller{Tenant: r.Tenant}
	case registry.Redeem:
		by = registry.Caller{Tenant: r.Tenant}
	}
	return activity{writing, by}
}

// callers counts the activities in progress. Each call comes here four times or more, so tenants seldom share a lock.
type callers [64]someCallers

type someCallers struct {
	mu     sync.Mutex
	active map[activity]int
	_      [48]byte // fills a line of the cache
}

func (all *callers) of(by registry.Caller) *someCallers { return &all[int(by.Tenant)%len(all)] }

func (all *callers) enter(a activity, bound int) (leave func(), entered bool) {
	c := all.of(a.by)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.active[a] >= bound {
		return nil, false
	}
	if c.active == nil {
		c.active = map[activity]int{}
	}
	c.active[a]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.active[a]--
	}, true
}
