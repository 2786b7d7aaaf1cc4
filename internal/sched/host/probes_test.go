package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/gate"
)

// A few of its bytes would be of no use to TCP, and would go before the slice. A crowd could fill the port with those.
func TestALargeProbeThatFindsNoRoomGoesBackWholeAndIsAskedForAgain(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	out := s.giantFlow(first, 0, 1)
	s.run(5 * ms)
	s.inFlight = nil
	out.dropCredit()
	sender.takeCredit(s.now, out, &wire.Message{Kind: wire.Credit, Flags: wire.Probe, Bytes: LargestProbe})
	sender.returnCredit(s.now, out)
	if len(s.inFlight) != 2 || out.credit != 0 {
		t.Fatalf("it has kept %d bytes, and sent %v", out.credit, s.inFlight)
	}
	if m := s.inFlight[1].message; m.Kind != wire.Ask || m.Bytes != LargestProbe {
		t.Errorf("its second message is %+v", m)
	}
}

func TestALargeProbeKeepsItsPlaceHoweverLateItComesBack(t *testing.T) {
	s := newTestNet(t, 2)
	receiver := s.hosts[1]
	g := receiver.gates[coflow.Ingress]
	var flows []*Inbound
	for id := range coflow.ID(2) {
		key := coflow.FlowKey{Coflow: 1 + id}
		s.giantFlow(key, 0, 1)
		flows = append(flows, receiver.inbound.byKey[key])
	}
	s.run(5 * ms)
	for _, in := range flows {
		receiver.writeOff(s.now, in)
		receiver.hearCatchUp(s.now, in, LargestProbe)
		receiver.refreshInbound(s.now, in)
		s.now += time.Millisecond
	}
	in := flows[0]
	receiver.grantCredit(s.now, in, LargestProbe)
	s.now += 80 * ms
	for _, kind := range []wire.Kind{wire.Return, wire.Ask} {
		receiver.Receive(s.now, 0, &wire.Message{Key: in.Key, Kind: kind, Offset: in.offset, Bytes: LargestProbe, Ready: in.ready})
	}
	if g.First(gate.NeedGrant) != &in.gated {
		t.Error("it waits behind a later one")
	}
}

// A busy coflow in the top queue has credit recalled with each of its grants, so the probe would never get through.
func TestARecallLeavesALargeProbeAlone(t *testing.T) {
	s := newTestNet(t, 2)
	sender := s.hosts[0]
	out := s.giantFlow(first, 0, 1)
	s.run(5 * ms)
	out.dropCredit()
	sender.takeCredit(s.now, out, &wire.Message{Kind: wire.Credit, Flags: wire.Probe, Bytes: LargestProbe})
	sender.hearCreditOrAck(s.now, out, &wire.Message{Kind: wire.Ack, Flags: wire.Recall})
	if out.credit != LargestProbe {
		t.Errorf("it has kept %d bytes", out.credit)
	}
}

// The port stands idle while both agents work through a burst of probes.
func TestTheProbesOfACrowdAreSpreadOut(t *testing.T) {
	const crowd = 800
	s := newTestNet(t, 2)
	for id := range coflow.ID(crowd) {
		s.giantFlow(coflow.FlowKey{Coflow: 1 + id}, 0, 1)
	}
	s.run(500 * ms)
	receiver := s.hosts[1]
	servedAt := map[*Inbound]coflow.Time{}
	probed := 0
	receiver.onFrame = func(in *Inbound, _ coflow.Bytes) {
		if s.now-servedAt[in] >= probeAfter {
			probed++
		}
		servedAt[in] = s.now
		receiver.Taken(s.now, in, in.offset, in.limit)
	}
	most := 0
	for range time.Second / probeBatchGap {
		probed = 0
		s.run(probeBatchGap)
		most = max(most, probed)
	}
	if most > crowd/8 || len(servedAt) < crowd {
		t.Errorf("%d of %d coflows moved within a second, and %d of them within %v", len(servedAt), crowd, most, probeBatchGap)
	}
}
