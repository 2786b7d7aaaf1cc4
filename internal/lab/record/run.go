// Package record is what a run leaves behind for the audit. It states facts and judges none.
//
//	DIR/run.json            the Run
//	DIR/NAME.history.gz     a History: the clients' calls, the injected faults and the stalls of machines and paths
//	DIR/hosts/*.events      what one process saw on one host: its gates (OpenGate) or its applications (OpenApp)
//
// Events are stamped by their host's own clock. All else is on the run's clock, which on one machine is the same.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/workload"
)

// The kinds of run.
const (
	Simulated = "simulated" // in virtual time
	Emulated  = "emulated"  // real processes, with many hosts to a machine
	Real      = "real"      // a machine to a host
)

// Unsynchronised is the Skew of clocks that may disagree by any amount.
const Unsynchronised time.Duration = -1

// A Run describes the cluster and the span of time that were recorded.
type Run struct {
	Kind     string                   `json:"kind"`
	Workload string                   `json:"workload,omitempty"` // a name for people
	Policy   string                   `json:"policy"`
	Seed     uint64                   `json:"seed"`
	Hosts    int                      `json:"hosts"`
	Scale    float64                  `json:"scale"`
	Capacity coflow.Rate              `json:"capacity"` // of every port, after scaling
	Racks    workload.Racks           `json:"racks,omitzero"`
	Slice    float64                  `json:"slice"`
	Lease    time.Duration            `json:"lease_ns"`
	Weights  map[string]float64       `json:"weights"`          // by tenant
	Bounds   map[string]coflow.Bounds `json:"bounds,omitempty"` // of the tenants that have any
	// Until, if it is not 0, is how long after its Start the run was cut short. Nothing after that is judged.
	Until time.Duration `json:"until_ns,omitempty"`

	RoundTrip time.Duration `json:"round_trip_ns"` // between agents, on a healthy path
	// Skew bounds how far any host's idea of the run's clock is from the truth. It is 0 where hosts share a clock.
	Skew time.Duration `json:"skew_ns"`
	// DeadAfter is how long the system allows that a silent host may be moving flows. 0 stands for an hour.
	DeadAfter time.Duration `json:"dead_after_ns,omitempty"`
	// Patience is longer than the system waits for a host or a peer. What hangs for that long, with no fault to blame,
	// hangs for good. 0 stands for two minutes.
	Patience time.Duration `json:"patience_ns"`
	// Idle is how long the system waits for a job that may yet open a flow or seal. 0 stands for ten minutes.
	Idle time.Duration `json:"idle_ns"`

	// Listening says that receivers accept whatever flows arrive, so each is reading from when its flow is opened, even
	// though it can record that only once the flow has reached it.
	Listening bool `json:"listening,omitempty"`

	Start coflow.Time `json:"start_ns"` // the workload's time 0
	End   coflow.Time `json:"end_ns"`
}

// WithTermsOf adds a workload's tenants, and when it is cut short.
func (r Run) WithTermsOf(w *workload.Workload) Run {
	r.Weights, r.Until = map[string]float64{}, w.Until
	for _, t := range w.Tenants {
		r.Weights[t.Name] = t.Weight
		if t.Bounds != (coflow.Bounds{}) {
			if r.Bounds == nil {
				r.Bounds = map[string]coflow.Bounds{}
			}
			r.Bounds[t.Name] = t.Bounds
		}
	}
	return r
}

const runFile = "run.json"

// Validate says what is wrong with the description, if anything.
func (r Run) Validate() error {
	switch {
	case r.Hosts < 1 || r.Hosts > 1<<20:
		return fmt.Errorf("hosts is %d: it must be between 1 and %d", r.Hosts, 1<<20)
	case !(r.Capacity > 0 && r.Scale > 0 && r.Slice > 0 && r.Lease > 0):
		return errors.New("capacity, scale, slice and lease must all be positive")
	case r.Racks.Hosts < 0 || r.Racks.Hosts > 0 && !(r.Racks.Uplink > 0):
		return errors.New("racks need a positive number of hosts and a positive uplink")
	case r.Until < 0 || r.Until > 0 && r.Until < time.Millisecond:
		return errors.New("a run that is cut short must last at least 1 ms")
	case r.End < r.Start || r.End-r.Start > 7*24*time.Hour || r.End-r.Start < 0:
		return errors.New("the run must end after it starts, and within a week")
	}
	for tenant, weight := range r.Weights {
		if !(weight > 0) {
			return fmt.Errorf("the weight of tenant %q must be positive", tenant)
		}
	}
	return nil
}

// Save writes the description into dir, which it makes if need be.
func (r Run) Save(dir string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, runFile), append(text, '\n'), 0o644)
}

// LoadRun reads what Save wrote.
func LoadRun(dir string) (Run, error) {
	var r Run
	path := filepath.Join(dir, runFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return r, fmt.Errorf("%s holds no record (make one with --record): %w", dir, err)
	}
	if err = json.Unmarshal(text, &r); err == nil {
		err = r.Validate()
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Prepare makes dir ready for a new record. It refuses one that holds anything, since two runs' events would mix.
func Prepare(dir string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty: record into a new directory", dir)
	}
	return os.MkdirAll(dir, 0o755)
}

// A Clock relates a host's clock to the run's: host = Offset + run × (1 + Drift). The zero Clock is the run's own.
type Clock struct {
	Offset time.Duration
	Drift  float64
}

// ToRun converts a reading of the host's clock.
func (c Clock) ToRun(t coflow.Time) coflow.Time {
	if c.Drift == 0 {
		return t - c.Offset
	}
	return coflow.Time(float64(t-c.Offset) / (1 + c.Drift))
}
