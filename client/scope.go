package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// cancelTimeout is how long Coflow tries to cancel after a failure. A coflow that is not cancelled expires.
const cancelTimeout = 5 * time.Second

// A CoflowOption says how Client.Coflow registers its coflow, or ends it.
type CoflowOption struct{ apply func(*Registration) }

// RunOf names the job of which the coflow is a run; see Registration.Job.
func RunOf(job string) CoflowOption {
	return CoflowOption{func(r *Registration) { r.Job = job }}
}

// Unshared says that the block's name is new and its own, so that it starts as soon as one with no name; see Registration.Provisional.
func Unshared() CoflowOption {
	return CoflowOption{func(r *Registration) { r.Provisional = true }}
}

// UntilDelivered ends a block once its coflow is delivered. Only a commit shows that, so every block ends at that moment.
func UntilDelivered() CoflowOption { return CoflowOption{func(*Registration) {}} }

// Coflow registers a coflow for the time of job, whose sockets from Scope.Connect it schedules. The servers need no change,
// but their ports must be among the operator's tunnel_ports. If name is empty, one is drawn.
// Calls on several hosts may share a name. The first to finish seals the coflow, which then waits for the others' connections.
//
// When job returns nil and no connection is known to have broken, Coflow half-closes the sockets that are still open, discards
// what their servers still send, and waits until those have closed too. Then it seals the coflow, and waits until it has
// Succeeded. If job fails, a connection breaks or ctx ends, it cancels the coflow, also one that is still queued. It then resets
// every socket on which the job has not called CloseWrite, even those that the job has closed. A job that makes several
// connections must call CloseWrite on each whose server waits for its end: see Conn.
func (c *Client) Coflow(ctx context.Context, name string, job func(*Scope) error, options ...CoflowOption) (result Coflow, _ error) {
	entrance, err := c.hostName(ctx)
	if err != nil {
		return Coflow{}, err
	}
	here, caller := []string{entrance}, NewCaller()
	wanted := Registration{Name: name, Entrances: here, Caller: caller}
	for _, option := range options {
		option.apply(&wanted)
	}
	cf, err := c.registerOrWithdraw(ctx, wanted)
	if err != nil {
		return cf, err
	}
	s := &Scope{client: c, ticket: cf.Ticket, open: map[*Conn]struct{}{}, unjudged: map[*Conn]struct{}{}, questions: make(chan struct{}, maxQuestions)}
	var stop context.CancelFunc
	s.ctx, stop = context.WithCancel(ctx)
	defer stop()
	s.job, s.endJob = context.WithCancelCause(ctx)
	defer context.AfterFunc(ctx, s.abandon)()
	go s.watchServers()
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
	r.Name, r.Provisional = cmp.Or(r.Name, rand.Text()), r.Provisional || r.Name == "" && !c.router.config.WaitForCommits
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
	dials    sync.WaitGroup
	watchers sync.WaitGroup // one for each connection, until the agent has said how it ended

	job          context.Context // ends with the job, and with errSucceeded if that has gone well
	endJob       context.CancelCauseFunc
	withheld     atomic.Int64
	questions    chan struct{} // one for each that the agent has yet to answer
	sawBreak     atomic.Bool   // A connection has broken, though the agent may not have said why yet.
	inReview     atomic.Bool
	acceptBroken atomic.Bool
	received     atomic.Bool

	mu       sync.Mutex
	open     map[*Conn]struct{} // those that the job has not closed
	unjudged map[*Conn]struct{} // those of which the agent has yet to say how they ended
	made     int                // The job has been given so many connections.
	returned bool               // The job has returned nil.
	failure  error              // of the first connection that broke
	standoff error              // The job may take that stream for sent, so AcceptBroken does not excuse it.
}

func (s *Scope) fail(server string, why error) {
	s.sawBreak.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure == nil {
		s.failure = fmt.Errorf("the connection to %s broke: %w", server, why)
	}
}

// failHere records this end's own reason why a connection has broken, if there is one.
func (s *Scope) failHere(conn *Conn, why error) {
	if why != nil {
		s.fail(conn.server, &TunnelError{Code: "client_failed", Message: why.Error()})
	}
}

// AcceptBroken says that the job has its answers, or retries what breaks. Connections that have broken, or break
// later, then fail neither the call nor the coflow, but leave it Unverified. A job that puts TLS on top of Connect needs this or
// ConfirmReceived if its server hangs up first: TLS's closing message to a peer that has gone cannot be told from a lost upload.
// With several connections, it must call this before it ends the first.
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
	seal.Received = s.failure == nil || s.received.Load()
	return s.unexcused()
}

// unexcused is called with the lock held.
func (s *Scope) unexcused() error {
	if s.standoff != nil && !s.received.Load() {
		return s.standoff
	}
	if s.failure == nil || s.acceptBroken.Load() {
		return nil
	}
	return fmt.Errorf("%w; a job that has all its answers, as after an exchange in TLS, says so with ConfirmReceived", s.failure)
}

func (s *Scope) forget(conn *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, conn)
}

// finish ends every connection cleanly, unless a failure is known by then, and waits until their servers have too.
func (s *Scope) finish() error {
	s.mu.Lock()
	s.returned = true
	s.mu.Unlock()
	s.dials.Wait() // A library may have begun a connection that it then had no use for.
	err := s.review()
	if err == nil {
		err = s.succeed()
	}
	if err == nil {
		s.watchers.Wait()
	}
	return cmp.Or(s.ctx.Err(), err) // A job may return nil because its context has ended.
}

var errUnended = errors.New("may have been given up, and its server was not seen to close: call CloseWrite on each that is whole, and SetLinger(0) on one that is not")

// review finds the failures that this process can know of before its agent tells them.
func (s *Scope) review() error {
	s.inReview.Store(true)
	s.mu.Lock()
	conns, several := slices.Collect(maps.Keys(s.unjudged)), s.made > 1
	s.mu.Unlock()
	var unended error
	deadline := time.Now().Add(writePatience)
	for _, conn := range conns {
		conn.awaitWrites(deadline)
		if conn.isResetByPeer() {
			<-conn.judged // The agent knows why.
		} else if why := conn.whyGivenUp(); why != nil {
			s.failHere(conn, why)
		} else if !several || unended != nil || !conn.mayBeGivenUp() { // Returning nil does not say which of several tries has succeeded.
			continue
		} else if conn.library && conn.giveUp() { // The job cannot reach it, and so may excuse it.
			s.failHere(conn, errors.New("its last read has timed out"))
		} else if s.received.Load() && conn.readTheEnd.Load() && conn.giveUp() {
			s.failHere(conn, errUnended)
		} else {
			unended = fmt.Errorf("the connection to %s %w", conn.server, errUnended)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.unexcused(), unended)
}

// succeed is the one place where a job's success lets ends go.
func (s *Scope) succeed() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endJob(cmp.Or(s.unexcused(), errSucceeded))
	if why := context.Cause(s.job); why != errSucceeded {
		return why
	}
	for conn := range s.open {
		if conn.closed.Swap(true) {
			continue
		}
		if kept, err := conn.takeFromJob(); err == nil { // Otherwise it is reset, which the agent tells.
			s.watchers.Go(func() { conn.finishLeftOpen(kept) })
		}
	}
	return nil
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
