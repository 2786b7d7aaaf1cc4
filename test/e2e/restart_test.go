package e2e

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

func (s site) inject(t *testing.T, kind fault.Kind, target int) (undo func()) {
	t.Helper()
	end, err := s.Inject(t.Context(), kind, target)
	check(t, err)
	return func() { check(t, end()) }
}

func (s site) agentState(host int) string {
	return filepath.Join(s.Layout.Host(cluster.HostName(host)), s.Config.Paths.Data, "agent.json")
}

// h2's capacity is lowered to a twentieth. Then there is no leader, and h2 restarts without knowing of the change. By
// its configuration even the floor would be four times the port.
func TestAnAgentWithAnOldOrEmptyDiskKeepsToTheNewestCapacity(t *testing.T) {
	testenv.Long(t)
	const lowered = capacity / 20
	for name, c := range map[string]struct {
		forgetful   []int
		oldDisk     bool
		deadMembers int
	}{
		"an empty disk":                 {forgetful: []int{2}, deadMembers: 3},
		"an old disk, and a stale peer": {forgetful: []int{0, 2}, oldDisk: true, deadMembers: 3},
		"only a follower knows":         {forgetful: []int{0, 1, 2}, deadMembers: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			r := &bulkFlow{Coflow: s.register(t, "ann")}
			old := map[int][]byte{}
			for _, host := range c.forgetful {
				eventually(t, func() (err error) {
					old[host], err = os.ReadFile(s.agentState(host))
					return err
				})
			}
			s.admin(t, "host set h2 --capacity 1Mbps")
			time.Sleep(2 * time.Second) // for every node to hear of it
			for member := range c.deadMembers {
				s.inject(t, fault.KillMember, member)
			}
			var restarts []func()
			for _, host := range c.forgetful {
				restarts = append(restarts, s.inject(t, fault.KillAgent, host))
				check(t, os.Remove(s.agentState(host)))
				if c.oldDisk {
					check(t, os.WriteFile(s.agentState(host), old[host], 0o600))
				}
			}
			for _, restart := range restarts {
				restart()
			}

			start := time.Now()
			s.flow(t, r, "ann", 0, 2)
			time.Sleep(2 * time.Second)
			if rate := coflow.Rate(float64(r.received.Load()) / time.Since(start).Seconds()); rate > lowered {
				t.Errorf("the port ran at %.0f%% of its capacity", 100*rate/lowered)
			}
		})
	}
}

func TestAWriterIsToldThatItsReceivingHostHasRebooted(t *testing.T) {
	t.Parallel()
	rebootReceiver(t, func(site) {})
}

func TestAWriterIsToldOfTheRebootThoughItsOwnAgentRestartsToo(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	rebootReceiver(t, func(s site) {
		time.Sleep(2 * time.Second) // The agent tells its writers of their readers four times a second.
		s.inject(t, fault.KillAgent, 0)()
	})
}

// rebootReceiver checks that a writer gets an error after its reader has died with its agent.
func rebootReceiver(t *testing.T, whileDown func(site)) {
	s := newSite(t)
	cf := s.register(t, "ann")
	reader := dial(t, "unix", s.Socket(2))
	sendToAgent(t, reader, cf, wire.Local{Op: wire.OpReceive, Stream: 1})
	ctx, cancel := context.WithTimeout(t.Context(), patience/2)
	defer cancel()
	w, err := s.Client("ann", 0).Send(ctx, cf.Ticket, client.Flow{}, "h2")
	check(t, err)
	_, err = w.Write(make([]byte, 1000))
	check(t, err)
	_, err = io.ReadFull(reader, make([]byte, 1000))
	check(t, err)

	restart := s.inject(t, fault.KillAgent, 2)
	reader.Close()
	whileDown(s)
	restart()
	back := time.Now()
	if err := w.Close(); !errors.Is(err, client.ErrPeerLost) {
		t.Errorf("the writer got %v", err)
	}
	t.Logf("it took %v from the agent's return", time.Since(back))
}

func TestAReaderIsToldThatItsSendingHostRebooted(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cf := s.register(t, "ann")
	ctx, cancel := context.WithTimeout(t.Context(), patience/2)
	defer cancel()
	r, err := s.Client("ann", 2).Receive(ctx, cf.Ticket, client.Flow{})
	check(t, err)
	application := s.Client("ann", 0).OnHost(s.Socket(0))
	w, err := application.Send(ctx, cf.Ticket, client.Flow{}, "h2")
	check(t, err)
	_, err = w.Write(make([]byte, 1000))
	check(t, err)
	_, err = io.ReadFull(r, make([]byte, 1000))
	check(t, err)

	restart := s.inject(t, fault.KillAgent, 0)
	application.Close()
	restart()
	back := time.Now()
	if _, err := r.Read(make([]byte, 1)); !errors.Is(err, client.ErrPeerLost) || ctx.Err() != nil {
		t.Errorf("the reader got %v", err)
	}
	t.Logf("it took %v from the agent's return", time.Since(back))
}
