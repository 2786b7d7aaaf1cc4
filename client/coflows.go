package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// An ID names a coflow.
type ID = coflow.ID

// A FlowID is the job's number for a flow, unique within its coflow and below 2^63.
type FlowID = uint64

// A State is a stage in a coflow's life. A coflow only ever moves to a later one, and the last four are final.
type State = coflow.State

// The states.
const (
	Queued     = coflow.Queued
	Active     = coflow.Active
	Complete   = coflow.Complete
	Cancelled  = coflow.Cancelled
	Failed     = coflow.Failed
	Unverified = coflow.Unverified // no loss is known that the job has not accepted, but the evidence for Complete is missing
)

// An Urgency orders a coflow among the large ones of its own tenant. It gains nothing against another tenant's, and small
// coflows go first whatever theirs is. The zero value stands for Normal.
type Urgency string

// The urgencies.
const (
	Urgent     Urgency = "urgent"
	Normal     Urgency = "normal"
	Background Urgency = "background"
)

// Withheld is a Coflow's Service while a new leader has yet to hear hosts that may know more of it. Ask again later.
const Withheld = coflow.Withheld

// A Coflow is what the coordinators know of one coflow. Its times are by the leader's clock, and zero until reached.
type Coflow struct {
	ID        ID     `json:"id"`
	Tenant    string `json:"tenant"`
	Name      string `json:"name"`
	State     State  `json:"state"`
	Reason    string `json:"reason,omitempty"` // why it has ended, unless it is complete
	Ticket    string `json:"ticket,omitempty"` // the secret that opens its flows; only while it is active, and not from List
	Sealed    bool   `json:"sealed"`
	Flows     uint64 `json:"flows"`           // how many the seal names
	Tunnels   bool   `json:"tunnels"`         // the seal also takes in every tunnel
	Width     int    `json:"width"`           // how many hosts the job stated
	Service   int64  `json:"service_bytes"`   // delivered as of the last durable checkpoint, or Withheld; it never falls
	Inherited int64  `json:"inherited_bytes"` // see Registration.Continues

	// Job is that of the Registration. Expected is what its earlier runs led the scheduler to expect, or 0.
	Job      string `json:"job,omitempty"`
	Expected int64  `json:"expected_bytes,omitempty"`

	Urgency Urgency `json:"urgency,omitempty"` // empty if it is normal

	// AcceptBroken says that the seal has that word, so its job takes Unverified for a success.
	AcceptBroken bool `json:"accept_broken,omitempty"`
	// ServiceIsLowerBound is set until about a second after the end, and for good if a fault may have cost Service some bytes.
	ServiceIsLowerBound bool `json:"service_is_lower_bound,omitempty"`
	// ServiceInDoubt says why Service is Withheld, and is otherwise empty. It names the hosts that may know more, and the remedy.
	ServiceInDoubt string `json:"service_in_doubt,omitempty"`
	// ServiceSaved is then what the coordinators have saved, which may lack any amount.
	ServiceSaved int64 `json:"saved_bytes,omitempty"`

	// Inferred says that no job has registered it. Only ListInferred gives such coflows.
	Inferred bool `json:"inferred,omitempty"`

	// Provisional says that the registration is not yet durable; see Registration.Provisional and Durable.
	Provisional bool `json:"provisional,omitempty"`
	commit      *pendingCommit

	RegisteredAt time.Time `json:"registered_at"`
	AdmittedAt   time.Time `json:"admitted_at,omitzero"`
	EndedAt      time.Time `json:"ended_at,omitzero"`
}

// Succeeded reports whether the coflow has ended as its job wants: complete, or unverified after a seal with AcceptBroken.
func (cf Coflow) Succeeded() bool {
	return cf.State == Complete || cf.State == Unverified && cf.AcceptBroken
}

