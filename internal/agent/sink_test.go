package agent

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/outbox"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/bufchain"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/ops/config"
)

// A fast port brings more than maxSessionQueue while payload waits for the disk. Here the wait is longer instead, so that
// any machine is fast enough.
func TestAPauseOfTheDiskCostsAFastReaderNoFlows(t *testing.T) {
	const flows, size, pause = 32, 16 << 20, 2 * time.Second
	b := newTestbed(t, 2, func(c *config.Cluster) {
		for h := range c.Hosts {
			c.Hosts[h].Capacity = config.Rate(25_000 * coflow.Mbps)
		}
	})
	a := b.agents[1]
	a.mu.Lock()
	a.acks.payload.patience = pause
	a.mu.Unlock()
	a.acks.mu.Lock() // No append can end.
	time.AfterFunc(pause, a.acks.mu.Unlock)
	from, to := b.client(0), b.client(1)
	var ends []func() error
	for id := range flows {
		w, r := b.writer(from, id, "h1"), b.reader(to, id)
		ends = append(ends, inBackground(func() error { return send(w, size) }))
		ends = append(ends, inBackground(func() error { _, err := io.Copy(io.Discard, r); return err }))
	}
	for _, end := range ends {
		b.expect(end(), nil)
	}
}

func TestAHangUpIsLogged(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 1)
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	b.agents[0].Close()
	a := must(Start(b.nodes[0], Options{Logger: slog.New(slog.NewTextHandler(log, nil))}))
	b.agents[0] = a
	b.reader(b.client(0), 0)
	overfull := func(*outbox.Outlet, *bufchain.Chain) int { return maxSessionQueue + 1 }
	b.eventually("the client had a session", func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		for s := range a.sessions {
			streamAddress{session: s}.sendVia(overfull, wire.Local{Op: wire.OpReading}, nil)
		}
		return len(a.sessions) > 0
	})
	if text := string(must(os.ReadFile(log.Name()))); !strings.Contains(text, "hung up on a client") || !strings.Contains(text, "bytes unread") {
		t.Errorf("the log does not tell of the hang-up: %s", text)
	}
}
