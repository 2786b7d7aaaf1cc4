package plan

import (
	"slices"
	"testing"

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
		r = wire.Report{Seq: seq, Coflows: append(r.Coflows[:0], wire.HostCoflow{Coflow: coflow.ID(seq)}), Crossings: r.Crossings[:0]}
		r.Crossings = append(r.Crossings, wire.Crossing{Tenant: coflow.Tenant(seq)})
		backlog.Add(backlog.Spare().Set(&r))
		if seq%7 == 1 {
			taken, _ := backlog.Next()
			for _, b := range taken {
				got, rows := b.reports[0], b.coflows.of(int(next%shards))
				if got.Seq != next || rows[0].value.Coflow != coflow.ID(next) || got.Crossings[0].Tenant != coflow.Tenant(next) {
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

func TestANewLeadersBacklogHasRoomForMoreThanAFullOneButIsBounded(t *testing.T) {
	backlog := Backlog{Hosts: 20_000}
	fill := func() (added int) {
		for ; !backlog.Full(); added++ {
			backlog.Add(&Bundle{rows: rowsPerTurn})
		}
		return added
	}
	usual := fill()
	backlog.AwaitsHosts = true
	if more := fill(); more < usual || more > 2*usual {
		t.Errorf("after %d bundles there was room for %d more", usual, more)
	}
}
