package control

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestAnAgentStopsWaitingForASilentMemberOnlyOnceAMajorityHasAnswered(t *testing.T) {
	ca := trusttest.New(t)
	prompt, late := startMember(t, ca, "127.0.0.1:0"), startMember(t, ca, "127.0.0.1:0")
	newest := wire.SetupVersion{Revision: 2}
	late.publish(wire.Directory{Version: newest})
	const silent = "silent"
	reachLate := make(chan struct{})
	versions := make(chan wire.SetupVersion, 100)
	c := NewClient(ClientConfig{
		Members: []string{prompt.address, late.address, silent}, TLS: ca.Agent(7).CoordinatorTLS(""),
		OnDirectory: func(d wire.Directory) { versions <- d.Version },
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			switch address {
			case silent:
				<-t.Context().Done() // No time-out ends this wait.
				return nil, net.ErrClosed
			case late.address:
				<-reachLate
				ctx = t.Context()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	})
	var running sync.WaitGroup
	running.Go(func() { c.Run(t.Context()) })
	t.Cleanup(running.Wait)

	select {
	case <-c.CaughtUp():
		t.Error("one answer of three was enough")
	case <-time.After(3 * minorityPatience):
	}
	close(reachLate)
	next(t, c.CaughtUp())
	if len(versions) == 0 || <-versions != newest {
		t.Error("the agent caught up without the newest directory")
	}
}
