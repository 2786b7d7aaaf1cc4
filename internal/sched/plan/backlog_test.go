package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func TestABacklogKeepsItsOrderAndSharesNothingWithItsReader(t *testing.T) {
	var (
		backlog Backlog
		r       wire.Report // used again, as a reader does
		next    uint64
	)
	for seq := range uint64(100) {
		r = wire.Report{Seq: seq, Coflows: append(r.Coflows[:0], wire.HostCoflow{Coflow: coflow.ID(seq)})}
		backlog.Add(backlog.Spare().Set(&r))
		if seq%7 == 1 {
			taken, _ := backlog.Next()
			for _, got := range taken {
				if got.Seq != next || got.Coflows[0].Coflow != coflow.ID(next) {
					t.Fatalf("report %d came out as %+v", next, got)
				}
				next++
			}
		}
	}
	if next != 100 {
		t.Errorf("%d reports of 100 came out", next)
	}
}

func TestABacklogIsBoundedAndComesInTurns(t *testing.T) {
	var backlog Backlog
	acks := make([]wire.Acked, rowsPerTurn/2)
	added := 0
	for ; !backlog.Full(); added++ {
		backlog.Add(new(Bundle).Set(&wire.Report{Seq: 1, Acks: slices.Clip(acks)}))
	}
	if reports, more := backlog.Next(); added > 2*maxBacklog/rowsPerTurn || len(reports) != 2 || !more || backlog.Full() {
		t.Errorf("%d reports fitted, and one turn had %d", added, len(reports))
	}
}

func TestALeaseIsRenewedWhileItsHostsReportWaits(t *testing.T) {
	l := newTerm(t, Progress{})
	var backlog Backlog
	for h := range coflow.Host(2) {
		l.report(h, wire.Report{SentAt: 1})
		backlog.Add(new(Bundle).Set(&wire.Report{Host: h, Incarnation: uint64(h), Seq: 2, SentAt: time.Second}))
	}
	backlog.Add(new(Bundle).Set(&wire.Report{Host: 2, Incarnation: 7, Seq: 9, SentAt: time.Second, Full: true}))
	l.Renew(l.now, &backlog)
	l.pass(Period)
	if l.leases[0].Answers != 1 || l.leases[0].Begins() != time.Second {
		t.Errorf("the lease is %+v, want one that counts from the waiting report and does not claim to reflect it", l.leases[0])
	}
	if l.leases[1].Renews != 0 {
		t.Error("a restarted agent's clock renewed its predecessor's lease")
	}
	if first := l.leases[2]; first.Incarnation != 7 || first.Begins() != time.Second || l.Host(l.now, 2).Contact {
		t.Errorf("a host whose first report waits has the lease %+v, and must not count as heard", first)
	}
}

// A131. Host 0 has rebooted since the coflow's registration, and its report waits while the leader renews leases.
func TestARenewalHidesNoReboot(t *testing.T) {
	for name, before := range map[string]func(l *term){
		"the leader has never heard the host": func(*term) {},
		"it has given the last agent up": func(l *term) {
			l.report(0, wire.Report{})
			l.pass(2 * hostTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTerm(t, Progress{})
			before(l)
			l.pass(time.Second)
			l.incarnations[0], l.seq[0] = 7, 0
			var backlog Backlog
			backlog.Add(new(Bundle).Set(&wire.Report{Incarnation: 7, Seq: 1, SentAt: time.Minute, Full: true}))
			l.Renew(l.now, &backlog)
			l.pass(Period)
			l.Seal(l.now, 1, ofHost0)
			for range 10 {
				l.report(0, wire.Report{})
			}
			l.want(coflow.Unverified, restarted)
		})
	}
}
