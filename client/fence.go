package client

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"

	"connectrpc.com/connect"

	"github.com/shufflefair/shufflefair/internal/coflow"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// maxRemembered bounds each of the tables in generations.
const maxRemembered = 16_384

// generations carries the fencing tokens of registrations from one call to the next; see coflow.Generation. Its keys
// are hashes, because an agent relays whatever tokens and names it is given, of any length.
type generations struct {
	seed maphash.Seed

	mu         sync.Mutex
	current    map[uint64]coflow.Generation // by token and tenant; knowing it saves a round trip
	unanswered map[uint64]coflow.Generation // by those and a name, for calls that ended with no answer
	asked      map[uint64]coflow.Generation // likewise, for all calls; only its keys matter
}

func newGenerations() *generations {
	type table = map[uint64]coflow.Generation
	return &generations{seed: maphash.MakeSeed(), current: table{}, unanswered: table{}, asked: table{}}
}

// noteName reports whether this is the first registration of its name. Only that may go to the home, which knows no others.
func (g *generations) noteName(token string, r *apiv1.RegisterRequest) bool {
	name := maphash.Comparable(g.seed, [...]string{token, r.Tenant, r.Name})
	g.mu.Lock()
	defer g.mu.Unlock()
	_, asked := g.asked[name]
	remember(g.asked, name, 0)
	return !asked
}

// resume returns where the attempts at a registration stand, and a function that saves them for the next call.
func (g *generations) resume(token string, r *apiv1.RegisterRequest) (_ *coflow.Attempts, save func()) {
	tenant := maphash.Comparable(g.seed, [...]string{token, r.Tenant})
	name := maphash.Comparable(g.seed, [...]string{token, r.Tenant, r.Name})
	g.mu.Lock()
	defer g.mu.Unlock()
	a := &coflow.Attempts{Next: max(g.current[tenant], coflow.FirstGeneration), Unanswered: g.unanswered[name]}
	began := *a
	return a, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if a.Next != began.Next {
			remember(g.current, tenant, a.Next)
		}
		if a.Unanswered > g.unanswered[name] {
			remember(g.unanswered, name, a.Unanswered)
		}
	}
}

// remember adds an entry, and makes room in a full table by dropping an arbitrary one.
func remember(table map[uint64]coflow.Generation, key uint64, g coflow.Generation) {
	for other := range table {
		if len(table) < maxRemembered {
			break
		}
		delete(table, other)
	}
	table[key] = g
}

// register asks until it has an answer that no late copy of the request can overturn.
func (c *Client) register(ctx context.Context, request *apiv1.RegisterRequest) (Coflow, error) {
	if err := c.router.awaitTurn(ctx); err != nil {
		return Coflow{}, err
	}
	attempts, save := c.router.generations.resume(c.token(), request)
	defer save()
	for {
		request.Generation = uint64(attempts.Next)
		response := new(apiv1.RegisterResponse)
		err := c.callRaw(ctx, apiv1.CoflowServiceRegisterProcedure, request, response, attempts.Lost)
		if err != nil && !connect.IsWireError(err) {
			return Coflow{}, err
		}
		if stale, is := detailOf[*apiv1.Stale](err); is {
			attempts.Stale(coflow.Generation(stale.Generation))
			continue
		}
		final := attempts.Answered()
		switch {
		case final && err != nil:
			return Coflow{}, publicError(err)
		case final:
			return coflowOf(response.Coflow), nil
		}
	}
}

// detailOf finds a detail of one type in a coordinator's error.
func detailOf[Detail any](err error) (found Detail, is bool) {
	answer, is := errors.AsType[*connect.Error](err)
	if !is {
		return found, false
	}
	for _, detail := range answer.Details() {
		value, _ := detail.Value() // a detail of an unknown type is not the one wanted
		if found, is := value.(Detail); is {
			return found, true
		}
	}
	return found, false
}
