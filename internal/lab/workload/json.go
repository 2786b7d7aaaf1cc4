package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

// Counts are read as floats, since many programs write 8 as 8.0.
type headerJSON struct {
	Hosts   float64            `json:"hosts"`
	Link    float64            `json:"link_mbps"`
	Tenants map[string]float64 `json:"tenants"`
	Racks   *racksJSON         `json:"racks,omitempty"`
	// History has the bytes of earlier runs, by tenant and job.
	History map[string]map[string][]float64 `json:"history,omitempty"`
	Terms   map[string]termsJSON            `json:"terms,omitempty"`
	Until   float64                         `json:"until_ms,omitempty"`
}

type termsJSON struct {
	Min float64 `json:"min,omitempty"`
	Cap float64 `json:"cap,omitempty"`
}

type racksJSON struct {
	Hosts  float64 `json:"hosts"`
	Uplink float64 `json:"uplink_mbps"`
}

func (r *racksJSON) decode() (Racks, error) {
	switch {
	case r == nil:
		return Racks{}, nil
	case r.Hosts < 1 || !isWhole(r.Hosts) || r.Uplink < 0.001 || r.Uplink > 1e12:
		return Racks{}, errors.New(`racks needs a whole number of hosts and a rate, both above 0, such as {"hosts": 40, "uplink_mbps": 250000}`)
	}
	return Racks{int(min(r.Hosts, maxHosts)), coflow.Rate(r.Uplink) * coflow.Mbps}, nil
}

type coflowJSON struct {
	ID      string     `json:"id"`
	Tenant  string     `json:"tenant"`
	At      *float64   `json:"at_ms"`
	Class   string     `json:"class,omitempty"`
	Job     string     `json:"job,omitempty"`
	Urgency string     `json:"urgency,omitempty"`
	Flows   []flowJSON `json:"flows"`
}

// A flowJSON's required fields are pointers, because 0 is a fine value for each.
type flowJSON struct {
	Src     *float64 `json:"src"`
	Dst     *float64 `json:"dst"`
	Bytes   *float64 `json:"bytes"`
	After   float64  `json:"after_ms,omitempty"`
	Produce float64  `json:"produce_mbps,omitempty"`
	RetryAt float64  `json:"retry_at_bytes,omitempty"`
}

// A line is a line of the file that is not blank, with its number for error messages.
type line struct {
	number int
	text   []byte
}

func (l line) wrap(err error) error { return fmt.Errorf("line %d: %w", l.number, err) }

func splitLines(text []byte) (lines []line) {
	number := 0
	for l := range bytes.Lines(text) {
		number++
		l = bytes.TrimSpace(l)
		if len(l) > 0 {
			lines = append(lines, line{number, l})
		}
	}
	return lines
}

func fromMillis(ms float64) time.Duration { return time.Duration(math.Round(ms * 1e6)) }

func toMillis(d time.Duration) float64 { return float64(d) / 1e6 }

// readJSON decodes the lines on every core: a day's trace has millions of flows.
func readJSON(lines []line) (*Workload, error) {
	w, err := decodeHeader(lines[0].text)
	if err != nil {
		return nil, lines[0].wrap(err)
	}
	lines = lines[1:]
	w.Coflows = make([]Coflow, len(lines))
	errs := make([]error, len(lines))
	var decoders sync.WaitGroup
	stride := runtime.GOMAXPROCS(0)
	for first := range stride {
		decoders.Go(func() {
			for i := first; i < len(lines); i += stride {
				w.Coflows[i], errs[i] = w.decodeCoflow(lines[i].text)
			}
		})
	}
	decoders.Wait()
	for i, err := range errs {
		if err != nil {
			return nil, lines[i].wrap(err)
		}
	}
	return w, checkSequence(w.Coflows, lines)
}

// decodeStrictly reads one object, and refuses a field that it does not know: ignoring that might change the result.
func decodeStrictly(text []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		wanted := map[reflect.Kind]string{reflect.Float64: "a number", reflect.String: "a string", reflect.Slice: "an array"}
		return fmt.Errorf("%s has a JSON %s: give %s", cmp.Or(wrong.Field, "the line"), wrong.Value, cmp.Or(wanted[wrong.Type.Kind()], "an object"))
	}
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("unexpected end of the line: put each JSON object on one line")
	case err != nil:
		return errors.New(strings.TrimPrefix(err.Error(), "json: "))
	case decoder.InputOffset() < int64(len(text)):
		return fmt.Errorf("%.20q follows the object: put each JSON object on a line of its own", text[decoder.InputOffset():])
	}
	return nil
}

