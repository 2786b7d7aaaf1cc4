package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent"
	"github.com/shufflefair/shufflefair/internal/agent/homes"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/reach"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

const relayTimeout = 3 * time.Second // well over a failover

// relay serves a call that goes on to the coordinators with the caller's token, if it gave one. It spares a program
// the cluster's addresses, its certificate and the search for its leader.
func relay[In any](s *Server, call func(context.Context, *client.Client, In) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in In
		err := decode(w, r, &in)
		if asks, hasQuery := any(&in).(interface{ takeQuery(url.Values) error }); hasQuery && err == nil {
			err = asks.takeQuery(r.URL.Query())
		}
		if err != nil {
			refuse(w, err)
			return
		}
		var caller *client.Client
		token, given := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer")
		if given {
			caller = s.client().As(strings.TrimSpace(token))
			defer caller.Close()
		} else if r.URL.Path != "/v1/hello" {
			refuse(w, &tunnel.Error{Code: tunnel.BadToken, Message: "no token: send the header 'Authorization: Bearer TOKEN'"})
			return
		}
		ctx := context.WithValue(r.Context(), tokenKey{}, strings.TrimSpace(token))
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		out, err := call(ctx, caller, in)
		if drawn, is := errors.AsType[unansweredAs](err); is {
			refuseWithName(w, relayed(drawn.error), drawn.name)
			return
		} else if err != nil {
			refuse(w, relayed(err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(out)
	})
}

func relayed(err error) error {
	switch {
	case errors.As(err, new(*tunnel.Error)):
		return err
	case errors.As(err, new(*client.Refusal)):
		return &tunnel.Error{Code: tunnel.NotAdmitted, Message: err.Error()}
	case errors.Is(err, client.ErrDenied):
		return &tunnel.Error{Code: tunnel.BadToken, Message: "the coordinators refuse the token: " + err.Error()}
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrConflict):
		return &tunnel.Error{Code: tunnel.CoflowClosed, Message: err.Error()}
	case errors.Is(err, client.ErrInvalid):
		return &tunnel.Error{Code: tunnel.BadRequest, Message: err.Error()}
	}
	return &tunnel.Error{Code: tunnel.NoCoordinator, Message: "no leader answers among the coordinators: " + err.Error()}
}

type object = map[string]any

type registration struct {
	Name      string `json:"name"`
	Job       string `json:"job"`
	Urgency   string `json:"urgency"`
	Continues string `json:"continues"`
	IdleMs    uint32 `json:"idle_ms"`
	Caller    uint64 `json:"caller"`
	// Provisional is off by default: client.Registration says why, and when to turn it on.
	Provisional bool `json:"provisional"`

	keptAliveMs uint32 // in place of IdleMs, for a caller that sends keep-alives
}

// takeQuery accepts entrances=any, which says what holds for every ticket.
func (r *registration) takeQuery(query url.Values) error {
	if query.Has("entrances") && query.Get("entrances") != "any" {
		return &tunnel.Error{Code: tunnel.BadRequest, Message: "entrances: leave it out, since a ticket opens connections on any host"}
	}
	ms, err := strconv.ParseUint(cmp.Or(query.Get("kept_alive_ms"), "0"), 10, 32)
	if err != nil {
		return &tunnel.Error{Code: tunnel.BadRequest, Message: "kept_alive_ms: give a number of milliseconds"}
	}
	r.keptAliveMs = uint32(ms)
	return nil
}

type admission struct {
	ID          client.ID `json:"id"`
	Ticket      string    `json:"ticket"`
	Name        string    `json:"name"`
	Provisional bool      `json:"provisional"` // The registration has not been acknowledged.
}

func credentialOf(ctx context.Context) homes.Credential {
	return homes.Credential{Token: ctx.Value(tokenKey{}).(string)}
}

