package agent

import (
	"os"
	"slices"
	"testing"

	"github.com/shufflefair/shufflefair/internal/auth/trust/trusttest"
	"github.com/shufflefair/shufflefair/internal/coflow"
)

// loggedAcks is how many acknowledgements an agent holds. Each is five varints, of which one is random and varies in length.
func loggedAcks(a *Agent) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	saved, _ := a.core.Acks.Save()
	varints := 0
	for _, s := range saved {
		for _, b := range slices.Concat(s.Logs[0], s.Logs[1]) {
			if b < 0x80 { // a varint's last byte
				varints++
			}
		}
	}
	return varints / 5
}

func TestWhichCopiesOfAcknowledgementsAnAgentTakes(t *testing.T) {
	const noFlows, firstFlow, bothFlows = 0, 1, 2
	type files struct {
		disk, memory string
		old          []byte // the disk's file after the first flow
	}
	for name, c := range map[string]struct {
		mishap func(b *testbed, f files)
		want   int
	}{
		"a restart":     {func(*testbed, files) {}, bothFlows},
		"an empty disk": {func(b *testbed, f files) { b.expect(loseDisk(b.agents[1]), nil) }, bothFlows},
		"an old disk":   {func(b *testbed, f files) { b.expect(os.WriteFile(f.disk, f.old, 0o600), nil) }, bothFlows},
		"a reboot, and later an empty disk": {func(b *testbed, f files) {
			b.expect(os.Remove(f.memory), nil)
			b.start(1)
			left := must(os.ReadFile(f.memory)) // by a kill
			b.agents[1].Close()
			b.expect(os.WriteFile(f.memory, left, 0o600), nil)
			b.expect(os.Remove(f.disk), nil)
		}, bothFlows},
		"a torn copy and an old disk": {func(b *testbed, f files) {
			b.expect(os.Truncate(f.memory, must(os.Stat(f.memory)).Size()-1), nil)
			b.expect(os.WriteFile(f.disk, f.old, 0o600), nil)
		}, firstFlow},
		"another host's copy": {func(b *testbed, f files) {
			b.expect(os.Remove(f.disk), nil)
			b.expect(os.Rename(b.agents[0].acks.copy.Path(), f.memory), nil)
		}, noFlows},
		"a new cluster with the same names and paths": {func(b *testbed, f files) {
			b.expect(loseDisk(b.agents[1]), nil)
			b.nodes[1].Trust = trusttest.New(b.T).Agent(1)
		}, noFlows},
		"two new authorities and an empty disk": {func(b *testbed, f files) {
			b.expect(loseDisk(b.agents[1]), nil)
			b.trust.Rotate(b.nodes[1].Trust)
			b.trust.Rotate(b.nodes[1].Trust)
		}, bothFlows},
		"a new life of the cluster": {func(b *testbed, f files) {
			b.expect(os.Remove(f.disk), nil)
			saved := must(b.agents[1].loadState())
			b.agents[1].directory.Life, b.agents[1].directory.Version.Epoch = 8, 8
			b.agents[1].persistState(saved)
		}, noFlows},
	} {
		t.Run(name, func(t *testing.T) {
			b := newTestbed(t, 2)
			b.ticket = b.trust.Ticket(coflow.Ticket{Coflow: 1, Weight: 1, Life: 7})
			from, to := b.client(0), b.client(1)
			a := b.agents[1]
			f := files{disk: a.acksPath(), memory: a.acks.copy.Path()}
			b.transfer(from, to, "h1", 0, 10)
			b.eventually("the file had the first flow", func() bool {
				f.old, _ = os.ReadFile(f.disk)
				acks := decodeAcks(a, f.old).Acks
				return len(acks) > 0
			})
			b.transfer(from, to, "h1", 1, 10)
			from.Close()
			to.Close()
			b.agents[0].Close()
			a.Close()
			c.mishap(b, f)
			b.start(1)
			if got := loggedAcks(b.agents[1]); got != c.want || b.agents[1].acks.copy.Path() != f.memory {
				t.Errorf("the next agent has %d acknowledgements, want %d", got, c.want)
			}
		})
	}
}