// checkKeysDiffer refuses a key that an object repeats, down to that depth. It is too slow for coflows,
// which programs write.
func checkKeysDiffer(text []byte, depth int) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if start, _ := decoder.Token(); start != json.Delim('{') || depth == 0 {
		return nil
	}
	for seen := map[json.Token]bool{}; decoder.More(); {
		var value json.RawMessage
		key, err := decoder.Token()
		if err := cmp.Or(err, decoder.Decode(&value)); err != nil {
			return err
		}
		if seen[key] {
			return fmt.Errorf("%q is given twice: keep one", key)
		}
		seen[key] = true
		if err := checkKeysDiffer(value, depth-1); err != nil {
			return err
		}
	}
	return nil
}

func decodeHeader(text []byte) (*Workload, error) {
	var h headerJSON
	switch err := cmp.Or(decodeStrictly(text, &h), checkKeysDiffer(text, 2)); {
	case err != nil:
		return nil, err
	case h.Hosts < 2 || h.Hosts > maxHosts || !isWhole(h.Hosts):
		return nil, fmt.Errorf("hosts is %g: the first line describes the cluster, with a whole number of hosts from 2 to %d", h.Hosts, maxHosts)
	case h.Link < 0.001 || h.Link > 1e9:
		return nil, fmt.Errorf("link_mbps is %g: give the ports' speed, such as 25000", h.Link)
	case len(h.Tenants) == 0:
		return nil, errors.New(`no tenants: give names and weights, such as "tenants": {"ads": 3}`)
	case h.Until != 0 && h.Until < 1 || h.Until > maxMillis:
		return nil, fmt.Errorf("until_ms is %g: give 1 to %g, or leave it out", h.Until, maxMillis)
	}
	w := &Workload{Hosts: int(h.Hosts), Link: coflow.Rate(h.Link) * coflow.Mbps, Scale: 1, Tenants: sortedTenants(h.Tenants)}
	for _, t := range w.Tenants {
		if t.Name == "" || t.Weight <= 0 {
			return nil, fmt.Errorf("tenant %q has weight %g: each needs a name and a weight above 0", t.Name, t.Weight)
		}
	}
	var err error
	w.Racks, err = h.Racks.decode()
	w.Until = fromMillis(h.Until)
	return w, cmp.Or(err, w.decodeHistory(h.History), w.decodeTerms(h.Terms), coflow.CheckDepartments(w.TenantEntries()))
}

func (w *Workload) decodeTerms(terms map[string]termsJSON) error {
	for _, tenant := range slices.Sorted(maps.Keys(terms)) {
		i, known := w.tenantIndex(tenant)
		if !known {
			return fmt.Errorf("terms: tenant %q is not among the tenants", tenant)
		}
		bounds := coflow.Bounds{Min: coflow.PortRate{Part: terms[tenant].Min}, Cap: coflow.PortRate{Part: terms[tenant].Cap}}
		if bounds.Validate() != nil {
			return fmt.Errorf("terms: give the min and the cap of tenant %q as parts of a port, from 0.001 to 1", tenant)
		}
		w.Tenants[i].Bounds = bounds
	}
	return nil
}

func (w *Workload) decodeHistory(history map[string]map[string][]float64) error {
	for _, tenant := range slices.Sorted(maps.Keys(history)) {
		i, known := w.tenantIndex(tenant)
		if !known {
			return fmt.Errorf("history: tenant %q is not among the tenants", tenant)
		}
		for _, name := range slices.Sorted(maps.Keys(history[tenant])) {
			job := Job{Name: name}
			if err := checkJob(name); err != nil {
				return fmt.Errorf("history: %w", err)
			}
			for _, n := range history[tenant][name] {
				if n < 0 || n > 1e18 {
					return fmt.Errorf("history: a run of job %q has %g bytes: give 0 to 1e18", name, n)
				}
				job.Runs = append(job.Runs, coflow.Bytes(math.Ceil(n)))
			}
			w.Tenants[i].Jobs = append(w.Tenants[i].Jobs, job)
		}
	}
	return nil
}

func checkJob(name string) error {
	if !coflow.ValidName(name) {
		return fmt.Errorf("job %.40q: give 1 to %d bytes of printable text", name, coflow.MaxName)
	}
	return nil
}

