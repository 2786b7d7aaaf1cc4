package rpc

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime/debug"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const (
	maxCalls   = 1 << 17 // in progress on one connection; the handler has tighter bounds
	maxHeaders = 64
	// maxHead bounds all of a call but its body, as over HTTP. The handler holds that, and charges only the body.
	maxHead = 16 << 10
	// shortFrame is the longest frame that needs no claim on memory. The bounds on connections and on calls cover short
	// frames.
	shortFrame = 16 << 10
	// silenceLimit is how long a server keeps a silent connection. Clients ping far sooner.
	silenceLimit = 30 * time.Second
)

// A FastPath is offered each request before the handler, on the connection's reader, and must not block. If it takes a
// request, it must call answer once, at any time. It may return a function, which is called when the client gives up or
// hangs up.
type FastPath func(request *wire.Call, answer Answer) (abandon func(), taken bool)

// An Answer queues a response, and does not block. The connection's writer calls response later, or never if the
// connection has ended.
type Answer func(response func() wire.Call)

// Limits bound what one connection can make a server hold.
type Limits struct {
	MaxFrame int // A longer frame breaks the connection.
	// Claim returns an empty claim on behalf of whoever uses the connection, for the bytes of a long frame and
	// of responses that wait to be written. It is called concurrently.
	Claim func() budget.Claim

	// HandlerAdmits says that the handler bounds its own calls. The next frame is then read only once the handler has
	// called Admitted, or has returned. Otherwise calls could pile up faster than it can refuse them.
	HandlerAdmits bool

	// Turns, if set, returns the turns of whoever uses the connection now. A connection holds one until the handler admits
	// its call, so the handler must call EndTurn before it waits for anything earlier.
	Turns func() Turns
}

type admittedKey struct{}

// An admission is what a handler can tell the reader of its connection.
type admission struct{ admitted, endTurn func() }

// EndTurn passes on the turn in which a request was read. The connection's next frame still waits for Admitted.
func EndTurn(r *http.Request) {
	if a, ours := r.Context().Value(admittedKey{}).(admission); ours {
		a.endTurn()
	}
}

// Admitted tells the server that a request has a place within the handler's bounds. It does nothing for another server's request.
func Admitted(r *http.Request) {
	if a, ours := r.Context().Value(admittedKey{}).(admission); ours {
		a.admitted()
	}
}

// Carries reports whether a request has come through this package.
func Carries(r *http.Request) bool { return r.Context().Value(admittedKey{}) != nil }

type server struct {
	*frameWriter
	limits   Limits
	fastPath FastPath
	handler  http.Handler
	from     string
	deadline time.Time // of the reader

	mu    sync.Mutex
	calls map[uint64]func() // the function that abandons each call, or nil
}

// Serve answers a connection's calls until it breaks or ctx ends, closes it, and returns why. Their contexts derive
// from ctx.
func Serve(ctx context.Context, conn net.Conn, fastPath FastPath, handler http.Handler, limits Limits) error {
	s := &server{frameWriter: newFrameWriter(ctx, conn), limits: limits, fastPath: fastPath, handler: handler, from: conn.RemoteAddr().String(), calls: map[uint64]func(){}}
	defer s.abandonAll()
	frames := wire.NewFrameReader(conn, limits.MaxFrame)
	for s.awaitRoom(ctx, nil) == nil {
		if err := s.readFrame(frames); err != nil {
			s.fail(err)
		}
	}
	return context.Cause(s.ctx)
}

// readFrame leaves a long frame in the socket until there is room for it, since a client may send most of one and stop.
func (s *server) readFrame(frames *wire.FrameReader) error {
	renew(&s.deadline, silenceLimit, s.conn.SetReadDeadline)
	size, err := frames.Announced()
	if err != nil {
		return err
	}
	if size > shortFrame && size <= s.limits.MaxFrame {
		claim := s.limits.Claim()
		defer claim.Release()
		ctx, cancel := context.WithDeadline(s.ctx, s.deadline)
		defer cancel()
		if err := claim.Await(ctx, size); err != nil {
			return err
		}
	}
	frameType, body, err := frames.Next()
	if err != nil {
		return err
	}
	defer frames.Trim(2 * shortFrame)
	endTurn := func() {}
	if s.limits.Turns != nil {
		endTurn = sync.OnceFunc(s.limits.Turns().Take())
	}
	defer endTurn()
	return s.take(frameType, body, endTurn)
}

