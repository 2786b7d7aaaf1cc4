package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
)

// At this scale a port takes 3.2 ms for the 10 MB under which no ideal time falls, and small ends at 4 MB.
var run = record.Run{Kind: record.Emulated, Policy: "default", Hosts: 2, Scale: 250, Capacity: 100 * coflow.Mbps}

const ms = time.Millisecond

func TestAVoidRunHidesNoOtherFailure(t *testing.T) {
	void := Findings{Promises: map[string]Verdict{Progress: {Held: true, Void: true}}}
	if err := errors.Join(nil, fmt.Errorf("ours: %w", void.Err())); !IsVoid(err) {
		t.Errorf("%v is not void", err)
	}
	for _, err := range []error{nil, errors.Join(void.Err(), errors.New("a node crashed")), (&Report{Unfinished: 1, Findings: void}).Err()} {
		if IsVoid(err) {
			t.Errorf("%v passes for void", err)
		}
	}
	baseline := Findings{Promises: map[string]Verdict{Progress: {Held: true, Void: true, Waived: true}}}
	if err := baseline.Err(); err != nil {
		t.Errorf("a baseline makes no such promise: %v", err)
	}
}

func TestFigures(t *testing.T) {
	var outcomes []Outcome
	for i := range time.Duration(200) {
		outcomes = append(outcomes, Outcome{Tenant: "ads", Bytes: 4 * coflow.MB, Flows: 10, At: i * time.Second, Ideal: ms, CCT: (i + 1) * 3200 * time.Microsecond, Finished: true})
	}
	outcomes = append(outcomes, Outcome{Coflow: 9, Tenant: "ads", Class: "giant", Bytes: 400*coflow.MB + 1, Ideal: 100 * time.Second, CCT: 300 * time.Second, Finished: true})
	r := New(run, outcomes, Findings{Stalls: map[coflow.ID]time.Duration{9: 7 * ms}})

	if got, want := r.Sizes["small"].Slowdown, (Summary{Mean: 100.5, P50: 100, P95: 190, P99: 198}); got != want {
		t.Errorf("small slowdown is %+v, want %+v", got, want)
	}
	if g := r.Sizes["large"]; g != r.Classes["giant"] || g.Slowdown.P50 != 3 || g.MaxStallMS != 7 {
		t.Errorf("large is %+v", g)
	}
	if r.SmallByWidth["1-10"] != r.Sizes["small"] || len(r.SmallByWidth) != 1 || r.Tenants["ads"] != r.Sizes["all"] {
		t.Errorf("groups: %+v", r)
	}
	if r.PeakActive != 2 || r.MakespanMS != 300_000 || r.Err() != nil {
		t.Errorf("peak %d, makespan %g, error %v", r.PeakActive, r.MakespanMS, r.Err())
	}
}

func TestUnfinishedIsInfiniteAndStillJSON(t *testing.T) {
	r := New(run, []Outcome{{Tenant: "ads", CCT: ms, Finished: true}, {Tenant: "ads"}, {Tenant: "ads"}}, Findings{})
	if s := r.Sizes["all"].Slowdown; s.Mean != Infinite || s.P99 != Infinite || r.Err() == nil {
		t.Errorf("slowdown %+v, error %v", s, r.Err())
	}
	if _, err := json.Marshal(r); err != nil {
		t.Error(err)
	}
	var table strings.Builder
	r.Print(&table)
	if !strings.Contains(table.String(), "∞") {
		t.Error(table.String())
	}

	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(dir); err != nil || !reflect.DeepEqual(loaded, r) {
		t.Errorf("loaded %+v, %v\nwant %+v", loaded, err, r)
	}
}

func TestOnlyAPromiseThatWasMadeFailsARun(t *testing.T) {
	f := Findings{Promises: map[string]Verdict{
		Progress: {Waived: true},
		Floor:    {Broken: 1, Examples: []Violation{{AtMS: 1500, What: "host 3 burst"}}},
	}}
	if err := f.Err(); err == nil || err.Error() != "promises broken: floor" {
		t.Errorf("got %v", err)
	}
	var table strings.Builder
	f.Print(&table)
	if !strings.Contains(table.String(), "at 1.500 s: host 3 burst") {
		t.Error(table.String())
	}
}

func TestHistogramIsWithinOnePercent(t *testing.T) {
	var h Histogram
	for ms := range 1000 {
		h.Add(time.Duration(ms+1) * time.Millisecond)
	}
	s := h.Summary()
	for want, got := range map[float64]float64{500.5: s.Mean, 500: s.P50, 950: s.P95, 990: s.P99} {
		if got < want || got > want*bucketGrowth {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

// OG7
func TestAReportMayBeginWithAByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "saved.json")
	if err := os.WriteFile(path, []byte("\ufeff"+`{"policy": "fair", "sizes": {"all": {}}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if r, err := Load(path); err != nil || r.Policy != "fair" {
		t.Errorf("loaded %+v, %v", r, err)
	}
}
