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
	"net/netip"
	"strconv"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
)

// A Tunnel is an entrance, as the program that asked for it sees it.
type Tunnel struct {
	Address string // to connect to
	request net.Conn
	body    io.Closer
	events  *json.Decoder
	lingers bool
}

func (c Caller) client() *http.Client {
	transport := &http.Transport{DialContext: sock.AgentDialer{Socket: c.Socket}.DialContext, DisableKeepAlives: true}
	return cmp.Or(c.HTTP, &http.Client{Transport: transport})
}

// HostName asks the agent what the cluster calls its host.
func (c Caller) HostName(ctx context.Context) (string, error) {
	answer, err := c.post(ctx, "/v1/hello", struct{}{})
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	var hello struct{ Host string }
	if json.NewDecoder(answer.Body).Decode(&hello) != nil || hello.Host == "" {
		return "", fmt.Errorf("%s answered %s, and not as an agent would", c.API, answer.Status)
	}
	return hello.Host, nil
}

func (c Caller) post(ctx context.Context, path string, fields any) (*http.Response, error) {
	body, _ := json.Marshal(fields) // strings and numbers cannot fail
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.API+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	answer, err := c.client().Do(request)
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
	path := "/v1/tunnel"
	if r.DespiteDrain {
		path += "?" + DespiteDrainQuery + "=true"
	}
	answer, err := c.post(httptrace.WithClientTrace(ctx, trace), path, r)
	if err != nil {
		return nil, err
	}
	t := &Tunnel{request: request, body: answer.Body, events: json.NewDecoder(answer.Body), lingers: r.Linger}
	first, err := t.Next()
	if err == nil && first.Kind == Listening {
		t.Address = net.JoinHostPort(first.Host, strconv.Itoa(first.Port))
		return t, nil
	}
	t.Close()
	if first.Code == "" {
		return nil, fmt.Errorf("%s answered %s, and not as an agent would", c.API, answer.Status)
	}
	return nil, &first.Error
}

// APIHost is the address at which its agent has answered.
func (t *Tunnel) APIHost() netip.Addr {
	api, _ := netip.ParseAddrPort(t.request.RemoteAddr().String())
	return api.Addr()
}

// Next waits for an event. It returns io.EOF when all is over, and another error if the agent is lost.
func (t *Tunnel) Next() (e Event, err error) {
	err = t.events.Decode(&e)
	return e, err
}

// Shut is like Close, but Next goes on to tell how the port and its connections end: for about a second, or with
// Request.Linger until they have.
func (t *Tunnel) Shut() {
	if request, is := t.request.(*net.TCPConn); is {
		request.CloseWrite()
	}
	if !t.lingers {
		time.AfterFunc(2*shutGrace, t.Close) // The agent may be paused.
	}
}

// Close takes no more connections. Those that are open go on.
func (t *Tunnel) Close() { t.body.Close() }

// A Pool is a pool as its owner sees it.
type Pool struct {
	control io.Closer
	orders  lineWriter
	events  *json.Decoder
}

// OpenPool asks the agent at api for a pool, which lasts until it is closed.
func OpenPool(ctx context.Context, api string) (*Pool, error) { return Caller{API: api}.OpenPool(ctx) }

// OpenPool is like the function of that name.
func (c Caller) OpenPool(ctx context.Context) (*Pool, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.API+"/v1/pool", nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {PoolProtocol}}
	answer, err := c.client().Do(request)
	if err != nil {
		return nil, err
	}
	control, upgraded := answer.Body.(io.ReadWriteCloser)
	if !upgraded {
		answer.Body.Close()
		return nil, fmt.Errorf("%s answered %s, and not as an agent would", c.API, answer.Status)
	}
	return newPool(control), nil
}

func newPool(control io.ReadWriteCloser) *Pool {
	p := &Pool{control: control, events: json.NewDecoder(control)}
	p.orders.write = func(lines []byte) error {
		_, err := control.Write(lines)
		return err
	}
	return p
}

// Send gives an order, and does not wait for its effect.
func (p *Pool) Send(o Order) error { return p.orders.send(o) }

// Next waits for an event.
func (p *Pool) Next() (e Event, err error) {
	err = p.events.Decode(&e)
	return e, err
}

// Close resets all of the pool's connections.
func (p *Pool) Close() { p.control.Close() }

// A Caller makes a program's short calls to its agent's API. A refusal is an *Error.
type Caller struct {
	API    string
	Socket string       // the agent's Unix socket, if that is known
	HTTP   *http.Client // It may be nil.
}

// Claim returns once both hosts' agents hold the connection.
func (c Caller) Claim(ctx context.Context, claim Claim) error {
	return c.call(ctx, "/v1/claim", claim, &struct{}{})
}

// Release ends a claim, and leaves the connection running.
func (c Caller) Release(ctx context.Context, claim Claim) error {
	return c.call(ctx, "/v1/release", claim, &struct{}{})
}

// InPlace asks whether the agent schedules in place, and for its diagnosis.
func (c Caller) InPlace(ctx context.Context) (InPlace, error) {
	var hello struct {
		InPlace InPlace `json:"in_place"`
	}
	err := c.call(ctx, "/v1/hello", map[string]bool{"diagnose": true}, &hello)
	return hello.InPlace, err
}

func (c Caller) call(ctx context.Context, path string, in, out any) error {
	body, _ := json.Marshal(in) // Strings and addresses cannot fail.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.API+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	answer, err := c.client().Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode == http.StatusOK {
		return json.NewDecoder(answer.Body).Decode(out)
	}
	refusal := new(Error)
	err = json.NewDecoder(answer.Body).Decode(refusal)
	if err != nil {
		return fmt.Errorf("%s answered %s, and not as an agent would", c.API, answer.Status)
	}
	return refusal
}

// Guard asks whether the agent guards its ports. It returns nil if tunnels are off.
func (c Caller) Guard(ctx context.Context) (*Guard, error) {
	var hello struct{ Guard *Guard }
	err := c.call(ctx, "/v1/hello", struct{}{}, &hello)
	return hello.Guard, err
}