// register names this host as an entrance, which makes the coflow one of connections.
// A caller that gives no name makes a new coflow with each try, so none is left in the queue for it.
func (s *Server) register(ctx context.Context, caller *client.Client, r registration) (any, error) {
	isNameless := r.Name == ""
	r.Name = cmp.Or(r.Name, rand.Text())
	if r.keptAliveMs != 0 {
		r.IdleMs = r.keptAliveMs
	}
	by, idle, here := credentialOf(ctx), time.Duration(r.IdleMs)*time.Millisecond, []string{s.node.Self.Name}
	young := cmp.Or(s.home.Unsaved(by, r.Name, 0), s.home.Admit(by, &apiv1.RegisterRequest{
		Name: r.Name, Job: r.Job, Urgency: r.Urgency, Continues: r.Continues, IdleTimeout: durationpb.New(idle), Entrances: here, Caller: r.Caller,
		Provisional: r.Provisional,
	}))
	// The log must know of a second caller before that has the ticket.
	if young != nil && r.Provisional && young.Caller == r.Caller && s.home.Redeem(ctx, young) {
		return admission{young.ID, young.Ticket, r.Name, true}, nil
	}
	var cf client.Coflow
	err := s.home.AwaitSaved(ctx, by, r.Name, 0)
	if err == nil {
		cf, err = caller.TryRegister(ctx, client.Registration{
			Name: r.Name, Job: r.Job, Urgency: client.Urgency(r.Urgency), Continues: r.Continues, IdleTimeout: idle, Entrances: here, Caller: r.Caller,
		})
	}
	switch {
	case isNameless && isUnanswered(err):
		return nil, unansweredAs{err, r.Name}
	case err != nil:
		return nil, err
	case cf.State == client.Cancelled:
		return nil, &tunnel.Error{Code: tunnel.Cancelled, Message: fmt.Sprintf("coflow %d was cancelled: %s", cf.ID, cf.Reason)}
	case cf.State.Ended() || cf.Sealed && r.Caller == 0: // The leader has refused a new caller, and a sealed coflow waits for a known one.
		return nil, &tunnel.Error{Code: tunnel.CoflowClosed, Message: fmt.Sprintf("coflow %d takes no more tunnels: register under a new name", cf.ID)}
	case cf.State == client.Queued && isNameless:
		_, _ = s.cancelCoflow(ctx, caller, cancellation{ID: cf.ID, Reason: "it was queued, and has no name by which its job could come back"}) // The home goes on with it.
		return nil, &tunnel.Error{Code: tunnel.NotAdmitted, Message: "there is no room for the coflow: try again, and give a name to keep a place in the queue"}
	case cf.State == client.Queued:
		return nil, &tunnel.Error{Code: tunnel.NotAdmitted, Message: fmt.Sprintf("coflow %d is queued for admission", cf.ID)}
	}
	return admission{ID: cf.ID, Ticket: cf.Ticket, Name: r.Name}, nil
}

// unansweredAs gives a caller the name that was drawn for it, since the registration may yet take effect.
type unansweredAs struct {
	error
	name string
}

type sealing struct {
	ID    client.ID `json:"id"`
	Hosts []string  `json:"hosts"` // It means nothing, and running programs still send it.
	// AcceptBroken and Received are off by default: client.Seal says why, and when to turn them on.
	AcceptBroken bool   `json:"accept_broken"`
	Received     bool   `json:"received"`
	Caller       uint64 `json:"caller"`
	// Provisional is sent with Received by callers that take the answer to mean delivered, so that comes only once the coflow is complete.
	Provisional bool `json:"provisional"`
	// Until "delivered" is for a caller whose word is all that the coflow needs. If no leader is in reach, it is
	// content that this host and another will go on with the seal.
	Until string `json:"until"`
}

