package traffic

import (
	"reflect"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/net/wire"
)

func tell(l *Log, now coflow.Time, id coflow.ID, host coflow.Host, incarnation uint64, side coflow.Side, n coflow.Bytes) {
	hostCoflow := wire.HostCoflow{Coflow: id}
	hostCoflow.Ports[side] = wire.PortCoflow{Bytes: n, Open: 1}
	l.Add(now, &wire.Report{Host: host, Incarnation: incarnation, Coflows: []wire.HostCoflow{hostCoflow}})
}

func TestTheRecordHasRestartsAndLateSenders(t *testing.T) {
	const s = time.Second
	l := NewLog(s)
	tell(l, 2*s, 7, 1, 1, coflow.Ingress, 30)
	tell(l, 3*s, 7, 1, 1, coflow.Ingress, 60)
	tell(l, 3*s, 8, 1, 1, coflow.Ingress, 5) // The registry never knows this one.
	l.Review(9*s, []registry.Coflow{{ID: 7, State: coflow.Active, RegisteredAt: s}})
	tell(l, 10*s, 7, 1, 2, coflow.Ingress, 40)
	l.Review(10*s, []registry.Coflow{{ID: 7, Tenant: 3, State: coflow.Complete, RegisteredAt: s, EndedAt: 10 * s}})
	tell(l, 10*s+s/2, 7, 0, 1, coflow.Egress, 100)
	l.Review(12*s, nil)

	want := []Coflow{{ID: 7, Tenant: 3, State: coflow.Complete, RegisteredAt: s, EndedAt: 10 * s, Ports: [2][]Port{
		coflow.Egress:  {{Host: 0, Flows: 1, Open: 1, Bytes: 100, FirstAt: 10*s + s/2}},
		coflow.Ingress: {{Host: 1, Flows: 1, Open: 1, Bytes: 100, FirstAt: 2 * s}},
	}}}
	if got, more := l.Page(0, 0, 100); !reflect.DeepEqual(got, want) || more || len(l.open) > 0 {
		t.Errorf("the record is %+v with %d still open, want %+v", got, len(l.open), want)
	}
	if got, _ := l.Page(0, 11*s, 100); len(got) > 0 {
		t.Errorf("a coflow that had ended is listed: %+v", got)
	}
}

func TestTheOldestMakeWayAndPagesMissNone(t *testing.T) {
	l := NewLog(0)
	ports := make([]Port, MaxPorts/4)
	for id := range coflow.ID(6) {
		l.close(Coflow{ID: id + 1, EndedAt: coflow.Time(id + 1), Ports: [2][]Port{ports}})
	}
	var ids []coflow.ID
	for after, more := coflow.ID(0), true; more; after = ids[len(ids)-1] {
		var page []Coflow
		page, more = l.Page(after, 0, 1)
		ids = append(ids, page[0].ID)
	}
	if !reflect.DeepEqual(ids, []coflow.ID{3, 4, 5, 6}) || l.From != 2 {
		t.Errorf("the record has coflows %v, from %d", ids, l.From)
	}
}