// deliver queues a response of about that size. The client may not be reading, so a long response, and any that finds
// the backlog full, counts against the limits until it has been written. With no room for that, a bare refusal takes its place.
func (s *server) deliver(id uint64, size int, queue func()) {
	s.forget(id)
	if size <= shortFrame && !s.congested() {
		queue()
		return
	}
	claim := s.limits.Claim()
	if !claim.Try(size) {
		s.send(frameResponse, &wire.Call{ID: id, Status: http.StatusServiceUnavailable})
		return
	}
	queue()
	s.releaseWhenWritten(&claim)
}

// headTooLong is an error in Connect's protocol. A client would take a bare status for no answer, and try again for ever.
const headTooLong = `{"code":"invalid_argument","message":"the request's headers are too long: use a shorter token"}`

var asJSON = []wire.CallHeader{{Name: "Content-Type", Value: "application/json"}}

func (s *server) take(frameType byte, body []byte, endTurn func()) error {
	// A long head does not break the connection, which an agent shares among its host's users.
	if id, head := wire.MeasureCall(body); head > maxHead {
		s.send(frameResponse, &wire.Call{ID: id, Status: http.StatusRequestHeaderFieldsTooLarge, Headers: asJSON, Body: []byte(headTooLong)})
		return nil
	}
	call := new(wire.Call)
	if err := call.Decode(body); err != nil {
		return err
	}
	switch frameType {
	case frameRequest:
		return s.begin(call, endTurn)
	case frameCancel:
		s.mu.Lock()
		abandon := s.calls[call.ID]
		s.mu.Unlock()
		if abandon != nil {
			abandon()
		}
	case framePing:
		s.send(framePing, &wire.Call{})
	}
	return nil
}

func (s *server) begin(call *wire.Call, endTurn func()) error {
	id := call.ID
	s.mu.Lock()
	_, repeated := s.calls[id]
	if !repeated {
		s.calls[id] = nil
	}
	inProgress := len(s.calls)
	s.mu.Unlock()
	if repeated || inProgress > maxCalls || len(call.Headers) > maxHeaders {
		return fmt.Errorf("%w: call %d repeats an ID, is one too many, or has too many headers", wire.ErrMalformed, id)
	}
	abandon, taken := s.fastPath(call, func(response func() wire.Call) {
		s.deliver(id, answerSize, func() {
			s.respond(func() wire.Call {
				made := response()
				made.ID = id
				return made
			})
		})
	})
	if !taken {
		ctx, cancel := context.WithCancel(s.ctx)
		abandon = cancel
		judged := make(chan struct{})
		goOn := sync.OnceFunc(func() { close(judged) })
		go func() {
			defer cancel()
			defer goOn()
			response := s.handle(context.WithValue(ctx, admittedKey{}, admission{goOn, endTurn}), call)
			response.ID = id
			s.deliver(id, max(len(response.Body), answerSize), func() { s.send(frameResponse, &response) })
		}()
		if s.limits.HandlerAdmits {
			<-judged
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, unanswered := s.calls[id]; unanswered {
		s.calls[id] = abandon
	}
	return nil
}

func (s *server) forget(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.calls, id)
}

func (s *server) abandonAll() {
	s.fail(nil)
	s.mu.Lock()
	calls := s.calls
	s.calls = nil
	s.mu.Unlock()
	for _, abandon := range calls {
		if abandon != nil {
			abandon()
		}
	}
}

func (s *server) handle(ctx context.Context, call *wire.Call) (response wire.Call) {
	defer func() {
		if failure := recover(); failure != nil { // As in package http, only this call fails.
			response.Status = http.StatusBadGateway
			if failure != http.ErrAbortHandler {
				slog.Error("a handler panicked", "path", call.Path, "panic", failure, "stack", string(debug.Stack()))
			}
		}
	}()
	request := http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: call.Path}, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, RemoteAddr: s.from,
		Header: headerOf(call), Body: io.NopCloser(bytes.NewReader(call.Body)), ContentLength: int64(len(call.Body)),
	}
	return Record(func(w http.ResponseWriter) { s.handler.ServeHTTP(w, request.WithContext(ctx)) })
}

// Record returns the response that write makes.
func Record(write func(http.ResponseWriter)) wire.Call {
	w := &response{header: http.Header{}}
	write(w)
	return wire.Call{Status: uint32(cmp.Or(w.status, http.StatusOK)), Headers: flatten(w.header), Body: w.body}
}

type response struct {
	status int
	header http.Header
	body   []byte
}

func (r *response) Header() http.Header    { return r.header }
func (r *response) WriteHeader(status int) { r.status = cmp.Or(r.status, status) }

func (r *response) Write(p []byte) (int, error) {
	r.body = append(r.body, p...)
	return len(p), nil
}
