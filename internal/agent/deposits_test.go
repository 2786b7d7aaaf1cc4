package agent

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/agent/acks"
	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
	"github.com/shufflefair/shufflefair/internal/sched/host"
	"github.com/shufflefair/shufflefair/internal/sched/host/acklog"
)

// acksOnDisk returns those in a host's file, by flow.
func (b *testbed) acksOnDisk(h int) map[coflow.FlowID]wire.Acked {
	found := map[coflow.FlowID]wire.Acked{}
	for _, s := range decodeAcks(b.agents[h], must(os.ReadFile(b.agents[h].acksPath()))).Acks {
		for _, log := range s.Logs {
			for ack := range acklog.Entries(s.Ticket.Coflow, log) {
				found[ack.Flow] = ack.Acked
			}
		}
	}
	return found
}

// A73. The only host that comes back is not among the first that are asked. The flows are too many for one message.
func TestWithNoLeaderASuccessWaitsForASecondMachine(t *testing.T) {
	const hosts, flows, size = 5, 2 * acksPerDeposit, 10
	b := newTestbed(t, hosts)
	for _, a := range b.agents[1:] {
		a.Close()
	}
	task := b.client(0)
	var told atomic.Int32
	var ends []func() error
	for id := range flows {
		w, r := b.writer(task, id, "h0"), b.reader(task, id)
		ends = append(ends, inBackground(func() error { defer told.Add(1); return send(w, size) }))
		ends = append(ends, inBackground(func() error { defer told.Add(1); _, err := io.ReadAll(r); return err }))
	}
	b.eventually("all flows had arrived", func() bool {
		b.agents[0].mu.Lock()
		defer b.agents[0].mu.Unlock()
		return b.agents[0].acks.successes.last == 2*flows
	})
	time.Sleep(3 * depositRound)
	if n := told.Load(); n > 0 {
		t.Errorf("%d tasks have heard of successes that only their own host has", n)
	}
	b.start(hosts - 1)
	var all error
	for _, end := range ends {
		all = errors.Join(all, end())
	}
	b.expect(all, nil)
	inCustody := b.acksOnDisk(hosts - 1)
	for id := range coflow.FlowID(flows) {
		if want := host.Delivery(coflow.FlowKey{Coflow: 1, Flow: id}, 0, size); inCustody[id] != want {
			t.Fatalf("the custodian has %+v, want %+v", inCustody[id], want)
		}
	}
}

func TestACustodianTakesOnlySoundAcknowledgements(t *testing.T) {
	b := newTestbed(t, 1)
	a := b.agents[0]
	sound := acklog.Append(nil, acklog.Entry{Acked: host.Delivery(coflow.FlowKey{Flow: 7}, 1, 10)})
	deposit := func(id coflow.ID, log []byte) []byte {
		return acks.Owner{}.Encode(nil, acks.Contents{Acks: []host.SavedAcks{{Ticket: coflow.Ticket{Coflow: id, Weight: 1}, Logs: [2][]byte{log}}}})
	}
	kept := make(chan struct{})
	a.lock()
	a.acks.takeCustody([]byte("junk"), func() { t.Error("junk was kept") })
	a.acks.takeCustody(deposit(1, append(sound, 1, 0x80)), func() { close(kept) })
	a.stepAndUnlock()
	<-kept
	if got := b.acksOnDisk(0); len(got) != 1 || got[7].Bytes != 10 {
		t.Errorf("the custodian has %+v", got)
	}
}
