// Package report turns what became of each coflow into the figures by which a run is judged: completion times and
// slowdowns by size, class and tenant, beside the audit's verdict on each promise. Simulated and real runs share this format.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
	"github.com/shufflefair/shufflefair/internal/lab/record"
	"github.com/shufflefair/shufflefair/internal/sys/textfile"
)

// An Outcome is what became of one coflow of the workload.
type Outcome struct {
	Coflow   coflow.ID     `json:"coflow"` // 0 if it was never registered
	Tenant   string        `json:"tenant"`
	Class    string        `json:"class,omitempty"`
	Bytes    coflow.Bytes  `json:"bytes"` // after scaling, and without aborted attempts
	Flows    int           `json:"flows"`
	At       time.Duration `json:"at_ns"` // when the job asked to register it, from the start of the run
	Ideal    time.Duration `json:"ideal_ns"`
	CCT      time.Duration `json:"cct_ns"`
	Finished bool          `json:"finished"` // its job saw it complete
	// Delivered is like CCT, until the job heard that every receiver has its bytes. It is 0 if it heard only complete.
	Delivered time.Duration `json:"delivered_ns,omitempty"`
}

// Infinite is the completion time and slowdown of a coflow that never finished. JSON has no infinity, and this number
// fails any comparison that infinity would.
const Infinite = math.MaxFloat64

// The groups of Report.Sizes and Report.SmallByWidth, in order.
var (
	Sizes  = []string{"small", "medium", "large"}
	Widths = []string{"1-10", "11-100", "101+"}
)

// A Report is the result of one run.
type Report struct {
	Kind     string  `json:"kind"`
	Workload string  `json:"workload,omitempty"`
	Policy   string  `json:"policy"`
	Seed     uint64  `json:"seed"`
	Hosts    int     `json:"hosts"`
	Scale    float64 `json:"scale"`
	LinkMbps float64 `json:"link_mbps"` // after scaling

	// UntilMS is when the run was cut short, if it was. The coflows that had not finished by then are in no figure.
	UntilMS float64 `json:"until_ms,omitempty"`

	Unfinished  int     `json:"unfinished"`
	OfferedLoad float64 `json:"offered_load"` // of all ports, between the first arrival and the last
	MaxIdealMS  float64 `json:"max_ideal_ms"`
	PeakActive  int     `json:"peak_active_coflows"`
	MakespanMS  float64 `json:"makespan_ms"`

	Sizes        map[string]Group `json:"sizes"`
	Classes      map[string]Group `json:"classes"`
	Tenants      map[string]Group `json:"tenants"`
	SmallByWidth map[string]Group `json:"small_by_width"`
	// SmallByTenant shows whether a good pooled figure hides a tenant that pays for it.
	SmallByTenant map[string]Group `json:"small_by_tenant"`
	// Delivered has the small coflows, timed until their jobs heard that every receiver has its bytes.
	Delivered map[string]Group `json:"delivered"`
	// AfterFaults has those that arrived within faultWindow after a fault began: "small" until complete, and "delivered".
	AfterFaults map[string]Group `json:"after_faults"`

	Findings
	Outcomes []Outcome `json:"-"` // in the workload's order
}

// A Group sums up some coflows.
type Group struct {
	Coflows    int     `json:"coflows"`
	CCT        Summary `json:"cct_ms"`
	Slowdown   Summary `json:"slowdown"`
	MaxStallMS float64 `json:"max_stall_ms"`
}

// A Summary is the mean and the nearest-rank percentiles of some values.
type Summary struct {
	Mean float64 `json:"mean"`
	P50  float64 `json:"p50"`
	P95  float64 `json:"p95"`
	P99  float64 `json:"p99"`
}

