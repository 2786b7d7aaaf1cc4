package shuttle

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

	"github.com/shufflefair/shufflefair/internal/wire"
)

const (
	maxCalls   = 1 << 17 // in progress on one connection; the handler has tighter bounds
	maxHeaders = 64
	// silenceLimit is far beyond the time after which a client pings.
	silenceLimit = 30 * time.Second
)

type server struct {
	*link
	handler http.Handler
	from    string

	mu    sync.Mutex
	calls map[uint64]context.CancelFunc
}

// Serve answers a connection's calls until it breaks or ctx ends, closes it, and returns why. Their contexts derive
// from ctx. A frame over maxFrame bytes breaks the connection.
func Serve(ctx context.Context, conn net.Conn, handler http.Handler, maxFrame int) error {
	s := &server{link: newLink(ctx, conn), handler: handler, from: conn.RemoteAddr().String(), calls: map[uint64]context.CancelFunc{}}
	frames := wire.NewFrameReader(conn, maxFrame)
	for s.awaitRoom(ctx) == nil {
		_ = conn.SetReadDeadline(time.Now().Add(silenceLimit))
		frameType, body, err := frames.Next()
		if err == nil {
			err = s.take(frameType, body)
		}
		if err != nil {
			s.fail(err)
		}
	}
	return context.Cause(s.ctx)
}

func (s *server) take(frameType byte, body []byte) error {
	call := new(wire.Call)
	if err := call.Decode(body); err != nil {
		return err
	}
	switch frameType {
	case frameRequest:
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.calls[call.ID] != nil || len(s.calls) == maxCalls || len(call.Headers) > maxHeaders {
			return fmt.Errorf("%w: call %d repeats an ID, is one too many, or has too many headers", wire.ErrMalformed, call.ID)
		}
		ctx, cancel := context.WithCancel(s.ctx)
		s.calls[call.ID] = cancel
		go s.answer(ctx, call)
	case frameCancel:
		s.mu.Lock()
		defer s.mu.Unlock()
		if cancel := s.calls[call.ID]; cancel != nil {
			cancel()
		}
	case framePing:
		s.send(framePing, &wire.Call{})
	}
	return nil
}

func (s *server) answer(ctx context.Context, call *wire.Call) {
	w := &response{header: http.Header{}}
	defer func() {
		if failure := recover(); failure != nil { // as in package http, only this call fails, and half an answer is none
			if w = (&response{status: http.StatusBadGateway}); failure != http.ErrAbortHandler {
				slog.Error("a handler panicked", "path", call.Path, "panic", failure, "stack", string(debug.Stack()))
			}
		}
		s.send(frameResponse, &wire.Call{ID: call.ID, Status: uint32(cmp.Or(w.status, http.StatusOK)), Headers: flatten(w.header), Body: w.body})
		s.mu.Lock()
		defer s.mu.Unlock()
		s.calls[call.ID]()
		delete(s.calls, call.ID)
	}()
	request := http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: call.Path}, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, RemoteAddr: s.from,
		Header: headerOf(call), Body: io.NopCloser(bytes.NewReader(call.Body)), ContentLength: int64(len(call.Body)),
	}
	s.handler.ServeHTTP(w, request.WithContext(ctx))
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