func (w *Workload) decodeCoflow(text []byte) (Coflow, error) {
	var j coflowJSON
	if err := decodeStrictly(text, &j); err != nil {
		return Coflow{}, err
	}
	tenant, known := w.tenantIndex(j.Tenant)
	switch {
	case j.ID == "":
		return Coflow{}, errors.New("the coflow has no id")
	case !known:
		return Coflow{}, fmt.Errorf("tenant %q is not among the tenants of the first line", j.Tenant)
	case j.At == nil || *j.At < 0 || *j.At > maxMillis:
		return Coflow{}, errors.New("at_ms is missing or out of range: give the milliseconds since the start")
	case len(j.Flows) == 0:
		return Coflow{}, errors.New("the coflow has no flows")
	case j.Job != "" && checkJob(j.Job) != nil:
		return Coflow{}, checkJob(j.Job)
	}
	urgency, err := coflow.ParseUrgency(j.Urgency)
	if err != nil {
		return Coflow{}, err
	}
	c := Coflow{ID: j.ID, Tenant: tenant, At: fromMillis(*j.At), Class: j.Class, Job: j.Job, Urgency: urgency, Flows: make([]Flow, len(j.Flows))}
	for i, f := range j.Flows {
		if err := f.check(w.Hosts); err != nil {
			return Coflow{}, fmt.Errorf("flow %d: %w", i, err)
		}
		c.Flows[i] = Flow{
			Src: coflow.Host(*f.Src), Dst: coflow.Host(*f.Dst), Bytes: coflow.Bytes(math.Ceil(*f.Bytes)),
			After: fromMillis(f.After), Produce: coflow.Rate(f.Produce) * coflow.Mbps, RetryAt: coflow.Bytes(math.Ceil(f.RetryAt)),
		}
	}
	sortWaves(c.Flows)
	return c, nil
}

func sortWaves(flows []Flow) {
	slices.SortStableFunc(flows, func(a, b Flow) int { return cmp.Compare(a.After, b.After) })
}

func (f flowJSON) check(hosts int) error {
	switch {
	case f.Src == nil || f.Dst == nil || f.Bytes == nil:
		return errors.New("it needs src, dst and bytes")
	case min(*f.Src, *f.Dst) < 0 || max(*f.Src, *f.Dst) >= float64(hosts) || !isWhole(*f.Src) || !isWhole(*f.Dst):
		return fmt.Errorf("it goes from host %g to host %g, but the hosts are the whole numbers from 0 to %d", *f.Src, *f.Dst, hosts-1)
	case *f.Src == *f.Dst:
		return fmt.Errorf("src and dst are both %g: a flow joins two different hosts", *f.Src)
	case *f.Bytes < 0 || *f.Bytes > maxBytes:
		return fmt.Errorf("bytes is %g: give 0 to %g", *f.Bytes, maxBytes)
	case f.After < 0 || f.After > maxMillis:
		return fmt.Errorf("after_ms is %g: give 0 to %g", f.After, maxMillis)
	case f.Produce < 0 || f.Produce > 1e9:
		return fmt.Errorf("produce_mbps is %g: give a rate above 0, or leave it out", f.Produce)
	case f.RetryAt < 0 || f.RetryAt > *f.Bytes:
		return fmt.Errorf("retry_at_bytes is %g: give at most the flow's %g bytes", f.RetryAt, *f.Bytes)
	}
	return nil
}

func (t Tenant) encodeHistory() map[string][]float64 {
	jobs := map[string][]float64{}
	for _, job := range t.Jobs {
		runs := make([]float64, len(job.Runs))
		for i, n := range job.Runs {
			runs[i] = float64(n)
		}
		jobs[job.Name] = runs
	}
	return jobs
}

// Write writes JSON Lines that Read takes back.
func (w *Workload) Write(to io.Writer) error {
	out := bufio.NewWriter(to)
	enc := json.NewEncoder(out)
	h := headerJSON{Hosts: float64(w.Hosts), Link: float64(w.Link / coflow.Mbps), Tenants: map[string]float64{}}
	h.History, h.Terms, h.Until = map[string]map[string][]float64{}, map[string]termsJSON{}, toMillis(w.Until)
	for _, t := range w.Tenants {
		h.Tenants[t.Name] = t.Weight
		if t.Bounds != (coflow.Bounds{}) {
			h.Terms[t.Name] = termsJSON{t.Min.Part, t.Cap.Part}
		}
		if len(t.Jobs) > 0 {
			h.History[t.Name] = t.encodeHistory()
		}
	}
	if r := w.Racks; r.Hosts > 0 {
		h.Racks = &racksJSON{float64(r.Hosts), float64(r.Uplink / coflow.Mbps)}
	}
	if err := enc.Encode(h); err != nil {
		return err
	}
	for _, c := range w.Coflows {
		j := coflowJSON{ID: c.ID, Tenant: w.Tenants[c.Tenant].Name, At: new(toMillis(c.At)), Class: c.Class, Job: c.Job, Urgency: c.Urgency.Name()}
		for _, f := range c.Flows {
			j.Flows = append(j.Flows, flowJSON{
				Src: new(float64(f.Src)), Dst: new(float64(f.Dst)), Bytes: new(float64(f.Bytes)),
				After: toMillis(f.After), Produce: float64(f.Produce / coflow.Mbps), RetryAt: float64(f.RetryAt),
			})
		}
		if err := enc.Encode(j); err != nil {
			return err
		}
	}
	return out.Flush()
}
