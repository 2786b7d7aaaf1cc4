package audit

import (
	"strings"
	"testing"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/lab/report"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// Two tenants share nothing but an uplink of 800 KB/s, of whose slice search is owed a quarter.
func TestRacksPortsHaveASlice(t *testing.T) {
	for name, test := range map[string]struct {
		perMS        coflow.Bytes
		halved, held bool
	}{"its share": {20, false, true}, "less": {19, false, false}, "its share of half": {10, true, true}, "less than that": {9, true, false}} {
		s := newScene(61 * sec)
		s.run.Racks = workload.Racks{Hosts: 2, Uplink: 800_000}
		if test.halved {
			s.fault(record.UplinkHalved, 0, 61*sec)
		}
		s.job("ads").send(0, 0, 2, 1e9).serve(0, 61*sec, 100)
		s.job("search").send(0, 1, 3, 1e9).serve(0, 61*sec, test.perMS)
		got := s.audit().Promises[report.TenantShare]
		namesRack := false
		for _, e := range got.Examples {
			namesRack = namesRack || strings.Contains(e.What, "up port of rack 0")
		}
		if got.Held != test.held || namesRack == test.held {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