// New makes the report of a run. The findings are the audit's.
func New(run record.Run, outcomes []Outcome, findings Findings) *Report {
	r := &Report{
		Kind: run.Kind, Workload: run.Workload, Policy: run.Policy, Seed: run.Seed, Hosts: run.Hosts, Scale: run.Scale,
		LinkMbps: float64(run.Capacity / coflow.Mbps), PeakActive: peakActive(outcomes), Findings: findings, Outcomes: outcomes,
		UntilMS: MS(run.Until),
	}
	outcomes = r.counted()
	var bytes float64
	first := coflow.Never
	last := time.Duration(0)
	for _, o := range outcomes {
		bytes += float64(o.Bytes)
		first = min(first, o.At)
		last = max(last, o.At)
		r.MaxIdealMS = max(r.MaxIdealMS, MS(o.Ideal))
		if o.Finished {
			r.MakespanMS = max(r.MakespanMS, MS(o.At+o.CCT))
		} else {
			r.Unfinished++
			r.MakespanMS = Infinite
		}
	}
	if last > first {
		r.OfferedLoad = Round(bytes / ((last - first).Seconds() * float64(run.Capacity) * float64(run.Hosts)))
	}
	r.Sizes = r.groups(r.Size)
	if len(outcomes) > 0 {
		r.Sizes["all"] = r.group(outcomes)
	}
	r.Classes = r.groups(func(o Outcome) string { return o.Class })
	r.Tenants = r.groups(func(o Outcome) string { return o.Tenant })
	r.SmallByWidth = r.groups(r.SmallWidth)
	r.SmallByTenant = r.groups(func(o Outcome) string { return r.ifSmall(o, o.Tenant) })
	r.addDeliveries()
	return r
}

// counted returns the outcomes that the figures are of.
func (r *Report) counted() []Outcome {
	return slices.DeleteFunc(slices.Clone(r.Outcomes), func(o Outcome) bool { return r.UntilMS > 0 && !o.Finished })
}

const faultWindow = 2 * time.Second

func (r *Report) addDeliveries() {
	small := slices.DeleteFunc(r.counted(), func(o Outcome) bool { return r.Size(o) != Sizes[0] })
	struck := slices.DeleteFunc(slices.Clone(small), func(o Outcome) bool {
		return !slices.ContainsFunc(r.Onsets, func(onset time.Duration) bool { return o.At >= onset && o.At < onset+faultWindow })
	})
	r.Delivered, r.AfterFaults = map[string]Group{}, map[string]Group{}
	if len(small) > 0 {
		r.Delivered[Sizes[0]] = r.untilDelivered(small)
	}
	if len(struck) > 0 {
		r.AfterFaults[Sizes[0]] = r.group(struck)
		r.AfterFaults["delivered"] = r.untilDelivered(struck)
	}
}

func (r *Report) untilDelivered(set []Outcome) Group {
	set = slices.Clone(set)
	for i, o := range set {
		set[i].CCT = min(cmp.Or(o.Delivered, o.CCT), o.CCT)
	}
	return r.group(set)
}

// Err is nil if every coflow finished, no promise broke and the run is void for none.
func (r *Report) Err() error {
	err := r.Findings.Err()
	if r.Unfinished == 0 {
		return err
	}
	unfinished := fmt.Sprintf("%d of %d coflows did not finish", r.Unfinished, r.Sizes["all"].Coflows)
	if err == nil {
		return errors.New(unfinished)
	}
	return fmt.Errorf("%s; %v", unfinished, err)
}

// Err is nil if no promise broke and the run is void for none. IsVoid tells a void run from a broken promise.
func (f Findings) Err() error {
	if broken := f.Broken(); len(broken) > 0 {
		return fmt.Errorf("promises broken: %s", strings.Join(broken, ", "))
	}
	if void := f.Void(); len(void) > 0 {
		return voidError(strings.Join(void, ", "))
	}
	return nil
}

// A voidError names the promises for which a run is void.
type voidError string

func (e voidError) Error() string { return "no promise broke, but the run is void for " + string(e) }

// IsVoid reports whether all that err has to say, through any wrapping and joining, is that runs were void.
func IsVoid(err error) bool {
	switch err := err.(type) {
	case voidError:
		return true
	case interface{ Unwrap() error }:
		return IsVoid(err.Unwrap())
	case interface{ Unwrap() []error }:
		return !slices.ContainsFunc(err.Unwrap(), func(part error) bool { return !IsVoid(part) })
	}
	return false
}

// Failure is err, or nil if err says only that runs were void. It suits callers that do not claim that the promises held.
func Failure(err error) error {
	if IsVoid(err) {
		return nil
	}
	return err
}

// Size names the coflow's group in Sizes.
func (r *Report) Size(o Outcome) string {
	switch unscaled := float64(o.Bytes) * r.Scale; {
	case unscaled <= float64(coflow.GB):
		return Sizes[0]
	case unscaled <= float64(100*coflow.GB):
		return Sizes[1]
	}
	return Sizes[2]
}

