//go:build linux

package members

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// A heldConn keeps what is written to it once it is cut, as a TCP proxy does whose way onwards is down.
type heldConn struct {
	net.Conn

	mu   sync.Mutex
	cut  bool
	kept [][]byte
}

func (c *heldConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.cut {
		return c.Conn.Write(p)
	}
	c.kept = append(c.kept, slices.Clone(p))
	return len(p), nil
}

func (c *heldConn) Close() error { return c.SetReadDeadline(time.Now()) }

func TestALateCopyOfAnAdministratorsCallUndoesNothing(t *testing.T) {
	s := newSite(t, 3, 0)
	s.start(s.members...)
	leader := s.address(s.awaitHealth(3), apiPort)
	held := new(heldConn)
	config := s.clientConfig("admin")
	config.Dial = func(_ context.Context, network, address string) (_ net.Conn, err error) {
		if address != leader {
			return net.Dial(network, address)
		}
		held.mu.Lock()
		defer held.mu.Unlock()
		if held.Conn != nil {
			return nil, errors.New("cut off")
		}
		held.Conn, err = net.Dial(network, address)
		return held, err
	}
	admin := s.connectWith(config).Admin()
	set := func(mode string) {
		_, err := admin.UpdateSettings(s.within(20*time.Second), &apiv1.UpdateSettingsRequest{Settings: &apiv1.Settings{Mode: &mode}})
		s.must(err)
	}
	set("enforce")
	time.Sleep(300 * time.Millisecond) // from here on, calls go straight to the leader
	held.mu.Lock()
	held.cut = true
	held.mu.Unlock()

	set("observe") // its first copy is held, and a follower passes its repeat on
	set("enforce")
	s.must(held.SetDeadline(time.Time{}))
	held.mu.Lock()
	for _, piece := range held.kept { // all in one piece, the client's goodbye would overtake the call and cancel it
		_, _ = held.Conn.Write(piece) // the leader hangs up at the goodbye
		time.Sleep(50 * time.Millisecond)
	}
	held.mu.Unlock()
	s.must(held.Conn.Close())

	status, err := admin.GetStatus(s.within(5*time.Second), &apiv1.GetStatusRequest{})
	s.must(err)
	if mode := status.Settings.GetMode(); mode != "enforce" {
		t.Errorf("the last acknowledged change set the mode to enforce, and it is %s", mode)
	}
}

// The leader is paused, and a token is revoked at its successor. The call with that token begins only after the revocation
// has been acknowledged. When the old leader resumes, the call races with the news of its successor.
func TestADeposedLeaderGivesNoTicketForARevokedToken(t *testing.T) {
	s := newSite(t, 3, 2)
	s.start("c0", "c1", "c2", "h0", "h1")
	s.run("doctor", "--wait", "20s")
	s.run("member", "lead", "c0")
	s.awaitHealth(3)
	admin := s.connect("admin", "c1", "c2").Admin()
	token, err := admin.CreateToken(s.within(5*time.Second), &apiv1.CreateTokenRequest{Tenant: "ads"})
	s.must(err)
	thief := s.connect("ads", "c0").As(token.Token)
	s.register(thief, "while it was valid")

	s.signal(syscall.SIGSTOP, "c0")
	_, err = admin.RevokeToken(s.within(5*time.Second), &apiv1.RevokeTokenRequest{Id: token.Id})
	s.must(err)
	time.AfterFunc(100*time.Millisecond, s.Node("c0").Resume)
	cf, err := thief.Register(s.within(3*time.Second), client.Registration{Name: "revoked", Provisional: true})
	if err == nil {
		time.Sleep(2 * time.Second)
		t.Errorf("a revoked token got the ticket of coflow %d; a flow with it, 2 s later, ends with the error %v", cf.ID, s.transfer(s.within(5*time.Second), thief, cf, "bytes"))
	}
}
