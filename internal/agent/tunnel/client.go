package tunnel

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// A Tunnel is an entrance, as the program that asked for it sees it.
type Tunnel struct {
	Address  string // to connect to
	Port     uint16
	Entrance string // the name of its host
	request  net.Conn
	body     io.Closer
	events   *json.Decoder
}

var direct = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// HostName asks the agent at api what the cluster calls its host.
func HostName(ctx context.Context, api string) (string, error) {
	answer, err := Caller{API: api}.post(ctx, "/v1/hello", greeting{})
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	var hello struct{ Host string }
	if json.NewDecoder(answer.Body).Decode(&hello) != nil || hello.Host == "" {
		return "", fmt.Errorf("%s answered %s, and not as an agent would", api, answer.Status)
	}
	return hello.Host, nil
}

func (c Caller) post(ctx context.Context, path string, fields any) (*http.Response, error) {
	body, _ := json.Marshal(fields) // strings and numbers cannot fail
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.API+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := cmp.Or(c.HTTP, direct).Do(request)
	if err != nil {
		return nil, err
	}
	if err := compat.CheckAgent(c.API, answer.Header.Get(compat.Header)); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// Open asks the agent at api for an entrance, which lasts until ctx ends or it is closed. A refusal is an *Error.
func Open(ctx context.Context, api string, r Request) (*Tunnel, error) {
	return Caller{API: api}.Open(ctx, r)
}

// Open is like the function of that name.
func (c Caller) Open(ctx context.Context, r Request) (*Tunnel, error) {
	var request net.Conn
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { request = got.Conn }}
	answer, err := c.post(httptrace.WithClientTrace(ctx, trace), "/v1/tunnel", r)
	if err != nil {
		return nil, err
	}
	t := &Tunnel{request: request, body: answer.Body, events: json.NewDecoder(answer.Body)}
	first, err := t.Next()
	if err == nil && first.Kind == Listening {
		t.Address = net.JoinHostPort(first.Host, strconv.Itoa(first.Port))
		t.Port = uint16(first.Port)
		t.Entrance = first.Entrance
		return t, nil
	}
	t.Close()
	if first.Code == "" {
		return nil, fmt.Errorf("%s answered %s, and not as an agent would", c.API, answer.Status)
	}
	return nil, &first.Error
}

// Next waits for an event. It returns io.EOF when all is over, and another error if the agent is lost.
func (t *Tunnel) Next() (e Event, err error) {
	err = t.events.Decode(&e)
	return e, err
}

// Shut is like Close, but Next goes on for about a second to tell how the port and its connections end.
func (t *Tunnel) Shut() {
	if request, is := t.request.(*net.TCPConn); is {
		request.CloseWrite()
	}
	time.AfterFunc(2*shutGrace, t.Close) // The agent may be paused.
}

// Close takes no more connections. Those that are open go on.
func (t *Tunnel) Close() { t.body.Close() }

// A Pool is a pool as its owner sees it.
type Pool struct {
	control io.ReadWriteCloser
	events  *json.Decoder
}

// OpenPool asks the agent at api for a pool, which lasts until it is closed.
func OpenPool(ctx context.Context, api string) (*Pool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+api+"/v1/pool", nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {PoolProtocol}}
	answer, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	control, upgraded := answer.Body.(io.ReadWriteCloser)
	if !upgraded {
		answer.Body.Close()
		return nil, fmt.Errorf("%s answered %s, and not as an agent would", api, answer.Status)
	}
	return &Pool{control, json.NewDecoder(control)}, nil
}

// Send gives an order, and does not wait for its effect.
func (p *Pool) Send(o Order) error { return json.NewEncoder(p.control).Encode(o) }

// Next waits for an event.
func (p *Pool) Next() (e Event, err error) {
	err = p.events.Decode(&e)
	return e, err
}

// Close resets all of the pool's connections.
func (p *Pool) Close() { p.control.Close() }