// A Registration asks for a coflow. It has no size: the scheduler is never told one.
type Registration struct {
	// Name is unique within the tenant, so that registering it again returns the same coflow. If empty, one is drawn.
	Name string
	// Job names what recurs, such as "daily-etl/stage-3", within the tenant. A job whose last runs were all large has its
	// coflows demoted sooner, which lets others finish first. It is optional, and promises nothing about this run.
	Job string
	// Urgency is fixed by the first registration of a name, until Client.SetUrgency changes it.
	Urgency Urgency
	// Hosts names where the job expects to send or receive. It is only a hint.
	Hosts []string
	// Entrances registers the coflow for connections, if it names any host. The ticket then opens them on every host, with no leader.
	// Without it the coflow is for streams alone: a connection is refused, and so is a later registration that has Entrances.
	Entrances []string
	// AnyEntrance has no effect, since any entrance stands for all.
	AnyEntrance bool
	// Caller tells this caller from others who share the name, each of whom must say Received. NewCaller draws one. All who
	// leave it 0 count as one. If the coflow was sealed before this caller came, the error is ErrConflict.
	Caller uint64
	// IdleTimeout is how long the coflow may go with no flow opening, moving or finishing before it fails as abandoned; 0 for the cluster's.
	IdleTimeout time.Duration
	// Continues names an earlier attempt at the same work, whose place in the queues this one takes over.
	Continues string
	// Tenant is for an administrator, who registers on a tenant's behalf.
	Tenant string
	// Provisional says that the name is new and this caller's alone, or is to be drawn. This host's agent may
	// then admit the coflow by itself, at once and even with no coordinator. Such an answer has Coflow.Provisional set: its
	// ticket and ID can be used, but only Coflow.Durable or a later answer acknowledges the registration.
	//
	// It waits for a sync of this host's disk in place of a round trip and a commit, and lets flows start during an outage. It is off because the answer acknowledges
	// nothing: the ticket is void if its name is taken. Turn it on in a
	// job that reports no success before its seal has returned. See journal/decisions/only-the-log-confirms.md.
	Provisional bool
}

// SetUrgency changes a running or queued coflow's. If it has ended, the result tells how.
func (c *Client) SetUrgency(ctx context.Context, id ID, urgency Urgency) (Coflow, error) {
	request := &apiv1.SetUrgencyRequest{Id: uint64(id), Urgency: string(urgency)}
	return c.callAbout(ctx, id, apiv1.CoflowServiceSetUrgencyProcedure, request, new(apiv1.SetUrgencyResponse))
}

// NewCaller draws a number for Registration.Caller and Seal.Caller.
func NewCaller() uint64 { return mathrand.Uint64() | 1 }

func (r Registration) request() *apiv1.RegisterRequest {
	request := &apiv1.RegisterRequest{
		Name:        cmp.Or(r.Name, rand.Text()),
		Job:         r.Job,
		Urgency:     string(r.Urgency),
		Hosts:       r.Hosts,
		Entrances:   r.Entrances,
		Caller:      r.Caller,
		Continues:   r.Continues,
		Tenant:      r.Tenant,
		Provisional: r.Provisional,
	}
	if r.IdleTimeout != 0 {
		request.IdleTimeout = durationpb.New(r.IdleTimeout)
	}
	return request
}

// Register returns an active coflow and its ticket. It waits through refusals and queueing for as long as ctx allows.
// If ctx ends while the coflow is queued, it is returned with the error, and keeps its place until it is cancelled.
// If the name belongs to a coflow that has ended, it returns that one, with no ticket, and an *EndedError.
//
// The registration is committed, unless r has asked for a Provisional ticket and the answer says that it has got one.
func (c *Client) Register(ctx context.Context, r Registration) (Coflow, error) {
	request := r.request()
	for {
		cf, err := c.admit(ctx, request)
		if refusal, refused := errors.AsType[*Refusal](err); refused {
			select {
			case <-time.After(refusal.RetryAfter + mathrand.N(refusal.RetryAfter/2+1)):
				continue
			case <-c.router.ctx.Done():
				return cf, ErrClosed
			case <-ctx.Done():
				return cf, fmt.Errorf("%w, after: %w", ctx.Err(), refusal)
			}
		}
		for queued := cf; cf.State == Queued; {
			if cf, err = c.waitOnce(ctx, cf.ID, true); err != nil {
				return queued, err
			}
		}
		if err == nil && cf.State.Ended() {
			err = &EndedError{cf}
		}
		return cf, err
	}
}

// TryRegister returns the first answer: a coflow, which may be queued, or a *Refusal. Without Provisional it is the leader's.
// After a refusal the coflow does not exist, and no request that this client has sent so far can create it.
func (c *Client) TryRegister(ctx context.Context, r Registration) (Coflow, error) {
	return c.admit(ctx, r.request())
}