func (s *Server) seal(ctx context.Context, caller *client.Client, r sealing) (any, error) {
	if err := checkUntil(r.Until); err != nil {
		return nil, err
	}
	by := credentialOf(ctx)
	request := &apiv1.SealRequest{Id: uint64(r.ID), Tunnels: true, AcceptBroken: r.AcceptBroken, Received: r.Received, Caller: r.Caller}
	if r.Received && s.home.Unsaved(by, "", r.ID) != nil { // The next coflow may need its slot before this call has timed out.
		s.home.PursueSeal(by.Token, request)
	}
	forDelivery := r.Received && r.Until == "delivered"
	sending, stop := context.WithCancel(ctx)
	defer stop()
	isSecured := sync.OnceValue(func() bool { return s.home.SecureSeal(sending, by.Token, request) })
	if forDelivery {
		go func() {
			if isSecured() {
				stop()
			}
		}()
	}
	err := s.home.AwaitSaved(sending, by, "", r.ID)
	if err == nil {
		err = caller.Call(sending, apiv1.CoflowServiceSealProcedure, request, new(apiv1.SealResponse))
	}
	if isUnanswered(err) && forDelivery && isSecured() {
		return object{"provisional": true}, nil
	}
	if isUnanswered(err) {
		s.home.PursueSeal(by.Token, request)
	}
	if err == nil && r.Received && r.Provisional && !forDelivery {
		err = awaitCompletion(ctx, caller, r.ID)
	}
	return object{}, err
}

func checkUntil(until string) error {
	if !slices.Contains([]string{"", "complete", "delivered"}, until) {
		return &tunnel.Error{Code: tunnel.BadRequest, Message: `until must be "complete" or "delivered"`}
	}
	return nil
}

func awaitCompletion(ctx context.Context, caller *client.Client, id client.ID) error {
	switch cf, err := caller.Wait(ctx, id); {
	case cf.State.Ended() && cf.State != client.Complete:
		return &tunnel.Error{Code: tunnel.CoflowClosed, Message: (&client.EndedError{Coflow: cf}).Error()}
	case isUnanswered(err):
		return &tunnel.Error{Code: tunnel.NoCoordinator, Message: fmt.Sprintf("coflow %d is sealed, but no leader has said yet that it is complete: ask again", id)}
	default:
		return err
	}
}

func isUnanswered(err error) bool {
	return err != nil && tunnel.WithCode(relayed(err)).Code == tunnel.NoCoordinator
}

type waiting struct {
	ID    client.ID `json:"id"`
	Until string    `json:"until"`

	keepAlive bool
}

func (r *waiting) takeQuery(query url.Values) (err error) {
	r.keepAlive, err = strconv.ParseBool(cmp.Or(query.Get("keep_alive"), "false"))
	if err != nil {
		return &tunnel.Error{Code: tunnel.BadRequest, Message: "keep_alive: give true or false"}
	}
	return nil
}

// awaitCoflow answers when the coflow has ended, or else with its present state in time for relayTimeout.
func (s *Server) awaitCoflow(ctx context.Context, caller *client.Client, r waiting) (any, error) {
	if err := checkUntil(r.Until); err != nil { // To a caller that has not given the word, only a complete coflow is known to be delivered.
		return nil, err
	}
	lookAt := time.Now().Add(relayTimeout * 2 / 3)
	if err := s.home.AwaitSaved(ctx, credentialOf(ctx), "", r.ID); err != nil {
		return nil, err
	}
	if r.keepAlive {
		request := &apiv1.WaitRequest{Id: uint64(r.ID), KeepAlive: true, Timeout: durationpb.New(time.Millisecond)}
		if err := caller.Call(ctx, apiv1.CoflowServiceWaitProcedure, request, new(apiv1.WaitResponse)); err != nil {
			return nil, err
		}
		lookAt = time.Now()
	}
	type answer struct {
		client.Coflow
		err error
	}
	answers := make(chan answer, 2)
	ask := func(call func(context.Context, client.ID) (client.Coflow, error)) {
		cf, err := call(ctx, r.ID)
		answers <- answer{cf, err}
	}
	go ask(caller.Wait) // It goes on beside the look-up, since the leader takes longer to give up on an unredeemed ticket.
	defer time.AfterFunc(time.Until(lookAt), func() { ask(caller.Get) }).Stop()
	first := <-answers
	if first.State.Ended() {
		first.err = nil
	}
	return showOutcome(first.Coflow), first.err
}

