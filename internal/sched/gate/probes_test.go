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

func TestLargeProbesKeepToASlowUplink(t *testing.T) {
	const uplink = slowPort / 4
	b := newBench(slowPort, false)
	b.side = coflow.Ingress
	crowd := b.addCrowd(1, 200)
	for _, f := range crowd {
		b.SetPath(f, 1, uplink)
	}
	b.reviewAt = coflow.Never
	var probed coflow.Bytes
	b.runCrowd(crowd, time.Second, func(*Flow) { probed += segment })
	if part := float64(probed) / float64(uplink); part < 0.8 || part > 0.9 {
		t.Errorf("the probes took %.0f%% of the uplink, want nearly all that the slice leaves", 100*part)
	}
}

// RT1
func TestTheSlicesGrantsLeaveLittleDebtForAnUplinksProbes(t *testing.T) {
	const uplink = slowPort / 20
	b := newBench(slowPort, false)
	b.side = coflow.Ingress
	crowd := b.addCrowd(1, 2)
	for _, f := range crowd {
		b.SetPath(f, 1, uplink)
	}
	b.reviewAt = coflow.Never
	b.reserve(crowd[0], coflow.MB)
	b.runCrowd(crowd[:1], 200*time.Millisecond, func(*Flow) {})
	probed := false
	b.runCrowd(crowd[1:], crowdedRound+ReviewPeriod, func(f *Flow) { probed = probed || f == crowd[1] })
	if !probed {
		t.Errorf("a probe must wait for another %v", b.probes.uplinkFreeAt-b.now)
	}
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
	b.KeepRoom(b.SpareRoom()) // The host keeps no more for them.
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
		b.KeepRoom(coming)
		b.run(window, func(_ *Flow, n coflow.Bytes) { b.Arrived(b.now, n) })
		if load := float64(f.granted+coming) / float64(slowPort.Over(window)); load > 1.05 || f.granted == 0 {
			t.Errorf("with a slice of %v, it had %d bytes, and the port would carry %.0f%%", slice, f.granted, 100*load)
		}
	}
}

// addFlows gives a flow's coflow more.
func (b *bench) addFlows(first *Flow, n int) []*Flow {
	for i := range n {
		f, key := &Flow{}, first.state.Key
		key.Flow += coflow.FlowID(1 + i)
		b.Join(f, first.coflow, coflow.Ticket{}, key, 0)
		b.SetWaiting(f, NeedGrant, true)
	}
	return first.coflow.flows
}

func TestEachCoflowHasOnePlaceAmongTheLargeProbes(t *testing.T) {
	b := newBench(slowPort, false)
	wide, narrow := b.addFlows(b.add(1, 1, coflow.TB), 9), b.add(1, 1, coflow.TB)
	narrow.LaneMoved(time.Millisecond)
	for _, f := range wide {
		b.ProbeFor(time.Second, f, 0, segment)
	}
	b.now = 3 * time.Second
	b.ProbeFor(b.now, narrow, 0, segment)
	for i, want := range []*Flow{wide[0], narrow, wide[1]} {
		f := b.First(NeedGrant)
		if f != want {
			t.Fatalf("grant %d went to %v, want %v", i, f.state.Key, want.state.Key)
		}
		b.Grant(b.now, f, segment)
		f.LaneMoved(b.now)
	}
}

// The other port advertises twice the share that a slice of 1% gives, and this one has not heard of that slice.
func TestAPortWithoutALeaseIsBehindByWhatTheOtherPortsSay(t *testing.T) {
	const share = slowPort / 100
	b := newBench(slowPort, true)
	f := b.add(1, 1, coflow.TB)
	b.Hear(0, f, 0, headroom*share)
	for now := ReviewPeriod; now <= 2*sliceGrace; now += ReviewPeriod {
		b.Review(now)
	}
	if f.ours == 0 {
		t.Error("the tenant has had nothing for twice its grace, and the port has reserved nothing")
	}
}

// A sender's window for a class is shared with those before it, and a crowd's probes keep theirs full.
func TestLargeProbesTakeNoWindowFromTheSliceOfAFaultyPeer(t *testing.T) {
	b := newBench(slowPort, false)
	due, probed := b.add(1, 1, coflow.TB), b.add(2, 1, coflow.TB)
	b.SetBacklog(b.now, due, Faulty)
	b.reserve(due, coflow.MB)
	b.ProbeFor(1, probed, 0, segment)
	if b.Class(due) >= b.Class(probed) || b.Class(probed) >= TopClass {
		t.Errorf("the slice has class %d, the probe %d, and the top queue %d", b.Class(due), b.Class(probed), TopClass)
	}
}

func TestACrowdedPortMakesUpForALateAgent(t *testing.T) {
	const span = 20 * time.Second
	b := newBench(slowPort/20, false)
	b.reviewAt = coflow.Never
	crowd := b.addCrowd(1, 160)
	for _, f := range crowd {
		b.Align(f, 0, segment)
	}
	for pause := time.Millisecond; b.now < span; pause = pause%(14*time.Millisecond) + time.Millisecond {
		b.runCrowd(crowd, 12*time.Millisecond, func(*Flow) {})
		due := b.OpensAt(b.now, b.First(NeedGrant), segment, 0)
		b.now = due + pause
		b.TimerLate(pause)
	}
	if load := float64(b.Granted) / float64(b.Rate().Over(b.now)); load < 0.9 {
		t.Errorf("the port carried %.0f%% of its capacity", 100*load)
	}
	most := int(1.05 * float64(b.Rate().Over(window)) / segment)
	for i, g := range b.grants[most:] {
		if g.at-b.grants[i].at < window {
			t.Fatalf("over %d segments were granted in the window up to %v", most, g.at)
		}
	}
}
