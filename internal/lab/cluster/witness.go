package cluster

import (
	"context"
	"fmt"
	"os"
	"sync"

	"github.com/shufflefair/shufflefair/internal/clock"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/probe"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// A witness notes when a process of several agents was kept from a processor, which the load generator's probe cannot see.
// If the process is killed, what it saw is lost and excuses nothing. A lone agent has none, since it would be excused
// for holding up its own thread.
type witness struct {
	dir     string
	history record.History
	stop    context.CancelFunc
	done    sync.WaitGroup
}

func watch(dir string, hosts []coflow.Host) *witness {
	ctx, stop := context.WithCancel(context.Background())
	w := &witness{dir: dir, stop: stop}
	w.done.Go(func() { probe.Crowd(ctx, clock.Now, w.history.AddStall, hosts...) })
	return w
}

// Close adds the stalls to the record.
func (w *witness) Close() error {
	w.stop()
	if w.done.Wait(); len(w.history.Stalls) == 0 {
		return nil
	}
	return w.history.Save(w.dir, fmt.Sprint("process-", os.Getpid()))
}
