package homes_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/rpc"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// expectEnd fails unless a coflow ends in some state long before it would be abandoned.
func (b *testbed) expectEnd(id client.ID, want client.State) {
	b.t.Helper()
	brief, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	if ended, err := b.to.Wait(brief, id); ended.State != want {
		b.t.Errorf("coflow %d is %v, want %v: %v", id, ended.State, want, err)
	}
}

// ZC2
func TestEverySealOfAnOutageReachesTheLeader(t *testing.T) {
	for name, restarts := range map[string]bool{"from its agent": false, "from the next agent": true} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t)
			shared, alone := b.post("/v1/register", map[string]any{"caller": 1}), b.post("/v1/register", map[string]any{"caller": 1})
			b.post("/v1/register", map[string]any{"name": shared.Name, "caller": 2})
			revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
			b.inVain("/v1/seal", map[string]any{"id": shared.ID, "caller": 1, "received": true})
			b.inVain("/v1/seal", map[string]any{"id": shared.ID, "caller": 2, "received": true})
			b.inVain("/v1/seal", map[string]any{"id": alone.ID, "caller": 1})
			b.inVain("/v1/seal", map[string]any{"id": alone.ID, "caller": 1, "received": true})
			if restarts {
				b.restartHome(fault.KillAgent)
			}
			b.check(revive())
			b.expectEnd(shared.ID, client.Complete)
			b.expectEnd(alone.ID, client.Complete)
		})
	}
}

// impersonateCoordinators serves a foreign certificate at the address of each dead member, until all clients have had time to see it.
func (b *testbed) impersonateCoordinators() {
	const redials = 30
	var refused []chan struct{}
	for _, member := range b.Config.Coordinators {
		closed := make(chan struct{}, redials)
		stranger := &httptest.Server{Listener: must(net.Listen("tcp", cmp.Or(member.ListenAPI, member.API))), Config: &http.Server{
			ErrorLog: log.New(io.Discard, "", 0),
			ConnState: func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed && len(closed) < redials/2 {
					closed <- struct{}{}
				}
			},
		}}
		stranger.TLS = &tls.Config{NextProtos: []string{rpc.Protocol}}
		stranger.StartTLS()
		defer stranger.Close()
		refused = append(refused, closed)
	}
	for range redials {
		for _, closed := range refused {
			<-closed
		}
	}
}

// ZO1. A client gives the same error if all members speak another protocol.
func TestAnErrorOfCertificateIsNoAnswer(t *testing.T) {
	b := newTestbed(t)
	sealed, cancelled := b.post("/v1/register", nil).ID, b.post("/v1/register", nil).ID
	revive := must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	early := b.post("/v1/register", atOnce)
	b.sealInVain(sealed)
	b.inVain("/v1/cancel", map[string]any{"id": cancelled})
	b.impersonateCoordinators()
	if late := b.post("/v1/register", atOnce); !late.Provisional {
		t.Errorf("the home has given up its quota: %+v", late)
	}
	b.check(revive())
	for _, err := b.to.Get(b.ctx, sealed); err != nil; _, err = b.to.Get(b.ctx, sealed) { // This client has seen the strangers too.
		b.check(b.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	b.expectEnd(sealed, client.Complete)
	b.expectEnd(cancelled, client.Cancelled)
	if found, err := b.to.Get(b.ctx, early.ID); err != nil || found.Name != early.Name {
		t.Errorf("the provisional coflow is %+v: %v", found, err)
	}
}

// ZC9
func TestASealFreesASlotThatTheLastAgentHadTaken(t *testing.T) {
	const slots = 4
	b := newTestbed(t, config.Tenant{Name: cluster.DefaultTenant, Weight: 1, MaxActive: 4 * slots})
	must(b.Inject(b.ctx, fault.KillCoordinators, 0))
	var ids []client.ID
	for range slots {
		ids = append(ids, b.provisional("").ID)
	}
	for _, id := range ids[:2] {
		b.restartHome(fault.KillAgent)
		b.sealInVain(id)
		b.sealInVain(id)
	}
	expectSlots := func(free int) {
		for range free {
			if got := b.post("/v1/register", atOnce); !got.Provisional {
				t.Fatalf("a registration gave %+v", got)
			}
		}
		b.inVain("/v1/register", atOnce)
	}
	expectSlots(2)
	b.sealInVain(ids[2]) // The quota is in use by now.
	expectSlots(1)
}
