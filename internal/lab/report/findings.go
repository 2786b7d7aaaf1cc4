package report

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// The promises' names.
const (
	ExactlyOnce         = "exactly_once"
	CompleteAfterAck    = "complete_after_ack"
	RegistrationDurable = "registration_durable"
	ServiceRollback     = "service_rollback"
	PortCapacity        = "port_capacity"
	Floor               = "floor"
	Progress            = "progress"
	TenantShare         = "tenant_share"
	NoSilentDrop        = "no_silent_drop"
)

// Promises lists the names in the order in which people read them.
var Promises = []string{ExactlyOnce, CompleteAfterAck, RegistrationDurable, ServiceRollback, PortCapacity, Floor,
	Progress, TenantShare, NoSilentDrop}

// A Verdict is what the audit found of one promise. Held is false whenever there is a violation, in a void run too.
// Held counts as a pass only if Checked is above 0 and Void is false.
type Verdict struct {
	Held    bool  `json:"held"`
	Checked int64 `json:"checked"`
	// Worst is the nearest that the run came to Limit, or the farthest past it. For a promise without a limit, Worst
	// counts the violations.
	Worst float64 `json:"worst"`
	Limit float64 `json:"limit"`
	Unit  string  `json:"unit"`

	Void     bool        `json:"void,omitempty"`   // the run cannot show that the promise held, and Note says why
	Waived   bool        `json:"waived,omitempty"` // the policy is a baseline, which does not make this promise
	Note     string      `json:"note,omitempty"`   // what could not be checked, and why
	Broken   int64       `json:"violations,omitempty"`
	Examples []Violation `json:"examples,omitempty"` // the earliest few
}

// Fails reports whether the verdict should fail the run.
func (v Verdict) Fails() bool { return !v.Held && !v.Waived }

// A Violation is one breach of a promise.
type Violation struct {
	AtMS float64 `json:"at_ms"` // from the start of the run
	What string  `json:"what"`  // names the port, coflow or tenant
}

// Excused sums up, over all coflows, the backlogged time and how much of it did not count.
type Excused struct {
	BacklogMS    float64 `json:"backlogged_ms"`
	FaultMS      float64 `json:"fault_ms"`
	StallMS      float64 `json:"machine_stall_ms"`
	PathMS       float64 `json:"path_stall_ms"`
	UnrecordedMS float64 `json:"unrecorded_ms"` // events were lost, as in the moment before an agent is killed

	// A coflow is excused only while all its flows are, so stalls of both kinds are summed over flows as well.
	FlowBacklogMS float64 `json:"flows_backlogged_ms"`
	FlowStallMS   float64 `json:"flows_stall_ms"`
	// FlowSlowPathMS is the flows' further time on paths that are too long for tenant_share.
	FlowSlowPathMS float64 `json:"flows_slow_path_ms,omitempty"`
}

// A Share sets what a tenant received beside what it was guaranteed, over the whole run.
type Share struct {
	Entitled  coflow.Bytes `json:"entitled_bytes"`
	Delivered coflow.Bytes `json:"delivered_bytes"`
	// Windows counts the ports' windows of 60 s in which the tenant was owed more than the check forgives. Worst is the
	// lowest ratio of delivered to owed bytes in one of those windows.
	Windows int64   `json:"windows"`
	Worst   float64 `json:"worst_window"`

	// Part takes the place of all that in a run that was cut short. It is the tenant's part of host 0's ingress port, after the
	// first quarter of the run. In JSON, such a share is just that number.
	Part *float64 `json:"-"`
}

type shareFields Share

// MarshalJSON writes Part if there is one, and otherwise the other fields.
func (s Share) MarshalJSON() ([]byte, error) {
	if s.Part != nil {
		return json.Marshal(s.Part)
	}
	return json.Marshal(shareFields(s))
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (s *Share) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("{")) {
		return json.Unmarshal(text, (*shareFields)(s))
	}
	return json.Unmarshal(text, &s.Part)
}

// A Series is a figure for each step of time from the start of the run.
type Series struct {
	StepMS float64   `json:"step_ms"`
	Values []float64 `json:"values"`
}

// Findings are all that the audit has to say about a run.
type Findings struct {
	Promises    map[string]Verdict `json:"promises"`
	Excused     Excused            `json:"excused"`
	Shares      map[string]Share   `json:"shares,omitempty"` // by tenant
	Utilisation Series             `json:"utilisation"`      // bytes delivered, as a part of all ports' capacity
	// Staleness is from a change at an agent until a lease that reflects it arrives there.
	Staleness Summary `json:"staleness_ms,omitzero"`

	Stalls map[coflow.ID]time.Duration `json:"-"` // the longest that each coflow was backlogged with nothing delivered
	Onsets []time.Duration             `json:"-"` // when each fault began, from the start of the run
}

// Audited is false for plain TCP, which makes no promises and leaves no record of its stalls.
func (f Findings) Audited() bool { return len(f.Promises) > 0 }

// Broken lists the promises that fail the run.
func (f Findings) Broken() []string { return f.where(Verdict.Fails) }

// Void lists the promises that the policy makes and for which the run is void.
func (f Findings) Void() []string {
	return f.where(func(v Verdict) bool { return v.Void && !v.Waived })
}

func (f Findings) where(such func(Verdict) bool) (names []string) {
	for _, name := range Promises {
		if v, ok := f.Promises[name]; ok && such(v) {
			names = append(names, name)
		}
	}
	return names
}