type cancellation struct {
	ID     client.ID `json:"id"`
	Name   string    `json:"name"` // for a caller that was never admitted, and so has no ID
	Reason string    `json:"reason"`
}

// cancelCoflow has a cancel pursued only by ID. By the end of an outage, a name may be another run's.
func (s *Server) cancelCoflow(ctx context.Context, caller *client.Client, r cancellation) (_ any, err error) {
	by := credentialOf(ctx)
	if young := s.home.Unsaved(by, r.Name, 0); young != nil && r.ID == 0 {
		r.ID = young.ID
	}
	defer func() {
		if isUnanswered(err) && r.ID != 0 {
			s.home.PursueCancel(by.Token, &apiv1.CancelRequest{Id: uint64(r.ID), Reason: r.Reason})
		}
	}()
	if err := s.home.AwaitSaved(ctx, by, r.Name, r.ID); err != nil {
		return nil, err
	}
	if r.ID == 0 && r.Name != "" {
		found, err := caller.Find(ctx, "", r.Name)
		if err != nil {
			return nil, err
		}
		r.ID = found.ID
	}
	cf, err := caller.Cancel(ctx, r.ID, r.Reason)
	return showOutcome(cf), err
}

func showOutcome(cf client.Coflow) object {
	outcome := object{
		"state": cf.State, "reason": cf.Reason, "accept_broken": cf.AcceptBroken,
		"service_bytes": cf.Service, "service_is_lower_bound": cf.ServiceIsLowerBound,
	}
	if cf.ServiceInDoubt != "" {
		outcome["service_in_doubt"] = cf.ServiceInDoubt
	}
	return outcome
}

// client returns the client through which calls are relayed. It connects to every member at its first call.
func (s *Server) client() *client.Client {
	s.calledAt.Store(int64(clock.Now()))
	return s.coordinators.Load()
}

// hangUpIfIdle lets go of a large cluster's members once this host's jobs have left. They have no open files for every host
// that has ever run one.
func (s *Server) hangUpIfIdle(now coflow.Time, hosts func() int, addresses []string) {
	const idleFor = time.Minute
	last := s.calledAt.Load()
	if last == 0 || now-coflow.Time(last) < idleFor {
		return
	}
	s.calledAt.CompareAndSwap(last, 0)
	if hosts() > reach.LargeCluster {
		_ = s.useCoordinators(addresses) // They were accepted before.
	}
}

// useCoordinators has calls relayed to these addresses from now on. Those that are under way have time to end.
func (s *Server) useCoordinators(addresses []string) error {
	next, err := client.New(client.Config{Coordinators: addresses, CurrentCA: s.node.Trust.Roots, CurrentToken: s.node.Trust.Pass})
	if err != nil {
		return err
	}
	if former := s.coordinators.Swap(next); former != nil {
		s.running.Go(func() {
			clock.Pause(s.ctx, relayTimeout)
			former.Close()
		})
	}
	return nil
}

// followCoordinators takes up each change to the configuration's list of members, until the service closes.
func (s *Server) followCoordinators(a *agent.Agent) {
	defer func() { s.coordinators.Load().Close() }()
	watch := s.node.WatchCoordinators(slog.New(slog.DiscardHandler)) // The agent warns of a bad file.
	for clock.Pause(s.ctx, time.Second) {
		cluster, changed := watch()
		now := cluster.APIAddresses()
		s.hangUpIfIdle(clock.Now(), func() int { return len(a.Hosts()) }, now)
		if changed && s.useCoordinators(now) == nil {
			s.log.Info("the configuration lists other coordinators now", "addresses", now)
		}
	}
}
