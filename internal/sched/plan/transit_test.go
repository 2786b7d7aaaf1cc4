package plan

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestReportsCountAsDelayedOnlyIfMostHostsQueue(t *testing.T) {
	const hosts, ms = 1000, time.Millisecond
	for name, c := range map[string]struct {
		path, queue time.Duration
		slowOf10    int
		want        time.Duration
	}{
		"a calm network": {ms, 0, 10, 0},
		"a long path":    {150 * ms, 0, 10, 0},
		"slow racks":     {ms, 150 * ms, 4, 0},
		"a full network": {ms, 150 * ms, 6, 150 * ms},
	} {
		now, cluster := time.Second, Cluster{Settings: coflow.DefaultSettings(), Hosts: map[coflow.Host]coflow.Rate{}}
		p := New(now, Config{Term: 1})
		for h := range coflow.Host(hosts) {
			cluster.Hosts[h] = wholePort
		}
		p.Configure(now, cluster)
		leases, leasedAt := map[coflow.Host]wire.Fence{}, now
		for round := range uint64(4) {
			now += wire.MaxReportGap
			for h := range coflow.Host(hosts) {
				took := c.path
				if round == 3 && int(h)*10/hosts < c.slowOf10 {
					took += c.queue
				}
				p.Hear(now, &wire.Report{Host: h, Seq: round + 1, Full: round == 0, Prompt: true, SentAt: now - took, Lease: leases[h], LeaseAge: now - took - leasedAt})
			}
			for _, s := range p.Starts() {
				s.Number = 1
				p.Started(s)
			}
			p.Plan(now, func(l *wire.Lease) { leases[l.Host], leasedAt = l.Fence, now })
		}
		if got := p.ReportDelay(now); (got - c.want).Abs() > 10*ms {
			t.Errorf("%s: reports queue for %v, want %v", name, got, c.want)
		}
	}
}