// SmallWidth names the coflow's group in SmallByWidth, and is empty if it is not small.
func (r *Report) SmallWidth(o Outcome) string {
	switch {
	case o.Flows <= 10:
		return r.ifSmall(o, Widths[0])
	case o.Flows <= 100:
		return r.ifSmall(o, Widths[1])
	}
	return r.ifSmall(o, Widths[2])
}

func (r *Report) ifSmall(o Outcome, name string) string {
	if r.Size(o) != Sizes[0] {
		return ""
	}
	return name
}

// Slowdown is the completion time over the ideal time, or over the time that a port takes for 10 MB if that is longer.
func (r *Report) Slowdown(o Outcome) float64 {
	if !o.Finished {
		return Infinite
	}
	unit := float64(10*coflow.MB) / r.Scale / (r.LinkMbps * float64(coflow.Mbps))
	return o.CCT.Seconds() / max(o.Ideal.Seconds(), unit)
}

// groups sums up the coflows by the group that name gives each. A coflow with an empty name is in no group.
func (r *Report) groups(name func(Outcome) string) map[string]Group {
	sets := map[string][]Outcome{}
	for _, o := range r.counted() {
		if n := name(o); n != "" {
			sets[n] = append(sets[n], o)
		}
	}
	groups := make(map[string]Group, len(sets))
	for n, set := range sets {
		groups[n] = r.group(set)
	}
	return groups
}

func (r *Report) group(set []Outcome) Group {
	ccts := make([]float64, len(set))
	slowdowns := make([]float64, len(set))
	var stall time.Duration
	for i, o := range set {
		ccts[i] = Infinite
		slowdowns[i] = r.Slowdown(o)
		if o.Finished {
			ccts[i] = o.CCT.Seconds() * 1e3
		}
		stall = max(stall, r.Stalls[o.Coflow])
	}
	return Group{len(set), Summarize(ccts), Summarize(slowdowns), MS(stall)}
}

// Summarize sorts values in place and returns their summary. One Infinite value makes the mean Infinite.
func Summarize(values []float64) Summary {
	if len(values) == 0 {
		return Summary{}
	}
	slices.Sort(values)
	mean := Infinite
	if values[len(values)-1] < Infinite {
		mean = 0
		for _, v := range values {
			mean += v / float64(len(values))
		}
	}
	percentile := func(p int) float64 { return Round(values[(p*len(values)+99)/100-1]) }
	return Summary{Round(mean), percentile(50), percentile(95), percentile(99)}
}

// Round keeps three decimals, and turns what is too large for that into Infinite.
func Round(x float64) float64 { return min(math.Round(x*1000)/1000, Infinite) }

// MS is d in milliseconds, rounded.
func MS(d time.Duration) float64 { return Round(d.Seconds() * 1e3) }

func peakActive(outcomes []Outcome) (peak int) {
	type change struct {
		at time.Duration
		by int
	}
	var changes []change
	for _, o := range outcomes {
		changes = append(changes, change{o.At, 1})
		if o.Finished {
			changes = append(changes, change{o.At + o.CCT, -1})
		}
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), a.by-b.by) })
	active := 0
	for _, c := range changes {
		active += c.by
		peak = max(peak, active)
	}
	return peak
}

const savedFile = "report.json"

// saved is a report with the outcomes that a comparison needs.
type saved struct {
	*Report
	Outcomes []Outcome `json:"outcomes"`
}

// Save adds the report, with every coflow's outcome, to the record in dir.
func (r *Report) Save(dir string) error {
	text, err := json.Marshal(saved{r, r.Outcomes})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, savedFile), text, 0o644)
}

// Load reads the report of a record's directory, or a file of the JSON that a run printed, which has no outcomes.
func Load(path string) (*Report, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, savedFile)
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	s := saved{Report: new(Report)}
	if err := json.Unmarshal(text, &s); err != nil {
		return nil, fmt.Errorf("%s is not a report: %w", path, err)
	}
	if s.Policy == "" || len(s.Sizes) == 0 && s.UntilMS == 0 {
		return nil, fmt.Errorf("%s is not a report: it has no policy or no sizes", path)
	}
	s.Report.Outcomes = s.Outcomes
	return s.Report, nil
}
