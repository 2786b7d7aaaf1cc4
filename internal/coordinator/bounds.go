package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/connlimit"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// maxFastCalls bounds one caller's calls in progress on the fast path. Such calls have no goroutine and take little
	// memory.
	maxFastCalls = 65_536
	// The bodies of all requests and responses share maxBodies bytes. The first freeBody bytes of each body are not counted.
	maxBodies, freeBody = 48 << 20, 2 << 10
	// maxWrites bounds one caller's proposals in flight, and so how far it can push the others back in the log.
	maxWrites = 1024

	maxAnonymousBody = 32 << 10 // enough to join, or to renew a certificate
)

var errTooLong = connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is too long: send at most %d bytes", apiv1.MaxRequest))

var errTooMany = unavailable(errors.New("too many of your requests, or too large ones, are in progress"))

// anonymous stands for all callers with no known token, who share one set of bounds.
type anonymous struct{}

type bodyKey struct{}

// resize fits the bounds on requests to the cluster, since a tenant may be watching for the leader from every host.
func (a *apiServer) resize(hosts int) {
	a.requests.Resize(8192+16*max(hosts-256, 0), 256+2*hosts)
	a.limiter.Expect(hosts)
}

// bound comes before every handler. It limits what each caller, and all of them together, can make a member hold.
func (a *apiServer) bound(w http.ResponseWriter, r *http.Request) {
	by, err := a.authenticate(tokenOf(r))
	caller := any(by)
	size := int64(apiv1.MaxRequest)
	switch {
	case err != nil && forwarded(r): // The member that forwarded the request has bounded its size.
		caller = anonymous{}
	case err != nil:
		caller = anonymous{}
		size = maxAnonymousBody
	case !forwarded(r):
		r.Context().Value(slotKey{}).(*connlimit.Slot).Identify(by)
	}
	place := a.requests.Claim(caller)
	body := &bodyClaim{claim: a.bodies.Claim(caller)}
	defer place.Release()
	defer body.close()
	if !place.Try(1) || !body.fit(int(min(r.ContentLength, size))) {
		a.limiter.Refuse("refused one of too many requests", origin(r), nil)
		a.fail(w, r, errTooMany)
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
	r = r.WithContext(context.WithValue(r.Context(), bodyKey{}, body)) // The server reads the original request's Body.
	if r.ContentLength != 0 {
		r.Body = &watchedBody{ReadCloser: http.MaxBytesReader(w, r.Body, size), claim: body, limiter: a.limiter, from: origin(r)}
	}
	a.mux.ServeHTTP(w, r)
}

// A bodyClaim covers the largest that a call has held: its request as sent, that request decoded, or its response.
type bodyClaim struct {
	mu     sync.Mutex // A forwarded request's body is read by another goroutine, even after the handler returns.
	claim  budget.Claim
	size   int
	closed bool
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

func (b *bodyClaim) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	b.claim.Release()
}

// charging counts a call's messages at their full size, which compression hides from bound.
func charging(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		body := ctx.Value(bodyKey{}).(*bodyClaim)
		if !body.fit(proto.Size(request.Any().(proto.Message))) {
			return nil, errTooMany
		}
		response, err := next(ctx, request)
		if err == nil && !body.fit(proto.Size(response.Any().(proto.Message))) {
			return nil, errTooMany
		}
		return response, err
	}
}

// A watchedBody charges a request's bytes as they arrive. It logs requests that are too long or too slow, because those
// fail before any method of a service is called.
type watchedBody struct {
	io.ReadCloser
	claim   *bodyClaim
	read    int
	limiter *connlimit.Limiter
	from    string
}

func (b *watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += n
	if !b.claim.fit(b.read) {
		b.limiter.Refuse("refused one of too many requests", b.from, nil)
		return 0, errTooMany
	}
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		b.limiter.Refuse("refused an oversized request", b.from, nil)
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
)

// writeOf returns the activity that a command counts against. A registration counts against its tenant, because an
// administrator may register for many tenants, and one tenant's flood must not get another refused.
func writeOf(by registry.Caller, command registry.Command) activity {
	if r, registering := command.(registry.Register); registering {
		by = registry.Caller{Tenant: r.Tenant}
	}
	return activity{writing, by}
}

// callers counts the activities in progress.
type callers struct {
	mu     sync.Mutex
	active map[activity]int
}

func (c *callers) enter(a activity, bound int) (leave func(), entered bool) {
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
