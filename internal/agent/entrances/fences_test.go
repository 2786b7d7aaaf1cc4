package entrances

import (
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

func startAgent(path, cluster string) *fencedAgent {
	core := host.New(0, host.Config{Capacity: coflow.Mbps, Settings: coflow.DefaultSettings()}, struct{ host.Shell }{})
	header := func() []byte { return []byte(cluster) }
	a := &fencedAgent{core: core, FenceFile: FenceFile{Path: path, Header: header, Fences: &core.Connections.Fences, Log: slog.New(slog.DiscardHandler)}}
	a.Open(0, time.Now())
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
			a := startAgent(path, "ours")
			a.lease(1, 5, 1)
			a.lease(1, 5, 2)
			c.then(a)
			for range 2 {
				a.Close()
				a = startAgent(path, c.cluster)
				got := slices.Sorted(slices.Values(a.Fences.Save().Coflows))
				if asks := a.Fences.MayLack(coflow.Ticket{Turnover: 5}); !slices.Equal(got, c.want) || asks != (c.want == nil) {
					t.Errorf("it has the fences %v, and asks the leader: %v", got, asks)
				}
				if !a.Fences.MayLack(coflow.Ticket{Turnover: 4}) {
					t.Error("it takes a ticket from before the first agent's start unasked")
				}
			}
			a.Close()
		})
	}
}
