package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A TunnelError says why a connection was refused or broke. docs/reference/agent-api.md lists the codes.
type TunnelError struct {
	Code    string `json:"error"`
	Message string `json:"message"`
}

func (e *TunnelError) Error() string { return e.Code + ": " + e.Message }

// A tunnelEvent is a line of the agent's answer to a request for a tunnel.
type tunnelEvent struct {
	Event string
	Host  string
	Port  int
	From  string
	TunnelError
}

func nextEvent(events *json.Decoder) (e tunnelEvent, err error) {
	if err := events.Decode(&e); err != nil {
		return e, fmt.Errorf("%w: %v", ErrAgentLost, err)
	}
	if e.Code != "" {
		return e, &e.TunnelError
	}
	return e, nil
}

// awaitAccepted passes over the refusals of other users' connections, which are no fault of the one from this address.
func awaitAccepted(events *json.Decoder, own string) error {
	for {
		if e, err := nextEvent(events); e.Event != "refused" || e.From == own {
			return err
		}
	}
}

// tunnelAPI returns the address of the local agent's tunnel API. It reads the agent's file each time, since an agent
// that shares its machine draws a new port when it restarts.
func (c *Client) tunnelAPI() string {
	text, _ := os.ReadFile(c.agent + ".tunnel-api")
	return cmp.Or(string(bytes.TrimSpace(text)), "127.0.0.1:7404")
}

// restartPatience is how long an agent may refuse connections, and still be taken to be restarting.
const restartPatience = 5 * time.Second

// callAgent sits out a restart of the agent, which leaves its socket behind.
func (c *Client) callAgent(ctx context.Context, path string, fields map[string]any) (*http.Response, error) {
	body, _ := json.Marshal(fields)
	for began := time.Now(); ; {
		answer, err := c.postToAgent(ctx, path, body)
		gone := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
		if !gone || time.Since(began) > restartPatience {
			return answer, err
		}
		if _, noSocket := os.Stat(c.agent); noSocket != nil || !clock.Pause(ctx, 20*time.Millisecond) {
			return nil, err
		}
	}
}

func (c *Client) postToAgent(ctx context.Context, path string, body []byte) (*http.Response, error) {
	api := c.tunnelAPI()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+api+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	toAgent := &http.Client{Transport: &http.Transport{DialContext: sock.AgentDialer{Socket: c.agent}.DialContext, DisableKeepAlives: true}}
	answer, err := toAgent.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no agent takes tunnels at %s: check that it runs, and that tunnel_ports is set in its configuration: %w", api, err)
	}
	if err := compat.CheckAgent(api, answer.Header.Get(compat.Header)); err != nil {
		_ = answer.Body.Close()
		return nil, err
	}
	return answer, nil
}

// hostName asks the local agent what the cluster calls this host.
func (c *Client) hostName(ctx context.Context) (string, error) {
	answer, err := c.callAgent(ctx, "/v1/hello", map[string]any{})
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	hello, err := nextEvent(json.NewDecoder(answer.Body))
	return hello.Host, err
}

// Connect returns a connection to a port on another host, whose bytes in both directions belong to the coflow. The
// host is given by its name in the cluster, its address or its DNS name. If the server refuses, the first read or
// write fails, or at times Connect itself.
func (s *Scope) Connect(host string, port uint16) (*Conn, error) { return s.connect(host, port, false) }

func (s *Scope) connect(host string, port uint16, library bool) (*Conn, error) {
	if err := s.beginDial(); err != nil {
		return nil, err
	}
	defer s.dials.Done()
	conn, err := s.request(host, port, library, true)
	if errors.Is(err, errNotDirect) {
		return s.request(host, port, library, false)
	}
	return conn, err
}

var errReturned = errors.New("the coflow's job has returned")

func (s *Scope) beginDial() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.returned {
		return errReturned
	}
	s.dials.Add(1)
	return nil
}

// directPatience allows for one lost SYN.
const directPatience = 2 * time.Second

