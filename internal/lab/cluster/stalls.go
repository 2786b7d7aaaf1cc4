package cluster

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/probe"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
)

// A stallProbe notes when a process of several agents was kept from a processor, which the load generator's probe cannot
// see. If the process is killed, the notes are lost and excuse nothing. A process with one agent has no stallProbe, since
// the agent would be excused for holding up its own thread.
type stallProbe struct {
	dir     string
	history record.History
	stop    context.CancelFunc
	done    sync.WaitGroup
}

func startStallProbe(dir string, hosts []coflow.Host) *stallProbe {
	ctx, stop := context.WithCancel(context.Background())
	w := &stallProbe{dir: dir, stop: stop}
	w.done.Go(func() { probe.SharedProcess(ctx, clock.Now, w.history.AddStall, hosts...) })
	return w
}

// Close adds the stalls to the record.
func (w *stallProbe) Close() error {
	w.stop()
	w.done.Wait()
	if len(w.history.Stalls) == 0 {
		return nil
	}
	return w.history.Save(w.dir, fmt.Sprint("process-", os.Getpid()))
}
