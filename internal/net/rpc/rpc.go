// Package rpc carries small HTTP calls, many at a time on one TLS connection, with fewer steps than HTTP/2.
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
//
// The reasons are in journal/decisions/the-path-of-a-call.md and journal/decisions/finding-the-leader.md.
package rpc

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// Protocol is the name to agree on in the TLS handshake.
const Protocol = "shufflefair-calls-1"

// Protobuf is the header of a body in Connect's binary encoding.
var Protobuf = wire.CallHeader{Name: "Content-Type", Value: "application/proto"}

// These are the frame types. Each frame holds a wire.Call, and a reader skips the types that it does not know.
const (
	frameRequest byte = iota + 1
	frameResponse
	frameCancel
	framePing
)

const (
	// backlog is how many bytes may wait to be written before new calls are held up.
	backlog      = 64 << 10
	answerSize   = 512 // what a deferred response counts for in the backlog
	writeTimeout = 10 * time.Second
)

// A frameWriter is the writing half of either end. Frames that pile up during one write share the next.
type frameWriter struct {
	conn    net.Conn
	ctx     context.Context
	fail    context.CancelCauseFunc
	pending chan struct{}

	mu       sync.Mutex
	out      []byte
	deferred []func() wire.Call // responses that the writer has yet to make
	drained  chan struct{}      // nil unless someone waits for room
	claims   []*budget.Claim    // on the memory of what is queued
}

// newFrameWriter starts a writer that runs until ctx ends or fail is called, and then closes conn.
func newFrameWriter(ctx context.Context, conn net.Conn) *frameWriter {
	w := &frameWriter{conn: conn, pending: make(chan struct{}, 1)}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	context.AfterFunc(w.ctx, func() { _ = conn.Close() })
	go w.write()
	return w
}

func (w *frameWriter) send(frameType byte, call *wire.Call) {
	w.mu.Lock()
	w.out = wire.AppendFrame(w.out, frameType, call.Append)
	w.mu.Unlock()
	clock.Wake(w.pending)
}

// respond queues a function that makes a response. The writer's goroutine calls it.
func (w *frameWriter) respond(response func() wire.Call) {
	w.mu.Lock()
	w.deferred = append(w.deferred, response)
	w.mu.Unlock()
	clock.Wake(w.pending)
}

// awaitRoom returns once the backlog is small, or the connection or the call has ended.
func (w *frameWriter) awaitRoom(ctx context.Context, aborted <-chan struct{}) error {
	w.mu.Lock()
	if len(w.out)+len(w.deferred)*answerSize < backlog {
		w.mu.Unlock()
		return context.Cause(w.ctx)
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
	}
	drained := w.drained
	w.mu.Unlock()
	select {
	case <-drained:
	case <-w.ctx.Done():
	case <-ctx.Done():
		return ctx.Err()
	case <-aborted:
		return errAborted
	}
	return context.Cause(w.ctx)
}

// congested reports whether the backlog is full.
func (w *frameWriter) congested() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.out)+len(w.deferred)*answerSize >= backlog
}

// releaseWhenWritten releases a claim once all that has been queued is written, or the connection has ended.
func (w *frameWriter) releaseWhenWritten(claim *budget.Claim) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ctx.Err() != nil {
		claim.Release()
		return
	}
	w.claims = append(w.claims, claim)
	clock.Wake(w.pending)
}

// releaseClaims is for a writer that has ended, after which releaseWhenWritten keeps no more.
func (w *frameWriter) releaseClaims() {
	w.mu.Lock()
	defer w.mu.Unlock()
	release(w.claims)
	w.claims = nil
}

func release(claims []*budget.Claim) {
	for _, claim := range claims {
		claim.Release()
	}
}

func (w *frameWriter) write() {
	defer w.releaseClaims()
	var batch []byte
	var deadline time.Time
	var responses []func() wire.Call
	for {
		select {
		case <-w.pending:
		case <-w.ctx.Done():
		}
		if w.ctx.Err() != nil {
			return
		}
		w.mu.Lock()
		claims := w.claims
		w.claims = nil
		batch, w.out = w.out, batch[:0]
		responses, w.deferred = w.deferred, responses[:0]
		if w.drained != nil {
			close(w.drained)
			w.drained = nil
		}
		w.mu.Unlock()
		for _, response := range responses {
			call := response()
			batch = wire.AppendFrame(batch, frameResponse, call.Append)
		}
		clear(responses)
		if len(batch) > 0 {
			renew(&deadline, writeTimeout, w.conn.SetWriteDeadline)
			if _, err := w.conn.Write(batch); err != nil {
				w.fail(err)
			}
		}
		release(claims)
		if cap(batch) > backlog { // An idle connection must not keep a long frame's buffer.
			batch = nil
			responses = nil
		}
	}
}

// renew leaves a deadline at least limit ahead. It moves it only now and then, since each move takes the lock of a heap of timers.
func renew(deadline *time.Time, limit time.Duration, set func(time.Time) error) {
	if time.Until(*deadline) < limit {
		*deadline = time.Now().Add(limit + limit/16)
		_ = set(*deadline) // If the connection has broken, its next use says so.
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
