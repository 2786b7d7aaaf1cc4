// Package shuttle carries small HTTP calls, many at a time on one TLS connection, with fewer steps than HTTP/2.
// It is only a transport: the handlers, tokens and limits on either side of it are those that curl and gRPC meet.
// A server may also take its commonest calls before the handler does, and answer them with no goroutine of their own.
//
//	client                    server
//	Request  id, ...    ->
//	Cancel   id         ->             if the caller gives up
//	                    <-    Response id, ...   in any order
//	Ping                ->             after a silence
//	                    <-    Ping
//
// A call is one frame each way, and so one write and one wake-up each way. HTTP/2 writes headers and body apart, and
// passes each through several goroutines. The price is that nothing can be streamed.
package shuttle

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Protocol is the name to agree on in the TLS handshake.
const Protocol = "shufflefair-calls-1"

// Protobuf is the header of a body in Connect's binary encoding.
var Protobuf = wire.CallHeader{Name: "Content-Type", Value: "application/proto"}

// The frames. Each holds a wire.Call; other types are skipped.
const (
	frameRequest byte = iota + 1
	frameResponse
	frameCancel
	framePing
)

const (
	// backlog is how much may wait to be written before whoever makes more work is held up.
	backlog      = 64 << 10
	answerSize   = 512 // what a response counts for until it is made
	writeTimeout = 10 * time.Second
)

// A link is the writing half of either end. Frames that pile up during one write share the next.
type link struct {
	conn    net.Conn
	ctx     context.Context
	fail    context.CancelCauseFunc
	pending chan struct{}

	mu      sync.Mutex
	out     []byte
	unmade  []func() wire.Call // responses
	drained chan struct{}      // nil unless someone waits for room
	written chan struct{}      // nil unless someone waits for what is in out to be written
}

// newLink starts a link that lasts until ctx ends or fail is called, and then closes conn.
func newLink(ctx context.Context, conn net.Conn) *link {
	l := &link{conn: conn, pending: make(chan struct{}, 1)}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { _ = conn.Close() })
	go l.write()
	return l
}

func (l *link) send(frameType byte, call *wire.Call) {
	l.mu.Lock()
	l.out = wire.AppendFrame(l.out, frameType, call.Append)
	l.mu.Unlock()
	clock.Wake(l.pending)
}

// respond leaves the making of a response to the writer.
func (l *link) respond(response func() wire.Call) {
	l.mu.Lock()
	l.unmade = append(l.unmade, response)
	l.mu.Unlock()
	clock.Wake(l.pending)
}

// awaitRoom returns once the backlog is small, or the link or the call has ended.
func (l *link) awaitRoom(ctx context.Context, recalled <-chan struct{}) error {
	l.mu.Lock()
	if len(l.out)+len(l.unmade)*answerSize < backlog {
		l.mu.Unlock()
		return context.Cause(l.ctx)
	}
	if l.drained == nil {
		l.drained = make(chan struct{})
	}
	drained := l.drained
	l.mu.Unlock()
	select {
	case <-drained:
	case <-l.ctx.Done():
	case <-ctx.Done():
		return ctx.Err()
	case <-recalled:
		return errRecalled
	}
	return context.Cause(l.ctx)
}

// awaitWritten returns once all that has been sent is written, or the link has ended.
func (l *link) awaitWritten() {
	l.mu.Lock()
	if l.written == nil {
		l.written = make(chan struct{})
	}
	written := l.written
	l.mu.Unlock()
	clock.Wake(l.pending)
	select {
	case <-written:
	case <-l.ctx.Done():
	}
}

func (l *link) write() {
	var batch []byte
	var responses []func() wire.Call
	for {
		select {
		case <-l.pending:
		case <-l.ctx.Done():
			return
		}
		l.mu.Lock()
		written := l.written
		l.written = nil
		batch, l.out = l.out, batch[:0]
		responses, l.unmade = l.unmade, responses[:0]
		if l.drained != nil {
			close(l.drained)
			l.drained = nil
		}
		l.mu.Unlock()
		for _, response := range responses {
			call := response()
			batch = wire.AppendFrame(batch, frameResponse, call.Append)
		}
		clear(responses)
		if len(batch) > 0 {
			_ = l.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
			if _, err := l.conn.Write(batch); err != nil {
				l.fail(err)
				return
			}
		}
		if written != nil {
			close(written)
		}
		if cap(batch) > backlog { // an idle connection must not keep a long frame's buffer
			batch, responses = nil, nil
		}
	}
}

func flatten(h http.Header) []wire.CallHeader {
	flat := make([]wire.CallHeader, 0, len(h))
	for name, values := range h {
		for _, value := range values {
			flat = append(flat, wire.CallHeader{Name: name, Value: value})
		}
	}
	return flat
}

func headerOf(call *wire.Call) http.Header {
	h := make(http.Header, len(call.Headers))
	for _, field := range call.Headers {
		h.Add(field.Name, field.Value)
	}
	return h
}
