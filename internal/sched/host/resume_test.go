package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/sys/testenv"
)

// ZC13. The reader has 1000 of 3000 bytes when its agent goes, and the next agent receives the other 2000 again.
func TestAStreamThatResumesIsBilledOnce(t *testing.T) {
	for _, standing := range []bool{false, true} {
		for _, how := range []string{"stopped", "killed", "killed with an old disk"} {
			t.Run(fmt.Sprintf("standing: %v, %s", standing, how), func(t *testing.T) {
				b := newBilling(t, 2, time.Hour)
				receiver, ticket := b.hosts[1], b.register()
				b.complete(ticket.Coflow)
				b.pass(3 * time.Second)
				if standing {
					ticket = coflow.StandingTicket(ticket.Tenant, 1)
				}
				saved := diskOf(receiver)
				w := b.open(ticket, 1, 0, 1)
				b.write(w, 1000, false)
				b.pass(100 * ms)
				receiver.clogged = true
				b.write(w, 2000, false)
				b.pass(2 * time.Second)
				if w.in.offset != 3000 || w.in.held != 1000 {
					t.Fatalf("the agent has %d bytes, and the reader %d", w.in.offset, w.in.held)
				}
				if how == "stopped" {
					receiver.Coflows.Stop()
				}
				if how != "killed with an old disk" {
					saved = diskOf(receiver)
				}
				b.restart(receiver, saved)
				receiver.clogged = false
				in, err := receiver.Receiver.Attach(b.now, ticket, w.in.Key, w.in.held, w.in.offset)
				if err != nil {
					t.Fatal(err)
				}
				receiver.Receiver.Taken(b.now, in, in.held, coflow.GB)
				b.pass(100 * ms)
				b.hosts[0].Sender.Supply(b.now, w.out, 3500, true)
				b.pass(4 * time.Second)
				if err, ended := receiver.ends[w.in.Key]; !ended || err != nil || b.usage() != 3500 {
					t.Errorf("the ledger has %d of 3500 bytes; the flow has ended: %v, %v", b.usage(), ended, err)
				}
			})
		}
	}
}

func TestAnOpenStreamIsBilledThoughItsReaderDoesNotSayWhatItHolds(t *testing.T) {
	b := newBilling(t, 2, time.Hour)
	ticket := b.register()
	b.complete(ticket.Coflow)
	b.pass(3 * time.Second)
	b.hosts[1].clogged = true
	b.write(b.open(ticket, 1, 0, 1), 1000, false)
	b.write(b.open(coflow.StandingTicket(ticket.Tenant, 1), 0, 0, 1), 200, false)
	b.pass(3 * time.Second)
	if got := b.usage(); got != 1200 {
		t.Errorf("the ledger has %d of 1200 bytes", got)
	}
}

// The disk goes back to when the stream had 1000 bytes. The log has all 3000 by then, since the stream has rested.
func TestAStalledStreamIsBilledOnceAfterItsDiskIsRolledBack(t *testing.T) {
	if testenv.ExpectedToFail(t, testenv.Bug{ID: "LG1", Symptom: "the ledger has 5500 of 3500 bytes"}) {
		return
	}
	b := newBilling(t, 2, time.Hour)
	receiver, ticket := b.hosts[1], coflow.StandingTicket(b.register().Tenant, 1)
	w := b.open(ticket, 1, 0, 1)
	b.write(w, 1000, false)
	b.pass(2 * time.Second)
	old := diskOf(receiver)
	receiver.clogged = true
	b.write(w, 2000, false)
	b.pass(4 * time.Second)
	b.restart(receiver, old)
	receiver.clogged = false
	in, err := receiver.Receiver.Attach(b.now, ticket, w.in.Key, w.in.held, w.in.offset)
	if err != nil {
		t.Fatal(err)
	}
	receiver.Receiver.Taken(b.now, in, in.held, coflow.GB)
	b.pass(100 * ms)
	b.hosts[0].Sender.Supply(b.now, w.out, 3500, true)
	b.pass(4 * time.Second)
	if got := b.usage(); got > 3500 {
		t.Errorf("the ledger has %d of 3500 bytes", got)
	}
}
