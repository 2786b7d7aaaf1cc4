package workload

import (
	"bytes"
	"compress/gzip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shufflefair/shufflefair/internal/coflow"
)

const (
	head   = `{"hosts": 4, "link_mbps": 8, "tenants": {"search": 1, "ads": 3}}` + "\n" // a port carries 1,000 bytes a millisecond
	sample = head + `{"id": "a", "tenant": "search", "at_ms": 1.5, "class": "x", "flows": [
{"src": 0, "dst": 2, "bytes": 3000, "after_ms": 10}, {"src": 0, "dst": 1, "bytes": 4e3, "retry_at_bytes": 1000, "produce_mbps": 2}]}`
	trace = "3 2\n1 0 1 2 1 2:1.0\n2 108 2 0 1 2 2:4.0 1:1.0\n"
)

func mustRead(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Read(strings.NewReader(strings.ReplaceAll(text, "[\n", "[")))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestReadSurvivesWritingAndGzip(t *testing.T) {
	want := &Workload{Hosts: 4, Link: 1e6, Scale: 1, Tenants: []Tenant{{Name: "ads", Weight: 3}, {Name: "search", Weight: 1}}, Coflows: []Coflow{{
		ID: "a", Tenant: 1, At: 1500 * time.Microsecond, Class: "x",
		Flows: []Flow{{Src: 0, Dst: 1, Bytes: 4000, RetryAt: 1000, Produce: 250_000}, {Src: 0, Dst: 2, Bytes: 3000, After: 10 * time.Millisecond}},
	}}}
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	if err := mustRead(t, sample).Write(zip); err != nil || zip.Close() != nil {
		t.Fatal(err)
	}
	if got, err := Read(&file); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}
}

func TestBenchmarkTraceSplitsReducersOverMappers(t *testing.T) {
	w := mustRead(t, trace)
	want := []Flow{{Src: 0, Dst: 2, Bytes: 2e6}, {Src: 1, Dst: 2, Bytes: 2e6}, {Src: 0, Dst: 1, Bytes: 5e5}, {Src: 1, Dst: 1, Bytes: 5e5}}
	if c := w.Coflows[1]; w.Hosts != 3 || c.At != 108*time.Millisecond || !reflect.DeepEqual(c.Flows, want) {
		t.Errorf("got %+v", w)
	}
}