// A Seal names the flows that must be acknowledged for a coflow to be complete.
type Seal struct {
	// Flows is the set of their IDs.
	Flows coflow.FlowSet
	// Attempts has the least attempt that will do, for up to 65,536 of those flows. Name one for each flow that is sent again
	// after it may have been delivered, or the coflow can complete without it. It need not be open yet.
	// For any other flow, the first attempt that is delivered will do.
	Attempts map[FlowID]uint32
	// Tunnels is for a coflow of connections. One that was registered with Entrances is sealed so in any case.
	Tunnels bool
	// Hosts has no effect, since no seal asks any host.
	Hosts []string
	// AcceptBroken goes with Tunnels, and says that the job copes with connections that broke. A known loss then leaves the
	// coflow Unverified where it would fail, and Wait takes Unverified for a success.
	//
	// It spares a job that retries the failure of its coflow; how often was not measured. It is off because Wait can then
	// succeed although bytes were lost. Turn it on only if the job checks its own results. See
	// journal/bugs/endings/a-lost-upload-made-a-complete-coflow.md.
	AcceptBroken bool
	// Received passes on the receivers' word that they have all their bytes. Nothing else completes a coflow of connections, and a
	// known break still needs AcceptBroken. For a coflow of streams it stands in for the flows' acknowledgements. A repeated seal may add it.
	//
	// It is off because nothing checks that word. Turn it on once every receiver has said so. The seal's own commit then usually
	// ends the coflow. See journal/decisions/only-the-jobs-word.md.
	Received bool
	// Caller is that of this caller's registration. With 0, the seal speaks for those who registered with 0, or for the only caller.
	Caller uint64
}

// FirstFlows names flows 0 to n-1.
func FirstFlows(n int) Seal {
	if n < 0 { // A seal refuses this, and would take an empty set for a coflow that has no flows.
		return Flows(math.MaxUint64)
	}
	return Seal{Flows: coflow.FirstFlows(n)}
}

// Flows names flows one by one, in any order.
func Flows(ids ...FlowID) Seal {
	own := make([]coflow.FlowID, len(ids))
	for i, id := range ids {
		own[i] = min(coflow.FlowID(id), coflow.FirstTunnelFlow) // A seal refuses that too, but no set could hold the largest ID.
	}
	return Seal{Flows: coflow.SetOf(own)}
}

// Seal closes a coflow to any flow that s does not name. The flows that it names need not be open yet.
func (c *Client) Seal(ctx context.Context, id ID, s Seal) (Coflow, error) {
	return c.seal(ctx, id, s, nil)
}

// SealAndWait is Seal and then Wait, in one call to the coordinators, so a short shuffle learns of its end sooner.
// After a context's error the seal may not have taken effect.
func (c *Client) SealAndWait(ctx context.Context, id ID, s Seal) (Coflow, error) {
	cf, err := c.seal(ctx, id, s, longWait())
	return c.untilEnded(ctx, id, cf, err)
}

func (c *Client) seal(ctx context.Context, id ID, s Seal, wait *durationpb.Duration) (Coflow, error) {
	return c.callAbout(ctx, id, apiv1.CoflowServiceSealProcedure, s.request(id, wait), new(apiv1.SealResponse))
}

func (s Seal) request(id ID, wait *durationpb.Duration) *apiv1.SealRequest {
	request := &apiv1.SealRequest{
		Id: uint64(id), Tunnels: s.Tunnels, Wait: wait, AcceptBroken: s.AcceptBroken, Received: s.Received, Caller: s.Caller,
	}
	request.Attempts = maps.Clone(s.Attempts)
	for _, r := range s.Flows {
		request.Ranges = append(request.Ranges, &apiv1.FlowRange{First: uint64(r.First), End: uint64(r.End)})
	}
	return request
}

// Get looks a coflow up. It reflects every change that was acknowledged before the call.
func (c *Client) Get(ctx context.Context, id ID) (Coflow, error) {
	request := &apiv1.GetRequest{Id: uint64(id)}
	return c.callAbout(ctx, id, apiv1.CoflowServiceGetProcedure, request, new(apiv1.GetResponse))
}

// Find is like Get, by name. Only an administrator needs to name the tenant.
func (c *Client) Find(ctx context.Context, tenant, name string) (Coflow, error) {
	if err := c.router.awaitCommit(ctx, name); err != nil {
		return Coflow{}, err
	}
	request := &apiv1.GetRequest{Tenant: tenant, Name: name}
	return c.callForCoflow(ctx, apiv1.CoflowServiceGetProcedure, request, new(apiv1.GetResponse))
}

// Wait returns the coflow once it has ended, with an *EndedError unless it has Succeeded.
func (c *Client) Wait(ctx context.Context, id ID) (Coflow, error) {
	return c.untilEnded(ctx, id, Coflow{}, nil)
}

// untilEnded waits for a coflow's end, given the last answer about it.
func (c *Client) untilEnded(ctx context.Context, id ID, cf Coflow, err error) (Coflow, error) {
	for err == nil && !cf.State.Ended() {
		cf, err = c.waitOnce(ctx, id, false)
	}
	if err == nil && !cf.Succeeded() {
		err = &EndedError{cf}
	}
	return cf, err
}

func (c *Client) waitOnce(ctx context.Context, id ID, untilAdmitted bool) (Coflow, error) {
	request := &apiv1.WaitRequest{Id: uint64(id), UntilAdmitted: untilAdmitted, Timeout: longWait()}
	return c.callAbout(ctx, id, apiv1.CoflowServiceWaitProcedure, request, new(apiv1.WaitResponse))
}

