package coordinator

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/door"
	"github.com/shufflefair/shufflefair/internal/registry"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const (
	// Requests in progress at one member. A tenant may be watching for the leader from every host.
	maxCallerRequests   = 65_536
	maxStrangerRequests = 4096
	// maxWrites bounds one caller's proposals in flight, and so how far it can push the others back in the log.
	maxWrites = 1024

	maxStrangerBody = 32 << 10 // enough to join, or to renew a certificate
)

var errTooLong = connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("the request is too long: send at most %d bytes", apiv1.MaxRequest))

// bound comes before every handler. It limits what each caller, and all strangers together, can make a member hold.
func (f *front) bound(w http.ResponseWriter, r *http.Request) {
	by, err := f.authenticate(tokenOf(r))
	kind, requests, size := activity{calling, by}, maxCallerRequests, int64(apiv1.MaxRequest)
	switch {
	case forwarded(r): // the first member has told callers from strangers
	case err == nil:
		r.Context().Value(passKey{}).(*door.Pass).Recognise(by)
	default:
		kind, requests, size = activity{kind: unidentified}, maxStrangerRequests, maxStrangerBody
	}
	leave, entered := f.callers.enter(kind, requests)
	if !entered {
		f.door.Refuse("refused one of too many requests", origin(r), nil)
		f.fail(w, r, unavailable(errors.New("too many of your requests are in progress")))
		return
	}
	defer leave()
	if r.ContentLength > apiv1.MaxRequest {
		f.door.Refuse("refused an oversized request", origin(r), nil)
		f.fail(w, r, errTooLong)
		return
	}
	if r.ContentLength > size && f.leading() == nil { // its token may be newer than this member's log
		f.fail(w, r, unavailable(errBadToken))
		return
	}
	if r.ContentLength != 0 {
		r = r.WithContext(r.Context()) // a copy: the server reads the original's Body
		r.Body = watchedBody{http.MaxBytesReader(w, r.Body, size), f.door, origin(r)}
	}
	f.mux.ServeHTTP(w, r)
}

// A watchedBody logs the requests that are too long or too slow, which fail before any method of a service is called.
type watchedBody struct {
	io.ReadCloser
	door *door.Door
	from string
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		b.door.Refuse("refused an oversized request", b.from, nil)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		b.door.Refuse("dropped a slow request", b.from, err)
	}
	return n, err
}

// An activity is a kind of work for one caller. Each has its own bound, so a flood turns away only its own kind.
type activity struct {
	kind uint8
	by   registry.Caller
}

// The kinds of activity.
const (
	calling uint8 = iota
	writing
	waiting
	looking
	unidentified
	held // for want of a leader
)

// writeOf charges a registration to its tenant. An administrator may register for many, and one's flood must not get
// another refused.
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
