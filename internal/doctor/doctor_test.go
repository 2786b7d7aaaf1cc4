package doctor

import (
	"strings"
	"testing"

	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Package drill examines running clusters. These are the findings that a healthy build cannot be made to show.

func TestAFlowAboveCapacityFails(t *testing.T) {
	for mbps, want := range map[float64]Verdict{500: Warning, 990: OK, 1040: OK, 1060: Failed} {
		if got := judgeRate(mbps, 1000); got.Verdict != want {
			t.Errorf("at %g of 1000 Mbps: %+v, want %s", mbps, got, want)
		}
	}
}

func TestMixedVersionsFitOnALine(t *testing.T) {
	e := examination{status: &apiv1.GetStatusResponse{Members: []*apiv1.Member{{Name: "c0", Version: "v2"}, {Name: "unreachable"}}}}
	for range 2000 {
		e.status.Hosts = append(e.status.Hosts, &apiv1.Host{Name: "h", Version: "v1"})
	}
	e.versions()
	if f := e.findings[0]; f.Verdict != Warning || !strings.HasSuffix(f.Detail, ": v1 (h, h, h and 1997 more); v2 (c0)") {
		t.Errorf("got %+v", f)
	}
}
