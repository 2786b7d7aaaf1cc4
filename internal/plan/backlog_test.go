package plan

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/wire"
)

func (l *term) take(b *Backlog) (runs int) {
	var helping []*Run
	for more := true; more; runs += len(helping) {
		helping, more = b.Next(helping)
		l.Hear(l.now, helping)
	}
	return runs
}

// The reports include full ones, lost ones and restarts.
func TestFoldedReportsSayWhatTheyWouldInTurn(t *testing.T) {
	for seed := range uint64(200) {
		dice, prompt, late := rand.New(rand.NewPCG(seed, 0)), newTerm(t, Progress{}), newTerm(t, Progress{})
		for _, l := range []*term{prompt, late} {
			l.Admit(0, Admission{Ticket: coflow.Ticket{Coflow: 3, Weight: 1}})
		}
		var (
			backlog    Backlog
			seq, lives [3]uint64
			r          wire.Report // used again, as a reader does
		)
		for step := range 40 {
			h := coflow.Host(dice.IntN(3))
			switch seq[h]++; dice.IntN(20) {
			case 0:
				seq[h]++
			case 1:
				seq[h], lives[h] = 1, lives[h]+1
			}
			r = wire.Report{
				Host: h, Incarnation: lives[h], Seq: seq[h], SentAt: coflow.Time(step), Full: seq[h] == 1 || dice.IntN(10) == 0,
				Uses:   append(r.Uses[:0], receiving(coflow.Bytes(100*step), dice.Uint32N(3)).Uses...),
				Acks:   append(r.Acks[:0], ack(coflow.FlowID(2*step), h).Acks...),
				Shares: append(r.Shares[:0], wire.Share{Received: coflow.Bytes(step)})[:dice.IntN(2)],
			}
			r.Uses[0].Coflow += 2 * coflow.ID(dice.IntN(2))
			prompt.Report(0, &r)
			if backlog.Add(&r); dice.IntN(15) == 0 {
				late.take(&backlog)
			}
		}
		late.take(&backlog)
		var pictures [2][]any
		for i, l := range []*term{prompt, late} {
			l.pass(450 * time.Millisecond)
			pictures[i] = []any{l.saved, l.Coflows(0, 2), l.Hosts(0)}
			for _, lease := range l.leases {
				pictures[i] = append(pictures[i], lease.Answers, lease.Resync, l.UsesOn(lease.Host))
			}
		}
		if !reflect.DeepEqual(pictures[0], pictures[1]) {
			t.Fatalf("seed %d\nin turn %+v\nfolded  %+v", seed, pictures[0], pictures[1])
		}
	}
}

func TestAPlannerThatFallsBehindReadsEachHostOnce(t *testing.T) {
	var backlog Backlog
	for i := range 3000 {
		r := receiving(coflow.Bytes(i), 1)
		r.Host, r.Seq, r.SentAt, r.Full = coflow.Host(i%3), uint64(1+i/3), coflow.Time(i), i < 3
		backlog.Add(&r)
	}
	l := newTerm(t, Progress{})
	rows := backlog.rows
	if runs := l.take(&backlog); rows != 6 || runs != 3 {
		t.Errorf("%d rows waited in %d runs, want 6 in 3", rows, runs)
	}
	if l.pass(Period); l.leases[2].Answers != 2999 || l.leases[2].Resync {
		t.Errorf("the lease is %+v, want an answer to the last report with none missed", l.leases[2])
	}
}

func TestABacklogIsBoundedAndComesInHelpings(t *testing.T) {
	var backlog Backlog
	acks, added := make([]wire.Acked, helping/2), 0
	for ; !backlog.Full(); added++ {
		backlog.Add(&wire.Report{Seq: 1, Acks: slices.Clip(acks)}) // a repeated number is not folded
	}
	if runs, more := backlog.Next(nil); added > 2*maxBacklog/helping || len(runs) != 2 || !more || backlog.Full() {
		t.Errorf("%d reports fitted, and a helping had %d", added, len(runs))
	}
}

func TestALeaseIsRenewedWhileItsHostsReportWaits(t *testing.T) {
	l := newTerm(t, Progress{})
	var backlog Backlog
	for h := range coflow.Host(2) {
		l.report(h, wire.Report{SentAt: 1})
		backlog.Add(&wire.Report{Host: h, Incarnation: uint64(h), Seq: 2, SentAt: time.Second})
	}
	backlog.Add(&wire.Report{Host: 2, Incarnation: 7, Seq: 9, SentAt: time.Second, Full: true})
	l.Renew(l.now, &backlog)
	if l.pass(Period); l.leases[0].Answers != 1 || l.leases[0].Begins() != time.Second {
		t.Errorf("the lease is %+v, want one that counts from the waiting report and does not claim to reflect it", l.leases[0])
	}
	if l.leases[1].Renews != 0 {
		t.Error("a restarted agent's clock renewed its predecessor's lease")
	}
	if first := l.leases[2]; first.Incarnation != 7 || first.Begins() != time.Second || l.Host(l.now, 2).Contact {
		t.Errorf("a host whose first report waits has the lease %+v, and must not count as heard", first)
	}
}
