package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// The agent on the job's host is the home of its provisional coflows. Whatever that agent fails to do in time, the client
// asks of the leader, so a home that is gone or stuck costs only these waits.
const (
	admissionPatience = 250 * time.Millisecond
	homePatience      = time.Second
)

// A homeLink is the connection to the home. It is made on first use, and again after it has broken.
type homeLink struct {
	ctx    context.Context
	hangUp context.CancelFunc

	mu   sync.Mutex
	conn *rpc.Client
}

// callHome makes one attempt at a call, and reports whether the home has answered it.
func (c *Client) callHome(ctx context.Context, procedure string, request, response proto.Message) bool {
	body, err := encode(request)
	call := c.callOf(procedure, body)
	if err != nil || c.agent == "" || !call.FitsHome() {
		return false
	}
	c.home.mu.Lock()
	if c.home.conn == nil || c.home.conn.Broken() {
		c.home.conn = nil
		if raw, err := net.Dial("unix", wire.HomeSocket(c.agent)); err == nil {
			c.home.conn = rpc.NewClient(c.home.ctx, raw, keepAlive)
		}
	}
	conn := c.home.conn
	c.home.mu.Unlock()
	if conn == nil {
		return false
	}
	answer, err := conn.Call(ctx, nil, call)
	return err == nil && answer.Status == http.StatusOK && proto.Unmarshal(answer.Body, response) == nil
}

// admit asks the home for a provisional ticket where the request allows that, and otherwise the leader.
func (c *Client) admit(ctx context.Context, request *apiv1.RegisterRequest) (Coflow, error) {
	if isNew := c.router.generations.noteName(c.token(), request); isNew && request.Provisional && len(c.router.members) > 0 {
		if cf, admitted := c.admitAtHome(ctx, request); admitted {
			return cf, nil
		}
	}
	if err := c.router.awaitCommit(ctx, request.Name); err != nil {
		return Coflow{}, err
	}
	return c.register(ctx, request)
}

// admitAtHome gives a ticket only once the home has stored its registration, so the program may exit at once.
// Without that word the home may still register the ticket, so the client does too, and the name leads to one coflow.
func (c *Client) admitAtHome(ctx context.Context, request *apiv1.RegisterRequest) (_ Coflow, admitted bool) {
	answer := new(apiv1.RegisterResponse)
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(admissionPatience, func() { // A slow home is still sooner than the end of an outage. Any answer shows a leader.
		_ = c.Call(ctx, apiv1.CoflowServiceGetProcedure, &apiv1.GetRequest{Tenant: request.Tenant, Name: request.Name}, new(apiv1.GetResponse))
		giveUp()
	}).Stop()
	if !c.callHome(ctx, apiv1.CoflowServiceRegisterProcedure, request, answer) {
		return Coflow{}, false
	}
	cf := coflowOf(answer.Coflow)
	arrived := &apiv1.HandOverRequest{Registration: &apiv1.RegisterRequest{ProvisionalTicket: cf.Ticket}}
	admitted = c.callHome(ctx, apiv1.CoflowServiceHandOverProcedure, arrived, new(apiv1.HandOverResponse))
	cf.commit = c.redeem(request, cf)
	return cf, admitted
}

// Cancel ends a coflow and its flows. If it has ended already, the result tells how. If no leader answers before ctx ends,
// nothing is confirmed, but this host's agent goes on trying.
func (c *Client) Cancel(ctx context.Context, id ID, reason string) (_ Coflow, err error) {
	request := &apiv1.CancelRequest{Id: uint64(id), Reason: reason}
	defer c.leaveWithHomeIfSlow(ctx, homePatience, apiv1.CoflowServiceCancelProcedure, request)(&err)
	return c.callAbout(ctx, id, apiv1.CoflowServiceCancelProcedure, request, new(apiv1.CancelResponse))
}

// leaveWithHome has the home go on with a seal or a cancel until a leader answers, and reports whether it will.
func (c *Client) leaveWithHome(ctx context.Context, procedure string, request proto.Message) bool {
	brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), admissionPatience)
	defer cancel()
	return c.callHome(brief, procedure, request, new(emptypb.Empty))
}

// leaveWithHomeIfSlow is leaveWithHome for a call to the leader that outlasts patience or ctx, or finds no member that it can
// talk to. The program may be killed while it waits. The result must be called when the call returns.
func (c *Client) leaveWithHomeIfSlow(ctx context.Context, patience time.Duration, procedure string, request proto.Message) (returned func(*error)) {
	leave := sync.OnceFunc(func() { c.leaveWithHome(ctx, procedure, request) })
	timer := time.AfterFunc(patience, leave)
	return func(err *error) {
		timer.Stop()
		if expired(ctx) || connect.CodeOf(*err) == connect.CodeFailedPrecondition && !answered(*err) {
			leave()
		}
	}
}

// sealAsDelivered is SealAndWait for a block that has its coflow to itself, and whose seal has the word. That is all the proof
// of delivery there can be. So if no leader is in reach, it returns the coflow as it was, once the home and another host have the seal.
func (c *Client) sealAsDelivered(ctx context.Context, cf Coflow, s Seal) (Coflow, error) {
	sending, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		request := &apiv1.HandOverRequest{Seal: s.request(cf.ID, nil)}
		for clock.Pause(sending, admissionPatience) {
			if c.callHome(sending, apiv1.CoflowServiceHandOverProcedure, request, new(apiv1.HandOverResponse)) {
				stop(errSecured)
			}
		}
	}()
	sealed, err := c.Seal(sending, cf.ID, s)
	if errors.Is(err, context.Canceled) && context.Cause(sending) == errSecured {
		return cf, nil
	}
	stop(nil)
	return c.untilEnded(ctx, cf.ID, sealed, err)
}

