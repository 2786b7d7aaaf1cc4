package coordinator

import (
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/coordinator/registry"
	"github.com/shufflefair/shufflefair/internal/coordinator/survey"
)

// ZB2
func TestADepartmentsRowHasItsTeamsSumAndItsCapsMark(t *testing.T) {
	capped := coflow.Bounds{Cap: coflow.PortRate{Part: 0.2}}
	s := &registry.Setup{Tenants: []registry.Tenant{
		{ID: 0, Name: "data", Bounds: capped}, {ID: 1, Name: "data/etl"}, {ID: 2, Name: "data/ml", Bounds: capped}, {ID: 3, Name: "database"},
	}}
	shares := survey.Shares{0: {Received: 1}, 1: {Received: 10, Entitled: 5, AtCap: time.Second}, 2: {Received: 100, AtCap: time.Minute}, 3: {Received: 1000}}
	for i, want := range []survey.Share{{Received: 111, Entitled: 5, AtCap: time.Second}, {Received: 10, Entitled: 5}, shares[2], shares[3]} {
		if got := shownShare(s, shares, s.Tenants[i]); got != want {
			t.Errorf("%s is shown %+v, want %+v", s.Tenants[i].Name, got, want)
		}
	}
}
