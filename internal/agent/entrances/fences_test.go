package entrances

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

type fencedAgent struct {
	FenceFile
	core   *host.Host
	leases uint64
}

func startAgent(path, cluster string, wereKept bool) *fencedAgent {
	core := host.New(0, host.Config{Capacity: coflow.Mbps, Settings: coflow.DefaultSettings()}, struct{ host.Shell }{})
	header := func() []byte { return []byte(cluster) }
	a := &fencedAgent{core: core, FenceFile: FenceFile{Path: path, Header: header, Fences: &core.Connections.Fences, Log: slog.New(slog.DiscardHandler)}}
	a.Open(0, time.Now(), func(coflow.Arrival) bool { return wereKept })
	return a
}

func (a *fencedAgent) lease(epoch uint64, start uint32, fenced ...coflow.ID) {
	a.leases++
	a.core.Lease(0, &wire.Lease{
		Fence: wire.Fence{Epoch: epoch, Seq: a.leases}, Start: start, Fenced: fenced, CommitsRetries: true,
		Capacity: coflow.Mbps, Settings: coflow.DefaultSettings(),
	})
	a.Save(0)
}

// VB13.
func TestTheNextAgentHasEveryFenceOrKnowsThatItHasNone(t *testing.T) {
	for name, c := range map[string]struct {
		then    func(*fencedAgent)
		cluster string
		want    []coflow.ID // or nil if it must ask
	}{
		"a restart":                  {func(*fencedAgent) {}, "ours", []coflow.ID{1, 2}},
		"a restore":                  {func(a *fencedAgent) { a.lease(2, 9, 3) }, "ours", []coflow.ID{3}},
		"a kill within a write":      {func(a *fencedAgent) { a.file.WriteString(`{"Epoch":1,"Co`) }, "ours", []coflow.ID{1, 2}},
		"damage":                     {func(a *fencedAgent) { a.file.WriteString("\x00") }, "ours", nil},
		"a write that fails":         {func(a *fencedAgent) { a.file.Close(); a.lease(1, 5, 3) }, "ours", nil},
		"a cluster of the same name": {func(*fencedAgent) {}, "next", nil},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "fences")
			a := startAgent(path, "ours", true)
			a.lease(1, 5, 1)
			a.lease(1, 5, 2)
			c.then(a)
			for range 2 {
				a.Close()
				a = startAgent(path, c.cluster, true)
				got := slices.Sorted(slices.Values(a.Fences.Save().Coflows))
				if asks := a.Fences.MayLack(coflow.Ticket{Coflow: 8, Turnover: 5}); !slices.Equal(got, c.want) || asks != (c.want == nil) {
					t.Errorf("it has the fences %v, and asks the leader: %v", got, asks)
				}
				if !a.Fences.MayLack(coflow.Ticket{Coflow: 7, Turnover: 4}) {
					t.Error("it takes a ticket from before the first agent's start unasked")
				}
			}
			a.Close()
		})
	}
}

// VF1.
func TestARestoreLeavesFencedCoflowsToTheLeader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fences")
	a := startAgent(path, "ours", true)
	a.lease(1, 5, 1)
	a.lease(2, 5)
	a.lease(2, 5, 2)
	a.Close()
	a = startAgent(path, "ours", true)
	defer a.Close()
	for id, want := range map[coflow.ID]bool{1: true, 3: false} {
		if asks := a.Fences.MayLack(coflow.Ticket{Coflow: id, Turnover: 5}); asks != want {
			t.Errorf("it asks about coflow %d: %v", id, asks)
		}
	}
}

func TestAHostEntersAgainAfterARestore(t *testing.T) {
	var list List
	calls := 0
	list.AddWith(func(context.Context, Request) error { calls++; return nil })
	for _, epoch := range []uint64{1, 1, 2} {
		if err := list.Enter(t.Context(), 0, coflow.Ticket{Coflow: 1}, Request{Fences: host.FencesVersion{Epoch: epoch}}); err != nil {
			t.Fatal(err)
		}
	}
	if calls != 2 {
		t.Errorf("the leaders of two epochs were asked %d times", calls)
	}
}

// VF2.
func TestFencesThatTheLastAgentDidNotKeepCoverNoTicket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fences")
	a := startAgent(path, "ours", true)
	a.lease(1, 5, 1)
	for _, wereKept := range []bool{false, true} {
		a.Close()
		a = startAgent(path, "ours", wereKept)
		if !a.Fences.MayLack(coflow.Ticket{Coflow: 2, Turnover: 5}) {
			t.Error("the agent takes a ticket unasked, for which another may have answered")
		}
	}
	a.Close()
}

// VF6. Coflow 1 is fenced, 2 is in use, and 3 was in use before its fence.
func TestAFenceThatHasMadeWayIsLeftToTheLeader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fences")
	a := startAgent(path, "ours", true)
	expect := func(want map[coflow.ID]bool) {
		t.Helper()
		for id := range want {
			if asks := a.Fences.MayLack(coflow.Ticket{Coflow: id, Turnover: 5}); asks != want[id] {
				t.Errorf("it asks about coflow %d: %v", id, asks)
			}
		}
	}
	a.lease(1, 5, 1)
	expect(map[coflow.ID]bool{2: false, 3: false})
	var later []coflow.ID
	for id := range coflow.ID(100_001) {
		later = append(later, 3+id)
	}
	a.lease(1, 5, later...)
	expect(map[coflow.ID]bool{1: true, 2: false, 3: true, 200_000: false})
	for range 2 {
		a.Close()
		a = startAgent(path, "ours", true)
		expect(map[coflow.ID]bool{1: true, 200_000: false})
	}
	a.Close()
}

// VB13 and OJ1. The host boots with its clock an hour behind, and hears no leader. A newer ticket may have a lower ID.
func TestTheDiskTellsOfFencesThatABootHasLost(t *testing.T) {
	memory, disk, now := filepath.Join(t.TempDir(), "fences"), filepath.Join(t.TempDir(), "note"), time.Now()
	a := startAgent(memory, "ours", true)
	a.lease(1, 5, 7)
	note, _ := OpenFenceNote(disk, a.Log)
	note.Save(a.Fences.Added(), now)
	a.Close()

	booted := FenceFile{Header: a.Header, Fences: new(host.Fences), Log: a.Log}
	_, booted.Noted = OpenFenceNote(disk, a.Log)
	booted.Open(0, now.Add(-time.Hour), nil)
	for id, age := range map[coflow.ID]time.Duration{7: time.Second, 3: -time.Second} {
		ticket := coflow.Ticket{Coflow: id, Arrival: coflow.Arrival(now.Add(-age).UnixMicro())}
		if asks := booted.Fences.MayLack(ticket); asks != (age > 0) {
			t.Errorf("it asks about coflow %d: %v", id, asks)
		}
	}
}
