package load

import (
	"reflect"
	"testing"
	"time"
)

func TestALedgerTellsBacklogFromProductionAndCoflowsThatQueue(t *testing.T) {
	const s = time.Second
	var k bookkeeper
	k.note(1*s, 0, 1, false, 1) // A slow producer is open throughout.
	k.note(2*s, 10, 2, true, 1)
	k.note(3*s, 110, 3, true, 1)
	k.note(4*s, 310, 3, true, -1)
	k.note(5*s, 710, 2, true, -1)
	k.note(7*s, 720, 1, false, -1)
	l := k.ledger()
	totals := Mark{At: 7 * s, Bytes: 720, Backlog: 3 * s, BacklogBytes: 700, Contested: 200}
	stays := []Stay{{1, 1 * s, 7 * s, 720}, {2, 2 * s, 5 * s, 700}, {3, 3 * s, 4 * s, 200}}
	if l.Marks[len(l.Marks)-1] != totals || !reflect.DeepEqual(l.Stays, stays) {
		t.Errorf("%+v", l)
	}
}
