package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

// Nothing is lent here, so a flow that is read gets what the slice pays it.
func TestFlowsWhoseReadersRestLeaveTheSliceToOneThatIsRead(t *testing.T) {
	for _, side := range sides {
		for name, tenant := range map[string]coflow.Tenant{"its own": 0, "another": 1} {
			s, resting := newStage(t, 3), map[coflow.FlowKey]bool{}
			read := s.between(side, first, 1)
			s.tenant = tenant
			for id := range coflow.FlowID(fan) {
				resting[s.between(side, coflow.FlowKey{Coflow: 8, Flow: id}, 2).Key] = false
			}
			for _, h := range s.hosts {
				h.resting = resting
				h.lease(func(l *wire.Lease) { l.Settings.Lease, l.Settings.Variant = time.Minute, coflow.CentralOnly })
			}
			for _, c := range []struct {
				rests       bool
				least, most coflow.Rate
			}{{true, 0.1, 0.14}, {false, 0, 0.07}} {
				for key := range resting {
					resting[key] = c.rests
				}
				s.run(2 * time.Second) // a reader that was waiting is found out only by its next bytes
				before := read.offset
				s.run(10 * time.Second)
				if part := coflow.Rate(read.offset-before) / 10 / port; part < c.least || part > c.most {
					t.Errorf("%v, beside %s tenant's flows that rest (%v): it got %.3f of the port", side, name, c.rests, part)
				}
			}
		}
	}
}

func TestAReaderThatWaitsIsAskedOnlyAfterItHasHadBytes(t *testing.T) {
	s := newFanOut(t, coflow.Ingress, 1)
	idle := s.hosts[0].inbound.byKey[s.flows[fan-1].Key]
	for range 20 {
		answeredAt, offset := idle.answeredAt, idle.offset
		if s.run(100 * ms); idle.resting || idle.offset == offset && idle.answeredAt != answeredAt {
			t.Fatalf("it was asked again with nothing to read, or taken to rest (%v)", idle.resting)
		}
	}
}
