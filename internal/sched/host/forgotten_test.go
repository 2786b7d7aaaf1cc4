package host

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// The leader keeps a forgotten coflow's ending only while its count waits, and no count waits for hosts that had left before.
func TestAConnectionOutlivesAFinishedCoflowThatIsForgottenUnheard(t *testing.T) {
	const retainFor = 8 * time.Second
	for name, awayBefore := range map[string]time.Duration{"its hosts left after it began": 0, "they had left before": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			if awayBefore > 0 && testenv.ExpectedToFail(t, testenv.Bug{ID: "RL1", Symptom: "the ending has cut the connection off"}) {
				return
			}
			b := newBilling(t, 2, retainFor)
			b.cut(true, 0, 1)
			b.pass(awayBefore)
			ticket := b.register()
			key := coflow.FlowKey{Coflow: ticket.Coflow, Flow: coflow.FirstTunnelFlow}
			out, err := b.hosts[0].Sender.Open(b.now, ticket, key, 1, 0, "")
			if err != nil {
				t.Fatal(err)
			}
			if _, err := b.hosts[1].Receiver.Attach(b.now, ticket, key, 0, coflow.GB); err != nil {
				t.Fatal(err)
			}
			b.pass(time.Second)
			b.complete(ticket.Coflow)
			b.pass(2 * retainFor)
			b.failOver()
			b.cut(false, 0, 1)
			b.pass(time.Second)
			if state := b.hosts[0].Coflows.Watch(b.now, ticket); state != coflow.Complete || out.ended {
				t.Errorf("the ending has cut the connection off: the coflow is %v, and the flow has %v", state, b.hosts[0].ends[key])
			}
		})
	}
}
