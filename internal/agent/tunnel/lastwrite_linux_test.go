package tunnel_test

import (
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/agent/tunnel"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// raceResets has many pooled clients act at random moments around their resets, which follow a close. It returns how the
// coflows of those whose act succeeded have ended.
func raceResets(t *testing.T, closed string, act func(*net.TCPConn) error) map[client.State]int {
	const clients, grace, spread = 100, 300 * time.Millisecond, 60 * time.Millisecond
	b := newPoolbed(t, 0)
	scenes := make([]*scene, clients)
	for i := range scenes {
		scenes[i] = b.newScene(uint64(1 + i))
	}
	if closed == "pool" {
		b.pool.Close()
	}
	var acting sync.WaitGroup
	for _, s := range scenes {
		acting.Go(func() {
			if closed == "server" {
				s.server.conn.Close()
			}
			time.Sleep(grace - spread/2 + rand.N(2*spread))
			s.client.failed = act(s.client.conn) != nil
		})
	}
	acting.Wait()
	states := map[client.State]int{}
	for _, s := range scenes {
		if !s.client.failed {
			states[b.sealedState(s.cf, time.Minute).State]++
		}
	}
	t.Log(states)
	return states
}

// K100. A byte that its client holds back leaves no trace once the reset has come.
func TestAWriteThatMeetsAResetMakesNoCompleteCoflow(t *testing.T) {
	t.Parallel()
	for _, closed := range []string{"server", "pool"} {
		t.Run("its "+closed+" has closed", func(t *testing.T) {
			t.Parallel()
			states := raceResets(t, closed, func(conn *net.TCPConn) error {
				must(conn.SyscallConn()).Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, rand.N(2)) })
				_, err := conn.Write([]byte{1})
				return err
			})
			if states[allRead]+states[client.Active] > 0 {
				t.Errorf("the coflows that have lost a byte are %v", states)
			}
		})
	}
}

// K153
func TestACloseThatMeetsAResetFailsNoCoflow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if states := raceResets(t, "server", (*net.TCPConn).Close); states[client.Failed]+states[client.Active] > 0 {
		t.Errorf("the coflows have lost nothing, and are %v", states)
	}
}

func TestWhatShowsThatAnUnparkedClientHasWrittenNoMore(t *testing.T) {
	t.Parallel()
	b := newPoolbed(t, 0)
	parkAt := func(s *scene, written *uint64) {
		b.check(s.pool.Send(tunnel.Order{Op: tunnel.OpPark, ID: s.id, Written: written}))
	}
	serverCloses := func(s *scene) {
		s.server.conn.Close()
		b.expectReset("the client", s.client.conn)
	}
	for name, c := range map[string]struct {
		play func(*scene)
		want client.State
	}{
		"nothing follows the reset":          {serverCloses, client.Unverified},
		"a park follows it":                  {func(s *scene) { serverCloses(s); parkAt(s, new(uint64(1))) }, allRead},
		"that tells of another byte":         {func(s *scene) { serverCloses(s); parkAt(s, new(uint64(2))) }, client.Failed},
		"that has no offset":                 {func(s *scene) { serverCloses(s); parkAt(s, nil) }, client.Unverified},
		"the client closes after its server": {func(s *scene) { s.server.conn.Close(); s.client.conn.Close() }, allRead},
		"the client closes after its pool":   {func(s *scene) { s.pool.Close(); s.client.conn.Close() }, allRead},
		"the pool closes after a park":       {func(s *scene) { parkAt(s, nil); s.pool.Close() }, allRead},
		"the pool closes after a close":      {func(s *scene) { s.order(tunnel.OpClose, s.id, client.Coflow{}); s.pool.Close() }, allRead},
		"only the pool closes":               {func(s *scene) { s.pool.Close() }, client.Unverified},
	} {
		b.pool = b.openPool()
		s := b.newScene(1)
		c.play(s)
		if got := b.sealedState(s.cf, time.Minute); got.State != c.want {
			t.Errorf("%s: the coflow is %v, want %v. %s", name, got.State, c.want, got.Reason)
		}
	}
}
