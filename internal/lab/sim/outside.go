package sim

import (
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sched/host"
)

const (
	// outsideQueue is how much a host's ingress link buffers before it drops an outside stream's packets.
	outsideQueue = 20 * time.Millisecond
	// outsidePacket is the link's time for one of those packets: 1,500 bytes at 200 Mbps, and alike at any scale.
	outsidePacket = 60 * time.Microsecond
	// At such short RTTs CUBIC does as Reno would with these two figures (RFC 9438, section 4.3).
	outsideGrowth   = 0.53 // packets for each RTT
	outsideDecrease = 0.7
	// promisedRoundTrip is the longest on which tenant_share holds.
	promisedRoundTrip = 10 * time.Millisecond
)

// An outsideStream is an endless TCP stream into a host, which no agent schedules. It keeps the queue of the ingress link
// nearly full, and every message from a peer waits in that queue. Those messages are never dropped, so the model shows
// how much the credit lets a flow take, and would flatter a scheduler that took more than a TCP flow's part.
type outsideStream struct {
	window    float64       // in packets
	acks      []coflow.Time // when its sender will hear of each packet in flight, in order
	packets   int           // carried so far
	recovered coflow.Time   // losses until then belong to the one that it has already answered

	longPath []record.Fault // when the queue made the round trip to the host longer than tenant_share covers
}

// newOutsideStream returns a stream that is past its slow start.
func newOutsideStream() *outsideStream {
	return &outsideStream{window: outsideDecrease * float64(outsideQueue/outsidePacket), acks: []coflow.Time{0}}
}

// advance puts all the packets that are sent by now on a link, and returns when that will next be free.
func (o *outsideStream) advance(now, free coflow.Time, roundTrip time.Duration) coflow.Time {
	for o.acks[0] <= now {
		at := o.acks[0]
		o.acks = o.acks[1:]
		o.window += outsideGrowth / o.window
		for len(o.acks) < int(o.window) {
			if free-at < outsideQueue {
				free = max(free, at) + outsidePacket
				o.packets++
				o.timePath(at, free, roundTrip)
			} else if at >= o.recovered {
				o.window = max(o.window*outsideDecrease, 2)
				o.recovered = free + roundTrip
			}
			o.acks = append(o.acks, free+roundTrip)
		}
	}
	return free
}

// timePath takes a packet that waits in the queue between two times.
func (o *outsideStream) timePath(from, to coflow.Time, roundTrip time.Duration) {
	n := len(o.longPath)
	switch {
	case to-from+roundTrip <= promisedRoundTrip:
	case n > 0 && from <= o.longPath[n-1].End:
		o.longPath[n-1].End = to
	default:
		o.longPath = append(o.longPath, record.Fault{Name: "outside", Effect: record.PathSlow, Start: from, End: to})
	}
}

func (m *machine) noteLongPaths(history *record.History) {
	if m.outside == nil {
		return
	}
	for _, f := range m.outside.longPath {
		f.Hosts = []coflow.Host{m.id}
		history.AddFault(f)
	}
}

// watchLink gives the core its link's counters from now on, as an agent does.
func (m *machine) watchLink() {
	m.ingressFree = m.outside.advance(m.now, m.ingressFree, m.RoundTrip)
	if m.running() {
		link := m.core.Stats(m.local).Moved
		link[coflow.Ingress] += m.Workload.Link.Over(time.Duration(m.outside.packets) * outsidePacket)
		m.core.LinkCarried(m.local, link)
	}
	m.after(host.LinkSamplePeriod, m.watchLink)
}
