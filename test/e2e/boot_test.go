package e2e

import (
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/shufflefair/shufflefair/internal/agent/inplace"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A log that nobody reads stands in for a slow kernel, since loading ends with a line in it.
func TestAnAgentServesWhileItsKernelProgramsLoad(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	unread, log := io.Pipe()
	defer unread.Close()
	verdict := make(chan error, 1)
	peer := f.boot("first", "peer", f.SpareAddress(0))
	booting := f.bootWith("second", "booting", f.SpareAddress(1), func(n *config.Node[config.Host], _ *slog.Logger) *inplace.Service {
		n.InPlace = config.InPlace{Interfaces: []string{"absent"}, Pins: t.TempDir()}
		s := inplace.OpenInBackground(n, slog.New(slog.NewTextHandler(log, nil)))
		go func() { verdict <- s.Unavailable() }()
		return s
	})
	f.awaitReachable(peer, booting)
	f.awaitReachable(booting, peer)
	check(t, shuffle(f.Client("ann", 0), booting, peer))
	if len(verdict) > 0 {
		t.Fatalf("a claim would not have waited for the programs: %v", <-verdict)
	}
	unread.Close()
	if err := <-verdict; !errors.Is(err, inplace.ErrUnavailable) {
		t.Errorf("after the loading has failed, a claim gets %v", err)
	}
}
