package e2e

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/client"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/cluster"
	"github.com/shufflefair/shufflefair/internal/lab/fault"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sched/trace"
	"github.com/shufflefair/shufflefair/internal/sys/clock"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// A byteLog says when how many bytes passed some point.
type byteLog []loggedBytes

type loggedBytes struct {
	at    coflow.Time
	bytes coflow.Bytes
}

// peak returns the most that passed in any 100 ms, as a part of a port.
func (l byteLog) peak(port coflow.Rate) float64 {
	const window = 100 * time.Millisecond
	slices.SortFunc(l, func(a, b loggedBytes) int { return cmp.Compare(a.at, b.at) })
	var sum, most coflow.Bytes
	first := 0
	for _, e := range l {
		for sum += e.bytes; l[first].at <= e.at-window; first++ {
			sum -= l[first].bytes
		}
		most = max(most, sum)
	}
	return float64(most) / float64(port.Over(window))
}

// A92. Six flows fill the port of h0, and something stands still for 45 ms at a time. The readers may then read a backlog at
// once, but the port must be granted no more for that.
func TestABriefStallBringsNoBurstOfGrants(t *testing.T) {
	testenv.Long(t)
	const port, stall = 200 * coflow.Mbps, 45 * time.Millisecond
	for stalled, hosts := range map[string][]int{"its agent": {0}, "the senders' agents": {1, 2, 3}, "its readers": nil} {
		t.Run(stalled, func(t *testing.T) {
			dir := t.TempDir()
			s := site{cluster.ForTest(t, cluster.Options{Hosts: 4, Members: 1, Capacity: port, Record: dir})}
			var readers sync.Mutex // Holding it stops them.
			var read byteLog
			var running sync.WaitGroup
			for i := range 6 {
				cf := s.register(t, cluster.DefaultTenant)
				w, err := s.Client(cluster.DefaultTenant, 1+i%3).Send(t.Context(), cf.Ticket, client.Flow{}, "h0")
				check(t, err)
				r, err := s.Client(cluster.DefaultTenant, 0).Receive(t.Context(), cf.Ticket, client.Flow{})
				check(t, err)
				running.Go(func() {
					for chunk, err := make([]byte, 64<<10), error(nil); err == nil; {
						_, err = w.Write(chunk)
					}
				})
				running.Go(func() {
					for chunk := make([]byte, 64<<10); ; {
						n, err := r.Read(chunk)
						if err != nil {
							return
						}
						readers.Lock()
						read = append(read, loggedBytes{clock.Now(), coflow.Bytes(n)})
						readers.Unlock()
					}
				})
			}
			for range 5 {
				time.Sleep(250 * time.Millisecond)
				var resumptions []func() error
				for _, h := range hosts {
					resume, err := s.Inject(t.Context(), fault.PauseAgent, h)
					check(t, err)
					resumptions = append(resumptions, resume)
				}
				if hosts == nil {
					readers.Lock()
					resumptions = append(resumptions, func() error { readers.Unlock(); return nil })
				}
				time.Sleep(stall)
				for _, resume := range resumptions {
					check(t, resume())
				}
			}
			time.Sleep(100 * time.Millisecond)
			check(t, s.Close())
			running.Wait()

			var granted byteLog
			check(t, record.Replay(dir, func(h coflow.Host, e *trace.Event) error {
				if h == 0 && e.Kind == trace.Granted && e.Side == coflow.Ingress {
					granted = append(granted, loggedBytes{e.At, e.Bytes})
				}
				return nil
			}))
			t.Logf("in 100 ms, at most %.3f of the port was granted, and %.3f read", granted.peak(port), read.peak(port))
			if peak := granted.peak(port); peak == 0 || peak > 1.05 {
				t.Errorf("%.3f of the port was granted in 100 ms", peak)
			}
		})
	}
}
