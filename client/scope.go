package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
	"github.com/shufflefair/shufflefair/internal/net/sock"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// cancelTimeout is how long Coflow tries to cancel after a failure. A coflow that is not cancelled expires.
const cancelTimeout = 5 * time.Second

// A CoflowOption says how Client.Coflow registers its coflow, or ends it.
type CoflowOption struct{ apply func(*blockOptions) }

type blockOptions struct {
	Registration
	untilDelivered bool
}

// RunOf names the job of which the coflow is a run; see Registration.Job.
func RunOf(job string) CoflowOption {
	return CoflowOption{func(r *blockOptions) { r.Job = job }}
}

// Unshared says that the block's name is new and its own, so that it starts as soon as one with no name; see Registration.Provisional.
func Unshared() CoflowOption {
	return CoflowOption{func(r *blockOptions) { r.Provisional = true }}
}

// UntilDelivered ends a block with Client.SealAndWaitDelivered, and so with a coflow that is still active. It applies to a provisional
// coflow, unless the job has called AcceptBroken. It saves a commit, and lets the block end during an outage. It is off because nothing
// is then acknowledged. Turn it on wherever that does not matter. See journal/decisions/homes.md.
func UntilDelivered() CoflowOption {
	return CoflowOption{func(r *blockOptions) { r.untilDelivered = true }}
}

// Coflow registers a coflow for the time of job, whose sockets from Scope.Connect it schedules. The servers need no change,
// but their ports must be among the operator's tunnel_ports. If name is empty, one is drawn.
// Calls on several hosts may share a name. The first to finish seals the coflow, which then waits for the others' connections.
//
// When job returns nil, Coflow half-closes the sockets that are still open, discards what their servers still send, and
// waits until those have closed too. Then it seals the coflow, and waits until it has Succeeded. If job fails, a
// connection breaks or ctx ends, it cancels the coflow, also one that is still queued. It then resets every socket on
// which the job has not called CloseWrite, even those that the job has closed: see Conn.
func (c *Client) Coflow(ctx context.Context, name string, job func(*Scope) error, options ...CoflowOption) (result Coflow, _ error) {
	entrance, err := c.hostName(ctx)
	if err != nil {
		return Coflow{}, err
	}
	here, caller := []string{entrance}, NewCaller()
	wanted := blockOptions{Registration: Registration{Name: name, Entrances: here, Caller: caller}}
	for _, option := range options {
		option.apply(&wanted)
	}
	cf, err := c.registerOrWithdraw(ctx, wanted.Registration)
	if err != nil {
		return cf, err
	}
	s := &Scope{client: c, ticket: cf.Ticket, open: map[*Conn]struct{}{}}
	var stop context.CancelFunc
	s.ctx, stop = context.WithCancel(ctx)
	defer stop()
	s.job, s.endJob = context.WithCancelCause(ctx)
	defer context.AfterFunc(ctx, s.abandon)()
	completed := false
	defer func() { // also after a panic
		if !completed {
			s.abandon()
			brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
			defer cancel()
			cancelled, _ := c.Cancel(brief, cf.ID, "the job failed")
			result = cmp.Or(cancelled, result)
		}
	}()
	if err := job(s); err != nil {
		return cf, err
	}
	if err := s.finish(); err != nil {
		return cf, err
	}
	seal := Seal{Tunnels: true, Hosts: here, Caller: caller}
	if err := s.giveWord(&seal); err != nil {
		return cf, err
	}
	if wanted.untilDelivered && cf.Provisional && !seal.AcceptBroken {
		err := c.SealAndWaitDelivered(ctx, cf.ID, seal)
		completed = err == nil
		return cf, err
	}
	ended, err := c.SealAndWait(ctx, cf.ID, seal)
	if errors.Is(err, ErrConflict) { // Another caller with this name has sealed it, and the registration covers this host.
		ended, err = c.Wait(ctx, cf.ID)
	}
	if ended.State == Unverified && seal.AcceptBroken { // That caller may not have said the same.
		err = nil
	}
	completed = err == nil
	return cmp.Or(ended, cf), err
}

// registerOrWithdraw is Register for a caller that will not come back. If ctx ends first, it cancels the coflow, which
// would otherwise be admitted later, and hold one of its tenant's places until it was abandoned.
func (c *Client) registerOrWithdraw(ctx context.Context, r Registration) (Coflow, error) {
	r.Name, r.Provisional = cmp.Or(r.Name, rand.Text()), r.Provisional || r.Name == ""
	cf, err := c.Register(ctx, r)
	if err == nil || !expired(ctx) {
		return cf, err
	}
	brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	if _, refused := errors.AsType[*Refusal](err); cf.ID == 0 && !refused {
		// The registration may have taken effect, or may yet. Repeating it settles that, where looking for it would not.
		cf, _ = c.TryRegister(brief, r)
	}
	if cf.ID != 0 {
		withdrawn, _ := c.Cancel(brief, cf.ID, "the job gave up waiting")
		cf = cmp.Or(withdrawn, cf)
	}
	return cf, err
}