var errSecured = errors.New("two hosts have the seal")

// A pendingCommit turns a provisional answer into a durable registration, in the background.
type pendingCommit struct {
	by      *Client
	name    string
	over    chan struct{}
	durable Coflow
	err     error
}

// Durable waits until a provisional coflow's registration is on the disks of a majority, and returns the coflow as it
// was then. Any other coflow is returned at once.
//
// It fails with ErrConflict if the name turns out to be another coflow's, or if neither this client nor its agent could
// reach the leader for ten minutes, and with ErrDenied if the token has been revoked. The job must then start again.
func (cf Coflow) Durable(ctx context.Context) (Coflow, error) {
	if cf.commit == nil {
		return cf, nil
	}
	return cf.commit.await(ctx)
}

func (r *pendingCommit) await(ctx context.Context) (Coflow, error) {
	select {
	case <-r.over:
		return r.durable, r.err
	case <-ctx.Done():
		return Coflow{}, ctx.Err()
	}
}

// redeem has a provisional ticket registered, unless the client is closed first. Flows may be using the ticket, so the end
// of the caller's context must not stop it.
func (c *Client) redeem(first *apiv1.RegisterRequest, provisional Coflow) *pendingCommit {
	request := proto.CloneOf(first)
	request.ProvisionalTicket = provisional.Ticket
	r := &pendingCommit{by: c, name: request.Name, over: make(chan struct{})}
	c.router.pendingCommits.Store(provisional.ID, r)
	c.router.pendingCommits.Store(request.Name, r)
	go func() {
		defer c.router.pendingCommits.CompareAndDelete(request.Name, r)
		defer c.router.pendingCommits.Delete(provisional.ID)
		defer close(r.over)
		brief, cancel := context.WithTimeout(c.router.ctx, homePatience)
		defer cancel()
		answer := new(apiv1.RegisterResponse)
		if !c.callHome(brief, apiv1.CoflowServiceRegisterProcedure, request, answer) {
			r.err = c.Call(context.Background(), apiv1.CoflowServiceRegisterProcedure, request, answer)
		}
		r.durable = coflowOf(answer.Coflow)
		if r.err == nil && r.durable.ID != provisional.ID {
			r.err = fmt.Errorf("%w: the name %q belongs to coflow %d, so provisional coflow %d is void",
				ErrConflict, request.Name, r.durable.ID, provisional.ID)
		}
	}()
	return r
}

// Redeem is Call for a registration with a provisional ticket. The client and the agent do this by themselves. The time is not used.
func (c *Client) Redeem(ctx context.Context, request *apiv1.RegisterRequest, answer *apiv1.RegisterResponse, _ time.Time) error {
	return c.Call(ctx, apiv1.CoflowServiceRegisterProcedure, request, answer)
}

// awaitCommit keeps a call about a name from overtaking its provisional registration.
func (r *router) awaitCommit(ctx context.Context, name string) error {
	if pending, provisional := r.pendingCommits.Load(name); provisional {
		_, _ = pending.(*pendingCommit).await(ctx) // The call itself finds out how that has ended.
	}
	return ctx.Err()
}

// awaitCommits is like awaitCommit, for all of the client's provisional registrations.
func (c *Client) awaitCommits(ctx context.Context) error {
	for _, pending := range c.router.pendingCommits.Range {
		if pending := pending.(*pendingCommit); pending.by == c {
			_, _ = pending.await(ctx)
		}
	}
	return ctx.Err()
}

// callAbout makes a call about one coflow. If the coflow is provisional and the leader does not know it, the call is
// repeated once the coflow is durable. If the leader has only adopted its ticket, the answer waits until it has its name.
func (c *Client) callAbout(ctx context.Context, id ID, procedure string, request proto.Message, response coflowResponse) (_ Coflow, err error) {
	found, provisional := c.router.pendingCommits.Load(id)
	pending, _ := found.(*pendingCommit)
	seal, _ := request.(*apiv1.SealRequest)
	if provisional && seal.GetReceived() { // In an outage the next coflow needs its slot.
		defer c.leaveWithHomeIfSlow(ctx, admissionPatience, procedure, seal)(&err)
	}
	if provisional && seal.GetTunnels() {
		_, _ = pending.await(ctx) // Until then the leader does not know for which caller the seal speaks.
	}
	cf, err := c.callForCoflow(ctx, procedure, request, response)
	if provisional && err == nil && cf.Name != pending.name {
		if _, err := pending.await(ctx); err != nil && !cf.State.Ended() || ctx.Err() != nil { // An end says more than a void ticket.
			return Coflow{}, cmp.Or(err, ctx.Err())
		}
		if pending.err == nil {
			cf.Name = pending.name
		}
	}
	if !provisional || !errors.Is(err, ErrNotFound) {
		return cf, err
	}
	if _, err := pending.await(ctx); err != nil {
		return Coflow{}, err
	}
	return c.callForCoflow(ctx, procedure, request, response)
}

// SealAndWaitDelivered is like SealAndWait, but succeeds only if the coflow is Complete. AcceptBroken does not make an
// Unverified one delivered.
func (c *Client) SealAndWaitDelivered(ctx context.Context, id ID, s Seal) error {
	ended, err := c.SealAndWait(ctx, id, s)
	if ended.State == Unverified {
		return &EndedError{ended}
	}
	return err
}
