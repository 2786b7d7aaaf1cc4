package coordinator_test

import (
	"net"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coordinator/coordinatortest"
	"github.com/shufflefair/shufflefair/internal/net/budget"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// answerOnce is a home that stands still after its first answer.
func answerOnce(t *testing.T, socket string, body []byte) {
	listener := must(net.Listen("unix", wire.HomeSocket(socket)))(t)
	t.Cleanup(func() { listener.Close() })
	pool, answered := budget.NewPool(16<<20, 0), false
	take := func(_ *wire.Call, answer rpc.Answer) (func(), bool) {
		if !answered {
			answered = true
			answer(func() wire.Call { return wire.Call{Status: http.StatusOK, Body: body} })
		}
		return nil, true
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = rpc.Serve(t.Context(), conn, take, nil, rpc.Limits{MaxFrame: 1 << 20, Claim: func() budget.Claim { return pool.Claim(nil) }})
		}
	}()
}

// adoptedBehindSlowHome starts a coflow named "adopted", whose ticket the leader will adopt before its job redeems it.
func adoptedBehindSlowHome(t *testing.T) (job, stranger *client.Client, id client.ID) {
	t.Parallel()
	c := coordinatortest.New(t, 1)
	ctx := patient(t)
	startAgents(t, c)
	admitted, stranger, socket := unredeemed(t, c), connect(t, c, "ads"), c.Socket("h0")+"2"
	answer := &apiv1.RegisterResponse{Coflow: &apiv1.Coflow{Id: uint64(admitted.ID), Ticket: admitted.Ticket}}
	answerOnce(t, socket, must(proto.Marshal(answer))(t))
	job = connect(t, c, "ads").OnHost(socket)
	t.Cleanup(func() { job.Close() })
	must(job.Register(ctx, client.Registration{Name: "adopted", Provisional: true}))(t)
	must(0, newPath(t, c, stranger).carry(ctx, admitted.Ticket, 0, []byte("early")))(t)
	return job, stranger, admitted.ID
}

func TestACoflowHasItsNameOnceItsJobHasSealedIt(t *testing.T) {
	job, stranger, id := adoptedBehindSlowHome(t)
	if sealed := must(job.Seal(patient(t), id, client.FirstFlows(1)))(t); sealed.Name != "adopted" {
		t.Errorf("the seal's answer calls it %q", sealed.Name)
	}
	if found, err := stranger.Find(patient(t), "", "adopted"); err != nil || found.ID != id {
		t.Errorf("another client finds coflow %d, want %d: %v", found.ID, id, err)
	}
}

// Only the registration tells which agents are older than the ticket.
func TestConnectionsAreNotJudgedBeforeTheirJobsRegistration(t *testing.T) {
	job, stranger, id := adoptedBehindSlowHome(t)
	go job.Seal(patient(t), id, client.Seal{Tunnels: true})
	if ended := must(stranger.Wait(patient(t), id))(t); ended.Name != "adopted" {
		t.Errorf("it ended as %q", ended.Name)
	}
}
