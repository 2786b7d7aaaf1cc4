package rpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/wire"
)

const maxResponse = 64 << 20

var errAborted = errors.New("the call was taken back")

// A Client makes calls on one connection.
type Client struct {
	*frameWriter

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan *wire.Call
}

// NewClient takes over conn until ctx ends. It pings a server that has been silent for pingAfter, and gives up on one
// that stays silent for as long again.
func NewClient(ctx context.Context, conn net.Conn, pingAfter time.Duration) *Client {
	c := &Client{frameWriter: newFrameWriter(ctx, conn), waiting: map[uint64]chan *wire.Call{}}
	go func() { c.fail(fmt.Errorf("the connection broke: %v", c.read(pingAfter))) }()
	return c
}

// Broken reports whether no call can succeed any more.
func (c *Client) Broken() bool { return c.ctx.Err() != nil }

func (c *Client) read(pingAfter time.Duration) error {
	frames := wire.NewFrameReader(c.conn, maxResponse)
	for silent, pingedAt := false, time.Now(); ; {
		if silent || time.Since(pingedAt) > silenceLimit/3 { // Even a busy server must hear something.
			c.send(framePing, &wire.Call{})
			pingedAt = time.Now()
		}
		_ = c.conn.SetReadDeadline(time.Now().Add(pingAfter))
		frameType, body, err := frames.Next()
		silent = !silent && errors.Is(err, os.ErrDeadlineExceeded)
		if silent {
			continue
		}
		call := new(wire.Call)
		if err == nil {
			err = call.Decode(body)
		}
		if err != nil {
			return err
		}
		if frameType == frameResponse {
			if answered := c.forget(call.ID); answered != nil {
				answered <- call
			}
		}
	}
}

func (c *Client) forget(id uint64) chan *wire.Call {
	c.mu.Lock()
	defer c.mu.Unlock()
	answered := c.waiting[id]
	delete(c.waiting, id)
	return answered
}

// Call sends a request, and returns the response. It gives up when ctx ends or aborted is closed.
func (c *Client) Call(ctx context.Context, aborted <-chan struct{}, request wire.Call) (*wire.Call, error) {
	if err := c.awaitRoom(ctx, aborted); err != nil {
		return nil, err
	}
	answered := make(chan *wire.Call, 1)
	c.mu.Lock()
	c.lastID++
	request.ID = c.lastID
	c.waiting[c.lastID] = answered
	c.mu.Unlock()
	c.send(frameRequest, &request)
	select {
	case answer := <-answered:
		return answer, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	case <-ctx.Done():
	case <-aborted:
	}
	c.forget(request.ID)
	c.send(frameCancel, &wire.Call{ID: request.ID})
	return nil, cmp.Or(ctx.Err(), errAborted)
}

// RoundTrip sends a POST whole, and returns the whole response.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	call := wire.Call{Path: request.URL.Path, Headers: flatten(request.Header)}
	if request.Body != nil {
		var err error
		call.Body, err = io.ReadAll(request.Body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
	}
	answer, err := c.Call(request.Context(), nil, call)
	if err != nil {
		return nil, err
	}
	return &http.Response{
		StatusCode: int(answer.Status), Status: http.StatusText(int(answer.Status)), ProtoMajor: 1, ProtoMinor: 1, Request: request,
		Header: headerOf(answer), Body: io.NopCloser(bytes.NewReader(answer.Body)), ContentLength: int64(len(answer.Body)),
	}, nil
}