// errNotDirect says that the server has not seen the connection, so that a tunnel may be tried.
var errNotDirect = errors.New("the server cannot be reached directly")

// request leaves the choice of the way to the agent, if direct is set.
func (s *Scope) request(host string, port uint16, library, direct bool) (_ *Conn, err error) {
	answer, err := s.client.callAgent(s.ctx, "/v1/tunnel", map[string]any{"ticket": s.ticket, "host": host, "port": port, "once": true, "direct": direct})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = answer.Body.Close()
		}
	}()
	events := json.NewDecoder(answer.Body)
	listening, err := nextEvent(events)
	if err != nil {
		return nil, err
	}
	server := net.JoinHostPort(host, strconv.Itoa(int(port)))
	broke := func(why error) error {
		if refusal, is := errors.AsType[*TunnelError](why); is && refusal.Code == "stale" && listening.Event == "direct" {
			return errNotDirect
		}
		s.fail(server, why)
		return why
	}
	from, _ := netip.ParseAddrPort(listening.From) // A tunnel has none.
	dialer := sock.DialerFrom(from)
	if from.IsValid() {
		dialer.Timeout = directPatience
	}
	dialled, err := dialer.DialContext(s.ctx, "tcp", net.JoinHostPort(listening.Host, strconv.Itoa(listening.Port)))
	if errors.Is(err, syscall.ECONNRESET) { // The connection was made, and broke before the dial had returned.
		return nil, broke(whyBroken(events, err))
	} else if err != nil && from.IsValid() {
		return nil, errNotDirect
	} else if err != nil {
		return nil, err
	}
	tcp := dialled.(*net.TCPConn)
	conn := &Conn{TCPConn: tcp, tcpMethods: tcp, scope: s, server: server, library: library, judged: make(chan struct{})}
	// The job must not have the socket before the agent has accepted it, since the agent cannot tell who owned a closed one.
	if err := awaitAccepted(events, dialled.LocalAddr().String()); err != nil {
		_ = dialled.Close()
		return nil, broke(err)
	}
	err = s.admit(conn, func() error {
		defer answer.Body.Close()
		_, err := nextEvent(events)
		return err
	})
	if err != nil {
		_ = dialled.Close()
		return nil, broke(err)
	}
	return conn, nil
}

// admit makes a new connection the job's. A library's spare one may come after the job has returned, and then ends like the
// others. Any other that comes so late was meant for bytes that will never be sent.
func (s *Scope) admit(conn *Conn, awaitEnd func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended || s.returned && !conn.library {
		return errReturned
	}
	s.open[conn], s.unjudged[conn] = struct{}{}, struct{}{}
	s.watchers.Go(func() {
		defer close(conn.judged)
		conn.judge(awaitEnd())
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.unjudged, conn)
	})
	return nil
}

// whyBroken returns the agent's word on a connection that has been reset, or else symptom.
func whyBroken(events *json.Decoder, symptom error) error {
	for range 2 { // It may first say that it has accepted the connection.
		if _, err := nextEvent(events); err != nil {
			return err
		}
	}
	return symptom
}

// DialContext is Connect for a library that takes a dialer, such as http.Transport. The coflow's context governs.
// The result is a *Conn.
//
// Such a library never calls CloseWrite, so its protocol must mark the ends of its messages, and the job must return its
// errors. Its connection also ends cleanly if it is idle when the library closes it or the job returns nil: no read or write
// has failed, and the last request has had an answer. For a library that expects no answer, wrap the Conn so that Close
// calls CloseWrite first. That ends a failed request cleanly too.
//
// Two things happen to a library's sound connections and to its broken ones alike: it reads the server's end, or leaves
// bytes unread. After those, as after any answer, Client.Coflow succeeds, but leaves the coflow Unverified unless the job
// calls ConfirmReceived.
func (s *Scope) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	host, digits, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("address %q: write it as host:port", address)
	}
	conn, err := s.connect(host, uint16(port), true)
	if err != nil {
		return nil, err
	}
	return conn, nil
}
