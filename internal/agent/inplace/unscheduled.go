package inplace

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Traffic that no gate has granted still fills the ports, and takes away what scheduling gains. So the agent compares what its
// interfaces have carried with what it has scheduled.

const (
	trafficWindow = time.Minute
	// packetHeaders are those of Ethernet, IPv4 and TCP with timestamps.
	packetHeaders = 66
)

// A Traffic is what a host's two ports have carried together, in the last minute.
type Traffic struct {
	Scheduled   coflow.Rate `json:"scheduled"`
	Unscheduled coflow.Rate `json:"unscheduled"`
	Capacity    coflow.Rate `json:"capacity"` // of both ports
}

// UnscheduledPart is 0 for a host that has carried nothing.
func (t Traffic) UnscheduledPart() float64 {
	if t.Unscheduled == 0 {
		return 0
	}
	return float64(t.Unscheduled / (t.Scheduled + t.Unscheduled))
}

// A trafficSample has totals of payload.
type trafficSample struct {
	at        coflow.Time
	carried   map[string]coflow.Bytes // by interface
	scheduled coflow.Bytes
}

// A trafficMeter holds the samples of the last trafficWindow, oldest first.
type trafficMeter []trafficSample

func (m *trafficMeter) add(s trafficSample) {
	for len(*m) > 0 && s.at-(*m)[0].at > trafficWindow {
		*m = (*m)[1:]
	}
	*m = append(*m, s)
}

// read goes by the busiest interface, since an overlay's traffic also passes the interface beneath it.
func (m trafficMeter) read() (t Traffic) {
	if len(m) < 2 {
		return t
	}
	first, last := m[0], m[len(m)-1]
	var carried coflow.Bytes
	for name, total := range last.carried {
		if before, found := first.carried[name]; found {
			carried = max(carried, total-before)
		}
	}
	scheduled, seconds := last.scheduled-first.scheduled, (last.at - first.at).Seconds()
	t.Scheduled = coflow.Rate(float64(scheduled) / seconds)
	t.Unscheduled = coflow.Rate(float64(max(carried-scheduled, 0)) / seconds)
	return t
}

// measureTraffic takes a sample. It must not be called with the agent's lock.
func (s *Service) measureTraffic() {
	runtime.LockOSThread() // Any other thread may be in a pod just now.
	defer runtime.UnlockOSThread()
	thread, err := procfs.NewFS("/proc/thread-self")
	if err != nil {
		return
	}
	lines, _ := thread.NetDev() // Without them, all traffic passes for scheduled.
	carried := map[string]coflow.Bytes{}
	for _, name := range s.node.InPlace.Interfaces {
		if line, found := lines[name]; found {
			carried[name] = coflow.Bytes(line.TxBytes+line.RxBytes) - packetHeaders*coflow.Bytes(line.TxPackets+line.RxPackets)
		}
	}
	s.agent.WithLock(func() {
		now := s.locked.Now()
		core := s.locked.Core().Stats(now)
		s.meter.add(trafficSample{now, carried, core.Moved[coflow.Egress] + core.Moved[coflow.Ingress]})
		s.stats.Traffic = s.meter.read()
		s.stats.Traffic.Capacity = 2 * core.Capacity
	})
}