// maxWithheld bounds the connections that a job has closed, and whose clean ends wait for it to return.
const maxWithheld = 4096

var errSucceeded = errors.New("the job has returned nil")

// A Scope makes the connections of one call of Client.Coflow. It is safe for concurrent use.
type Scope struct {
	client   *Client
	ticket   string
	ctx      context.Context
	watchers sync.WaitGroup // one for each connection, until the agent has said how it ended

	job          context.Context // ends with the job, and with errSucceeded if that has gone well
	endJob       context.CancelCauseFunc
	withheld     atomic.Int64
	acceptBroken atomic.Bool
	received     atomic.Bool

	mu      sync.Mutex
	open    map[*Conn]struct{} // those that the job has not closed
	failure error              // of the first connection that broke
}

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

var toAgent = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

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
	if s.withheld.Load() >= maxWithheld {
		return nil, fmt.Errorf("%d closed connections wait for the job to return: call CloseWrite on each that is whole", maxWithheld)
	}
	conn, err := s.request(host, port, library, true)
	if errors.Is(err, errNotDirect) {
		return s.request(host, port, library, false)
	}
	return conn, err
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
	broke := func(why error) error {
		if refusal, is := errors.AsType[*TunnelError](why); is && refusal.Code == "stale" && listening.Event == "direct" {
			return errNotDirect
		}
		s.fail(fmt.Errorf("the connection to %s broke: %w", net.JoinHostPort(host, strconv.Itoa(int(port))), why))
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
	conn := &Conn{TCPConn: tcp, tcpMethods: tcp, scope: s, library: library}
	// The job must not have the socket before the agent has accepted it, since the agent cannot tell who owned a closed one.
	if err := awaitAccepted(events, dialled.LocalAddr().String()); err != nil {
		_ = dialled.Close()
		return nil, broke(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.job.Err() != nil {
		_ = dialled.Close()
		return nil, errors.New("the coflow's job has returned")
	}
	s.open[conn] = struct{}{}
	s.watchers.Go(func() {
		defer answer.Body.Close()
		if _, err := nextEvent(events); err != nil {
			_ = broke(conn.explain(err))
		}
	})
	return conn, nil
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
// Such a library never calls CloseWrite, so its Close ends a connection at once if it has read an answer to its last write,
// in HTTP/1 or under TLS. Its protocol must then mark the ends of its requests. Otherwise the end is kept back, as Conn describes.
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

func (s *Scope) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = cmp.Or(s.failure, err)
}

// AcceptBroken says that the job has its answers, or has retried what broke. Connections that have broken, or break
// later, then fail neither the call nor the coflow, but leave it Unverified. A job that speaks TLS needs this or ConfirmReceived:
// TLS's closing message to a peer that has already closed cannot be told from a lost upload.
//
// It is off until called, because the call can then succeed although bytes were lost. How many failures it spares was not
// measured. See journal/bugs/clients/https-failed-after-a-whole-exchange.md.
func (s *Scope) AcceptBroken() { s.acceptBroken.Store(true) }

// ConfirmReceived passes on the word of the job's receivers that they have all their bytes: each upload has been answered,
// and each download read to its end. The coflow is then Complete even if connections have broken, or could not be observed.
// It includes AcceptBroken, and is off until called because nothing checks it. See journal/decisions/when-a-client-gives-its-word.md.
func (s *Scope) ConfirmReceived() {
	s.AcceptBroken()
	s.received.Store(true)
}

// giveWord fills in what the job and the agent's events have said, or returns the failure that the job has not excused.
func (s *Scope) giveWord(seal *Seal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	seal.AcceptBroken = s.acceptBroken.Load()
	if s.failure != nil && !seal.AcceptBroken {
		return fmt.Errorf("%w; a job that has all its answers, as after an exchange in TLS, says so with ConfirmReceived", s.failure)
	}
	seal.Received = s.failure == nil || s.received.Load()
	return nil
}

func (s *Scope) forget(conn *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, conn)
}

// finish ends every connection cleanly, and waits until their servers have too.
func (s *Scope) finish() error {
	s.mu.Lock()
	s.endJob(errSucceeded)
	if context.Cause(s.job) != errSucceeded { // A job may return nil because its context has ended.
		s.mu.Unlock()
		return s.ctx.Err()
	}
	for conn := range s.open {
		s.watchers.Go(func() {
			conn.awaitWrites()
			if !conn.closed.Swap(true) {
				conn.finish(conn.TCPConn)
			}
		})
	}
	s.mu.Unlock()
	s.watchers.Wait()
	return s.ctx.Err()
}

// abandon resets the connections that have not ended, so that no server mistakes part of a stream for the whole.
func (s *Scope) abandon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endJob(nil)
	for conn := range s.open {
		_ = conn.reset(conn.TCPConn)
	}
}