func TestErrorsSayWhereAndWhat(t *testing.T) {
	job := func(id, at, flow string) string {
		return `{"id": "` + id + `", "tenant": "ads", "at_ms": ` + at + `, "flows": [` + flow + "]}\n"
	}
	const flow = `{"src": 0, "dst": 1, "bytes": 1}`
	for want, text := range map[string]string{
		"empty":                                          "\n",
		"line 1: neither":                                "hello",
		"line 1: link_mbps":                              `{"hosts": 2}`,
		"line 1: tenant \"a\" has weight":                `{"hosts": 2, "link_mbps": 1, "tenants": {"a": 0}}`,
		"line 2: unexpected end":                         head + `{"id": "a"`,
		"line 2: tenant \"x\"":                           head + `{"id": "a", "tenant": "x"}`,
		"line 2: the coflow has no flows":                head + job("a", "0", ""),
		"line 2: flow 0: it needs":                       head + job("a", "0", `{"src": 0, "dst": 1}`),
		"line 2: flow 1: it goes from":                   head + job("a", "0", flow+`, {"src": 0, "dst": 4, "bytes": 1}`),
		"line 2: flow 0: src and dst":                    head + job("a", "0", `{"src": 1, "dst": 1, "bytes": 1}`),
		"line 4: id \"a\" was used":                      head + job("a", "0", flow) + "\n" + job("a", "0", flow),
		"line 3: it arrives at 1ms":                      head + job("a", "2", flow) + job("b", "1", flow),
		`line 1: unknown field "rack"`:                   `{"hosts": 2, "link_mbps": 1, "tenants": {"a": 1}, "rack": 1}`,
		`line 2: unknown field "after"`:                  head + job("a", "0", `{"src": 0, "dst": 1, "bytes": 1, "after": 5}`),
		"line 1: racks needs":                            `{"hosts": 8, "link_mbps": 10, "tenants": {"a": 1}, "racks": {"hosts": 8}}`,
		`line 1: "a" is given twice`:                     `{"hosts": 2, "link_mbps": 1, "tenants": {"a": 1, "a": 2}}`,
		`line 1: history: tenant "b"`:                    `{"hosts": 2, "link_mbps": 1, "tenants": {"a": 1}, "history": {"b": {}}}`,
		`line 1: history: a run of job "j"`:              `{"hosts": 2, "link_mbps": 1, "tenants": {"a": 1}, "history": {"a": {"j": [-1]}}}`,
		"line 1: hosts is 8.5":                           `{"hosts": 8.5}`,
		"line 1: hosts has a JSON string: give a number": `{"hosts": "8"}`,
		"line 2: flow 0: it goes from host 0.5":          head + job("a", "0", `{"src": 0.5, "dst": 1, "bytes": 1}`),
		`line 2: "{}" follows`:                           head + "{}{}",
		"line 2: a mapper's port is 1.7":                 "3 1\n1 0 1 1.7 1 2:1.0\n",
		"line 1: it announces 2":                         "3 2\n1 0 1 2 1 2:1.0\n",
		"line 2: a reducer's port is \"3\"":              "3 1\n1 0 1 2 1 3:1.0\n",
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestWhatChangesNoResultIsAccepted(t *testing.T) {
	const plain = `{"hosts": 8, "link_mbps": 10, "tenants": {"a": 1}}
{"id": "x", "tenant": "a", "at_ms": 0, "flows": [{"src": 0, "dst": 7, "bytes": 1}]}`
	want, err := Read(strings.NewReader(plain))
	if err != nil {
		t.Fatal(err)
	}
	for _, edit := range [][2]string{
		{`{`, "\ufeff{"},
		{`8`, `8.0`},
		{`7`, `7.0`},
	} {
		if got, err := Read(strings.NewReader(strings.Replace(plain, edit[0], edit[1], 1))); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("with %s it is %+v: %v", edit[1], got, err)
		}
	}
}

func TestJobsAndTheirHistoryAreReadScaledAndWritten(t *testing.T) {
	w := mustRead(t, `{"hosts": 8, "link_mbps": 10, "tenants": {"a": 1}, "history": {"a": {"etl/3": [900, 1200]}}}
{"id": "x", "tenant": "a", "job": "etl/3", "at_ms": 0, "flows": [{"src": 0, "dst": 7, "bytes": 1}]}`)
	w.ScaleDown(100)
	var file strings.Builder
	if err := w.Write(&file); err != nil {
		t.Fatal(err)
	}
	w = mustRead(t, file.String())
	if want := []Job{{"etl/3", []coflow.Bytes{9, 12}}}; w.Coflows[0].Job != "etl/3" || !reflect.DeepEqual(w.Tenants[0].Jobs, want) {
		t.Errorf("got %+v", w)
	}
}

func TestIdeal(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		flows []Flow
		want  time.Duration
	}{
		"the busiest port":    {[]Flow{{Src: 0, Dst: 2, Bytes: 2000}, {Src: 1, Dst: 2, Bytes: 3000}, {Src: 2, Dst: 0, Bytes: 4000}}, 5 * ms},
		"a late wave":         {[]Flow{{Dst: 1, Bytes: 2000}, {Dst: 1, Bytes: 3000, After: 10 * ms}}, 13 * ms},
		"waves that meet":     {[]Flow{{Dst: 1, Bytes: 9000}, {Dst: 2, Bytes: 3000, After: 2 * ms}}, 12 * ms},
		"a slow, retried one": {[]Flow{{Dst: 1, Bytes: 2000, RetryAt: 1000, Produce: 1e5, After: ms}}, 31 * ms},
	} {
		if got := (&Coflow{Flows: test.flows}).Ideal(1e6); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestScalingKeepsTimes(t *testing.T) {
	w := mustRead(t, sample)
	ideal := w.Coflows[0].Ideal(w.Link)
	unit := w.Unit()
	w.ScaleDown(250)
	if c := w.Coflows[0]; c.Bytes() != coflow.Bytes(28) || c.Ideal(w.Link) != ideal || w.Unit() != unit {
		t.Errorf("got %+v, ideal %v (was %v), unit %v (was %v)", c, c.Ideal(w.Link), ideal, w.Unit(), unit)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(strings.ReplaceAll(sample, "[\n", "["))
	f.Add(trace)
	f.Fuzz(func(t *testing.T, text string) {
		w, err := Read(strings.NewReader(text))
		if err != nil {
			return
		}
		for _, c := range w.Coflows {
			for _, flow := range c.Flows {
				if int(max(flow.Src, flow.Dst)) >= w.Hosts || flow.Bytes < 0 || c.Tenant >= len(w.Tenants) {
					t.Fatalf("accepted %+v", c)
				}
			}
		}
	})
}

func TestAWarmUpUsesEachPairOnceAndLeaveOutDropsAHost(t *testing.T) {
	w := &Workload{Hosts: 3, Tenants: []Tenant{{Name: "t", Weight: 1}}, Coflows: []Coflow{
		{Flows: []Flow{{Src: 0, Dst: 1, Bytes: 9}, {Src: 2, Dst: 1}}},
		{Flows: []Flow{{Src: 0, Dst: 1}, {Src: 0, Dst: 2}}},
	}}
	var got []Flow
	for _, c := range w.WarmUp().Coflows {
		got = append(got, c.Flows...)
	}
	slices.SortStableFunc(got, func(a, b Flow) int { return int(a.Src) - int(b.Src) })
	if want := []Flow{{Src: 0, Dst: 1, Bytes: 1}, {Src: 0, Dst: 2, Bytes: 1}, {Src: 2, Dst: 1, Bytes: 1}}; !reflect.DeepEqual(got, want) {
		t.Errorf("greetings %+v, want %+v", got, want)
	}
	w.LeaveOut([]coflow.Host{0})
	if !reflect.DeepEqual(w.Coflows, []Coflow{{Flows: []Flow{{Src: 2, Dst: 1}}}}) {
		t.Errorf("without host 0 there is %+v", w.Coflows)
	}
}
