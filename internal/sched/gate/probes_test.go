package gate

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sched/policy"
)

const (
	slowPort = 80 * coflow.Mbps
	segment  = 2048
)

// runCrowd has each flow of a crowd ask for a large probe again as soon as it has had one.
func (b *bench) runCrowd(crowd []*Flow, span time.Duration, granted func(*Flow)) {
	member := map[*Flow]bool{}
	for _, f := range crowd {
		member[f] = true
		b.ProbeFor(b.now+1, f, 0, segment)
	}
	b.run(span, func(f *Flow, n coflow.Bytes) {
		b.Arrived(b.now, n)
		if member[f] {
			b.ProbeFor(b.now+1, f, 0, segment)
		}
		granted(f)
	})
}

func (b *bench) addCrowd(tenant coflow.Tenant, n int) (crowd []*Flow) {
	for range n {
		crowd = append(crowd, b.add(tenant, 1, 0))
	}
	return crowd
}

// reserve has both ports reserve a flow's next bytes, which are overdue at once.
func (b *bench) reserve(f *Flow, n coflow.Bytes) {
	f.ours, f.theirs = f.granted+n, f.granted+n
	b.match(b.now, f)
	f.state.Overdue = true
	b.refresh(f)
}

func TestAFewReservedBytesTakeNoLargeProbePastTheSlice(t *testing.T) {
	b := newBench(slowPort, false)
	other := b.add(2, 1, coflow.TB)
	b.reserve(other, coflow.MB)
	b.now = time.Millisecond
	crowd := b.addCrowd(1, 200)
	for _, f := range crowd {
		b.reserve(f, 10)
	}
	b.reviewAt = coflow.Never
	b.runCrowd(crowd, 40*time.Millisecond, func(*Flow) {})
	if got := b.part(other, 40*time.Millisecond); got < 0.5 {
		t.Errorf("the overdue slice had %.0f%% of the port", 100*got)
	}
}

func TestACrowdsUnusedGrantsShutOutNeitherTheSliceNorTheProbes(t *testing.T) {
	const span = 10 * time.Second
	b := newBench(slowPort, false)
	settings := coflow.DefaultSettings()
	settings.Slice = 0.4
	b.SetTerms(0, Terms{Rules: policy.New(settings), Capacity: slowPort})
	b.KeepRoom(slowPort.Over(75*time.Millisecond), 0)
	other := b.add(2, 99, coflow.TB)
	crowd := b.addCrowd(1, 200)
	probes := 0
	b.runCrowd(crowd, span, func(f *Flow) {
		if f != other {
			probes++
		}
	})
	if got := b.part(other, span-time.Second); got < 0.99*settings.Slice {
		t.Errorf("the other tenant had %.0f%% of the port", 100*got)
	}
	if perSecond := probes / int(span.Seconds()); perSecond < len(crowd) {
		t.Errorf("%d coflows had %d grants in a second", len(crowd), perSecond)
	}
}

func TestALargeProbePassesASliceThatFillsThePort(t *testing.T) {
	b := newBench(slowPort, false)
	b.reviewAt = coflow.Never
	b.reserve(b.add(1, 1, coflow.TB), coflow.GB)
	probed := b.add(1, 1, coflow.TB)
	b.ProbeFor(1, probed, 0, segment)
	b.pass(10 * time.Millisecond)
	if probed.granted != segment {
		t.Errorf("the probe has had %d bytes", probed.granted)
	}
}

func TestALargeProbeWaitsForNoOtherTenantsCrowd(t *testing.T) {
	b := newBench(4*coflow.Mbps, false)
	b.reviewAt = coflow.Never
	crowd := b.addCrowd(1, 1000)
	b.runCrowd(crowd, time.Millisecond, func(*Flow) {})
	probed := b.add(2, 1, coflow.TB)
	b.ProbeFor(b.now, probed, 0, segment)
	b.pass(30 * time.Millisecond)
	if probed.granted != segment {
		t.Errorf("the probe has had %d bytes", probed.granted)
	}
}

// A crowd's grants leave together, with TCP's timer. The slice used to go ahead all the same, and the two overfilled the port.
func TestAWideSliceLeavesRoomForBytesThatAreCertainToCome(t *testing.T) {
	for _, slice := range []float64{0.25, 0.4} {
		b := newBench(slowPort, false)
		settings := coflow.DefaultSettings()
		settings.Slice = slice
		b.SetTerms(0, Terms{Rules: policy.New(settings), Capacity: slowPort})
		b.reviewAt = coflow.Never
		f := b.add(1, 1, coflow.TB)
		b.reserve(f, coflow.GB)
		coming := slowPort.Over(75 * time.Millisecond)
		b.KeepRoom(coming, coming)
		b.run(window, func(_ *Flow, n coflow.Bytes) { b.Arrived(b.now, n) })
		if load := float64(f.granted+coming) / float64(slowPort.Over(window)); load > 1.05 || f.granted == 0 {
			t.Errorf("with a slice of %v, it had %d bytes, and the port would carry %.0f%%", slice, f.granted, 100*load)
		}
	}
}