// longWait returns the timeout of one long poll. It can be long because the connection has its own keep-alives. It has
// jitter so that the polls which a failover has started together do not end together.
func longWait() *durationpb.Duration {
	const least = 2 * time.Minute
	return durationpb.New(least + mathrand.N(least))
}

// A Filter picks coflows. The zero one picks all that the token may see.
type Filter struct {
	States []State
	Tenant string // for an administrator
	Limit  int    // 0 for no limit
}

// List returns coflows, newest first.
func (c *Client) List(ctx context.Context, f Filter) ([]Coflow, error) {
	if err := c.awaitCommits(ctx); err != nil {
		return nil, err
	}
	const pageSize = 1000
	request := &apiv1.ListRequest{Tenant: f.Tenant, Limit: pageSize}
	for _, s := range f.States {
		request.States = append(request.States, apiv1.State(s))
	}
	found := []Coflow{}
	for {
		if f.Limit > 0 {
			request.Limit = uint32(min(f.Limit-len(found), pageSize))
		}
		page := new(apiv1.ListResponse)
		if err := c.Call(ctx, apiv1.CoflowServiceListProcedure, request, page); err != nil {
			return nil, err
		}
		for _, cf := range page.Coflows {
			found = append(found, coflowOf(cf))
		}
		request.Before = page.Next
		if page.Next == 0 || len(found) == f.Limit {
			return found, nil
		}
	}
}

// ListInferred returns the coflows that agents have inferred from connections which nobody claims, the active ones first.
// It gives at most 1,000, and none from before the present leader. Those that have ended are Unverified.
func (c *Client) ListInferred(ctx context.Context, f Filter) ([]Coflow, error) {
	const most = 1000
	request := &apiv1.ListInferredRequest{Tenant: f.Tenant, Limit: most}
	if f.Limit > 0 {
		request.Limit = uint32(min(f.Limit, most))
	}
	for _, s := range f.States {
		request.States = append(request.States, apiv1.State(s))
	}
	answer, err := c.Insight().ListInferred(ctx, request)
	found := []Coflow{}
	for _, cf := range answer.GetCoflows() {
		found = append(found, coflowOf(cf))
	}
	return found, err
}

// StandingTicket returns a ticket with which the tenant's tunnels can go on while no coflow can be registered. Their
// bytes rank below every coflow's. It opens no streams.
func (c *Client) StandingTicket(ctx context.Context) (string, error) {
	answer := new(apiv1.GetStandingTicketResponse)
	err := c.Call(ctx, apiv1.CoflowServiceGetStandingTicketProcedure, new(apiv1.GetStandingTicketRequest), answer)
	return answer.Ticket, err
}

type coflowResponse interface {
	proto.Message
	GetCoflow() *apiv1.Coflow
}

func (c *Client) callForCoflow(ctx context.Context, procedure string, request proto.Message, response coflowResponse) (Coflow, error) {
	if err := c.Call(ctx, procedure, request, response); err != nil {
		return Coflow{}, err
	}
	return coflowOf(response.GetCoflow()), nil
}

func coflowOf(cf *apiv1.Coflow) Coflow {
	when := func(t *timestamppb.Timestamp) time.Time {
		if t == nil {
			return time.Time{}
		}
		return t.AsTime()
	}
	return Coflow{
		ID:           ID(cf.GetId()),
		Tenant:       cf.GetTenant(),
		Name:         cf.GetName(),
		State:        State(cf.GetState()),
		Reason:       cf.GetReason(),
		Ticket:       cf.GetTicket(),
		Sealed:       cf.GetSealed(),
		Flows:        cf.GetFlows(),
		Tunnels:      cf.GetTunnels(),
		Width:        int(cf.GetWidth()),
		Service:      cf.GetServiceBytes(),
		Inherited:    cf.GetInheritedBytes(),
		Provisional:  cf.GetProvisional(),
		Inferred:     cf.GetInferred(),
		RegisteredAt: when(cf.GetRegisteredAt()),
		AdmittedAt:   when(cf.GetAdmittedAt()),
		EndedAt:      when(cf.GetEndedAt()),

		Job:                 cf.GetJob(),
		Urgency:             Urgency(cf.GetUrgency()),
		Expected:            cf.GetExpectedBytes(),
		AcceptBroken:        cf.GetAcceptBroken(),
		ServiceIsLowerBound: cf.GetServiceIsLowerBound(),
		ServiceInDoubt:      cf.GetServiceInDoubt(),
		ServiceSaved:        cf.GetSavedBytes(),
	}
}
