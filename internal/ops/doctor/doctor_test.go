package doctor

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/shufflefair/shufflefair/internal/ops/config"
	"github.com/shufflefair/shufflefair/internal/sys/priority"
	apiv1 "github.com/shufflefair/shufflefair/proto/shufflefair/v1"
)

// Package e2e examines running clusters. This file tests the findings that a healthy build cannot be made to show.

func TestAFlowAboveCapacityFails(t *testing.T) {
	for mbps, want := range map[float64]Verdict{500: Warning, 990: OK, 1040: OK, 1060: Failed} {
		if got := judgeRate(mbps, 1000); got.Verdict != want {
			t.Errorf("at %g of 1000 Mbps: %+v, want %s", mbps, got, want)
		}
	}
}

// ZO15
func TestAHostIsNotBlamedForACap(t *testing.T) {
	for _, tenant := range []*apiv1.Tenant{{Cap: &apiv1.PortRate{Part: 0.4}}, {Cap: &apiv1.PortRate{Part: 0.9}, DepartmentCap: &apiv1.PortRate{Mbps: 400}}} {
		for mbps, want := range map[float64]Verdict{200: Warning, 395: OK, 1060: Failed} {
			if got := judgeRate(mbps, 1000, tenant); got.Verdict != want {
				t.Errorf("at %g Mbps with %v: %+v, want %s", mbps, tenant, got, want)
			}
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

func TestAbsentCredentialsAreNotBlamedOnTheUser(t *testing.T) {
	e := examination{Target: Target{Config: config.Default("lab")}, status: &apiv1.GetStatusResponse{}}
	e.Config.Paths.Credentials = t.TempDir()
	e.Client.Agent = t.TempDir() // it has only to exist
	e.credentials()
	e.shaping(t.Context())
	for i, flag := range []string{"--config", "--host"} {
		if f := e.findings[i]; f.Verdict != Skipped || strings.Contains(f.Detail, "this user") || !strings.Contains(f.Detail, flag) {
			t.Errorf("got %+v, want it skipped with advice to pass %s", f, flag)
		}
	}
}

func TestAgentsThatCannotTalkFail(t *testing.T) {
	for other, want := range map[string]Verdict{"9-10": Warning, "8-9": Warning, "7-8": Failed, "11-12": Failed} {
		for _, live := range []bool{true, false} {
			e := examination{status: &apiv1.GetStatusResponse{Hosts: []*apiv1.Host{
				{Name: "new", Live: true, Version: "v2", Protocols: "9-10"},
				{Name: "other", Live: live, Version: "v1", Protocols: other},
				{Name: "dead", Expired: true, Version: "v0", Protocols: "1"},
			}}}
			e.versions()
			if f := e.findings[0]; f.Verdict != want {
				t.Errorf("with protocols 9-10 and %s the finding is %+v, want %s", other, f, want)
			}
		}
	}
}

func TestAnAgentThatWasRefusedRealTimeGetsAWarningWithTheRemedy(t *testing.T) {
	var e examination
	e.judgePriority(priority.Status{Refusal: "not permitted"})
	if f := e.findings[0]; f.Verdict != Warning || !strings.Contains(f.Detail, "not permitted") || !strings.Contains(f.Detail, "CAP_SYS_NICE") {
		t.Errorf("got %+v", f)
	}
}

func TestTheClustersDoctorNamesAHostThatCannotScheduleInPlace(t *testing.T) {
	e := examination{status: &apiv1.GetStatusResponse{Hosts: []*apiv1.Host{{Name: "h0", Live: true}, {Name: "h1", Live: true, InPlaceFault: true}}}}
	e.agents()
	if f := e.findings[0]; f.Verdict != Warning || !strings.Contains(f.Detail, "unscheduled on h1") {
		t.Errorf("the doctor says %+v", f)
	}
}

func TestWhatAFileSaysInVainIsNamed(t *testing.T) {
	file := config.Default("lab")
	file.Tenants = []config.Tenant{{Name: "etl", Weight: 1}}
	usual := file.Settings.Core()
	status := &apiv1.GetStatusResponse{
		Settings: &apiv1.Settings{Policy: new("default"), Slice: new(0.2), Scale: &usual.Scale, Lease: durationpb.New(usual.Lease), ShareLag: durationpb.New(usual.Lag())},
		Tenants:  []*apiv1.Tenant{{Name: "etl", Weight: 2}},
	}
	e := examination{Target: Target{Config: file}, status: status}
	e.drift()
	if len(e.findings) > 0 {
		t.Errorf("a file of defaults gives %+v", e.findings)
	}
	file.Settings.Slice, file.Tenants[0].Weight = 0.2, 3
	e.drift()
	if len(e.findings) != 1 || !strings.Contains(e.findings[0].Detail, ": the weight of etl is 3 there, and 2 in the cluster.") {
		t.Errorf("got %+v", e.findings)
	}
}
